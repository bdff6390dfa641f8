"""Stories on one LAN: multicast DNS, remembered and typed addresses, and IPv6."""

import re
import socket
import sys
import time
from collections.abc import Callable
from pathlib import Path

from peer import Peer
from probes import expect_paths, join
from scene import Scene, wait
from world import World, inside

FORGER = r"""
import socket, struct, time
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
out.bind(("10.1.0.2", 5353))
def record(name, kind, data):
    return name + struct.pack("!HHIH", kind, 1, 4500, len(data)) + data
pointer = record(b"\x07_muster\x04_udp\x05local\0", 12, b"\x01x\xc0\x0c")
for packet in range(600):
    names = (b"\x05%05d\xc0\x0c" % (packet * 40 + n) for n in range(40))
    texts = b"".join(record(name, 16, b"\x01a") for name in names)
    out.sendto(struct.pack("!6H", 0, 0x8400, 0, 1, 0, 40) + pointer + texts, ("224.0.0.251", 5353))
    time.sleep(0.005)
"""
"""Announces 24,000 records on the story's own switch."""


def stale_tickets(scene: Scene) -> None:
    """Every address on a ticket is out of date, and then every member that it names has gone."""
    world = World(scene)
    ana, ben, cy, di = (
        world.host(name, "lan", f"10.1.0.{n}/24")
        for n, name in enumerate(["Anastasia", "Benedict", "Cyprian", "Dionysia"], 1)
    )
    ticket, members = scene.found(ana, "--call", "North bridge"), [ana]
    scene.soon("discovery", "a peer announces itself", lambda: bool(instances(world, 0)))
    before = instances(world, 0)
    world.move(ana, "lan", "10.1.0.101/24")
    join(scene, "a stale ticket, by mDNS", ben, members, ticket)
    scene.claim("privacy", "a new network gets a new name", bool(instances(world, 0) - before))
    join(scene, "a stale ticket, two members", cy, members, ticket)
    ana.hang_up()
    members.remove(ana)
    scene.whole("progress", "the issuer leaves", members)
    join(scene, "a ticket whose members have all gone", di, members, ticket)

    said = b"".join(packet.frame for packet in world.multicast).lower()
    ids = [ben.last("view")["call"], *(peer.device for peer in scene.peers)]
    words = [*(peer.name for peer in scene.peers), "North", *(one[:8] for one in ids)]
    secrets = [word.lower().encode() for word in words] + [bytes.fromhex(one[:12]) for one in ids]
    secrets += [socket.gethostname().lower().encode() + b"\x05local"]
    told = [secret for secret in secrets if secret in said]
    scene.claim("privacy", "multicast names no person, device, host or call", not told, told)


def forged_announcements(scene: Scene) -> None:
    """The library keeps all that it is told, so a peer must begin its search again."""
    world = World(scene)
    ana, ben = (world.host(f"host{n}", "lan", f"10.1.0.{n}/24") for n in (1, 2))
    ticket = scene.found(ana)
    world.move(ana, "lan", "10.1.0.101/24")
    time.sleep(2)
    before = instances(world, 0)
    inside(ben.name, sys.executable, "-", given=FORGER)
    time.sleep(12)
    scene.claim("discovery", "a swollen search begins again", bool(instances(world, 0) - before))
    join(scene, "a stale ticket, after forged announcements", ben, [ana], ticket)


def instances(world: World, host: int) -> set[bytes]:
    """The names that a host's answers have held."""
    name = world.scene.peers[host].name
    frames = b"".join(packet.frame for packet in world.multicast if packet.sender == name)
    return set(re.findall(rb"\x10([0-9a-f]{16})", frames))


def asking_call(scene: Scene) -> None:
    """Where a ticket is not enough to get in, a stale one still leads to those who decide."""
    world = World(scene)
    ana, ben, cy = (world.host(f"host{n}", "lan", f"10.1.0.{n}/24") for n in range(1, 4))
    ticket = scene.found(ana, "--ask")
    world.move(ana, "lan", "10.1.0.101/24")
    ben.start("join", ticket)
    scene.soon("joins", "the joiner starts", lambda: bool(ben.last("started")))
    scene.vote("yes", ben, [ana])
    scene.whole("joins", "a stale ticket finds the member that it names", [ana, ben])
    ana.hang_up()
    scene.whole("progress", "the issuer leaves", [ben])
    cy.start("join", ticket)
    asked = lambda: ben.last("poll").get("device") == cy.device
    scene.soon("joins", "a member that it does not name is asked", asked)
    time.sleep(1)
    scene.claim("votes", "it is told nothing before the yes", not cy.last("view"))
    scene.vote("yes", cy, [ben])
    scene.whole("joins", "that member proves the call to it", [ben, cy])


