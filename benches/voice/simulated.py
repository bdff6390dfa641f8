"""Delay, intelligibility and breaks, over the lab's simulated network. See docs/voice.md."""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import soundfile
from score import score

ROOT = Path(__file__).resolve().parents[2]
STORM = (ROOT / "scenarios/rekey_storm.toml").read_text()


def call(members, seconds, network):
    return f"""
        seed = 1
        duration_s = {seconds}
        peers = {members}
        network = {{ delay_ms = 25, {network} }}
        media = {{ frame_bytes = 80, talk = "all" }}
        call = [{{ name = "ops", members = "0-{members - 1}" }}]
    """


USUAL = "jitter_ms = 10, loss_percent = 1"
# The name, how many listeners to score, and the scenario.
CASES = [
    ("2 people, no jitter or loss", 2, call(2, 60, "jitter_ms = 0")),
    ("2 people", 2, call(2, 60, USUAL)),
    ("60 people, all talking", 12, call(60, 20, USUAL)),
    ("10% loss", 4, call(4, 60, "jitter_ms = 10, loss_percent = 10")),
    ("10% loss, in runs of 3", 4, call(4, 60, "jitter_ms = 10, loss_percent = 10, loss_burst = 3")),
    ("20% loss", 4, call(4, 60, "jitter_ms = 10, loss_percent = 20")),
    ("80 ms of jitter", 4, call(4, 60, "jitter_ms = 80, loss_percent = 1")),
    ("50 people, no change", 16, call(50, 20, USUAL)),
    ("50 people, rekey storm", 16, STORM),
    ("50 people, rekey storm, no loss", 16, STORM.replace("loss_percent = 1", "")),
]


def main(speech, *only):
    said, rate = soundfile.read(speech)
    assert rate == 16_000 and said.ndim == 1 and len(said) >= 60 * rate, "a minute, 16 kHz mono"
    print("| | delay p50, ms | p95 | STOI, mean | worst | longest break, ms | concealed | stretched |")
    for name, listeners, scenario in CASES:
        if only and not any(word in name for word in only):
            continue
        with tempfile.TemporaryDirectory() as out:
            Path(out, "scenario.toml").write_text(scenario)
            replay = [f"{out}/scenario.toml", str(listeners), Path(speech).resolve(), out]
            cargo = ["cargo", "run", "-q", "--release", "--example", "voice-replay", "--"]
            counts = subprocess.check_output(cargo + replay, cwd=ROOT, text=True).splitlines()
            heard = [soundfile.read(f"{out}/{n}.wav")[0] for n in range(listeners)]
        delays, stois, breaks = zip(*(score(said, one) for one in heard))
        p50, p95 = np.percentile(np.concatenate(delays), [50, 95])
        played, recovered, concealed, stretched = np.loadtxt(counts).sum(axis=0)
        frames = played + recovered + concealed
        print(
            f"| {name} | {p50:.0f} | {p95:.0f} | {np.mean(stois):.3f} | {min(stois):.3f} "
            f"| {max(breaks)} | {concealed:.0f} of {frames:.0f} | {stretched / frames:.1%} |",
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
