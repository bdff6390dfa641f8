"""Stories in which somebody hears who should not."""

import shutil
import subprocess
import time

from air import Air
from marks import demand
from network import Network
from office import CHANNEL, Office, introduce
from peer import Peer
from scene import Scene
from teams import card_holders, form, need, people, seats


def dropped_hears_on(scene: Scene) -> None:
    """Of five, two are cut off and dropped. One has a seat for a moment, and is cut off again."""
    *_, ana, dee, eli = members = people(scene, "Ben Cy Ana Dee Eli")
    for member in members:
        member.options = ["--no-discovery"]
    with Network(scene, members, [], tapped=False) as network:
        form(members)
        time.sleep(1)
        network.split([dee, eli])
        seats(3, [ana])
        time.sleep(1)
        network.split([eli])
        need("Dee has a seat again", lambda: eli.device not in dee.seated)
        seated = dee.seen("view")[-1].at
        network.split([dee, eli])
        time.sleep(20)
        views = ana.seen("view", seated) + dee.seen("view", seated)
        need("Eli stays out", lambda: all(eli.device not in v.data["devices"] for v in views), 0)
        frames = eli.frames(dee, seated + 1.2)
        demand(scene, "the removed member plays nothing", not frames, f"{frames} frames")


def revoked_among_guests(scene: Scene) -> None:
    """Max's card is revoked, and six guests do not vote. All talk on by multicast."""
    holder, thief, *guests = everybody = people(scene, "Ana Max Ben Cy Dee Eli Fay Gus")
    office = Office(scene)
    office.enrol([holder, thief])
    with Network(scene, everybody, []) as network:
        form(everybody)
        time.sleep(3)
        holder.command("notice", office.revoke(thief))
        need("Ana is warned", lambda: holder.last("overheard"))
        since = holder.seen("overheard")[0].at + 1.2
        time.sleep(4)
        rest = [holder, *guests]
        names = {peer.name for peer in everybody}
        sent = [it for it in network.datagrams if it.at > since and it.receiver not in names]
        pairs = [(one, other) for one in rest for other in rest if one != other]
        fewest = min(one.frames(other, since) for one, other in pairs)
        leaked = sum(thief.frames(speaker, since) for speaker in rest)
        warned = sum(bool(guest.last("overheard")) for guest in guests)
        figure = f"{leaked} frames leaked; {fewest} for the worst pair; {warned} guests warned"
        held = not leaked and fewest > 80 and warned == len(guests)
        demand(scene, "all are warned, and heard by all but him", held, figure)
        demand(scene, "they multicast", len(sent) > 200, f"{len(sent)} datagrams")


def minority_admits(scene: Scene) -> None:
    """A card holder comes to the small side of a split channel. Then that side restarts."""
    *members, newcomer = everybody = card_holders(scene, "Ana Ben Cy Dee Eli Fay")
    dee, _, _ = small = everybody[3:]
    with Network(scene, everybody, [], tapped=False) as network:
        introduce(everybody)
        for person in everybody:
            person.options.append("--no-discovery")
        for member in members:
            member.start("up")
        seats(5, members)
        time.sleep(1)
        network.split(small)
        need("the small side is cut off", lambda: dee.phase == "cut_off")
        newcomer.start("up")
        time.sleep(4)
        with dee.talking():
            time.sleep(3)
            frames = newcomer.frames(dee)
            for person in small:
                person.kill()
        for person in small:
            person.start("up")
        time.sleep(10)
        views = len(newcomer.seen("view"))
        text = "the newcomer has no seat, and hears nothing"
        demand(scene, text, not views and not frames, f"{views} views, and {frames} frames")


def old_disks_race(scene: Scene) -> None:
    """Two come back with disks on which they were the whole call, while six others go on."""
    office = Office(scene)
    everybody = office.people("member", 8)
    for listener in everybody[2:]:
        listener.audio = "none"
    with Air(scene, everybody, 0.03):
        tries = (is_left_in_the_past(office, everybody[:2], everybody[2:]) for _ in range(8))
        left = next((n for n, is_left in enumerate(tries, 1) if is_left), None)
        figure = f"one is left in the past at try {left}" if left else "in each of 8 tries"
        demand(scene, "both end up in the live call", not left, figure)


def is_left_in_the_past(office: Office, pair: list[Peer], rest: list[Peer]) -> bool:
    for person in pair + rest:
        office.wipe(person)
    for person in pair:
        person.start("join", CHANNEL)
    seats(2, pair)
    time.sleep(0.5)
    for person in pair:
        old = person.home.with_suffix(".old")
        shutil.copytree(person.home, old, ignore=shutil.ignore_patterns("run"))
    for person in rest:
        person.start("join", CHANNEL)
    seats(8, rest[:1])
    for person in pair:
        person.kill()
        shutil.rmtree(person.home)
        person.home.with_suffix(".old").rename(person.home)
    seats(6, rest[:1])
    for person in pair:
        person.start("up", disk="old")
    time.sleep(0.15)
    joins = [person.line("join", CHANNEL, "--add", "--json") for person in pair]
    commands = [subprocess.Popen(line, stdout=subprocess.DEVNULL) for line in joins]
    time.sleep(7)
    for command in commands:
        command.kill()
        command.wait()
    live = rest[0].device
    return not all(any(live in v.data["devices"] for v in p.seen("view")) for p in pair)
