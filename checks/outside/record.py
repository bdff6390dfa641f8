"""What each process was given and what came out, on one monotonic clock."""

import json
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Entry:
    """One thing that happened. `what` is an event's name, or one of the check's own words.

    Those are `start`, `kill`, `stop`, `cont`, `hang_up`, `expelling`, `regrouping`, `opening`,
    `pressing`, `muting`, `disk_full`, `disk_freed`, `disk_slow`, `exit`, `command`, `logbook`,
    `writing`, `handset`, `settled`, `split`, `heal`, `round`, `stall`, `skipped`, `claim` and `figure`; and across hosts `host`, `answering`,
    `finished` and `outage`. `who` names a home, or is empty.
    """

    at: float
    who: str
    what: str
    data: Json


class Record:
    """The entries of one story. Any thread may add to it."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.lock = threading.Lock()
        self.saved = 0

    def add(self, who: str, what: str, data: Json | None = None) -> Entry:
        entry = Entry(time.monotonic(), who, what, data or {})
        self.entries.append(entry)
        return entry

    def save(self, path: Path, offset: float = 0) -> None:
        """Appends the entries that have come since the last time, with `offset` on their times."""
        with self.lock, path.open("a") as file:
            new = self.entries[self.saved :]
            self.saved += len(new)
            file.writelines(json.dumps(vars(e) | {"at": e.at + offset}) + "\n" for e in new)


def load(path: Path) -> list[Entry]:
    """A last line that a power loss cut short is left out."""
    return in_order(Entry(**json.loads(line)) for line in path.read_text().split("\n")[:-1])


def in_order(entries: Iterable[Entry]) -> list[Entry]:
    return sorted(entries, key=lambda entry: entry.at)
