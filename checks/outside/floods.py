"""Junk and copied packets, sent over loopback to this story's own peers."""

import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from peer import Peer
from scene import Scene

FLOOD_S = 4
GAP_MS = 100
BURSTS = "false media in bursts"


def floods(scene: Scene) -> None:
    """Junk changes nothing, pauses nobody, and earns no more bytes than it cost."""
    members = scene.call(4)
    knock = overhear_a_knock(scene, members)
    view = members[0].last("view")

    sent, received = send(scene, members[0], [knock], seconds=0)
    scene.figure("one copied knock, bytes sent and received", (sent, received))
    scene.claim("junk", "a copied knock earns no more than it cost", received <= sent, received)
    for kind, packets in {
        "random bytes": junk(scene.random, b""),
        "false media": junk(scene.random, b"\x80"),
        "false control": junk(scene.random, b"\x81"),
        "false pulses": junk(scene.random, b"\x84"),
        "false knocks": junk(scene.random, b"\x82"),
        "a copied knock": [knock],
        BURSTS: junk(scene.random, b"\x80") * 20,
    }.items():
        began = time.monotonic()
        cpu = members[0].cpu_seconds()
        rest = 1.1 if kind == BURSTS else 0
        sent, received = send(scene, members[0], packets, FLOOD_S, rest)
        cpu = members[0].cpu_seconds() - cpu
        seconds = [e for m in members for e in m.events if e.what == "hearing" and e.at > began]
        heard = [speaker for entry in seconds for speaker in entry.data["speakers"]]
        names = {member.name for member in members}
        gap = max(s["gap_ms"] if s["recent"] else 1000 for s in heard if s["name"] in names)
        cost = f"gap {gap} ms, {cpu / FLOOD_S:.0%} of a core"
        scene.figure(kind, f"{sent / 1e6:.0f} MB sent, {received} bytes back, {cost}")
        scene.claim("junk", f"{kind}: no gap over 100 ms", gap <= GAP_MS, gap)
        scene.claim("junk", f"{kind}: no more bytes come back", received <= sent, received)
    scene.claim("junk", "junk changes no view", all(m.last("view") == view for m in members))

    ticket = members[0].ticket()
    with ThreadPoolExecutor(1) as other:
        other.submit(send, scene, members[0], junk(scene.random, b"\x82"), FLOOD_S)
        time.sleep(0.5)
        guest = scene.peer("guest").start("join", ticket)
        scene.soon("junk", "a newcomer gets in during a flood", lambda: bool(guest.seated), 3)
    scene.whole("junk", "the call is whole after the floods", [*members, guest])


def overhear_a_knock(scene: Scene, members: list[Peer]) -> bytes:
    """Listens where a departed member was, which an old ticket still names."""
    departed = members.pop()
    ticket = departed.ticket()
    departed.hang_up()
    scene.exits("commands", "Ctrl-C ends a peer within 3 s", departed, 0, limit=3.5)
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(departed.address)
        listener.settimeout(5)
        members.append(scene.peer("overheard").start("join", ticket))
        while (packet := listener.recv(2000))[:1] != b"\x82":
            pass
    scene.whole("bad input", "a ticket works after its issuer has left", members)
    return packet


def junk(dice: random.Random, first_byte: bytes) -> list[bytes]:
    sizes = [0, 1, 5, 21, 372, 373, 1232, 1500, 9000, *dice.choices(range(1300), k=1000)]
    return [first_byte + dice.randbytes(size) for size in sizes]


def send(
    scene: Scene, target: Peer, packets: list[bytes], seconds: float, rest: float = 0
) -> tuple[int, int]:
    """Sends the packets at full speed, rests, and repeats. Counts the bytes out and back."""
    sent = received = 0
    address = target.address
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        stranger.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        stranger.bind((scene.address, 0))
        until = time.monotonic() + seconds
        while not sent or time.monotonic() < until:
            sent += sum(stranger.sendto(packet, address) for packet in packets)
            if rest:
                time.sleep(rest)
        stranger.settimeout(1.2)
        until = time.monotonic() + 5
        try:
            while time.monotonic() < until:
                received += len(stranger.recv(65536))
        except TimeoutError:
            pass
    return sent, received
