"""What the benchmark scripts share: running the lab or plain peers, and printing every run's figures as a table."""

import argparse
import json
import statistics
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
Json = dict[str, Any]
Row = tuple[float | None, ...]


def options(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument(
        "--muster", default=ROOT / "target/release/muster", help="the program to time"
    )
    parser.add_argument("--runs", type=int, default=3, help="how often to run everything")
    parser.add_argument("--seed", type=int, default=101, help="of the first run")
    return parser


def lab(muster: Path, scenario: str, seed: int, how: str = "run", *flags: str) -> Json:
    """Plays a scenario, given as text, by `lab run` or `lab sim`. A broken promise is in the report."""
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "scenario.toml"), Path(folder, "out")
        file.write_text(scenario)
        run = subprocess.run(
            [muster, "lab", how, file, "--seed", str(seed), "--out", out, *flags],
            capture_output=True,
            text=True,
            check=False,
        )
        if not (out / "report.json").exists():
            raise SystemExit(run.stderr)
        report: Json = json.loads((out / "report.json").read_text())
        return report


def named(name: str) -> str:
    """The text of a scenario in scenarios/."""
    return (ROOT / "scenarios" / f"{name}.toml").read_text()


def cpu_seconds(pid: int) -> float:
    # As clock_getcpuclockid.
    return time.clock_gettime(~pid << 3 | 2)


class Peers(ExitStack):
    """Plain `muster` processes, each with a new home. They die with the `with` block."""

    def __init__(self, muster: Path, listen: str = "127.0.0.1:0") -> None:
        super().__init__()
        self.muster, self.listen = muster, listen
        self.pids: list[int] = []
        self.homes = self.enter_context(tempfile.TemporaryDirectory())
        self.dying = self.enter_context(ExitStack())

    def start(self, *words: str, until: str) -> Json:
        """Starts the next peer, and returns its first event of kind `until`."""
        command = [
            str(self.muster),
            *words,
            "--home",
            self.home(len(self.pids)),
            "--listen",
            self.listen,
            "--json",
        ]
        peer = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.dying.callback(peer.wait)
        self.callback(peer.kill)
        self.pids.append(peer.pid)
        assert peer.stdout
        event: Json = next(
            event for event in map(json.loads, peer.stdout) if event["event"] == until
        )
        threading.Thread(target=peer.stdout.read, daemon=True).start()
        return event

    def start_call(self, size: int, talkers: int) -> str:
        """The founder is the last to talk. Returns a ticket."""

        def audio(talks: bool) -> tuple[str, str]:
            return "--audio", "synthetic" if talks else "none"

        ticket: str = self.start("call", *audio(talkers >= size), until="ticket")["ticket"]
        for n in range(size - 1):
            self.start("join", ticket, *audio(n < talkers), until="view")
        return ticket

    def home(self, peer: int) -> str:
        return f"{self.homes}/{peer}"

    def costs(self, seconds: float) -> list[tuple[float, float]]:
        """Each peer's percentage of a core over the next `seconds`, and then its PSS in MB."""

        def cpu() -> list[float]:
            return [cpu_seconds(pid) for pid in self.pids]

        def pss(pid: int) -> float:
            return (
                int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
                / 1024
            )

        before = cpu()
        time.sleep(seconds)
        return [
            (100 * (end - start) / seconds, pss(pid))
            for start, end, pid in zip(before, cpu(), self.pids)
        ]


class Table:
    """Rows of figures over several runs. A cell shows the median, then the range."""

    def __init__(self, *columns: str) -> None:
        self.columns = columns
        self.rows: dict[str, list[Row]] = {}

    def add(self, label: str, *figures: float | None) -> None:
        self.rows.setdefault(label, []).append(figures)

    def __str__(self) -> str:
        lines = [["", *self.columns], ["---"] * (1 + len(self.columns))]
        lines += [[label, *map(cell, zip(*runs))] for label, runs in self.rows.items()]
        return "\n".join("| " + " | ".join(line) + " |" for line in lines)


def cell(runs: Row) -> str:
    figures = [figure for figure in runs if figure is not None]
    if not figures:
        return ""
    low, middle, high = (
        f"{x:.0f}" if x >= 1000 else f"{x:.3g}"
        for x in (min(figures), statistics.median(figures), max(figures))
    )
    return middle if low == high else f"{middle} ({low}-{high})"
