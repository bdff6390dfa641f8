#!/usr/bin/env python3
"""What one device pays, by the size of its call and by how many talk: plain peers on loopback."""

import subprocess
import time
from pathlib import Path
from statistics import median

from measure import Peers, Row, Table, options

SETTLE_S, SECONDS = 1.5, 3
SIZES = [4, 8, 16, 32, 60, 128]
TALKERS = {"silent": 0, "two talk": 2, "all talk": 128}


def by_size(muster: Path, size: int, talkers: int) -> Row:
    """Enough calls for about 128 peers, since a few light processes cannot be timed well."""
    with Peers(muster) as peers:
        for _ in range(128 // size):
            peers.start_call(size, talkers)
        time.sleep(SETTLE_S)
        cpu, pss = zip(*peers.costs(SECONDS))
        return median(cpu), max(cpu), median(pss)


def dispatcher(muster: Path, talkers: int) -> Row:
    """One peer that listens to ten calls of eight others."""
    with Peers(muster) as peers:
        first, *tickets = [peers.start_call(8, talkers) for _ in range(10)]
        peers.start("join", first, until="view")
        for ticket in tickets:
            subprocess.run(
                [muster, "join", ticket, "--add", "--home", peers.home(80)],
                check=True,
                capture_output=True,
            )
        time.sleep(SETTLE_S)
        cpu, pss = peers.costs(SECONDS)[-1]
        return cpu, None, pss


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("--sizes", type=int, nargs="*", default=SIZES)
    args = parser.parse_args()
    table = Table("% of a core", "busiest peer", "PSS MB")
    for _ in range(args.runs):
        for talk, talkers in TALKERS.items():
            for size in args.sizes:
                table.add(f"{talk}, {size}", *by_size(args.muster, size, talkers))
            table.add(f"{talk}, dispatcher", *dispatcher(args.muster, talkers))
    print(table)


main()
