"""A story of homes, logs, cards and a backup that an earlier release has written."""

import os
import re
import time
from pathlib import Path

from channels import revive
from network import Network
from office import CHANNEL, Office, callsign, on_channel
from peer import Peer
from scene import Scene, Skipped
from tablets import give

TOPIC = "upgrade"
TICKET, HOME = "muster8", "10"
"""How this release begins a ticket, and the version of its home."""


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
        ticket = members[0].ticket()
        # A log may lose its last 5 s.
        time.sleep(6)
        for person in everybody:
            person.kill()
        logs = [rows(member) for member in members]
        export = scene.folder / "export"
        export.write_text(members[0].command("log", "--export", form=()).out)
        scene.muster = today
        for peer in scene.peers:
            peer.muster = today
        for person in (outcast, tablet):
            person.start("join", CHANNEL)
        on_channel(scene, "an upgraded team finds itself unaided", members)
        for person, status in ((outcast, 15), (tablet, 40)):
            scene.exits(TOPIC, "bars and notices outlive an upgrade", person, status)
        for member, before in zip(members, logs):
            after = rows(member)
            # 0.2.0 gave these rows the notice's callsign, and 0.3.0 did not. Their files are alike.
            noticed = tablet.name, callsign(tablet)
            after |= {(*row[:-1], "None") for row in after if row[-2:] == noticed}
            lost = before - after
            scene.claim(TOPIC, "an old log keeps its rows", bool(before) and not lost, lost)
            text = member.command("log", form=()).out
            revoked = re.findall(r"\[revoked] (\w+) \S+ was expelled", text)
            # The first release logged no card or notice.
            had_papers = any(row[-1] != "None" for row in before)
            held = revoked == [tablet.name] * had_papers and "[guest]" not in text
            scene.claim(TOPIC, "a log marks the revoked, and no card holder as a guest", held, text)
        members[0].kill()
        revive(office, members[0], "wiped")
        scene.whole(TOPIC, "an old card works on an empty disk", members)
        fresh = members[1].ticket()
    text = f"a ticket begins with {TICKET}"
    scene.claim(TOPIC, text, fresh.startswith(TICKET), fresh[:12])
    if not ticket.startswith(TICKET):
        reply = scene.peer("latecomer").command("join", ticket, "--audio", "none")
        scene.refused("an earlier release's ticket", 10, reply)
    formats = {(peer.home / "format").read_text().split()[-1] for peer in everybody}
    scene.claim(TOPIC, f"each home is converted to {HOME}", formats == {HOME}, formats)
    spare = scene.peer("spare-office")
    audit = spare.command("log", "--verify", str(export))
    scene.claim(TOPIC, "an old export verifies", audit.status == 0, audit.error)
    restored = spare.command("org", "restore", backup).last
    counts = restored.get("cards"), restored.get("revoked")
    scene.claim(TOPIC, "an old backup is whole", counts == (9, 1), counts)
    for desk in (office.desk, spare):
        cards = desk.home.with_suffix(".cards")
        desk.command("org", "enrol", "--roster", str(office.roster), "--out", str(cards))
        same = [Path(office.card(member)) for member in members]
        held = all((cards / card.name).read_bytes() == card.read_bytes() for card in same)
        scene.claim(TOPIC, "an old organisation makes the same cards again", held, desk.name)


def rows(peer: Peer) -> set[tuple[str, ...]]:
    fields = "event", "call", "view", "device", "time", "seconds", "members", "name", "callsign"
    return {tuple(str(row.get(field)) for field in fields) for row in peer.command("log").events}
