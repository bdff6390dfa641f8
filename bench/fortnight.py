#!/usr/bin/env python3
"""A fortnight of 6,000 people: each period a deputy places them all by a sheet, and then closes it.

A few of them run, as real processes on loopback that consult one carrier. The deputy talks throughout.
"""

import json
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from measure import Json, Peers, Table, cpu_seconds, options

PEOPLE, TEAM = 6_000, 4
PATIENCE_S = 300


class Device:
    """One that is up. It notes when it was last put on each channel, and each gap that it hears."""

    def __init__(self, peers: Peers, callsign: str, *flags: str) -> None:
        self.muster, self.home = str(peers.muster), Path(peers.homes, callsign)
        self.ask("init", f"{peers.homes}/cards/{callsign}.card")
        self.placed: dict[str, float] = {}
        self.gaps: list[float] = []
        up = self.command("up", "--no-page", "--no-discovery", "--listen", "127.0.0.1:0", *flags)
        self.process = subprocess.Popen(up, stdout=subprocess.PIPE)
        peers.dying.callback(self.process.wait)
        peers.callback(self.process.kill)
        assert self.process.stdout
        self.events = map(json.loads, self.process.stdout)
        self.address: str = next(it for it in self.events if it["event"] == "started")["listen"]
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        for event in self.events:
            if event.get("plan") == "reassigned":
                self.placed |= dict.fromkeys(event["on"], time.monotonic())
            elif event["event"] == "hearing":
                self.gaps += [speaker["gap_ms"] for speaker in event["speakers"]]

    def command(self, *words: str) -> list[str]:
        return [self.muster, *words, "--json", "--home", str(self.home)]

    def ask(self, *words: str) -> Json:
        reply: Json = json.loads(subprocess.check_output(self.command(*words)).splitlines()[-1])
        return reply

    def saved(self) -> int:
        """The bytes of its deeds, in steps of 64 KiB."""
        file = self.home / "calls/deeds"
        return file.stat().st_size if file.exists() else 0

    def megabytes(self) -> float:
        return int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]) / 256


def wait(is_so: Callable[[], bool]) -> None:
    start = time.monotonic()
    while not is_so():
        assert time.monotonic() < start + PATIENCE_S, "it did not happen"
        time.sleep(0.02)


def last_placed(people: list[Device], prefix: str, start: float) -> float:
    """How long after `start` the last of them was put on their channel of that `prefix`."""

    def times() -> list[float]:
        return [it.placed.get(f"{prefix}-{n // TEAM}", 0) for n, it in enumerate(people)]

    wait(lambda: min(times()) > start)
    return max(times()) - start


def fortnight(table: Table, muster: Path, periods: int, running: int) -> None:
    with Peers(muster) as peers:
        roster, sheet = Path(peers.homes, "roster.csv"), Path(peers.homes, "sheet.csv")
        rows = ["Dee,DEP,CMD,deputy", "Bob,BOB,CMD,", "Carrier,CAR,BASE,"]
        rows += [f"Person {n},P{n},T-{n // TEAM}," for n in range(PEOPLE)]
        roster.write_text("\n".join(["name,callsign,channels,rights", *rows]))
        for words in ["create", "Relief"], ["enrol", "--roster", str(roster), "--out", "cards"]:
            office = [str(muster), "org", *words, "--home", "office"]
            subprocess.run(office, check=True, capture_output=True, cwd=peers.homes)
        carrier = Device(peers, "CAR", "--audio", "none", "--carry")
        via = ("--via", carrier.address, "--audio")
        deputy, bob = (Device(peers, it, *via, "synthetic") for it in ("DEP", "BOB"))
        people = [Device(peers, f"P{n}", *via, "none") for n in range(running)]
        wait(lambda: any(it["phase"] == "live" for it in deputy.ask("status")["calls"]))
        talk = subprocess.Popen(
            deputy.command("talk", "CMD", "--no-timeout"), stdout=subprocess.DEVNULL
        )
        peers.dying.callback(talk.wait)
        peers.callback(talk.kill)
        wait(lambda: len(bob.gaps) > 2)

        for period in range(1, periods + 1):
            moves = [f"P{n},F{period}-{n // TEAM}" for n in range(PEOPLE)]
            sheet.write_text("\n".join(["Callsign,Channel", *moves]))
            bob.gaps.clear()
            start, cpu = time.monotonic(), cpu_seconds(deputy.process.pid)
            deputy.ask("assign", "--only", "--file", str(sheet))
            cpu = cpu_seconds(deputy.process.pid) - cpu
            moved = last_placed(people, f"F{period}", start)
            wait(lambda: carrier.saved() >= deputy.saved() - 65_536)
            carried, start = time.monotonic() - start, time.monotonic()
            deputy.ask("close-period")
            back = last_placed(people, "T", start)
            figures = cpu, moved, carried, back, max(bob.gaps), carrier.megabytes()
            table.add("Every period", *figures)
            if period in (1, periods):
                table.add(f"Period {period}", *figures)


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("--periods", type=int, default=28)
    parser.add_argument("--running", type=int, default=24, help="how many of the people run")
    args = parser.parse_args()
    table = Table(
        "Deputy's CPU, s",
        "The last has its move, s",
        "The carrier has about all, s",
        "The last is back, s",
        "Longest gap, ms",
        "Carrier's MB",
    )
    for _ in range(args.runs):
        fortnight(table, Path(args.muster).resolve(), args.periods, args.running)
    print(table)


main()
