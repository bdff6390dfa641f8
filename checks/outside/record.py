"""What each process was given and what came out, on one monotonic clock."""

import json
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Entry:
    """One thing that happened. `what` is an event's name, or one of the check's own words.

    Those are `start`, `kill`, `stop`, `cont`, `hang_up`, `expelling`, `regrouping`, `exit`,
    `command`, `split`, `heal`, `claim` and `figure`. `who` names a home, or is empty.
    """

    at: float
    who: str
    what: str
    data: Json


class Record:
    """The entries of one story. Any thread may add to it."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []

    def add(self, who: str, what: str, data: Json | None = None) -> Entry:
        entry = Entry(time.monotonic(), who, what, data or {})
        self.entries.append(entry)
        return entry

    def save(self, path: Path) -> None:
        in_order = sorted(self.entries, key=lambda entry: entry.at)
        path.write_text("".join(json.dumps(asdict(entry)) + "\n" for entry in in_order))


def load(path: Path) -> list[Entry]:
    return [Entry(**json.loads(line)) for line in path.read_text().splitlines()]
