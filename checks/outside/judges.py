"""The five promises, held against a record. Each judge yields one finding for each thing checked."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from history import ACTS, ARRIVALS, History
from record import Entry

REKEY_S = 2.0
GAP_MS = 500
SLACK_S = 0.25
"""An event is timed when it is read from a pipe, a little after what it tells of."""
COMPANIONS_S = 10.0
"""How long after a heal those who were dropped together may take to have seats again."""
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
        started = history.last(view.who, "started", view.at)
        is_seated = started is not None and started.data["device"] in view.data["devices"]
        held = view.data == first.data and is_seated
        yield Finding(held, view, f"view {view.data['number']}, against {first.who}'s")


def majority_was_there(history: History) -> Iterator[Finding]:
    """A view appears only where a majority of the one before has just been running, in reach."""
    for (call, number), view in history.first_reports.items():
        if before := history.first_reports.get((call, number - 1)):
            voters, span = history.seated(before), (view.at - REKEY_S, view.at)
            running = {who for who in voters if history.ran(who, *span)}
            there = {who for who in running if not history.parted(who, view.who, *span)}
            yield Finding(2 * len(there) > len(voters), view, f"view {number}: only {there}")


def only_the_seated_hear(history: History) -> Iterator[Finding]:
    """A listener plays no more frames than were spoken while the speaker's view seated it."""
    second_before: dict[tuple[str, str], int] = {}
    reports: dict[tuple[str, str], list[tuple[float, Entry]]] = {}
    for began, hearing in history.seconds_heard():
        own = reports.setdefault((hearing.who, hearing.data["call"]), [])
        own.append((began, hearing))
        # A stopped listener finds older frames waiting in its socket, and so does a stopped relay.
        sleepers = history.homes.values() if history.all("turmoil") else [hearing.who]
        woken = (s for s in sleepers if history.latest(s, {"cont"}, hearing.at) > began - SLACK_S)
        began = min([began, *(history.latest(who, {"stop"}, hearing.at) for who in woken)])
        since, until = began - SLACK_S, hearing.at + SLACK_S
        for heard in hearing.data["speakers"]:
            played_before = second_before.get((hearing.who, heard["device"]), 0)
            second_before[hearing.who, heard["device"]] = heard["recent"]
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
            # One who wakes plays what waited for it under the views by which it catches up.
            lately = (v for v in history.all("view", hearing.who) if began < v.at < hearing.at)
            listed = listed or any(
                history.is_stale(v) and speaker in history.seated(v) for v in lately
            )
            # It also has its seat in the next call, and hears that, before it says that it moves.
            for move in history.all("moved", hearing.who):
                if move.data["call"] == hearing.data["call"] and 0 < move.at - hearing.at < REKEY_S:
                    ahead = (move.data["successor"], since, until)
                    if seconds := history.seconds_seating(speaker, hearing.who, *ahead):
                        spoken, listed = max(spoken, 50 * seconds), True
            # A speaker that has no seat yet may talk to those who were dropped with it.
            listed = listed or are_companions(history, hearing, speaker)
            # So may one that has lost its seat to a call that then froze, and its old view decides.
            listed = listed or bool(history.all("turmoil"))
            # A listener that is short of CPU plays a second's frames late, if it had a seat then.
            waiting = 0.0
            if spoken > 50 * (until - since) - 1:
                earlier = ((call, since - 1, min(since, end)) for call, _, end in spans)
                seconds = sum(history.seconds_seating(speaker, hearing.who, *s) for s in earlier)
                waiting = max(50 * min(seconds, 1) - played_before, 0)
            if heard["recent"] > spoken + waiting:
                waiting = max(waiting, backlog(history, own, speaker, since))
            spoken += waiting
            # The frame that is being captured at either end of a seat may count or not.
            held = listed and spoken > 0 and heard["recent"] <= spoken + 2
            yield Finding(held, hearing, f"{heard['recent']} frames of {speaker}'s {spoken:.0f}")


