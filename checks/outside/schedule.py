"""What happens on several hosts, and when. Each host works out the same list from the seed."""

import random
from typing import NamedTuple

MEMBERS_A_HOST = 5
FIRST_FAULT_S = 10
CALM_END_S = 16
"""The last seconds have no fault, so that the end is judged in full."""
FAULTS = ["intact", "old", "wiped", "stall", "sleep", "leave", "leader", "leader"]


class Step(NamedTuple):
    at_s: float
    who: str
    do: str


def cast(hosts: int) -> dict[str, int]:
    """Everybody's name, and the index of their host."""
    members = {f"member{n}": n % hosts for n in range(MEMBERS_A_HOST * hosts)}
    visitors = {f"visitor{n}": n for n in range(hosts)}
    return members | visitors | {"tablet": hosts - 1, "caller": 0, "callee": 1}


def schedule(seed: int, hosts: int, seconds: float) -> list[Step]:
    """A channel's members suffer one fault after another, while visitors come and go.

    A tablet is revoked and keeps trying, and two people on different hosts ring now and then.
    """
    dice = random.Random(seed)
    members = [name for name in cast(hosts) if name.startswith("member")]
    end = seconds - CALM_END_S
    steps = [Step(0, name, "intact") for name in [*members, "tablet"]]
    steps += [Step(0, "callee", "up")]
    steps += [Step(5 + dice.random(), name, "back_up") for name in members]
    steps += [Step(8, "member0", "notice")]
    steps += [Step(at, "tablet", "wiped") for at in range(25, int(end), 17)]

    at = float(FIRST_FAULT_S)
    while at < end - 4:
        for fault in dice.sample(FAULTS, len(FAULTS)):
            if at < end - 4:
                steps += suffer(dice, at, fault, members)
            at += dice.uniform(4, 5)
    for host in range(hosts):
        at = FIRST_FAULT_S + dice.uniform(0, 3)
        while at < end - 13:
            stay = dice.choice([1, 1, 2, 2, 3, 13]) - dice.random() / 2
            steps += [Step(at, f"visitor{host}", "intact")]
            steps += [Step(at + stay, f"visitor{host}", "hang_up")]
            at += stay + dice.uniform(1, 4)
    for at in range(2, int(end), 25):
        steps += [Step(at, "caller", "ring"), Step(at + 3, "callee", "answer")]
        steps += [Step(at + 8, "callee", "muting"), Step(at + 8, "caller", "hang_up")]
    return sorted(steps)


def suffer(dice: random.Random, at: float, fault: str, members: list[str]) -> list[Step]:
    victim, back = dice.choice(members), at + dice.uniform(0, 3.5)
    match fault:
        case "leader":
            # Only its own host can know who leads.
            steps = [Step(at, name, "kill_if_leader") for name in members]
            return steps + [Step(back + 0.1, name, "start_if_dead") for name in members]
        case "stall" | "sleep":
            woken = at + (3.5 if fault == "sleep" else dice.uniform(0.3, 1.2))
            return [Step(at, victim, "stop"), Step(woken, victim, "cont")]
        case "leave":
            return [Step(at, victim, "hang_up"), Step(at + 3.5, victim, "intact")]
        case _:
            return [Step(at, victim, "kill"), Step(back + 0.1, victim, fault)]
