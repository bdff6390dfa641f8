"""Faults in random order among three sites behind NATs, who share a channel through two carriers."""

import time
from collections.abc import Callable

from carrying import VIA
from channels import leader
from crossing import Internet
from finding import enrol
from network import ip
from notes import alert_stands, raise_alert, settle, writing
from peer import Peer
from scene import Scene
from world import inside

SITES = {1: 5, 2: 4, 3: 2}
"""How many are behind each NAT."""
UPLINK = "tc qdisc add dev eth0 root tbf rate 2mbit burst 3000 latency 300ms"


class Valley(Internet):
    """One talks at each site."""

    def __init__(self, scene: Scene) -> None:
        super().__init__(scene, tapped=False)
        for nat in SITES:
            self.nat(nat, "symmetric")
            inside(f"nat{nat}", *UPLINK.split(), given="")
        self.bases = [self.public(f"base{n}", n) for n in (1, 2)]
        self.sites = {
            nat: [self.hidden(f"site{nat}x{n}", nat, 2 + n) for n in range(size)]
            for nat, size in SITES.items()
        }
        self.team = [peer for site in self.sites.values() for peer in site]
        self.talkers = [site[-1] for site in self.sites.values()]
        enrol(scene, self.bases + self.team, self.team)
        for base in self.bases:
            base.start("up", "--carry")
        for peer in self.team:
            peer.audio = "synthetic" if peer in self.talkers else "none"
            peer.start("join", "MED-1", *VIA)

    def whole(self, text: str, members: list[Peer] | None = None) -> bool:
        members = members or self.team
        talkers = [talker for talker in self.talkers if talker in members]
        return self.scene.whole("progress", text, members, talkers)

    def outage(self, nat: int, seconds: float, address: int) -> None:
        """A NAT that loses its address forgets its mappings too."""
        ip(f"nat{nat}", ["addr flush dev eth0"])
        time.sleep(seconds)
        ip(f"nat{nat}", [f"addr add 198.51.100.{address}/24 dev eth0"])


def router_restarts(valley: Valley) -> None:
    nat = valley.scene.random.choice(list(SITES))
    valley.scene.record.add("", "split", {"side": [peer.name for peer in valley.sites[nat]]})
    valley.outage(nat, valley.scene.random.uniform(3, 6), 200 + nat)
    valley.scene.record.add("", "heal")


def new_public_address(valley: Valley) -> None:
    nat = valley.scene.random.choice(list(SITES))
    valley.outage(nat, 0, 100 + nat)


def site_restarts(valley: Valley) -> None:
    for peer in valley.sites[valley.scene.random.choice((2, 3))]:
        peer.start("join", "MED-1")


def carriers_take_turns(valley: Valley) -> None:
    for base in valley.scene.random.sample(valley.bases, 2):
        base.kill()
        time.sleep(3)
        base.start("up", "--carry")
        time.sleep(8)


def leader_dies(valley: Valley) -> None:
    victim = leader(valley.team)
    victim.kill()
    valley.whole("the rest go on", [peer for peer in valley.team if peer is not victim])
    victim.start("join", "MED-1")


def blackout(valley: Valley) -> None:
    for peer in valley.bases + valley.team:
        peer.kill()
    for peer in valley.scene.random.sample(valley.bases + valley.team, 2 + len(valley.team)):
        peer.start(*(("up", "--carry") if peer in valley.bases else ("join", "MED-1")))


FAULTS: list[Callable[[Valley], None]] = [
    router_restarts,
    new_public_address,
    site_restarts,
    carriers_take_turns,
    leader_dies,
    blackout,
]


def carried_rounds(scene: Scene) -> None:
    """Eleven meet each fault, with an alert and texts."""
    valley = Valley(scene)
    valley.whole("three sites share one call")
    with writing(scene, valley.team):
        for fault in scene.random.sample(FAULTS, len(FAULTS)):
            scene.record.add("", "round", {"name": fault.__name__})
            author = scene.random.choice(valley.team)
            raise_alert(scene, author)
            fault(valley)
            ended = time.monotonic()
            if not valley.whole(f"everybody is in one call after `{fault.__name__}`"):
                return
            scene.figure(f"whole after `{fault.__name__}`, s", round(time.monotonic() - ended, 1))
            alert_stands(scene, author, valley.team)
    settle(scene)
