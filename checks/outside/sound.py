"""A story with real sound: a tone whose pitch tells when it was fed to the microphone."""

import math
import os
import threading
import time
from array import array
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from network import Network
from peer import Peer
from scene import Scene

RATE = 8000
BLOCK_S = 0.02
BLOCK = round(RATE * BLOCK_S)
NOTE_S = 0.1
NOTES = 64
"""The scale comes round after 6.4 s, and older sound cannot be told from newer."""
LOWEST_HZ, STEP_HZ = 400, 40
SLACK_S = 0.15
"""A note's length, and the time in which a view is saved and reported."""


class Note(NamedTuple):
    spoken: float
    """When it began."""
    played: float


class Mouth:
    """Starts a peer, and feeds it the scale in real time."""

    def __init__(self, peer: Peer, *words: str) -> None:
        peer.microphone, pipe = os.pipe()
        peer.audio = "voice"
        peer.start(*words, "--no-page", "--mic", "-", "--rate", str(RATE))
        os.close(peer.microphone)
        threading.Thread(target=self._sing, args=(pipe,), daemon=True).start()

    @staticmethod
    def _sing(pipe: int) -> None:
        phase, block = 0.0, int(time.monotonic() / BLOCK_S)
        with suppress(BrokenPipeError):
            while True:
                note = int((block + 0.5) * BLOCK_S / NOTE_S) % NOTES
                turn = 2 * math.pi * (LOWEST_HZ + STEP_HZ * note) / RATE
                samples = array("h", (int(9000 * math.sin(phase + turn * n)) for n in range(BLOCK)))
                phase, block = phase + turn * BLOCK, block + 1
                time.sleep(max(block * BLOCK_S - time.monotonic(), 0))
                os.write(pipe, samples.tobytes())


def played_blocks(peer: Peer, size: int) -> Iterator["array[int]"]:
    """The samples of a peer that has `--speaker -`, until it ends."""
    assert peer.process and peer.process.stdout
    stream = peer.process.stdout
    while len(block := stream.read(2 * size)) == 2 * size:
        yield array("h", block)


def start_listening(peer: Peer, *words: str, disk: str = "intact") -> None:
    peer.audio = "voice"
    peer.start(*words, "--no-page", "--speaker", "-", "--rate", str(RATE), disk=disk)


class Ear:
    """Starts a peer, and keeps each note that it plays for two blocks in a row."""

    def __init__(self, peer: Peer, *words: str, disk: str = "intact") -> None:
        self.peer = peer
        self.notes: list[Note] = []
        start_listening(peer, *words, disk=disk)
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        for before, note in pairwise(map(note_of, played_blocks(self.peer, BLOCK))):
            if note is not None and note == before:
                now = time.monotonic()
                self.notes.append(Note(now - (now - note * NOTE_S) % (NOTES * NOTE_S), now))

    def delay_s(self) -> float:
        """From mouth to ear, in the last second."""
        lately = [n for n in self.notes if n.played > time.monotonic() - 1]
        return min((note.played - note.spoken for note in lately), default=math.inf)


def note_of(block: "array[int]") -> int | None:
    """By the times at which the wave rises through zero, if it is loud and they are even."""
    rises = [n + a / (a - b) for n, (a, b) in enumerate(pairwise(block)) if a < 0 <= b]
    periods = [b - a for a, b in pairwise(rises)]
    if max(block) < 2000 or len(periods) < 4 or max(periods) > 1.3 * min(periods):
        return None
    note = round((RATE * len(periods) / sum(periods) - LOWEST_HZ) / STEP_HZ)
    return note if 0 <= note < NOTES else None


def real_sound(scene: Scene) -> None:
    """One sings. Listeners join, one of them while the singer is stopped, and one is expelled."""
    singer, voter = scene.peer("singer"), scene.peer("voter")
    listeners = [scene.peer(name) for name in ("stayer", "newcomer", "latecomer")]
    voter.audio = "none"
    with Network(scene, [singer, voter, *listeners], [], tapped=False) as network:
        ticket = scene.found(voter)
        stayer = Ear(listeners[0], "join", ticket)
        Mouth(singer, "join", ticket)
        is_playing(scene, stayer)
        began = time.monotonic()
        time.sleep(2)
        usual = stayer.delay_s()
        scene.figure("from mouth to ear, ms", round(1000 * usual))

        newcomer = Ear(listeners[1], "join", ticket)
        hears_nothing_earlier(scene, newcomer)
        # It keeps its keys and gets every packet, but cannot answer or learn of its removal.
        network.filter("gag", f"ip saddr {newcomer.peer.listen.split(':')[0]} drop")
        scene.record.add("", "split", {"side": [newcomer.peer.name]})
        scene.soon("progress", "a silent member is dropped", lambda: len(singer.seated) == 3)
        removed = singer.seen("view")[-1].at
        scene.expel(newcomer.peer, [voter, stayer.peer])
        time.sleep(3)
        last = newcomer.notes[-1].spoken - removed
        scene.claim("secrecy", "the removed plays no later sound", last <= 0, f"{last:.2f} s")
        newcomer.peer.kill()

        stayed = [note.played for note in stayer.notes if note.played > began]
        hole = max(b - a for a, b in pairwise([*stayed, time.monotonic()]))
        scene.claim("time", "sound has no hole over 500 ms", hole <= 0.5, f"{hole:.2f} s")

        ticket = voter.ticket()
        singer.stop()
        time.sleep(0.7)
        latecomer = Ear(listeners[2], "join", ticket)
        time.sleep(0.7)
        singer.cont()
        hears_nothing_earlier(scene, latecomer)
        text = "a stall adds no lasting delay"
        scene.soon("sound", text, lambda: stayer.delay_s() < usual + 0.1)


def is_playing(scene: Scene, ear: Ear) -> None:
    scene.soon("sound", "the tone is played", lambda: len(ear.notes) > 30)


def hears_nothing_earlier(scene: Scene, ear: Ear) -> None:
    is_playing(scene, ear)
    views = (entry for entry in scene.record.entries if entry.what == "view")
    seated = min(view.at for view in views if ear.peer.device in view.data["devices"])
    early = seated - min(note.spoken for note in ear.notes)
    scene.claim("secrecy", "a joiner plays no earlier sound", early < SLACK_S, f"{early:.2f} s")
