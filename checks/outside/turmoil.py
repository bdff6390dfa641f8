"""Stories of faults that overlap: none waits until the call has got over the last.

A majority is seldom healthy, so the rules of time do not apply.
"""


from channels import back_up, revive
from notes import alert_stands, raise_alert, settle, writing
from office import on_channel
from peer import Peer
from rounds import Team
from scene import PROGRESS_S, Scene, wait

BOUTS = 4
BLOWS = 14


def strike(team: Team, stopped: set[Peer]) -> None:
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
        team.air.split(team.sides(team.dice.randint(1, 3))[1])


def recover(team: Team, stopped: set[Peer]) -> bool:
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
        return member.phase == "live" and len(member.seated) == len(members)

    if not wait(lambda: all(map(is_in, members)), PROGRESS_S):
        scene.figure("it took a regroup", [(m.phase, len(m.seated)) for m in members])
        for member in members:
            if member.phase != "live":
                scene.regroup(member)
    return team.whole("everybody is in one call after the turmoil")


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
            for bout in range(BOUTS):
                scene.record.add("", "round", {"name": f"bout {bout}"})
                stopped: set[Peer] = set()
                for _ in range(BLOWS):
                    strike(team, stopped)
                    team.pause(1.2)
                if not recover(team, stopped):
                    return
                author = team.dice.choice(team.members)
                raise_alert(scene, author)
                alert_stands(scene, author, team.members)
        settle(scene)


def ticket_turmoil(scene: Scene) -> None:
    play_turmoil(scene, is_channel=False)


def channel_turmoil(scene: Scene) -> None:
    play_turmoil(scene, is_channel=True)
