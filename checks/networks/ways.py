"""Stories in which a device's way out fails, or moves, while its old address stays."""

import math
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager

from crossing import Internet
from finding import enrol
from hazards import remarks
from line import Line
from network import ip
from peer import Peer
from probes import paths
from scene import PROGRESS_S, Scene, wait
from world import World, inside

HAIL = b"muster?"
POINTER = rb"\x00\x0c\x00\x01(\x00\x00..)\x00"
"""A record of multicast DNS that names a peer, with the seconds for which it may be kept."""
UPLINKS = (2, 3)
"""The NATs that Ben has a cable to."""
FAULTS = {
    "dead": "drop",
    "mute": 'iifname "eth1" drop',
    "deaf": 'iifname "eth0" drop',
    "narrow": "meta length > 640 drop",
    # As a router that forwards before its NAT has started: what it sees then never passes again.
    "starting": 'iifname "eth1" update @seen { udp sport } drop',
    "started": 'iifname "eth1" udp sport @seen drop',
    "no_udp": "meta l4proto udp drop",
    # A connection's first bytes must begin a TLS handshake.
    "only_tls": """meta l4proto udp drop; iifname "eth1" tcp dport != 443 drop
        iifname "eth1" tcp flags psh ct mark 0 @ih,0,16 != 0x1603 drop
        iifname "eth1" tcp flags psh ct mark set 1""",
    "first_packets": "meta l4proto udp ct packets > 12 drop",
    "none": "",
}
"""What can be wrong with a router."""
FAULT_TABLE = """
table inet fault {
    set seen { type inet_service; flags dynamic; }
    chain forward { type filter hook forward priority -1; }
}
flush chain inet fault forward
table inet fault { chain forward { %s; }; }
"""


class Outpost(World):
    """Ana and Cy are behind one NAT, and Ben can have a cable to two others. A post is in the open."""

    def __init__(
        self,
        scene: Scene,
        version: int,
        is_seated: bool = False,
        carries: bool = True,
        faults: dict[int, str] | None = None,
        lag_s: float = 0,
    ) -> None:
        """With a lag, Ben's first NAT is at the end of a `line`."""
        super().__init__(scene, tapped=False)
        self.version, self.carries = version, carries
        self.post = self.host("post", "hosting", self.address(9, 2), gateway=self.ip(9, 1))
        self.router("internet", {"public": self.address(0, 1), "hosting": self.address(9, 1)})
        for nat in (1, *UPLINKS):
            outside = "far" if lag_s and nat == 2 else "public"
            legs = {outside: self.address(0, 200 + nat), f"lan{nat}": self.address(nat, 1)}
            self.router(f"nat{nat}", legs, "symmetric")
            self.route_to_post(nat)
        if lag_s:
            self.line = Line(("public", "far"), lag_s, scene.random)
        for nat, name in (faults or {}).items():
            self.fault(nat, name)
        for n, router in enumerate(("internet", "nat1", "nat2", "nat3") * (version == 6), 1):
            # A router finds its neighbours from such an address.
            ip(router, [f"addr add fe80::{n}/64 dev eth{card} nodad" for card in (0, 1)])
        ana, cy = (
            self.host(name, "lan1", self.address(1, n), gateway=self.ip(1, 1))
            for n, name in ((2, "ana"), (3, "cy"))
        )
        self.ben = self.host("ben", "lan2", self.address(2, 2))
        self.set("ben", "ipv4/conf/all/rp_filter", 2)
        self.metrics: dict[int, int] = {}
        self.route(2, 600)
        self.team = [ana, cy, self.ben, *([self.post] if is_seated else [])]
        enrol(scene, [self.post, ana, cy, self.ben], self.team)
        self.start_post()
        for peer in (ana, cy, self.ben):
            peer.start("join", "MED-1", "--via", self.ip(9, 2))
            scene.soon("joins", "it starts", lambda: bool(peer.last("started")))  # noqa: B023 - called at once
        scene.whole("joins", "two sites share one call", self.team)

    def ip(self, lan: int, host: int) -> str:
        """LAN 0 is the public one."""
        if self.version == 6:
            return f"2001:db8:{lan}::{host}"
        return f"10.{lan}.0.{host}" if lan else f"198.51.100.{host}"

    def address(self, lan: int, host: int) -> str:
        return f"{self.ip(lan, host)}/{64 if self.version == 6 else 24}"

    def start_post(self) -> None:
        words = ["join", "MED-1"] if self.post in self.team else ["up"]
        self.post.start(*words, *["--carry"] * self.carries)

    def route_to_post(self, nat: int) -> None:
        ip(f"nat{nat}", [f"route replace default via {self.ip(0, 1)}"])

    def plug_in(self, metric: int) -> None:
        """Gives Ben his second cable."""
        self.plug("ben", "lan3", self.address(3, 2), card="eth1")
        self.route(3, metric)

    def route(self, nat: int, metric: int) -> None:
        """Gives Ben's default route through that NAT a new metric. The lowest is taken."""
        route = f"default via {self.ip(nat, 1)} metric"
        old, self.metrics[nat] = self.metrics.get(nat), metric
        ip("ben", [f"route add {route} {metric}", *([f"route del {route} {old}"] if old else [])])

    def fault(self, nat: int, name: str) -> None:
        inside(f"nat{nat}", "nft", "-f", "-", given=FAULT_TABLE % FAULTS[name])

    def restart_router(self, nat: int) -> None:
        self.fault(nat, "starting")
        time.sleep(1.5)
        self.fault(nat, "started")