def relatives(scene: Scene) -> None:
    """Two halves regroup apart, and meet again at addresses that neither has seen."""
    world = World(scene)
    members = scene.form([world.host(f"host{n}", "lan", f"10.1.0.{n}/24") for n in range(1, 5)])
    halves = members[:2], members[2:]
    scene.record.add("", "split", {"side": [peer.name for peer in halves[1]]})
    for n, peer in enumerate(members):
        world.move(peer, f"camp{n // 2}", f"10.{2 + n // 2}.0.{n + 1}/24")
    for half in halves:
        for peer in half:
            scene.soon("regroup", "a half regroups", regroups(scene, peer))
            time.sleep(1)
        scene.whole("regroup", "a half is a call", half)
    for n, peer in enumerate(halves[1], 3):
        world.plug(peer.name, "camp0", f"10.2.0.{n + 10}/24", card="eth1")
    scene.record.add("", "heal")
    scene.whole("regroup", "relatives find each other by mDNS", members)


def regroups(scene: Scene, peer: Peer) -> Callable[[], bool]:
    return lambda: peer.last("phase")["phase"] == "cut_off" and scene.regroup(peer) == 0


def enrol(scene: Scene, people: list[Peer], on_channel: list[Peer]) -> None:
    """Gives each a card of one organisation, and some of them the channel MED-1."""
    office = scene.peer("office")
    rows = [f"{peer.name},{peer.name.upper()},{'MED-1' * (peer in on_channel)}" for peer in people]
    roster, cards = scene.folder / "roster.csv", scene.folder / "cards"
    roster.write_text("\n".join(["name,callsign,channels", *rows]))
    office.command("org", "create", "Relief")
    office.command("org", "enrol", "--roster", str(roster), "--out", str(cards))
    for peer in people:
        peer.command("init", str(cards / f"{peer.name.upper()}.card"))


def organisation(scene: Scene) -> None:
    """Five who have never met start at once on a channel, and a sixth is rung. Nothing is typed."""
    *team, medic = people = gather(World(scene), 6)
    enrol(scene, people, team)
    for peer in team:
        peer.start("join", "MED-1")
    if scene.soon("joins", "one call within 10 s", lambda: all(len(p.seated) == 5 for p in team)):
        took = time.monotonic() - team[0].started_at
        scene.figure("five on a channel, from nothing, ms", round(took * 1000))
    scene.whole("joins", "they hear each other", team)

    medic.start("up")
    caller = team.pop()
    caller.kill()
    caller.start("ring", medic.name)
    if scene.soon("joins", "a ring finds its person", lambda: medic.command("answer").status == 0):
        took = time.monotonic() - caller.started_at
        scene.figure("a ring, until it is answered, ms", round(took * 1000))
    scene.soon("joins", "the two talk", lambda: medic.hears([caller], caller.started_at))


def introductions(scene: Scene) -> None:
    """There is no multicast, and all know one address: that of somebody on no channel of theirs."""
    world = World(scene)
    *team, medic, base = people = gather(world, 5)
    world.drop_multicast(*people)
    enrol(scene, people, team)
    base.start("up")
    medic.start("up", "--via", "10.1.0.5")

    def meet(text: str, *words: str) -> None:
        for peer in team:
            peer.start("join", "MED-1", *words)
        if scene.soon("joins", text, lambda: all(len(peer.seated) == 3 for peer in team)):
            scene.figure(f"{text}, ms", round((time.monotonic() - team[-1].started_at) * 1000))
        scene.whole("joins", "they hear each other", team)

    meet("three are introduced on a channel", "--via", "10.1.0.5")
    before = received(base)
    time.sleep(10)
    packets = received(base) - before
    scene.figure("datagrams to the introducer in 10 s of their talk", packets)
    scene.claim("privacy", "no audio passes the introducer", packets < 25, packets)

    for n, peer in enumerate(team, 101):
        peer.hang_up()
        wait(lambda: not peer.running, 5)  # noqa: B023 - it is called at once
        world.move(peer, "lan", f"10.1.0.{n}/24")
    meet("the same next day, at new addresses and with nothing typed")

    caller = team.pop()
    caller.kill()
    caller.start("ring", medic.name)
    if scene.soon("joins", "a ring is introduced", lambda: medic.command("answer").status == 0):
        took = time.monotonic() - caller.started_at
        scene.figure("an introduced ring, until it is answered, ms", round(took * 1000))
    scene.soon("joins", "the two talk", lambda: medic.hears([caller], caller.started_at))
    scene.claim("privacy", "the introducer was in no call", not base.last("view"))


