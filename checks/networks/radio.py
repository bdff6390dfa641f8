"""Stories of multicast: where the socket sends it, and how many packets a call of 30 takes."""

import subprocess
import threading
import time
from collections import Counter

from network import ip
from peer import Peer
from scene import Scene, Skipped, wait
from world import World

MEMBERS = 30
SILENT = 150
ONE_TALKER = 300
"""Packets a second, for the whole call."""
SETTLE, COUNT = 4, 10
"""Seconds."""
MEDIA, CONTROL, MULTICAST = 0x80, 0x81, 0x85
"""The first bytes of datagrams."""
GROUPS = 40
"""Twice as many as the kernel lets one socket join."""


class Caller:
    """The `multicast` example, which says its name to each group ten times a second."""

    def __init__(self, scene: Scene, host: Peer, name: str, listen: str, *more: str) -> None:
        program = scene.muster.parents[1] / "debug/examples/multicast"
        if not program.is_file():
            raise Skipped("it needs the examples, which `cargo test --no-run` builds")
        self.lines: list[str] = []
        line = [*host.prefix, str(program), name, listen, str(GROUPS), *more]
        said = subprocess.Popen(line, stdout=subprocess.PIPE, text=True).stdout
        threading.Thread(target=self.lines.extend, args=[said], daemon=True).start()

    def hears(self) -> dict[str, str]:
        """Who is heard in every group over a second, and from where. Twice is not as good."""
        start = len(self.lines)
        time.sleep(1)
        counts = Counter(tuple(line.split()) for line in self.lines[start:])
        groups = Counter((name, at, count > 14) for (at, name, _), count in counts.items())
        heard = {name: "" for name, _, _ in groups}
        for (name, at, twice), count in groups.items():
            heard[name] += at if count == GROUPS and not twice else "in part, or twice"
        return heard


def groups(scene: Scene) -> None:
    """The socket's multicast, on a switch that snoops, as interfaces come and go."""
    world = World(scene)
    world.snoop("lan")
    both = world.host("both", "lan", "10.1.0.1/24", "fe80::1/64", "2001:db8::1/64")
    four = world.host("four", "lan", "10.1.0.2/24")
    six = world.host("six", "lan", "fe80::3/64", "2001:db8::3/64")
    bare = world.host("bare", "lan", "fe80::4/64")
    quiet = world.host("quiet", "lan", "10.1.0.5/24", "fe80::5/64")
    far = world.host("far", "other", "10.2.0.6/24")
    ana, ben = Caller(scene, both, "ana", "[::]:7460"), Caller(scene, four, "ben", "0.0.0.0:7460")
    cy, di = Caller(scene, six, "cy", "[::]:7460"), Caller(scene, far, "di", "[::]:7460")
    Caller(scene, bare, "ed", "[::]:7460")
    Caller(scene, four, "flo", "10.1.0.2:7470")
    off = Caller(scene, quiet, "off", "[::]:7460", "off")
    local = Caller(scene, quiet, "local", "127.0.0.1:7470")
    lan = {"ben": "10.1.0.2:7460", "flo": "10.1.0.2:7470"}
    lan |= {"cy": "[2001:db8::3]:7460", "ed": "[fe80::4]:7460"}

    def expect(text: str, caller: Caller, wanted: dict[str, str]) -> None:
        held = wait(lambda: caller.hears() == wanted, 5)
        scene.claim("multicast", text, held, "" if held else caller.hears())

    # Memberships that were not renewed would have lapsed.
    time.sleep(5)
    expect("both versions come in, from ordinary addresses", ana, lan)
    expect("so does a peer on the same host", ben, {"ana": "10.1.0.1:7460", "flo": lan["flo"]})
    expect("a host with both versions sends only one", cy, {"ed": lan["ed"]})
    expect("with discovery off there is none", off, {})
    expect("on loopback there is none", local, {})
    before = world.packets("quiet")
    time.sleep(1)
    sent, got = (now - then for now, then in zip(world.packets("quiet"), before))
    # One caller's datagrams are ten a second for each group. The switch floods reports of joins.
    scene.claim("multicast", "those two send none", sent < GROUPS, sent)
    scene.claim("multicast", "the switch spares who has not joined", got < 5 * GROUPS, got)
    scene.claim("multicast", "it cannot cross a router", world.hop_limits == {1}, world.hop_limits)

    world.plug("both", "other", "10.2.0.1/24", card="eth1")
    expect("a new interface hears", ana, lan | {"di": "10.2.0.6:7460"})
    expect("a new interface sends", di, {"ana": "10.2.0.1:7460"})
    world.move(both, "lan", "fe80::7/64")
    expect("a host that loses IPv4 sends by IPv6", cy, {"ana": "[fe80::7]:7460", "ed": lan["ed"]})
    ip("both", ["link delete eth1"])
    expect("and hears on", ana, {"cy": lan["cy"], "ed": lan["ed"]})


