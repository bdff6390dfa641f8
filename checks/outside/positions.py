"""A story of positions, from a stand-in for gpsd whose latitude tells the time."""

import json
import socket
import threading
import time
from contextlib import suppress

from channels import revive
from network import Network, within
from notes import raise_alert
from office import Office, on_channel
from peer import Peer
from scene import Scene

TOPIC = "positions"
PORT = 2947
DEGREES_A_SECOND = 0.001
FIX_S = 0.2


def serve_fixes(host: Peer, epoch: float) -> None:
    listener = within(host.namespace, lambda: socket.create_server(("127.0.0.1", PORT)))

    def feed(line: socket.socket) -> None:
        with line, suppress(OSError):
            while True:
                latitude = (time.monotonic() - epoch) * DEGREES_A_SECOND
                fix = {"class": "TPV", "mode": 3, "lat": latitude, "lon": 11.0}
                line.sendall(f"{json.dumps(fix)}\r\n".encode())
                time.sleep(FIX_S)

    def accept() -> None:
        while True:
            threading.Thread(target=feed, args=listener.accept()[:1], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def positions_and_consent(scene: Scene) -> None:
    """A walker turns its position on and off, and crashes just after each. A reader is expelled."""
    office, epoch = Office(scene), time.monotonic()
    walker, outcast, reader, *rest = people = office.people("searcher", 5)

    def fixes(peer: Peer, since: float) -> list[float]:
        """When each position that it has been given was taken, alone or with an alert."""
        entries = [entry for entry in list(scene.record.entries) if entry.who == peer.name]
        places = [entry.data for entry in entries if entry.what == "position"]
        places += [
            e.data["position"] for e in entries if e.what == "alert" and "position" in e.data
        ]
        times = (epoch + place["latitude"] / DEGREES_A_SECOND for place in places)
        return [at for at in times if at > since]

    def sends(when: str) -> None:
        since = time.monotonic()
        scene.soon(TOPIC, f"a position comes {when}", lambda: bool(fixes(reader, since)))

    def sends_none(when: str, since: float) -> None:
        raise_alert(scene, walker)
        time.sleep(6)
        walker.command("alert", "--cancel")
        got = fixes(reader, since)
        scene.claim("secrecy", f"no position leaves {when}", not got, got)

    def crash(disk: str, members: list[Peer]) -> None:
        walker.kill()
        revive(office, walker, disk)
        scene.whole("progress", "it returns", members)

    with Network(scene, people, [], tapped=False) as network:
        serve_fixes(walker, epoch)
        on_channel(scene, "five who start at once are one call", people)
        walker.command("position", "--gpsd", f"127.0.0.1:{PORT}")
        sends_none("before it is turned on", epoch)
        walker.command("position", "on")
        crash("intact", people)
        sends("after a crash")

        network.split([outcast])
        cut, members = time.monotonic(), [walker, reader, *rest]
        scene.whole("progress", "the majority drops the rest and goes on", members)
        scene.expel(outcast, members[:3])
        scene.soon("votes", "the majority can expel", lambda: walker.last("poll")["carried"])
        network.heal()
        sends("after an expulsion")
        scene.claim("secrecy", "the expelled get no position", not fixes(outcast, cut))

        walker.command("position", "off")
        since = time.monotonic()
        crash("intact", members)
        sends_none("once it is turned off, through a crash", since)
        walker.command("position", "on")
        sends("once it is on again")
        walker.kill()
        since = time.monotonic()
        crash("wiped", members)
        sends_none("from an empty disk", since)
