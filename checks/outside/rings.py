"""Stories of `muster up` and `muster ring`."""

import time
from concurrent.futures import ThreadPoolExecutor

from channels import come_back
from network import Network
from office import CHANNEL, Office, callsign, introduce
from peer import Peer
from scene import Scene, wait
from splits import heard as speakers_heard
from wire import check_wire, media

TOPIC = "ringing"


def ringing(scene: Scene) -> None:
    """Each way that a ring can end, with a tap to see that no audio passes before the answer."""
    office = Office(scene)
    callee, caller, third, *sams = office.people("person", 3) + office.enrol(
        [scene.peer("sam-one"), scene.peer("sam-two")], name="Sam Lee"
    )
    with Network(scene, [callee, third, *sams], [caller]) as network:
        for person in (callee, *sams):
            person.start("up")
        time.sleep(1.5)
        ring(scene, caller, callee, callee.name.upper())
        scene.exits(TOPIC, "a second caller finds it busy", third.start("ring", callee.name), 32)
        time.sleep(1)
        answered = time.monotonic()
        callee.command("answer")
        scene.whole(TOPIC, "after the answer each hears the other", [caller, callee])
        early = media(network.datagrams, 0, answered)
        scene.claim("secrecy", "no audio is sent before the answer", not early, len(early))
        views = [e for e in scene.record.entries if e.what == "view" and e.at < answered]
        rung = [view for view in views if view.data["call_name"] != CHANNEL]
        scene.claim("secrecy", "no call but the channel exists before the answer", not rung)
        hang_up(scene, callee, caller)
        scene.exits(TOPIC, "`leave` ends the call for both", caller, 0)

        quiet = time.monotonic()
        ring(scene, caller, callee)
        callee.command("decline")
        scene.exits(TOPIC, "declined", caller, 30)
        ring(scene, caller, callee)
        caller.hang_up()
        scene.exits(TOPIC, "Ctrl-C cancels a ring", caller, 35)
        scene.soon(TOPIC, "the ringing stops", lambda: state(callee) == "cancelled", 2)
        scene.refused("`answer` with no ring", 3, callee.command("answer"))
        ring(scene, caller, callee)
        network.split()
        scene.exits(TOPIC, "a ring whose link is cut is lost", caller, 12, limit=7)
        scene.soon(TOPIC, "the ringing stops", lambda: state(callee) == "lost", 2)
        network.heal()
        scene.exits(TOPIC, "a fourth ring in a minute", caller.start("ring", callee.name), 33)
        scene.exits(TOPIC, "a name of two people", third.start("ring", "sam lee"), 34)
        rang = [e for sam in sams for e in sam.events if e.what == "ring"]
        scene.claim(TOPIC, "neither of them rings", not rang, rang)
        scene.exits(TOPIC, "nobody of that name, within 10 s", third.start("ring", "nobody"), 12)
        missed = [entry["name"] for entry in callee.command("status").last["missed"]]
        scene.claim(TOPIC, "`status` lists who was missed", caller.name in missed, missed)
        stray = media(network.datagrams, quiet + 1, time.monotonic())
        scene.claim("secrecy", "no unanswered ring carries audio", not stray, len(stray))

        with ThreadPoolExecutor(2) as pool:
            replies = pool.map(lambda a, b: a.command("ring", callsign(b)), sams, sams[::-1])
            statuses = [reply.status for reply in replies]
        scene.claim(TOPIC, "two who ring each other are put through", statuses == [0, 0], statuses)
        scene.whole(TOPIC, "and hear each other", sams)
        time.sleep(8)
        check_wire(scene, list(network.datagrams))


