"""Delay, intelligibility and breaks, over the lab's simulated network. See docs/performance.md."""

import itertools
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import soundfile
from score import score

ROOT = Path(__file__).resolve().parents[2]
STORM = (ROOT / "scenarios/rekey_storm.toml").read_text()


def call(members: int, seconds: int, network: str) -> str:
    return f"""
        seed = 1
        duration_s = {seconds}
        peers = {members}
        network = {{ delay_ms = 25, {network} }}
        media = {{ frame_bytes = 80, talk = "all" }}
        call = [{{ name = "ops", members = "0-{members - 1}" }}]
    """


USUAL = "jitter_ms = 10, loss_percent = 1"
LOSSY = "jitter_ms = 10, loss_percent = "
STAYERS = [peer for peer in range(50) if peer not in (17, 30, 31, 32, 33)]
PAIRS = 24
# The name, the peers from which speakers and listeners are drawn, and the scenario.
CASES = [
    ("2 people, no jitter or loss", range(2), call(2, 60, "jitter_ms = 0")),
    ("2 people", range(2), call(2, 60, USUAL)),
    ("2 people, 10% loss", range(2), call(2, 60, LOSSY + "10")),
    ("3 people", range(3), call(3, 60, USUAL)),
    ("60 people", range(60), call(60, 20, USUAL)),
    ("10% loss", range(3), call(3, 60, LOSSY + "10")),
    ("10% loss, in runs of 3", range(3), call(3, 60, LOSSY + "10, loss_burst = 3")),
    ("20% loss", range(3), call(3, 60, LOSSY + "20")),
    ("80 ms of jitter", range(3), call(3, 60, "jitter_ms = 80, loss_percent = 1")),
    ("50 people, no change", STAYERS, call(50, 20, USUAL)),
    ("50 people, rekey storm", STAYERS, STORM),
    ("50 people, rekey storm, no loss", STAYERS, STORM.replace("loss_percent = 1", "")),
]


def main(speech: str, *only: str) -> None:
    said, rate = soundfile.read(speech)
    assert rate == 16_000 and said.ndim == 1 and len(said) >= 60 * rate, "a minute, 16 kHz mono"
    print(
        "| | delay p50, ms | p95 | STOI, mean | worst | longest gap, ms | concealed | stretched |"
    )
    for name, peers, scenario in CASES:
        if only and not any(word in name for word in only):
            continue
        pairs = list(itertools.permutations(peers, 2))
        pairs = random.Random(1).sample(pairs, min(PAIRS, len(pairs)))
        with tempfile.TemporaryDirectory() as out:
            Path(out, "scenario.toml").write_text(scenario)
            replay = [f"{out}/scenario.toml", str(Path(speech).resolve()), out]
            replay += [str(peer) for pair in pairs for peer in pair]
            cargo = ["cargo", "run", "-q", "--release", "--example", "voice-replay", "--"]
            lines = subprocess.check_output(cargo + replay, cwd=ROOT, text=True).splitlines()
            heard = [soundfile.read(f"{out}/{n}.wav")[0] for n in range(len(pairs))]
        delays, stois = zip(*(score(said, one) for one in heard))
        p50, p95 = np.percentile(np.concatenate(delays), [50, 95])
        counts = np.loadtxt(lines)
        played, recovered, concealed, stretched, _ = counts.sum(axis=0)
        frames = played + recovered + concealed
        print(
            f"| {name} | {p50:.0f} | {p95:.0f} | {np.mean(stois):.3f} | {min(stois):.3f} "
            f"| {counts[:, -1].max():.0f} | {concealed:.0f} of {frames:.0f} | {stretched / frames:.1%} |",
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
