#!/usr/bin/env python3
"""Compares two builds on the same fresh seeds of the fault search, and on the same scenarios.

Each cell reads "old → new". A difference that luck gives less than once in 20 has a "?", and less
than once in 100 a "!". The status is 1 if the new build raises an alarm of safety, or is "worse!".
"""

import argparse
import hashlib
import json
import math
import os
import random
import statistics
import subprocess
import tempfile
import tomllib
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import chain, count, islice
from pathlib import Path
from typing import NamedTuple

from chance import by_luck
from measure import ROOT, Json, named

SCENARIOS = [
    "busy_call",
    "leader_lost",
    "restarts",
    "split_33_27",
    "thin_links",
    "two_people",
    "radio/long_range",
    "radio/radio_split",
    "radio/shared_radio",
    "radio/two_camps",
]
SAFETY = ["one_view", "secrecy", "disk", "minority", "integrity"]
FAULTS = [*SAFETY, "time", "progress", "unchecked", "crash"]
LINKS = ["wide", "capped", "radio", "radio and cap"]
GIVE_UP_S = 1_800
REFUSED = 2
"""The status of a build that cannot read a scenario."""


class Game(NamedTuple):
    """One scenario with one seed, for both builds to play."""

    row: str
    """Its kind of link if the search invented it, or else its name."""
    seed: int
    text: str


Run = dict[str, list[float]]
"""What one build made of one game: the samples that each column pools."""


class Column(NamedTuple):
    title: str
    samples: str
    pool: Callable[[list[float]], float] = sum


def p99(samples: list[float]) -> float:
    return sorted(samples)[math.ceil(len(samples) * 99 / 100) - 1]


FAILURES = [Column(name, name) for name in ["failed", *FAULTS, "Regroups"]]
FIGURES = [
    Column("on the air, p99", "on air", p99),
    Column("a run's median", "median", statistics.median),
    Column("never ended", "unfinished"),
    Column("longest whole wait", "whole wait", max),
    Column("air, %", "air", statistics.fmean),
    Column("a run's worst gap", "gap", statistics.fmean),
    Column("worst of all", "gap", max),
]


def invented(program: Path, first: int, max_peers: int, links: list[str]) -> Iterable[Game]:
    for seed in count(first):
        command = [str(program), "lab", "search", "--seed", str(seed), "--toml"]
        text = subprocess.check_output(command, text=True)
        scenario = tomllib.loads(text)
        radios = scenario.get("radio", [])
        tables = [scenario.get("network", {}), *radios, *scenario.get("step", [])]
        capped = any(it.get("uplink_kbit") or it.get("backhaul_kbit") for it in tables)
        kind = LINKS[2 * bool(radios) + capped]
        if scenario["peers"] <= max_peers and kind in links:
            yield Game(kind, seed, text)


@cache
def digest(program: Path) -> str:
    return hashlib.sha256(program.read_bytes()).hexdigest()


def play(kept: Path, program: Path, game: Game) -> Run:
    """A simulated run repeats exactly, so it is played only if `kept` lacks it."""
    key = f"{digest(program)} {digest(Path(__file__))} {game.seed} {game.text}"
    file = kept / hashlib.sha256(key.encode()).hexdigest()
    if not file.exists():
        with tempfile.TemporaryDirectory(dir=kept) as name:
            out = Path(name)
            (out / "game.toml").write_text(game.text)
            sim = [str(program), "lab", "sim", "game.toml", "--seed", str(game.seed), "--out", "."]
            command = ["timeout", str(GIVE_UP_S), *sim]
            status = subprocess.run(command, cwd=out, capture_output=True, check=False).returncode
            if not (out / "report.json").exists():
                return {"failed": [1], "crash": [1], "refused": [status == REFUSED]}
            (out / "run").write_text(
                json.dumps(read(json.loads((out / "report.json").read_text())))
            )
            (out / "run").rename(file)
    run: Run = json.loads(file.read_text())
    return run


def read(report: Json) -> Run:
    faults = {it["promise"] for it in report["violations"]}
    faults |= {"unchecked"} if report["failures"] else set()
    figures = {fault: 1 for fault in faults} | {
        "failed": int(bool(faults)),
        "Regroups": report["rare"].get("regroup", 0),
        "median": report["on_air_ms"]["p50"],
        "unfinished": report["unfinished_ms"]["count"],
        "whole wait": report.get("whole_wait_ms", {}).get("max"),
        "air": report["air_percent"],
        "gap": report["gap_ms"]["max"],
    }
    # 0.3.0 lists only a run's ten slowest waits. The rest count as 0, which can only flatter it.
    slowest = [it["ms"] for it in report["slowest"]["on_air_ms"]]
    waits = slowest + [0] * (report["on_air_ms"]["count"] - len(slowest))
    run = {name: [value] for name, value in figures.items() if value is not None}
    return run | {"on air": report.get("on_air_samples_ms", waits)}


