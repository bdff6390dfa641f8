"""Shows that each judge can fail, by writing its violation into a copy of a real record."""

import copy
from collections.abc import Callable
from datetime import UTC, datetime

import joint
import judges
import logbook
import notes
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


def late_with_frames_from_before_the_seat(history: History) -> None:
    """A new listener is 2 s behind, and then plays 5 frames more than its seat can have had."""
    for hearing in history.all("hearing"):
        views = history.views(hearing.who, hearing.data["call"])
        for heard in hearing.data["speakers"]:
            speaker = history.homes.get(heard["device"], "a stranger")
            for span in history.seatings(speaker, hearing.who, hearing.data["call"])[:1]:
                is_new = views and 0 < views[0].at - span.voted < 0.5
                if is_new and 2 < hearing.at - span.voted < 3 and span.end > hearing.at + 1:
                    delay(history, hearing)
                    # It has waited a second for that seat.
                    history.all("start", hearing.who)[0].at -= 1
                    heard["recent"] = round(50 * (hearing.at + judges.SLACK_S - span.voted)) + 5
                    for earlier in history.all("hearing", hearing.who):
                        if earlier.at < hearing.at:
                            earlier.data["speakers"] = []
                    return


def late_with_frames_from_after_the_seat(history: History) -> None:
    """A listener that has missed nothing is late with its views, and plays on after its removal."""
    for began, hearing in history.seconds_heard():
        call = hearing.data["call"]
        views = [v for v in history.views(hearing.who, call) if v.at < hearing.at]
        frames = judges.played(history, hearing)
        if views and began - 2 < views[-1].at < began - 1 and views[0].at < began - 4:
            for speaker in (who for who in frames if frames[who] > 45):
                last = history.last(speaker, "view", began + 0.1)
                if last and last.data == views[-1].data:
                    delay(history, hearing)
                    # The record ends here, so only this report can give it away.
                    history.entries = [e for e in history.entries if e.at <= hearing.at]
                    add_view(history, began + 0.1, speaker, last, 1, {hearing.who})
                    return


def delay(history: History, hearing: Entry) -> None:
    """The listener comes by the views of the last 3 s only just before this report."""
    for view in history.all("view", hearing.who):
        if hearing.at - 3 < view.at < hearing.at:
            view.at = hearing.at - (hearing.at - view.at) / 100


def heard_from_an_older_view(history: History) -> None:
    """A newcomer plays a speaker for 1.5 s before that one has the view that seats it."""
    hearing, speaker, last = steady_pair(history)
    add_view(history, hearing.at - 3, speaker, last, 1, {hearing.who})
    add_view(history, hearing.at - 1.5, hearing.who, last, 2, set())
    add_view(history, hearing.at, speaker, last, 2, set())


def heard_from_a_backdated_view(history: History) -> None:
    """The same for 3 s, and the speaker's log says that it had the view all along."""
    hearing, speaker, last = steady_pair(history)
    add_view(history, hearing.at - 3, speaker, last, 1, {hearing.who})
    add_view(history, hearing.at - 1.5, hearing.who, last, 2, set())
    add_view(history, hearing.at + 1.5, speaker, last, 2, set())
    backdate(history, history.entries[-1], hearing.at - 1.5)


def backdate(history: History, view: Entry, to: float) -> None:
    """Makes the log of its reporter give that time for a view."""
    time = datetime.fromtimestamp(0, UTC).isoformat()
    row = {"time": time, "call": view.data["call"], "view": view.data["number"]}
    history.entries = [e for e in history.entries if (e.who, e.what) != (view.who, "logbook")]
    history.entries.append(
        Entry(view.at, view.who, "logbook", {"rows": [row], "unix": view.at - to})
    )


def heard_from_one_who_catches_up(history: History) -> None:
    """A dropped speaker comes by the view that removed a listener, and talks on to it."""
    hearing, speaker, last = steady_pair(history)
    add_view(history, hearing.at - 3, "another", last, 2, {hearing.who, speaker})
    add_view(history, hearing.at - 2, speaker, last, 1, {hearing.who})


