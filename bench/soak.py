#!/usr/bin/env python3
"""Follows the memory, descriptors and disk use of every peer of a running `muster lab run`.

bench/soak.py sample LAB_PID OUT > samples.csv    # until the lab exits
bench/soak.py summary samples.csv
"""

import csv
import re
import sys
import time
from pathlib import Path

EVERY_S = 10
WINDOW_S = 600
FIGURES = ["anonymous_kb", "pss_kb", "descriptors", "home_kb"]


def measure(process: Path, out: Path) -> list[str | int]:
    """A peer maps its record, whose name gives its number and life."""
    peer, life = re.findall(r"/peer-(\d+)\.(\d+)$", (process / "maps").read_text(), re.MULTILINE)[0]
    memory = dict(re.findall(r"(\w+): +(\d+) kB", (process / "smaps_rollup").read_text()))
    files = [path for path in (out / "homes" / f"peer-{peer}").rglob("*") if path.is_file()]
    home_kb = sum(path.stat().st_size for path in files) // 1024
    descriptors = len(list((process / "fd").iterdir()))
    return [peer, life, memory["Anonymous"], memory["Pss"], descriptors, home_kb]


def sample(lab_pid: str, out: str) -> None:
    began = time.monotonic()
    rows = csv.writer(sys.stdout)
    rows.writerow(["at_s", "peer", "life", *FIGURES])
    while Path("/proc", lab_pid).exists():
        for status in Path("/proc").glob("[0-9]*/status"):
            try:
                if f"\nPPid:\t{lab_pid}\n" in status.read_text():
                    at_s = round(time.monotonic() - began)
                    rows.writerow([at_s, *measure(status.parent, Path(out))])
            except (OSError, IndexError, KeyError):
                pass  # The process is only starting, or has just been killed.
        sys.stdout.flush()
        time.sleep(EVERY_S)


def summary(path: str) -> None:
    with open(path, newline="") as file:
        rows = [{name: int(value) for name, value in row.items()} for row in csv.DictReader(file)]
    killed = {row["peer"] for row in rows if row["life"] > 0}
    print("Median and largest sample of the peers that were never killed; home_kb is of all peers.")
    print("minutes", *FIGURES, sep="\t")
    for window in sorted({row["at_s"] // WINDOW_S for row in rows}):
        within = [row for row in rows if row["at_s"] // WINDOW_S == window]
        cells = []
        for figure in FIGURES:
            counted = [row for row in within if figure == "home_kb" or row["peer"] not in killed]
            values = sorted(row[figure] for row in counted)
            cells.append(f"{values[len(values) // 2]} / {values[-1]}" if values else "none")
        print(f"{window * WINDOW_S // 60}-{(window + 1) * WINDOW_S // 60}", *cells, sep="\t")


match sys.argv[1:]:
    case ["sample", lab_pid, out]:
        sample(lab_pid, out)
    case ["summary", path]:
        summary(path)
    case _:
        sys.exit(__doc__)
