#!/usr/bin/env python3
"""Whether two builds play the same simulated runs, byte for byte. A refactor should leave them so.

Each run's timeline has the time and hash of every datagram and every write to a record, and every
event and frame. The first line that differs is shown, and the status is then 1.
"""

import argparse
import subprocess
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count, islice, zip_longest
from pathlib import Path

from measure import ROOT

SCENARIOS = [
    "cap_in_mid_call",
    "every_step",
    "split_and_restart",
    "thin_links",
    "hard/overload_lifts",
    "hard/restart_on_500_kbit",
    "hard/two_move_at_once",
    "radio/long_range",
    "radio/multicast_fails",
    "radio/radio_split",
    "radio/two_camps",
]
# The lab's statuses for a run that was played to its end, whatever it showed.
PLAYED = (0, 1, 3)


def play(program: Path, run: list[str], folder: str) -> subprocess.Popen[bytes]:
    command = [str(program.resolve()), "lab", *run, "--timeline", "packets"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, cwd=tempfile.mkdtemp(dir=folder))


def compare(old: Path, new: Path, run: list[str]) -> tuple[int, str]:
    """How many lines agree, and what is wrong after those, if anything."""
    with (
        tempfile.TemporaryDirectory() as folder,
        play(old, run, folder) as before,
        play(new, run, folder) as after,
    ):
        assert before.stdout and after.stdout
        lines = 0
        for was, now in zip_longest(before.stdout, after.stdout, fillvalue=b"(the end)\n"):
            if was != now:
                before.kill()
                after.kill()
                return lines, f"  - {was.decode()}  + {now.decode()}"
            lines += 1
        statuses = before.wait(), after.wait()
        played = all(status in PLAYED for status in statuses)
        return lines, "" if played else f"  not played to the end: statuses {statuses}\n"


def peers(program: Path, seed: int) -> int:
    command = [str(program.resolve()), "lab", "search", "--seed", str(seed), "--toml"]
    return int(tomllib.loads(subprocess.check_output(command, text=True))["peers"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the program before the change")
    parser.add_argument("new", type=Path, help="the program after it")
    parser.add_argument("--scenarios", nargs="*", default=SCENARIOS, help="names in scenarios/")
    parser.add_argument("--seeds", type=int, default=60, help="how many seeds of the search")
    parser.add_argument("--from", type=int, default=0, dest="first", help="the first of those")
    parser.add_argument("--max-peers", type=int, default=20, help="pass over larger seeds")
    parser.add_argument("--jobs", type=int, help="how many runs at once")
    args = parser.parse_args()

    seeds = (seed for seed in count(args.first) if peers(args.old, seed) <= args.max_peers)
    runs = {
        name: ["sim", f"{ROOT}/scenarios/{name}.toml", "--out", "out"] for name in args.scenarios
    } | {f"seed {seed}": ["search", "--seed", str(seed)] for seed in islice(seeds, args.seeds)}
    same = total = 0
    with ProcessPoolExecutor(args.jobs) as pool:
        results = pool.map(partial(compare, args.old, args.new), runs.values())
        for name, (lines, wrong) in zip(runs, results, strict=True):
            same, total = same + (not wrong), total + lines
            if wrong:
                print(f"{name}, after {lines:,} lines:\n{wrong}", end="", flush=True)
    print(f"{same} of {len(runs)} runs are the same, over {total:,} lines.")
    raise SystemExit(int(same < len(runs)))


if __name__ == "__main__":
    main()
