#!/usr/bin/env python3
"""How long people wait while calls change, with real processes. Times are milliseconds."""
from measure import Table, lab, named, options


def main():
    parser = options(__doc__)
    parser.add_argument("scenarios", nargs="+", metavar="scenario", help="a name in scenarios/")
    args = parser.parse_args()
    table = Table("on air p50", "p99", "remove p99", "gap max", "delay p99", "played %", "CPU µs",
                  "evicted", "broken")
    for run in range(args.runs):
        for name in args.scenarios:
            out = lab(args.muster, named(name), args.seed + run)
            table.add(name, out["on_air_ms"]["p50"], out["on_air_ms"]["p99"], out["remove_ms"]["p99"],
                      out["gap_ms"]["max"], out["frame_delay_ms"]["p99"], out["played_percent"],
                      out["cpu_us_per_frame"], out["false_evictions"], len(out["violations"] + out["failures"]))
    print(table)


main()
