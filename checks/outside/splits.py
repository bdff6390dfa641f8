"""Stories in which links fail."""

import time

from network import Network
from peer import Peer
from scene import TOLD_S, Scene
from wire import check_wire, media


def uneven_split(scene: Scene) -> None:
    """Five from four, with the leader among the four and changes asked for on both sides."""
    far = [scene.peer(f"far-side{n}") for n in range(4)]
    near = [scene.peer(f"near-side{n}") for n in range(5)]
    admitted, refused = scene.peer("near-guest"), scene.peer("far-guest")
    with Network(scene, [*near, admitted], [*far, refused]) as network:
        scene.form(far + near)
        network.split()
        scene.whole("minority", "the majority drops the rest and goes on", near)
        dropped = time.monotonic()
        admitted.start("join", near[0].ticket())
        scene.whole("minority", "the majority admits a newcomer", [*near, admitted])
        refuses_a_join(scene, refused, far)
        leaver, outcast = far.pop(), far.pop()
        leaver.hang_up()
        scene.exits("commands", "Ctrl-C ends a peer within 3 s", leaver, 0, limit=3.5)
        how = leaver.last("ended").get("how")
        scene.claim("minority", "the minority records no leave", how == "left_unrecorded", how)
        scene.expel(outcast, [*near, admitted])
        scene.soon("votes", "the majority can expel", lambda: near[0].last("poll")["carried"])
        time.sleep(0.5)

        healed = time.monotonic()
        network.heal()
        scene.exits("secrecy", "a member expelled during a split cannot return", outcast, 15)
        # The expulsion has cancelled the ticket with which the far guest waits.
        scene.exits("secrecy", "nor can a ticket from the small side be used", refused, 11)
        members = [*near, admitted, *far]
        scene.whole("minority", "the sides merge unaided", members)
        names = {peer.name for peer in near}
        leaks = [
            d
            for d in media(network.datagrams, dropped, healed)
            if d.sender in names and d.receiver.startswith("far")
        ]
        scene.claim("secrecy", "no audio is sent to the dropped", not leaks, len(leaks))

        for seconds in (0.3, 1.9, 2.3, scene.random.uniform(0.5, 4)):
            network.split()
            time.sleep(seconds)
            network.heal()
            scene.whole("minority", "the sides merge unaided", members)
        for member in far:
            member.start("join")
            scene.whole("progress", "a member returns by itself (quick)", members)
        check_wire(scene, list(network.datagrams))


def even_split(scene: Scene) -> None:
    """Three from three: nobody may change anything, until both halves regroup and then meet."""
    far = [scene.peer(f"far-side{n}") for n in range(3)]
    near = [scene.peer(f"near-side{n}") for n in range(3)]
    guest = scene.peer("far-guest")
    with Network(scene, near, [*far, guest]) as network:
        members = scene.form(near + far)
        network.split()
        time.sleep(3)
        refuses_a_join(scene, guest, far)
        network.heal()
        members = [*members, guest]
        scene.whole("minority", "a heal lets in whoever was waiting", members)
        guest.hang_up()
        members.remove(guest)
        scene.whole("progress", "a healthy call records a hang-up", members)

        network.split()
        time.sleep(3)
        for first, *rest in (near, far):
            scene.regroup(first)
            time.sleep(1)
            for member in rest:
                scene.regroup(member)
            scene.whole("regroup", "each half can regroup", [first, *rest])
        # The members of one successor will move to the other.
        for member in members:
            scene.record.add(member.name, "regrouping")
        network.heal()
        scene.whole("regroup", "two successors become one call unaided", members)
        check_wire(scene, list(network.datagrams))


