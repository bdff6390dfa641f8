"""Stories of what a team can do about a thin link: the router's recipe, and a stated cap."""

import re
import socket
import subprocess
import threading
import time
from pathlib import Path

from crossing import Internet, judge_gaps
from network import within
from scene import Scene
from ways import Outpost
from world import inside

RECIPE = str(Path(__file__).parents[2] / "packaging/voice-first.sh")


def upload(world: Outpost) -> None:
    """Ben's host sends a file without end."""
    address = (world.ip(9, 1), 8000)
    family = socket.AF_INET6 if world.version == 6 else socket.AF_INET
    server = within("internet", lambda: socket.create_server(address, family=family))
    sender = within("ben", lambda: socket.create_connection(address))
    receiver, _ = server.accept()

    def give() -> None:
        while True:
            sender.sendall(bytes(10_000))

    def take() -> None:
        while receiver.recv(65536):
            pass

    for work in (give, take):
        threading.Thread(target=work, daemon=True).start()


def voice_first(scene: Scene, version: int) -> None:
    world = Outpost(scene, version)
    # The second replaces the first.
    for kbit in ("2000", "500"):
        inside("nat2", RECIPE, "eth0", kbit, given="")
    since = time.monotonic()
    upload(world)
    time.sleep(4)
    judge_gaps(scene, f"IPv{version}: a call beside an upload", world.team, since, 0)
    show = ["tc", "-n", "nat2", "-s", "class", "show", "dev", "eth0"]
    rows = re.findall(r"htb (1:[12]0) .*\n Sent (\d+)", subprocess.check_output(show, text=True))
    kbit_of = {name: int(sent) / 125 / (time.monotonic() - since) for name, sent in rows}
    is_sorted = kbit_of["1:10"] > 40 and kbit_of["1:20"] > 250 and sum(kbit_of.values()) < 550
    scene.claim("thin links", "voice has its class, and the rest its share", is_sorted, kbit_of)
    inside("nat2", RECIPE, "eth0", "off", given="")
    scene.claim("thin links", "the recipe can be undone", not subprocess.check_output(show))


def voice_first_ipv4(scene: Scene) -> None:
    voice_first(scene, 4)


def voice_first_ipv6(scene: Scene) -> None:
    voice_first(scene, 6)


def stated_cap(scene: Scene) -> None:
    """Ana's router drops all over 160 kbit/s, and she has said so. Her first words reach five."""
    world = Internet(scene, tapped=False)
    world.nat(1, "cone")
    world.filter("nat1", "forward", 'iifname "eth1" limit rate over 20000 bytes/second drop')
    listeners, ana = [world.public(f"host{n}", n) for n in range(1, 6)], world.hidden("ana", 1)
    for peer in listeners:
        peer.audio, peer.options = "none", ["--no-discovery"]
    ticket = scene.found(listeners[0])
    for peer in listeners[1:]:
        peer.start("join", ticket)
    scene.soon("progress", "a call forms", lambda: all(len(it.seated) == 5 for it in listeners))
    ana.start("join", ticket, "--uplink-kbit", "150")
    scene.whole("progress", "she joins", [*listeners, ana], [ana])
    time.sleep(3)
    seconds = [it for peer in listeners for it in peer.heard(ana)[1:]]
    least = min(it["recent"] for it in seconds)
    scene.claim("thin links", "no second of hers is lost in part", least >= 42, seconds)