def long_waits(scene: Scene) -> None:
    """A ring that nobody answers, and an answered one whose caller dies."""
    people = Office(scene).people("person", 4)
    introduce(people)
    absent, patient, callee, caller = people
    for person in (absent, callee):
        person.start("up")
    open_their_channel(scene, [absent, callee])
    ring(scene, patient, absent)
    ring(scene, caller, callee)
    callee.command("answer")
    scene.whole(TOPIC, "after the answer each hears the other", [caller, callee])
    caller.kill()
    died = time.monotonic()
    scene.exits(TOPIC, "no answer", patient, 31, limit=47)
    rang = time.monotonic() - patient.started_at
    scene.claim(TOPIC, "it rings for 45 s", 45 < rang < 47, rang)
    wait(lambda: callee.last("ended").get("how") == "other_lost", 30)
    waited = scene.record.add(callee.name, "hang_up").at - died
    scene.claim(TOPIC, "a rung call ends after a minute out of touch", 59 < waited < 65, waited)
    caller.start("join")
    time.sleep(3)
    heard = [s for e in caller.events if e.what == "hearing" for s in e.data["speakers"]]
    scene.claim("secrecy", "its microphone does not come back to life", not heard, heard)


def open_their_channel(scene: Scene, people: list[Peer]) -> None:
    def are_in() -> bool:
        return all(each.seated == {other.device for other in people} for each in people)

    scene.soon("up", "those who are up open their channel", are_in)


def staying_up(scene: Scene) -> None:
    """Those who are `up` join a channel muted, through restarts and rings, until they talk."""
    people = Office(scene).people("person", 5)
    introduce(people)
    opener, caller, *listeners = people
    talker, leaver, callee = listeners
    for listener in listeners:
        listener.start("up")
    open_their_channel(scene, listeners)
    opener.start("join", CHANNEL)

    def all_listen(text: str, present: list[Peer]) -> None:
        since, devices = time.monotonic(), {opener.device, *(each.device for each in present)}
        heard = wait(lambda: all(each.hears([opener], since) for each in present), 12)
        scene.claim("up", text, heard and wait(lambda: opener.seated == devices, 2))

    scene.soon("channels", "`join` finds that channel", lambda: bool(opener.seated))
    all_listen("everybody who is up joins", listeners)
    talking = time.monotonic()
    with talker.talking(CHANNEL):
        scene.soon("up", "`talk` is heard", lambda: opener.hears([talker], talking))
    talked = time.monotonic()

    scene.record.add(leaver.name, "hang_up")
    leaver.command("leave", CHANNEL)
    all_listen("`leave` leaves a channel", [talker, callee])
    leaver.start("up")
    talker.start("up")
    wait(lambda: bool(talker.seated), 10)
    all_listen("a restart rejoins a channel, but not one that was left", [talker, callee])
    ring(scene, caller, callee)
    callee.command("answer")
    scene.whole(TOPIC, "somebody on a channel can be rung", [caller, callee])
    scene.record.add(callee.name, "muting")
    caller.hang_up()
    time.sleep(3)
    scene.claim("up", "the channel stays left", not leaver.seated)

    heard = [
        (speaker["name"], round(entry.at - talked, 1))
        for entry in opener.events
        if entry.what == "hearing"
        for speaker in entry.data["speakers"]
        if speaker["recent"]
        and not (speaker["device"] == talker.device and talking < entry.at < talked + 1.25)
    ]
    scene.claim("secrecy", "a muted member is heard only while `talk` runs", not heard, heard)
    leaver.command("join", CHANNEL)
    scene.soon("up", "`join` beside `up` talks", lambda: opener.hears([leaver], talked))
    for listener in listeners:
        listener.hang_up()
        scene.exits("commands", "Ctrl-C ends a peer within 3 s", listener, 0, limit=3.5)