def backlog(
    history: History, reports: list[tuple[float, Entry]], speaker: str, until: float
) -> float:
    """How many frames, spoken under its seat before `until`, a late listener has yet to play.

    It counts back through its `hearing` reports, for as long as each ended with the listener
    still to come by a view that another had reported.
    """
    *earlier, (_, hearing) = reports
    listener, call = hearing.who, hearing.data["call"]
    views = [view for view in history.views(listener, call) if view.at < hearing.at + SLACK_S]
    calm = history.calm_since(listener, speaker, hearing.at, one_way=True)
    most, frames = 0.0, 0
    for since, report in reversed(earlier):
        if report.at < calm or not any(decided(history, v) < report.at < v.at for v in views):
            break
        frames += played(history, report).get(speaker, 0)
        seconds = history.seconds_seating(speaker, listener, call, max(since, calm), until)
        most = max(most, 50 * seconds - frames)
    return most


def are_companions(history: History, hearing: Entry, speaker: str) -> bool:
    """Whether the two have lately been cut off together, and both lost their seats."""
    lately, pair = hearing.at - COMPANIONS_S - SETTLE_S, (hearing.who, speaker)
    return any(
        all(history.was_omitted(who, hearing.data["call"], began, hearing.at) for who in pair)
        for began in history.splits_beside(*pair, lately, hearing.at)
    )


def overlap_end(history: History, move: Entry, speaker: str) -> float:
    followed = [m.at for m in history.all("moved", speaker) if m.data["call"] == move.data["call"]]
    both_moved = max(move.at, max(followed, default=math.inf))
    return min(both_moved + OVERLAP_S, move.at + STRAGGLER_S) + SLACK_S


def the_barred_hear_nothing(history: History) -> Iterator[Finding]:
    """In no call does an expelled device play somebody who saw that vote carried."""
    for poll in history.all("poll"):
        if poll.data["motion"] == "expel" and poll.data["carried"]:
            barred = history.homes.get(poll.data["device"], "a stranger")
            starts = history.all("start", poll.who)
            harms = (s.at for s in starts if s.at > poll.at and s.data["disk"] != "intact")
            forgotten = min(harms, default=math.inf)
            for hearing in history.all("hearing", barred):
                # A stopped listener finds older frames waiting in its socket.
                since = max(poll.at, history.latest(barred, {"cont"}, hearing.at))
                if since + SETTLE_S < hearing.at < forgotten:
                    frames = played(history, hearing).get(poll.who, 0)
                    yield Finding(not frames, hearing, f"{frames} frames of {poll.who}")


def played(history: History, hearing: Entry) -> dict[str, int]:
    """How many frames of each speaker this second had, if any."""
    speakers = (s for s in hearing.data["speakers"] if s["recent"])
    return {history.homes.get(s["device"], "a stranger"): s["recent"] for s in speakers}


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
    """Whatever its disk holds, a restarted peer plays audio only in a view newer than before."""
    for _, hearing in history.seconds_heard():
        born = history.latest(hearing.who, {"start"}, hearing.at)
        if played(history, hearing):
            views = history.views(hearing.who, hearing.data["call"])
            if before := [view.data["number"] for view in views if view.at < born]:
                now = [v.data["number"] for v in views if born < v.at < hearing.at + SLACK_S]
                held = max(now, default=0) > max(before)
                if not now and history.is_full(hearing.who, hearing.at - SLACK_S, hearing.at):
                    held = plays_in_an_unsaved_view(history, hearing, born, max(before))
                yield Finding(held, hearing, f"in views {now}")


