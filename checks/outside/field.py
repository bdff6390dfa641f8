"""Stories of a call that is spread over sites, and of a camp that only two members reach."""

import time
from collections.abc import Callable

from air import Air, is_multicast
from channels import leader
from network import ip
from notes import alert_stands, raise_alert, settle, writing
from peer import Peer
from scene import Scene, wait

SITES = (8, 6, 4)
BACKHAUL_KBIT = 2000
QUEUE_S = 0.5


class Field(Air):
    """Each site has a router, and a thin link out that no multicast crosses. One at each talks."""

    def __init__(self, scene: Scene, visitors: int = 4) -> None:
        self.sites = [
            [scene.peer(f"site{at}x{n}") for n in range(size)] for at, size in enumerate(SITES)
        ]
        self.members = [member for site in self.sites for member in site]
        self.talkers = [site[-1] for site in self.sites]
        self.visitors = [scene.peer(f"visitor{n}") for n in range(visitors)]
        self.place = {member: at for at, site in enumerate(self.sites) for member in site}
        self.place |= {visitor: n % len(SITES) for n, visitor in enumerate(self.visitors)}
        self.free_at = [0.0] * len(SITES)
        for peer in self.place.keys() - self.talkers:
            peer.audio = "none"
        super().__init__(scene, list(self.place), scene.random.uniform(0.02, 0.05), 0.01)

    def whole(self, text: str, members: list[Peer] | None = None) -> bool:
        members = members or self.members
        talkers = [talker for talker in self.talkers if talker in members]
        return self.scene.whole("progress", text, members, talkers)

    def open(self) -> None:
        ticket = self.scene.found(self.members[0])
        for member in self.members[1:]:
            member.start("join", ticket)
        self.whole("a call forms")

    def _build(self) -> None:
        super()._build()
        for namespace, peer in zip(self.namespaces, self.hosts.values()):
            router = f"neigh add 10.0.0.254 lladdr 02:00:00:01:{self.place[peer]:02x}:fe dev eth0"
            ip(namespace, [router, "route add default via 10.0.0.254"])

    def _delay(self, sender: Peer, receiver: Peer, packet: bytes) -> float:
        site, now = self.place[sender], time.monotonic()
        if site == self.place[receiver]:
            return 0.002
        if is_multicast(packet) or self.free_at[site] > now + QUEUE_S:
            return -1
        self.free_at[site] = max(self.free_at[site], now) + len(packet) / (125 * BACKHAUL_KBIT)
        return self.free_at[site] - now + self.delay_s


def dish_blocked(field: Field) -> None:
    """For too short a time to lose the seats, and then for too long."""
    for seconds in (1, 4):
        field.split(field.scene.random.choice(field.sites))
        time.sleep(seconds)
        field.heal()
        field.whole("a site returns")


def site_restarts(field: Field) -> None:
    for member in field.scene.random.choice(field.sites[1:]):
        member.start("join")


def leaders_site_goes(field: Field) -> None:
    """Visitors come to each site as it goes."""
    gone = field.sites[field.place[leader(field.members)]]
    sponsor = next(member for member in field.members if member not in gone)
    ticket = sponsor.ticket()
    for visitor in field.visitors:
        visitor.start("join", ticket)
    time.sleep(field.scene.random.uniform(0, 0.3))
    field.split([peer for peer, at in field.place.items() if at == field.place[gone[0]]])
    time.sleep(4)
    field.heal()
    field.whole("a heal lets in whoever was waiting", field.members + field.visitors)
    for visitor in field.visitors:
        visitor.hang_up()
    wait(lambda: not any(visitor.running for visitor in field.visitors), 4)


def listeners_die(field: Field) -> None:
    """Those who bring a talk to their site are among them."""
    silent = [member for member in field.members if member not in field.talkers]
    victims = field.scene.random.sample(silent, 6)
    for victim in victims:
        victim.kill()
        time.sleep(field.scene.random.uniform(0, 0.6))
    time.sleep(1)
    for victim in victims:
        victim.start("join")


def behind_two_bridges(field: Field) -> None:
    """The last site reaches only two of the rest. One of those dies, and then a hidden one."""
    hidden, bridges = set(field.sites[-1]), field.scene.random.sample(field.sites[0][:-1], 2)
    everything, view = field.passes, field.members[0].last("view")
    field.passes = lambda sender, receiver, _: (
        (sender in hidden) == (receiver in hidden) or sender in bridges or receiver in bridges
    )
    time.sleep(4)
    field.whole("two bridges carry a site")
    kept = all(member.last("view")["devices"] == view["devices"] for member in field.members)
    field.scene.claim("progress", "nobody in reach is dropped", kept)
    for victim in (bridges[0], field.sites[-1][0]):
        victim.kill()
        field.whole("the rest go on", [m for m in field.members if m is not victim])
        victim.start("join")
        field.whole("it returns over a bridge")
    field.passes = everything


FAULTS: list[Callable[[Field], None]] = [
    dish_blocked,
    site_restarts,
    leaders_site_goes,
    listeners_die,
    behind_two_bridges,
]


def three_sites(scene: Scene) -> None:
    """Eighteen at three sites meet each fault, in random order, with an alert and texts."""
    field = Field(scene)
    with field:
        field.open()
        with writing(scene, field.members):
            for fault in scene.random.sample(FAULTS, len(FAULTS)):
                scene.record.add("", "round", {"name": fault.__name__})
                author = scene.random.choice(field.members)
                raise_alert(scene, author)
                fault(field)
                if not field.whole(f"everybody is in one call after `{fault.__name__}`"):
                    return
                alert_stands(scene, author, field.members)
        settle(scene)