def staying_muted(scene: Scene) -> None:
    """Those who are `up` follow a merge, a regroup and a blackout, and are never heard."""
    office = Office(scene)
    near, far = office.people("near-side", 3), office.people("far-side", 3)
    talkers, muted = [near[0], far[0]], near[1:] + far[1:]

    def all_listen(text: str) -> None:
        since, people = time.monotonic(), near + far
        is_in = lambda each: len(each.seated) == len(people) and each.hears(talkers, since)
        scene.soon("up", text, lambda: all(map(is_in, people)), 12)

    def has_an_offer(person: Peer) -> bool:
        return bool(person.last("regroup_offered"))

    with Network(scene, near, far) as network:
        network.split()
        for person in muted:
            person.start("up")
        for person in talkers:
            person.start("join", CHANNEL, "--open")
        scene.soon("up", "all join", lambda: all(len(each.seated) == 3 for each in near + far))
        network.heal()
        all_listen("those who are up follow a merge")
        network.split()
        time.sleep(3)
        for person in near:
            scene.regroup(person)
            time.sleep(0.5)
        scene.soon("up", "and a regroup", lambda: all(len(each.seated) == 3 for each in near))
        network.heal()
        scene.soon("regroup", "the others get an offer", lambda: all(map(has_an_offer, far)))
        for person in far:
            scene.regroup(person)
        all_listen("and so do those who come later")
        for person in near + far:
            person.kill()
        for person in near + far:
            person.start(*(("up",) if person in muted else ("join", CHANNEL)))
        all_listen("and come back after a blackout")
        lines = (entry.data for entry in scene.record.entries if entry.what == "hearing")
        heard = {each["device"] for line in lines for each in line["speakers"] if each["frames"]}
        only = heard == {talker.device for talker in talkers}
        scene.claim("secrecy", "only the talkers are heard", only, heard)


def slow_dawn(scene: Scene) -> None:
    """After a blackout three of four are up. They regroup, and one presses urgently.

    Then the last is back, and follows them.
    """
    people = Office(scene).people("person", 4)
    introduce(people)
    talker, *listeners, late = people
    for person in people:
        person.start("up")
    scene.soon("up", "all join", lambda: all(len(each.seated) == 4 for each in people))
    before = talker.last("view")["call"]
    for person in people:
        person.kill()
    back = [person.start("up") for person in (talker, *listeners)]

    for person in back:
        scene.told(person)
    with talker.talking(CHANNEL):
        time.sleep(3)
    held = not any(each.seated or speakers_heard(each, 0) for each in back)
    scene.claim("minority", "nothing starts beside a saved call unasked", held)
    for person in back:
        scene.regroup(person)
        time.sleep(scene.random.uniform(0, 1))
    text = "one act each gets all who are in reach talking"
    scene.soon("minority", text, lambda: all(len(each.seated) == 3 for each in back))
    since = time.monotonic()
    with talker.talking(CHANNEL, "--urgent"):
        hear = lambda: all(speakers_heard(each, since) == {talker.name} for each in listeners)
        scene.soon("minority", text, hear, 3)
        time.sleep(1)
        told = [each.last("urgent").get("device") for each in listeners]
        scene.claim(
            "up", "everybody is told of an urgent press", set(told) == {talker.device}, told
        )
    come_back(scene, late.start("up"))

    def has_resumed() -> bool:
        view = talker.last("view")
        same = all(each.last("view") == view for each in people)
        return same and len(talker.seated) == 4 and view["call"] != before

    scene.soon("disk", "the last one back joins the others", has_resumed)
    witness = listeners[0]
    witness.hang_up()
    scene.exits("commands", "Ctrl-C ends a peer within 3 s", witness, 0, limit=3.5)
    rows = [row for row in witness.command("log").events if row["device"] == talker.device]
    seconds = sum(row["seconds"] for row in rows if row["event"] == "spoke")
    scene.claim("log", "talk after a regroup is logged", seconds > 0.9, f"{seconds} s")
    scene.claim("log", "so is an urgent press", any(row["event"] == "urgent" for row in rows))


def ring(scene: Scene, caller: Peer, callee: Peer, name: str = "") -> None:
    caller.start("ring", name or callsign(callee).lower())
    scene.soon(TOPIC, "it rings", lambda: state(caller) == state(callee) == "ringing", 8)


def state(peer: Peer) -> str:
    return str(peer.last("ring").get("state"))


def hang_up(scene: Scene, one: Peer, other: Peer) -> None:
    for peer in (one, other):
        scene.record.add(peer.name, "muting")
    one.command("leave")
