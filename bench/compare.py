#!/usr/bin/env python3
"""Muster, bare UDP, a WebRTC mesh and Tox in turn, with everybody talking on perfect links.

Run `cargo build --release` and `bench/rivals/build.sh` first. The rivals need root, because each
call runs in a network namespace of its own.
"""

import json
import subprocess
from pathlib import Path

from measure import ROOT, Row, Table, lab, named, options

RIVALS = ROOT / "bench/rivals"
SECONDS = "5"
SHAPES = {"60": ("full_call", 1, 60), "4": ("many_small_calls", 100, 4)}
COMMANDS = {
    "webrtc": ["webrtc.py", "--mode", "lean", "--wake-ms", "20"],
    "tox": ["tox.py", "--mode", "nolock", "--wake-ms", "20"],
}


def floor(calls: int, members: int) -> Row:
    command = [f"{RIVALS}/build/bin/udp_floor", str(calls), str(members), SECONDS, "mesh", "20"]
    out = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    return (
        out["cpu_us_per_frame"],
        out["packets_per_frame"],
        out["bytes_per_frame"],
        out["delay_p99_ms"],
        100 * out["delivered"],
        None,
    )


def muster(program: Path, scenario: str, seed: int) -> Row:
    out = lab(program, named(scenario), seed)
    if out["violations"] or out["failures"]:
        print(f"{scenario}, seed {seed}:", out["violations"], out["failures"])
    return (
        out["cpu_us_per_frame"],
        out["packets_per_frame"],
        out["bytes_per_frame"],
        out["frame_delay_ms"]["p99"],
        out["played_percent"],
        out["peer_pss_mb"]["p50"],
    )


def rival(name: str, calls: int, members: int) -> Row:
    """The median call of `calls` that run at once. One that fails to form is left out, aloud."""
    script, *flags = COMMANDS[name]
    command = [str(RIVALS / script), str(members), SECONDS, "--no-kill", *flags]
    running = [
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        for _ in range(calls)
    ]
    results = [json.loads(call.communicate()[0] or "{}") for call in running]
    formed = sorted(
        (out for out in results if "cpu_us_per_frame" in out),
        key=lambda out: out["cpu_us_per_frame"],
    )
    if len(formed) < calls:
        print(f"{name}: {calls - len(formed)} of {calls} calls did not form")
    if not formed:
        return (None,) * 6
    out = formed[len(formed) // 2]
    return (
        out["cpu_us_per_frame"],
        out["packets_per_frame"],
        out["ip_bytes_per_frame"],
        out["latency_p99_ms"],
        100 * out["delivered_share"],
        out["pss_mib"],
    )


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("--rivals", nargs="*", choices=COMMANDS, default=list(COMMANDS))
    parser.add_argument("--sizes", nargs="+", choices=SHAPES, default=list(SHAPES))
    args = parser.parse_args()
    table = Table("floors", "CPU µs", "packets", "bytes", "delay p99 ms", "played %", "PSS MB")
    for run in range(args.runs):
        for size in args.sizes:
            scenario, calls, members = SHAPES[size]
            rows = {
                "UDP": floor(calls, members),
                "Muster": muster(args.muster, scenario, args.seed + run),
            }
            rows |= {name: rival(name, calls, members) for name in args.rivals}
            udp = rows["UDP"][0]
            assert udp is not None
            for name, row in rows.items():
                table.add(f"{name}, {size}", row[0] and row[0] / udp, *row)
    print(table)


main()
