"""Stories of networks that misbehave: dead neighbours, several addresses, and narrow paths."""

import subprocess
import time

from crossing import Internet
from finding import enrol, gather
from network import ip
from peer import Peer
from probes import join, paths
from scene import Scene
from world import World

SMALL_BUFFERS = r"""
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int fd, int level, int name, const void *value, socklen_t length) {
    int usual = 212992, sending = level == SOL_SOCKET && name == SO_SNDBUF;
    return syscall(SYS_setsockopt, fd, level, name, sending ? &usual : value, length);
}
"""
"""Gives a peer the send buffer that most systems grant. A namespace cannot set that limit."""


def remarks(peer: Peer, check: str, *words: str) -> list[str]:
    """What `doctor` has to remark under one heading."""
    events = peer.command("doctor", "--no-sound", "--no-discovery", *words).events
    return [e["message"] for e in events if e.get("check") == check and e["grade"] != "ok"]


def dead_neighbours(scene: Scene) -> None:
    """Twelve of fifteen fall off one subnet, and the kernel keeps their packets for ARP."""
    world, library = World(scene), scene.folder / "buffers.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
    subprocess.run(compiler, input=SMALL_BUFFERS, text=True, check=True)
    members = gather(world, 15)
    near, far = members[:3], members[3:]
    for peer in near:
        peer.prefix = [*peer.prefix, "env", f"LD_PRELOAD={library}"]
    scene.form(members)
    scene.record.add("", "split", {"side": [peer.name for peer in near]})
    for peer in far:
        peer.kill()
        ip(peer.name, ["link delete eth0"])
    for peer in near:
        ip(peer.name, ["neigh flush dev eth0"])
    since = time.monotonic()
    time.sleep(10)
    names = {peer.name for peer in near}
    reports = [e for peer in near for e in peer.events if e.what == "hearing" and e.at > since + 1]
    frames = sum(s["recent"] for e in reports for s in e.data["speakers"] if s["name"] in names)
    share = frames / len(reports)
    scene.claim("sending", "the three hear 95% of each other", share > 95, f"{share:.0f}%")
    scene.figure("frames heard among the three, %", round(share))

    world.filter(near[0].name, "output", "ip daddr 10.1.0.2 drop")
    time.sleep(0.5)
    told = remarks(near[0], "sending")
    scene.claim("doctor", "it counts what is refused", any("10.1.0.2:" in m for m in told), told)


def second_address(scene: Scene) -> None:
    """Joiners behind NATs can reach only the founder's second address, of each version."""
    world = Internet(scene)
    base = world.host("base", "public", "198.51.100.1/24", "198.51.100.2/24")
    world.nat(1, "cone")
    world.filter("nat1", "forward", "ip daddr 198.51.100.1 drop")
    members = [base]
    ticket = scene.found(base)
    join(scene, "by a host's second address", world.hidden("ana", 1), members, ticket)

    # The kernel prefers the newest IPv6 address, which the joiner's firewall has not sent to.
    world.plug("base", "six", "2001:db8::1/64", card="eth1")
    ben = world.host("ben", "six", "2001:db8::9/64")
    world.drop_multicast(ben)
    world.filter("ben", "input", "meta l4proto udp ip6 saddr != 2001:db8::1 drop")
    join(scene, "by IPv6 behind a firewall", ben, members, ticket, "--via=2001:db8::1")
    ip("base", ["addr add 2001:db8::8/64 dev eth1 nodad"])
    time.sleep(2)
    scene.whole("addresses", "the founder gains an address", members)


