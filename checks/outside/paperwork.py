"""Stories about files: rosters, cards, secrets on disk, the log's audit, and a full disk."""

import base64
import csv
import io
import json
import os
import re
import shutil
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from office import CHANNEL, Office, introduce, on_channel
from peer import Peer
from scene import Scene, Skipped

TOPIC = "organisation"
ROWS = [["Åsa Berg", "MED-7", "MED-1 LOG"], ["Sam Lee", "LOG-2", "LOG"], ["Sam Lee", "LOG-3", ""]]
WINDOW = 16
"""This many bytes of a secret in a row are a leak."""


def enrolment(scene: Scene) -> None:
    """Rosters as spreadsheets save them, a restored key, each refusal, and 6,000 rows."""
    office, heir, user = Office(scene), scene.peer("heir"), scene.peer("user")
    office.print_cards([",".join(row) for row in ROWS])
    cards = {path.name: path.read_bytes() for path in office.cards.glob("*.card")}
    modes = {path.stat().st_mode & 0o777 for path in office.cards.glob("*.card")}
    scene.claim(TOPIC, "one card a row, with mode 0600", len(cards) == 3 and modes == {0o600})
    backup, out = scene.folder / "backup", scene.folder / "again"
    office.desk.command("org", "backup", str(backup))
    heir.command("org", "restore", str(backup))
    enrol = ("org", "enrol", "--roster", str(office.roster), "--out", str(out))

    def table(cell: str, header: str = "name,callsign,channels") -> str:
        return "".join(cell.join(row) + "\r\n" for row in [header.split(","), *ROWS])

    for text, roster in {
        "semicolons and a byte-order mark": table(";").encode("utf-8-sig"),
        "Unicode text": table("\t", "Name,CALLSIGN,Channels").encode("utf-16"),
        "a title and empty rows": f"Roster,,\n,,\n{table(',')},,\n\n".encode(),
        "loose accents and spaces": table(" , ").replace("Å", "A\u030a").encode(),
    }.items():
        office.roster.write_bytes(roster)
        reply = heir.command(*enrol)
        same = cards == {path.name: path.read_bytes() for path in out.glob("*.card")}
        scene.claim(TOPIC, f"a restored key and {text} give the same cards", same, reply.error)
        shutil.rmtree(out, ignore_errors=True)
    for text, roster in {
        "a callsign twice": (table(",") + "Eve,med-7,\n").encode(),
        "an older encoding": table(",").encode("cp1252"),
    }.items():
        office.roster.write_bytes(roster)
        reply = heir.command(*enrol)
        scene.refused(f"a roster with {text}", 43, reply)
        named = re.search(r"(row|line) \d", reply.error) and not any(out.glob("*.card"))
        scene.claim(TOPIC, "it names the row, and makes no card", bool(named), reply.error)

    card = cards["MED-7.card"].decode()
    scene.refused("`org enrol` with no key", 44, user.command(*enrol))
    scene.refused("a card cut short", 41, user.command("init", "-", given=card[:150]))
    typo = card[:90] + ("A" if card[90] != "A" else "B") + card[91:]
    scene.refused("a mistyped card", 41, user.command("init", "-", given=typo))
    reply = user.command("init", "-", given="> " + card.lower().replace("\n", "\r\n> "))
    scene.claim(TOPIC, "a card survives mail", reply.last.get("name") == "Åsa Berg", reply.error)
    scene.refused("a second card", 3, user.command("init", str(office.cards / "LOG-2.card")))
    abroad = Office(scene, "abroad")
    foreign = abroad.revoke(abroad.people("foreigner", 1)[0])
    scene.refused("another organisation's notice", 42, user.command("notice", foreign))
    notice = office.desk.command("org", "revoke", "log-2").last["notice"]
    scene.refused("a notice cut short", 42, user.command("notice", notice[:-8]))
    scene.refused("revoking a shared name", 3, heir.command("org", "revoke", "Sam Lee"))

    rows = [f"Person {n},P-{n},MED-{n % 50};LOG" for n in range(6000)]
    reply = abroad.print_cards(rows)
    scene.figure("6,000 rows, s", round(reply.seconds, 1))
    scene.claim(TOPIC, "6,000 rows take under 10 s", reply.status == 0 and reply.seconds < 10)
    before = {path: path.stat().st_mtime_ns for path in abroad.cards.glob("P-*")}
    abroad.print_cards([rows[0] + ";AIR", *rows[1:]])
    changed = {path.name for path, was in before.items() if path.stat().st_mtime_ns != was}
    scene.claim(TOPIC, "a rerun changes what changed", changed == {"P-0.card", "P-0.png"}, changed)
    shutil.rmtree(abroad.cards)


