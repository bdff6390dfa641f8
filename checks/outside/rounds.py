"""Stories of one fault after another, in random order, on a radio with delay and loss.

Each round must end with everybody in one view. The judges do the rest.
"""

import shutil
import threading
import time
from collections.abc import Callable

from air import Air, is_multicast
from channels import back_up, leader, revive
from notes import alert_stands, raise_alert, settle, writing
from office import CHANNEL, Office, on_channel
from peer import Peer
from scene import Scene, wait

MEMBERS = 7
GUESTS = 13


class Team:
    """Seven who all talk, and the guests who have yet to come."""

    def __init__(self, scene: Scene, is_channel: bool) -> None:
        self.scene = scene
        self.dice = scene.random
        self.office = Office(scene) if is_channel else None
        self.members = [scene.peer(f"member{n}") for n in range(MEMBERS)]
        self.guests = [scene.peer(f"guest{n}") for n in range(GUESTS)]
        if self.office:
            self.office.enrol(self.members + self.guests)
        delay_s, loss = self.dice.uniform(0.01, 0.04), self.dice.uniform(0.005, 0.02)
        scene.figure("the radio", f"{1000 * delay_s:.0f} ms, {100 * loss:.1f}% loss")
        self.air = Air(scene, self.members + self.guests, delay_s, loss)

    def way_in(self, sponsor: Peer) -> str:
        return CHANNEL if self.office else sponsor.ticket()

    def restart(self, member: Peer) -> None:
        member.start("join", *([CHANNEL] if self.office else []))

    def sides(self, small: int) -> tuple[list[Peer], list[Peer]]:
        order = self.dice.sample(self.members, MEMBERS)
        return order[small:], order[:small]

    def whole(self, text: str, members: list[Peer] | None = None) -> bool:
        return self.scene.whole("progress", text, members or self.members)

    def see_off(self, *guests: Peer) -> None:
        for guest in guests:
            guest.hang_up()
        wait(lambda: not any(guest.running for guest in guests), 4)

    def pause(self, longest: float) -> None:
        time.sleep(self.dice.uniform(0, longest))


def deaths(team: Team) -> None:
    """The leader and another die as a guest joins, and come back."""
    first = leader(team.members)
    second, sponsor = team.dice.sample([m for m in team.members if m is not first], 2)
    guest = team.guests.pop().start("join", team.way_in(sponsor))
    team.pause(0.4)
    for victim in (first, second):
        victim.kill()
    for victim in (first, second):
        team.pause(2)
        if team.office:
            revive(team.office, victim, team.dice.choice(["intact", "old", "wiped"]))
        else:
            team.restart(victim)
    team.whole("a join outlives the leader", [*team.members, guest])
    team.see_off(guest)


def stalls(team: Team) -> None:
    """Two are stopped, for too short or too long a time to keep their seats."""
    victims = team.dice.sample(team.members, 2)
    for victim in victims:
        victim.stop()
    for victim in victims:
        team.pause(2)
        victim.cont()


def joins_on_both_sides(team: Team) -> None:
    """In a split a guest comes to each side."""
    large, small = team.sides(3)
    welcome, waiting = team.guests.pop(), team.guests.pop()
    team.air.split([*small, waiting])
    team.whole("the majority drops the rest and goes on", large)
    welcome.start("join", team.way_in(large[0]))
    team.scene.told(waiting.start("join", team.way_in(small[0])))
    team.whole("the majority admits a newcomer", [*large, welcome])
    with small[0].talking():
        time.sleep(2)
        team.air.heal()
        team.whole("a heal lets in whoever was waiting", [*team.members, welcome, waiting])
    team.see_off(welcome, waiting)
    # A press may leave the microphone closed.
    team.restart(small[0])


def brief_contact(team: Team) -> None:
    """One of the small side gets a seat again, and is then cut off with the others once more."""
    large, small = team.sides(team.dice.choice([2, 3]))
    team.air.split(small)
    team.whole("the majority drops the rest and goes on", large)
    view = small[0].last("view")
    team.air.split(small[1:])
    team.scene.soon("progress", "a dropped member returns", lambda: small[0].last("view") != view)
    team.air.split(small)
    time.sleep(4)
    team.air.heal()


def restarts_on_the_small_side(team: Team) -> None:
    """All of a small side restart, beside a guest. Nobody asks for a new call."""
    _, small = team.sides(2)
    guest = team.guests.pop()
    way_in = team.way_in(small[0])
    team.air.split([*small, guest])
    time.sleep(2)
    for member in small:
        team.restart(member)
    guest.start("join", way_in)
    for peer in (*small, guest):
        team.scene.told(peer)
    time.sleep(4)
    team.air.heal()
    team.whole("a heal lets in whoever was waiting", [*team.members, guest])
    team.see_off(guest)


def regroup_apart(team: Team) -> None:
    """A small side, of whom one has restarted, carries on by one act each. Then the link heals."""
    _, small = team.sides(3)
    team.air.split(small)
    time.sleep(2)
    team.restart(small[0])
    team.scene.told(small[0])
    for member in team.dice.sample(small, len(small)):
        team.scene.regroup(member)
        team.pause(1)
    team.scene.whole("minority", "one act each gets all who are in reach talking", small)
    team.air.heal()


