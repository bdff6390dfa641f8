"""Questions about a finished record."""

import math
from bisect import bisect_right, insort
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from operator import attrgetter

from record import Entry

BEGINS = {"start", "cont"}
HALTS = {"kill", "stop", "exit"}
PAUSES = {"regrouping", "muting"}
PARTINGS = {"hang_up", "expelling"} | PAUSES
DISTURBANCES = BEGINS | HALTS | PARTINGS
ACTS = {"regrouping", "opening"}
"""What a person does on purpose to leave a frozen call."""
ARRIVALS = {"joined", "returned"}
"""The rows of a log that give somebody a seat."""
SILENCERS = {"muting", "unverified", "disk_full"}
SYNC_S = 0.1
UNREPORTED_S = 0.25
"""For how long a peer may use a view before it reports it, if its log does not say."""
BELIEVED_S = 1.0
"""By how much a log may date a view before its report. The log is the program's own word."""
LINGER_S = 2.0
"""For how long `say` runs on after the last frame of its message."""
TIME = attrgetter("at")


@dataclass
class Span:
    """A stretch in which one peer's views seat another."""

    voted: float
    """From when it can have used the view that begins it, which is before that is saved."""
    start: float
    end: float = math.inf


class History:
    """An index of one story's entries. Devices go by the names of their homes."""

    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        self._index: dict[tuple[str | None, str], list[Entry]] = defaultdict(list)
        for entry in entries:
            self._index[entry.who, entry.what].append(entry)
            self._index[None, entry.what].append(entry)
        self.homes = {e.data["device"]: e.who for e in self.all("started")}
        self.first_reports: dict[tuple[str, int], Entry] = {}
        for view in self.all("view"):
            self.first_reports.setdefault((view.data["call"], view.data["number"]), view)
        # A peer may knock, and be killed, before it says `started`. Its seat still bears its name.
        unsaid = {e.who for e in self.all("kill") if not self.all("started", e.who)}
        for view in self.first_reports.values():
            seats = zip(view.data["devices"], view.data["members"])
            self.homes = {device: name for device, name in seats if name in unsaid} | self.homes
        self.blur = max((e.data.get("within_s", 0) for e in self.all("split")), default=0)
        """By how much a split that was made from outside may have begun later, or ended sooner."""
        self._splits = [
            (split.at, self.next("", "heal", split.at), set(split.data["side"]))
            for split in self.all("split")
        ]
        self._logged: dict[tuple[str, str, int], float] = {}
        for book in self.all("logbook"):
            for row in book.data["rows"]:
                at = book.at + datetime.fromisoformat(row["time"]).timestamp() - book.data["unix"]
                self._logged.setdefault((book.who, row["call"], row["view"]), at)
        self._seated: dict[tuple[str, float], set[str]] = {}
        self._seatings: dict[tuple[str | None, str], dict[str, list[Span]]] = {}
        for command in self.all("command"):
            if '"event":"message","state":"playing"' in command.data["out"]:
                end = Entry(self.end_of_message(command), command.who, "muting", {})
                insort(self.all("muting", command.who), end, key=TIME)

    def end_of_message(self, command: Entry) -> float:
        """When its sound was last heard. Silence before the command's last 2 s is still a gap."""
        heard = (
            hearing.at - 1 + 0.02 * speaker["recent"]
            for hearing in self.all("hearing")
            for speaker in hearing.data["speakers"]
            if hearing.at < command.at + 1
            and speaker["recent"]
            and self.homes.get(speaker["device"]) == command.who
        )
        return max([command.at - LINGER_S, *heard])

    @property
    def has_twins(self) -> bool:
        """Whether a copy of a home has run, so that a device does not name one home."""
        return any(start.data["disk"] == "copied" for start in self.all("start"))

    def all(self, what: str, who: str | None = None) -> list[Entry]:
        return self._index[who, what]

    def last(self, who: str, what: str, at: float) -> Entry | None:
        entries = self.all(what, who)
        before = bisect_right(entries, at, key=TIME)
        return entries[before - 1] if before else None

    def next(self, who: str, what: str, at: float) -> float:
        entries = self.all(what, who)
        before = bisect_right(entries, at, key=TIME)
        return entries[before].at if before < len(entries) else math.inf

    def seated(self, view: Entry) -> set[str]:
        key = view.who, view.at
        if key not in self._seated:
            self._seated[key] = {self.homes.get(d, d) for d in view.data["devices"]}
        return self._seated[key]

    def views(self, who: str, call: str) -> list[Entry]:
        return [view for view in self.all("view", who) if view.data["call"] == call]

    def seatings(self, who: str | None, other: str, call: str) -> list[Span]:
        """The spans in which the latest view of `who`, or else of anybody, seated `other`."""
        if (who, call) not in self._seatings:
            firsts = [view for (of, _), view in sorted(self.first_reports.items()) if of == call]
            spans: dict[str, list[Span]] = defaultdict(list)
            before: set[str] = set()
            for view in self.views(who, call) if who else firsts:
                first, seated = self.first_reports[call, view.data["number"]].at, self.seated(view)
                if who and self.is_stale(view) and not self.all("turmoil"):
                    # It talks on to those who are with it. It gains no listener but one of those,
                    # and none once it knows that it has lost its seat.
                    known = before | seated
                    with_it = {o for o in known if self.splits_beside(who, o, first, view.at)}
                    phase = self.last(who, "phase", view.at)
                    gained = seated & with_it if phase and phase.data["phase"] == "live" else set()
                    seated = (before & (seated | with_it)) | gained
                voted = max(first, self.learnt(view))
                for gone in before - seated:
                    spans[gone][-1].end = view.at
                for new in seated - before:
                    spans[new].append(Span(max([voted, *(s.end for s in spans[new])]), view.at))
                before = seated
            self._seatings[who, call] = spans
        return self._seatings[who, call][other]

    def learnt(self, view: Entry) -> float:
        """When its reporter came by it, and switched keys. The report waits for the disk."""
        return self.logged(view, view.at - UNREPORTED_S)

    def logged(self, view: Entry, otherwise: float) -> float:
        """When its reporter's log says that it came by it, as far as the record bears that out."""
        key = view.who, view.data["call"], view.data["number"]
        said = min(self._logged.get(key, otherwise), view.at)
        stopped = said < self.latest(view.who, {"cont"}, view.at)
        lags = stopped or self.is_full(view.who, said, view.at) or self.all("disk_slow", view.who)
        return said if lags else max(said, view.at - BELIEVED_S)

    def is_stale(self, view: Entry) -> bool:
        """Whether its reporter had been dropped already, and came by it while catching up."""
        return any(
            first.at < view.at and view.who not in self.seated(first)
            for (call, number), first in self.first_reports.items()
            if call == view.data["call"] and number > view.data["number"]
        ) and bool(self.views(view.who, view.data["call"]).index(view))

    def seconds_seating(self, who: str, other: str, call: str, since: float, until: float) -> float:
        """For how much of the span the latest view of `who` seated `other`."""
        # With a full or slow disk it talks under views that it has yet to report.
        lags = self.is_full(who, since, until) or self.all("disk_slow", who)
        seconds = overlap(self.seatings(None if lags else who, other, call), since, until)
        # It may also be killed before it has saved the view that it talks under.
        killed = self.latest(who, {"kill"}, until)
        last = max(since, killed - SYNC_S), killed + SYNC_S
        return max(seconds, overlap(self.seatings(None, other, call), *last))

    def seats_since(self, who: str, other: str, call: str, at: float) -> float:
        """Since when this life of `who` has been in the call with `other`. Infinite if it is not."""
        partings = [*self.all("moved", who), *self.all("ended", who)]
        left = [e.at for e in partings if e.data["call"] == call and e.at <= at]
        after = max([self.latest(who, {"start"}, at), *left])
        entered = (v.at for v in self.all("view", who) if v.at > after and v.data["call"] == call)
        spans = (s.start for s in self.seatings(who, other, call) if s.start <= at < s.end)
        return max(next(entered, math.inf), next(spans, math.inf))

    def talks_since(self, who: str, at: float) -> float:
        """Since when this peer has been sending test frames. Infinite if that is not sure."""
        start = self.last(who, "start", at)
        if not start or "synthetic" not in start.data["line"]:
            return math.inf
        opened = start.at if start.data["line"][0] in ("call", "join") else -math.inf
        since = max(opened, self.latest(who, {"pressing"}, at))
        return since if since >= max(start.at, self.latest(who, SILENCERS, at)) else math.inf

    def is_full(self, who: str, since: float, until: float) -> bool:
        """Whether the peer's disk was full at some moment of the span."""
        return self.latest(who, {"disk_full"}, until) > self.latest(who, {"disk_freed"}, since)

    def is_saving(self, hearing: Entry, speaker: str) -> bool:
        """Whether a committed view that the listener has yet to report seats both.

        A listener plays a newcomer once it has the certificate, which may be before its own sync.
        """
        call = hearing.data["call"]
        own = [v.data["number"] for v in self.views(hearing.who, call) if v.at < hearing.at]
        return any(
            view.at < hearing.at and {hearing.who, speaker} <= self.seated(view)
            for (of_call, number), view in self.first_reports.items()
            if of_call == call and number > max(own, default=0)
        )

    def latest(self, who: str, kinds: set[str], at: float) -> float:
        lasts = (self.last(who, kind, at) for kind in kinds if self._index.get((who, kind)))
        return max((entry.at for entry in lasts if entry), default=-math.inf)

    def ran(self, who: str, since: float, until: float) -> bool:
        """Whether the peer ran at some moment of the span."""
        return self.latest(who, BEGINS, until) > self.latest(who, HALTS, since)

    def calm_since(self, one: str, other: str, at: float, one_way: bool = False) -> float:
        """Since when both have run undisturbed and within reach. Infinite if they do not.

        With `one_way`, a split that may let packets through in one direction does not count.
        """
        since = -math.inf
        for who in (one, other):
            if self.latest(who, (HALTS | PARTINGS) - PAUSES, at) > self.latest(who, BEGINS, at):
                return math.inf
            since = max(since, self.latest(who, DISTURBANCES, at))
        for split, (began, ended, side) in zip(self.all("split"), self.splits()):
            if one_way and split.data.get("one_way"):
                continue
            if began <= at and (one in side) != (other in side):
                since = max(since, ended if ended <= at else math.inf)
        return since

    def splits(self) -> list[tuple[float, float, set[str]]]:
        """When each split began and ended, and who was on its far side."""
        return self._splits

    def parted(self, one: str, other: str, since: float, until: float) -> bool:
        """Whether one split lay between the two for the whole span."""
        return any(
            began + self.blur < since
            and until < ended - self.blur
            and (one in far) != (other in far)
            for began, ended, far in self.splits()
        )

    def splits_beside(self, one: str, other: str, since: float, until: float) -> list[float]:
        """When each split of the span began that had the two on one side."""
        return [
            began
            for began, ended, far in self.splits()
            if began < until and since < ended and (one in far) == (other in far)
        ]

    def was_omitted(self, who: str, call: str, since: float, until: float) -> bool:
        """Whether a view that was first reported in the span has no seat for the peer."""
        return any(
            of == call and since < view.at < until and who not in self.seated(view)
            for (of, _), view in self.first_reports.items()
        )

    def line(self, hearing: Entry) -> str:
        """One id for a call and all those between which the listener has moved."""
        calls = {hearing.data["call"]}
        moves = [{m.data["call"], m.data["successor"]} for m in self.all("moved", hearing.who)]
        for _ in moves:
            calls = calls.union(*(move for move in moves if move & calls))
        return str(min(calls))

    def seconds_heard(self) -> Iterator[tuple[float, Entry]]:
        """Each `hearing` event, after the time at which its second began."""
        previous: dict[tuple[str, str], float] = {}
        for entry in self.all("hearing"):
            key = entry.who, self.line(entry)
            born = self.latest(entry.who, {"start"}, entry.at)
            yield max(previous.get(key, born), born), entry
            previous[key] = entry.at


def overlap(spans: list[Span], since: float, until: float) -> float:
    return sum(max(min(span.end, until) - max(span.voted, since), 0) for span in spans)
