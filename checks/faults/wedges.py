"""Stories in which a call or a person stays stuck."""

import shutil
import threading
import time

from air import Air
from marks import demand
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
        is_told = wait(lambda: bool(zoe.seen("regroup_offered")), 15)
        time.sleep(3)
        frames = members[0].frames(zoe)
        text = "she is told within 15 s, and nobody unproven hears her unasked"
        demand(scene, text, is_told and not frames, f"told: {is_told}, {frames} frames")
        scene.regroup(zoe)
        is_back = wait(lambda: bool(members[0].frames(zoe) and zoe.frames(members[0])), 3)
        demand(scene, "after one `regroup` they hear each other within 3 s", is_back, is_back)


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


def stranded_by_a_bar(scene: Scene) -> None:
    meet_the_barred(scene, "yes")


def stranded_by_a_refused_bar(scene: Scene) -> None:
    meet_the_barred(scene, "no")


def meet_the_barred(scene: Scene, answer: str) -> None:
    """Ana's team expels Max, and dies. She meets Eli, who has opened the channel with Max."""
    ana, ben, cy, outcast, eli = everybody = card_holders(scene, "Ana Ben Cy Max Eli")
    with Network(scene, everybody, [], tapped=False) as network:
        bring_up(everybody[:4])
        expel(scene, outcast, [ana, ben, cy])
        for person in (ben, cy):
            person.kill()
        # Killed before his disk has it, he would return to the old call, and open none with Eli.
        outcast.hang_up()
        assert outcast.process
        outcast.process.wait(10)
        network.split([ana])
        bring_up([outcast, eli])
        need("Ana is cut off", lambda: ana.phase == "cut_off", 5)
        network.heal()
        need("the two calls meet", lambda: eli.last("poll") or ana.last("regroup_offered"), 40)
        for _ in range(2):
            press(ana, [eli])
            time.sleep(3)
        scene.regroup(ana)
        time.sleep(5)
        [to_max], [to_ana] = press(ana, [outcast]), press(eli, [ana], "--urgent")
        is_asked = bool(call_status(eli)["polls"])
        text = "after `regroup` she hears Eli, he is asked about Max, and Max hears nothing of her"
        figure = f"{to_ana} frames of 100 from Eli, {to_max} to Max, and Eli is asked: {is_asked}"
        demand(scene, text, to_ana > 50 and is_asked and not to_max, figure)
        eli.command("vote", answer)
        time.sleep(2)
        frames = press(ana, [eli]) + press(eli, [ana])
        text = "once Eli has voted they hear each other"
        demand(scene, text, min(frames) > 50, f"then {frames} each way")
