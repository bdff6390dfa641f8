"""Stories of standing channels. The peers find each other by multicast DNS alone."""

import os
import shutil
import time

from history import History
from network import Network
from office import CHANNEL, Office, on_channel
from peer import Peer
from scene import TOLD_S, Scene, wait
from wire import check_wire

TOPIC = "channels"


def morning(scene: Scene) -> None:
    """Everybody loses power. Five others start at once, and then the first five drift back."""
    office = Office(scene)
    evening, day = office.people("evening", 5), office.people("morning", 5)
    (outsider,) = office.enrol([scene.peer("outsider")], channels="LOGISTICS")
    (foreigner,) = Office(scene, "abroad").people("foreigner", 1)
    with Network(scene, [*evening, *day, outsider, foreigner], []) as network:
        on_channel(scene, "five who start at once are one call", evening)
        for person in evening:
            person.kill()
        on_channel(scene, "so are five others next morning", day)
        seconds = seconds_to_one_call(scene, day, day[0].started_at)
        scene.claim(TOPIC, "that takes under 10 s", seconds < 10, seconds)
        scene.figure("five who start at once are in one view after, s", seconds)

        scene.exits(TOPIC, "a channel that is not on the card", outsider.start("join", CHANNEL), 18)
        foreigner.start("join", CHANNEL)
        # Two of five can never thaw the evening's call. With the last three it could come back.
        members = list(day)
        for text, returning in (("two", evening[:2]), ("the rest", evening[2:])):
            members += [person.start("join", CHANNEL) for person in returning]
            for person in returning:
                come_back(scene, person)
            scene.whole(TOPIC, f"{text} with last night's call saved enter today's", members)
        scene.claim(TOPIC, "another organisation's MED-1 is apart", not foreigner.seated)
        check_wire(scene, list(network.datagrams))


def come_back(scene: Scene, person: Peer) -> None:
    """Somebody with a saved call meets another that has a quorum: a seat, or word and one act."""
    if not wait(lambda: bool(person.seated), person.started_at + TOLD_S - time.monotonic()):
        scene.told(person)
        scene.regroup(person)


def halves(scene: Scene) -> None:
    """Four split two and two, both halves regroup and gain a member, and the link heals."""
    office = Office(scene)
    near, far = office.people("near-side", 3), office.people("far-side", 3)
    with Network(scene, near, far) as network:
        on_channel(scene, "four who start at once are one call", near[:2] + far[:2])
        network.split()
        time.sleep(3)
        for first, second, newcomer in (near, far):
            scene.regroup(first)
            time.sleep(1)
            scene.regroup(second)
            scene.whole(TOPIC, "each half can regroup", [first, second])
            newcomer.start("join", CHANNEL)
            scene.whole(TOPIC, "each half gains a member", [first, second, newcomer])
        meet(scene, network, "one call of six, with nobody typing", near + far)
        check_wire(scene, list(network.datagrams))


def two_calls(scene: Scene) -> None:
    """Two calls of one channel grow up apart. As they meet, a leader dies and the link flaps."""
    office = Office(scene)
    near, far = office.people("near-side", 5), office.people("far-side", 4)
    with Network(scene, near, far) as network:
        network.split()
        for side in (near, far):
            on_channel(scene, "each side opens its own call", side)
        victim = leader(scene.random.choice([near, far]))
        for _ in range(2):
            network.heal()
            time.sleep(scene.random.uniform(0.2, 1.5))
            victim.kill()
            network.split()
            time.sleep(scene.random.uniform(0.2, 1.5))
        victim.start("join", CHANNEL)
        meet(scene, network, "two calls of a channel become one", near + far)
        statuses = [person.command("regroup", CHANNEL).status for person in near + far]
        scene.claim("regroup", "`regroup` is refused after a merge", set(statuses) == {3}, statuses)
        check_wire(scene, list(network.datagrams))


def dead_through_a_merge(scene: Scene) -> None:
    """One of each of two calls dies just before they meet, and restarts once they are one."""
    office = Office(scene)
    near, far = office.people("near-side", 4), office.people("far-side", 4)
    with Network(scene, near, far, tapped=False) as network:
        network.split()
        for side in (near, far):
            on_channel(scene, "each side opens its own call", side)
        for victim in (near[0], far[0]):
            victim.kill()
        meet(scene, network, "two calls of a channel become one", near[1:] + far[1:])
        for victim in (near[0], far[0]):
            victim.start("join", CHANNEL)
        scene.whole(TOPIC, "whoever was away through a merge follows unaided", near + far)


