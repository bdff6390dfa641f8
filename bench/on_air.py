#!/usr/bin/env python3
"""Plays the scenarios in which calls change, with real processes, and prints one line for each.

The scenarios of a wave run at once. A line holds the exit status, then milliseconds: on the air
(p50/p99/max), the p50 of its stages (proposed/chosen/saved), its samples, the waits that never
ended, the longest whole wait, remove p99, drop p99, rekey and gap (p99/max).
Then come the percentage played, false evictions, violations and the bounds missed.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure import ROOT

WAVES = [
    "busy_call,leader_lost,thin_links,small_calls,two_people,restarts",
    "rekey_storm,leader_dies,split_33_27",
]
Report = dict[str, Any]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("waves", nargs="*", default=WAVES, help="names in scenarios/, with commas")
    parser.add_argument("--muster", default=ROOT / "target/release/muster", help="the program")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--limit", type=int, default=90, help="seconds to allow a scenario")
    args = parser.parse_args()
    faults = []
    for wave in args.waves:
        names = wave.split(",")
        with ThreadPoolExecutor(len(names)) as pool:
            runs = pool.map(lambda name: play(args.muster, name, args.seed, args.limit), names)
        for name, (status, report) in zip(names, runs):
            print(name, status, summary(report) if report else "no report")
            if report:
                faults += [f"{name}: {v['detail']}" for v in report["violations"][:1]]
                faults += [f"{name}: {failure}" for failure in report["failures"][:1]]
    for fault in faults:
        print(fault[: 480 // len(faults)])


def play(muster: Path, name: str, seed: int, limit: int) -> tuple[int, Report | None]:
    """The lab's exit status and report. A run past its limit is killed, with its peers."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as out:
        scenario = ROOT / "scenarios" / f"{name}.toml"
        lab = subprocess.Popen(
            [muster, "lab", "run", scenario, "--seed", str(seed), "--out", out],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        try:
            lab.wait(limit)
        except subprocess.TimeoutExpired:
            os.killpg(lab.pid, signal.SIGKILL)
        report = Path(out, "report.json")
        return lab.wait(), json.loads(report.read_text()) if report.exists() else None


def summary(report: Report) -> str:
    def ms(field: str, *ranks: str) -> str:
        return "/".join(whole(report[field][rank]) for rank in ranks)

    stages = (report["on_air_stages"][stage]["p50"] for stage in ("proposed", "chosen", "saved"))
    missed = ",".join(miss["field"].replace("_ms", "") for miss in report["missed"])
    return (
        f"air {ms('on_air_ms', 'p50', 'p99', 'max')} by {'/'.join(map(whole, stages))}"
        f" of {report['on_air_ms']['count']} unended {report['unfinished_ms']['count']}"
        f" whole {whole(report.get('whole_wait_ms', {}).get('max'))}"
        f" rm {ms('remove_ms', 'p99')} drop {ms('drop_ms', 'p99')}"
        f" rekey {ms('rekey_ms', 'p99', 'max')} gap {ms('gap_ms', 'p99', 'max')}"
        f" {report['played_percent'] or 0:.2f}% ev {report['false_evictions']}"
        f" v {len(report['violations'])} {missed[:56]}"
    ).rstrip()


def whole(figure: float | None) -> str:
    return "-" if figure is None else f"{figure:.0f}"


main()