def secrets(scene: Scene) -> None:
    """After a call, no home, log or output holds part of a ticket's secret or of a card's."""
    office = Office(scene)
    members, guest = office.people("member", 3), scene.peer("guest")
    introduce(members)
    on_channel(scene, "three who start at once are one call", members)
    first = members[0].ticket()
    scene.whole("channels", "a ticket brings a guest", [*members, guest.start("join", first)])
    second = members[0].command("invite", "--cancel").last["ticket"]
    for member in members:
        member.command("status")
    view = members[0].last("view")
    public = [view["call"], *view["devices"]]
    public += [members[0].command("status").last["card"]["organisation_id"]]
    known = [bytes.fromhex(text) for text in public] + [b"Valley Relief", CHANNEL.encode()]
    time.sleep(1)
    scene.close()

    # A ticket's secret follows the call's id. What a card shares with the same person's card for
    # more channels, and is not public, is the key and the shared secrets.
    of_tickets = {decoded(ticket, 7).split(known[0])[1][:WINDOW] for ticket in (first, second)}
    card = (members[0].home / "card").read_text()
    office.print_cards([f"member0,MEMBER0-1,{CHANNEL};SPARE"])
    wider = Path(office.card(members[0])).read_text().split("\n\n")[0].replace("\n", "")
    of_card = windows(decoded(card, 11), known) & windows(decoded(wider, 11), known)
    # A key of 32 bytes has 17 windows, and each shared secret one.
    scene.claim("secrets", "the secrets can be told", len(of_tickets) == 2 and len(of_card) >= 19)

    for peer in [*members, guest]:
        for path in peer.home.rglob("*"):
            if path.is_file():
                leak = shows(
                    path.read_bytes(), of_tickets | (set() if path.name == "card" else of_card)
                )
                scene.claim("secrets", "a home holds no secret but its card", not leak, path)
                private = path.name == "format" or not path.stat().st_mode & 0o077
                scene.claim("secrets", "only its owner can read it", private, path)
        peer.command("log", "--export", form=())
    printed = json.dumps([entry.data for entry in scene.record.entries]).encode()
    scene.claim("secrets", "no output shows a card's secret", not shows(printed, of_card))
    caught = shows(card.encode(), of_card) and shows(printed, of_tickets)
    scene.claim("forged records", "a card in a file, and a printed ticket, are seen", caught)


