"""Checks Muster's promises from outside: `python3 checks/outside`. See README.md here."""

import sys
from multiprocessing import Pool

import channels
import crashes
import decisions
import earshot
import figures
import floods
import inputs
import paperwork
import rings
import splits
import tablets
from running import Story, parse, play
from verdict import judge

# Longest first. Three at a time make about 30 processes.
SHARING: list[Story] = [
    rings.long_waits,
    crashes.churn,
    channels.rough_night,
    earshot.earshot,
    rings.ringing,
    crashes.blackouts,
    splits.uneven_split,
    decisions.regrouping,
    inputs.bad_input,
    splits.even_split,
    tablets.lost_tablet,
    channels.morning,
    channels.halves,
    channels.two_calls,
    rings.staying_up,
    rings.staying_muted,
    paperwork.full_disk,
    tablets.tablet_in_a_split,
    tablets.tablet_in_the_other_call,
    paperwork.audit,
    inputs.saved_calls,
    decisions.expulsions,
    splits.restart_on_the_small_side,
    rings.slow_dawn,
    splits.relay,
    splits.deaf_leader,
    inputs.two_people,
    crashes.slow_disk,
    decisions.admissions,
    paperwork.secrets,
]
ALONE: list[Story] = [
    crashes.storms,
    splits.wide_relay,
    floods.floods,
    paperwork.enrolment,
    figures.figures,
]
STORIES = {story.__name__: story for story in SHARING + ALONE}


def main() -> int:
    options = parse("checks/outside", __doc__, list(STORIES))
    if options.judge:
        return judge(options.judge, whole_run=False)
    out = options.out
    print(f"Seed {options.seed}. Records go to {out}", flush=True)
    for stories, at_once in ((SHARING, 3), (ALONE, 1)):
        chosen = [s for s in stories if s.__name__ in (options.stories or STORIES)]
        jobs = [(story, options.muster, out, options.seed) for story in chosen]
        with Pool(at_once, maxtasksperchild=1) as pool:
            pool.starmap(play, jobs, chunksize=1)
    return judge(out, whole_run=not options.stories)


if __name__ == "__main__":
    sys.exit(main())
