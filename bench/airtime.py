#!/usr/bin/env python3
"""The largest call, with two talking, that each system fits on the channel of radio/shared_radio.

Run `cargo build --release` and `bench/rivals/build.sh` first. The rivals need root, because each
call runs in a network namespace of its own. bench/RESULTS.md gives the method.
"""

import json
import subprocess
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from measure import ROOT, lab, named, options

SMALLEST, LARGEST, TALKERS, PLAYED = 3, 128, 2, 97
RIVALS = {
    "webrtc": ["webrtc.py", "--mode", "lean", "--no-kill"],
    "tox": ["tox.py", "--mode", "nolock", "--no-kill"],
    "mumble": ["mumble.py"],
}
CHANNEL = tomllib.loads(named("radio/shared_radio"))["radio"][0]
SCENARIO = """
duration_s = 30
peers = {members}
network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = 1 }}
media = {{ talk = "turns", talkers = {talkers}, spurt_s = 4.7, arrivals = "listen" }}
call = [{{ name = "ops", members = "0-{last}" }}]
[[radio]]
{radio}
"""


class Trial(NamedTuple):
    packets_per_s: float
    air_percent: float
    played_percent: float
    failure: str = ""

    @property
    def fits(self) -> bool:
        return not self.failure and self.air_percent <= 100 and self.played_percent >= PLAYED


def rival(name: str, packet_ms: int, members: int) -> Trial:
    """Prices the packets that the kernel counted, each as one unicast that arrives."""
    script, *flags = RIVALS[name]
    command = [f"{ROOT}/bench/rivals/{script}", str(members), "20", *flags]
    command += ["--talkers", str(TALKERS), "--packet-ms", str(packet_ms)]
    out = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    if "failed" in out:
        return Trial(0, 0, 0, out["failed"])
    packets, bits = out["packets_per_s"], 8 * out["ip_bytes_per_s"]
    air = packets * CHANNEL["packet_us"] / 1e6 + bits / CHANNEL["kbit"] / 1e3
    return Trial(packets, 100 * air, 100 * out["delivered_share"])


def muster(multicast: bool, members: int) -> Trial:
    """The worst of the runs."""
    radio = CHANNEL | {"members": f"0-{members - 1}"} | ({} if multicast else {"multicast_kbit": 0})
    lines = "\n".join(f"{key} = {json.dumps(value)}" for key, value in radio.items())
    scenario = SCENARIO.format(members=members, last=members - 1, talkers=TALKERS, radio=lines)

    def play(seed: int) -> Trial:
        report = lab(args.muster, scenario, seed, how="sim")
        broken = sorted({violation["promise"] for violation in report["violations"]})
        figures = (report.get(figure) or 0 for figure in Trial._fields[:3])
        return Trial._make([*figures, ", ".join(broken + report["failures"][:1])])

    with ThreadPoolExecutor() as pool:
        trials = pool.map(play, range(args.seed, args.seed + args.runs))
        return min(trials, key=lambda trial: (trial.fits, trial.played_percent))


def largest(name: str, play: Callable[[int], Trial]) -> None:
    """Closes in on the limit from both sides, guided by the air that the last size took."""
    fitting, failing, members = SMALLEST - 1, LARGEST + 1, 8
    while fitting + 1 < failing:
        trial = play(members)
        print(
            f"{name}, {members} members: {trial.packets_per_s:.0f} packets/s,",
            f"{trial.air_percent:.1f}% of the air, {trial.played_percent:.1f}% played",
            trial.failure,
            flush=True,
        )
        fitting, failing = (members, failing) if trial.fits else (fitting, members)
        aim = min(int(members * 100 / max(trial.air_percent, 1)), 4 * members, LARGEST)
        members = max(aim, fitting + 1) if aim < failing else (fitting + failing) // 2
    print(f"{name}: the largest call is {fitting}", flush=True)


parser = options(__doc__)
systems = {
    f"{name}-{packet_ms}ms": partial(rival, name, packet_ms)
    for name in RIVALS
    for packet_ms in (20, 60)
} | {"muster-multicast": partial(muster, True), "muster-unicast": partial(muster, False)}
parser.add_argument("--systems", nargs="+", choices=systems, default=list(systems))
args = parser.parse_args()
for system in args.systems:
    largest(system, systems[system])
