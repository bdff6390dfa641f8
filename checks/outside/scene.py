"""What a story works with: peers, seeded choices, and claims that it puts on record."""

import os
import random
import time
from collections.abc import Callable
from pathlib import Path

from peer import Peer, Reply
from record import Entry, Record

PROGRESS_S = 10.0
"""How long the docs let a join, leave, return or drop take in a healthy call."""
TOLD_S = 3.0
"""How soon somebody who is left out of a frozen call must be told."""


class Skipped(Exception):
    """This machine lacks something that the story needs."""


class Scene:
    """One story's peers. They listen on a loopback address that no other story uses."""

    def __init__(self, muster: Path, folder: Path, seed: int) -> None:
        self.muster = muster
        self.folder = folder
        self.homes = folder
        self.random = random.Random(seed)
        self.record = Record()
        self.peers: list[Peer] = []
        pid = os.getpid()
        self.address = f"127.{1 + (pid >> 16) % 63}.{pid >> 8 & 255}.{pid & 255}"

    def peer(self, name: str) -> Peer:
        peer = Peer(self.muster, self.record, self.homes / name, self.address)
        self.peers.append(peer)
        return peer

    def call(self, size: int, prefix: str = "member") -> list[Peer]:
        return self.form([self.peer(f"{prefix}{n}") for n in range(size)])

    def form(self, members: list[Peer]) -> list[Peer]:
        """The first starts a call, and the rest join at once."""
        ticket = self.found(members[0])
        for member in members[1:]:
            member.start("join", ticket)
        self.whole("progress", "a call forms", members)
        return members

    def found(self, founder: Peer, *options: str) -> str:
        founder.start("call", *options)
        self.soon("commands", "`call` prints a ticket", lambda: bool(founder.last("ticket")))
        return str(founder.last("ticket")["ticket"])

    def claim(self, topic: str, text: str, held: bool, detail: object = "") -> bool:
        data = {"topic": topic, "text": text, "held": held, "detail": str(detail)}
        self.record.add("", "claim", data)
        return held

    def figure(self, name: str, value: object) -> None:
        self.record.add("", "figure", {"name": name, "value": value})

    def soon(
        self, topic: str, text: str, test: Callable[[], bool], limit: float = PROGRESS_S
    ) -> bool:
        return self.claim(topic, text, wait(test, limit), f"waited up to {limit} s")

    def whole(
        self, topic: str, text: str, members: list[Peer], talkers: list[Peer] | None = None
    ) -> bool:
        """Claims that one view soon seats just these, and that each hears all, or the `talkers`."""
        since = time.monotonic()

        def amiss() -> list[str]:
            view, devices = members[0].last("view"), {member.device for member in members}
            return [
                member.name
                for member in members
                if member.last("view") != view
                or member.seated != devices
                or member.last("phase").get("phase") != "live"
                or not member.hears(talkers or members, since)
            ]

        # Hearing is told once a second, about the second before.
        held = wait(lambda: not amiss(), PROGRESS_S + 2)
        return self.claim(topic, text, held, "" if held else f"amiss: {amiss()}")

    def exits(self, topic: str, text: str, peer: Peer, status: int, limit: float = 10) -> bool:
        """Claims that the peer ends with this status, and says why if that is a failure."""
        wait(lambda: not peer.running, limit)
        message = peer.last("error").get("message")
        held = peer.status == status and bool(message) == (status != 0)
        took = time.monotonic() - peer.started_at
        return self.claim(topic, text, held, f"status {peer.status} at {took:.1f} s: {message}")

    def refused(self, text: str, status: int, reply: Reply) -> None:
        """Claims that a command failed at once with this status, and said why."""
        told = bool(reply.error) and (status == 2 or reply.last.get("event") == "error")
        held = reply.status == status and told and reply.seconds < 2
        self.claim("bad input", text, held, f"status {reply.status}: {reply.error.strip()}")

    def expel(self, subject: Peer, voters: list[Peer]) -> None:
        """The first voter asks, and the others say yes."""
        self.record.add(subject.name, "expelling")
        voters[0].command("expel", subject.name)
        self.vote("yes", subject, voters[1:])

    def vote(self, answer: str, subject: Peer, voters: list[Peer]) -> None:
        def is_asked(voter: Peer) -> Callable[[], bool]:
            return lambda: (
                voter.last("poll").get("device") == subject.device
                and voter.last("poll")["carried"] is None
            )

        for voter in voters:
            self.soon("votes", "a question reaches each member", is_asked(voter))
            voter.command("vote", answer)

    def regroup(self, peer: Peer) -> int:
        self.record.add(peer.name, "regrouping")
        return peer.command("regroup").status

    def told(self, peer: Peer) -> None:
        """Claims that a peer that has just started beside a frozen call soon says so."""

        def tellings() -> list[Entry]:
            return peer.seen("refused") + peer.seen("regroup_offered")

        wait(lambda: bool(tellings()), peer.started_at + TOLD_S - time.monotonic())
        held = any(entry.at <= peer.started_at + TOLD_S for entry in tellings())
        self.claim("minority", "whoever is left out is told within 3 s", held, peer.name)

    def close(self) -> None:
        for peer in self.peers:
            peer.kill()


def wait(test: Callable[[], bool], limit: float, every: float = 0.01) -> bool:
    deadline = time.monotonic() + limit
    while not test():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True
