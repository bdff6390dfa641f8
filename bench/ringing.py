#!/usr/bin/env python3
"""What it costs to be up, and how fast a ring is: real peers that find each other by mDNS.

They share one interface, in a network namespace that leads nowhere.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

from measure import Json, Peers, Row, Table, options

ADDRESS = "10.9.0.1"
# Discovery is busy at first, and then repeats itself every two minutes.
SETTLE_S, SECONDS = 120, 120
RINGS = 5


def site(muster: Path, devices: int) -> Row:
    with Peers(muster, f"{ADDRESS}:0") as peers:

        def command(device: int, *words: str) -> list[str]:
            return [str(muster), *words, "--json", "--home", peers.home(device)]

        def ask(device: int, *words: str) -> Json:
            reply: Json = json.loads(
                subprocess.check_output(command(device, *words)).splitlines()[-1]
            )
            return reply

        def timed(device: int, words: list[str], done: Callable[[], bool]) -> float:
            start = time.monotonic()
            subprocess.Popen(command(device, *words), stdout=subprocess.DEVNULL)
            while not done():
                assert time.monotonic() < start + 15, f"{words} led to nothing"
            return 1000 * (time.monotonic() - start)

        def hears(device: int) -> bool:
            return any(call["playing"] for call in ask(device, "status")["calls"])

        def ring(callee: int, name: str) -> tuple[float, float]:
            rang = timed(0, ["ring", name], lambda: bool(ask(callee, "status")["ring"]))
            heard = timed(callee, ["answer"], lambda: hears(0) and hears(callee))
            ask(0, "leave")
            time.sleep(1)
            return rang, heard

        roster, cards = Path(peers.homes, "roster.csv"), Path(peers.homes, "cards")
        rows = [f"Person {n},P{n},TEAM-{n // 10} SITE-{n // 50} ALL" for n in range(devices)]
        roster.write_text("\n".join(["name,callsign,channels", *rows]))
        ask(devices, "org", "create", "Relief")
        ask(devices, "org", "enrol", "--roster", str(roster), "--out", str(cards))
        callees = {1 + n * (devices - 2) // (RINGS - 1) for n in range(RINGS)}
        quiet = [n for n in range(1, devices) if n not in callees]
        for n in range(devices):
            ask(n, "init", str(cards / f"P{n}.card"))
            audio = "voice" if n in quiet else "synthetic"
            peers.start("up", "--audio", audio, until="started")
        time.sleep(SETTLE_S)
        costs = peers.costs(SECONDS)
        idle = [costs[n][0] for n in quiet]
        by_callsign = [ring(n, f"P{n}") for n in callees]
        by_name = [ring(n, f"person {n}") for n in callees]
        ask(quiet[0], "join", "TEAM-0", "--open")
        time.sleep(10)
        costs = peers.costs(10)
        return (
            median(idle),
            median(costs[n][0] for n in quiet if n < 10),
            median(rang for rang, _ in by_callsign),
            median(rang for rang, _ in by_name),
            median(heard for _, heard in by_callsign + by_name),
        )


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("--sizes", type=int, nargs="*", default=[10, 300])
    args = parser.parse_args()
    if not os.environ.get("MUSTER_ISOLATED"):
        network = (
            "ip link set lo up && ip link add lan type veth peer name end && "
            f"ip address add {ADDRESS}/16 dev lan && ip link set lan up && ip link set end up"
        )
        again = ["sh", "-c", f'{network} && MUSTER_ISOLATED=1 exec "$@"', "sh", sys.executable]
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *again, *sys.argv])
    table = Table(
        "idle, % of a core",
        "on a silent channel of 10",
        "callsign to ringing, ms",
        "name, ms",
        "answer to audio, ms",
    )
    for _ in range(args.runs):
        for size in args.sizes:
            table.add(f"{size} devices", *site(args.muster, size))
    print(table)


main()
