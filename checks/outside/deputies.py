"""Deputies move and revoke people while devices fail. A plain model says where each should be."""

import time

from channels import back_up, spoil
from network import Network
from office import Office, callsign
from peer import Peer
from scene import Scene, wait

TOPIC = "deputies"
CHANNELS = ["MED", "LOG", "DIV C"]
SETTLES_S = 45
POLL_S = 0.5

Plan = dict[Peer, set[str]]


def deputies_in_turmoil(scene: Scene) -> None:
    """Each change meets a fault. Its deputy is on every channel, and sends a text just after it."""
    office = Office(scene)
    deputies = [scene.peer(f"deputy{n}") for n in range(2)]
    cards: Plan = {scene.peer(f"member{n}"): {CHANNELS[n % 2]} for n in range(6)}
    everybody = [*deputies, *cards]
    rows = [f"{peer.name},{callsign(peer)},MED;LOG,deputy" for peer in deputies]
    rows += [f"{peer.name},{callsign(peer)},{min(own)}," for peer, own in cards.items()]
    office.print_cards(rows, "name,callsign,channels,rights")
    for peer in everybody:
        peer.command("init", office.card(peer))
    with Network(scene, everybody, [], tapped=False) as network:
        for peer in everybody:
            peer.start("up")
        scene.soon("channels", "all are seated", lambda: all(p.seated for p in everybody), 30)
        for peer in everybody:
            back_up(scene, peer)
        deputies[0].command("assign", CHANNELS[2], *(peer.name for peer in deputies))
        plan = dict(cards)
        settle(scene, deputies, plan)
        for number in range(8):
            deputy, victim = scene.random.choice(deputies), scene.random.choice(everybody)
            subject = scene.random.choice([peer for peer in cards if peer in plan])
            fault = scene.random.choice(["intact", "old", "wiped", "split", "split"])
            if fault == "split":
                network.split([scene.random.choice([subject, deputy, victim])])
            left = change(scene, deputy, subject, plan, cards)
            for channel in left:
                deputy.command("text", f"After change {number}", f"--call={channel}")
            if fault == "split":
                time.sleep(scene.random.uniform(0, 5))
                network.heal()
            else:
                # What only a lost disk held is owed to nobody.
                time.sleep(0 if fault == "intact" else 3)
                victim.kill()
                spoil(office, victim, fault)
                victim.start("up", disk=fault)
            settle(scene, deputies, plan)
            shown = [entry.data["text"] for entry in subject.seen("text")]
            is_kept = f"After change {number}" not in shown
            scene.claim("secrecy", "who is taken off reads no later text", is_kept, subject.name)


def change(scene: Scene, deputy: Peer, subject: Peer, plan: Plan, cards: Plan) -> set[str]:
    """Makes one change, here and in the model, and returns the channels that the subject leaves."""
    before, draw = dict(plan), scene.random.random()
    if draw < 0.15:
        line = ["revoke", subject.name]
        del plan[subject]
    elif draw < 0.3:
        line = ["close-period", "--keep", CHANNELS[2]]
        plan |= {peer: cards[peer] for peer, on in plan.items() if CHANNELS[2] not in on}
    else:
        channel = scene.random.choice([it for it in CHANNELS if {it} != plan[subject]])
        line = ["assign", channel, subject.name, "--only"]
        plan[subject] = {channel}
    for peer, channels in before.items():
        if channels != plan.get(peer):
            scene.record.add(peer.name, "reassigning")
    reply = deputy.command(*line)
    scene.claim(TOPIC, "a deputy needs nobody else", reply.status == 0, (line, reply.error))
    return before[subject] - plan.get(subject, set())


def settle(scene: Scene, deputies: list[Peer], plan: Plan) -> None:
    due = plan | {deputy: set(CHANNELS) for deputy in deputies}
    lists = {channel: sorted(p.name for p in due if channel in due[p]) for channel in CHANNELS}

    def amiss() -> dict[str, object]:
        wrong: dict[str, object] = {}
        for peer, channels in due.items():
            calls = peer.status_of_calls()
            seats = {call["call_name"]: sorted(call.get("members") or []) for call in calls}
            if seats != {channel: lists[channel] for channel in channels}:
                wrong[peer.name] = seats
        return wrong

    def regroup_where_told() -> None:
        for peer in due:
            for call in peer.status_of_calls():
                if call["regroup_offer"] or (peer in deputies and call["phase"] != "live"):
                    scene.record.add(peer.name, "regrouping")
                    peer.command("regroup", f"--call={call['call_name']}")
                    time.sleep(1)

    for _ in range(3):
        if wait(lambda: not amiss(), SETTLES_S / 3, POLL_S):
            break
        scene.figure("people had to regroup", amiss())
        regroup_where_told()
    scene.claim(TOPIC, "each channel seats just whom the plan says", not amiss(), (lists, amiss()))
