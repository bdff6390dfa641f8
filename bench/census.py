#!/usr/bin/env python3
"""Sums the datagrams and bytes that each build sends, by kind, over the same simulated runs.

A datagram counts under the longest thing in it. Control is all but the speaker's own frames and
their forwarded copies. Below the sums are the runs that broke each promise, and the time to be on
the air. Counts are steady on 100 seeds. Failures need a thousand: see versus.py.
"""

import argparse
import hashlib
import json
import statistics
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from measure import ROOT, Json, lab
from versus import digest, p99

VOICE = {"Own", "Signed"}
KEPT_FIELDS = ["census", "on_air_samples_ms", "played_percent"]


def play(kept: Path, program: Path, game: str) -> Json:
    """Plays a seed of the search, or FILE:SEED, unless `kept` has that run already."""
    name, _, seed = game.rpartition(":")
    text = Path(name).read_text() if name else ""
    file = kept / hashlib.sha256(f"{digest(program)} {seed} {text}".encode()).hexdigest()
    if not file.exists():
        invent = [str(program), "lab", "search", "--seed", seed, "--toml"]
        text = text or subprocess.check_output(invent, text=True)
        report = lab(program, text, int(seed), "sim", "--census")
        broken = sorted({it["promise"] for it in report["violations"]})
        file.write_text(json.dumps({it: report[it] for it in KEPT_FIELDS} | {"broken": broken}))
    run: Json = json.loads(file.read_text())
    return run


def sums(runs: list[Json], unit: str) -> Counter[str]:
    total: Counter[str] = Counter()
    for run in runs:
        total.update({kind: sent[unit] for kind, sent in run["census"].items()})
    total["all control"] = sum(count for kind, count in total.items() if kind not in VOICE)
    return total


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("programs", type=Path, nargs="+", help="the builds, oldest first")
    add("--runs", type=Path, required=True, help="a file with a seed, or FILE:SEED, on each line")
    add("--first", type=int, help="play only so many of those")
    add("--kinds", type=int, default=30, help="how many kinds to show")
    add("--jobs", type=int, default=4, help="how many runs at once")
    add("--keep", type=Path, default=ROOT / "target/census", help="where played runs are kept")
    args = parser.parse_args()
    games = args.runs.read_text().split()[: args.first]
    args.keep.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        builds = [
            list(pool.map(partial(play, args.keep, program.resolve()), games))
            for program in args.programs
        ]
    datagrams, sizes = ([sums(runs, unit) for runs in builds] for unit in ("datagrams", "bytes"))
    print(f"| {len(games)} runs | datagrams | kB |\n| --- | --- | --- |")
    for kind, _ in sum(datagrams, Counter()).most_common(args.kinds):
        counts = " → ".join(f"{it[kind]:,}" for it in datagrams)
        print(f"| {kind} | {counts} | {' → '.join(f'{it[kind] // 1000:,}' for it in sizes)} |")
    for program, runs in zip(args.programs, builds):
        waits = [wait for run in runs for wait in run["on_air_samples_ms"]] or [0]
        played = statistics.fmean(run["played_percent"] or 100 for run in runs)
        print(
            f"\n{program}: on the air in {statistics.median(waits):.0f} ms, p99 {p99(waits):.0f};",
            f"played {played:.2f}%",
        )
        for promise in sorted({it for run in runs for it in run["broken"]}):
            broke = [game for game, run in zip(games, runs) if promise in run["broken"]]
            print(f"  {promise}: {len(broke)}, such as", *broke[:8])


if __name__ == "__main__":
    main()