def relay(scene: Scene) -> None:
    """The leader and another lose their link. Both stay, so the judges allow them no long gap."""
    members = [scene.peer(f"member{n}") for n in range(4)]
    guest = scene.peer("newcomer")
    with Network(scene, [*members, guest], []) as network:
        scene.form(members)
        view = members[0].last("view")
        for parted in (True, False, True):
            network.part(members[:2], parted)
            time.sleep(1.5)
            scene.whole("progress", "two who lose their link hear each other", members)
        same = members[0].last("view") == view
        scene.claim("progress", "a lost link drops nobody", same)
        network.part([guest], True)
        guest.start("join", members[2].ticket())
        scene.whole("progress", "a newcomer need not reach the leader", [*members, guest])
        check_wire(scene, list(network.datagrams))


def wide_relay(scene: Scene) -> None:
    """The same in a call of over 16, whose listeners ask for a relay in another way."""
    members = [scene.peer(f"member{n}") for n in range(18)]
    with Network(scene, members, []) as network:
        scene.form(members)
        view = members[0].last("view")
        for pair in (scene.random.sample(members[1:], 2), members[:2]):
            for parted in (True, False):
                time.sleep(1.5)
                network.part(pair, parted)
                time.sleep(1.5)
                scene.whole("progress", "two who lose their link hear each other", members)
        scene.claim("progress", "a lost link drops nobody", members[0].last("view") == view)


def deaf_leader(scene: Scene) -> None:
    """The leader is heard but hears nobody, as a newcomer knocks. Then one member moves."""
    leader, *rest = (scene.peer(f"member{n}") for n in range(5))
    guest = scene.peer("newcomer")
    with Network(scene, [leader, *rest, guest], []) as network:
        scene.form([leader, *rest])
        ticket = leader.ticket()
        network.deafen(leader, True)
        rest.append(guest.start("join", ticket))
        scene.whole("progress", "a deaf leader is replaced and dropped", rest)
        network.deafen(leader, False)
        scene.whole("minority", "the sides merge unaided", [leader, *rest])
        address = leader.listen
        leader.listen = "10.0.0.200:7000"
        scene.exits("bad input", "an address that is not this machine's", leader.start("join"), 24)
        leader.listen = address.replace(":7000", ":7001")
        leader.start("join")
        scene.whole("progress", "a member returns on another port", [leader, *rest])
        check_wire(scene, list(network.datagrams))


def refuses_a_join(scene: Scene, guest: Peer, side: list[Peer]) -> None:
    guest.start("join", side[0].ticket())
    scene.soon("minority", "the minority refuses a join", lambda: bool(guest.last("refused")), 2)
    scene.soon(
        "minority",
        "the minority talks on",
        lambda: all(member.hears(side, guest.started_at) for member in side),
    )


def restart_on_the_small_side(scene: Scene) -> None:
    """One of three restarts, cut off from four. No press reaches it, and one regroup each does."""
    near = [scene.peer(f"near-side{n}") for n in range(4)]
    far = [scene.peer(f"far-side{n}") for n in range(3)]
    returner, first, second = far
    with Network(scene, near, far) as network:
        scene.form(near + far)
        network.split()
        scene.whole("minority", "the majority drops the rest and goes on", near)
        scene.told(returner.start("join"))
        since = time.monotonic() + 1
        with returner.talking(), first.talking():
            time.sleep(4)
            held = not heard(returner, since) and heard(second, since) == {first.name}
            scene.claim("secrecy", "only those who hold a frozen call's key talk in it", held)

            scene.regroup(returner)
            text = "the others get an offer"
            scene.soon("regroup", text, lambda: bool(second.last("regroup_offered")), TOLD_S)
            with second.talking():
                time.sleep(3)
            held = not heard(returner, since) and not second.last("moved")
            scene.claim("secrecy", "a press does not follow a regroup", held)
            for member in (first, second):
                scene.regroup(member)
            with second.talking():
                scene.whole("minority", "one act each gets all who are in reach talking", far)
                network.heal()
                scene.whole("minority", "the sides merge unaided", near + far)


def heard(listener: Peer, since: float) -> set[str]:
    lines = (entry.data for entry in listener.seen("hearing", since))
    return {speaker["name"] for line in lines for speaker in line["speakers"] if speaker["recent"]}
