"""Texts and alerts, sent all through the random rounds, and the rules for them."""

import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from itertools import count, pairwise

from history import History
from judges import SLACK_S, Finding, Judge
from peer import Peer
from record import Entry
from scene import PROGRESS_S, Scene

TOPIC = "notes"


@contextmanager
def writing(scene: Scene, members: list[Peer]) -> Iterator[None]:
    """Somebody sends a text about twice a second, whatever else happens to them."""
    done, dice = threading.Event(), random.Random(scene.random.random())

    def write() -> None:
        for number in count():
            if done.wait(dice.uniform(0.2, 0.8)):
                return
            author = dice.choice(members)
            scene.record.add(author.name, "writing", {"text": f"text {number}"})
            author.command("text", f"text {number}")

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield
    finally:
        done.set()
        writer.join()


def raise_alert(scene: Scene, author: Peer) -> None:
    scene.claim(TOPIC, "an alert is taken", author.command("alert").status == 0, author.name)


def shows_alert(member: Peer, author: Peer) -> bool:
    calls = member.command("status").last.get("calls", [])
    return any(it["device"] == author.device for call in calls for it in call["alerts"])


def alert_stands(scene: Scene, author: Peer, members: list[Peer]) -> None:
    """Everybody must show it, and then its end."""
    shows = partial(shows_alert, author=author)
    scene.soon(TOPIC, "an alert outlasts each fault", lambda: all(map(shows, members)))
    author.command("alert", "--cancel")
    scene.soon(TOPIC, "a cancel reaches everybody", lambda: not any(map(shows, members)))


def settle(scene: Scene) -> None:
    """Leaves time for the last texts, and says that all which were taken are now owed."""
    time.sleep(PROGRESS_S)
    scene.record.add("", "settled")


def audiences(history: History, writing: Entry) -> list[set[str]]:
    """Whom each view seats that can have been the author's newest.

    It uses a view before it reports it, and reports none that has dropped it.
    """
    done, last = reply_to(history, writing), history.last(writing.who, "view", writing.at)
    until = (done.at if done else history.entries[-1].at) + SLACK_S
    views = [view for view in history.all("view", writing.who) if writing.at < view.at < until]
    views += [
        view
        for (call, number), view in history.first_reports.items()
        if last and call == last.data["call"] and number >= last.data["number"] and view.at < until
    ]
    # Until it has a seat again, an old disk knows only the view that was backed up.
    starts = (s for s in history.all("start", writing.who) if last and last.at < s.at < writing.at)
    if any(start.data["disk"] == "old" for start in starts):
        copies = history.all("backed_up", writing.who)
        views += filter(None, (history.last(writing.who, "view", copy.at) for copy in copies))
    return [history.seated(view) for view in views]


def reply_to(history: History, writing: Entry) -> Entry | None:
    line = ["text", writing.data["text"]]
    return next((c for c in history.all("command", writing.who) if c.data["line"] == line), None)


def has_lost_its_disk(history: History, who: str, since: float) -> bool:
    return any(s.at > since and s.data["disk"] != "intact" for s in history.all("start", who))


def only_its_readers_get_a_text(history: History) -> Iterator[Finding]:
    """Whoever shows a text had a seat in its author's view when it was written, and names that author."""
    written = {writing.data["text"]: writing for writing in history.all("writing")}
    for text in history.all("text") if written else ():
        writing = written[text.data["text"]]
        held = any(text.who in seated for seated in audiences(history, writing))
        held &= history.homes.get(text.data["device"]) == writing.who
        yield Finding(held, text, f"{text.data['text']} of {writing.who}")


def no_text_is_doubled(history: History) -> Iterator[Finding]:
    """With one disk, a device shows each text once, and those of one author in order."""
    written = {writing.data["text"]: writing for writing in history.all("writing")}
    for who in set(history.homes.values()) if written else ():
        texts = [t for t in history.all("text", who) if not has_lost_its_disk(history, who, t.at)]
        shown = Counter(text.data["text"] for text in texts)
        for text in texts:
            yield Finding(shown[text.data["text"]] == 1, text, f"{text.data['text']} again")
        for author in {writing.who for writing in written.values()}:
            own = [text for text in texts if written[text.data["text"]].who == author]
            for one, other in pairwise(own):
                first, second = (written[it.data["text"]] for it in (one, other))
                held = first.at <= second.at or any(
                    has_lost_its_disk(history, it, second.at) for it in (author, who)
                )
                yield Finding(held, other, f"{other.data['text']} after {one.data['text']}")


def no_text_is_lost(history: History) -> Iterator[Finding]:
    """A text that was taken, or that anybody has shown, reaches each reader who stays to the end."""
    for settled in history.all("settled"):
        for writing in history.all("writing"):
            words, reply = writing.data["text"], reply_to(history, writing)
            shown = {text.who for text in history.all("text") if text.data["text"] == words}
            keepers = shown | ({writing.who} if reply and reply.data["status"] == 0 else set())
            if all(has_lost_its_disk(history, who, writing.at) for who in keepers):
                continue
            for who in set.intersection(*audiences(history, writing)) - {writing.who}:
                stays = history.ran(who, settled.at, settled.at)
                if stays and not has_lost_its_disk(history, who, writing.at):
                    held = who in shown or is_left_to_the_sender(history, writing, who)
                    yield Finding(held, writing, f"{who} lacks {words}")


def is_left_to_the_sender(history: History, writing: Entry, who: str) -> bool:
    """A reader who had just lost its disk has lost its stay. The count must name it to the end."""
    texts = history.all("text", writing.who)
    ids = {text.data["id"] for text in texts if text.data["text"] == writing.data["text"]}
    counts = [it.data for it in history.all("delivered", writing.who) if it.data["id"] in ids]
    is_named = bool(counts) and any(who in name.split() for name in counts[-1]["dropped"])
    return is_named and has_lost_its_disk(history, who, writing.at - PROGRESS_S)


NOTE_JUDGES: dict[Judge, str] = {
    only_its_readers_get_a_text: "secrecy",
    no_text_is_doubled: TOPIC,
    no_text_is_lost: TOPIC,
}
