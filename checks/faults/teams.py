"""What the stories share. A step that fails ends its story, which then cannot pass."""

import time
from collections.abc import Callable

from office import CHANNEL, Office
from peer import Peer
from record import Json
from scene import Scene, wait


def need(text: str, test: Callable[[], object], limit: float = 15) -> None:
    if not wait(lambda: bool(test()), limit):
        raise RuntimeError(f"not within {limit} s: {text}")


def people(scene: Scene, names: str) -> list[Peer]:
    return [scene.peer(name) for name in names.split()]


def card_holders(scene: Scene, names: str) -> list[Peer]:
    return Office(scene).enrol(people(scene, names))


def form(members: list[Peer]) -> None:
    """The first starts a call, and the rest join by its ticket."""
    first = members[0].start("call")
    need("a ticket", lambda: first.last("ticket"))
    for member in members[1:]:
        member.start("join", first.last("ticket")["ticket"])
    seats(len(members), members)


def seats(count: int, peers: list[Peer], limit: float = 15) -> None:
    need(f"a view of {count}", lambda: all(len(peer.seated) == count for peer in peers), limit)


def call_status(peer: Peer) -> Json:
    return dict((peer.command("status").last.get("calls") or [{}])[0])


def in_one_call(team: list[Peer], limit: float = 40) -> None:
    def is_in(peer: Peer) -> bool:
        call = call_status(peer) if len(peer.seated) == len(team) else {}
        return call.get("phase") == "live" and len(call["in_touch"]) == len(team)

    need("the channel forms", lambda: all(map(is_in, team)), limit)


def bring_up(team: list[Peer]) -> None:
    for person in team:
        person.start("up")
    in_one_call(team, 60)
    time.sleep(1)


def open_channel(opener: Peer, others: list[Peer]) -> None:
    opener.start("up")
    need("a peer starts", lambda: opener.events)
    opener.command("join", CHANNEL, "--open")
    for person in others:
        person.start("up")
    in_one_call([opener, *others])


def expel(scene: Scene, subject: Peer, voters: list[Peer]) -> None:
    scene.expel(subject, voters)
    device = subject.device
    need("the expulsion is carried", lambda: device not in voters[0].seated, 5)


def press(talker: Peer, listeners: list[Peer], *words: str, seconds: float = 2) -> list[int]:
    """The frames that each listener gets of one press. There are 50 in a second."""
    since = time.monotonic()
    with talker.talking(*words):
        time.sleep(seconds)
    time.sleep(1.3)
    return [listener.frames(talker, since) for listener in listeners]


def heard_by(talker: Peer, after_s: float) -> int:
    time.sleep(after_s)
    return int(call_status(talker)["heard_by"] or 0)
