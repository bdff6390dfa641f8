"""The brief's three failures at their own size, with everybody talking."""

import os
import time

from channels import leader
from network import Network
from office import CHANNEL, Office
from peer import Peer
from scene import Scene


class Crowd:
    """A call on a switch. A channel has multicast, and a call by ticket has none."""

    def __init__(self, scene: Scene, size: int, guests: int, is_channel: bool) -> None:
        self.scene = scene
        self.is_channel = is_channel
        self.members = [scene.peer(f"member{n}") for n in range(size)]
        self.guests = [scene.peer(f"guest{n}") for n in range(guests)]
        if is_channel:
            Office(scene).enrol(self.members + self.guests)
        self.network = Network(scene, self.members + self.guests, [], tapped=False)

    def gather(self) -> None:
        first, *rest = self.members
        if self.is_channel:
            first.start("join", CHANNEL, "--open")
            self.scene.soon("channels", "`--open` opens a channel", lambda: bool(first.seated))
        else:
            self.network.drop_multicast()
            self.scene.found(first)
        way_in = self.way_in(first)
        for member in rest:
            member.start("join", way_in)
            time.sleep(0.1)
        self.scene.whole("progress", "a large call forms", self.members)

    def way_in(self, sponsor: Peer) -> str:
        return CHANNEL if self.is_channel else sponsor.ticket()


def storm(scene: Scene, is_channel: bool) -> None:
    """Eight join fifty within 3 s. Then three times the leader dies while one more joins."""
    crowd = Crowd(scene, 50, 11, is_channel)
    members = crowd.members
    with crowd.network:
        crowd.gather()
        way_in = crowd.way_in(members[0])
        for _ in range(8):
            members.append(crowd.guests.pop().start("join", way_in))
            time.sleep(scene.random.uniform(0.2, 0.375))
        scene.whole("progress", "eight join a call of fifty", members)
        while crowd.guests:
            victim = leader(members)
            members.remove(victim)
            guest = crowd.guests.pop().start("join", crowd.way_in(members[0]))
            members.append(guest)
            scene.soon("commands", "a peer starts", lambda: bool(members[-1].events))
            time.sleep(scene.random.uniform(0, 0.06))
            victim.kill()
            scene.whole("progress", "a rekey outlives its leader", members)


def split(scene: Scene, is_channel: bool) -> None:
    """Sixty split 33 from 27, with the leader among the 27. Each side has a join and a leave."""
    crowd = Crowd(scene, 60, 2, is_channel)
    welcome, waiting = crowd.guests
    with crowd.network as network:
        crowd.gather()
        first = leader(crowd.members)
        others = scene.random.sample([m for m in crowd.members if m is not first], 59)
        large, small = others[:33], [first, *others[33:]]
        network.split([*small, waiting])
        scene.whole("minority", "the majority drops the rest and goes on", large)
        welcome.start("join", crowd.way_in(large[0]))
        scene.told(waiting.start("join", crowd.way_in(small[0])))
        leavers = large.pop(), small.pop()
        for leaver in leavers:
            leaver.hang_up()
        scene.whole("minority", "the majority admits a newcomer", [*large, welcome])
        for leaver, how in zip(leavers, ("left", "left_unrecorded")):
            scene.exits("commands", "Ctrl-C ends a peer within 3 s", leaver, 0, limit=3.5)
            ended = leaver.last("ended").get("how")
            scene.claim("minority", "only the majority records a leave", ended == how, ended)
        before = cores_used([*large, *small])
        network.heal()
        after = cores_used([*large, *small])
        cores = f"{before:.1f} and {after:.1f}, of {len(os.sched_getaffinity(0))}"
        scene.figure("cores in use just before and just after the heal", cores)
        scene.whole("minority", "the sides merge unaided", [*large, *small, welcome, waiting])


def cores_used(peers: list[Peer]) -> float:
    """Over the next 1.5 s. Near the number of cores, a gap measures the machine too."""
    began, before = time.monotonic(), sum(peer.cpu_seconds() for peer in peers)
    time.sleep(1.5)
    return (sum(peer.cpu_seconds() for peer in peers) - before) / (time.monotonic() - began)


def storm_of_50(scene: Scene) -> None:
    storm(scene, is_channel=False)


def storm_of_50_on_a_channel(scene: Scene) -> None:
    storm(scene, is_channel=True)


def split_33_27(scene: Scene) -> None:
    split(scene, is_channel=False)


def split_33_27_on_a_channel(scene: Scene) -> None:
    split(scene, is_channel=True)
