"""Shows that each judge can fail, by writing its violation into a copy of a real record."""

import copy
from collections.abc import Callable

import judges
from history import History
from judges import Judge
from record import Entry


def is_caught(judge: Judge, history: History) -> bool:
    """Whether the forgery gives the judge more to object to."""
    forged = History(copy.deepcopy(history.entries))
    try:
        FORGERIES[judge](forged)
    except (IndexError, StopIteration):
        return False
    forged = History(sorted(forged.entries, key=lambda entry: entry.at))
    return objections(judge, forged) > objections(judge, history)


def objections(judge: Judge, history: History) -> int:
    return sum(not finding.held for finding in judge(history))


def two_lists(history: History) -> None:
    history.all("view")[-1].data["members"].append("ghost")


def view_from_the_dead(history: History) -> None:
    last = list(history.first_reports.values())[-1]
    data = {**last.data, "number": last.data["number"] + 1}
    history.entries.append(Entry(history.entries[-1].at + 5, last.who, "view", data))


def expelled_and_heard(history: History) -> None:
    gone = history.all("expelling")[0].who
    device = history.all("started", gone)[0].data["device"]
    heard = {"name": gone, "device": device, "frames": 1, "recent": 1, "gap_ms": 20}
    history.all("hearing")[-1].data["speakers"].append(heard)


def earlier_frames(history: History) -> None:
    history.all("hearing")[0].data["speakers"][0]["frames"] += 50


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
    history.entries.append(Entry(split.at + 1, split.data["side"][0], "ended", {"how": "left"}))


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


FORGERIES: dict[Judge, Callable[[History], None]] = {
    judges.same_list: two_lists,
    judges.majority_was_there: view_from_the_dead,
    judges.only_the_seated_hear: expelled_and_heard,
    judges.nothing_from_before: earlier_frames,
    judges.never_back: older_view,
    judges.never_live_in_the_past: no_view_after_restart,
    judges.minority_changes_nothing: leave_on_the_small_side,
    judges.rekey_in_time: late_views,
    judges.no_long_gap: long_gap,
    judges.no_crash: panic,
}
