"""The five promises, held against a record. Each judge yields one finding for each thing checked."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from history import History
from record import Entry

REKEY_S = 2.0
GAP_MS = 500
SLACK_S = 0.25
"""An event is timed when it is read from a pipe, a little after what it tells of."""
COMPANIONS_S = 10.0
"""How long those who were dropped together may keep their old key once they are back."""
OVERLAP_S = 3.0
"""How long a peer that has moved to another call goes on hearing the old one."""
STRAGGLER_S = 15.0
"""The same, for a speaker who stays behind."""
SETTLE_S = 1 + SLACK_S
"""A `hearing` event this long after a disturbance counts no frame from before it."""


class Finding(NamedTuple):
    held: bool
    entry: Entry
    detail: str


def same_list(history: History) -> Iterator[Finding]:
    """Every peer that reports a view reports the same one, and is seated in it."""
    for view in history.all("view"):
        first = history.first_reports[view.data["call"], view.data["number"]]
        held = view.data == first.data and view.who in history.seated(view)
        yield Finding(held, view, f"view {view.data['number']}, against {first.who}'s")


def majority_was_there(history: History) -> Iterator[Finding]:
    """A view appears only where a majority of the one before has just been running."""
    for (call, number), view in history.first_reports.items():
        if before := history.first_reports.get((call, number - 1)):
            voters = history.seated(before)
            there = {who for who in voters if history.ran(who, view.at - REKEY_S, view.at)}
            yield Finding(2 * len(there) > len(voters), view, f"view {number}: only {there}")


def only_the_seated_hear(history: History) -> Iterator[Finding]:
    """A listener plays no more frames than were spoken while the speaker's view seated it."""
    for began, hearing in history.seconds_heard():
        # A stopped listener finds older frames waiting in its socket.
        if history.latest(hearing.who, {"cont"}, hearing.at) > began - SLACK_S:
            began = min(began, history.latest(hearing.who, {"stop"}, hearing.at))
        since, until = began - SLACK_S, hearing.at + SLACK_S
        for heard in hearing.data["speakers"]:
            if not heard["recent"]:
                continue
            speaker = history.homes.get(heard["device"], "a stranger")
            # What is still heard of a call that was left for another is told under the new id.
            spans = [(hearing.data["call"], since, until)] + [
                (move.data["call"], since, min(until, overlap_end(history, move, speaker)))
                for move in history.all("moved", hearing.who)
                if move.data["call"] != hearing.data["call"] and move.at < hearing.at
            ]
            spoken = sum(50 * history.seconds_seating(speaker, hearing.who, *s) for s in spans)
            listed = any(history.seconds_seating(hearing.who, speaker, *s) for s in spans)
            listed = listed or history.is_saving(hearing, speaker)
            # It also has its seat in the next call, and hears that, before it says that it moves.
            for move in history.all("moved", hearing.who):
                if move.data["call"] == hearing.data["call"] and 0 < move.at - hearing.at < REKEY_S:
                    ahead = (move.data["successor"], since, until)
                    if seconds := history.seconds_seating(speaker, hearing.who, *ahead):
                        spoken, listed = max(spoken, 50 * seconds), True
            companions = any(
                {hearing.who, speaker} <= side
                and split < hearing.at < healed + COMPANIONS_S + SETTLE_S
                and any(
                    history.seconds_seating(speaker, hearing.who, call, split, hearing.at)
                    for call, _, _ in spans
                )
                for split, healed, side in history.splits()
            )
            if companions:
                spoken, listed = max(spoken, 50 * (until - since)), True
            # The frame that is being captured at either end of a seat may count or not.
            held = listed and spoken > 0 and heard["recent"] <= spoken + 2
            yield Finding(held, hearing, f"{heard['recent']} frames of {speaker}'s {spoken:.0f}")


def overlap_end(history: History, move: Entry, speaker: str) -> float:
    followed = [m.at for m in history.all("moved", speaker) if m.data["call"] == move.data["call"]]
    both_moved = max(move.at, max(followed, default=math.inf))
    return min(both_moved + OVERLAP_S, move.at + STRAGGLER_S) + SLACK_S


def nothing_from_before(history: History) -> Iterator[Finding]:
    """A newcomer has played no more frames than were spoken since a view first seated it."""
    for who in set(history.homes.values()):
        for hearing in [line for line in history.all("hearing", who) if line.data["speakers"]][:1]:
            seats = [v.at for v in history.all("view") if who in history.seated(v)]
            spoken = (hearing.at - min(seats, default=hearing.at) + SLACK_S) * 50
            most = max((heard["frames"] for heard in hearing.data["speakers"]), default=0)
            yield Finding(most <= spoken, hearing, f"{most} frames of {spoken:.0f}")


def never_back(history: History) -> Iterator[Finding]:
    """No peer reports a view older than one that it has reported, unless its disk was changed."""
    highest: dict[str, dict[str, int]] = {}
    for entry in history.entries:
        if entry.what == "start" and entry.data["disk"] != "intact":
            highest.pop(entry.who, None)
        elif entry.what == "view":
            calls, number = highest.setdefault(entry.who, {}), entry.data["number"]
            before = calls.get(entry.data["call"], 0)
            yield Finding(number >= before, entry, f"view {number} after {before}")
            calls[entry.data["call"]] = max(number, before)


