"""Orders that are given, answered and ended while devices fail, and the rules over their record."""

import time
from dataclasses import dataclass, field

from channels import back_up, spoil
from network import Network
from office import Office, callsign
from peer import Peer
from record import Json
from scene import Scene, wait

TOPIC = "orders"
# LOG shares nobody with the rest, so its orders come by the introducer.
ROSTER = {
    "chief": "CMD,orders",
    "second": "CMD;MED,orders",
    "clerk": "CMD,",
    "medic0": "MED,",
    "medic1": "MED,",
    "driver0": "LOG,",
    "driver1": "LOG,",
    "driver2": "LOG,",
}
SETTLES_S = 45
POLL_S = 0.3


@dataclass
class Order:
    """One whose command said that it was given."""

    sender: Peer
    to: str
    is_ended: bool = False
    is_counted: bool = True
    """Whether its sender still has the disk that it was written to."""
    answered: set[str] = field(default_factory=set)

    def is_for(self, peer: Peer) -> bool:
        return not self.to or self.to in ROSTER[peer.name]


def held(peer: Peer) -> dict[str, Json]:
    """The orders that stand on its screen, by their words."""
    orders = peer.command("order").last.get("orders", [])
    return {order["text"]: order for order in orders if not order["ended_by"]}


def orders_in_turmoil(scene: Scene) -> None:
    """Two give, replace and cancel orders for three channels, among kills, bad disks and splits."""
    office, base = Office(scene), scene.peer("base")
    people = [scene.peer(name) for name in ROSTER]
    rows = [f"{peer.name},{callsign(peer)},{ROSTER[peer.name]}" for peer in people]
    office.print_cards([*rows, "base,BASE-1,,"], "name,callsign,channels,rights")
    for peer in [base, *people]:
        peer.command("init", office.card(peer))
    with Network(scene, [base, *people], [], tapped=False) as network:
        base.start("up")
        for peer in people:
            peer.options = [f"--via={base.listen}"]
            peer.start("up")
        scene.soon("channels", "all are seated", lambda: all(peer.seated for peer in people), 30)
        for peer in people:
            back_up(scene, peer)
        orders: dict[str, Order] = {}
        for number in range(14):
            give_or_end(scene, people, orders, f"Order {number}")
            fail(scene, office, network, people, orders)
            for peer in scene.random.sample(people, 3):
                answer(peer, orders)
            check_counts(scene, people, orders)
            time.sleep(scene.random.uniform(0, 2))
        network.heal()
        settle(scene, people, base, orders)


def give_or_end(scene: Scene, people: list[Peer], orders: dict[str, Order], words: str) -> None:
    sender, to = scene.random.choice(people[:2]), scene.random.choice(["", "", "MED", "LOG"])
    standing = [order for order in held(sender).values() if order["text"] in orders]
    old = scene.random.choice(standing) if standing and scene.random.random() < 0.6 else None
    cancels = old is not None and scene.random.random() < 0.5
    line = [words, *([f"--to={to}"] if to else []), *([f"--replace={old['id']}"] if old else [])]
    reply = sender.command("order", *(["--cancel", old["id"]] if old and cancels else line))
    if not scene.claim(TOPIC, "an order needs no call", reply.status == 0, reply.error):
        return
    if old:
        orders[old["text"]].is_ended = True
    if not cancels:
        sent_to = held(sender)[words]["to"]
        orders[words] = Order(sender, sent_to[0] if sent_to else "")


def fail(
    scene: Scene, office: Office, network: Network, people: list[Peer], orders: dict[str, Order]
) -> None:
    victim = scene.random.choice(people)
    fault = scene.random.choice(["intact", "old", "wiped", "sleep", "split", "heal"])
    if fault == "split":
        return network.split(scene.random.sample(people, scene.random.randint(1, 4)))
    if fault == "heal":
        return network.heal()
    if fault == "sleep":
        victim.stop()
        time.sleep(scene.random.uniform(0.5, 3))
        return victim.cont()
    if fault != "intact":
        # What only a lost disk held is owed to nobody.
        network.heal()
        spread(scene, people, orders)
        for order in orders.values():
            order.is_counted &= order.sender is not victim
    victim.kill()
    spoil(office, victim, fault)
    victim.start("up", disk=fault)
    scene.soon("commands", "a peer starts", lambda: bool(victim.events))


def answer(peer: Peer, orders: dict[str, Order]) -> None:
    # One may come between any look and the command, so the list says which were answered.
    since = time.monotonic()
    if peer.command("acknowledge").status == 0:
        wait(lambda: bool(peer.seen("order", since)), 2)
        for words, order in held(peer).items():
            if order["acknowledged"] and words in orders:
                orders[words].answered.add(peer.name)


def check_counts(scene: Scene, people: list[Peer], orders: dict[str, Order]) -> None:
    for sender in people[:2]:
        for words, shown in held(sender).items():
            if not shown.get("count") or words not in orders:
                continue
            order, count = orders[words], shown["count"]
            true = order.answered | {order.sender.name}
            named = {it["name"] for team in count["teams"] for it in team["acknowledged"]}
            is_true = named <= true and count["acknowledged"] <= len(true)
            scene.claim(TOPIC, "only an answer is counted", is_true, (words, true, count))
            owing = {peer.name for peer in people if order.is_for(peer)} - true
            owing |= set() if order.to else {"base"} - true
            is_true = not (count["complete"] and owing)
            scene.claim(TOPIC, "complete means everybody", is_true, (words, owing, count))


def spread(scene: Scene, people: list[Peer], orders: dict[str, Order]) -> None:
    def amiss() -> dict[str, set[str]]:
        def due(peer: Peer) -> set[str]:
            standing = ((words, it) for words, it in orders.items() if not it.is_ended)
            return {words for words, it in standing if it.is_for(peer)}

        # Those who can give orders are also shown others'.
        shown = {peer: set(held(peer)) for peer in people}
        ended = {words for words, it in orders.items() if it.is_ended}
        wrong = {
            peer.name: due(peer) - has | (has & ended if peer in people[:2] else has - due(peer))
            for peer, has in shown.items()
        }
        return {name: words for name, words in wrong.items() if words}

    is_right = wait(lambda: not amiss(), SETTLES_S, POLL_S)
    scene.claim(TOPIC, "each has just the orders that stand for it", is_right, amiss())


def settle(scene: Scene, people: list[Peer], base: Peer, orders: dict[str, Order]) -> None:
    spread(scene, people, orders)
    for_all = {words for words, it in orders.items() if not it.is_ended and not it.to}
    has_all = wait(lambda: for_all <= set(held(base)), SETTLES_S, POLL_S)
    scene.claim(TOPIC, "somebody on no channel has the orders to everybody", has_all, for_all)
    # One command answers one order, and no more can wait than were given.
    for peer in [*people, base]:
        for _ in orders:
            if all(order["acknowledged"] for order in held(peer).values()):
                break
            answer(peer, orders)
    for words, order in orders.items():
        if order.is_ended:
            continue

        def count() -> Json:
            return dict(held(order.sender).get(words, {}).get("count") or {})  # noqa: B023

        is_whole = wait(lambda: bool(count().get("complete")), SETTLES_S, POLL_S)
        text = "a count becomes complete" + ("" if order.is_counted else ", also on a lost disk")
        scene.claim(TOPIC, text, is_whole, (words, count()))
    check_counts(scene, people, orders)
