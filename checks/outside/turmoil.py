"""Stories of faults that overlap: none waits until the call has got over the last.

A majority is seldom healthy, so the rules of time do not apply.
"""

import math
import time

from air import Air
from channels import back_up, leader, revive
from judges import SETTLE_S
from notes import alert_stands, raise_alert, settle, writing
from office import on_channel
from peer import Peer
from rounds import Team
from scene import PROGRESS_S, Scene, wait

BOUTS = 4
BLOWS = 14


def strike(team: Team, outcast: Peer, stopped: set[Peer]) -> None:
    """Whoever is down comes back, and anybody else suffers something."""
    member = team.dice.choice(team.members)
    blow = team.dice.choice(["kill", "restart", "restart", "stop", "split", "split", "regroup"])
    if member in stopped:
        stopped.remove(member)
        member.cont()
    elif not member.running or blow == "restart":
        member.kill()
        if team.office:
            revive(team.office, member, team.dice.choice(["intact", "intact", "old", "wiped"]))
        else:
            team.restart(member)
    elif blow == "kill":
        member.kill()
    elif blow == "stop":
        stopped.add(member)
        member.stop()
    elif member.phase == "cut_off" and blow == "regroup":
        team.scene.regroup(member)
    elif team.air.is_split and team.dice.random() < 0.5:
        team.air.heal()
    else:
        team.air.split(team.dice.sample([*team.members, outcast], team.dice.randint(1, 4)))


def put_out(team: Team, outcast: Peer, stopped: set[Peer]) -> dict[Peer, float]:
    """All who can vote to expel it, or two take its notice. Gives since when those have held that."""
    awake = [member for member in team.members if member.running and member not in stopped]
    team.scene.record.add(outcast.name, "expelling")
    if team.office and team.dice.random() < 0.5:
        notice = team.office.revoke(outcast)
        return {m: time.monotonic() for m in awake[:2] if m.command("notice", notice).status == 0}
    for member in awake:
        member.command("expel", outcast.name)
    return {}


def was_unheard(scene: Scene, outcast: Peer, holder: Peer, since: float) -> None:
    later = [entry for entry in scene.record.entries if entry.at > since]
    starts = (e for e in later if (e.who, e.what) == (holder.name, "start"))
    until = min((e.at for e in starts if e.data["disk"] != "intact"), default=math.inf)
    heard = [
        (round(entry.at - since, 1), it["recent"])
        for entry in later
        if (entry.who, entry.what) == (outcast.name, "hearing")
        and since + SETTLE_S < entry.at < until
        for it in entry.data["speakers"]
        if it["device"] == holder.device and it["recent"]
    ]
    text = "a revoked tablet hears nobody who holds its notice"
    scene.claim("secrecy", text, not heard, (holder.name, heard))


def recover(team: Team, outcast: Peer, stopped: set[Peer]) -> bool:
    """All come back. Strangers may have left the call frozen, and then each regroups once."""
    scene, members = team.scene, team.members
    if team.air.is_split:
        team.air.heal()
    for member in members:
        if member in stopped:
            member.cont()
        elif not member.running:
            team.restart(member)

    def is_in(member: Peer) -> bool:
        return member.phase == "live" and len(member.seated - {outcast.device}) == len(members)

    if not wait(lambda: all(map(is_in, members)), PROGRESS_S):
        scene.figure("it took a regroup", [(m.phase, len(m.seated)) for m in members])
        for member in members:
            if member.phase != "live":
                scene.regroup(member)
    time.sleep(2)
    team.see_off(outcast)
    return team.whole("everybody is in one call after the turmoil")


def play_bout(team: Team, number: int) -> bool:
    """A guest is put out in the midst of it, and keeps coming back."""
    scene = team.scene
    scene.record.add("", "round", {"name": f"bout {number}"})
    way_in = team.way_in(team.members[0])
    outcast = team.guests.pop().start("join", way_in)
    team.whole("a call admits a newcomer", [*team.members, outcast])
    stopped: set[Peer] = set()
    holders: dict[Peer, float] = {}
    verdict = team.dice.randrange(BLOWS // 2)
    for blow in range(BLOWS):
        if blow == verdict:
            holders = put_out(team, outcast, stopped)
        strike(team, outcast, stopped)
        team.pause(1.2)
        if not outcast.running:
            outcast.start("join", way_in)
    is_whole = recover(team, outcast, stopped)
    for holder, since in holders.items():
        was_unheard(scene, outcast, holder, since)
    if is_whole:
        author = team.dice.choice(team.members)
        raise_alert(scene, author)
        alert_stands(scene, author, team.members)
    return is_whole


def play_turmoil(scene: Scene, is_channel: bool) -> None:
    team = Team(scene, is_channel)
    scene.record.add("", "turmoil")
    with team.air:
        if is_channel:
            on_channel(scene, "seven who start at once are one call", team.members)
            for member in team.members:
                back_up(scene, member)
        else:
            scene.form(team.members)
        with writing(scene, team.members):
            is_whole = all(play_bout(team, number) for number in range(BOUTS))
        if is_whole:
            settle(scene)


def ticket_turmoil(scene: Scene) -> None:
    play_turmoil(scene, is_channel=False)


def channel_turmoil(scene: Scene) -> None:
    play_turmoil(scene, is_channel=True)


def turmoil_of_24(scene: Scene) -> None:
    """Returns come faster than views. Amid them the leader dies or is cut off, or all lose power."""
    members, dice = [scene.peer(f"member{n}") for n in range(24)], scene.random
    talkers = members[-3:]
    for member in members[:-3]:
        member.audio = "none"
    scene.record.add("", "turmoil")
    with Air(scene, members, 0.03, 0.01) as air:
        air.drop_multicast()
        ticket = scene.found(members[0])
        for member in members[1:]:
            member.start("join", ticket)
        scene.whole("progress", "a call forms", members, talkers)
        for fault in dice.sample(["death", "cut", "blackout"] * 4, 12):
            scene.record.add("", "round", {"name": fault})
            first = leader(members)
            others = dice.sample([member for member in members if member is not first], 16)
            for member in others[: dice.randint(3, 6)]:
                member.start("join")
                time.sleep(dice.uniform(0, 0.03))
            time.sleep(dice.uniform(0, 0.1))
            if fault == "cut":
                air.split([first, *dice.sample(others, dice.randint(0, 10))])
            for member in {"death": [first], "cut": [], "blackout": [first, *members]}[fault]:
                member.stop()
            time.sleep(dice.uniform(0.3, 3))
            if fault == "cut":
                air.heal()
            for member in {"death": [first], "cut": [], "blackout": members}[fault]:
                member.start("join")
            if not scene.whole(
                "progress", f"all are in one call after a {fault}", members, talkers
            ):
                return
