"""A story's verdict, and the mark that it bears while its bug is open."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from record import Entry
from running import Story
from scene import Scene

KNOWN_ISSUES = Path(__file__).parents[2] / "docs/reference/known-issues.md"
RIGHT = "right"


class Issue(NamedTuple):
    title: str
    """The bold words that begin its line in the list of known issues."""
    reason: str
    """The text of the demand that fails."""


ISSUES: dict[str, Issue] = {}


def issue(title: str, reason: str) -> Callable[[Story], Story]:
    """Marks a story as expected to fail. It then passes only while it fails for that reason."""

    def mark(story: Story) -> Story:
        ISSUES[story.__name__] = Issue(title, reason)
        return story

    return mark


def demand(scene: Scene, text: str, held: bool, figure: object) -> None:
    """What the story is about. Any other claim only sets its scene."""
    scene.claim(RIGHT, text, held, figure)


def outcome(story: str, entries: list[Entry]) -> tuple[bool, str]:
    """Whether the story passes, and why."""
    claims = [entry.data for entry in entries if entry.what == "claim"]
    amiss = [entry.data["reason"] for entry in entries if entry.what == "skipped"]
    amiss += [
        f"{c['text']}: {c['detail']}" for c in claims if c["topic"] != RIGHT and not c["held"]
    ]
    demands = [claim for claim in claims if claim["topic"] == RIGHT]
    if amiss or not demands:
        return False, f"could not set its scene: {amiss[0] if amiss else 'it demands nothing'}"
    failed = {claim["text"] for claim in demands if not claim["held"]}
    figures = "; ".join(claim["detail"] for claim in demands)
    if story not in ISSUES:
        return not failed, f"not so that {' or '.join(failed)}: {figures}" if failed else figures
    title, reason = ISSUES[story]
    if not is_listed(title):
        return False, f'the known issues lack "{title}"'
    if not failed:
        return False, f'"{title}" is mended, so remove its mark and its line: {figures}'
    if failed != {reason}:
        return False, f"it fails for another reason, {failed}: {figures}"
    return True, f'fails as expected, by "{title}": {figures}'


def is_listed(title: str) -> bool:
    return f"\n- **{title}.**" in KNOWN_ISSUES.read_text()
