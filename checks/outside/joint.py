"""Joins the records of several hosts into one, and judges what no host could see for itself."""

import statistics
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

from history import HALTS, PARTINGS, History
from judges import SETTLE_S, Finding, Judge, played
from record import Entry, Json, in_order, load
from scene import PROGRESS_S
from schedule import cast

CLOCKS_S = 0.1
"""By how much the hosts' clocks may differ."""


def merge(folder: Path, faults: Path | None) -> History:
    lives = [load(path) for path in sorted(folder.rglob("host*-*.jsonl"))]
    plans = [life[0].data["plan"] for life in lives]
    if not plans or any(plan != plans[0] for plan in plans):
        sys.exit(f"{folder} must hold the records of one run, and has those of {plans}")
    hosts = len(plans[0]["hosts"])
    entries = [entry for life in lives for entry in life]
    finished = {entry.data["index"] for entry in entries if entry.what == "finished"}
    if missing := set(range(hosts)) - finished:
        sys.exit(f"hosts {sorted(missing)} did not play to the end")
    for fault in tomllib.loads(faults.read_text())["fault"] if faults else []:
        entries += told(fault, hosts, lives)
    history = History(in_order(entries))
    waits = [1000 * s for _, s in joins(history) if s is not None] or [0]
    value = f"{len(waits)} times, p50 {statistics.median(waits):.0f}, max {max(waits):.0f}"
    figure = {"name": "from a start to its view, outside outages, ms", "value": value}
    return History([*history.entries, Entry(history.entries[-1].at, "", "figure", figure)])


def told(fault: Json, hosts: int, lives: list[list[Entry]]) -> Iterator[Entry]:
    """A fault begins up to `within_s` after `from`, and a split ends up to as long before `until`."""
    side = [name for name, host in cast(hosts).items() if host in fault["hosts"]]
    began, within = fault["from"], fault.get("within_s", 0)
    if fault["kind"] == "split":
        ended = fault["until"]
        yield Entry(began, "", "split", {"side": side, "within_s": within})
        yield Entry(ended, "", "heal", {})
    elif fault["kind"] == "power_loss":
        theirs = [life for life in lives if life[0].data["index"] in fault["hosts"]]
        ended = began
        for index in fault["hosts"]:
            own = in_order(life[0] for life in theirs if life[0].data["index"] == index)
            ended = max(ended, next(start.at for start in own if start.at > began))
        for life in theirs:
            if life[0].at < began < life[-1].at + 1 < began + within + 1:
                for who in {entry.who for entry in life if entry.what == "start"}:
                    yield Entry(max(began, life[-1].at), who, "kill", {})
    else:
        sys.exit(f"a fault is a split or a power_loss, not {fault['kind']}")
    # What is left of the channel has its majority for sure only if under a third is gone.
    affected = side if 3 * len(fault["hosts"]) < hosts else list(cast(hosts))
    yield Entry(began, "", "outage", {"until": ended, "affected": affected})


def is_clear(history: History, who: str, since: float, until: float) -> bool:
    """Whether no fault from outside touched this peer, or its majority, in the span."""
    return not any(
        who in outage.data["affected"] and outage.at < until and since < outage.data["until"]
        for outage in history.all("outage")
    )


def on_the_channel(history: History) -> list[str]:
    return sorted(who for who in history.homes.values() if who.startswith(("member", "visitor")))


def the_settled_hear_each_other(history: History) -> Iterator[Finding]:
    """Each second, all whom nothing has been done to for 10 s hear each other."""
    first, last = history.all("start")[0].at, history.entries[-1].at
    for at in (first + second for second in range(int(last - first))):
        since = at - PROGRESS_S - SETTLE_S
        # Only the schedule's own acts count, so a peer that exits by itself is missed.
        settled = {
            who
            for who in on_the_channel(history)
            if history.latest(who, HALTS - {"exit"} | PARTINGS, at + SETTLE_S)
            < history.latest(who, {"start", "cont"}, at)
            < since
            and is_clear(history, who, since, at + SETTLE_S)
        }
        for who in settled:
            lines = [h for h in history.all("hearing", who) if at - SETTLE_S < h.at <= at]
            unheard = settled - {who} - set(played(history, lines[-1]) if lines else ())
            yield Finding(not unheard, Entry(at, who, "", {}), f"does not hear {sorted(unheard)}")


def joins(history: History) -> Iterator[tuple[Entry, float | None]]:
    """Each start that no outage followed, with the seconds to its view, or None if over 10."""
    for who in on_the_channel(history):
        for start in history.all("start", who):
            due = start.at + PROGRESS_S
            seated = min((v.at for v in history.all("view", who) if v.at > start.at), default=due)
            seated = min(seated, due)
            cut_short = history.latest(who, {"kill", "stop", "hang_up"}, seated) > start.at
            if not cut_short and is_clear(history, who, start.at, seated):
                yield start, seated - start.at if seated < due else None


def seated_in_time(history: History) -> Iterator[Finding]:
    """Whoever starts, and is left running, has a seat within 10 s."""
    for start, seconds in joins(history):
        yield Finding(seconds is not None, start, "no view within 10 s")


def the_revoked_stay_out(history: History) -> Iterator[Finding]:
    """From 10 s after its notice, the tablet never plays a member who still has that on disk."""
    given = history.all("expelling", "tablet")[0]
    forgetful = {start.who for start in history.all("start") if start.data["disk"] != "intact"}
    holders = {who for who in on_the_channel(history) if who.startswith("member")} - forgetful
    told = any(end.data["how"] == "expelled" for end in history.all("ended", "tablet"))
    yield Finding(told, given, "the tablet was not expelled")
    for hearing in history.all("hearing", "tablet"):
        if hearing.at > given.at + PROGRESS_S:
            yield Finding(not holders & set(played(history, hearing)), hearing, "the tablet hears")
    for start in history.all("start", "tablet")[1:]:
        due = start.at + PROGRESS_S
        if is_clear(history, "tablet", start.at, due):
            exits = [
                e.data["status"] for e in history.all("exit", "tablet") if start.at < e.at < due
            ]
            yield Finding(exits in ([40], [15]), start, f"the tablet exits with {exits}")


def rings_connect(history: History) -> Iterator[Finding]:
    """The two hear each other after an answer, and never before."""
    for start in history.all("start", "caller"):
        if all(is_clear(history, who, start.at - 2, start.at + 8) for who in ("caller", "callee")):
            answer = next(e.at for e in history.all("answering") if e.at > start.at)
            for who in ("caller", "callee"):
                lines = (h for h in history.all("hearing", who) if start.at < h.at < start.at + 8)
                heard = [round(h.at - answer, 2) for h in lines if played(history, h)]
                yield Finding(
                    bool(heard) and heard[0] > -CLOCKS_S, start, f"{who} heard at {heard}"
                )


JOINT_JUDGES: dict[Judge, str] = {
    the_settled_hear_each_other: "progress",
    seated_in_time: "progress",
    the_revoked_stay_out: "revocation",
    rings_connect: "ringing",
}