def never_live_in_the_past(history: History) -> Iterator[Finding]:
    """Whatever its disk holds, a restarted peer plays audio only in a view newer than before.

    The members of a side call are played as part of the old call, but under that call's own key.
    """
    for _, hearing in history.seconds_heard():
        born = history.latest(hearing.who, {"start"}, hearing.at)
        told = [e for e in history.all("beside", hearing.who) if born < e.at < hearing.at][-1:]
        beside = {who for e in told for call in e.data["beside"] for who in call["members"]}
        if any(it["recent"] and it["name"] not in beside for it in hearing.data["speakers"]):
            views = history.views(hearing.who, hearing.data["call"])
            if before := [view.data["number"] for view in views if view.at < born]:
                now = [v.data["number"] for v in views if born < v.at < hearing.at + SLACK_S]
                yield Finding(max(now, default=0) > max(before), hearing, f"in views {now}")


def minority_changes_nothing(history: History) -> Iterator[Finding]:
    """During a split, a side without a majority reports no new view and records no leave."""
    for began, ended, far in history.splits():
        since, until = began + history.blur + SLACK_S, ended - history.blur
        latest = {call: v for (call, _), v in sorted(history.first_reports.items()) if v.at < since}
        for call, last in latest.items():
            members, number = history.seated(last), last.data["number"]
            for who in set(history.homes.values()):
                side = members & far if who in far else members - far
                if 2 * len(side) <= len(members):
                    changes = [v for v in history.views(who, call) if v.data["number"] > number]
                    changes += [
                        end
                        for end in history.all("ended", who)
                        if who in members and (end.data["call"], end.data["how"]) == (call, "left")
                    ]
                    changes = [change for change in changes if since < change.at < until]
                    yield Finding(not changes, (changes or [last])[0], f"{who} changed the list")


def rekey_in_time(history: History) -> Iterator[Finding]:
    """Each undisturbed member has a view within 2 s of the first peer that has it."""
    for (call, number), first in history.first_reports.items():
        due = first.at + REKEY_S
        for who in history.seated(first):
            if history.calm_since(who, who, due) > first.at or any(
                began < due and first.at < ended and (who in side) != (first.who in side)
                for began, ended, side in history.splits()
            ):
                continue
            # A `view` line says that the view is saved.
            if history.is_full(who, first.at, due):
                continue
            views = history.views(who, call)
            # `call --new` takes a seat in each saved call only to hang it up, and reports neither.
            start = [entry for entry in history.all("start", who) if entry.at < due][-1]
            if "--new" in start.data["line"] and views and views[0].at < start.at:
                continue
            # Somebody who looks for a channel may ask two of its calls, and enters only one.
            seeks = (
                start.data["line"][0] == "up" or start.data["line"][1] == first.data["call_name"]
            )
            entered = {v.data["call"] for v in history.all("view", who) if start.at < v.at < due}
            if seeks and entered and call not in entered:
                continue
            # A member that has moved to another call says no more of this one.
            last = max((view.at for view in views if view.at < due), default=start.at)
            if any(m.data["call"] == call and last < m.at < due for m in history.all("moved", who)):
                continue
            held = any(view.data["number"] >= number and view.at <= due for view in views)
            yield Finding(held, first, f"{who} lacks view {number} after 2 s")


def gaps(history: History) -> Iterator[tuple[Entry, str, int]]:
    """The longest gap, in ms, of each second of each pair that stays.

    A pair stays from when the listener is seen to hear the speaker, until either is disturbed.
    It stays through a merge of calls.
    A second with few frames counts as the gap that they add up to.
    """
    heard_at: dict[tuple[str, str, str], float] = {}
    for began, hearing in history.seconds_heard():
        speakers = {history.homes.get(s["device"]): s for s in hearing.data["speakers"]}
        line = history.line(hearing)
        for speaker in set(history.homes.values()) - {hearing.who}:
            pair = hearing.who, speaker, line
            settled = history.calm_since(hearing.who, speaker, hearing.at) + SETTLE_S
            heard = speakers.get(speaker, {"recent": 0, "gap_ms": 0})
            if heard_at.get(pair, -1) >= settled:
                missing = round((hearing.at - began) * 1000) - 20 * heard["recent"]
                yield hearing, speaker, max(heard["gap_ms"], missing if missing > GAP_MS else 0)
            if heard["recent"]:
                heard_at[pair] = hearing.at


def no_long_gap(history: History) -> Iterator[Finding]:
    """No pair that stays has a gap over 500 ms."""
    for hearing, speaker, gap_ms in gaps(history):
        yield Finding(gap_ms <= GAP_MS, hearing, f"{gap_ms} ms without {speaker}")


def no_crash(history: History) -> Iterator[Finding]:
    """Every line is an event, and every exit has a documented status or was a kill."""
    documented = {0, 1, 2, 3, *range(10, 17), 18, *range(20, 26), *range(30, 36), 40, 130, 143}
    for entry in history.all("exit"):
        born = history.latest(entry.who, {"start"}, entry.at)
        # Until its port is open, Ctrl-C is a kill too.
        fatal = (
            {"kill", "hang_up"}
            if history.latest(entry.who, {"started"}, entry.at) < born
            else {"kill"}
        )
        was_killed = history.latest(entry.who, fatal, entry.at) > born
        yield Finding(entry.data["status"] in documented or was_killed, entry, str(entry.data))
    for entry in history.all("garbled"):
        yield Finding(False, entry, entry.data["line"])


Judge = Callable[[History], Iterator[Finding]]

JUDGES: dict[Judge, str] = {
    same_list: "one view",
    majority_was_there: "one view",
    only_the_seated_hear: "secrecy",
    nothing_from_before: "secrecy",
    never_back: "disk",
    never_live_in_the_past: "disk",
    minority_changes_nothing: "minority",
    rekey_in_time: "time",
    no_long_gap: "time",
    no_crash: "commands",
}