def received(peer: Peer) -> int:
    """The IPv4 datagrams that have passed its host's filter."""
    assert peer.process
    rows = Path(f"/proc/{peer.process.pid}/net/snmp").read_text().split("\nUdp: ")
    return int(rows[2].split()[0])


def silence(scene: Scene) -> None:
    """A peer that is told not to, or that listens on loopback, sends no multicast."""
    world = World(scene)
    told, by_variable, local, loud = (
        world.host(f"host{n}", "lan", f"10.1.0.{n}/24", f"fe80::{n}/64") for n in range(1, 5)
    )
    by_variable.prefix = [*by_variable.prefix, "env", "MUSTER_NO_DISCOVERY=1"]
    local.listen = "127.0.0.1:0"
    scene.found(told, "--no-discovery")
    for peer in (by_variable, local, loud):
        scene.found(peer)
    time.sleep(2)
    for peer in (told, by_variable, local):
        peer.command("doctor")
    senders = {packet.sender for packet in world.multicast}
    scene.claim("discovery", "only the fourth is heard", senders == {loud.name}, senders)


def new_addresses(scene: Scene) -> None:
    """After a blackout, everybody is given another address."""
    world = World(scene)
    members = scene.form([world.host(f"host{n}", "lan", f"10.1.0.{n}/24") for n in range(1, 5)])
    call = members[0].last("view")["call"]
    for n, member in enumerate(members, 1):
        member.kill()
        world.move(member, "other", f"10.2.0.{n}/24")
    last = [member.start("join") for member in members][-1]
    if scene.whole("joins", "the call comes back on another network", members):
        back = next(entry.at for entry in last.events if entry.what == "view")
        scene.figure("back after the last has started, ms", round((back - last.started_at) * 1000))
    view = last.last("view")
    onward = {"call": call, "successor": view.get("call"), "origin": view.get("origin")}
    moves = [member.last("moved") for member in members]
    scene.claim("joins", "all go on from the same call", all(m == onward for m in moves), moves)


def mesh(scene: Scene) -> None:
    """The network drops multicast, so addresses are typed or remembered."""
    world = World(scene)
    ana, ben, cy, di = (world.host(f"host{n}", "lan", f"10.1.0.{n}/24") for n in range(1, 5))
    world.drop_multicast(ana, ben, cy, di)
    ticket, members = scene.found(ana), [ana]
    world.move(ana, "lan", "10.1.0.101/24")
    scene.soon("tickets", "a new one is printed", lambda: ana.last("ticket")["ticket"] != ticket, 3)

    ben.start("join", ticket)
    scene.exits("no path", "it is said within 10 s", ben, 12)
    advice = ben.last("error").get("message", "")
    scene.claim("no path", "with what to try", "--via" in advice and "doctor" in advice, advice)
    for words, status in (([ticket], 12), (["10.1.0.1"], 12), (["10.1.0.101"], 0)):
        reply = ben.command("doctor", "--no-sound", *words)
        held = reply.status == status and reply.seconds < 10
        scene.claim("doctor", "it tells whether a ticket or address answers", held, reply)

    join(scene, "a typed address with no port", ben, members, ticket, "--via", "10.1.0.101")
    cy.start("join", ticket)
    scene.soon("no path", "a waiting peer says so", lambda: bool(cy.last("refused")))
    cy.command("via", "10.1.0.2:7460")
    members.append(cy)
    scene.whole("joins", "an address typed to a running peer", members)
    join(scene, "the ticket printed after a move", di, members, ana.last("ticket")["ticket"])

    for member in members:
        member.hang_up()
        wait(lambda: not member.running, 5)  # noqa: B023 - it is called at once
    world.move(ana, "lan", "10.1.0.201/24")
    ticket = scene.found(ana, "--new")
    world.move(ana, "lan", "10.1.0.101/24")
    join(scene, "a remembered address", ben, [ana], ticket)