def sites(scene: Scene) -> None:
    """Two sites behind one router: their labels, what crosses, and how voice is marked."""
    world = World(scene)
    world.router("router", {f"lan{n}": f"10.{n}.0.1/24" for n in (1, 2)})
    hosts = [
        world.host(f"{site}{n}", f"lan{lan}", f"10.{lan}.0.{n}/24", gateway=f"10.{lan}.0.1")
        for n in range(2, 7)
        for lan, site in ((1, "north"), (2, "south"))
    ]
    talker, *rest = hosts
    for peer in rest:
        peer.audio = "none"
    talker.audio = "synthetic"
    ticket = scene.found(talker)
    for peer in rest:
        peer.start("join", ticket)
    scene.soon("progress", "all are in", lambda: all(len(it.seated) == 10 for it in hosts), 30)
    # A host looks for its router again within ten seconds.
    time.sleep(12)
    world.keeps_datagrams = True
    time.sleep(SETTLE)
    world.keeps_datagrams = False

    labels: dict[str, set[bytes]] = {"north": set(), "south": set()}
    marks: dict[str, set[int]] = {"voice": set(), "control": set()}
    crossed = 0
    for _, sender, frame in world.datagrams:
        dscp, datagram = frame[15] >> 2, frame[42:]
        if sender != "router" and datagram[0] == MULTICAST:
            labels[sender[:5]].add(datagram[3:5])
            marks["voice" if datagram[5] & 1 else "control"].add(dscp)
        elif datagram[0] in (MEDIA, CONTROL):
            marks["voice" if datagram[0] == MEDIA else "control"].add(dscp)
            crossed += sender == talker.name and datagram[0] == MEDIA and frame[31] == 2
    named = all(len(site) == 1 and min(site)[0] < 0x80 for site in labels.values())
    apart = labels["north"] != labels["south"]
    scene.claim("sites", "each has one label, from its router", named and apart, labels)
    scene.claim("sites", "a talk crosses once", 0 < crossed <= 50 * SETTLE, crossed)
    scene.claim("sites", "only voice is marked", marks == {"voice": {46}, "control": {0}}, marks)


def count_packets(scene: Scene, world: World, address: str, talking: int = ONE_TALKER) -> None:
    """Counts all that the hosts send, ARP and discovery included, as the switch's ports do."""
    members = [world.host(f"host{n}", "lan", address % n) for n in range(1, MEMBERS + 1)]
    if talking != ONE_TALKER:
        world.drop_multicast(*members)
    founder, *rest, talker = members
    for peer in (founder, *rest):
        peer.audio = "none"
    talker.audio = "synthetic"
    ticket = scene.found(founder)
    for peer in (*rest, talker):
        peer.start("join", ticket)

    def formed() -> bool:
        return all(len(peer.seated) == MEMBERS for peer in members)

    def sent() -> int:
        return sum(world.packets(peer.name)[0] for peer in members)

    def measure(text: str, limit: int) -> None:
        scene.soon("progress", "all are in", formed, 30)
        time.sleep(SETTLE)
        since, before = time.monotonic(), sent()
        time.sleep(COUNT)
        rate = round((sent() - before) / (time.monotonic() - since))
        scene.figure(f"{text}, packets a second", rate)
        scene.claim("airtime", f"{text}: {limit} at most", rate <= limit and formed(), rate)

    measure("one talker", talking)
    for peer in (founder, *rest):
        reports = [entry.data for entry in peer.events if entry.what == "hearing"][-COUNT:]
        frames = sum(one["recent"] for report in reports for one in report["speakers"])
        scene.claim("airtime", "97% of the talker is heard", frames >= 0.97 * COUNT * 50, frames)
    talker.audio = "none"
    talker.start("join")
    measure("silent", SILENT)


def airtime_ipv4(scene: Scene) -> None:
    count_packets(scene, World(scene, tapped=False), "10.1.0.%d/24")


def airtime_ipv6(scene: Scene) -> None:
    count_packets(scene, World(scene, tapped=False), "fe80::%d/64")


def airtime_snooping(scene: Scene) -> None:
    world = World(scene, tapped=False)
    world.snoop("lan", every=20)
    count_packets(scene, world, "10.1.0.%d/24")


def airtime_no_multicast(scene: Scene) -> None:
    """The talker may take a packet a frame for each listener."""
    count_packets(scene, World(scene, tapped=False), "10.1.0.%d/24", 50 * (MEMBERS - 1) + SILENT)
