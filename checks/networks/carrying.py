"""Stories of two sites behind NATs that cannot be punched, and card holders in the open."""

import time

from crossing import Internet, judge_gaps
from finding import enrol
from peer import Peer
from probes import paths
from scene import Scene

VIA = ("--via", "198.51.100.1,198.51.100.2")


def two_sites(scene: Scene) -> tuple[list[Peer], list[Peer]]:
    """The two in the open, and two at each site."""
    world = Internet(scene)
    for nat in (1, 2):
        world.nat(nat, "symmetric")
    bases = [world.public(f"base{n}", n) for n in (1, 2)]
    team = [world.hidden(f"site{nat}x{n}", nat, n) for nat in (1, 2) for n in (2, 3)]
    enrol(scene, [*bases, *team], team)
    return bases, team


def carriers(scene: Scene) -> None:
    """Two carry. The one in use is killed while all talk, and then a ring crosses the other."""
    bases, team = two_sites(scene)
    for base in bases:
        base.start("up", "--carry")
    for peer in team:
        peer.start("join", "MED-1", *VIA)
    if scene.soon("NAT", "two sites share one call", lambda: all(len(p.seated) == 4 for p in team)):
        took = time.monotonic() - team[-1].started_at
        scene.figure("two sites in one call by a carrier, ms", round(took * 1000))
    scene.whole("NAT", "they hear each other", team)
    time.sleep(3)
    found = paths(team[0])
    near, far = found[team[1].name], found[team[2].name]
    is_right = near["carrier"] is None and far["carrier"] is not None
    scene.claim("paths", "only the other site is carried", is_right, found)
    scene.claim("privacy", "no carrier has a seat", not any(base.last("view") for base in bases))

    view, since = team[0].last("view"), time.monotonic()
    next(base for n, base in enumerate(bases, 1) if f".{n}:" in str(far["carrier"])).kill()
    time.sleep(3)
    judge_gaps(scene, "a carrier dies", team, since, 0)
    # A bulletin that falls into the outage is overdue, so the leader may be outbid or replaced.
    views = [it.data for peer in team for it in peer.events if it.what == "view" and it.at > since]
    is_kept = all(it | {key: view[key] for key in ("number", "leader")} == view for it in views)
    scene.claim("NAT", "the list does not change for that", is_kept, views)
    are_agreed = lambda: all(peer.last("view") == team[0].last("view") for peer in team)
    scene.soon("NAT", "all have one list and one leader", are_agreed)

    caller, callee = team[0], team[2]
    for peer in team:
        peer.hang_up()
        scene.soon("progress", "it hangs up", lambda: not peer.running)  # noqa: B023 - called at once
    callee.start("join", "MED-1")
    time.sleep(1)
    caller.start("ring", callee.name)
    scene.soon("NAT", "a ring crosses two NATs", lambda: callee.command("answer").status == 0)
    scene.soon("NAT", "the two talk", lambda: callee.hears([caller], caller.started_at))


def no_carrier(scene: Scene) -> None:
    """Those in the open only introduce, so both sites must be told."""
    bases, team = two_sites(scene)
    for base in bases:
        base.start("up")
    for peer in team:
        peer.start("join", "MED-1", *VIA)
    are_told = lambda: all(peer.last("apart").get("apart") for peer in team)
    if scene.soon("no path", "both sites are told of the other", are_told, 30):
        took = time.monotonic() - team[-1].started_at
        scene.figure("two sites with no carrier, until all are told, ms", round(took * 1000))
    reply = team[0].command("doctor", "--no-sound", "--no-discovery")
    says_why = any("--carry" in str(event) for event in reply.events)
    scene.claim("doctor", "it fails, and names the cure", reply.status == 12 and says_why, reply)
