"""Checks that peers find each other on real networks: `python3 checks/networks`. See README.md."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "outside"))

import crossing
import finding
import hazards
import radio
from running import Story, parse, play
from verdict import judge

# Longest first.
SHARING: list[Story] = [
    hazards.into_range,
    finding.mesh,
    finding.introductions,
    radio.groups,
    hazards.many_interfaces,
    hazards.narrow_path,
    hazards.second_address,
    finding.ipv6,
    crossing.moves_between_nats,
    crossing.calling_out,
    crossing.kept_open,
    crossing.moves,
    crossing.hidden_leader,
    crossing.symmetric,
    finding.relatives,
    finding.asking_call,
    finding.organisation,
    finding.stale_tickets,
    finding.forged_announcements,
    crossing.both_move,
    crossing.cones,
    crossing.silent_listener,
    finding.new_addresses,
    finding.mixed,
    finding.silence,
]
ALONE: list[Story] = [
    hazards.out_of_crowds,
    finding.crowd,
    hazards.dead_neighbours,
    radio.airtime_ipv4,
    radio.airtime_ipv6,
    radio.airtime_snooping,
    radio.airtime_no_multicast,
]
ON_REQUEST: list[Story] = [finding.idle_crowd]
STORIES = {story.__name__: story for story in SHARING + ALONE + ON_REQUEST}

# A story gets a network, a /run and processes of its own, so it can reach nothing outside, and
# leaves nothing behind.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def main() -> int:
    options = parse("checks/networks", __doc__, list(STORIES))
    if options.judge:
        return judge(options.judge, whole_run=False)
    if os.getpid() == 1 and "STORY_INSIDE" in os.environ:
        subprocess.run(["mount", "-t", "tmpfs", "run", "/run"], check=True)
        os.environ.pop("MUSTER_NO_DISCOVERY", None)
        play(STORIES[options.stories[0]], options.muster, options.out.parent, options.seed)
        return 0

    def isolate(story: Story) -> None:
        root = [] if os.geteuid() == 0 else ["--map-root-user"]
        line = [sys.executable, str(Path(__file__).parent), story.__name__]
        line += ["--muster", str(options.muster), "--out", str(options.out / story.__name__)]
        subprocess.run(
            [*UNSHARE, *root, *line], env={**os.environ, "STORY_INSIDE": "1"}, check=True
        )

    print(f"Records go to {options.out}", flush=True)
    wanted = options.stories or [story.__name__ for story in SHARING + ALONE]
    for stories, at_once in (
        (SHARING, min(3, (os.cpu_count() or 1) // 4 + 1)),
        (ALONE + ON_REQUEST, 1),
    ):
        with ThreadPoolExecutor(at_once) as pool:
            list(pool.map(isolate, (s for s in stories if s.__name__ in wanted)))
    return judge(options.out, whole_run=False)


if __name__ == "__main__":
    sys.exit(main())
