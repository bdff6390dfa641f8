"""Delay, intelligibility and breaks, over the lab's simulated network. See bench/RESULTS.md."""

import argparse
import itertools
import random
import re
import subprocess
import tempfile
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import soundfile
from score import score

ROOT = Path(__file__).resolve().parents[2]
STORM = (
    (ROOT / "scenarios/rekey_storm.toml")
    .read_text()
    .replace("frame_bytes = 80", "steps_down = true")
)


def call(members: int, seconds: int, network: str, talkers: int = 0) -> str:
    talk = f'"turns", talkers = {talkers}, spurt_s = 1e4' if talkers else '"all"'
    return f"""
        seed = 1
        duration_s = {seconds}
        peers = {members}
        network = {{ delay_ms = 25, {network} }}
        media = {{ steps_down = true, talk = {talk} }}
        call = [{{ name = "ops", members = "0-{members - 1}" }}]
    """


USUAL = "jitter_ms = 10, loss_percent = 1"
LOSSY = "jitter_ms = 10, loss_percent = "
STAYERS = [peer for peer in range(50) if peer not in (17, 30, 31, 32, 33)]
HALOW = "kbit = 2600, packet_us = 1500, multicast_kbit = 650, multicast_loss_percent = 5"
WIFI = "kbit = 24000, packet_us = 200, multicast_kbit = 6000, multicast_loss_percent = 5"


def cap(kbit: int) -> str:
    return f'step = [{{ at_s = 0, do = "network", uplink_kbit = {kbit} }}]'


def radio(members: int, rates: str) -> str:
    return f'radio = [{{ name = "camp", members = "0-{members - 1}", {rates} }}]'


# The name, the peers from which speakers and listeners are drawn, and the scenario.
CASES = [
    ("2 people, no jitter or loss", range(2), call(2, 60, "jitter_ms = 0")),
    ("2 people", range(2), call(2, 60, USUAL)),
    ("2 people, 10% loss", range(2), call(2, 60, LOSSY + "10")),
    ("3 people", range(3), call(3, 60, USUAL)),
    ("12 people, two talk", range(12), call(12, 60, USUAL, 2)),
    ("60 people, two talk", range(60), call(60, 30, USUAL, 2)),
    ("60 people, all talk", range(60), call(60, 20, USUAL)),
    ("3% loss", range(3), call(3, 60, LOSSY + "3")),
    ("10% loss", range(3), call(3, 60, LOSSY + "10")),
    ("10% loss, in runs of 3", range(3), call(3, 60, LOSSY + "10, loss_burst = 3")),
    ("20% loss", range(3), call(3, 60, LOSSY + "20")),
    ("80 ms of jitter", range(3), call(3, 60, "jitter_ms = 80, loss_percent = 1")),
    ("50 people, no change", STAYERS, call(50, 20, USUAL)),
    ("50 people, rekey storm", STAYERS, STORM),
    ("50 people, rekey storm, no loss", STAYERS, STORM.replace("loss_percent = 1", "")),
    ("Wi-Fi, 30 people, two talk", range(30), call(30, 30, USUAL, 2) + radio(30, WIFI)),
    ("thin: 2 people on 40 kbit/s", range(2), call(2, 60, USUAL) + cap(40)),
    ("thin: 4 people on 100 kbit/s, two talk", range(4), call(4, 60, USUAL, 2) + cap(100)),
    ("thin: 12 people on 200 kbit/s, four talk", range(12), call(12, 30, USUAL, 4) + cap(200)),
    ("thin: 30 people on 500 kbit/s, two talk", range(30), call(30, 30, USUAL, 2) + cap(500)),
    ("thin: HaLow, 12 people, five talk", range(12), call(12, 30, USUAL, 5) + radio(12, HALOW)),
    (
        "thin: 4 of 8 behind 250 kbit/s, all talk",
        range(8),
        call(8, 30, USUAL) + radio(4, WIFI + ", backhaul_kbit = 250"),
    ),
]


def row(args: argparse.Namespace, case: tuple[str, Sequence[int], str]) -> str:
    name, peers, scenario = case
    said, rate = soundfile.read(args.speech)
    assert rate == 16_000 and said.ndim == 1 and len(said) >= 60 * rate, "a minute, 16 kHz mono"
    scenario = re.sub(r"seed = \d+", f"seed = {args.seed}", scenario)
    if args.fixed:
        scenario = scenario.replace("steps_down = true", "steps_down = false")
    pairs = list(itertools.permutations(peers, 2))
    random.Random(args.seed).shuffle(pairs)
    with tempfile.TemporaryDirectory() as out:
        Path(out, "scenario.toml").write_text(scenario)
        replay = [args.replay, f"{out}/scenario.toml", args.speech, out]
        replay += [str(peer) for pair in pairs for peer in pair]
        lines = subprocess.check_output(replay, text=True).splitlines()
        heard = [soundfile.read(f"{out}/{n}.wav")[0] for n in range(len(lines))]
    delays, stois = zip(*(score(said, one) for one in heard))
    p50, p95 = np.percentile(np.concatenate(delays), [50, 95])
    counts = np.loadtxt(lines, ndmin=2)
    played, recovered, concealed, stretched, size, _ = counts.sum(axis=0)
    frames = played + recovered + concealed
    return (
        f"| {name} | {p50:.0f} | {p95:.0f} | {np.mean(stois):.4f} | {min(stois):.3f} "
        f"| {counts[:, -1].max():.0f} | {concealed:.0f} of {frames:.0f} | {stretched / frames:.1%} "
        f"| {size / len(lines):.0f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("speech")
    parser.add_argument("only", nargs="*", help="parts of the names of the rows to run")
    parser.add_argument("--replay", default=str(ROOT / "target/release/examples/voice-replay"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fixed", action="store_true", help="keep every frame at 80 bytes")
    args = parser.parse_args()
    cases = [it for it in CASES if any(part in it[0] for part in args.only or [""])]
    print(
        "| | delay p50, ms | p95 | STOI, mean | worst | longest gap, ms | concealed | stretched "
        "| bytes a frame |"
    )
    with ProcessPoolExecutor(4) as pool:
        for line in pool.map(partial(row, args), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
