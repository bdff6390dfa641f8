#!/usr/bin/env python3
"""Profiles peers in steady calls, and prints a new hot.ld. Needs `perf`, and the right to use it."""

import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from measure import ROOT, Peers, options

# Of each profile's samples. The rest are in functions that few wakes run.
COVERED = 0.99
GENERIC = re.compile(r"^_ZN(?!.*muster)")


def profile(muster: Path, pids: list[str]) -> set[str]:
    """The sections of the functions in which these processes spend the next seconds."""
    with tempfile.NamedTemporaryFile() as data:
        record = ["perf", "record", "-q", "-F", "10000", "-o", data.name, "-p", ",".join(pids)]
        subprocess.run([*record, "sleep", "4"], check=True)
        script = ["perf", "script", "-i", data.name, "--no-demangle", "-F", "ip,sym,dso"]
        lines = subprocess.run(script, capture_output=True, text=True, check=True).stdout
    samples = Counter(re.findall(rf"(\w\S+) \({re.escape(str(muster))}\)", lines))
    sections, left = set(), COVERED * samples.total()
    for symbol, count in samples.most_common():
        if left > 0:
            # Without the hashes and versions that any change may alter.
            sections.add(re.sub(r"17h[0-9a-f]{16}E.*|\.llvm\..*|(?<=aws_lc_)[\d_]+", "*", symbol))
        left -= count
    return sections


def in_lab(muster: Path, scenario: str) -> set[str]:
    with tempfile.TemporaryDirectory() as out:
        command = [muster, "lab", "run", ROOT / f"scenarios/{scenario}.toml", "--out", out]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as lab:
            time.sleep(6)
            lists = Path(f"/proc/{lab.pid}/task").glob("*/children")
            return profile(muster, [pid for one in lists for pid in one.read_text().split()][:60])


def plain(muster: Path, talkers: int) -> set[str]:
    with Peers(muster) as peers:
        peers.start_call(24, talkers)
        time.sleep(2)
        return profile(muster, [str(pid) for pid in peers.pids])


def main() -> None:
    muster = Path(options(__doc__).parse_args().muster).resolve()
    profiles = [in_lab(muster, "full_call"), in_lab(muster, "many_small_calls")]
    profiles += [plain(muster, 2), plain(muster, 24)]
    print("/* What runs in most wakes, from bench/hot.py. A stale name costs only speed. */")
    print("SECTIONS { .text.hot : { *(")
    names = sorted(set().union(*profiles))
    # A library's generic function has many copies under one name, and nearly all of them are cold.
    print(*(f".text.{name}" for name in names if not GENERIC.search(name)), ") *(", sep="\n")
    print(*(f".text.{name}" for name in names if GENERIC.search(name)), sep="\n")
    print(") } } INSERT BEFORE .text;")


main()