def plays_in_an_unsaved_view(history: History, hearing: Entry, born: float, before: int) -> bool:
    """Whether the others show a listener, which can save and report no view, to be in a new one.

    A log names the view that gave this life its seat. Each speaker that it plays has had that
    view, or a later one that seats it, for long enough to speak those frames.
    """
    call, until = hearing.data["call"], hearing.at + SLACK_S
    arrivals = {
        row["view"]
        for book in history.all("logbook")
        for row in book.data["rows"]
        if row["event"] in ARRIVALS
        and (row["call"], history.homes.get(row["device"])) == (call, hearing.who)
    }
    firsts = (history.first_reports.get((call, n)) for n in sorted(arrivals) if n > before)
    seat = next((first for first in firsts if first and first.at > born), None)
    return seat is not None and all(
        frames <= 50 * (until - seat.at)
        and any(
            view.data["number"] >= seat.data["number"] and hearing.who in history.seated(view)
            for view in history.views(speaker, call)
            if view.at < until
        )
        for speaker, frames in played(history, hearing).items()
    )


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
                    # One that was certified before the cut may be saved, and so reported, after it.
                    cut_at = began + history.blur
                    changes = [v for v in changes if history.logged(v, v.at) > cut_at]
                    changes += [
                        end
                        for end in history.all("ended", who)
                        if who in members and (end.data["call"], end.data["how"]) == (call, "left")
                    ]
                    changes = [change for change in changes if since < change.at < until]
                    yield Finding(not changes, (changes or [last])[0], f"{who} changed the list")


def minority_starts_nothing(history: History) -> Iterator[Finding]:
    """Beside a frozen call nobody gets a seat in a new one, unless a person has asked for that.

    A member that has its key must ask for itself. One that has restarted may also press. A
    newcomer may enter a call that anybody on its side asked for, and a recorder or gateway one
    that a fellow member asked for.
    """
    everybody = set(history.homes.values())
    for began, ended, far in history.splits():
        since, until = began + history.blur + SLACK_S, ended - history.blur
        for side in (far, everybody - far):
            frozen = {who for who in side if is_in_a_minority(history, who, side, since)}
            for who in side if frozen else ():
                # A side call has no `view`.
                seats = history.all("view", who) + history.all("beside", who)
                known = {view.data["call"] for view in history.all("view", who) if view.at < since}
                new = [
                    seat
                    for seat in seats
                    if since < decided(history, seat)
                    and seat.at < until
                    and (seat.data.get("beside") or seat.data["call"] not in known)
                    and any(remembers(history, member, since, seat.at) for member in frozen)
                ]
                unasked = [seat for seat in new if not asked(history, seat, began, side, frozen)]
                where = unasked[0] if unasked else Entry(began, who, "", {})
                yield Finding(not unasked, where, f"a `{where.what}` that nobody asked for")


def decided(history: History, seat: Entry) -> float:
    """A mover may report, during a split, a seat that was voted before it."""
    return history.first_reports.get((seat.data["call"], seat.data.get("number", 0)), seat).at


def is_in_a_minority(history: History, who: str, side: set[str], at: float) -> bool:
    view = history.last(who, "view", at)
    if not view or history.latest(who, {"ended", "hang_up", "expelling"}, at) > view.at:
        return False
    return 2 * len(history.seated(view) & side) <= len(history.seated(view))


def remembers(history: History, who: str, since: float, until: float) -> bool:
    """Whether the peer runs at the end of the span, with the record that it had at the start."""
    starts = (s for s in history.all("start", who) if since < s.at < until)
    kept = all(start.data["disk"] == "intact" for start in starts)
    left = history.latest(who, {"hang_up"}, until) > since
    return kept and not left and history.ran(who, until, until)


def asked(history: History, seat: Entry, since: float, side: set[str], frozen: set[str]) -> bool:
    if seat.who not in frozen or not remembers(history, seat.who, since, seat.at):
        return any(history.latest(who, ACTS, seat.at) > since for who in side)
    if not is_a_person(history, seat):
        return any(history.latest(who, ACTS, seat.at) > since for who in frozen)
    restarted = history.latest(seat.who, {"start"}, seat.at) > since
    if restarted and history.latest(seat.who, {"pressing"}, seat.at) > since:
        return any(history.latest(who, ACTS, seat.at) > since for who in side)
    return history.latest(seat.who, ACTS, seat.at) > since


