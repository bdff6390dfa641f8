"""Stories in which a network lets no UDP out, so that a carrier is reached over TCP."""

import contextlib
import socket
import ssl
import time

from crossing import judge_gaps
from hazards import remarks
from network import ip, within
from notes import alert_stands, raise_alert
from peer import Peer
from scene import Scene
from ways import Outpost, comes_back

DOCTOR = ("doctor", "--no-sound", "--no-discovery")


def connections(peer: Peer) -> int:
    """How many TCP connections its host has or is making."""
    assert peer.process
    tables = (f"/proc/{peer.process.pid}/net/{name}" for name in ("tcp", "tcp6"))
    with contextlib.ExitStack() as files:
        rows = [row.split() for table in tables for row in files.enter_context(open(table))]
    return sum(row[3] in ("01", "02") for row in rows)


def blocked_in_a_call(scene: Scene, version: int, fault: str) -> Outpost:
    """Ben's router starts to drop UDP, and later passes it again."""
    world = Outpost(scene, version, is_seated=version == 6)
    ben, team = world.ben, world.team
    scene.soon("TCP", "none is used while UDP works", lambda: not connections(world.post))
    with comes_back(scene, f"IPv{version}: on the air over TCP", ben, team, within_s=5):
        world.fault(2, fault)
    reply = ben.command(*DOCTOR)
    told = [it["message"] for it in reply.events if it.get("check") == "way"]
    is_told = reply.status == 0 and any("over TCP" in it for it in told)
    scene.claim("doctor", "it passes, and names TCP", is_told, reply)
    since = time.monotonic()
    world.fault(2, "none")
    if scene.soon("TCP", "it returns to UDP", lambda: not connections(ben)):
        scene.figure(f"IPv{version}: back on UDP, ms", round(1000 * (time.monotonic() - since)))
    time.sleep(1.5)
    judge_gaps(scene, "the return to UDP", team, since, 0)
    return world


def blocked_ipv4(scene: Scene) -> None:
    """Then a firewall passes the start of each flow, as those do that look for protocols they know."""
    world = blocked_in_a_call(scene, 4, "no_udp")
    with comes_back(scene, "only the first packets pass", world.ben, world.team, within_s=5):
        world.fault(2, "first_packets")
        # With its address the router forgets the flows that it has not counted.
        ip("nat2", ["addr flush dev eth0", f"addr add {world.address(0, 202)} dev eth0"])
        world.route_to_post(2)


def blocked_ipv6(scene: Scene) -> None:
    blocked_in_a_call(scene, 6, "only_tls")


def shelters(scene: Scene) -> None:
    """Both sites have only TLS on port 443 from the start, and strangers pester the carrier."""
    world = Outpost(scene, 4, faults={1: "only_tls", 2: "only_tls"})
    ana, cy, ben = team = world.team
    since, strangers = time.monotonic(), pester(scene, world)
    raise_alert(scene, ben)
    alert_stands(scene, ben, team)
    time.sleep(2)
    judge_gaps(scene, "a call over TCP beside strangers", team, since, 0)
    are_gone = lambda: connections(world.post) == len(team)
    scene.soon("TCP", "the carrier keeps only its clients", are_gone, 12)
    for stranger in strangers:
        stranger.close()

    scene.expel(cy, [ben, ana])
    scene.exits("votes", "a vote crosses, and the expelled is told", cy, 15)
    scene.whole("votes", "the rest go on", team := [ana, ben])
    with comes_back(scene, "the carrier restarts", ben, team, within_s=5):
        world.start_post()
    with comes_back(scene, "a phone takes the carrier's route", ben, team, within_s=5):
        route = f"default via {world.ip(9, 1)}"
        ip("post", [f"route add {route} metric 600", f"route del {route} metric 0"])
        world.plug("post", "lan3", world.address(3, 9), card="eth1")
        ip("post", [f"route add default via {world.ip(3, 1)} metric 100"])

    for peer in team:
        peer.hang_up()
        scene.exits("progress", "it hangs up", peer, 0)
    reply = ben.command(*DOCTOR, world.ip(9, 2))
    is_told = reply.status == 0 and "only over TCP" in reply.out
    scene.claim("doctor", "with no peer it finds TCP too", is_told, reply)
    ana.start("up")
    scene.soon("TCP", "one in no call is listed", lambda: bool(remarks(ana, "way")))
    ben.start("ring", ana.name)
    scene.soon("TCP", "a ring crosses", lambda: ana.command("answer").status == 0)
    scene.soon("TCP", "the two talk", lambda: ana.hears([ben], ben.started_at))


def pester(scene: Scene, world: Outpost) -> list[socket.socket]:
    """Connections that say nothing, stop in mid-handshake, or send noise with TLS and without."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE

    def connect() -> list[socket.socket]:
        return [socket.create_connection((world.ip(9, 2), 443), 5) for _ in range(200)]

    strangers = within("internet", connect)
    for n, stranger in enumerate(strangers):
        with contextlib.suppress(OSError):
            if n % 4 == 1:
                stranger.send(b"\x16\x03\x01\x20\x00\x01")
            elif n % 4 == 2:
                stranger.send(scene.random.randbytes(5_000))
            elif n % 4 == 3:
                strangers[n] = tls.wrap_socket(stranger)
                strangers[n].send(scene.random.randbytes(5_000))
    return strangers


def lossy_tcp(scene: Scene) -> None:
    """Measures what loss between Ben and the carrier does to UDP and to TCP. A round trip takes 60 ms."""
    world = Outpost(scene, 4, lag_s=0.03)
    ana, _, ben = world.team
    scene.record.add("", "turmoil")
    for way, fault in (("UDP", "none"), ("TCP", "no_udp")):
        with comes_back(scene, f"on the air over {way}", ben, world.team, within_s=5):
            world.fault(2, fault)
        for loss in (0, 0.01, 0.03, 0.1):
            world.line.loss, since = loss, time.monotonic() + 1
            time.sleep(16)
            heard = ana.heard(ben, since) + ben.heard(ana, since)
            seconds = len(ana.seen("hearing", since) + ben.seen("hearing", since))
            share = sum(it["recent"] for it in heard) / 50 / seconds
            gaps = sorted(it["gap_ms"] for it in heard)
            told = f"{share:.1%} of frames, gap {gaps[len(gaps) // 2]} ms in the median second"
            scene.figure(f"{way}, {loss:.0%} lost each way", f"{told}, {gaps[-1]} ms at most")
        world.line.loss = 0
        with comes_back(scene, f"{way}, after a stall of 1.5 s", ben, world.team, within_s=5):
            world.line.loss, since = 1, time.monotonic()
            time.sleep(1.5)
            world.line.loss = 0
        most = max(it["recent"] for it in ana.heard(ben, since) + ben.heard(ana, since))
        scene.claim("TCP", "what was said in a stall is not played after it", most <= 75, most)
