#!/usr/bin/env python3
"""Runs `muster lab run ...` on one host, and records that host's load for bench/where.py.

Every 50 ms it notes how the cores were used, and how long each peer's main thread has computed
and has waited for a core.
"""

import argparse
import json
import lzma
import os
import re
import subprocess
import sys
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path

STEP_S = 0.05
RECORD = re.compile(r"/peer-(\d+)\.\d+$")


@dataclass
class Life:
    """One process, from the sample numbered `first`. Times are in tenths of a ms for each step."""

    first: int
    peer: int | None = None
    computing: list[int] = field(default_factory=list)
    waiting: list[int] = field(default_factory=list)


class Watch:
    def __init__(self, pid: str, sample: int) -> None:
        self.life = Life(sample)
        self.folder = Path("/proc", pid)
        self.file = os.open(self.folder / "schedstat", os.O_RDONLY)
        self.last = (0, 0)

    def sample(self) -> None:
        computing, waiting, _ = (int(it) // 100_000 for it in os.pread(self.file, 99, 0).split())
        self.life.computing.append(computing - self.last[0])
        self.life.waiting.append(waiting - self.last[1])
        self.last = (computing, waiting)
        if self.life.peer is None:
            found = (RECORD.search(os.readlink(it)) for it in (self.folder / "fd").iterdir())
            self.life.peer = next((int(it[1]) for it in found if it), None)


def children(pid: int) -> set[str]:
    found: set[str] = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        found.update((thread / "children").read_text().split())
    return found


def udp() -> dict[str, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, counts = (line.split()[1:] for line in lines if line.startswith("Udp:"))
    return dict(zip(names, map(int, counts)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", help="where the load goes")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    before, lab = udp(), subprocess.Popen(args.command)
    times: list[float] = []
    cores: list[list[int]] = []
    lives: list[Life] = []
    watches: dict[str, Watch] = {}
    while lab.poll() is None:
        try:
            running = children(lab.pid)
            for pid in running - watches.keys():
                watches[pid] = Watch(pid, len(times))
                lives.append(watches[pid].life)
        except OSError:  # A thread or a peer has just ended.
            continue
        times.append(round(time.time(), 3))
        with open("/proc/stat") as stat:
            cores.append([int(it) for it in stat.readline().split()[1:9]])
        for pid, watch in list(watches.items()):
            try:
                watch.sample()
            except OSError:
                if pid not in running:
                    os.close(watches.pop(pid).file)
        time.sleep(STEP_S - time.time() % STEP_S)
    load = {
        "unix_s": times,
        "cores": cores,
        "udp": {name: count - before[name] for name, count in udp().items()},
        "lives": [asdict(life) for life in lives if life.peer is not None],
    }
    with lzma.open(args.file, "wt") as file:
        json.dump(load, file, separators=(",", ":"))
    sys.exit(lab.returncode)


main()
