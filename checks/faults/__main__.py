"""Replays bugs that were met with real processes: `python3 checks/faults`. See README.md here."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path += [str(Path(__file__).parents[1] / folder) for folder in ("outside", "networks")]

import gaps
import leaks
import wedges
import words
from marks import outcome
from record import load
from running import Story, parse, play_isolated, played_inside

# Longest first. They mostly wait.
SHARING: list[Story] = [
    leaks.old_disks_race,
    gaps.listener_without_multicast,
    gaps.base_on_two_networks,
    wedges.newcomers_freeze,
    wedges.stranded_by_a_bar,
    wedges.stranded_by_a_refused_bar,
    words.heard_by_while_merging,
    wedges.rejoin_while_cut_off,
    leaks.dropped_hears_on,
    leaks.revoked_among_guests,
    leaks.minority_admits,
    wedges.no_chain,
    gaps.speech_steps_down,
    words.talk_beside_the_barred,
    words.ring_busy_with_the_caller,
    words.expelled_member_called_guest,
    words.ring_cancelled_status,
]
# These count lost milliseconds, or keep a core busy.
IN_PAIRS: list[Story] = [
    gaps.multicast_stops,
    gaps.lone_talker_on_thin_uplink,
    gaps.narrow_multicast,
    gaps.restarts_twice,
    words.long_mdns,
]
# The first needs three cores to itself. The second fails if any of 72 processes stalls for 50 ms,
# or by the encoder's luck, so the tests of the voice crate stand for it.
ON_REQUEST: list[Story] = [gaps.crowded_radio, gaps.mic_pipe_squelch]
STORIES = {story.__name__: story for story in SHARING + IN_PAIRS + ON_REQUEST}


def main() -> int:
    options = parse("checks/faults", __doc__, list(STORIES))
    if options.judge:
        return judge(options.judge)
    if played_inside(STORIES, options):
        return 0
    print(f"Records go to {options.out}", flush=True)
    wanted = options.stories or [story.__name__ for story in SHARING + IN_PAIRS]
    for stories, at_once in ((SHARING, 6), (IN_PAIRS, 2), (ON_REQUEST, 1)):
        with ThreadPoolExecutor(at_once) as pool:
            chosen = (story for story in stories if story.__name__ in wanted)
            list(pool.map(lambda story: play_isolated(story, options), chosen))
    return judge(options.out)


def judge(out: Path) -> int:
    records = {path.parent.name: load(path) for path in sorted(out.glob("*/record.jsonl"))}
    outcomes = {story: outcome(story, entries) for story, entries in records.items()}
    for story, (passes, why) in outcomes.items():
        print(f"{'ok' if passes else 'FAILED':7}{story}: {why}")
    return 0 if outcomes and all(passes for passes, _ in outcomes.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