def many_interfaces(scene: Scene) -> None:
    """A founder has six interfaces, some with several addresses. Its ticket works on each."""
    world = World(scene)
    base = world.host("base", "lan0", *(f"10.0.0.{n}/24" for n in range(1, 6)), "2001:db8::1/64")
    for n, card in enumerate(["eth1", "wlan0", "wwan0", "wg0", "br-lan"], 1):
        world.plug("base", f"lan{n}", f"10.{n}.0.1/24", card=card)
    for n in range(3):
        world.plug("base", f"inside{n}", f"172.{17 + n}.0.1/16", card=f"docker{n}")
    ticket, members = scene.found(base, "--no-discovery"), [base]
    for n in reversed(range(6)):
        guest = world.host(f"guest{n}", f"lan{n}", f"10.{n}.0.9/24")
        join(scene, f"by interface {n}", guest, members, ticket, "--no-discovery")


def narrow_path(scene: Scene) -> None:
    """A tunnel drops packets over 576 bytes, and says nothing."""
    world = World(scene)
    world.router("tunnel", {"lan": "10.1.0.254/24", "beyond": "10.2.0.254/24"})
    world.filter("tunnel", "forward", "meta length > 576 drop")
    members = scene.form(
        [world.host(f"host{n}", "lan", f"10.1.0.{n}/24", gateway="10.1.0.254") for n in range(1, 9)]
    )
    ben, ticket = (
        world.host("ben", "beyond", "10.2.0.2/24", gateway="10.2.0.254"),
        members[0].ticket(),
    )
    told = remarks(ben, "size", ticket), remarks(members[1], "size", "10.1.0.1")
    scene.claim(
        "doctor", "it finds the narrow path, and no other", bool(told[0] and not told[1]), told
    )
    join(scene, "through a narrow tunnel", ben, members, ticket)
    for _ in range(2):
        members.pop(1).hang_up()
        scene.whole("progress", "the key changes through it", members)
    narrow = [name for name, path in paths(members[0]).items() if path["narrow"]]
    scene.claim("doctor", "only the one beyond it gets slices", narrow == [ben.name], narrow)


def into_range(scene: Scene) -> None:
    """Two teams of one channel work apart for a minute. Then their radios come into range."""
    world = World(scene)
    people = [world.host(f"host{n}", f"camp{n % 2}", f"10.1.0.{n}/24") for n in range(1, 5)]
    enrol(scene, people, on_channel=people)
    for peer in people:
        peer.start("join", "MED-1")
    scene.soon("joins", "each team has a call", lambda: all(len(p.seated) == 2 for p in people))
    # By now the library's next query is a minute away. No host sees the switches being joined.
    time.sleep(max(0, people[0].started_at + 66 - time.monotonic()))
    meet(scene, people)


def out_of_crowds(scene: Scene) -> None:
    """Two teams each walk out of a camp of 40, whose records they still hold, and into range."""
    world = World(scene)
    hosts = [world.host(f"host{n}", f"camp{n % 2}", f"10.1.0.{n}/24") for n in range(1, 81)]
    people, crowds = hosts[:4], hosts[4:]
    enrol(scene, people, on_channel=people)
    for peer in crowds:
        peer.audio = "none"
        peer.start("up")
    for peer in people:
        peer.start("join", "MED-1")
    scene.soon("joins", "each team has a call", lambda: all(len(p.seated) == 2 for p in people))
    # Everybody has had one turn to announce itself. The library queries at 31 s, and then at 63.
    time.sleep(max(0, people[-1].started_at + 25 - time.monotonic()))
    gone = {peer.name for peer in crowds}
    ip(None, [f"link set {port} nomaster" for port, name in world.ports.items() if name in gone])
    time.sleep(max(0, people[-1].started_at + 33 - time.monotonic()))
    meet(scene, people)


def meet(scene: Scene, people: list[Peer]) -> None:
    cable = ["link add name left type veth peer name right"]
    ip(None, [*cable, "link set left master camp0 up", "link set right master camp1 up"])
    since = time.monotonic()
    met = lambda: all(len(peer.seated) == 4 for peer in people)
    if scene.soon("discovery", "they are one call within 30 s", met, 30):
        scene.figure("two teams meet, s", round(time.monotonic() - since, 1))
    scene.whole("joins", "they hear each other", people)
