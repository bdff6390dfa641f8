"""Questions about a finished record."""

import math
from collections import defaultdict
from collections.abc import Iterator

from record import Entry

BEGINS = {"start", "cont"}
HALTS = {"kill", "stop", "exit"}
PAUSES = {"regrouping", "muting"}
PARTINGS = {"hang_up", "expelling"} | PAUSES
DISTURBANCES = BEGINS | HALTS | PARTINGS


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
        self.blur = max((e.data.get("within_s", 0) for e in self.all("split")), default=0)
        """By how much a split that was made from outside may have begun later, or ended sooner."""

    def all(self, what: str, who: str | None = None) -> list[Entry]:
        return self._index[who, what]

    def seated(self, view: Entry) -> set[str]:
        return {self.homes.get(device, device) for device in view.data["devices"]}

    def views(self, who: str, call: str) -> list[Entry]:
        return [view for view in self.all("view", who) if view.data["call"] == call]

    def seconds_seating(self, who: str, other: str, call: str, since: float, until: float) -> float:
        """For how much of the span the latest view of `who` seated `other`."""
        views = self.views(who, call)
        # With a full or slow disk it talks under views that it has yet to report.
        if self.is_full(who, since, until) or self.all("disk_slow", who):
            views = [view for (of, _), view in sorted(self.first_reports.items()) if of == call]
        ends = [*(view.at for view in views[1:]), math.inf]
        spans = ((max(v.at, since), min(end, until), v) for v, end in zip(views, ends))
        return sum(b - a for a, b, view in spans if a < b and other in self.seated(view))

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
        times = (e.at for kind in kinds for e in self.all(kind, who) if e.at <= at)
        return max(times, default=-math.inf)

    def ran(self, who: str, since: float, until: float) -> bool:
        """Whether the peer ran at some moment of the span."""
        return self.latest(who, BEGINS, until) > self.latest(who, HALTS, since)

    def calm_since(self, one: str, other: str, at: float) -> float:
        """Since when both have run undisturbed and within reach. Infinite if they do not."""
        since = -math.inf
        for who in (one, other):
            if self.latest(who, (HALTS | PARTINGS) - PAUSES, at) > self.latest(who, BEGINS, at):
                return math.inf
            since = max(since, self.latest(who, DISTURBANCES, at))
        for began, ended, side in self.splits():
            if began <= at and (one in side) != (other in side):
                since = max(since, ended if ended <= at else math.inf)
        return since

    def splits(self) -> Iterator[tuple[float, float, set[str]]]:
        """When each split began and ended, and who was on its far side."""
        for split in self.all("split"):
            heals = (heal.at for heal in self.all("heal") if heal.at > split.at)
            yield split.at, min(heals, default=math.inf), set(split.data["side"])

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
