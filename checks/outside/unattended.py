"""Stories of devices with no person: recorders, gateways, and messages that a script gives."""

import math
import time
import wave
from array import array
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from network import Network
from office import CHANNEL, Office
from scene import Scene
from sound import RATE, Ear, Mouth, is_playing

TOPIC = "unattended"


def unattended_in_a_regroup(scene: Scene) -> None:
    """Two people, a gateway and a recorder are cut off from five. First one with no key regroups."""
    near = [scene.peer(name) for name in ("keyless", "keyed", "gateway", "recorder")]
    keyless, keyed, gateway, recorder = near
    far = [scene.peer(f"far-side{n}") for n in range(5)]
    for person in (keyless, keyed, *far):
        person.audio = "none"
    with Network(scene, near, far, tapped=False) as network:
        ticket = scene.found(far[0])
        for person in (keyless, keyed, *far[1:]):
            person.start("join", ticket)
        Mouth(gateway, "join", ticket)
        is_playing(scene, Ear(recorder, "join", ticket))
        scene.soon("progress", "a call forms", lambda: all(len(p.seated) == 9 for p in near + far))
        network.split()
        time.sleep(3)
        scene.told(keyless.start("join"))
        scene.regroup(keyless)
        scene.soon(TOPIC, "a recorder follows a member", lambda: recorder.device in keyless.seated)
        time.sleep(3)
        heard = keyless.frames(gateway)
        text = "a gateway follows nobody who could not hear it"
        scene.claim("secrecy", text, not heard and not gateway.last("moved"), heard)
        scene.regroup(keyed)
        since = time.monotonic()
        text = "a gateway follows a member who could hear it"
        scene.soon(TOPIC, text, lambda: all(peer.hears([gateway], since) for peer in near))


def gateway_after_a_crash(scene: Scene) -> None:
    """A gateway crashes on one channel, and is started on another."""
    office = Office(scene)
    (singer,) = office.people("singer", 1)
    (partner,) = office.enrol([scene.peer("partner")], "SAR-1")
    (gateway,) = office.enrol([scene.peer("gateway")], f"{CHANNEL};SAR-1")
    partner.audio = "none"
    with Network(scene, [singer, partner, gateway], [], tapped=False):
        Mouth(singer, "join", CHANNEL)
        partner.start("join", "SAR-1")
        is_playing(scene, Ear(gateway, "join", CHANNEL))
        radio = Ear(gateway, "join", "SAR-1")
        scene.soon(TOPIC, "it is on the new channel", lambda: gateway.device in partner.seated)
        time.sleep(4)
        text = "a gateway plays no channel that its command does not name"
        scene.claim("secrecy", text, not radio.notes, len(radio.notes))


def recording_through_a_stall(scene: Scene) -> None:
    """A recorder is stopped for 3 s."""
    singer, recorder = scene.peer("singer"), scene.peer("recorder")
    file = scene.folder / "call.wav"
    recorder.audio = "voice"
    with Network(scene, [singer, recorder], [], tapped=False):
        Mouth(singer, "call")
        scene.soon("commands", "`call` prints a ticket", lambda: bool(singer.last("ticket")))
        recorder.start("join", singer.ticket(), "--no-page", "--speaker", str(file))
        time.sleep(3)
        recorder.stop()
        time.sleep(3)
        recorder.cont()
        time.sleep(3)
        ran_s = time.monotonic() - recorder.started_at
        recorder.hang_up()
        scene.exits("commands", "Ctrl-C ends a peer within 3 s", recorder, 0, limit=3.5)
    with wave.open(str(file)) as sound:
        short_s = ran_s - sound.getnframes() / sound.getframerate()
    scene.claim(TOPIC, "a recording keeps true time", abs(short_s) < 0.5, f"{short_s:.2f} s short")
    scene.claim(TOPIC, "a stall in a recording is told", bool(recorder.last("recording_gap")))


def messages(scene: Scene) -> None:
    """A message of 6 s is said three times: undisturbed, across a join, and across a cut of 3 s."""
    speaker, listener, newcomer = everybody = [scene.peer(f"member{n}") for n in range(3)]
    speaker.audio = "voice"
    file = save_tone(scene.folder / "message.wav", 6)

    @contextmanager
    def saying(text: str, fewest: int) -> Iterator[None]:
        since = time.monotonic()
        with ThreadPoolExecutor(1) as script:
            said = script.submit(speaker.command, "say", str(file), limit=20)
            time.sleep(2)
            yield
        time.sleep(1.5)
        status, frames = said.result().status, listener.frames(speaker, since)
        scene.claim(TOPIC, text, status == 0 and frames >= fewest, (status, frames))

    with Network(scene, everybody, [], tapped=False) as network:
        ticket = scene.found(speaker, "--no-page")
        Ear(listener, "join", ticket)
        with saying("a message is said whole", 300):
            pass
        with saying("a join costs a message nothing", 300):
            Ear(newcomer, "join", ticket)
        frames = newcomer.frames(speaker)
        scene.claim(TOPIC, "a newcomer gets the rest of a message", 100 < frames < 230, frames)
        newcomer.hang_up()
        # What is said before the cut is noticed is lost, as of any talk.
        with saying("a message goes on after a cut", 200):
            network.split([listener])
            time.sleep(3)
            network.heal()


def save_tone(file: Path, seconds: int, hertz: int = 700) -> Path:
    samples = (int(9000 * math.sin(2 * math.pi * hertz * n / RATE)) for n in range(seconds * RATE))
    with wave.open(str(file), "wb") as sound:
        sound.setparams((1, 2, RATE, 0, "NONE", ""))
        sound.writeframes(array("h", samples).tobytes())
    return file
