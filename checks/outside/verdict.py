"""Judges the records of a run, and prints the result."""

from collections import Counter
from pathlib import Path

from forgeries import FORGERIES, is_caught
from history import History
from judges import JUDGES, gaps
from record import load


def judge(out: Path, whole_run: bool) -> int:
    """Returns the exit status: 0 if everything held, else 1."""
    histories = {p.parent.name: History(load(p)) for p in sorted(out.glob("*/record.jsonl"))}
    checked: Counter[str] = Counter()
    broken: dict[str, list[str]] = {}

    def count(topic: str, held: bool, text: str) -> None:
        checked[topic] += 1
        if not held:
            broken.setdefault(topic, []).append(text)

    for story, history in histories.items():
        zero = history.entries[0].at
        for rule, topic in JUDGES.items():
            for held, entry, detail in rule(history):
                where = f"{story} {entry.at - zero:.2f} s, {entry.who}"
                count(topic, held, f"{where}: {rule.__name__}: {detail}")
        for entry in history.all("claim"):
            claim = entry.data
            text = f"{story} {entry.at - zero:.2f} s: {claim['text']}: {claim['detail']}"
            count(claim["topic"], claim["held"], text)
        describe(story, history)

    for rule in FORGERIES:
        caught = any(is_caught(rule, history) for history in histories.values())
        # A part of a run may lack the kind of entry that a forgery alters.
        if caught or (whole_run and not any(h.all("skipped") for h in histories.values())):
            count("forged records", caught, f"{rule.__name__} missed its forgery")

    print()
    for topic, total in checked.items():
        failures = broken.get(topic, [])
        print(f"{topic:15}{'BROKEN' if failures else 'held':7}{total - len(failures)} of {total}")
        for failure in failures[:10]:
            print(f"    {failure}")
    return 1 if broken or not checked else 0


def describe(story: str, history: History) -> None:
    for entry in history.all("skipped"):
        print(f"{story}: SKIPPED, since {entry.data['reason']}")
        return
    seconds = history.entries[-1].at - history.entries[0].at
    longest = max((gap for _, _, gap in gaps(history)), default=0)
    print(f"{story}: {seconds:.0f} s, {len(history.first_reports)} views, longest gap {longest} ms")
    for entry in history.all("figure"):
        print(f"    {entry.data['name']}: {entry.data['value']}")
