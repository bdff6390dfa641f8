#!/usr/bin/env python3
"""Plays heals with real processes on few cores, and pools the waits that begin at a heal.

Times are in ms. Give it an idle machine, or cores that nothing else uses.
"""

import os
import tomllib

from measure import Json, lab, named, options


def heal_waits(scenario: str, report: Json) -> list[float]:
    heals = [step["at_s"] for step in tomllib.loads(scenario)["step"] if step["do"] == "heal"]
    return [
        seat["stages_ms"][-1]
        for seat in report["new_seats"]
        if seat["kind"] == "heal" and any(0 <= seat["at_s"] - at < 0.1 for at in heals)
    ]


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("scenario", nargs="?", default="fleet_heal", help="a name in scenarios/")
    parser.add_argument("--cores", type=int, default=4, help="the first so many that it may use")
    args = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    scenario, waits = named(args.scenario), []
    for seed in range(args.seed, args.seed + args.runs):
        report = lab(args.muster, scenario, seed)
        waits += heal_waits(scenario, report)
        broken = ",".join(sorted({it["promise"] for it in report["violations"]}))
        print(
            f"seed {seed}: p99 {report['on_air_ms']['p99']:.0f}, gap {report['gap_ms']['max']:.0f},"
            f" {report['cpu_us_per_frame']:.0f} µs a frame, broke {broken or 'nothing'}"
        )
    waits.sort()
    shares = (f"p{it} {waits[len(waits) * it // 100]:.0f}" for it in (50, 90, 99))
    print(f"{len(waits)} waits at heals: {', '.join(shares)}")


main()
