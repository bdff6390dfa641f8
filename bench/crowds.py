#!/usr/bin/env python3
"""What it costs that one member of a silent call leaves and a newcomer enters, by the call's size.

Time and bytes are simulated, with computing charged, over links of 25 ms one way, 10 ms of jitter
and 1% loss. CPU is that of plain peers on loopback. What the call costs at rest is taken off.
"""

import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median

from measure import Json, Peers, Row, Table, cpu_seconds, lab, options

SIZES = [60, 128, 256, 512]
CHANGES, EVERY_S = 5, 2


def simulated(muster: Path, size: int, seed: int) -> Row:
    def play(changes: int) -> Json:
        steps = "".join(
            f'{{ at_s = {n * EVERY_S + 0.5}, do = "leave", who = {9 * n + 7} }},'
            f'{{ at_s = {n * EVERY_S + 1.5}, do = "join", who = {size + n} }},'
            for n in range(changes)
        )
        scenario = f"""
            duration_s = {CHANGES * EVERY_S + 1}
            peers = {size + CHANGES}
            network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = 1 }}
            media = {{ talk = "turns", talkers = 0, arrivals = "listen" }}
            call = [{{ name = "main", members = "0-{size - 1}" }}]
            step = [{steps}]"""
        return lab(muster, scenario, seed, "sim", "--computing", "1")

    def sent(report: Json) -> int:
        return sum(kind["bytes"] for kind in report["traffic"])

    busy, idle = play(CHANGES), play(0)
    kilobytes = (sent(busy) - sent(idle)) / CHANGES / size / 1000
    return busy["on_air_ms"]["p50"], busy["remove_ms"]["p50"], kilobytes


def computing(muster: Path, sizes: list[int]) -> Iterator[float]:
    """The median member's milliseconds of CPU, as one call grows through `sizes`."""
    with Peers(muster) as peers:
        ticket = peers.start_call(1, 0)

        def enter() -> None:
            peers.start("join", ticket, "--audio", "none", until="view")

        def change() -> None:
            enter()
            time.sleep(EVERY_S / 2)
            leaver = peers.home(len(peers.pids) - 1)
            subprocess.run([muster, "leave", "--home", leaver], check=True, capture_output=True)
            time.sleep(EVERY_S / 2)

        def cost(work: Callable[[], None]) -> tuple[float, float]:
            began, before = time.monotonic(), [cpu_seconds(pid) for pid in members]
            for _ in range(CHANGES):
                work()
            used = median(cpu_seconds(pid) - start for pid, start in zip(members, before))
            return used, time.monotonic() - began

        members = list(peers.pids)
        for size in sizes:
            while len(members) < size - 1:
                enter()
                members.append(peers.pids[-1])
            time.sleep(EVERY_S)
            (idle, idle_s), (busy, busy_s) = cost(lambda: time.sleep(1)), cost(change)
            yield 1000 * (busy - idle * busy_s / idle_s) / CHANGES


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("what", choices=["simulated", "cpu"])
    parser.add_argument("--sizes", type=int, nargs="*", default=SIZES)
    args = parser.parse_args()
    sizes = sorted(args.sizes)
    columns = ["on the air, ms", "removal, ms", "KB for each member"]
    table = Table(*columns) if args.what == "simulated" else Table("CPU of a member, ms")
    for seed in range(args.seed, args.seed + args.runs):
        if args.what == "simulated":
            for size in sizes:
                table.add(str(size), *simulated(args.muster, size, seed))
        else:
            for size, cpu in zip(sizes, computing(args.muster, sizes), strict=True):
                table.add(str(size), cpu)
    print(table)


main()
