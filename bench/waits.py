#!/usr/bin/env python3
"""How long the commands take, in milliseconds: in a call of 4, a call of 60, and in the lab."""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from measure import ROOT, Peers, Table, options


def since(start: float) -> float:
    return (time.perf_counter() - start) * 1000


def timed(*command: str | Path) -> float | None:
    start = time.perf_counter()
    status = subprocess.run(command, capture_output=True, check=False).returncode
    # 3 is a missed bound, which takes no longer to check.
    return since(start) if status in (0, 3) else None


def call(table: Table, muster: Path, size: int) -> None:
    with Peers(muster) as peers:
        start = time.perf_counter()
        ticket = peers.start("call", until="ticket")["ticket"]
        table.add("`call` on a new home, to the ticket", since(start))
        for _ in range(1, size):
            start = time.perf_counter()
            peers.start("join", ticket, until="view")
        table.add(f"`join` on a new home, to the view, as member {size}", since(start))
        for command in ("status", "invite", "leave"):
            table.add(
                f"`{command}` in a call of {size}", timed(muster, command, "--home", peers.home(1))
            )


def checks(table: Table, muster: Path, name: str, args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as out:
        scenario = ROOT / "scenarios" / f"{name}.toml"
        subprocess.run(
            [muster, "lab", "run", scenario, "--out", out], capture_output=True, check=False
        )
        for run in range(args.runs):
            table.add(f"`lab check` of `{name}`", timed(muster, "lab", "check", out))
        for run in range(args.runs):
            seed = str(args.seed + run)
            table.add(
                f"`lab sim` of `{name}`",
                timed(muster, "lab", "sim", scenario, "--seed", seed, "--out", f"{out}/sim"),
            )


def main() -> None:
    args = options(__doc__).parse_args()
    table = Table("ms")
    for size in [4, 60] * args.runs:
        call(table, args.muster, size)
    for name in ("two_people", "full_call"):
        checks(table, args.muster, name, args)
    print(table)


main()