def is_a_person(history: History, seat: Entry) -> bool:
    start = history.last(seat.who, "start", seat.at)
    return not start or not {"--mic", "--speaker"} & set(start.data["line"])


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
    It stays through a merge of calls. A dropped listener does not stay: it may miss a speaker
    who was dropped with it, and has a seat again sooner.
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
            if heard_at.get(pair, -1) >= settled and not awaits_its_seat(
                history, hearing, speaker, heard_at[pair] - SETTLE_S
            ):
                missing = round((hearing.at - began) * 1000) - 20 * heard["recent"]
                yield hearing, speaker, max(heard["gap_ms"], missing if missing > GAP_MS else 0)
            if heard["recent"]:
                heard_at[pair] = hearing.at


def awaits_its_seat(history: History, hearing: Entry, speaker: str, since: float) -> bool:
    """Whether a companion has had a view without the listener since then."""
    if not are_companions(history, hearing, speaker):
        return False
    seats = [span.start for span in history.seatings(None, speaker, hearing.data["call"])]
    spans = history.seatings(speaker, hearing.who, hearing.data["call"])
    returns = [*(span.start for span in spans[1:]), math.inf]
    return any(
        span.end < hearing.at + SLACK_S
        and since < returned
        and any(abs(span.end - seat) < REKEY_S for seat in seats)
        for span, returned in zip(spans, returns)
    )


def the_seated_are_heard(history: History) -> Iterator[Finding]:
    """Of two undisturbed peers who list each other, one who talks is played within 2 s."""
    heard_at: dict[tuple[str, str], float] = {}
    for began, hearing in history.seconds_heard():
        listener, call, frames = hearing.who, hearing.data["call"], played(history, hearing)
        for speaker in set(history.homes.values()) - {listener}:
            since = max(
                history.talks_since(speaker, hearing.at),
                history.calm_since(listener, speaker, hearing.at),
            )
            if since > began:
                continue
            for one, other in ((listener, speaker), (speaker, listener)):
                since = max(since, history.seats_since(one, other, call, hearing.at))
            if since > began or heard_at.get((listener, speaker), -math.inf) > since:
                continue
            silent_s = hearing.at - 0.02 * frames.get(speaker, 0) - since
            yield Finding(silent_s <= REKEY_S, hearing, f"none of {speaker} for {silent_s:.1f} s")
            if speaker in frames:
                heard_at[listener, speaker] = hearing.at


def no_long_gap(history: History) -> Iterator[Finding]:
    """No pair that stays has a gap over 500 ms."""
    for hearing, speaker, gap_ms in gaps(history):
        yield Finding(gap_ms <= GAP_MS, hearing, f"{gap_ms} ms without {speaker}")


def no_false_alarm(history: History) -> Iterator[Finding]:
    """No story copies a voting key, so nobody reports a fork. Nor a twin, unless there is one."""
    for who in {started.who for started in history.all("started")}:
        alarms = history.all("forked", who) + history.all("twin", who) * (not history.has_twins)
        where = (alarms or history.all("started", who))[0]
        yield Finding(not alarms, where, f"it reports `{where.what}`")


def no_crash(history: History) -> Iterator[Finding]:
    """Every line is an event, and every exit has a documented status or was a kill."""
    documented = {0, 1, 2, 3, *range(10, 17), 18, *range(20, 26), *range(30, 36), 40, 130, 143}
    documented |= {19} if history.has_twins else set()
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
    no_false_alarm: "one view",
    only_the_seated_hear: "secrecy",
    the_barred_hear_nothing: "secrecy",
    nothing_from_before: "secrecy",
    never_back: "disk",
    never_live_in_the_past: "disk",
    minority_changes_nothing: "minority",
    minority_starts_nothing: "minority",
    rekey_in_time: "time",
    the_seated_are_heard: "time",
    no_long_gap: "time",
    no_crash: "commands",
}
