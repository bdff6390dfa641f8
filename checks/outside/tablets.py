"""Stories in which a tablet is lost, and whoever finds it keeps it running."""

import math
import time
from functools import partial

from network import Datagram, Network
from office import CHANNEL, Office, on_channel
from peer import Peer
from scene import Scene, wait
from wire import check_wire, media

TOPIC = "revocation"


def lost_tablet(scene: Scene) -> None:
    """The leader is revoked, by a notice that one member is given. It tries every way back."""
    office = Office(scene)
    tablet, *members = office.people("member", 5)
    late, alone = office.people("latecomer", 2)
    spare = scene.peer("spare")
    with Network(scene, [tablet, *members, late, alone, spare], []) as network:
        tablet.start("join", CHANNEL, "--open")
        scene.soon("channels", "`--open` opens a channel", lambda: bool(tablet.seated))
        for member in members:
            member.start("join", CHANNEL)
        scene.whole("channels", "others find the call", [tablet, *members])
        notice = office.revoke(tablet)
        given = give(scene, notice, members[-1], tablet)
        is_put_out(scene, "one notice expels the tablet, with nobody voting", tablet, members)
        out = max(e.at for member in members for e in member.events if e.what == "view")
        scene.figure("from the notice until all have the view without it, s", round(out - given, 2))
        scene.claim(TOPIC, "the notice spreads", hold(members, tablet))

        for member in members:
            member.kill()
        on_channel(scene, "the channel comes back after a blackout", members)
        members.append(late.start("join", CHANNEL))
        scene.whole("channels", "others find the call", members)
        scene.soon(TOPIC, "a later member is given the notice", lambda: hold([late], tablet))
        for words in ((CHANNEL,), (members[0].ticket(),)):
            office.wipe(tablet)
            tablet.start("join", *words, disk="wiped")
            scene.exits(TOPIC, "a wiped tablet is refused at the door", tablet, 40)
        office.wipe(tablet)
        tablet.start("ring", late.name, disk="wiped")
        scene.exits(TOPIC, "it cannot ring", tablet, 40)
        scene.claim(TOPIC, "nothing rang", late.last("ring").get("state") != "ringing")

        # It asks to open a rival call, and somebody who has met no holder of the notice starts up.
        tablet.start("join", CHANNEL, "--open", disk="wiped")
        members.append(alone.start("join", CHANNEL))
        scene.whole(TOPIC, "the tablet's `--open` draws nobody away", members)
        tablet.kill()
        office.print_cards([f"{tablet.name},{tablet.name.upper()}-1,{CHANNEL}"])
        spare.command("init", office.card(tablet))
        members.append(spare.start("join", CHANNEL))
        scene.whole(TOPIC, "the replacement card works", members)
        holders = {member.name for member in members} - {alone.name}
        leaks = media(network.datagrams, out + 0.25, time.monotonic())
        leaks = [d for d in leaks if d.receiver == tablet.name and d.sender in holders]
        scene.claim("secrecy", "no audio is sent to a revoked tablet", not leaks, len(leaks))
        check_wire(scene, list(network.datagrams))


def tablet_in_a_split(scene: Scene) -> None:
    """Two tablets are on the small side. One's notice reaches that side, and one's the other."""
    office = Office(scene)
    near, far = office.people("near-side", 5), office.people("far-side", 2)
    first, second = office.people("tablet", 2)
    with Network(scene, near, [*far, first, second]) as network:
        on_channel(scene, "nine who start at once are one call", [*near, *far, first, second])
        network.split()
        scene.whole("minority", "the majority drops the rest and goes on", near)
        give(scene, office.revoke(first), far[0], first)
        give(scene, office.revoke(second), near[0], second)
        for member in far:
            text = "a cut-off side is told that the tablet still hears"
            scene.soon(TOPIC, text, partial(is_warned, member, first))
        since = time.monotonic()
        text = "a cut-off side talks on beside a revoked tablet"
        scene.soon("minority", text, lambda: all(member.hears(far, since) for member in far))
        hears_only_multicast(scene, list(network.datagrams), since + 0.25, first, far)
        network.heal()
        for tablet in (first, second):
            is_put_out(scene, "after the heal both tablets are out", tablet, near + far)
        check_wire(scene, list(network.datagrams))