@contextmanager
def comes_back(
    scene: Scene, text: str, away: Peer, team: list[Peer], within_s: float = math.inf
) -> Iterator[None]:
    """Claims that all hear all again after the change in the block, and notes how soon."""
    may_part(scene, away)
    yield
    since = time.monotonic()
    if scene.whole("ways", text, team):
        pairs = [(away, other) for other in team if other is not away]
        pairs += [(other, away) for _, other in pairs]
        silences = [silence(listener, speaker, since) for listener, speaker in pairs]
        scene.figure(f"{text}, ms", round(1000 * max(silences)))
        if within_s < math.inf:
            scene.claim("ways", f"{text} within {within_s} s", max(silences) <= within_s, silences)
    scene.record.add("", "heal")


def may_part(scene: Scene, peer: Peer) -> None:
    """Tells the judges that it may be cut off until the next heal, or in part, or one way only."""
    split = {"side": [peer.name], "within_s": 2 * PROGRESS_S, "one_way": True}
    scene.record.add("", "split", split)


def silence(listener: Peer, speaker: Peer, since: float) -> float:
    """For how long after `since` frames were missing, going by the reports of each second."""
    back = last = since
    for entry in listener.seen("hearing", since):
        heard = [it for it in entry.data["speakers"] if it["device"] == speaker.device]
        if (frames := sum(it["recent"] for it in heard)) < 45 or entry.at > last + 1.2:
            back = max(back, entry.at - frames / 50)
        last = entry.at
    return back - since


def way_out(scene: Scene, version: int) -> None:
    world = Outpost(scene, version)
    ben, team = world.ben, world.team
    with comes_back(scene, f"IPv{version}: a phone replaces a dead uplink", ben, team):
        world.fault(2, "dead")
        world.plug_in(metric=100)
    # As when a VPN comes up, the old way goes on bringing packets.
    with comes_back(scene, f"IPv{version}: only the route moves", ben, team):
        world.fault(2, "none")
        world.route(2, 50)
    with comes_back(scene, f"IPv{version}: the uplink that has the route fails", ben, team):
        world.fault(2, "mute")
    with comes_back(scene, f"IPv{version}: the first returns, and the second dies", ben, team):
        world.fault(2, "none")
        world.fault(3, "dead")


def way_out_ipv4(scene: Scene) -> None:
    """Ben has two uplinks, which fail by turns. Neither takes packets from the other's address."""
    way_out(scene, 4)


def way_out_ipv6(scene: Scene) -> None:
    way_out(scene, 6)


def dead_flow(scene: Scene) -> None:
    """After a restart Ben's only router passes nothing from the ports that he has used."""
    world = Outpost(scene, 4, is_seated=True)
    # Or TCP would mend it first.
    world.filter("nat2", "forward", "meta l4proto tcp drop")
    for text in ("a new port gets through", "and another after that one"):
        with comes_back(scene, text, world.ben, world.team):
            world.restart_router(2)
    told = remarks(world.ben, "way")
    scene.claim("doctor", "it names the port", any("by port" in it for it in told), told)


