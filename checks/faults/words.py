"""Stories in which the program says something untrue, or does what the manual rules out."""

import json
import signal
import subprocess
import time
from datetime import datetime

from air import Air
from marks import demand
from network import Network
from office import Office
from peer import Peer
from scene import Scene
from teams import (
    bring_up,
    call_status,
    card_holders,
    expel,
    heard_by,
    in_one_call,
    need,
    people,
)


def long_mdns(scene: Scene) -> None:
    """Fifty-two neighbours join one call."""
    first, *rest = everybody = [scene.peer(f"peer{n}") for n in range(52)]
    sizes = {0}

    def measure(sender: Peer, receiver: Peer, packet: bytes) -> bool:
        sizes.add(len(packet))
        return True

    for peer in everybody:
        peer.audio = "none"
    with Air(scene, everybody, 0.03) as air:
        air.passes = measure
        ticket = scene.found(first)
        for peer in rest:
            peer.start("join", ticket)
            time.sleep(0.05)
        time.sleep(4)
    longest = max(sizes)
    demand(scene, "no packet is over 1,280 bytes", longest <= 1280, f"the longest has {longest}")


def expelled_member_called_guest(scene: Scene) -> None:
    """Max, whose name is verified, is expelled."""
    ana, ben, cy, outcast = team = card_holders(scene, "Ana Ben Cy Max")
    with Network(scene, team, [], tapped=False):
        bring_up(team)
        need("all are verified", lambda: len(call_status(ana)["verified"]) == 4, 10)
        expel(scene, outcast, [ana, ben, cy])
        need("the result is told", lambda: ana.last("poll")["carried"])
        subject = ana.last("poll")["subject"]
        demand(scene, "the news does not call him a guest", "guest" not in subject, repr(subject))


def heard_by_while_merging(scene: Scene) -> None:
    """Two calls meet. The one that stays seats Max, whom the other has expelled, so both wait."""
    office = Office(scene)
    outcast, *others = everybody = office.enrol(people(scene, "Max Ana Ben Cy Dee Eli Fay"))
    with Network(scene, everybody, [], tapped=False) as network:
        teams = [others[:3], others[3:]]
        network.split(teams[0])
        for team in teams:
            bring_up(team)
        # The call with the lower id stays.
        staying, moving = sorted(teams, key=lambda team: str(team[0].last("view")["call"]))
        network.split(staying)
        in_one_call([*moving, outcast.start("up")])
        expel(scene, outcast, moving)
        office.wipe(outcast)
        network.split(moving)
        in_one_call([*staying, outcast.start("up", disk="wiped")])
        network.heal()
        need("the two calls meet", lambda: staying[0].last("poll"), 60)
        time.sleep(5)
        for talker in (staying[0], moving[0]):
            since = time.monotonic()
            with talker.talking():
                said = heard_by(talker, after_s=4)
            real = sum(each.frames(talker, since) > 0 for each in everybody)
            figure = f"{said} are said to hear, and {real} do"
            demand(scene, "`heard_by` counts just those who hear", said == real, figure)
        for voter in staying:
            voter.command("vote", "yes")
        in_one_call(others)
        time.sleep(4)
        late = abs(joined_at(moving[0], staying[0]) - joined_at(staying[0], staying[0]))
        demand(scene, "a mover's log has the join when it happened", late < 2, f"{late:.1f} s off")


def joined_at(keeper: Peer, member: Peer) -> float:
    """When the log of `keeper` has the last join in the call of `member`."""
    rows = map(json.loads, keeper.command("log").out.splitlines())
    call = member.last("view")["call"]
    joins = [row for row in rows if row["call"] == call and row["event"] in ("joined", "present")]
    return max(datetime.fromisoformat(row["time"]).timestamp() for row in joins)


def talk_beside_the_barred(scene: Scene) -> None:
    """Ana expelled Max yesterday, and finds him on the channel today. She talks urgently."""
    ana, ben, cy, outcast, eli = everybody = card_holders(scene, "Ana Ben Cy Max Eli")
    with Network(scene, everybody, [], tapped=False):
        bring_up(everybody[:4])
        expel(scene, outcast, [ana, ben, cy])
        for person in (outcast, ana, ben, cy):
            person.hang_up()
            assert person.process
            person.process.wait(10)
        bring_up([outcast, eli])
        ana.start("up")
        need("she is told of him", lambda: ana.last("shut_out"), 20)
        need("her disk has her seat", lambda: ana.last("view"), 20)
        reply = ana.command("talk", "--urgent", form=(), limit=4)
        said, frames = (reply.out + reply.error).strip(), eli.frames(ana)
        leaked = outcast.frames(ana)
        figure = f"`talk` said {said!r}. Eli got {frames} frames, and Max {leaked}"
        demand(scene, "she is heard by all but him", frames > 50 and leaked == 0, figure)


def ring_ben(ana: Peer, ben: Peer) -> subprocess.Popen[bytes]:
    bring_up([ana, ben])
    ring = subprocess.Popen(
        ana.line("ring", "Ben"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    need("it rings", lambda: ben.last("ring"), 10)
    return ring


def ring_busy_with_the_caller(scene: Scene) -> None:
    """Ben's tablet reboots during a rung call with Ana, and he rings her again."""
    ana, ben = team = card_holders(scene, "Ana Ben")
    with Network(scene, team, [], tapped=False):
        ring_ben(ana, ben)
        ben.command("answer")
        time.sleep(2)
        ben.start("up")
        time.sleep(4)
        reply = ben.command("ring", "Ana", form=(), limit=5)
        said = (reply.out + reply.error).strip().splitlines()[-1]
        text = "he is not told that she is busy with somebody else"
        demand(scene, text, "somebody else" not in said, repr(said))


def ring_cancelled_status(scene: Scene) -> None:
    """Ana rings Ben beside `muster up`, and gives up with Ctrl-C."""
    ana, ben = team = card_holders(scene, "Ana Ben")
    # A command inherits an ignored signal, and not a handled one.
    signal.signal(signal.SIGINT, lambda *_: None)
    with Network(scene, team, [], tapped=False):
        ring = ring_ben(ana, ben)
        time.sleep(0.5)
        ring.send_signal(signal.SIGINT)
        status = ring.wait(10)
        demand(scene, "`ring` exits with 35", status == 35, f"its status is {status}")
