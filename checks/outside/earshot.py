"""A story in which multicast carries the audio, so that it also reaches those with no seat."""

import time

from network import Network
from peer import Peer
from scene import Scene
from wire import check_wire, media, multicast

OVERHEARD_S = 3.5


def earshot(scene: Scene) -> None:
    """Ten talk on one segment. Two are removed but stay in earshot, and then the segment splits."""
    near = [scene.peer(f"near-side{n}") for n in range(6)]
    far = [scene.peer(f"far-side{n}") for n in range(4)]
    guest = scene.peer("newcomer")
    with Network(scene, [*near, guest], far) as network:
        members = scene.form(near + far)
        is_multicast(scene, network, members)

        dropped, outcast = near[2], near.pop(1)
        rest = [member for member in members if member is not dropped]
        network.deafen(dropped, True)
        network.gag(dropped, True)
        scene.whole("progress", "a cut-off member is dropped", rest)
        overhears_nothing(scene, network, dropped, "a dropped member")
        scene.whole("minority", "the sides merge unaided", members)

        members.remove(outcast)
        network.deafen(outcast, True)
        network.gag(outcast, True)
        scene.whole("progress", "a cut-off member is dropped", members)
        scene.expel(outcast, members[:5])
        scene.soon("votes", "the majority can expel", lambda: members[0].last("poll")["carried"])
        overhears_nothing(scene, network, outcast, "an expelled member")
        scene.exits("secrecy", "a member expelled while cut off cannot return", outcast, 15)

        near.append(guest.start("join", near[0].ticket()))
        scene.whole("progress", "a newcomer in earshot joins", near + far)
        near[0].start("join")
        scene.whole("progress", "the leader returns from a crash", near + far)
        network.split()
        scene.whole("minority", "the majority drops the rest and goes on", near)
        is_multicast(scene, network, near)
        network.heal()
        scene.whole("minority", "the sides merge unaided", near + far)
        is_multicast(scene, network, near + far)
        check_wire(scene, list(network.datagrams))


def is_multicast(scene: Scene, network: Network, members: list[Peer]) -> None:
    """Claims that within 10 s each hears all the others in a span with next to no unicast audio."""
    names = {member.name for member in members}

    def carries() -> bool:
        since = time.monotonic()
        time.sleep(2.2)
        span = list(network.datagrams), since, time.monotonic()
        once, singly = ([d.sender for d in kind(*span)] for kind in (multicast, media))
        # A bundle holds four frames at most, so a talker sends over 12 a second.
        return all(
            once.count(name) > 24 and singly.count(name) < once.count(name) / 4 for name in names
        ) and all(member.hears(members, since) for member in members)

    scene.soon("wire", "multicast carries everybody's audio", carries)


def overhears_nothing(scene: Scene, network: Network, peer: Peer, who: str) -> None:
    """The peer has missed its removal, and keeps its keys. It gets every multicast, then all."""
    since, before = time.monotonic(), network.received(peer)
    network.flood(peer, True)
    time.sleep(OVERHEARD_S)
    got = network.received(peer) - before
    scene.figure(f"multicasts that {who} read", got)
    scene.claim("secrecy", f"{who} runs, and reads the multicast", peer.running and got > 300, got)
    lines = [e.data for e in peer.events if e.what == "hearing" and e.at > since]
    frames = sum(heard["recent"] for line in lines for heard in line["speakers"])
    held = len(lines) >= 3 and not frames
    scene.claim("secrecy", f"{who} plays none of it", held, f"{frames} in {len(lines)} reports")
    network.deafen(peer, False)
    network.gag(peer, False)
