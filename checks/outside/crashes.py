"""Stories in which processes and disks fail."""

import shutil
import threading
import time
from functools import partial

from air import Air
from peer import Peer
from scene import Scene, Skipped, wait

FAULTS = ["intact", "old", "damaged", "cut short", "forgetful", "quick", "stall", "sleep"]


def churn(scene: Scene) -> None:
    """Visitors come and go in a call of ten, while each fault hits the leader and another."""
    members = scene.call(10)
    ticket = members[0].ticket()
    for member in members:
        snapshot(member)
    done = threading.Event()
    visitors = [
        threading.Thread(target=visit, args=(scene, n, members, done, scene.random.random()))
        for n in range(3)
    ]
    for visitor in visitors:
        visitor.start()
    try:
        plan = [(fault, hits_leader) for fault in FAULTS for hits_leader in (True, False)]
        scene.random.shuffle(plan)
        for fault, hits_leader in plan:
            leader = max((m.last("view") for m in members), key=lambda v: v["number"])["leader"]
            victims = [member for member in members if (member.name == leader) == hits_leader]
            victim = scene.random.choice(victims or members)
            hit(scene, victim, fault, ticket, members)
            back_on_the_air(scene, victim, fault, members)
    finally:
        done.set()
        for visitor in visitors:
            visitor.join()
    scene.whole("progress", "after the churn all are in one view and hear each other", members)


def visit(
    scene: Scene, lane: int, members: list[Peer], done: threading.Event, phase: float
) -> None:
    """Joins and hangs up, over and over, as a new device every third time."""
    visits = 0
    while not done.wait(phase / 2):
        if visits % 3 == 0:
            visitor = scene.peer(f"visitor{lane}-{visits}")
        visits += 1
        tickets = (m.last("ticket") for m in members[(visits + lane) % 5 :])
        visitor.start("join", next(ticket for ticket in tickets if ticket)["ticket"])
        stay(scene, visitor, members, phase)


def stay(scene: Scene, visitor: Peer, members: list[Peer], seconds: float) -> None:
    def is_heard() -> bool:
        return sum(m.hears([visitor], visitor.started_at) for m in members) >= len(members) - 1

    scene.soon("progress", "a visitor is heard", is_heard)
    time.sleep(seconds)
    visitor.hang_up()
    scene.exits("commands", "Ctrl-C ends a peer within 3 s", visitor, 0, limit=3.5)
    how = visitor.last("ended").get("how")
    scene.claim("progress", "a healthy call records a hang-up", how == "left", (visitor.name, how))


def hit(scene: Scene, victim: Peer, fault: str, ticket: str, members: list[Peer]) -> None:
    # The fault lands within a few milliseconds of a view, when a write or a vote may be under way.
    view = victim.last("view")
    wait(lambda: victim.last("view") != view, 1)
    if fault in ("stall", "sleep"):
        victim.stop()
        time.sleep(scene.random.uniform(0.3, 1.2) if fault == "stall" else 3.5)
        victim.cont()
        return
    victim.kill()
    if fault == "intact":
        rest = [member for member in members if member is not victim]
        scene.soon(
            "progress",
            "a dead member is dropped",
            lambda: all(victim.device not in member.seated for member in rest),
        )
    elif fault != "quick":
        time.sleep(scene.random.uniform(0, 1))
    fresh = next(member for member in members if member is not victim).ticket()
    restart(scene, victim, fault, scene.random.choice([ticket, fresh]))


def snapshot(member: Peer) -> None:
    member.stop()
    shutil.copytree(member.home / "calls", member.home.with_suffix(".old"))
    for spare in member.home.glob("*.copy"):
        shutil.copy(spare, member.home.with_suffix(".old"))
    member.cont()


def restart(scene: Scene, victim: Peer, fault: str, ticket: str) -> None:
    """Harms the disk of a dead peer and starts it, with the ticket if its record is lost."""
    calls = victim.home / "calls"
    if fault in ("intact", "quick"):
        victim.start("join")
    elif fault == "old":
        shutil.rmtree(calls)
        shutil.copytree(victim.home.with_suffix(".old"), calls)
        for spare in list(victim.home.glob("*.copy")):
            spare.unlink()
        for spare in list(calls.glob("*.copy")):
            spare.rename(victim.home / spare.name)
        victim.start("join", disk=fault)
    else:
        for file in calls.glob("*.call"):
            if fault == "forgetful":
                file.unlink()
            elif fault == "damaged":
                file.write_bytes(scene.random.randbytes(file.stat().st_size))
            else:
                file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
        victim.start("join", ticket, disk=fault)


def back_on_the_air(scene: Scene, victim: Peer, fault: str, members: list[Peer]) -> None:
    since = time.monotonic()
    scene.soon(
        "progress",
        f"a member returns by itself ({fault})",
        lambda: all(member.hears(members, since) for member in members),
    )
    if fault == "damaged":
        kept = list((victim.home / "calls").glob("*.damaged"))
        scene.claim("disk", "a damaged record is set aside", bool(kept), victim.name)


