"""Stories in which members who stay lose audio."""

import itertools
import math
import re
import subprocess
import threading
import time
from array import array
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from air import Air, is_multicast
from marks import demand, issue
from network import GROUP_PORT, Network, ip
from office import Office
from peer import Peer
from record import Json
from scene import Scene, wait
from sound import RATE, Ear, Mouth, played_blocks, start_listening
from teams import bring_up, card_holders, form, need, open_channel, people, press, seats
from world import World

NO_GAP = "no gap is over 500 ms"


def seconds(listeners: list[Peer], talkers: list[Peer], since: float) -> list[Json]:
    """What each listener said of each talker, second by second."""
    pairs = itertools.product(listeners, talkers)
    return [heard for listener, talker in pairs for heard in listener.heard(talker, since)]


def demand_no_gap(scene: Scene, gaps_ms: Iterable[float]) -> None:
    longest = max(gaps_ms)
    demand(scene, NO_GAP, longest <= 500, f"the longest is {longest:.0f} ms")


def restarts_twice(scene: Scene) -> None:
    """Two of three restart, so that the call closes and goes on. One soon crashes again."""
    ana, ben, cy = members = people(scene, "Ana Ben Cy")
    for member in members:
        member.options = ["--no-discovery"]
    with Network(scene, members, [], tapped=False):
        form(members)
        time.sleep(1)
        for member in (ben, cy):
            member.kill()
        for member in (ben, cy):
            member.start("join")
        need("the call goes on", lambda: ana.last("moved"))
        time.sleep(cy.started_at + 2.45 - time.monotonic())
        seats(3, [cy.start("join")])
        seated = cy.seen("view")[0].at
        time.sleep(5)
        away_ms = 1000 * (seated - cy.started_at)
        demand_no_gap(scene, (s["gap_ms"] - away_ms for s in seconds([ana, ben], [cy], seated)))


def multicast_stops(scene: Scene) -> None:
    """Ten talk on links of 90 ms. Three times multicast stops, and no unicast is lost."""
    members = [scene.peer(f"member{n}") for n in range(10)]
    with Air(scene, members, 0.09) as air:
        form(members)
        heard: list[Json] = []
        for _ in range(3):
            air.passes = lambda sender, receiver, packet: True
            time.sleep(10)
            since = time.monotonic()
            air.passes = lambda sender, receiver, packet: not is_multicast(packet)
            time.sleep(4)
            heard += seconds(members, members, since)
        demand_no_gap(scene, (second["gap_ms"] for second in heard))


def narrow_multicast(scene: Scene) -> None:
    """Twelve talk on a radio that carries multicast, but no packet over 576 bytes."""
    members = [scene.peer(f"member{n}") for n in range(12)]
    with Air(scene, members, 0.04, loss=0.01) as air:
        air.passes = lambda sender, receiver, packet: len(packet) <= 576
        form(members)
        time.sleep(5)
        since = time.monotonic()
        time.sleep(30)
        heard = seconds(members, members, since)
        played = 2 * sum(second["recent"] for second in heard) / len(heard)
        longest = max(second["gap_ms"] for second in heard)
        held = played >= 97 and longest <= 500
        figure = f"{played:.1f}% is played, and the longest gap is {longest} ms"
        demand(scene, "97% is played, with no gap over 500 ms", held, figure)


@issue("A radio can fill itself", NO_GAP)
def crowded_radio(scene: Scene) -> None:
    """Sixty are on a Wi-Fi without multicast. Two talk, and there are three changes a second."""
    everybody = [scene.peer(f"member{n}") for n in range(68)]
    first, talkers = everybody[0], everybody[1:3]
    for peer in everybody:
        peer.audio = "synthetic" if peer in talkers else "none"
    air, busy = Air(scene, everybody, 0.03, loss=0.01), 0.0

    def take_turn(sender: Peer, receiver: Peer, packet: bytes) -> bool:
        """One packet at a time: 200 µs, and its bits at 24 Mbit/s. The queue holds 200 ms."""
        nonlocal busy
        now = time.monotonic()
        if is_multicast(packet) or busy > now + 0.2:
            return False
        busy = max(busy, now) + 200e-6 + len(packet) * 8 / 24e6
        air.delay_s = busy - now + 0.03
        return True

    air.passes = take_turn
    with air:
        ticket = scene.found(first)
        for peer in everybody[1:60]:
            peer.start("join", ticket)
            time.sleep(0.25)
        seats(60, [first], 30)
        time.sleep(3)
        since, staying, coming = time.monotonic(), everybody[:30], everybody[30:]
        for change in range(45):
            coming[30].start("join", ticket)
            time.sleep(scene.random.expovariate(3))
            coming.append(gone := coming.pop(0))
            gone.kill() if change % 2 else gone.hang_up()
            time.sleep(scene.random.expovariate(3))
        time.sleep(3)
        demand_no_gap(scene, (second["gap_ms"] for second in seconds(staying, talkers, since)))


def listener_without_multicast(scene: Scene) -> None:
    """The laptop that opens a channel has a firewall against multicast. Five others press twice."""
    base, *tablets = team = card_holders(scene, "Base Ana Ben Cy Dee Eli")
    with Network(scene, team, [], tapped=False) as network:
        network.filter("firewall", f"oif port0 udp dport {GROUP_PORT} drop")
        open_channel(base, tablets)
        time.sleep(3)
        heard = [press(each, [base, tablets[n % 5 - 1]]) for n, each in enumerate(tablets * 2)]
        need("a tablet with no firewall hears", lambda: min(other for _, other in heard) > 85, 0)
        demand_no_gap(scene, (20 * (other - own) for own, other in heard))


