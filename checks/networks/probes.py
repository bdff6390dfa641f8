"""Questions that several stories ask of a running call."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from peer import Peer
from record import Json
from scene import Scene


def paths(peer: Peer) -> dict[str, Json]:
    """How `doctor` says that each member is reached."""
    events = peer.command("doctor", "--no-discovery", "--no-sound").events
    return {event["name"]: event for event in events if event["event"] == "path"}


def expect_paths(scene: Scene, members: list[Peer], relayed: dict[tuple[Peer, Peer], Peer]) -> None:
    """Claims that these pairs soon go through that member, and all other pairs direct."""
    wanted: dict[tuple[str, str], str | None] = {}
    for one, other in itertools.permutations(members, 2):
        relay = relayed.get((one, other)) or relayed.get((other, one))
        wanted[one.name, other.name] = relay.name if relay else None

    def amiss() -> list[object]:
        with ThreadPoolExecutor(len(members)) as pool:
            found = {m.name: told for m, told in zip(members, pool.map(paths, members))}
        return [
            (one, found[one].get(other))
            for (one, other), relay in wanted.items()
            if not found[one].get(other, {}).get("in_touch") or found[one][other]["relay"] != relay
        ]

    deadline = time.monotonic() + 10
    while (wrong := amiss()) and time.monotonic() < deadline:
        time.sleep(0.1)
    scene.claim("paths", "pairs go direct where they can, and else by a relay", not wrong, wrong)


def join(scene: Scene, text: str, peer: Peer, members: list[Peer], *words: str) -> None:
    """Claims that the peer gets in, and notes how long that took from the start of its process."""
    peer.start("join", *words)
    members.append(peer)
    if scene.whole("joins", text, members):
        live = (e.at for e in peer.events if e.what == "phase" and e.data["phase"] == "live")
        scene.figure(f"{text}, ms", round((next(live) - peer.started_at) * 1000))
