"""Writes the journal's two indexes from the line under each entry's title, or checks them."""

import argparse
import re
import sys
from dataclasses import dataclass
from pathlib import Path

JOURNAL = Path(__file__).resolve().parents[2] / "journal"
AREAS = {
    "membership": "Votes, leaders, joins and recovery",
    "merging": "Splits, regroups and merges",
    "secrecy": "Keys, tickets, and shutting people out",
    "transport": "Routes, wireless networks and thin links",
    "networks": "Addresses, discovery and hosts",
    "speed": "Speed and figures",
    "voice": "Sound",
    "messages": "Alerts, texts and orders",
    "organisation": "Cards, channels and ringing",
    "screens": "The page, the terminal and the commands",
    "equipment": "Gateways, recorders, handsets and pedals",
    "log": "The log and the ICS 309",
    "storage": "Disks and upgrades",
    "testing": "The lab, the checks and the manual",
}
STATUS = r"decided|measured|not in the product|open|partly fixed|fixed|replaced by \[.+\]\(.+\)"
LINE = re.compile(rf"Area: ({'|'.join(AREAS)})\. Status: ({STATUS})\.")
WRITTEN = "`python3 checks/journal --write` writes this page from the line under each title."
DECISIONS = f"""# The journal

Each entry has a problem, the options with their figures, and what failed. It was true when it was
written, and uses [the code's words](../crates/README.md) of that day. The manual says what holds now.
[Bugs](bugs/README.md) have their own index. {WRITTEN}
"""
BUGS = f"""# Bugs

One file for each bug, or kind of bug, since the second release, `8284b24`. It says who found it, how it
showed, its cause, the fix, the test and the cost. [bugs.md](../bugs.md) has the earlier ones, and the manual
has the [known issues](../../docs/reference/known-issues.md). The reviews, trials and testers that these files name were all models,
and the areas and statuses are model-labelled. Nothing here was found in the field. {WRITTEN}
"""


@dataclass(frozen=True)
class Entry:
    name: str
    title: str
    area: str
    status: str


def read(path: Path) -> Entry:
    title, _, line = (path.read_text().split("\n") + ["", ""])[:3]
    found = LINE.fullmatch(line)
    if not found:
        sys.exit(f"{path}: its third line must match {LINE.pattern}")
    return Entry(path.name, title.removeprefix("# "), found[1], found[2])


def index(folder: Path, opening: str) -> str:
    entries = [read(path) for path in sorted(folder.glob("*.md")) if path.name != "README.md"]
    # What is not settled comes first.
    entries.sort(key=lambda entry: (entry.status in ("decided", "fixed"), entry.status))
    parts = [opening]
    for area, heading in AREAS.items():
        rows = [f"| [{it.title}]({it.name}) | {it.status} |\n" for it in entries if it.area == area]
        if rows:
            parts.append(f"## {heading}\n\n| Entry | Status |\n| --- | --- |\n{''.join(rows)}")
    if patches := sorted(folder.glob("*.patch")):
        links = ", ".join(f"[{path.stem}]({path.name})" for path in patches)
        parts.append(
            f"## Code that was not taken\n\nEach is against the code of its day: {links}.\n"
        )
    return "\n".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true", help="write them, and do not just check")
    write = parser.parse_args().write
    for folder, opening in (JOURNAL, DECISIONS), (JOURNAL / "bugs", BUGS):
        page, text = folder / "README.md", index(folder, opening)
        if write:
            page.write_text(text)
        elif page.read_text() != text:
            sys.exit(f"{page} is stale: run `python3 checks/journal --write`")


if __name__ == "__main__":
    main()
