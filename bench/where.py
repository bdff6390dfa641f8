#!/usr/bin/env python3
"""Says where a real run's time to be on the air went. Give it the first host's --out, and the
files of bench/load.py from every host.
"""

import argparse
import json
import lzma
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate
from pathlib import Path
from statistics import mean

from measure import Json

PHASES = ["Asked, to proposed", "To chosen", "To saved", "To on the air"]
USES = ["user", "nice", "kernel", "idle", "disk", "interrupts", "network", "stolen"]


class Host:
    """What bench/load.py recorded, on the scenario's clock."""

    def __init__(self, file: Path, zero_unix_s: float) -> None:
        with lzma.open(file) as text:
            load = json.load(text)
        self.name = str(file)
        self.times: list[float] = [it - zero_unix_s for it in load["unix_s"]]
        self.cores: list[list[int]] = load["cores"]
        self.overflows: int = load["udp"]["RcvbufErrors"]
        self.lives: dict[int, list[Json]] = defaultdict(list)
        for life in load["lives"]:
            sums = {use: [0, *accumulate(life[use])] for use in ("computing", "waiting")}
            self.lives[life["peer"]].append(life | sums)

    def place(self, at_s: float) -> float:
        """The number of the sample at that time, with its fraction."""
        after = min(max(bisect(self.times, at_s), 1), len(self.times) - 1)
        start, end = self.times[after - 1 : after + 1]
        return after - 1 + min(max((at_s - start) / (end - start), 0), 1)

    def shares(self, from_s: float, to_s: float) -> dict[str, float]:
        """How the cores were used, in percent."""
        last = min(int(self.place(to_s)) + 1, len(self.cores) - 1)
        ticks = [b - a for a, b in zip(self.cores[int(self.place(from_s))], self.cores[last])]
        return {use: 100 * it / max(sum(ticks), 1) for use, it in zip(USES, ticks)}

    def spent_ms(self, peer: int, use: str, from_s: float, to_s: float) -> float:
        def until(at_s: float, life: Json) -> float:
            sums = life[use]
            place = min(max(self.place(at_s) - life["first"] + 1, 0), len(sums) - 1)
            whole = min(int(place), len(sums) - 2)
            return float(sums[whole] + (place - whole) * (sums[whole + 1] - sums[whole]))

        return sum(until(to_s, it) - until(from_s, it) for it in self.lives[peer]) / 10


def spread(values: Iterable[float], shares: Iterable[float] = (0.5, 0.9, 0.99, 1)) -> list[float]:
    ordered = sorted(values)
    return [ordered[min(int(share * len(ordered)), len(ordered) - 1)] for share in shares]


def table(heads: list[str], rows: Iterable[tuple[str, Iterable[float]]]) -> None:
    print("", "| " + " | ".join(heads) + " |", "| --- " * len(heads) + "|", sep="\n")
    for name, values in rows:
        cells = (f"{it:,.0f}" if it >= 10 or it == int(it) else f"{it:.1f}" for it in values)
        print("|", name, "|", " | ".join(cells), "|")


def phases(seat: Json) -> list[float]:
    stages = seat["stages_ms"]
    return [max(b - a, 0) for a, b in zip([0, *stages], stages)]


def account(seat: Json, homes: dict[int, Host]) -> dict[str, float]:
    """The entrant is watched for the whole wait, and the leader until the view is chosen."""
    start, (_, chosen, _, whole) = seat["at_s"], seat["stages_ms"]
    ends = [(seat["peer"], start + whole / 1000), (seat["leader"], start + chosen / 1000)]
    spent = {
        use: sum(homes[peer].spent_ms(peer, use, start, end) for peer, end in ends)
        for use in ("computing", "waiting")
    }
    return {
        "Whole wait, ms": whole,
        **dict(zip(PHASES, phases(seat))),
        "Behind an earlier view": seat["queued_ms"],
        "Entrant and leader compute or send": spent["computing"],
        "They wait for a core": spent["waiting"],
        "The entrant's disk": seat["disk_ms"],
        "Stolen from the worse of their hosts, %": max(
            homes[peer].shares(start, end)["stolen"] for peer, end in ends
        ),
    }


def waits(report: Json, homes: dict[int, Host]) -> None:
    seats = sorted(report["new_seats"], key=lambda seat: seat["stages_ms"][3])
    rows = [(name, spread(phases(it)[at] for it in seats)) for at, name in enumerate(PHASES)]
    rows.append((f"All {len(seats):,} new seats", spread(it["stages_ms"][3] for it in seats)))
    for kind in sorted({it["kind"] for it in seats}):
        of_kind = [it["stages_ms"][3] for it in seats if it["kind"] == kind]
        rows.append((f"{len(of_kind):,} of kind `{kind}`", spread(of_kind)))
    rows.append(("Every wait", spread(report["on_air_samples_ms"])))
    table(["ms", "Half", "90%", "99%", "Last"], rows)

    most, nearly_all = int(0.9 * len(seats)), int(0.99 * len(seats))
    bands = [seats[:most], seats[most:nearly_all], seats[nearly_all:]]
    accounts = [[account(seat, homes) for seat in band] for band in bands]
    table(
        ["Mean", "Up to 90%", "90 to 99%", "Slowest 1%"],
        ((row, [mean(it[row] for it in band) for band in accounts]) for row in accounts[0][0]),
    )
    groups = Counter(f"{it['kind']} in {it['call'].rsplit('-', 1)[0]}" for it in bands[2])
    seconds = Counter(int(it["at_s"]) for it in bands[2])
    print("\nThe slowest 1%:", dict(groups), "\nThey began in seconds", seconds.most_common(5))
    for role in ("peer", "leader"):
        print(
            f"Hosts of the {role}:", Counter(homes[it[role]].name for it in bands[2]).most_common(3)
        )


def machines(hosts: list[Host], duration_s: float) -> None:
    uses = [host.shares(0, duration_s) for host in hosts]
    rows = [(use, spread((it[use] for it in uses), (0.5, 0.9, 1))) for use in USES]
    idlest = (min(it.shares(at, at + 0.5)["idle"] for at in range(int(duration_s))) for it in hosts)
    rows.append(
        ("not idle in its worst half second", spread((100 - it for it in idlest), (0.5, 0.9, 1)))
    )
    table([f"% of the cores of {len(hosts)} hosts", "Half", "90%", "Most"], rows)
    print("\nDatagrams lost at full sockets:", sum(host.overflows for host in hosts))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("loads", type=Path, nargs="+")
    args = parser.parse_args()
    run = json.loads((args.out / "records/lab-log.json").read_text())
    started, ended = (run["log"][it] / 1e6 for it in ("started", "ended"))
    hosts = [Host(file, run["epoch_unix_s"] + started) for file in args.loads]
    homes = {peer: host for host in hosts for peer in host.lives}
    waits(json.loads((args.out / "report.json").read_text()), homes)
    machines([host for host in hosts if host.lives], ended - started)


main()
