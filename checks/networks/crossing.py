"""Stories that cross routers: NATs, and a change of network in mid-sentence."""

import time
from collections.abc import Callable

from peer import Peer
from probes import expect_paths, join
from scene import Scene
from world import Nat, World


class Internet(World):
    """A public switch, and NATs that each have a LAN behind them."""

    def public(self, name: str, n: int) -> Peer:
        return self.host(name, "public", f"198.51.100.{n}/24")

    def nat(self, n: int, kind: Nat) -> None:
        legs = {"public": f"198.51.100.{200 + n}/24", f"lan{n}": f"10.{n}.0.1/24"}
        self.router(f"nat{n}", legs, kind)

    def hidden(self, name: str, nat: int, n: int = 2) -> Peer:
        return self.host(name, f"lan{nat}", f"10.{nat}.0.{n}/24", gateway=f"10.{nat}.0.1")

    def roam(self, peer: Peer, nat: int, n: int = 2) -> None:
        self.move(peer, f"lan{nat}", f"10.{nat}.0.{n}/24", gateway=f"10.{nat}.0.1")

    def call(self, first: Nat, second: Nat) -> tuple[Peer, Peer, Peer]:
        """One in the open starts a call. One behind a NAT joins, and invites one behind another."""
        self.nat(1, first)
        self.nat(2, second)
        hub, ana, ben = self.public("hub", 1), self.hidden("ana", 1), self.hidden("ben", 2)
        members = [hub]
        join(self.scene, f"from behind a {first} NAT", ana, members, self.scene.found(hub))
        join(self.scene, f"{first} invites {second}", ben, members, ana.ticket())
        return hub, ana, ben


def cones(scene: Scene) -> None:
    """Two punch through, and then no longer need the member who helped."""
    hub, ana, ben = Internet(scene).call("cone", "cone")
    expect_paths(scene, [hub, ana, ben], {})
    hub.kill()
    scene.whole("NAT", "the two carry on without it", [ana, ben])


def symmetric(scene: Scene) -> None:
    hub, ana, ben = Internet(scene).call("symmetric", "symmetric")
    expect_paths(scene, [hub, ana, ben], {(ana, ben): hub})
    ben.start("join")
    scene.whole("NAT", "a relayed member restarts", [hub, ana, ben])
    scene.record.add("", "split", {"side": [ben.name]})
    hub.kill()
    cut_off = lambda: ana.last("phase")["phase"] == "cut_off"
    scene.soon("no path", "without the relay it is said within 10 s", cut_off)
    reply = ana.command("doctor", "--no-sound")
    scene.claim("doctor", "it fails while a member is out of touch", reply.status == 12, reply)


def hidden_leader(scene: Scene) -> None:
    """Most members share a NAT with no hairpin, and one of them leads."""
    world = Internet(scene)
    world.nat(1, "symmetric")
    world.nat(2, "cone")
    hub, far = world.public("hub", 1), world.hidden("far", 2)
    near = [world.hidden(f"near{n}", 1, n) for n in range(2, 7)]
    members = scene.form([hub, *near])
    expect_paths(scene, members, {})
    hub.start("join")
    scene.whole("NAT", "the only reachable member restarts", members)
    leader = hub.last("view")["leader"]
    scene.claim("NAT", "a hidden member now leads", leader != hub.name, leader)
    join(scene, "a ticket printed among five behind a NAT", far, members, near[-1].ticket())
    expect_paths(scene, members, {(far, peer): hub for peer in near})


def kept_open(scene: Scene) -> None:
    """NATs that forget in 3 s, and a call in which nobody speaks."""
    world = Internet(scene)
    for n in (1, 2):
        world.nat(n, "cone")
        for timer in ("udp_timeout", "udp_timeout_stream"):
            world.set(f"nat{n}", f"netfilter/nf_conntrack_{timer}", 3)
    hub, ana, ben = members = [
        world.public("hub", 1),
        world.hidden("ana", 1),
        world.hidden("ben", 2),
    ]
    for member in members:
        member.audio = "none"
    ticket = scene.found(hub)
    for member in (ana, ben):
        member.start("join", ticket)
    scene.soon("NAT", "a silent call forms", lambda: all(len(m.seated) == 3 for m in members))
    view = hub.last("view")
    time.sleep(10)
    scene.claim("NAT", "nobody is dropped in silence", hub.last("view") == view)
    expect_paths(scene, members, {})