def base_on_two_networks(scene: Scene) -> None:
    """A router that passes no multicast joins two LANs. A laptop is on both, and four on each."""
    world = World(scene, tapped=False)
    world.router("router", {"lan0": "10.9.0.1/24", "lan1": "10.9.1.1/24"})
    base = world.host("base", "lan0", "10.9.0.99/24")
    world.plug("base", "lan1", "10.9.1.99/24", card="eth1")
    tablets = [
        world.host(f"tablet{n}", f"lan{lan}", f"10.9.{lan}.{10 + n}/24", gateway=f"10.9.{lan}.1")
        for n, lan in enumerate([0] * 4 + [1] * 4)
    ]
    Office(scene).enrol([base, *tablets])
    open_channel(base, tablets)
    time.sleep(4)
    heard = [press(each, [other for other in tablets if other is not each]) for each in tablets]
    need("the talker's own LAN hears", lambda: min(map(max, heard)) > 85, 0)
    demand_no_gap(scene, (20 * (max(frames) - min(frames)) for frames in heard))


def lone_talker_on_thin_uplink(scene: Scene) -> None:
    """Of twelve without multicast, only Ana talks. A token bucket holds her to 384 kbit/s."""
    ana, ben, *rest = team = Office(scene).people("member", 12)
    with Network(scene, team, [], tapped=False) as network:
        network.drop_multicast()
        shaper = "tc qdisc add dev eth0 root tbf rate 384kbit burst 1600 latency 400ms"
        subprocess.run([*ana.prefix, *shaper.split()], check=True)
        bring_up(team)
        time.sleep(7)
        need("a talker with no cap is heard", lambda: min(press(ben, rest, seconds=4)) >= 194, 0)
        press(ana, rest, seconds=4)
        share = round(max(press(ana, rest, seconds=12)) / 6)
        demand(scene, "97% of her frames arrive", share >= 97, f"the best listener got {share}%")


def speech_steps_down(scene: Scene) -> None:
    """Ana's uplink carries three quarters of her full frames at most. Her sound is real."""
    ana, ben = team = people(scene, "ana ben")
    with Network(scene, team, [], tapped=False):
        ear = Ear(ben, "call")
        need("a ticket", lambda: ben.last("ticket"))
        Mouth(ana, "join", ben.last("ticket")["ticket"])
        need("she is heard", lambda: ear.notes)
        shaper = "tc qdisc add dev eth0 root tbf rate 36kbit burst 1600 latency 100ms"
        subprocess.run([*ana.prefix, *shaper.split()], check=True)
        since = time.monotonic() + 1

        def last_seconds() -> list[int]:
            return [heard["recent"] for heard in ben.heard(ana, since)][-4:]

        def is_whole() -> bool:
            notes = [note for note in ear.notes if note.played > time.monotonic() - 3]
            return sum(last_seconds()) >= 194 and min(last_seconds()) >= 44 and len(notes) >= 24

        demand(
            scene, "97% of her frames arrive, and are played", wait(is_whole, 40), last_seconds()
        )
        scene.figure("whole after, s", round(time.monotonic() - since, 1))


def mic_pipe_squelch(scene: Scene) -> None:
    """A receiver writes nothing for 2 s, and then a tone of 6 s. Sox passes it on in lumps.

    What is lost depends on where in a frame the tone begins, so up to 36 pairs try it.
    """
    ip(None, ["link set lo up"])
    for first in (0, 12, 24):
        with ThreadPoolExecutor(12) as pool:
            tries = list(pool.map(lambda n: tone_after_a_pause(scene, n), range(first, first + 12)))
        least, holes = min(ms for ms, _ in tries), [hole for _, holes in tries for hole in holes]
        scene.close()
        if least <= 5850 or holes:
            break
    figure = f"at least {least} ms of 6,000 are heard, with holes of {holes} ms"
    demand(scene, "the tone is heard whole, if late", least > 5850 and not holes, figure)


def tone_after_a_pause(scene: Scene, number: int) -> tuple[int, list[int]]:
    """How many ms of it are heard, and its holes."""
    time.sleep(0.2 * (number % 12))
    listener, radio = people(scene, f"listener{number} radio{number}")
    for peer in (listener, radio):
        peer.options = ["--no-discovery"]
    start_listening(listener, "call")
    levels: list[float] = []
    blocks = played_blocks(listener, RATE // 100)
    loudness = (math.hypot(*block) / math.sqrt(len(block)) / 32768 for block in blocks)
    threading.Thread(target=levels.extend, args=(loudness,), daemon=True).start()
    need("a ticket", lambda: listener.last("ticket"))
    raw = f"-t raw -r {RATE} -e signed -b 16 -c 1 -"
    line = f"sox {raw} {raw} highpass 200".split()
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as sox:
        assert sox.stdin and sox.stdout
        radio.microphone, radio.audio = sox.stdout.fileno(), "voice"
        ticket = listener.last("ticket")["ticket"]
        seats(2, [radio.start("join", ticket, "--no-page", "--mic", "-", "--rate", str(RATE))])
        wave = (int(13106 * math.sin(2 * math.pi * 500 * n / RATE)) for n in range(RATE // 100))
        tone, began = array("h", wave).tobytes(), time.monotonic()
        for step in range(1400):
            time.sleep(max(began + step / 100 - time.monotonic(), 0))
            if not 300 <= step < 500:
                sox.stdin.write(tone if 500 <= step < 1100 else bytes(len(tone)))
        heard = "".join("x" if level > 0.05 else " " for level in levels).strip()
    return 10 * heard.count("x"), [10 * len(hole) for hole in re.findall("   +", heard)]
