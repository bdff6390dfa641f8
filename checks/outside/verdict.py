"""Judges the records of a run, and prints the result."""

from collections import Counter
from collections.abc import Collection
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path

from forgeries import FORGERIES, Forgery, is_caught
from history import History
from judges import JUDGES, Judge, gaps, never_back, no_crash, no_false_alarm, same_list
from logbook import LOG_JUDGES, a_majority_signed
from notes import NOTE_JUDGES
from record import Entry, load
from stalls import near

EVERYWHERE = JUDGES | LOG_JUDGES
AMONG_TWINS = {same_list, no_false_alarm, never_back, no_crash, a_majority_signed}
"""The rules that need not know which home a device is. A story with twins claims the rest itself."""
TIMED = {"time"}
"""The topics that a slow machine excuses. Any other decides, so a new one cannot be forgotten."""
SHOWN = 4
"""How many failures of one rule in one story are printed."""

Failures = dict[tuple[str, str], list[str]]
"""By topic and rule."""


def judge(
    out: Path, proven: set[Judge], unmade: Collection[Forgery] = (), excused: Collection[str] = ()
) -> int:
    """Returns the exit status: 0 if everything held, else 1."""
    histories = {p.parent.name: History(load(p)) for p in sorted(out.glob("*/record.jsonl"))}
    return verdict(histories, EVERYWHERE | NOTE_JUDGES, proven, unmade, excused)


def verdict(
    histories: dict[str, History],
    rules: dict[Judge, str],
    proven: set[Judge],
    unmade: Collection[Forgery] = (),
    excused: Collection[str] = (),
) -> int:
    """The judges in `proven` must catch their forgeries, but for those that no record can be made into.

    Another judge may find no entry of the kind to alter. The `excused` topics are printed, but do
    not decide the status.
    """
    checked: Counter[str] = Counter()
    broken: Failures = {}
    with ProcessPoolExecutor(4) as pool:
        for story, (counts, failures, text) in zip(
            histories, pool.map(hold, histories, histories.values(), repeat(rules))
        ):
            print(text)
            checked += counts
            broken |= {(topic, f"{story} {rule}"): f for (topic, rule), f in failures.items()}

    shortest_first = sorted(histories.values(), key=lambda history: len(history.entries))
    for rule in proven:
        forgeries = [forgery for of, forgery in FORGERIES if of is rule and forgery not in unmade]
        assert forgeries, f"{rule.__name__} has no forgery"
        for forgery in forgeries:
            checked["forged records"] += 1
            if not any(is_caught(rule, forgery, history) for history in shortest_first):
                text = f"{rule.__name__} missed the forgery {forgery.__name__}"
                broken["forged records", text] = [text]

    print()
    for topic, total in checked.items():
        groups = [failures for (of, _), failures in broken.items() if of == topic]
        print(
            f"{topic:15}{'BROKEN' if groups else 'held':7}{total - sum(map(len, groups))} of {total}"
        )
        for group in groups:
            more = [f"and {len(group) - SHOWN} more like that"] * (len(group) > SHOWN)
            print(*(f"    {failure}" for failure in group[:SHOWN] + more), sep="\n")
    fails = any(topic not in excused for topic, _ in broken)
    return 1 if fails or not checked else 0


def hold(
    story: str, history: History, rules: dict[Judge, str]
) -> tuple[Counter[str], Failures, str]:
    """How many checks each topic had in one story, which of them failed, and a summary."""
    checked: Counter[str] = Counter()
    broken: Failures = {}

    def count(topic: str, rule: str, held: bool, entry: Entry, detail: str) -> None:
        checked[topic] += 1
        if not held:
            where = f"{story} {entry.at - history.entries[0].at:.2f} s {entry.who}".strip()
            during = history.last("", "round", entry.at)
            where += f" in {during.data['name']}" if during else ""
            text = f"{where}: {rule}: {detail}{near(history, entry.at)}"
            broken.setdefault((topic, rule), []).append(text)

    # A handset's peer is started by its laptop, so none of its events is on record.
    knows_all = not history.has_twins and not history.all("handset")
    for rule, topic in rules.items():
        if topic == "time" and history.all("turmoil"):
            continue
        for finding in rule(history) if knows_all or rule in AMONG_TWINS else ():
            count(topic, rule.__name__, *finding)
    for entry in history.all("claim"):
        claim = entry.data
        count(claim["topic"], claim["text"], claim["held"], entry, claim["detail"])
    for entry in history.all("skipped"):
        count("stories", "it was skipped", False, entry, entry.data["reason"])
    return checked, broken, describe(story, history)


def describe(story: str, history: History) -> str:
    seconds = history.entries[-1].at - history.entries[0].at
    longest = max((gap for _, _, gap in gaps(history)), default=0)
    lines = [
        f"{story}: {seconds:.0f} s, {len(history.first_reports)} views, longest gap {longest} ms"
    ]
    lines += [f"    {e.data['name']}: {e.data['value']}" for e in history.all("figure")]
    return "\n".join(lines)
