"""Judges the records of a run, and prints the result."""

from collections import Counter
from pathlib import Path

from forgeries import is_caught
from history import History
from judges import JUDGES, Judge, gaps
from logbook import LOG_JUDGES
from record import load
from stalls import near

EVERYWHERE = JUDGES | LOG_JUDGES


def judge(out: Path, whole_run: bool) -> int:
    """Returns the exit status: 0 if everything held, else 1."""
    histories = {p.parent.name: History(load(p)) for p in sorted(out.glob("*/record.jsonl"))}
    complete = whole_run and not any(history.all("skipped") for history in histories.values())
    return verdict(histories, EVERYWHERE, set(EVERYWHERE) if complete else set())


def verdict(histories: dict[str, History], rules: dict[Judge, str], proven: set[Judge]) -> int:
    """The judges in `proven` must catch a forgery. Another may find no entry of the kind to alter."""
    checked: Counter[str] = Counter()
    broken: dict[str, list[str]] = {}

    def count(topic: str, held: bool, text: str) -> None:
        checked[topic] += 1
        if not held:
            broken.setdefault(topic, []).append(text)

    for story, history in histories.items():
        zero = history.entries[0].at
        for rule, topic in rules.items():
            for held, entry, detail in rule(history):
                where = f"{story} {entry.at - zero:.2f} s, {entry.who}"
                stalls = "" if held else near(history, entry.at)
                count(topic, held, f"{where}: {rule.__name__}: {detail}{stalls}")
        for entry in history.all("claim"):
            claim = entry.data
            text = f"{story} {entry.at - zero:.2f} s: {claim['text']}: {claim['detail']}"
            count(claim["topic"], claim["held"], text + near(history, entry.at))
        describe(story, history)

    for rule in rules:
        caught = any(is_caught(rule, history) for history in histories.values())
        if caught or rule in proven:
            count("forged records", caught, f"{rule.__name__} missed its forgery")

    print()
    for topic, total in checked.items():
        failures = broken.get(topic, [])
        print(f"{topic:15}{'BROKEN' if failures else 'held':7}{total - len(failures)} of {total}")
        for failure in failures[:50]:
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
