"""Stories of a revoked tablet that keeps its seat, in a call that cannot or will not expel it."""

import time

from network import Network
from office import CHANNEL, Office, on_channel
from peer import Peer
from scene import Scene
from tablets import TOPIC, give, is_warned


def revoked_among_guests(scene: Scene) -> None:
    """Guests do not vote. One restarts. Then the only card holder leaves, and a guest comes."""
    office = Office(scene)
    holder, tablet = office.people("holder", 2)
    *guests, late = (scene.peer(f"guest{n}") for n in range(4))
    with Network(scene, [holder, tablet, *guests, late], [], tapped=False):
        scene.form([holder, tablet, *guests])
        give(scene, office.revoke(tablet), holder, tablet)
        is_shut_out(scene, "all who are there", tablet, [holder, *guests])
        guests[0].start("join")
        is_shut_out(scene, "a guest who has restarted", tablet, [holder, *guests])
        holder.hang_up()
        scene.exits("commands", "Ctrl-C ends a peer within 3 s", holder, 0, limit=3.5)
        late.start("join", guests[1].ticket())
        is_shut_out(scene, "a guest who meets only guests", tablet, [*guests, late])


def is_shut_out(scene: Scene, whom: str, tablet: Peer, rest: list[Peer]) -> None:
    text = f"a revoked tablet is pointed out to {whom}"
    scene.soon(TOPIC, text, lambda: all(is_warned(peer, tablet) for peer in rest), 5)
    since = time.monotonic() + 1.25
    text = "beside a revoked tablet all hear each other"
    scene.soon("progress", text, lambda: all(peer.hears(rest, since) for peer in rest))
    heard = {peer.name: frames for peer in rest if (frames := tablet.frames(peer, since))}
    scene.claim("secrecy", f"a revoked tablet does not hear {whom}", not heard, heard)


def revoked_and_restarted(scene: Scene) -> None:
    """A revoked tablet restarts in a call of four that has lost a member, and cannot expel it."""
    office = Office(scene)
    *members, dead, tablet = everybody = office.people("member", 4)
    with Network(scene, everybody, [], tapped=False):
        on_channel(scene, "four who start at once are one call", everybody)
        notice = office.revoke(tablet)
        for peer in (dead, tablet):
            peer.kill()
        give(scene, notice, members[0], tablet)
        tablet.start("join", CHANNEL)
        time.sleep(6)
        since = time.monotonic()
        time.sleep(4)
        views = sum(len(member.seen("view", since)) for member in members)
        scene.claim(TOPIC, "the views come to rest", not views, views)
        heard = sum(tablet.frames(member) for member in members)
        scene.claim("secrecy", "a revoked tablet that restarts hears nothing", not heard, heard)