def gained_by_one_who_has_no_seat(history: History) -> None:
    """A speaker knows that it is dropped, and talks to a newcomer of a view from before that."""
    hearing, speaker, last = steady_pair(history)
    history.entries.append(Entry(hearing.at - 3, "", "split", {"side": []}))
    add_view(history, hearing.at - 3, speaker, last, 1, {hearing.who})
    add_view(history, hearing.at - 2.5, "another", last, 3, {hearing.who, speaker})
    history.entries.append(Entry(hearing.at - 2.2, speaker, "phase", {"phase": "returning"}))
    add_view(history, hearing.at - 2, speaker, last, 2, set())


def removed_and_heard_after_a_split(history: History) -> None:
    """A member who has kept its seat plays one whom it has removed, and who was on its side."""
    hearing, speaker, last = steady_pair(history)
    history.entries.append(Entry(hearing.at - 3, "", "split", {"side": []}))
    add_view(history, hearing.at - 2, hearing.who, last, 1, {speaker})


def steady_pair(history: History) -> tuple[Entry, str, Entry]:
    """A full second of a speaker, and their view, which has been the newest for 3 s.

    The record ends with that report, and nothing else is heard in it.
    """
    hearing, speaker, last = next(
        (hearing, speaker, last)
        for hearing in history.all("hearing")
        if not any(split.at < hearing.at for split in history.all("split"))
        and not any(hearing.at - 3 <= view.at <= hearing.at for view in history.all("view"))
        for speaker, frames in judges.played(history, hearing).items()
        if frames > 45 and (last := history.last(speaker, "view", hearing.at))
    )
    history.entries = [e for e in history.entries if e.at <= hearing.at]
    for report in history.all("hearing"):
        heard = report.data["speakers"] if report is hearing else []
        report.data["speakers"] = [it for it in heard if history.homes[it["device"]] == speaker]
    return hearing, speaker, last


def add_view(history: History, at: float, who: str, last: Entry, ahead: int, out: set[str]) -> None:
    """Has `who` report a view so far `ahead` of the `last`, without some of its members."""
    rest = [device for device in last.data["devices"] if history.homes.get(device) not in out]
    data = last.data | {"number": last.data["number"] + ahead, "devices": rest}
    history.entries.append(Entry(at, who, "view", data))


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


def restart_on_a_full_disk(history: History) -> Entry:
    """Finds one, and takes away what that peer hears once it has room, which tells nothing of it."""
    start = next(s for s in history.all("start") if history.is_full(s.who, s.at, s.at))
    freed = history.next(start.who, "disk_freed", start.at)
    history.entries = [
        e for e in history.entries if (e.who, e.what) != (start.who, "hearing") or e.at < freed
    ]
    return start


def full_and_in_its_old_view(history: History) -> None:
    """The call has no view after the restart, and the peer plays all the same."""
    start = restart_on_a_full_disk(history)
    history.entries = [e for e in history.entries if e.what != "view" or e.at < start.at]


def full_and_in_its_old_seat(history: History) -> None:
    """The call has a new view, but that still seats the peer's former life."""
    start = restart_on_a_full_disk(history)
    for row in rows(history, "returned"):
        if history.homes[row["device"]] == start.who:
            row["event"] = "in_touch"


def full_and_hearing_an_old_view(history: History) -> None:
    """The peer has a new seat, but also plays a speaker who is still in the view before."""
    start = restart_on_a_full_disk(history)
    speaker = next(v.who for v in history.all("view") if v.at > start.at and v.who != start.who)
    history.entries = [
        e for e in history.entries if (e.who, e.what) != (speaker, "view") or e.at < start.at
    ]


def full_and_live_before_its_seat(history: History) -> None:
    start = restart_on_a_full_disk(history)
    for view in history.all("view"):
        if view.at > start.at:
            view.at += 0.5


def leave_on_the_small_side(history: History) -> None:
    split = history.all("split")[0]
    who = split.data["side"][0]
    left = {
        "call": [v for v in history.all("view", who) if v.at < split.at][-1].data["call"],
        "how": "left",
    }
    history.entries.append(Entry(split.at + 1, who, "ended", left))


def backdated_view_on_the_small_side(history: History) -> None:
    """Its reporter's log says that it came by the view before the cut."""
    began, _, side = next(split for split in history.splits() if split[1] > split[0] + 3)
    last = next(v for v in reversed(history.all("view")) if v.at < began and v.who in side)
    add_view(history, began + 2.5, last.who, last, 1, set())
    backdate(history, history.entries[-1], began - 1)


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


