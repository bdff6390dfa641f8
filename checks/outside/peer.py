"""One device: a home, and the `muster` process that runs on it."""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from record import Entry, Json, Record


@dataclass
class Reply:
    """What a short command gave."""

    status: int
    out: str
    error: str
    seconds: float

    @property
    def events(self) -> list[Json]:
        return [json.loads(line) for line in self.out.splitlines()]

    @property
    def last(self) -> Json:
        """The last event, or nothing if there was none."""
        return self.events[-1] if self.out else {}


class Peer:
    """Starts, signals and commands one device, and records all of it."""

    def __init__(self, muster: Path, record: Record, home: Path, address: str) -> None:
        self.muster = muster
        self.record = record
        self.home = home
        self.name = home.name
        self.listen = f"{address}:0"
        self.prefix: list[str] = []
        """A command that wraps the peer's, and becomes it."""
        self.command_prefix: list[str] = []
        """The same for short commands."""
        self.audio = "synthetic"
        self.microphone = subprocess.DEVNULL
        """The descriptor of its standard input."""
        self.options: list[str] = []
        self.events: list[Entry] = []
        """Those of the present life."""
        self.process: subprocess.Popen[bytes] | None = None
        self.reader: threading.Thread | None = None
        self.started_at = 0.0

    def start(self, *words: str, disk: str = "intact", name: str | None = None) -> "Peer":
        """Runs a peer. `disk` says what was done to the home since the last life."""
        self.kill()
        line = [*words, "--json", "--audio", self.audio, "--home", str(self.home)]
        line += ["--listen", self.listen, "--name", name or self.name, *self.options]
        self.events = []
        self.started_at = self.record.add(self.name, "start", {"line": line, "disk": disk}).at
        if "--open" in words:
            self.record.add(self.name, "opening")
        # With `--speaker -` sound takes standard output, and events standard error.
        plays = ("--speaker", "-") in pairwise(line)
        with self.home.with_suffix(".stderr").open("ab") as errors:
            self.process = subprocess.Popen(
                [*self.prefix, str(self.muster), *line],
                stdin=self.microphone,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE if plays else errors,
            )
        self.reader = threading.Thread(target=self._read, args=(self.process,))
        self.reader.start()
        return self

    def _read(self, process: subprocess.Popen[bytes]) -> None:
        for line in process.stderr or process.stdout or []:
            if process.stderr and not line.startswith(b"{"):
                continue
            try:
                event = json.loads(line)
                self.events.append(self.record.add(self.name, event.pop("event"), event))
            except (ValueError, KeyError):
                self.record.add(self.name, "garbled", {"line": repr(line)})
        self.record.add(self.name, "exit", {"status": process.wait()})

    def line(self, *words: str) -> list[str]:
        return [*self.command_prefix, str(self.muster), *words, "--home", str(self.home)]

    def command(
        self, *words: str, given: str = "", form: tuple[str, ...] = ("--json",), limit: float = 15
    ) -> Reply:
        """Runs a command on this home to its end, with `given` on standard input."""
        began = time.monotonic()
        line = self.line(*words, *form)
        # `join` or `ring` runs a peer of its own if none is up, and that must not search the LAN.
        env = None if self.command_prefix else os.environ | {"MUSTER_NO_DISCOVERY": "1"}
        try:
            done = subprocess.run(
                line,
                input=given,
                env=env,
                capture_output=True,
                text=True,
                timeout=limit,
                check=False,
            )
            reply = Reply(done.returncode, done.stdout, done.stderr, time.monotonic() - began)
        except subprocess.TimeoutExpired as late:
            out, error = ((said or b"").decode() for said in (late.stdout, late.stderr))
            reply = Reply(-1, out, error, limit)
        self.record.add(self.name, "command", {"line": words, **vars(reply)})
        return reply

    @contextmanager
    def talking(self, *words: str) -> Iterator[None]:
        """Holds the button."""
        self.record.add(self.name, "pressing")
        with subprocess.Popen(self.line("talk", *words), stdout=subprocess.DEVNULL) as talk:
            try:
                yield
            finally:
                self.record.add(self.name, "muting")
                talk.terminate()

    def ticket(self) -> str:
        return str(self.command("invite").last["ticket"])

    def status_of_calls(self) -> list[Json]:
        return list(self.command("status").last.get("calls", []))

    def kill(self) -> None:
        self._signal("kill", signal.SIGKILL)
        if self.reader:
            self.reader.join()

    def stop(self) -> None:
        self._signal("stop", signal.SIGSTOP)

    def cont(self) -> None:
        self._signal("cont", signal.SIGCONT)

    def hang_up(self, number: signal.Signals = signal.SIGINT) -> None:
        self._signal("hang_up", number)

    def _signal(self, what: str, number: signal.Signals) -> None:
        if self.process and self.running:
            self.record.add(self.name, what)
            self.process.send_signal(number)

    @property
    def running(self) -> bool:
        return self.reader is not None and self.reader.is_alive()

    @property
    def status(self) -> int | None:
        """The exit status, once all output has been read."""
        return self.process.returncode if self.process and not self.running else None

    def last(self, event: str) -> Json:
        """The latest such event of this life, or nothing."""
        return next((e.data for e in reversed(self.events) if e.what == event), {})

    def seen(self, event: str, since: float = 0) -> list[Entry]:
        """Such events of this life."""
        return [entry for entry in self.events if entry.what == event and entry.at > since]

    def heard(self, speaker: "Peer", since: float = 0) -> list[Json]:
        """What each `hearing` event says of the speaker."""
        lines = (entry.data["speakers"] for entry in self.seen("hearing", since))
        device = speaker.device
        return [heard for line in lines for heard in line if heard["device"] == device]

    def frames(self, speaker: "Peer", since: float = 0) -> int:
        return sum(heard["recent"] for heard in self.heard(speaker, since))

    @property
    def phase(self) -> str:
        return str(self.last("phase").get("phase"))

    @property
    def device(self) -> str:
        return str(next((e.data["device"] for e in self.events if e.what == "started"), None))

    @property
    def address(self) -> tuple[str, int]:
        host, port = self.last("started")["listen"].split(":")
        return host, int(port)

    @property
    def namespace(self) -> str:
        return self.command_prefix[-1]

    @property
    def seated(self) -> set[str]:
        """The devices in the latest view."""
        return set(self.last("view").get("devices", []))

    def hears(self, others: list["Peer"], since: float) -> bool:
        """Whether a whole second after `since` had frames from each of `others`."""
        call = self.last("view").get("call")
        for entry in reversed(self.events):
            if entry.what == "hearing" and entry.data["call"] == call:
                heard = {s["device"] for s in entry.data["speakers"] if s["recent"]}
                wanted = {other.device for other in others if other is not self}
                return entry.at > since + 1 and wanted <= heard
        return False

    def cpu_seconds(self) -> float:
        """Time on a core, as the scheduler counts it, over all threads."""
        assert self.process
        threads = Path(f"/proc/{self.process.pid}/task").iterdir()
        return sum(int((t / "schedstat").read_text().split()[0]) for t in threads) / 1e9