def storms(scene: Scene) -> None:
    """In a call of twenty, the leader and another die amid six joins and four hang-ups."""
    members = scene.call(20)
    for storm in range(4):
        leader = next(m for m in members if m.name == members[0].last("view")["leader"])
        victim, *leavers = scene.random.sample([m for m in members if m is not leader], 5)
        members = [m for m in members if m not in (leader, victim, *leavers)]
        ticket = members[0].ticket()
        for leaver in leavers:
            leaver.hang_up()
        last_before = scene.random.randrange(6)
        for n in range(6):
            members.append(scene.peer(f"newcomer{storm}-{n}").start("join", ticket))
            if n == last_before:
                leader.kill()
                victim.kill()
        scene.whole("progress", "a storm with a dead leader ends in one view", members)
        for leaver in leavers:
            scene.exits("commands", "Ctrl-C ends a peer within 3 s", leaver, 0, limit=0)


def blackouts(scene: Scene) -> None:
    """Everybody dies at once, six times. In the last three, two of the five disks are bad."""
    members = scene.call(5)
    calls = {members[0].last("view")["call"]}
    for member in members:
        snapshot(member)
    for kind in ("join", "call", "join", "old", "forgetful", "damaged"):
        ticket = members[1].ticket()
        visitor = scene.peer(f"visitor{len(scene.peers)}").start("join", ticket)
        scene.whole("progress", "a call admits a newcomer", [*members, visitor])
        # The lights go out while the hang-up is being voted on.
        visitor.hang_up()
        time.sleep(scene.random.uniform(0, 0.01))
        for member in members:
            member.stop()
        for member in members:
            member.kill()
        unlucky = scene.random.sample(members, 2) if kind in FAULTS else []
        for member in scene.random.sample(members, len(members)):
            if member in unlucky:
                restart(scene, member, kind, ticket)
            else:
                member.start("join" if unlucky else kind)
            time.sleep(scene.random.uniform(0, 0.3))
        scene.whole("disk", f"a call comes back after a blackout ({kind})", members)
        now = {member.last("view").get("call") for member in members}
        is_new = len(now) == 1 and not now & calls
        scene.claim("one view", "a blackout ends in one call with a new id", is_new)
        calls |= now
        scene.exits("commands", "Ctrl-C ends a peer within 3 s", visitor, 0)
    lost = members.pop()
    lost.kill()
    members.append(scene.peer("emptied").start("join", members[0].ticket(), name=lost.name))
    scene.whole("progress", "an empty home joins under its old name", members)


def many_closings(scene: Scene) -> None:
    """A call of two goes through ten blackouts. Then somebody comes with its first ticket."""
    pair = scene.call(2)
    ticket = pair[0].ticket()
    for _ in range(10):
        for member in pair:
            member.kill()
        for member in pair:
            member.start("join")
        scene.whole("disk", "a call comes back after a blackout (join)", pair)
    guest = scene.peer("guest").start("join", ticket)
    scene.whole("progress", "the first ticket outlives every closing", [*pair, guest])


def crowds_die(scene: Scene) -> None:
    """Three times, eight join a call of three and die as the first of them reports its seat."""
    members = [scene.peer(f"member{n}") for n in range(3)]
    crowds = [[scene.peer(f"guest{turn}-{n}") for n in range(8)] for turn in range(3)]
    with Air(scene, scene.peers, 0.03):
        scene.form(members)
        for crowd in crowds:
            ticket = members[0].ticket()
            for guest in crowd:
                guest.start("join", ticket)
            scene.soon("progress", "a newcomer is seated", partial(is_any_seated, crowd))
            for guest in crowd:
                guest.stop()
            for guest in crowd:
                guest.kill()
            scene.whole("progress", "a crowd that dies freezes no call", members)


def is_any_seated(peers: list[Peer]) -> bool:
    return any(peer.seated for peer in peers)


def slow_disk(scene: Scene) -> None:
    """With every sync held up for 0.4 s, a peer must report each view that much later."""
    if not shutil.which("strace"):
        raise Skipped("it needs strace, to slow a peer's syncs")
    members = scene.call(3)
    slow = scene.peer("slow")
    slow.prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", str(scene.folder / "syncs")]
    slow.prefix += ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=400ms"]
    scene.record.add(slow.name, "disk_slow")
    members.append(slow.start("join", members[0].ticket()))
    scene.whole("progress", "a peer with a slow disk joins", members)
    for n in range(3):
        newcomer = scene.peer(f"newcomer{n}").start("join", members[0].ticket())
        members.append(newcomer)
        scene.whole("progress", "a call admits a newcomer", members)
        reported = next(e.at for e in reversed(slow.events) if e.what == "view")
        after = reported - newcomer.started_at
        scene.claim("disk", "a view is reported only after a sync", after >= 0.4, f"{after:.2f} s")