def decoded(text: str, prefix: int) -> bytes:
    letters = text.strip()[prefix:].upper()
    return base64.b32decode(letters + "A" * (-len(letters) % 8))[: len(letters) * 5 // 8]


def windows(data: bytes, public: list[bytes]) -> set[bytes]:
    parts = re.split(b"|".join(map(re.escape, public)), data)
    return {part[n : n + WINDOW] for part in parts for n in range(len(part) - WINDOW + 1)}


def shows(data: bytes, secret: set[bytes]) -> bool:
    """Whether the data holds any of these, raw or in hex, base 32 or base 64 at any alignment."""
    capitals = data.upper()
    return any(
        part in data
        or part.hex().upper().encode() in capitals
        or any(base64.b32encode(part[n : n + 10]) in capitals for n in range(5))
        or any(base64.b64encode(part[n : n + 12]) in data for n in range(3))
        for part in secret
    )


def audit(scene: Scene) -> None:
    """A call with each kind of change is exported. The export verifies, and no altered one does."""
    members = scene.call(6)
    keeper, auditor = members[0], scene.peer("auditor")
    formula = "=1+cmd|x"
    members.append(scene.peer("formula").start("join", keeper.ticket(), name=formula))
    scene.whole("progress", "a call admits a newcomer", members)
    leaver, dead, outcast = (members.pop(1) for _ in range(3))
    leaver.hang_up()
    dead.kill()
    scene.whole("progress", "a dead member is dropped", [*members, outcast])
    scene.expel(outcast, members[:3])
    members.append(dead.start("join"))
    scene.whole("progress", "a member returns by itself (intact)", members)
    code = keeper.command("status").last["calls"][0]["safety_codes"][0]["code"]
    for member in members[1:]:
        member.stop()
    scene.soon("minority", "a frozen call says so", lambda: keeper.last("phase")["phase"] != "live")
    keeper.hang_up()
    scene.exits("commands", "Ctrl-C ends a peer within 3 s", keeper, 0, limit=3.5)

    rows = {(row["event"], row["name"]) for row in keeper.command("log").events}
    wanted: set[tuple[str, str | None]] = {
        ("left", leaver.name),
        ("dropped", dead.name),
        ("expelled", outcast.name),
    }
    wanted |= {("returned", dead.name), ("spoke", formula), ("cut_off", None), ("ended", None)}
    scene.claim("log", "the log has each kind of row", wanted <= rows, wanted - rows)
    table = csv.reader(io.StringIO(keeper.command("log", form=("--csv",)).out))
    cells = [cell for row in table for cell in row]
    safe = f"'{formula}" in cells and not any(cell.startswith(tuple("=+-@")) for cell in cells)
    scene.claim("log", "no cell of `--csv` is a formula", safe)

    def verify(lines: list[str]) -> tuple[int, list[object]]:
        file = scene.folder / "export"
        file.write_text("\n".join([header, *lines]) + "\n")
        reply = auditor.command("log", "--verify", str(file))
        return reply.status, [(s["first"], s["code"]) for s in reply.last.get("stretches", [])]

    header, *lines = keeper.command("log", "--export", form=()).out.splitlines()
    result = verify(lines[:-1])
    scene.claim("log", "`--verify` refuses an export that lost its end", result[0] == 50, result)
    # A forger leaves out the count of lines, so each refusal below rests on the chain.
    header = json.dumps({"muster_log": json.loads(header)["muster_log"]})
    result = verify(lines)
    scene.claim("log", "an export verifies, to the safety code", result == (0, [(1, code)]), result)
    for n in range(1, len(lines) - 1):
        for text, altered in {
            "a view left out": lines[:n] + lines[n + 1 :],
            "two views swapped": [*lines[:n], lines[n + 1], lines[n], *lines[n + 2 :]],
            "a line cut short": [*lines[:n], lines[n][:-30], *lines[n + 1 :]],
        }.items():
            result = verify(altered)
            scene.claim("log", f"`--verify` refuses {text}", result[0] == 50, (n, result))
    for _ in range(300):
        n = scene.random.randrange(len(lines))
        entry = json.loads(lines[n])
        link = bytearray(base64.b64decode(entry["link"] + "=="))
        place = scene.random.randrange(len(link))
        link[place] ^= 1 << scene.random.randrange(8)
        padding = "" if entry["link"].endswith("=") else "="
        entry["link"] = base64.b64encode(link).decode().rstrip(padding)
        result = verify([*lines[:n], json.dumps(entry), *lines[n + 1 :]])
        where = f"line {n + 2}, byte {place} of {len(link)}: {result}"
        scene.claim("log", "`--verify` refuses a flipped bit", result[0] == 50, where)


def full_disk(scene: Scene) -> None:
    """The leader's disk fills while visitors come and go. It is killed, and comes back so."""
    if os.geteuid() != 0:
        raise Skipped("it needs root, to mount a small disk")
    full, *rest = (scene.peer(f"member{n}") for n in range(5))
    members = [full, *rest]
    full.home.mkdir()
    with ExitStack() as undo:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "small", full.home], check=True)
        undo.callback(subprocess.run, ["umount", str(full.home)], check=True)
        undo.callback(scene.close)
        scene.form(members)
        scene.record.add(full.name, "disk_full")
        with suppress(OSError):
            (full.home / "ballast").write_bytes(bytes(1 << 20))
        # A call's record has room to spare, so it takes many views to need more.
        visitor = scene.peer("visitor")
        for _ in range(200):
            if not full.last("writable"):
                visit(scene, visitor, rest[0])
        scene.claim("disk", "a peer says that its disk is full", bool(full.last("writable")))
        since = time.monotonic()
        newcomer = scene.peer("newcomer").start("join", rest[0].ticket())
        rest.append(newcomer)
        talking = [full, *rest]
        scene.soon(
            "disk",
            "it hears and is heard, and the rest go on",
            lambda: all(m.hears(talking, since) for m in talking),
        )
        scene.claim("disk", "it reports no view unsaved", newcomer.device not in full.seated)
        full.start("join")
        scene.record.add(full.name, "disk_full")
        time.sleep(3)
        (full.home / "ballast").unlink()
        scene.record.add(full.name, "disk_freed")
        if not full.running:
            scene.exits("disk", "a peer that cannot start on a full disk says so", full, 23)
            full.start("join")
        scene.whole("disk", "with room again, it is a member as before", talking)


def visit(scene: Scene, visitor: Peer, host: Peer) -> None:
    visitor.start("join", host.last("ticket")["ticket"])
    scene.soon("progress", "a visitor gets in", lambda: bool(visitor.seated))
    visitor.hang_up()
    scene.exits("commands", "Ctrl-C ends a peer within 3 s", visitor, 0, limit=3.5)