def dead_uplink(scene: Scene) -> None:
    """The site of the majority loses its uplink. Its call goes on, and `doctor` must not pass that."""
    world = Outpost(scene, 4)
    ana, cy, ben = world.team
    doctor = ("doctor", "--no-sound", "--no-discovery")
    reply = ana.command(*doctor)
    scene.claim("doctor", "it passes a sound uplink", reply.status == 0, reply)
    may_part(scene, ben)
    world.fault(1, "dead")
    scene.whole("ways", "the site goes on alone", [ana, cy])
    cy.kill()
    for peer in (ana, cy):
        reply = peer.command(*doctor)
        failed = [it["check"] for it in reply.events if it.get("grade") == "failed"]
        is_told = reply.status == 12 and failed[:1] == ["carriers"]
        scene.claim("doctor", "it fails a dead uplink, with or without a peer", is_told, reply)


def base_loses_its_uplink(scene: Scene) -> None:
    """The carrier is on Ana's and Cy's LAN, and goes on answering them."""
    world = Internet(scene, tapped=False)
    world.router("base", {"public": "198.51.100.1/24", "lan": "10.1.0.1/24"})
    post, ana, cy = (
        world.host(name, "lan", f"10.1.0.{n}/24", gateway="10.1.0.1")
        for n, name in enumerate(("post", "ana", "cy"), 2)
    )
    ben = world.host("ben", "public", "198.51.100.2/24", gateway="198.51.100.1")
    enrol(scene, [post, ana, cy, ben], team := [ana, cy, ben])
    post.start("up", "--carry")
    for peer in team:
        peer.start("join", "MED-1", "--via", "10.1.0.2")
    scene.whole("joins", "two sites share one call", team)

    def uplink(peer: Peer) -> tuple[int, list[str]]:
        reply = peer.command("doctor", "--no-sound", "--no-discovery")
        return reply.status, [it["grade"] for it in reply.events if it.get("check") == "uplink"]

    for peer in (ana, post):
        scene.claim("doctor", "it passes a sound uplink", uplink(peer) == (0, ["ok"]), peer.name)
    may_part(scene, ben)
    world.filter("base", "forward", "drop")
    scene.whole("ways", "the base goes on alone", [ana, cy])
    for peer, limit in ((ana, 0), (post, 30)):
        fails = lambda: uplink(peer) == (12, ["failed"])  # noqa: B023 - called at once
        scene.soon("doctor", f"it fails a dead uplink at {peer.name}", fails, limit)


def post_gains_a_route(scene: Scene, world: Outpost) -> None:
    """A phone takes the default route of the one in the open, whom the rest know by its old address."""
    route = f"default via {world.ip(9, 1)}"
    ip("post", [f"route del {route}", f"route add {route} metric 600"])
    may_part(scene, world.post)
    with comes_back(scene, "the post answers by the old way", world.ben, world.team):
        local = ["fe80::9/64"] * (world.version == 6)
        world.plug("post", "lan3", world.address(3, 9), *local, card="eth1")
        ip("post", [f"route add default via {world.ip(3, 1)} metric 100"])


def carrier_gains_a_route(scene: Scene) -> None:
    post_gains_a_route(scene, Outpost(scene, 4))


def hub_gains_a_route(scene: Scene) -> None:
    post_gains_a_route(scene, Outpost(scene, 6, is_seated=True, carries=False))


def teammate_is_no_carrier(scene: Scene) -> None:
    """Ana was once given the address of one who only introduces. He has gone home, and she restarts."""
    world = World(scene, tapped=False)
    ana, cy = (world.host(name, "lan", f"10.1.0.{n}/24") for n, name in ((1, "ana"), (2, "cy")))
    enrol(scene, [ana, cy], [])
    cy.start("up")
    ana.start("up", "--via", "10.1.0.2")
    book = ana.home / "neighbours"
    scene.soon("ways", "she remembers him", lambda: book.exists() and "via " in book.read_text())
    cy.kill()
    ana.start("up")
    time.sleep(7)
    reply = ana.command("doctor", "--no-sound", "--no-discovery")
    is_quiet = reply.status == 0 and "carriers" not in reply.out
    scene.claim("doctor", "no carrier is missed where none has been", is_quiet, reply)


