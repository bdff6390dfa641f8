"""Stories in which the people decide: expulsions, admissions and regrouping."""

import shutil
import time

from scene import Scene


def expulsions(scene: Scene) -> None:
    """A vote that fails, then the leader expelled, then a sleeping member."""
    members = scene.call(6)
    leader, asker, *others = members
    old_ticket = asker.ticket()
    shutil.copytree(leader.home / "calls", scene.folder / "copy")

    asker.command("expel", others[0].name.upper())
    scene.vote("no", others[0], [leader, others[1]])
    scene.soon("votes", "a vote can fail", lambda: asker.last("poll").get("carried") is False)
    scene.whole("votes", "a failed expulsion removes nobody", members)

    scene.expel(leader, [asker, *others[:2]])
    scene.whole("votes", "three of six cannot expel", members)
    scene.vote("yes", leader, others[2:3])
    scene.exits("votes", "an expelled leader is told, and exits", leader, 15)
    members.remove(leader)
    scene.whole("votes", "the rest go on after an expulsion", members)

    leader.start("join", asker.ticket(), name="innocent")
    scene.exits("secrecy", "an expelled device is refused with a new ticket", leader, 15)
    shutil.copytree(scene.folder / "copy", leader.home / "calls", dirs_exist_ok=True)
    for spare in list(leader.home.glob("*.copy")):
        spare.unlink()
    leader.start("join", disk="old")
    scene.exits("secrecy", "an expelled device is refused with an old disk", leader, 15)
    stranger = scene.peer("stranger").start("join", old_ticket)
    scene.exits("secrecy", "an expulsion cancels the tickets", stranger, 11)

    sleeper = members.pop()
    sleeper.stop()
    scene.whole("progress", "a stopped member is dropped", members)
    scene.expel(sleeper, members[:3])
    scene.soon("votes", "a dropped member can be expelled", lambda: asker.last("poll")["carried"])
    time.sleep(0.5)
    sleeper.cont()
    scene.exits("secrecy", "a member expelled in its sleep cannot return", sleeper, 15)
    scene.whole("votes", "the rest go on after an expulsion", members)


def admissions(scene: Scene) -> None:
    """`call --ask` seats nobody until a majority says yes."""
    members = [scene.peer("host")]
    ticket = scene.found(members[0], "--ask")
    for answer in ("yes", "yes", "no"):
        guest = scene.peer(f"guest{len(members)}").start("join", ticket)
        time.sleep(1)
        scene.claim("votes", "`--ask` seats nobody unasked", not guest.seated)
        scene.vote(answer, guest, members[:2])
        if answer == "yes":
            members.append(guest)
        else:
            scene.exits("votes", "a denied guest is told", guest, 16)
        scene.whole("votes", f"`vote {answer}` decides a guest's seat", members)


def regrouping(scene: Scene) -> None:
    """Three of five die. The rest talk on, regroup, and take back one of the dead."""
    members = scene.call(5)
    dead, (first, second) = members[:3], members[3:]
    ticket, before = first.ticket(), first.last("view")
    status = first.command("regroup").status
    scene.claim("regroup", "`regroup` is refused while a quorum is there", status == 3, status)
    for member in dead:
        member.kill()
    scene.soon("minority", "a frozen call says so", lambda: first.last("phase")["phase"] != "live")

    waiting = scene.peer("waiting").start("join", ticket)
    scene.soon(
        "bad input", "a newcomer is told why it waits", lambda: bool(waiting.last("refused")), 2
    )
    scene.exits("bad input", "a newcomer gives up on a frozen call", waiting, 13, limit=32)
    waited = time.monotonic() - waiting.started_at
    scene.claim("bad input", "it does so after 30 s", 29.5 < waited < 32, f"{waited:.1f} s")
    scene.claim("minority", "a frozen call keeps its view", first.last("view") == before)

    scene.claim("regroup", "`regroup` works in a frozen call", scene.regroup(first) == 0)
    scene.soon("regroup", "the others get an offer", lambda: bool(second.last("regroup_offered")))
    scene.claim("regroup", "nobody follows unasked", not second.last("moved"))
    scene.claim("regroup", "`regroup` follows an offer", scene.regroup(second) == 0)
    scene.whole("regroup", "those who regroup hear each other", [first, second])
    scene.claim("regroup", "a successor has a new id", first.last("view")["call"] != before["call"])
    waiting.start("join", ticket)
    scene.whole("regroup", "an old ticket leads to the successor", [first, second, waiting])
    late = dead[0].start("join")
    scene.soon("regroup", "a latecomer gets an offer", lambda: bool(late.last("regroup_offered")))
    scene.regroup(late)
    scene.whole("regroup", "a latecomer can follow", [first, second, waiting, late])
