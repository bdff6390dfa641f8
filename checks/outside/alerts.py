"""Stories of alerts and texts that meet the worst moments."""

import time

from channels import back_up, meet, revive
from network import Network
from notes import TOPIC, alert_stands, raise_alert, shows_alert
from office import CHANNEL, Office, on_channel
from peer import Peer
from scene import Scene


def texts(peer: Peer) -> list[str]:
    return [text["text"] for call in peer.status_of_calls() for text in call["texts"]]


def alert_with_nobody_near(scene: Scene) -> None:
    """One raises an alert alone on a channel, and one just after a restart in a dead spot."""
    first, *_ = people = Office(scene).people("medic", 4)
    with Network(scene, people, [], tapped=False) as network:
        scene.told(first.start("join", CHANNEL))
        raise_alert(scene, first)
        on_channel(scene, "it restarts as the others come", people)
        alert_stands(scene, first, people)

        network.split([first])
        time.sleep(3)
        scene.told(first.start("join", CHANNEL))
        raise_alert(scene, first)
        network.heal()
        scene.whole("progress", "it returns", people)
        alert_stands(scene, first, people)


def alerts_in_a_merge(scene: Scene) -> None:
    """Two calls of a channel each have an alert and a text, and then they meet."""
    office = Office(scene)
    sides = near, far = office.people("near-side", 3), office.people("far-side", 3)
    with Network(scene, near, far, tapped=False) as network:
        network.split()
        for side in sides:
            on_channel(scene, "each side opens its own call", side)
            raise_alert(scene, side[0])
            side[1].command("text", side[1].name)
        meet(scene, network, "two calls of a channel become one", near + far)
        for side in sides:
            alert_stands(scene, side[0], near + far)
        for side in sides:
            kept = [texts(peer) for peer in side]
            text = "a merge keeps a side's texts, and shows them to nobody else"
            scene.claim("secrecy", text, kept == [[side[1].name]] * len(side), kept)


def alerts_and_bad_disks(scene: Scene) -> None:
    """Sender and readers come back with disks from before an alert, and from before its end."""
    office = Office(scene)
    sender, wiped, stale, *_ = people = office.people("medic", 7)
    with Network(scene, people, [], tapped=False):
        on_channel(scene, "seven who start at once are one call", people)

        def all_show() -> bool:
            return all(shows_alert(peer, sender) for peer in people)

        def none_show() -> bool:
            return not any(shows_alert(peer, sender) for peer in people)

        def back(*faults: tuple[Peer, str]) -> None:
            for peer, fault in faults:
                peer.kill()
                revive(office, peer, fault)
            scene.whole("progress", "they return", people)

        raise_alert(scene, sender)
        scene.soon(TOPIC, "an alert reaches everybody", all_show)
        back_up(scene, sender)
        back_up(scene, stale)
        back((wiped, "wiped"))
        scene.soon(TOPIC, "an empty disk is given a standing alert", all_show)
        back((sender, "wiped"))
        alert_stands(scene, sender, people)
        back((stale, "old"))
        scene.soon(TOPIC, "a reader's old disk brings no alert back", none_show)
        back((sender, "old"))
        scene.soon(TOPIC, "nor does its sender's", none_show)


def notes_and_the_dead(scene: Scene) -> None:
    """One is in a dead spot for a text and an alert, whose sender dies. Then all lose power."""
    sender, absent, *rest = people = [scene.peer(f"member{n}") for n in range(5)]
    with Network(scene, people, [], tapped=False) as network:
        scene.form(people)
        network.split([absent])
        sender.command("text", "before")
        raise_alert(scene, sender)
        scene.whole("progress", "the majority drops the rest and goes on", [sender, *rest])
        count = sender.command("text", "while away").last
        told = (count["got"], count["of"], count["dropped"])
        scene.claim(TOPIC, "a count is true", told == (3, 4, [absent.name]), count)
        sender.kill()
        scene.whole("progress", "the dead are dropped", rest)
        for peer in rest:
            peer.kill()
        network.heal()
        for peer in (absent, *rest):
            peer.start("join")
        scene.whole("disk", "a call comes back", [absent, *rest])
        text = "an alert reaches its readers though its sender is dead"
        scene.soon(TOPIC, text, lambda: all(shows_alert(p, sender) for p in (absent, *rest)))
        scene.soon(TOPIC, "so does a text", lambda: "before" in texts(absent))
        text = "no text from while a device was out reaches it unasked"
        scene.claim("secrecy", text, texts(absent) == ["before"], texts(absent))


def notes_and_the_expelled(scene: Scene) -> None:
    """A member is expelled in a dead spot, with a text still owed to it, and is in reach again."""
    sender, outcast, *rest = people = [scene.peer(f"member{n}") for n in range(5)]
    with Network(scene, people, [], tapped=False) as network:
        scene.form(people)
        network.split([outcast])
        sender.command("text", "owed")
        raise_alert(scene, outcast)
        scene.whole("progress", "the majority drops the rest and goes on", [sender, *rest])
        scene.expel(outcast, [sender, *rest[:2]])
        scene.soon("votes", "the majority can expel", lambda: sender.last("poll")["carried"])
        raise_alert(scene, sender)
        network.heal()
        scene.exits("secrecy", "a member expelled during a split cannot return", outcast, 15)
        got = [e.data for e in outcast.seen("text") + outcast.seen("alert")]
        got = [note for note in got if note["device"] != outcast.device]
        scene.claim("secrecy", "the expelled get no text or alert", not got, got)


def answers_are_true(scene: Scene) -> None:
    """One answers an alert and a roll call in a dead spot and crashes, one answers, and two do not."""
    office = Office(scene)
    caller, far, near, wiped, _ = people = office.people("medic", 5)

    def answerers(kind: str) -> set[str]:
        notes = [note for call in caller.status_of_calls() for note in call[kind]]
        return {person["name"] for note in notes for person in note["answered_by"]}

    def are(text: str, wanted: set[str]) -> None:
        scene.whole("progress", "they return", people)
        scene.soon(TOPIC, text, lambda: answerers("alerts") == answerers("roll_calls") == wanted)

    with Network(scene, people, [], tapped=False) as network:
        on_channel(scene, "five who start at once are one call", people)
        caller.command("roll-call")
        statuses = {caller.command("text", "x" * 1000).status for _ in range(40)}
        scene.claim(TOPIC, "a flood of texts is refused", statuses == {0, 33}, statuses)
        raise_alert(scene, caller)
        scene.soon(TOPIC, "an alert passes a flood", lambda: all(p.last("alert") for p in people))
        network.split([far])
        for person in (far, near):
            person.command("acknowledge")
            person.command("roll-call", "--answer")
        revive(office, far, "intact")
        revive(office, wiped, "wiped")
        network.heal()
        are("just those who answered are shown", {far.name, near.name})
        revive(office, caller, "intact")
        are("answers outlast their asker's crash", {far.name, near.name})
        raise_alert(scene, caller)
        time.sleep(1)
        scene.claim(TOPIC, "no answer counts for a later alert", not answerers("alerts"))
