"""`muster log`, held against this check's own record of who came, went and spoke."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator

from history import ARRIVALS, History
from judges import SLACK_S, Finding, Judge
from record import Entry, Json
from scene import PROGRESS_S, Scene

DEPARTURES = {"left", "dropped", "expelled"}
UNSAVED_S = 5 + SLACK_S
"""How much of the log a crash may lose."""
HOLE_MS = 250
"""A gap that shows frames to be lost, and not just bundled."""
PAUSE_MS = 1000
"""The silence that ends a stretch of talk."""


def read_logs(scene: Scene) -> None:
    """Puts the log of each home that has seen a view on record, and has it verified."""
    for peer in scene.peers:
        if not any(peer.home.glob("log/*")):
            continue
        rows = peer.command("log").events
        scene.record.add(peer.name, "logbook", {"rows": rows, "unix": time.time()})
        if any(row["view"] for row in rows):
            audit = peer.command("log", "--verify")
            scene.claim("log", "a real log verifies", audit.status == 0, (peer.name, audit.error))


def changes(history: History) -> Iterator[tuple[Entry, Json, Entry | None, Entry]]:
    """Each logged change, with the views before and after it as they were first reported."""
    for book in history.all("logbook"):
        for row in book.data["rows"]:
            if row["event"] in ARRIVALS | DEPARTURES:
                before = history.first_reports.get((row["call"], row["view"] - 1))
                if after := history.first_reports.get((row["call"], row["view"])):
                    yield book, row, before, after


def rows_are_true(history: History) -> Iterator[Finding]:
    """Each logged change fits the two views, and what was done to that peer."""
    for book, row, before, after in changes(history):
        who, event = history.homes.get(row["device"], "a stranger"), row["event"]
        held = (who in history.seated(after)) == (event in ARRIVALS)
        if event == "joined" and before:
            held &= who not in history.seated(before)
        if event in DEPARTURES:
            held &= had_cause(history, who, event, after.at + SLACK_S)
        yield Finding(held, after, f"{book.who} logs {who} as {event} in view {row['view']}")


def had_cause(history: History, who: str, event: str, at: float) -> bool:
    if event == "expelled":
        return history.latest(who, {"expelling"}, at) > 0
    # A member that moves to another call, or starts with `call --new`, hangs up unasked.
    moved = history.latest(who, {"moved", "regrouping", "muting"}, at) > 0
    if event == "left":
        # So does one that is left alone in a rung call.
        moved |= any(end.data["how"].startswith("other_") for end in history.all("ended", who))
        anew = any("--new" in start.data["line"] for start in history.all("start", who))
        return moved or anew or history.latest(who, {"hang_up", "reassigning"}, at) > 0
    split = any(began < at < ended + PROGRESS_S for began, ended, _ in history.splits())
    return moved or split or history.calm_since(who, who, at) > at - PROGRESS_S


def a_majority_signed(history: History) -> Iterator[Finding]:
    """The votes that a log names for a view are a majority of the view before."""
    for book, row, before, after in changes(history):
        if before:
            seats = dict(zip(before.data["devices"], before.data["members"]))
            held = are_distinct_seats(row["members"], seats) and 2 * len(row["members"]) > len(
                seats
            )
            yield Finding(held, after, f"{book.who} logs votes of {row['members']}")


def are_distinct_seats(names: list[str], seats: dict[str, str]) -> bool:
    """A log adds the start of the device's id to a name only if the new view has it twice."""
    free = dict(seats)
    for name in sorted(names, key=lambda name: "#" not in name):
        plain, _, digits = name.partition("#")
        fits = [
            d for d, seat in free.items() if seat.split("#")[0] == plain and d.startswith(digits)
        ]
        if not fits:
            return False
        del free[fits[0]]
    return True


def no_change_is_missing(history: History) -> Iterator[Finding]:
    """Whoever reported two views in a row, and did not crash soon after, logs what changed."""
    for book in history.all("logbook"):
        rows = (row for row in book.data["rows"] if row["event"] in ARRIVALS | DEPARTURES)
        logged = {(row["call"], row["view"], row["device"]) for row in rows}
        latest: dict[str, Json] = {}
        for view in history.all("view", book.who):
            call, number = view.data["call"], view.data["number"]
            before, latest[call] = latest.get(call), view.data
            if before and before["number"] == number - 1 and is_kept(history, view):
                for device in set(before["devices"]) ^ set(view.data["devices"]):
                    detail = f"no row for {history.homes.get(device)} in view {number}"
                    yield Finding((call, number, device) in logged, view, detail)


def is_kept(history: History, entry: Entry) -> bool:
    """Whether nothing that was done to the peer can have cost its log this moment."""
    crashed = history.latest(entry.who, {"kill", "stop"}, entry.at + UNSAVED_S) > entry.at - SLACK_S
    starts = history.all("start", entry.who)
    harmed = any(s.at > entry.at and s.data["disk"] != "intact" for s in starts)
    return not crashed and not harmed and not history.all("disk_full", entry.who)


def talk_adds_up(history: History) -> Iterator[Finding]:
    """Logged talk lasts as long as the frames that were played, if the peer never crashed."""
    for book in history.all("logbook"):
        played: Counter[str] = Counter()
        logged: Counter[str] = Counter()
        stretches: Counter[str] = Counter()
        bridged: dict[str, float] = defaultdict(float)
        for hearing in history.all("hearing", book.who):
            played.update({s["device"]: s["recent"] / 50 for s in hearing.data["speakers"]})
            # A stretch goes on through lost frames. Each one that came bridges at most the gap.
            for heard in hearing.data["speakers"]:
                if HOLE_MS < heard["gap_ms"] < PAUSE_MS:
                    spanned = min(heard["recent"] * heard["gap_ms"] / 1000, 1)
                    bridged[heard["device"]] += max(spanned - heard["recent"] / 50, 0)
        for row in book.data["rows"]:
            if row["event"] == "spoke" and history.homes.get(row["device"]) != book.who:
                logged[row["device"]] += row["seconds"]
                stretches[row["device"]] += 1
        whole = not any(history.all(what, book.who) for what in ("kill", "stop", "disk_full"))
        whole &= all(start.data["disk"] == "intact" for start in history.all("start", book.who))
        for device in played.keys() | logged.keys():
            # A life's last second is in no `hearing` line, and a stretch spans a second's silence.
            lives = len(history.all("start", history.homes.get(device)))
            slack = 2 * max(stretches[device], lives) + 0.1 * played[device]
            excess = logged[device] - played[device]
            held = excess <= slack + bridged[device]
            held &= not whole or -excess <= 0.5 + 0.1 * played[device]
            detail = f"{logged[device]:.1f} s of {history.homes.get(device)}'s {played[device]:.1f}"
            yield Finding(held, book, detail)


LOG_JUDGES: dict[Judge, str] = {
    rows_are_true: "log",
    a_majority_signed: "one view",
    no_change_is_missing: "log",
    talk_adds_up: "log",
}
