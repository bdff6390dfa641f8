"""Stories of gateways that key Hamlib's dummy rig, whose key is watched from beside it."""

import os
import socket
import subprocess
import threading
import time
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from network import Network, within
from office import CHANNEL, Office
from peer import Peer
from scene import Scene
from sound import Ear, Mouth, is_playing

TOPIC = "gateway"
PORT = 4532


class Rig:
    """Asks the rig a hundred times a second whether it is keyed."""

    def __init__(self, host: Peer) -> None:
        self.readings: list[tuple[float, bool]] = []
        line = within(host.namespace, socket.socket)
        while line.connect_ex(("127.0.0.1", PORT)):
            time.sleep(0.05)
        threading.Thread(target=self._watch, args=(line,), daemon=True).start()

    def _watch(self, line: socket.socket) -> None:
        with line, suppress(OSError):
            while line.send(b"t\n") and (answer := line.recv(64)):
                self.readings.append((time.monotonic(), answer != b"0\n"))
                time.sleep(0.01)

    @property
    def is_keyed(self) -> bool:
        return any(keyed for _, keyed in self.readings[-1:])

    def was_keyed(self, at: float) -> bool:
        return self.readings[bisect_left(self.readings, (at, False)) - 1][1]


@contextmanager
def dummy_rig(host: Peer) -> Iterator[Rig]:
    line = ["rigctld", "-m", "1", "-P", "RIG", "-T", "127.0.0.1", "-t", str(PORT)]
    with subprocess.Popen([*host.command_prefix, *line]) as daemon:
        try:
            yield Rig(host)
        finally:
            daemon.kill()


def keyed_radio(scene: Scene) -> None:
    """In mid-transmission the gateway is stopped, cut off, killed and wiped, and then times out."""
    office = Office(scene)
    names = "gateway", "singer", "voter0", "voter1"
    gateway, singer, *voters = everybody = office.enrol([scene.peer(name) for name in names])
    gateway.microphone, _silent_receiver = os.pipe()
    ears: list[Ear] = []

    def start(*options: str, disk: str = "intact") -> None:
        words = "gateway", CHANNEL, "--rigctld", f"127.0.0.1:{PORT}", "--mic", "-", *options
        ears.append(Ear(gateway, *words, disk=disk))

    def airs(when: str) -> None:
        count = len(ears[-1].notes) + 30
        scene.soon(TOPIC, f"talk is aired {when}", lambda: len(ears[-1].notes) > count)

    def unkeys(when: str, limit: float) -> None:
        scene.soon(TOPIC, f"the key is let go {when}", lambda: not rig.is_keyed, limit)

    with Network(scene, everybody, [], tapped=False) as network, dummy_rig(gateway) as rig:
        for voter in voters:
            voter.audio = "none"
            voter.start("join", CHANNEL)
        start()
        scene.soon("progress", "a call forms", lambda: len(gateway.seated) == 3)
        time.sleep(1)
        scene.claim(TOPIC, "silence keys nothing", not any(keyed for _, keyed in rig.readings))
        Mouth(singer, "join", CHANNEL)
        airs("at first")
        gateway.stop()
        unkeys("a second after the gateway hangs", 1.5)
        time.sleep(scene.random.uniform(0, 2))
        gateway.cont()
        airs("after a stall")
        network.split([gateway])
        unkeys("when the call is out of reach", 3)
        time.sleep(scene.random.uniform(0, 2))
        network.heal()
        airs("after a cut")
        office.wipe(gateway)
        unkeys("when the gateway is killed", 0.5)
        start("--timeout", "3", disk="wiped")
        airs("from an empty disk")
        unkeys("at the timeout", 3.5)
        since = time.monotonic()
        time.sleep(2)
        stayed_off = not any(keyed for at, keyed in rig.readings if at > since)
        scene.claim(TOPIC, "it stays off while the same talk goes on", stayed_off)
        began = scene.record.entries[0].at
        lost = [n.played for ear in ears for n in ear.notes if not rig.was_keyed(n.played)]
        text = "the radio gets sound only while it is keyed"
        scene.claim(TOPIC, text, len(lost) <= 3, [round(at - began, 2) for at in lost])


def two_on_one_frequency(scene: Scene) -> None:
    """One gateway's radio receives without end. The members hear that, and the other airs none of it."""
    names = "receiver", "gateway", "listener"
    everybody = Office(scene).enrol([scene.peer(name) for name in names])
    receiver, gateway, listener = everybody
    gateway.microphone, _silent_receiver = os.pipe()
    words = "gateway", CHANNEL, "--rigctld", f"127.0.0.1:{PORT}"
    network = Network(scene, everybody, [], tapped=False)
    with network, dummy_rig(receiver), dummy_rig(gateway) as rig:
        Mouth(receiver, *words, "--speaker", str(scene.folder / "aired.wav"))
        is_playing(scene, Ear(listener, "join", CHANNEL))
        for life in ("first", "second"):
            aired = Ear(gateway, *words, "--mic", "-")
            scene.soon(
                TOPIC, "a gateway gets another's talk", lambda: gateway.frames(receiver) > 99
            )
            is_quiet = not aired.notes and not any(keyed for _, keyed in rig.readings)
            scene.claim(TOPIC, "a gateway airs nothing of another", is_quiet, f"its {life} life")
