"""Stories in which a home is copied, and the copy runs beside its original."""

import shutil
import time

from network import Network
from peer import Peer
from scene import Scene, wait

TOPIC = "copies"


def copies_in_a_split(scene: Scene) -> None:
    """A call of two splits, and each side gets a copy of the other's home, and a newcomer."""
    one, other = pair = [scene.peer(name) for name in ("one", "other")]
    copies = [scene.peer(f"copy-of-{original.name}") for original in pair]
    guests = [scene.peer(f"guest{n}") for n in range(2)]
    with Network(scene, [one, copies[1], guests[0]], [other, copies[0], guests[1]]) as network:
        scene.form(pair)
        tickets = [member.ticket() for member in pair]
        network.split()
        time.sleep(2)
        since = time.monotonic()
        for copy, original, beside in zip(copies, pair, reversed(pair)):
            start_copy(original, copy, [beside])
        for guest, ticket in zip(guests, tickets):
            guest.start("join", ticket)
        for peer in copies + guests:
            scene.told(peer)
        time.sleep(5)
        seated = [peer.name for peer in scene.peers if peer.seen("view", since)]
        scene.claim("minority", "a copy of a home is no majority", not seated, seated)
        network.heal()
        scene.whole(TOPIC, "after the heal all are in one call", one_of_each(pair, copies) + guests)


def every_home_copied(scene: Scene) -> None:
    """Copies of all three homes start out of the originals' reach, as if after a blackout."""
    members = [scene.peer(f"member{n}") for n in range(3)]
    copies = [scene.peer(f"copy{n}") for n in range(3)]
    with Network(scene, members, copies) as network:
        scene.form(members)
        network.split()
        for member, copy in zip(members, copies):
            start_copy(member, copy, copies)
        time.sleep(6)
        seated = [copy.name for copy in copies if copy.seated]
        scene.claim("minority", "copies close no call", not seated, seated)
        network.heal()
        scene.whole(TOPIC, "after the heal all are in one call", one_of_each(members, copies))


def twins_after_blackouts(scene: Scene) -> None:
    """After each of four blackouts, a home and its copy both come back to a call of three."""
    *members, twin, copy = everybody = [scene.peer(f"member{n}") for n in range(4)]
    with Network(scene, everybody, [], tapped=False):
        scene.form([*members, twin])
        name = twin.name
        for _ in range(4):
            for peer in everybody:
                peer.kill()
            copy_home(twin, copy)
            for peer in scene.random.sample(everybody, len(everybody)):
                vias = [f"--via={member.listen}" for member in members]
                disk = "copied" if peer is copy else "intact"
                peer.start("join", *vias, disk=disk, name=None if peer in members else name)
                time.sleep(scene.random.uniform(0, 0.05))
            (stays,) = one_of_each([twin], [copy])
            scene.whole(TOPIC, "a blackout with a twin ends in one call", [*members, stays])
            twin, copy = stays, twin if stays is copy else copy


def copy_home(original: Peer, copy: Peer) -> None:
    shutil.rmtree(copy.home, ignore_errors=True)
    original.stop()
    shutil.copytree(original.home, copy.home, ignore=shutil.ignore_patterns("run"))
    original.cont()


def start_copy(original: Peer, copy: Peer, beside: list[Peer]) -> None:
    copy_home(original, copy)
    vias = [f"--via={peer.listen}" for peer in beside]
    copy.start("join", *vias, disk="copied", name=original.name)


def one_of_each(originals: list[Peer], copies: list[Peer]) -> list[Peer]:
    """Waits for one of each two twins to give way, and gives the others."""
    pairs = list(zip(originals, copies))
    wait(lambda: not any(one.running and other.running for one, other in pairs), 20)
    return [other if one.status == 19 else one for one, other in pairs]
