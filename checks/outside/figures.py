"""Measures a call by this check's own means, and sets the lab's report beside it."""

import json
import statistics
import subprocess
import time

from history import History
from judges import gaps
from peer import Peer
from record import Json, in_order
from scene import Scene

MEMBERS = 12
JOINS = 8
SECONDS = 10
SCENARIO = f"""
duration_s = {SECONDS}
peers = {MEMBERS + JOINS}
call = [{{ name = "ops", members = "0-{MEMBERS - 1}" }}]
step = [{{ at_s = 0.01, do = "join", who = "{MEMBERS}-{MEMBERS + JOINS - 1}", over_s = {JOINS} }}]
"""
# Twenty talkers forward for each other, so a death costs the living a gap.
DEATHS = """
duration_s = 3
peers = 20
media = { late_ms = 60 }
call = [{ name = "ops", members = "0-19" }]
step = [{ at_s = 1, do = "kill", who = "0-2" }]
"""


def figures(scene: Scene) -> None:
    """A call of twelve on loopback takes one newcomer a second, with everybody talking."""
    ours = measure(scene)
    scene.close()
    ours["longest gap when 3 of 20 die, ms"] = measure_deaths(scene)
    scene.close()
    report, deaths = ask_the_lab(scene, "joins", SCENARIO), ask_the_lab(scene, "deaths", DEATHS)
    labs = {
        "on the air p50, ms": report["join_ms"]["p50"],
        "on the air max, ms": report["join_ms"]["max"],
        "longest gap, ms": report["gap_ms"]["max"],
        "CPU for each frame played, us": report["cpu_us_per_frame"],
        "longest gap when 3 of 20 die, ms": deaths["gap_ms"]["max"],
    }
    for name, value in ours.items():
        scene.figure(name, f"{value:.1f} outside, {labs[name]:.1f} in the lab")
    # The two runs differ in their moment and in what they include, so only a gross
    # disagreement means anything.
    # The lab's gap counts frames that came too late, and leaves out the wait that it allows each.
    for name, allowance in (
        ("on the air p50, ms", 50),
        ("longest gap when 3 of 20 die, ms", 80),
        ("CPU for each frame played, us", 0),
    ):
        held = labs[name] / 2 - allowance <= ours[name] <= 2 * labs[name] + allowance
        scene.claim("lab's figures", f"{name} agrees within a factor of two", held)


def measure(scene: Scene) -> dict[str, float]:
    members = scene.call(MEMBERS)
    ticket = members[0].ticket()
    began, cpu = time.monotonic(), -sum(member.cpu_seconds() for member in members)
    frames = -frames_played(members)
    for n in range(JOINS):
        members.append(scene.peer(f"newcomer{n}").start("join", ticket))
        time.sleep(1)
    time.sleep(began + SECONDS - time.monotonic())
    cpu += sum(member.cpu_seconds() for member in members)
    frames += frames_played(members)
    waits = [on_air_ms(members[n], members[:n]) for n in range(MEMBERS, len(members))]
    launches = [1000 * (m.events[0].at - m.started_at) for m in members[MEMBERS:]]
    scene.figure("from launch until the port is open p50, ms", round(statistics.median(launches)))
    history = History(in_order(scene.record.entries))
    return {
        "on the air p50, ms": statistics.median(waits),
        "on the air max, ms": max(waits),
        "longest gap, ms": max(gap for _, _, gap in gaps(history)),
        "CPU for each frame played, us": cpu * 1e6 / frames,
    }


def measure_deaths(scene: Scene) -> float:
    members = scene.call(20, "mortal")
    time.sleep(2)
    for member in members[:3]:
        member.kill()
    time.sleep(3)
    history = History(in_order(scene.record.entries))
    return max(gap for hearing, _, gap in gaps(history) if hearing.at > members[0].started_at)


def frames_played(members: list[Peer]) -> int:
    calls = [member.command("status").last["calls"][0] for member in members]
    return sum(speaker["frames"] for call in calls for speaker in call["speakers"])


def on_air_ms(newcomer: Peer, others: list[Peer]) -> float:
    """From the opening of its port until it has heard everybody, and everybody has heard it."""
    both_ways = [(newcomer, other) for other in others] + [(other, newcomer) for other in others]
    return 1000 * (max(first_heard(*pair) for pair in both_ways) - newcomer.events[0].at)


def first_heard(listener: Peer, speaker: Peer) -> float:
    """Counts back from a frame count, since loopback loses none. Up to 20 ms too late."""
    return min(
        float(entry.at - 0.02 * (heard["frames"] - 1))
        for entry in listener.events
        if entry.what == "hearing"
        for heard in entry.data["speakers"]
        if heard["device"] == speaker.device and heard["frames"]
    )


def ask_the_lab(scene: Scene, name: str, text: str) -> Json:
    scenario, out = scene.folder / f"{name}.toml", scene.folder / f"lab-{name}"
    scenario.write_text(text)
    line = [str(scene.muster), "lab", "run", str(scenario), "--out", str(out)]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    scene.claim("lab's figures", "the lab passes the same call", done.returncode == 0, done.stdout)
    return dict(json.loads((out / "report.json").read_text()))
