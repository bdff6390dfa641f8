"""An organisation's office, which hands cards to a story's peers and revokes them."""

import shutil

from peer import Peer, Reply
from scene import Scene

CHANNEL = "MED-1"


class Office:
    """Each card bears the name of its peer's home, and that name with `-1` as its callsign."""

    def __init__(self, scene: Scene, name: str = "office", backup: str = "") -> None:
        self.scene = scene
        self.desk = scene.peer(name)
        self.cards = scene.folder / f"{name}-cards"
        self.roster = scene.folder / f"{name}.csv"
        self.desk.command("org", *(("restore", backup) if backup else ("create", "Valley Relief")))

    def people(self, prefix: str, count: int) -> list[Peer]:
        return self.enrol([self.scene.peer(f"{prefix}{n}") for n in range(count)])

    def enrol(self, peers: list[Peer], channels: str = CHANNEL, name: str = "") -> list[Peer]:
        self.print_cards([f"{name or peer.name},{callsign(peer)},{channels}" for peer in peers])
        for peer in peers:
            reply = peer.command("init", self.card(peer))
            self.scene.claim("organisation", "`init` takes a card", reply.status == 0, reply.error)
        return peers

    def print_cards(self, rows: list[str], header: str = "name,callsign,channels") -> Reply:
        self.roster.write_text("\n".join([header, *rows]))
        return self.desk.command(
            "org", "enrol", "--roster", str(self.roster), "--out", str(self.cards)
        )

    def card(self, peer: Peer) -> str:
        return str(self.cards / f"{callsign(peer)}.card")

    def wipe(self, peer: Peer) -> None:
        """Leaves the peer dead, with nothing in its home but the card that it had."""
        peer.kill()
        shutil.rmtree(peer.home, ignore_errors=True)
        peer.command("init", self.card(peer))

    def revoke(self, peer: Peer) -> str:
        return str(self.desk.command("org", "revoke", callsign(peer)).last["notice"])


def callsign(peer: Peer) -> str:
    return f"{peer.name.upper()}-1"


def on_channel(scene: Scene, text: str, people: list[Peer]) -> None:
    """These all type `muster join MED-1` at once, and must come to be one call."""
    for person in people:
        person.start("join", CHANNEL)
    scene.whole("channels", text, people)


def introduce(peers: list[Peer]) -> None:
    """Gives these a port each on loopback, where there is no discovery, and each other's."""
    for port, peer in enumerate(peers, 7001):
        peer.listen = f"{peer.listen.split(':')[0]}:{port}"
    for peer in peers:
        peer.options = [f"--via={other.listen}" for other in peers if other is not peer]
