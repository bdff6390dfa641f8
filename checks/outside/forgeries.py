"""Shows that each judge can fail, by writing its violation into a copy of a real record."""

import copy
from collections.abc import Callable

import joint
import judges
import logbook
from history import History
from judges import Judge
from record import Entry, Json, in_order

Forgery = Callable[[History], None]


def is_caught(judge: Judge, forgery: Forgery, history: History) -> bool:
    """Whether the forgery gives the judge more to object to."""
    forged = History(copy.deepcopy(history.entries))
    try:
        forgery(forged)
    except (IndexError, StopIteration):
        return False
    forged = History(in_order(forged.entries))
    return objections(judge, forged) > objections(judge, history)


def objections(judge: Judge, history: History) -> int:
    return sum(not finding.held for finding in judge(history))


def two_lists(history: History) -> None:
    firsts = history.first_reports.values()
    next(v for v in history.all("view") if v not in firsts).data["members"].append("ghost")


def view_from_the_dead(history: History) -> None:
    last = list(history.first_reports.values())[-1]
    data = {**last.data, "number": last.data["number"] + 1}
    history.entries.append(Entry(history.entries[-1].at + 5, last.who, "view", data))


def expelled_and_heard(history: History) -> None:
    gone = history.all("expelling")[0].who
    device = history.all("started", gone)[0].data["device"]
    heard = {"name": gone, "device": device, "frames": 1, "recent": 1, "gap_ms": 20}
    history.all("hearing")[-1].data["speakers"].append(heard)


def backlog_from_before_the_seat(history: History) -> None:
    """A listener whose seat is just older than its second plays 5 frames too many, all at once."""
    for began, hearing in history.seconds_heard():
        for heard in hearing.data["speakers"]:
            speaker = history.homes.get(heard["device"], "a stranger")
            for span in history.seatings(speaker, hearing.who, hearing.data["call"]):
                if 0.3 < began - span.voted < 0.8 and span.end > hearing.at + 1:
                    heard["recent"] = round(50 * (hearing.at + judges.SLACK_S - span.voted)) + 5
                    for earlier in history.all("hearing", hearing.who):
                        for same in earlier.data["speakers"]:
                            if earlier.at < hearing.at and same["device"] == heard["device"]:
                                same["recent"] = 0
                    return


def barred_and_hearing(history: History) -> None:
    poll = next(p for p in history.all("poll") if p.data["motion"] == "expel" and p.data["carried"])
    device = history.all("started", poll.who)[0].data["device"]
    heard = {"call": "another", "speakers": [{"device": device, "recent": 1}]}
    barred = history.homes[poll.data["device"]]
    history.entries.append(Entry(poll.at + 2, barred, "hearing", heard))


def fork_alarm(history: History) -> None:
    view = history.all("view")[0]
    history.entries.append(Entry(view.at, view.who, "forked", {}))


def earlier_frames(history: History) -> None:
    first = next(line for line in history.all("hearing") if line.data["speakers"])
    first.data["speakers"][0]["frames"] += 50


def older_view(history: History) -> None:
    first = history.all("view")[0]
    history.entries.append(Entry(history.entries[-1].at, first.who, "view", first.data))


def no_view_after_restart(history: History) -> None:
    again = next(e for e in history.all("start") if e is not history.all("start", e.who)[0])
    for view in history.all("view", again.who):
        if view.at > again.at:
            history.entries.remove(view)


def leave_on_the_small_side(history: History) -> None:
    split = history.all("split")[0]
    who = split.data["side"][0]
    left = {
        "call": [v for v in history.all("view", who) if v.at < split.at][-1].data["call"],
        "how": "left",
    }
    history.entries.append(Entry(split.at + 1, who, "ended", left))


def new_call_on_the_small_side(history: History) -> None:
    began, ended, side = history.splits()[0]
    view = next(
        view for view in reversed(history.all("view")) if view.at < began and view.who in side
    )
    data = view.data | {"call": "another"}
    history.entries.append(Entry(min(began + 0.3, ended), view.who, "view", data))


def late_views(history: History) -> None:
    for view in history.all("view", history.all("view")[0].who)[1:]:
        view.at += 2.5


def long_gap(history: History) -> None:
    hearing, _, _ = next(judges.gaps(history))
    for heard in hearing.data["speakers"]:
        heard["gap_ms"] = 501


def panic(history: History) -> None:
    start = history.all("start")[0]
    history.entries.append(Entry(start.at, start.who, "exit", {"status": 101}))


def rows(history: History, event: str) -> list[Json]:
    books = history.all("logbook")
    return [row for book in books for row in book.data["rows"] if row["event"] == event]


def expelled_unasked(history: History) -> None:
    rows(history, "left")[0]["event"] = "expelled"


def one_voter(history: History) -> None:
    for row in rows(history, "joined"):
        row["members"] = row["members"][:1]


def lost_rows(history: History) -> None:
    for row in rows(history, "joined"):
        row["event"] = "in_touch"


def long_speech(history: History) -> None:
    for row in rows(history, "spoke"):
        row["seconds"] *= 2


def deaf_member(history: History) -> None:
    for hearing in history.all("hearing", history.all("view")[0].who):
        hearing.data["speakers"] = []


def never_seated(history: History) -> None:
    history.entries = [e for e in history.entries if e.what != "view"]


def tablet_hears(history: History) -> None:
    hearing = history.all("hearing", "tablet")[-1]
    hearing.at = history.entries[-1].at


def eager_ring(history: History) -> None:
    for hearing in history.all("hearing", "caller"):
        hearing.at -= 2.5


FORGERIES: list[tuple[Judge, Forgery]] = [
    (judges.same_list, two_lists),
    (judges.majority_was_there, view_from_the_dead),
    (judges.only_the_seated_hear, expelled_and_heard),
    (judges.only_the_seated_hear, backlog_from_before_the_seat),
    (judges.no_false_alarm, fork_alarm),
    (judges.the_barred_hear_nothing, barred_and_hearing),
    (judges.minority_starts_nothing, new_call_on_the_small_side),
    (judges.the_seated_are_heard, deaf_member),
    (judges.nothing_from_before, earlier_frames),
    (judges.never_back, older_view),
    (judges.never_live_in_the_past, no_view_after_restart),
    (judges.minority_changes_nothing, leave_on_the_small_side),
    (judges.rekey_in_time, late_views),
    (judges.no_long_gap, long_gap),
    (judges.no_crash, panic),
    (logbook.rows_are_true, expelled_unasked),
    (logbook.a_majority_signed, one_voter),
    (logbook.no_change_is_missing, lost_rows),
    (logbook.talk_adds_up, long_speech),
    (joint.the_settled_hear_each_other, deaf_member),
    (joint.seated_in_time, never_seated),
    (joint.the_revoked_stay_out, tablet_hears),
    (joint.rings_connect, eager_ring),
]
