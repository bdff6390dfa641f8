"""A story of homes, logs and a backup that an earlier release has written."""

import os
import time
from pathlib import Path

from network import Network
from office import CHANNEL, Office, on_channel
from peer import Peer
from scene import Scene, Skipped
from tablets import give

TOPIC = "upgrade"


def upgrade(scene: Scene) -> None:
    """A team expels one member and revokes another. Then all crash, and start the new program."""
    if "MUSTER_RELEASE" not in os.environ:
        raise Skipped("it needs the path of an earlier release in MUSTER_RELEASE")
    today, scene.muster = scene.muster, Path(os.environ["MUSTER_RELEASE"])
    office = Office(scene)
    *members, outcast, tablet = everybody = office.people("member", 9)
    backup = str(scene.folder / "backup")
    with Network(scene, everybody, [], tapped=False):
        on_channel(scene, "nine who start at once are one call", everybody)
        scene.expel(outcast, members[:5])
        scene.exits("votes", "the expelled is told", outcast, 15)
        give(scene, office.revoke(tablet), members[0], tablet)
        scene.whole("revocation", "one notice expels the tablet", members)
        office.desk.command("org", "backup", backup)
        # A log may lose its last 5 s.
        time.sleep(6)
        for person in everybody:
            person.kill()
        logs = [rows(member) for member in members]
        scene.muster = today
        for peer in scene.peers:
            peer.muster = today
        for person in (outcast, tablet):
            person.start("join", CHANNEL)
        on_channel(scene, "an upgraded team finds itself unaided", members)
        for person, status in ((outcast, 15), (tablet, 40)):
            scene.exits(TOPIC, "bars and notices outlive an upgrade", person, status)
        for member, before in zip(members, logs):
            lost = before - rows(member)
            scene.claim(TOPIC, "an old log keeps its rows", bool(before) and not lost, lost)
    restored = scene.peer("spare-office").command("org", "restore", backup).last
    counts = restored.get("cards"), restored.get("revoked")
    scene.claim(TOPIC, "an old backup is whole", counts == (9, 1), counts)


def rows(peer: Peer) -> set[tuple[object, ...]]:
    fields = "event", "call", "view", "device", "time"
    return {tuple(row.get(field) for field in fields) for row in peer.command("log").events}
