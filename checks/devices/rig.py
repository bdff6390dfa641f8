"""Peers of any build on loopback, a private sound server, and tones to tell them apart by."""

import json
import math
import os
import subprocess
import tempfile
import time
import wave
from array import array
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any, TypeVar

RATE = 16_000
Json = dict[str, Any]
T = TypeVar("T")


class Rig:
    """A folder, and the processes that end with it."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.processes: list[subprocess.Popen[bytes]] = []
        # Nothing here may reach this machine's own sound.
        self.env = {**os.environ, "ALSA_CONFIG_PATH": "/dev/null", "PULSE_SERVER": "unix:/dev/null"}

    def spawn(
        self, *words: str, out: IO[bytes] | int = subprocess.DEVNULL
    ) -> subprocess.Popen[bytes]:
        self.processes.append(
            subprocess.Popen(
                words,
                cwd=self.folder,
                env=self.env,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
            )
        )
        return self.processes[-1]

    def serve_sound(self, within: Sequence[str]) -> None:
        """From now on the default microphone hears the sink `mouth`, and the loudspeaker is `ear`."""
        socket = self.folder / "pulse"
        (self.folder / "asound").write_text(
            "pcm.default { type pulse }\nctl.default { type pulse }\n"
        )
        self.env |= {
            "PULSE_SERVER": f"unix:{socket}",
            "PULSE_SOURCE": "mouth.monitor",
            "PULSE_RUNTIME_PATH": str(self.folder / "runtime"),
            "PULSE_STATE_PATH": str(self.folder / "state"),
            "ALSA_CONFIG_PATH": str(self.folder / "asound"),
        }
        modules = [
            *(f"null-sink sink_name={name} norewinds=1" for name in ("ear", "mouth")),
            f"native-protocol-unix socket={socket} auth-anonymous=1",
        ]
        loads = [f"--load=module-{module}" for module in modules]
        self.spawn(*within, "pulseaudio", "-n", "--exit-idle-time=-1", "--use-pid-file=no", *loads)
        need("the sound server starts", socket.exists)
        self.spawn(*within, "pactl", "set-default-source", "mouth.monitor").wait()

    def tone(self, hertz: int, seconds: int = 120) -> str:
        second = array(
            "h", (int(8000 * math.sin(math.tau * hertz * at / RATE)) for at in range(RATE))
        )
        with wave.open(str(self.folder / f"{hertz}.wav"), "w") as out:
            out.setparams((1, 2, RATE, 0, "NONE", ""))
            out.writeframes(second.tobytes() * seconds)
        return f"{hertz}.wav"

    def samples(self, file: str) -> Sequence[int]:
        data = (self.folder / file).read_bytes()
        return array("h", data[: len(data) // 2 * 2])

    def seconds_of(self, hertz: int, file: str) -> float:
        """For how long a recording holds that tone."""
        samples, step = self.samples(file), RATE // 50
        waves = [
            [f(math.tau * hertz * at / RATE) for at in range(step)] for f in (math.sin, math.cos)
        ]

        def level(start: int) -> float:
            part = samples[start : start + step]
            return 2 * math.hypot(*(sum(a * b for a, b in zip(part, it)) for it in waves)) / step

        return sum(level(start) > 2000 for start in range(0, len(samples), step)) * step / RATE


@contextmanager
def rig() -> Iterator[Rig]:
    with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as folder:
        made = Rig(Path(folder))
        try:
            yield made
        except BaseException:
            for log in made.folder.glob("*.log"):
                lines = [it[:200] for it in log.read_text().splitlines() if '"hearing"' not in it]
                print(f"-- {log.name}", *lines[-8:], sep="\n")
            raise
        finally:
            for process in reversed(made.processes):
                process.kill()
                process.wait()


class Device:
    def __init__(self, rig: Rig, program: Sequence[str], name: str) -> None:
        self.rig, self.name = rig, name
        self.program = [os.path.abspath(it) if os.path.isfile(it) else it for it in program]

    def spawn(self, *words: str) -> subprocess.Popen[bytes]:
        with open(self.rig.folder / f"{self.name}.log", "ab") as log:
            return self.rig.spawn(*self.program, *words, "--home", self.name, "--json", out=log)

    def start(self, *words: str) -> subprocess.Popen[bytes]:
        self.peer = self.spawn(*words, f"--name={self.name}", "--listen=127.0.0.1:0")
        return self.peer

    def ask(self, *words: str) -> Json:
        """The last event of a command."""
        with tempfile.TemporaryFile() as out:
            self.rig.spawn(*self.program, *words, "--home", self.name, "--json", out=out).wait(60)
            out.seek(0)
            events = [json.loads(line) for line in out if line.startswith(b"{")]
        return dict(events[-1]) if events else {}

    def address(self) -> str:
        return str(self.ask("status").get("listen", ""))

    def call(self) -> Json:
        return dict((self.ask("status").get("calls") or [{}])[0])

    def is_with(self, count: int) -> bool:
        call = self.call()
        return call.get("phase") == "live" and len(call["in_touch"]) == count

    def gets_frames(self) -> bool:
        return any(speaker["recent"] for speaker in self.call().get("speakers", []))


def need(text: str, look: Callable[[], T | None], limit: float = 30) -> T:
    deadline = time.monotonic() + limit
    while not (found := look()):
        if time.monotonic() > deadline:
            raise SystemExit(f"FAILED: {text}")
        time.sleep(0.1)
    print(f"ok: {text}", flush=True)
    return found