def cell(column: Column, runs: list[tuple[Run, Run]]) -> str:
    def figure(side: list[list[float]]) -> float:
        samples = list(chain.from_iterable(side))
        return column.pool(samples) if samples or column.pool is sum else math.nan

    pairs = [(old.get(column.samples, []), new.get(column.samples, [])) for old, new in runs]
    old, new = (figure([pair[side] for pair in pairs]) for side in (0, 1))
    was, now = (
        "-" if math.isnan(x) else f"{x:,.0f}" if x >= 100 else f"{x:.3g}" for x in (old, new)
    )
    if was == now:
        return was
    luck = 1 if "-" in (was, now) else by_luck(figure, pairs)
    mark = "!" if luck < 0.01 else "?" if luck < 0.05 else ""
    return f"{was} → {now}" + (mark and f" {'worse' if new > old else 'better'}{mark}")


def line(columns: list[Column], row: str, runs: list[tuple[Run, Run]]) -> list[str]:
    waits = (sum(len(pair[side].get("on air", [])) for pair in runs) for side in (0, 1))
    size = str(len(runs)) if columns[0] == FAILURES[0] else " → ".join(map(str, waits))
    return [row, size, *(cell(column, runs) for column in columns)]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("old", type=Path, help="the program before the change")
    add("new", type=Path, help="the program after it, which invents the seeds' scenarios for both")
    add("--seeds", type=int, default=2_000, help="how many seeds of the search")
    add("--from", type=int, dest="first", help="the first of those; by default a fresh one")
    add("--max-peers", type=int, default=12, help="pass over larger seeds")
    add("--links", nargs="+", choices=LINKS, default=LINKS, help="pass over other kinds")
    add("--scenarios", nargs="*", default=SCENARIOS, help="files, or names in scenarios/")
    add("--runs", type=int, default=8, help="how many seeds for each of those")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many runs at once")
    add("--keep", type=Path, default=ROOT / "target/versus", help="where played runs are kept")
    args = parser.parse_args()
    for program in (args.old, args.new):
        if not program.is_file():
            parser.error(f"{program} is missing")
    if args.max_peers < 2:
        parser.error("--max-peers must be 2 or more")
    return args


def main() -> None:
    args = arguments()
    old, new, kept = args.old.resolve(), args.new.resolve(), args.keep.resolve()
    first = random.randrange(10**9, 10**10) if args.first is None else args.first
    print(f"Seeds from {first}. Times are in ms.", flush=True)
    games = [
        Game(name, seed, Path(name).read_text() if name.endswith(".toml") else named(name))
        for name in args.scenarios
        for seed in range(first, first + args.runs)
    ]
    games += islice(invented(new, first, args.max_peers, args.links), args.seeds)
    kept.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(args.jobs) as pool:
        before, after = (pool.map(partial(play, kept, program), games) for program in (old, new))
        runs = list(zip(before, after, strict=True))
        shared = [it for it in zip(games, runs) if not any(it[1][0].get("refused", []))]
        print(f"{len(games) - len(shared)} runs that the old build cannot read are left out.")
        groups = {"search": LINKS} | {row: [row] for row in [*LINKS, *args.scenarios]}
        rows = {
            title: pairs
            for title, among in groups.items()
            if (pairs := [pair for game, pair in shared if game.row in among])
        }
        tables: list[str] = []
        for size, columns in (("runs", FAILURES), ("waits", FIGURES)):
            head = ["", size, *(column.title for column in columns)]
            body = pool.map(partial(line, columns), rows, rows.values())
            tables += ["", *(f"| {' | '.join(it)} |" for it in [head, ["---"] * len(head), *body])]
    alarms = [
        f"{fault} in {'the search' if game.row in LINKS else game.row}, with --seed {game.seed}"
        for game, (_, run) in zip(games, runs)
        for fault in [*SAFETY, "crash"]
        if fault in run
    ]
    print(*tables, "", *(f"The new build: {alarm}" for alarm in alarms), sep="\n")
    raise SystemExit(int(bool(alarms) or any("worse!" in it for it in tables)))


if __name__ == "__main__":
    main()
