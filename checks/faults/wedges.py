"""Stories in which a call or a person stays stuck."""

import shutil
import threading
import time

from air import Air
from marks import demand, issue
from network import Network
from office import CHANNEL
from peer import Peer
from scene import Scene, wait
from teams import (
    bring_up,
    call_status,
    card_holders,
    expel,
    form,
    heard_by,
    need,
    people,
    press,
    seats,
)


def newcomers_freeze(scene: Scene) -> None:
    """Eight knock at a call of three, and die before they have a seat. Then one more joins."""
    everybody = [scene.peer(f"peer{n}") for n in range(12)]
    for listener in everybody[1:-1]:
        listener.audio = "none"
    with Air(scene, everybody, 0.03):
        # A seat takes five trips of 30 ms.
        frozen = sum(freezes(everybody, life_s) for life_s in (0.075, 0.09, 0.105, 0.12))
        demand(scene, "the next join works", not frozen, f"{frozen} of 4 calls froze")


def freezes(everybody: list[Peer], life_s: float) -> bool:
    members, crowd, late = everybody[:3], everybody[3:-1], everybody[-1]
    form(members)
    time.sleep(1)
    ticket = members[0].last("ticket")["ticket"]
    for guest in crowd:
        threading.Timer(life_s, guest.start("join", ticket).kill).start()
    time.sleep(3)
    late.start("join", ticket)
    is_in = wait(lambda: bool(late.seated), 10)
    for peer in everybody:
        peer.kill()
        shutil.rmtree(peer.home, ignore_errors=True)
    return not is_in


@issue("Calls stay stuck or apart", "she is heard within 15 s, with no press")
def no_chain(scene: Scene) -> None:
    """The list turns over twice while one member is cut off, and a blackout loses the chains."""
    everybody = people(scene, "Ana Ben Cy Zoe Dee Eli Fay Gus Hal Ida")
    ana, zoe, members = everybody[0], everybody[3], everybody[:3]
    for person in everybody:
        person.options = ["--no-discovery"]
    with Network(scene, everybody, [], tapped=False) as network:
        form([*members, zoe])
        network.split([zoe])
        seats(3, [ana])
        for shift in (everybody[4:7], everybody[7:]):
            for person in shift:
                person.start("join", members[0].last("ticket")["ticket"])
            seats(6, shift)
            for member in members:
                member.hang_up()
                scene.exits("commands", "Ctrl-C ends a peer", member, 0)
            members = shift
        # Somebody must answer at an address that Zoe knows.
        shutil.rmtree(ana.home)
        members.append(ana.start("join", members[0].last("ticket")["ticket"], disk="wiped"))
        seats(4, [ana])
        time.sleep(1)
        for member in members:
            member.kill()
            for chain in member.home.glob("calls/*.chain"):
                chain.unlink()
        for member in members:
            member.start("join")
        need("the call comes back", lambda: members[0].last("moved"))
        network.heal()
        time.sleep(15)
        frames = members[0].frames(zoe)
        demand(scene, "she is heard within 15 s, with no press", frames > 0, f"{frames} frames")


def rejoin_while_cut_off(scene: Scene) -> None:
    """A team of four splits in two. Ana leaves by mistake, and joins again."""
    ana, ben, *_ = team = card_holders(scene, "Ana Ben Cy Dee")
    with Network(scene, team, [], tapped=False) as network:
        bring_up(team)
        network.split([ana, ben])
        time.sleep(3)
        need("the two hear each other", lambda: press(ben, [ana])[0] > 80, 0)
        ana.command("leave", CHANNEL)
        ana.command("join", CHANNEL, limit=5)
        time.sleep(10)
        press(ana, [ben])
        since = time.monotonic()
        with ben.talking():
            said = heard_by(ben, after_s=3)
            time.sleep(1)
            frames = ana.frames(ben, since)
        figure = f"{frames} frames of 200, and Ben is told that {said} hear him"
        demand(scene, "she hears Ben, who is beside her", frames > 100, figure)


@issue(
    "Calls stay stuck or apart",
    "they hear each other, or Eli is still asked and `regroup` claims no success",
)
def stranded_by_a_bar(scene: Scene) -> None:
    """Ana's team expels Max, and dies. She meets Eli, who has opened the channel with Max."""
    ana, ben, cy, outcast, eli = everybody = card_holders(scene, "Ana Ben Cy Max Eli")
    with Network(scene, everybody, [], tapped=False) as network:
        bring_up(everybody[:4])
        expel(scene, outcast, [ana, ben, cy])
        for person in (ben, cy, outcast):
            person.kill()
        network.split([ana])
        bring_up([outcast, eli])
        need("Ana is cut off", lambda: ana.phase == "cut_off", 5)
        network.heal()
        need("the two calls meet", lambda: eli.last("poll") or ana.last("regroup_offered"), 40)
        for _ in range(2):
            press(ana, [eli])
            time.sleep(3)
        status = scene.regroup(ana)
        time.sleep(5)
        frames = press(ana, [eli]) + press(eli, [ana], "--urgent")
        is_asked = bool(call_status(eli)["polls"])
        demand(
            scene,
            "they hear each other, or Eli is still asked and `regroup` claims no success",
            min(frames) > 50 or (is_asked and status != 0),
            f"frames of 100 each way: {frames}; Eli is asked: {is_asked}; `regroup` gave {status}",
        )
