"""A story of talk that is played again, and said again. Each message has a pitch of its own."""

import time

from network import Network
from peer import Peer
from record import Json
from scene import Scene
from sound import BLOCK_S, LOWEST_HZ, NOTE_S, NOTES, STEP_HZ, Ear
from unattended import save_tone

TOPIC = "replay"
BEFORE, MEANWHILE, AFTER = 600, 1000, 1400


def pitches(ear: Ear, since: float) -> set[int]:
    """Those that it has played for over half a second."""
    played = [round(note.spoken / NOTE_S) % NOTES for note in ear.notes if note.played > since]
    return {LOWEST_HZ + STEP_HZ * n for n in set(played) if played.count(n) * BLOCK_S > 0.5}


def kept(peer: Peer) -> list[Json]:
    return sorted(peer.command("replay", "--list").last["transmissions"], key=lambda t: t["time"])


def replays(scene: Scene, text: str, ear: Ear, wanted: set[int]) -> None:
    since = time.monotonic()
    for transmission in kept(ear.peer):
        ear.peer.command("replay", str(transmission["number"]))
    time.sleep(0.5)
    scene.claim(TOPIC, text, pitches(ear, since) == wanted, pitches(ear, since))


def replay_and_the_absent(scene: Scene) -> None:
    """Three messages are said. One listener is cut off for the second, and one joins after it."""
    names = "speaker", "stayer", "absent", "newcomer", "voter"
    speaker, *listeners, voter = everybody = [scene.peer(name) for name in names]
    speaker.audio, voter.audio = "voice", "none"

    def speaks(*words: str) -> None:
        speaker.command(*words)
        time.sleep(1.5)

    def say(hertz: int) -> None:
        speaks("say", str(save_tone(scene.folder / f"{hertz}.wav", 1, hertz)))

    with Network(scene, everybody, [], tapped=False) as network:
        ticket = scene.found(speaker, "--no-page")
        voter.start("join", ticket)
        stayer, absent = (Ear(peer, "join", ticket) for peer in listeners[:2])
        scene.soon("progress", "a call forms", lambda: len(speaker.seated) == 4)
        time.sleep(1)
        say(BEFORE)
        network.split([absent.peer])
        scene.soon("progress", "a silent member is dropped", lambda: len(speaker.seated) == 3)
        say(MEANWHILE)
        network.heal()
        newcomer = Ear(listeners[2], "join", ticket)
        scene.soon("progress", "a dropped member returns", lambda: len(speaker.seated) == 5)
        text = "a returner is told who spoke meanwhile"
        scene.soon(TOPIC, text, lambda: absent.peer.last("missed_talk").get("times") == 1)
        time.sleep(1)
        say(AFTER)

        replays(scene, "all that was heard can be replayed", stayer, {BEFORE, MEANWHILE, AFTER})
        replays(scene, "a returner replays nothing of its absence", absent, {BEFORE, AFTER})
        replays(scene, "a newcomer replays nothing from before", newcomer, {AFTER})
        since = time.monotonic()
        speaks("replay", "--say-again", str(kept(speaker)[1]["number"]))
        got = pitches(absent, since)
        scene.claim(TOPIC, "its author can say again just what was missed", got == {MEANWHILE}, got)
        stayer = Ear(stayer.peer, "join")
        scene.soon("progress", "it returns", lambda: stayer.peer.phase == "live")
        replays(scene, "nothing outlasts a restart", stayer, set())
