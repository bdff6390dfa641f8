"""Checks that peers find each other on real networks: `python3 checks/networks`. See README.md."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "outside"))

import blocked
import carried_rounds
import carrying
import crossing
import finding
import forgeries
import hazards
import judges
import radio
import wandering
import ways
from running import Story, parse, play_isolated, played_inside
from verdict import EVERYWHERE, judge

# Longest first.
SHARING: list[Story] = [
    carrying.no_carrier,
    hazards.into_range,
    ways.base_loses_its_uplink,
    blocked.shelters,
    wandering.wandering,
    blocked.blocked_ipv4,
    finding.mesh,
    finding.introductions,
    carrying.carriers,
    ways.thrift,
    ways.way_out_ipv4,
    ways.way_out_ipv6,
    blocked.blocked_ipv6,
    ways.dead_flow,
    ways.dead_uplink,
    ways.carrier_at_the_base,
    ways.route_taken,
    ways.teammate_is_no_carrier,
    ways.carrier_gains_a_route,
    ways.hub_gains_a_route,
    radio.groups,
    radio.sites,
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
ON_REQUEST: list[Story] = [finding.idle_crowd, carried_rounds.carried_rounds, blocked.lossy_tcp]
STORIES = {story.__name__: story for story in SHARING + ALONE + ON_REQUEST}

# No story here has an expelled device stay, or parts a majority from a minority for long.
PROVEN = set(EVERYWHERE) - {
    judges.only_the_seated_hear,
    judges.the_barred_hear_nothing,
}
# Nor does any fill a disk, or play a message.
UNMADE = {
    forgeries.full_and_in_its_old_view,
    forgeries.full_and_in_its_old_seat,
    forgeries.full_and_hearing_an_old_view,
    forgeries.full_and_live_before_its_seat,
    forgeries.message_cut_short,
    forgeries.hole_in_a_hasty_message,
}


def main() -> int:
    options = parse("checks/networks", __doc__, list(STORIES))
    if options.judge:
        return judge(options.judge, set())
    if played_inside(STORIES, options):
        return 0
    print(f"Records go to {options.out}", flush=True)
    wanted = options.stories or [story.__name__ for story in SHARING + ALONE]
    for stories, at_once in (
        (SHARING, min(3, (os.cpu_count() or 1) // 4 + 1)),
        (ALONE + ON_REQUEST, 1),
    ):
        with ThreadPoolExecutor(at_once) as pool:
            chosen = (story for story in stories if story.__name__ in wanted)
            list(pool.map(lambda story: play_isolated(story, options), chosen))
    return judge(options.out, set() if options.stories else PROVEN, UNMADE)


if __name__ == "__main__":
    sys.exit(main())