def long_message(history: History) -> Entry:
    """The command of one that lasts for some seconds."""
    commands = history.all("command")
    return next(c for c in commands if c.data["line"][0] == "say" and c.data["seconds"] > 6)


def silence(history: History, since: float, until: float) -> None:
    for hearing in history.all("hearing"):
        if since < hearing.at < until:
            for heard in hearing.data["speakers"]:
                heard["recent"] = 0


def message_cut_short(history: History) -> None:
    """Nobody gets its last second, so its sound ends early."""
    command = long_message(history)
    silence(history, history.end_of_message(command) - 1, command.at)


def hole_in_a_hasty_message(history: History) -> None:
    """`say` ends with its last frame, and a second is lost just before that."""
    command = long_message(history)
    command.at = history.end_of_message(command)
    silence(history, command.at - 2, command.at - 1)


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


def speech_through_silence(history: History) -> None:
    """Each frame ends a pause that is too long for a stretch, and the log counts all the time."""
    for hearing in history.all("hearing"):
        for heard in hearing.data["speakers"]:
            heard |= {"recent": min(heard["recent"], 1), "gap_ms": logbook.PAUSE_MS}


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


def text_for_a_stranger(history: History) -> None:
    text = history.all("text")[0]
    history.entries.append(Entry(text.at, "stranger", "text", text.data))


def text_twice(history: History) -> None:
    history.entries += copy.deepcopy(history.all("text")[-3:])


def texts_swapped(history: History) -> None:
    last = history.all("text")[-1]
    own = [t for t in history.all("text", last.who) if t.data["device"] == last.data["device"]]
    own[-2].data, last.data = last.data, own[-2].data


def text_withheld(history: History) -> None:
    history.entries.remove(history.all("text")[-1])


FORGERIES: list[tuple[Judge, Forgery]] = [
    (judges.same_list, two_lists),
    (judges.majority_was_there, view_from_the_dead),
    (judges.only_the_seated_hear, expelled_and_heard),
    (judges.only_the_seated_hear, backlog_from_before_the_seat),
    (judges.only_the_seated_hear, late_with_frames_from_before_the_seat),
    (judges.only_the_seated_hear, late_with_frames_from_after_the_seat),
    (judges.only_the_seated_hear, heard_from_an_older_view),
    (judges.only_the_seated_hear, heard_from_a_backdated_view),
    (judges.only_the_seated_hear, heard_from_one_who_catches_up),
    (judges.only_the_seated_hear, gained_by_one_who_has_no_seat),
    (judges.only_the_seated_hear, removed_and_heard_after_a_split),
    (judges.no_false_alarm, fork_alarm),
    (judges.the_barred_hear_nothing, barred_and_hearing),
    (judges.minority_starts_nothing, new_call_on_the_small_side),
    (judges.the_seated_are_heard, deaf_member),
    (judges.nothing_from_before, earlier_frames),
    (judges.never_back, older_view),
    (judges.never_live_in_the_past, no_view_after_restart),
    (judges.never_live_in_the_past, full_and_in_its_old_view),
    (judges.never_live_in_the_past, full_and_in_its_old_seat),
    (judges.never_live_in_the_past, full_and_hearing_an_old_view),
    (judges.never_live_in_the_past, full_and_live_before_its_seat),
    (judges.minority_changes_nothing, leave_on_the_small_side),
    (judges.minority_changes_nothing, backdated_view_on_the_small_side),
    (judges.rekey_in_time, late_views),
    (judges.no_long_gap, long_gap),
    (judges.no_long_gap, message_cut_short),
    (judges.no_long_gap, hole_in_a_hasty_message),
    (judges.no_crash, panic),
    (logbook.rows_are_true, expelled_unasked),
    (logbook.a_majority_signed, one_voter),
    (logbook.no_change_is_missing, lost_rows),
    (logbook.talk_adds_up, long_speech),
    (logbook.talk_adds_up, speech_through_silence),
    (notes.only_its_readers_get_a_text, text_for_a_stranger),
    (notes.no_text_is_doubled, text_twice),
    (notes.no_text_is_doubled, texts_swapped),
    (notes.no_text_is_lost, text_withheld),
    (joint.the_settled_hear_each_other, deaf_member),
    (joint.seated_in_time, never_seated),
    (joint.the_revoked_stay_out, tablet_hears),
    (joint.rings_connect, eager_ring),
]