def calling_out(scene: Scene) -> None:
    """A founder behind a NAT types the address of whoever has its ticket."""
    world = Internet(scene)
    for n in (1, 2, 3):
        world.nat(n, "cone" if n > 1 else "symmetric")
    ana, ben = world.hidden("ana", 1), world.public("ben", 1)
    ticket = scene.found(ana)
    scene.exits("no path", "the ticket alone leads nowhere", ben.start("join", ticket), 12)
    ana.command("via", "198.51.100.1")
    join(scene, "the founder types the joiner's address", ben, [ana], ticket)

    cy, di = world.hidden("cy", 2), world.hidden("di", 3)
    ticket = scene.found(cy, "--via", "198.51.100.203")
    join(scene, "two behind cones type each other's", di, [cy], ticket, "--via", "198.51.100.202")


def lose_little(scene: Scene, text: str, members: list[Peer], change: Callable[[], None]) -> None:
    """Claims that no listener has a long gap, though all talk through `change`."""
    since = scene.record.add("", "split", {"side": [members[-1].name]}).at
    change()
    took = scene.record.add("", "heal").at - since
    scene.whole("moves", f"{text}: the call goes on", members)
    time.sleep(2)
    judge_gaps(scene, text, members, since, took)


def judge_gaps(scene: Scene, text: str, members: list[Peer], since: float, took: float) -> None:
    heard = [e for m in members for e in m.events if e.what == "hearing" and e.at > since]
    gap = max(speaker["gap_ms"] for entry in heard for speaker in entry.data["speakers"])
    whole = all(speaker["recent"] for entry in heard for speaker in entry.data["speakers"])
    # While the change is being made, the host has no address that works.
    held = whole and gap <= min(500 + took * 1000, 999)
    scene.claim("moves", f"{text}: the change and 500 ms are lost at most", held, f"{gap} ms")
    scene.figure(f"{text}, ms", f"longest gap {gap}, of which the change itself {took * 1000:.0f}")


def moves(scene: Scene) -> None:
    """A member goes to another subnet, then the leader does, and then back to back."""
    world = World(scene)
    world.router("router", {f"lan{n}": f"10.{n}.0.1/24" for n in (1, 2, 3)})
    members = scene.form(
        [world.host(f"host{n}", "lan1", f"10.1.0.{n}/24", gateway="10.1.0.1") for n in range(2, 6)]
    )

    def go(text: str, n: int, lan: int) -> None:
        peer, gateway = members[n], f"10.{lan}.0.1"
        address = f"10.{lan}.0.{n + 2}/24"
        others = [member for member in members if member is not peer]
        move = lambda: world.move(peer, f"lan{lan}", address, gateway=gateway)
        lose_little(scene, text, [*others, peer], move)

    go("a member moves", 3, 2)
    go("the leader moves", 0, 3)
    guest = world.host("guest", "lan2", "10.2.0.9/24", gateway="10.2.0.1")
    world.drop_multicast(guest)
    join(scene, "the moved leader's ticket", guest, members, members[0].ticket())


def silent_listener(scene: Scene) -> None:
    """One who only listens is on no network for half a second, and then behind a NAT."""
    world = Internet(scene)
    world.nat(1, "symmetric")
    talker, listener = world.public("talker", 1), world.public("listener", 2)
    listener.audio = "none"
    ticket = scene.found(talker)
    listener.start("join", ticket)
    scene.soon("moves", "it listens", lambda: listener.hears([talker], listener.started_at))
    since = scene.record.add("", "split", {"side": [listener.name]}).at
    world.move(listener, "nowhere")
    time.sleep(0.35)
    world.roam(listener, 1)
    took = scene.record.add("", "heal").at - since
    scene.soon("moves", "it listens on", lambda: listener.hears([talker], since + 2))
    judge_gaps(scene, "a silent listener moves", [listener], since, took)


def moves_between_nats(scene: Scene) -> None:
    world = Internet(scene)
    hub, ana, ben = members = list(world.call("cone", "cone"))
    world.nat(3, "cone")
    world.nat(4, "symmetric")
    lose_little(scene, "to another cone", members, lambda: world.roam(ben, 3))
    expect_paths(scene, members, {})
    lose_little(scene, "to a symmetric NAT", members, lambda: world.roam(ben, 4))
    expect_paths(scene, members, {(ana, ben): hub})
    lose_little(scene, "to the other's LAN", members, lambda: world.roam(ben, 1, 3))
    expect_paths(scene, members, {})


def both_move(scene: Scene) -> None:
    """Two go to a new LAN together, so that neither has the other's address."""
    world = World(scene)
    pair = scene.form([world.host(f"host{n}", "lan", f"10.1.0.{n}/24") for n in (1, 2)])

    def go(switch: str, address: str) -> None:
        for n, peer in enumerate(pair, 1):
            world.move(peer, switch, address % n)

    lose_little(scene, "both move", pair, lambda: go("second", "10.2.0.%d/24"))
    lose_little(scene, "both move to IPv6", pair, lambda: go("third", "fe80::%d/64"))
