"""Stories in which the user makes mistakes."""

import signal
import subprocess
import textwrap

from peer import Peer
from scene import Scene, wait

TOPIC = "bad input"


def bad_input(scene: Scene) -> None:
    """Each mistake gets its documented status and a message, and the call notices none."""
    members = scene.call(3)
    host, ticket = members[0], members[2].ticket()
    user = scene.peer("user")
    quiet = ["--audio", "synthetic", "--listen", user.listen]
    refused = scene.refused

    typo = ticket[:40] + ("a" if ticket[40] != "a" else "b") + ticket[41:]
    for text, words in {"mistyped": typo, "shortened": ticket[:-9], "missing": "hello"}.items():
        refused(f"a {text} ticket", 10, user.command("join", words, *quiet))
    refused("an empty ticket", 10, user.command("join", "-", *quiet))
    refused("`join` with nothing saved", 3, user.command("join", *quiet))
    taken = ["--audio", "synthetic", "--listen", host.last("started")["listen"]]
    refused("a port in use", 20, user.command("call", *taken))
    refused("no address", 2, user.command("call", "--audio", "synthetic", "--listen", "here"))
    refused("a name of 65 bytes", 2, user.command("call", *quiet, "--name", "n" * 65))
    refused("a second process on a home", 21, host.command("call", *quiet))
    for command in ("status", "invite", "leave", "vote", "regroup"):
        refused(f"`{command}` with no peer", 22, user.command(command))
    refused("expelling nobody", 3, host.command("expel", "nobody"))
    refused("a vote with no question", 3, host.command("vote", "yes"))
    refused("an unknown call", 3, host.command("leave", "--call", "no such call"))

    misplaced = scene.peer("misplaced")
    misplaced.home.write_text("a file")
    refused("a home that is a file", 23, misplaced.command("call", *quiet))
    broken = scene.peer("broken")
    broken.home.mkdir()
    damaged = (host.home / "identity").read_bytes()[:-20]
    (broken.home / "identity").write_bytes(damaged)
    refused("a damaged identity", 23, broken.command("call", *quiet))
    scene.claim(TOPIC, "it is left alone", (broken.home / "identity").read_bytes() == damaged)
    mode = (host.home / "identity").stat().st_mode & 0o777
    scene.claim("commands", "the identity has mode 0600", mode == 0o600, oct(mode))
    bad_scenario(scene)
    scene.whole(TOPIC, "mistakes leave the call as it was", members)

    issuer = members.pop()
    scene.record.add(issuer.name, "hang_up")
    issuer.command("leave")
    scene.exits("commands", "`leave` ends a peer's last call", issuer, 0)
    pasted = "Join us:\r\n" + "\r\n".join(textwrap.wrap(ticket.upper(), 50)) + "\r\n"
    members.append(user.start("join", pasted))
    scene.whole(TOPIC, "a pasted ticket works after its issuer has left", members)

    fresh = host.command("invite", "--cancel").last["ticket"]
    twin = scene.peer("twin").start("join", ticket)
    scene.exits(TOPIC, "a cancelled ticket", twin, 11)
    members.append(twin.start("join", fresh, name="user"))
    scene.whole(TOPIC, "the ticket from `invite --cancel` works", members)
    refused("a name that fits two people", 3, host.command("expel", "user"))

    for member in members:
        member.hang_up()
    for member in members:
        scene.exits("commands", "Ctrl-C ends a peer within 3 s", member, 0, limit=3.5)
    scene.exits(TOPIC, "nobody reachable, said within 10 s", issuer.start("join", fresh), 12)


def bad_scenario(scene: Scene) -> None:
    file = scene.folder / "bad.toml"
    file.write_text("duration_s = 1\npeers = 2\npeeers = 3\n")
    line = [str(scene.muster), "lab", "run", str(file), "--out", str(scene.folder / "lab")]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    scene.claim(
        TOPIC, "a bad scenario", done.returncode == 2 and "peeers" in done.stderr, done.stderr
    )


def saved_calls(scene: Scene) -> None:
    """What `call`, `call --new`, `join` and `--add` do with the calls on a disk."""
    *members, user = scene.call(4)
    first = call_of(user)
    user.start("call")
    scene.whole("commands", "`call` goes back into a saved call", [*members, user])

    user.kill()
    scene.found(user, "--new")
    scene.claim("commands", "`call --new` starts another call", call_of(user) != first)
    scene.whole("commands", "`call --new` leaves the saved call", members)
    guest = scene.peer("guest").start("join", user.ticket())
    scene.whole("commands", "the new call works", [user, guest])
    user.start("join")
    scene.whole("commands", "a call of two survives a restart", [user, guest])
    calls = [call["call"] for call in user.command("status").last["calls"]]
    only_the_second = calls == [call_of(guest)] and first not in calls
    scene.claim("commands", "a call left by `--new` is not resumed", only_the_second, calls)

    status = user.command("join", members[0].ticket(), "--add").status
    scene.claim("commands", "`join --add` returns once it is in", status == 0, status)
    scene.whole("commands", "one peer can be in two calls", [*members, user])
    status = user.command("leave").status
    scene.claim(TOPIC, "`leave` in two calls asks which", status == 3, status)
    user.hang_up()
    scene.exits("commands", "Ctrl-C hangs up every call", user, 0, limit=3.5)
    scene.whole("commands", "the others go on", members)
    scene.soon("commands", "the other of two goes on alone", lambda: len(guest.seated) == 1)
    scene.exits("commands", "a call that was hung up is not resumed", user.start("join"), 3)

    for member in members:
        member.kill()
    members[0].start("call")
    wait(lambda: bool(members[0].last("no_answer")), 4)
    scene.soon(
        "commands",
        "`call` starts anew if a saved call does not answer in 3 s",
        lambda: members[0].last("ticket").get("call") not in (None, first),
        1,
    )


def two_people(scene: Scene) -> None:
    """The smallest call, in which one crash takes the majority."""
    ana, ben = scene.call(2)
    for member in (ana, ben):
        member.start("join")
        scene.whole("disk", "a call of two survives a restart", [ana, ben])
    first = call_of(ana)
    ben.hang_up(signal.SIGTERM)
    scene.exits("commands", "SIGTERM hangs up", ben, 0, limit=3.5)
    scene.soon("commands", "the other of two goes on alone", lambda: len(ana.seated) == 1)
    ticket = ana.ticket()
    ana.start("call")
    scene.soon("regroup", "a lone member regroups as it restarts", lambda: bool(ana.last("ticket")))
    ben.start("join", ticket)
    scene.whole("regroup", "an old ticket leads to the successor", [ana, ben])
    scene.claim("regroup", "a successor has a new id", call_of(ana) != first)

    ben.kill()
    scene.soon("minority", "a frozen call says so", lambda: ana.last("phase")["phase"] != "live")
    ana.hang_up()
    scene.soon("commands", "a leaver says so", lambda: ana.last("phase")["phase"] == "leaving", 1)
    ana.hang_up()
    wait(lambda: not ana.running, 1)
    scene.claim("commands", "a second Ctrl-C exits at once", ana.status == 130, ana.status)
    scene.exits("commands", "a call that was hung up is not resumed", ana.start("join"), 3)


def call_of(peer: Peer) -> str:
    return str(peer.last("view")["call"])