def long_silences(scene: Scene) -> None:
    """A press, a cut and a death each come after 6 s in which nobody has talked."""
    talker, walker, *rest = people = Office(scene).people("medic", 5)
    with Network(scene, people, [], tapped=False) as network:
        for person in people:
            person.start("up")
        scene.soon("progress", "a call forms", lambda: all(len(p.seated) == 5 for p in people))
        time.sleep(6)
        with talker.talking():
            time.sleep(2)
        time.sleep(6)
        frames = [person.frames(talker) for person in (walker, *rest)]
        scene.claim(TOPIC, "a press after a silence is heard whole", min(frames) >= 95, frames)
        network.split([walker])
        scene.soon(TOPIC, "a cut is told in a silence", lambda: walker.phase == "cut_off", 2)
        time.sleep(6)
        network.heal()
        scene.soon("progress", "a dropped member returns", lambda: len(talker.seated) == 5)
        time.sleep(6)
        victim = leader(people)
        victim.kill()
        left = [person for person in people if person is not victim]
        text = "a dead leader is dropped in a silence"
        scene.soon(TOPIC, text, lambda: all(len(person.seated) == 4 for person in left), 3)


def rough_night(scene: Scene) -> None:
    """Three of eight at a time are killed, wiped, rolled back or paused, during a split or not."""
    office = Office(scene)
    near, far = office.people("near-side", 5), office.people("far-side", 3)
    people = near + far
    with Network(scene, near, far) as network:
        on_channel(scene, "eight who start at once are one call", people)
        for person in people:
            back_up(scene, person)
        for parted in (False, True, False, True, True):
            if parted:
                network.split()
                time.sleep(scene.random.uniform(0, 3))
            victims = scene.random.sample(people, 3)
            faults = scene.random.sample(["intact", "wiped", "old", "sleep"], 3)
            for victim, fault in zip(victims, faults):
                victim.stop() if fault == "sleep" else victim.kill()
            for victim, fault in zip(victims, faults):
                time.sleep(scene.random.uniform(0, 1.5))
                revive(office, victim, fault)
            if parted:
                time.sleep(scene.random.uniform(0, 3))
                network.heal()
            scene.whole(TOPIC, "a channel is one call again after three faults", people)
        check_wire(scene, list(network.datagrams))


def back_up(scene: Scene, person: Peer) -> None:
    person.stop()
    copy = scene.folder / f"{person.name}.old"
    shutil.copytree(person.home, copy, ignore=shutil.ignore_patterns("run"))
    scene.record.add(person.name, "backed_up")
    person.cont()


def revive(office: Office, victim: Peer, fault: str) -> None:
    if fault == "sleep":
        victim.cont()
        return
    spoil(office, victim, fault)
    victim.start("join", CHANNEL, disk=fault)


def spoil(office: Office, victim: Peer, fault: str) -> None:
    """Gives a dead peer an empty disk, or the one that was backed up, or leaves it as it is."""
    if fault == "wiped":
        office.wipe(victim)
    elif fault == "old":
        shutil.rmtree(victim.home)
        shutil.copytree(office.scene.folder / f"{victim.name}.old", victim.home)
        # A power loss must find the old disk, and not half of it.
        for path in victim.home.rglob("*"):
            if path.is_file():
                with path.open() as file:
                    os.fsync(file)


def meet(scene: Scene, network: Network, text: str, people: list[Peer]) -> None:
    healed = time.monotonic()
    network.heal()
    if scene.whole(TOPIC, text, people):
        scene.figure("from the heal to one view, s", seconds_to_one_call(scene, people, healed))


def seconds_to_one_call(scene: Scene, people: list[Peer], since: float) -> float:
    history = History(list(scene.record.entries))
    return round(max(history.all("view", person.name)[-1].at for person in people) - since, 2)


def leader(people: list[Peer]) -> Peer:
    return next(person for person in people if person.name == people[0].last("view")["leader"])
