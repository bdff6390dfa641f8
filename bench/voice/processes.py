"""Delay and processor time with real `muster` processes on loopback. See bench/RESULTS.md."""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any

import numpy as np
import soundfile
from numpy.typing import NDArray
from score import BLOCK, RATE, score

MUSTER = Path(__file__).resolve().parents[2] / "target/release/muster"
SECONDS = 30
Peer = subprocess.Popen[bytes]
# A sound card made of files, so that a member runs the echo canceller as a person's peer does.
CARD = """
pcm.null {{ type null }}
pcm.default {{
    type asym
    playback.pcm null
    capture.pcm {{ type file slave.pcm null file /dev/null infile "{}" }}
}}
"""


class Call:
    def __init__(self, folder: str) -> None:
        self.folder = folder
        self.peers: list[Peer] = []
        self.ticket: str | None = None

    def add(self, *options: str, **pipes: int) -> Peer:
        """Starts a peer, and waits until it is in."""
        home = f"{self.folder}/{len(self.peers)}"
        verb = ["join", self.ticket] if self.ticket else ["call"]
        command = [
            str(MUSTER),
            *verb,
            "--home",
            home,
            "--listen",
            "127.0.0.1:0",
            "--json",
            *options,
        ]
        environment = {**os.environ, "ALSA_CONFIG_PATH": f"{self.folder}/card"}
        with open(f"{home}.log", "w") as log:
            streams: dict[str, Any] = {
                "stdin": subprocess.DEVNULL,
                "stdout": log,
                "stderr": log,
                **pipes,
            }
            self.peers.append(subprocess.Popen(command, env=environment, bufsize=0, **streams))
        invite = [str(MUSTER), "invite", "--home", home, "--json"]
        while (asked := subprocess.run(invite, capture_output=True, check=False)).returncode:
            assert self.peers[-1].poll() is None, Path(f"{home}.log").read_text()
        self.ticket = self.ticket or json.loads(asked.stdout)["ticket"]
        return self.peers[-1]

    def fill(self, count: int) -> None:
        while len(self.peers) < count:
            self.add("--audio", "none")


def cpu_seconds(peer: Peer) -> float:
    fields = Path(f"/proc/{peer.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def mouth_to_ear(call: Call, pcm: NDArray[np.int16], members: int) -> None:
    """Speaks into one peer's pipe in real time, and lays what leaves another's on the same clock."""
    call.fill(members - 2)
    pipes = ["--rate", str(RATE), "--speaker"]
    mouth = call.add(*pipes, f"{call.folder}/unused.wav", "--mic", "-", stdin=subprocess.PIPE)
    ear = call.add(*pipes, "-", stdout=subprocess.PIPE)
    assert mouth.stdin and ear.stdout
    reads: list[tuple[float, bytes]] = []

    def listen(speaker: IO[bytes]) -> None:
        while data := speaker.read(1 << 16):
            reads.append((time.monotonic(), data))

    threading.Thread(target=listen, args=[ear.stdout], daemon=True).start()
    time.sleep(1)
    start = time.monotonic()
    for at in range(0, SECONDS * RATE, BLOCK):
        time.sleep(max(0, start + (at + BLOCK) / RATE - time.monotonic()))
        mouth.stdin.write(pcm[at : at + BLOCK].tobytes())
    mouth.stdin.close()
    times, chunks = zip(*[read for read in reads if read[0] > start - 0.5])
    # When sample 0 was played, if each block starts to play as it is read.
    before = np.cumsum([0] + [len(chunk) // 2 for chunk in chunks[:-1]])
    origin = np.median(np.array(times) - before / RATE)
    heard = np.frombuffer(b"".join(chunks), "<i2")[round((start - origin) * RATE) :]
    delays, stoi = score(pcm / 32768, heard / 32768)
    p50, p95 = np.percentile(delays, [50, 95])
    print(f"{len(call.peers)} members: delay p50 {p50:.0f} ms, p95 {p95:.0f} ms,", end=" ")
    print(f"STOI {stoi:.3f}", flush=True)


def processor(call: Call, speech: str) -> None:
    """Three speak, and the rest of 60 listen."""
    members = {"listening on a sound card, with echo cancelling": call.add()}
    members["recording"] = call.add("--speaker", f"{call.folder}/all.wav")
    call.fill(57)
    speakers = [call.add("--mic", speech) for _ in range(3)]
    members["speaking from a file"] = speakers[0]
    before = {what: cpu_seconds(peer) for what, peer in members.items()}
    time.sleep(SECONDS)
    for what, peer in members.items():
        print(f"60 members, {what}: {(cpu_seconds(peer) - before[what]) / SECONDS:.1%} of a core")
    assert '"failed"' not in Path(call.folder, "0.log").read_text(), "is libasound installed?"


def main(speech: str) -> None:
    pcm, rate = soundfile.read(speech, dtype="int16")
    assert rate == RATE and pcm.ndim == 1 and len(pcm) >= 60 * rate, "a minute, 16 kHz mono"
    measures: list[Callable[[Call], None]] = [
        lambda call: mouth_to_ear(call, pcm, 2),
        lambda call: mouth_to_ear(call, pcm, 60),
        lambda call: processor(call, speech),
    ]
    for measure in measures:
        with tempfile.TemporaryDirectory() as folder:
            pcm.tofile(f"{folder}/room.raw")
            Path(folder, "card").write_text(CARD.format(f"{folder}/room.raw"))
            call = Call(folder)
            try:
                measure(call)
            finally:
                for peer in call.peers:
                    peer.kill()
                    peer.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