def route_taken(scene: Scene) -> None:
    """Two share a Wi-Fi, and a VPN takes Ana's route to it. Then a firewall leaves only link-local."""
    world = World(scene, tapped=False)
    team = ana, ben = [
        world.host(name, "lan", f"192.168.1.{n}/24") for n, name in enumerate(("ana", "ben"), 1)
    ]
    enrol(scene, team, team)
    world.plug("ana", "nowhere", "100.64.0.5/32", card="vpn0")
    # She leads, so it is Ben who asks, and she goes on hearing him.
    ana.start("join", "MED-1", "--open")
    scene.soon("joins", "she opens the channel", lambda: bool(ana.seated))
    ben.start("join", "MED-1")
    scene.whole("joins", "two share a call", team)
    with comes_back(scene, "a VPN takes the route to the LAN", ana, team):
        ip("ana", ["route add 192.168.1.0/24 dev vpn0 table 52", "rule add pref 5270 lookup 52"])
    told = remarks(ana, "way")
    scene.claim("doctor", "it names the interface", any("by eth0" in it for it in told), told)
    for n, peer in enumerate(team, 1):
        ip(peer.name, [f"addr add fe80::{n}/64 dev eth0 nodad"])
    scene.whole("addresses", "both gain a link-local address", team)
    with comes_back(scene, "only link-local passes", ana, team):
        world.filter("ana", "output", "meta nfproto ipv4 udp dport != 5353 drop")


def carrier_at_the_base(scene: Scene) -> None:
    """The carrier's port is forwarded. Its router turns Cy's packets back to that, and not Ana's."""
    world = Internet(scene, tapped=False)
    for nat in (1, 2):
        world.nat(nat, "symmetric")
    post, ana, cy = (world.hidden(name, 1, n) for n, name in enumerate(("post", "ana", "cy"), 2))
    ben = world.hidden("ben", 2)
    forwarding = """
        table inet router {
            chain in { type nat hook prerouting priority -100;
                ip saddr != 10.1.0.3 ip daddr 198.51.100.201 udp dport 7460 dnat ip to 10.1.0.2; }
            chain out { iifname "eth1" oifname "eth1" masquerade; }
        }
        insert rule inet router forward ct status dnat accept
    """
    inside("nat1", "nft", "-f", "-", given=forwarding)
    # Or Cy would relay for Ana.
    world.filter("ana", "input", "ip saddr 10.1.0.4 drop")
    enrol(scene, [post, ana, cy, ben], team := [ana, cy, ben])
    post.start("up", "--carry")
    for peer in (ana, ben):
        peer.start("join", "MED-1", "--via", "198.51.100.201")
    scene.whole("NAT", "one on the carrier's LAN is carried", [ana, ben])
    cy.start("join", "MED-1", "--via", "198.51.100.201")
    scene.whole("NAT", "so is one who knows it by two addresses", team)
    carriers = {paths(cy)["ben"]["carrier"] for _ in range(3)}
    scene.claim("paths", "that one keeps to one of them", len(carriers) == 1, carriers)

    doctor = ("doctor", "--no-sound", "--via", "198.51.100.201")
    reply = ana.command(*doctor)
    scene.claim("doctor", "it passes her, though that address is silent", reply.status == 0, reply)


def thrift(scene: Scene) -> None:
    """Counts the hails of one who is in a call, and who is then out of range."""
    world = Internet(scene)
    world.nat(1, "cone")
    hub, ben = world.public("hub", 1), world.hidden("ben", 1)
    team = scene.form([hub, *(world.public(f"host{n}", n) for n in range(2, 5)), ben])
    world.keeps_datagrams = True
    lives = {
        int.from_bytes(life)
        for packet in world.multicast
        for life in re.findall(POINTER, packet.frame, re.DOTALL)
    }
    scene.claim("discovery", "nobody is kept for over two minutes", 0 < max(lives) <= 120, lives)

    def count(seconds: float) -> tuple[float, float]:
        """Hails a second, and packets of any kind."""
        since = time.monotonic()
        time.sleep(seconds)
        sent = [it for it in world.datagrams if it.sender == "ben" and it.at > since]
        hails, span = sum(HAIL in it.frame for it in sent), time.monotonic() - since
        return hails / span, len(sent) / span

    # On a busy machine a member can really be silent for a while.
    quiet = wait(lambda: count(2)[0] == 0, 10)
    scene.claim("ways", "nothing is tried while all is well", quiet)
    with comes_back(scene, "back in range", ben, team):
        world.filter("nat1", "forward", "drop")
        time.sleep(2)
        rate, packets = count(5)
        scene.claim("ways", "few hails leave one who is out of range", 0 < rate <= 2, rate)
        scene.figure("hails a second, out of range", f"{rate:.1f} of {packets:.0f} packets")
        inside("nat1", "nft", "delete table inet filter", given="")
    is_home = lambda: all(paths(it)["ben"]["address"] == "198.51.100.201:7460" for it in team[:2])
    scene.soon("ways", "it is at its own port after an outage", is_home)