def newcomers_vanish(team: Team) -> None:
    """Eight knock, and die at about the time that they get their seats."""
    way_in = team.way_in(team.dice.choice(team.members))
    life_s = team.air.delay_s * team.dice.uniform(2.5, 5)
    crowd = team.guests[:8]
    timers = [threading.Timer(life_s, guest.kill) for guest in crowd]
    for guest, timer in zip(crowd, timers):
        guest.start("join", way_in)
        timer.start()
    for timer in timers:
        timer.join()
    time.sleep(1)


def moved_homes(team: Team) -> None:
    """Two come back on copies of their homes, as on other tablets, while a third is stopped."""
    sleeper, *movers = team.dice.sample(team.members, 3)
    sleeper.stop()
    for mover in movers:
        mover.kill()
        old = mover.home.rename(mover.home.with_suffix(".moved"))
        shutil.copytree(old, mover.home, ignore=shutil.ignore_patterns("run"))
        shutil.rmtree(old)
        team.pause(1)
        team.restart(mover)
    team.pause(2)
    sleeper.cont()


def most_restart(team: Team) -> None:
    """A majority restarts, so that the call closes. Soon after, one of them restarts again."""
    restarted, _ = team.sides(team.dice.choice([0, 3]))
    for member in restarted:
        member.kill()
    for member in restarted:
        team.restart(member)
    team.scene.soon("disk", "a call comes back", lambda: all(m.seated for m in restarted))
    time.sleep(max(restarted[0].started_at + 2.7 - time.monotonic(), 0))
    team.restart(restarted[0])


def expulsion_unseen(team: Team) -> None:
    """A guest is expelled while it is cut off with two members, and keeps running."""
    large, small = team.sides(2)
    guest = team.guests.pop().start("join", team.way_in(large[0]))
    team.whole("a call admits a newcomer", [*team.members, guest])
    team.air.split([*small, guest])
    team.whole("the majority drops the rest and goes on", large)
    team.scene.expel(guest, large)
    team.scene.soon("votes", "the majority can expel", lambda: large[0].last("poll")["carried"])
    time.sleep(1)
    team.air.split([guest])
    team.whole("the sides merge unaided")
    team.air.heal()
    team.scene.exits("secrecy", "a member expelled during a split cannot return", guest, 15)


def pair_parted(team: Team) -> None:
    """Nothing passes from one member to another. Both stay."""
    one, other = team.dice.sample(team.members, 2)
    before = team.air.passes
    team.air.passes = lambda sender, receiver, packet: (
        (sender, receiver) != (one, other) and before(sender, receiver, packet)
    )
    time.sleep(2)
    team.whole("two who lose their link hear each other")
    team.air.passes = before


ROUNDS: list[Callable[[Team], None]] = [
    deaths,
    stalls,
    joins_on_both_sides,
    brief_contact,
    restarts_on_the_small_side,
    regroup_apart,
    newcomers_vanish,
    moved_homes,
    most_restart,
    expulsion_unseen,
    pair_parted,
]


def play_rounds(scene: Scene, is_channel: bool, has_multicast: bool) -> None:
    scene.random.seed(f"{scene.random.random()} {is_channel} {has_multicast}")
    team = Team(scene, is_channel)
    with team.air as air:
        if not has_multicast:
            air.drop_multicast()
        if is_channel:
            on_channel(scene, "seven who start at once are one call", team.members)
            for member in team.members:
                back_up(scene, member)
        else:
            scene.form(team.members)
        with writing(scene, team.members):
            is_whole = all(play_round(team, it) for it in scene.random.sample(ROUNDS, len(ROUNDS)))
        if is_whole:
            settle(scene)


def play_round(team: Team, fault: Callable[[Team], None]) -> bool:
    """Somebody raises an alert just before the fault."""
    scene, author = team.scene, team.dice.choice(team.members)
    scene.record.add("", "round", {"name": fault.__name__})
    raise_alert(scene, author)
    fault(team)
    is_whole = team.whole(f"everybody is in one call after `{fault.__name__}`")
    if is_whole:
        alert_stands(scene, author, team.members)
    return is_whole


def ticket_rounds(scene: Scene) -> None:
    play_rounds(scene, is_channel=False, has_multicast=True)


def ticket_rounds_unicast(scene: Scene) -> None:
    play_rounds(scene, is_channel=False, has_multicast=False)


def channel_rounds(scene: Scene) -> None:
    play_rounds(scene, is_channel=True, has_multicast=True)


def channel_rounds_unicast(scene: Scene) -> None:
    play_rounds(scene, is_channel=True, has_multicast=False)


def multicast_fails(scene: Scene) -> None:
    """Ten talk on links of 90 ms. Multicast stops for all, then for one, then for long packets."""
    members = [scene.peer(f"member{n}") for n in range(10)]
    with Air(scene, members, 0.09) as air:
        scene.form(members)
        everything = air.passes
        faults: dict[str, Callable[[Peer, Peer, bytes], bool]] = {
            "stops": lambda _, to, packet: not is_multicast(packet),
            "misses one": lambda _, to, packet: to is not members[0] or not is_multicast(packet),
            "meets a path of 576 bytes": lambda _, to, packet: len(packet) <= 576,
        }
        for name, fault in faults.items():
            air.passes = everything
            time.sleep(8)
            scene.record.add("", "round", {"name": f"multicast {name}"})
            air.passes = fault
            time.sleep(4)
            scene.whole("progress", f"all hear each other once multicast {name}", members)