def tablet_in_the_other_call(scene: Scene) -> None:
    """Two calls of a channel meet. Each has a tablet in it that only the other knows is lost."""
    office = Office(scene)
    near, far = office.people("near-side", 4), office.people("far-side", 4)
    finder = scene.peer("finder")
    with Network(scene, [*near, finder], far) as network:
        network.split()
        for side in (near, far):
            on_channel(scene, "each side opens its own call", side)
        tablets = [near.pop(), far.pop()]
        tickets = [tablet.ticket() for tablet in tablets]
        for tablet, side in zip(tablets, (far, near)):
            give(scene, office.revoke(tablet), side[0], tablet)
            scene.soon(TOPIC, "the notice spreads", partial(hold, side, tablet))
        network.heal()
        scene.whole(TOPIC, "the calls become one", near + far)
        scene.soon(TOPIC, "the notice spreads", lambda: all(hold(near + far, t) for t in tablets))
        known = time.monotonic()
        time.sleep(3)
        for tablet in tablets:
            sent = media(network.datagrams, known + 1, time.monotonic())
            warned = {m.name for m in near + far if is_warned(m, tablet)}
            unaware = {d.sender for d in sent if d.receiver == tablet.name} - warned
            text = "whoever holds a tablet's notice sends it no audio, or is told that it hears"
            scene.claim("secrecy", text, not unaware, unaware)
        for tablet in tablets:
            alone = tablet.last("phase")["phase"] == "cut_off" and not any(
                speaker["recent"] for speaker in tablet.last("hearing")["speakers"]
            )
            out = tablet.status in (15, 40) or (tablet.running and alone)
            scene.claim(TOPIC, "a tablet exits, or is cut off and hears nobody", out, tablet.name)
            is_put_out(scene, "the calls become one without either tablet", tablet, near + far)
        for ticket in tickets + [tablet.ticket() for tablet in tablets if tablet.running]:
            finder.start("join", ticket)
            wait(lambda: bool(finder.seated) or not finder.running, 5)
            text = "a tablet's tickets bring no guest into the merged call"
            scene.claim("secrecy", text, not finder.seated, finder.last("error"))
            finder.kill()
        scene.whole(TOPIC, "the merged call is still whole", near + far)
        check_wire(scene, list(network.datagrams))


def hears_only_multicast(
    scene: Scene, datagrams: list[Datagram], since: float, tablet: Peer, members: list[Peer]
) -> None:
    """A revoked tablet that has a seat may open a group's audio, but none is addressed to it."""
    names = {member.name for member in members}

    def leaks(tapped: list[Datagram]) -> int:
        sent = media(tapped, since, math.inf)
        return sum(d.sender in names and d.receiver == tablet.name for d in sent)

    text = "whoever holds its notice sends a seated tablet no unicast audio"
    scene.claim("secrecy", text, not leaks(datagrams), leaks(datagrams))
    real = media(datagrams, 0, math.inf)[0]
    forged = real._replace(at=since + 0.1, sender=members[0].name, receiver=tablet.name)
    scene.claim("forged records", "audio for the tablet is seen", leaks([forged]) == 1)


def give(scene: Scene, notice: str, member: Peer, tablet: Peer) -> float:
    given = scene.record.add(tablet.name, "expelling").at
    reply = member.command("notice", notice)
    scene.claim(TOPIC, "`notice` takes a notice", reply.status == 0, reply.error)
    return given


def hold(members: list[Peer], tablet: Peer) -> bool:
    lists = (member.command("notice").last["notices"] for member in members)
    return all(any(notice["device"] == tablet.device for notice in held) for held in lists)


def is_warned(member: Peer, tablet: Peer) -> bool:
    return any(e.what == "overheard" and e.data["device"] == tablet.device for e in member.events)


def is_put_out(scene: Scene, text: str, tablet: Peer, members: list[Peer]) -> None:
    scene.whole(TOPIC, text, members)
    wait(lambda: not tablet.running, 10)
    told = tablet.status in (15, 40)
    scene.claim(TOPIC, "the tablet is told, and exits", told, (tablet.name, tablet.status))