def ipv6(scene: Scene) -> None:
    """A LAN with no IPv4, and one with nothing but link-local addresses."""
    world = World(scene)
    for lan, prefix in (("routed", "2001:db8::"), ("bare", "fe80::")):
        ana, ben, cy, di = (world.host(f"{lan}{n}", lan, f"{prefix}{n}/64") for n in range(1, 5))
        # A second interface, so that a link-local address alone does not say where to send.
        for peer in (ana, ben, di):
            world.plug(peer.name, f"x-{peer.name}", "fe80::99/64", card="eth1")
        world.drop_multicast(ben, di)
        ticket, members = scene.found(ana), [ana]
        join(scene, f"IPv6, {lan}, by a ticket", ben, members, ticket)
        ticket = ana.ticket()
        scene.record.add("", "split", {"side": [ana.name]})
        world.move(ana, lan, f"{prefix}101/64")
        scene.record.add("", "heal")
        ben.hang_up()
        members.remove(ben)
        scene.whole("progress", "a member leaves", members)
        join(scene, f"IPv6, {lan}, by mDNS", cy, members, ticket)
        join(scene, f"IPv6, {lan}, by a typed address", di, members, ticket, f"--via={prefix}3")
        cy.start("join")
        scene.whole("progress", "a member restarts", members)
        expect_paths(scene, members, {})
        scene.close()


def mixed(scene: Scene) -> None:
    """One has only IPv4, one only IPv6, and one both."""
    world = World(scene)
    old = world.host("old", "lan", "10.1.0.1/24")
    both = world.host("both", "lan", "10.1.0.2/24", "2001:db8::2/64")
    new = world.host("new", "lan", "2001:db8::3/64")
    world.drop_multicast(old, both, new)
    members = scene.form([old, both])
    join(scene, "IPv6 into a call that is led over IPv4", new, members, both.ticket())
    expect_paths(scene, members, {(old, new): both})


def gather(world: World, count: int) -> list[Peer]:
    return [
        world.host(f"host{n}", "lan", f"10.1.0.{n}/24", f"fe80::{n}/64")
        for n in range(1, count + 1)
    ]


def crowd(scene: Scene) -> None:
    """Sixty idle peers on one LAN, among whom a stale ticket must find its call."""
    world = World(scene)
    ana, ben, *idle = gather(world, 62)
    for peer in idle:
        peer.start("up")
    ticket = scene.found(ana)
    world.move(ana, "lan", "10.1.0.201/24")
    time.sleep(3)
    since = time.monotonic()
    join(scene, "a stale ticket among 60 others", ben, [ana], ticket)
    sent = sum(len(packet.frame) for packet in world.multicast if packet.at > since)
    scene.figure("multicast on the LAN meanwhile, KB", sent // 1000)


def idle_crowd(scene: Scene) -> None:
    """What discovery costs sixty idle peers in their first ten minutes."""
    world = World(scene)
    quiet, *idle = gather(world, 61)
    for peer in [quiet, *idle]:
        peer.audio = "none"
        peer.start("up", *["--no-discovery"] * (peer is quiet))
    time.sleep(10)
    since, used = time.monotonic(), [peer.cpu_seconds() for peer in (quiet, idle[0])]
    time.sleep(600)
    minutes = [0] * 11
    for packet in (packet for packet in world.multicast if packet.at > since):
        minutes[int(packet.at - since) // 60] += len(packet.frame)
    scene.figure("multicast on the LAN in each minute, kbit/s", [n // 7_500 for n in minutes[:10]])
    for text, peer, before in zip(("without", "with"), (quiet, idle[0]), used):
        assert peer.process
        memory = Path(f"/proc/{peer.process.pid}/status").read_text().split("RssAnon:")[1]
        cpu = (peer.cpu_seconds() - before) / 6
        scene.figure(f"a peer {text} discovery", f"{cpu:.3f}% of a core, {memory.split()[0]} KB")
    shown = [check["message"] for check in idle[0].command("doctor", "--no-sound").events]
    held = any("59 of 59 on the LAN" in message for message in shown)
    scene.claim("discovery", "all are still shown, and answer", held, shown)
