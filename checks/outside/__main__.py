"""Checks Muster's promises from outside: `python3 checks/outside`. See README.md here."""

import argparse
import sys
from multiprocessing import Pool

import alerts
import channels
import copies
import crashes
import decisions
import deputies
import earshot
import field
import figures
import floods
import guests
import inputs
import keyed
import large
import mixer
import orders
import paperwork
import positions
import presses
import recordings
import replay
import rings
import rounds
import sound
import splits
import tablets
import taps
import turmoil
import unattended
import upgrade
from notes import NOTE_JUDGES
from running import Story, parse, play
from verdict import EVERYWHERE, TIMED, judge

# Longest first. Four at a time make about 40 processes.
SHARING: list[Story] = [
    rounds.channel_rounds,
    rounds.channel_rounds_unicast,
    rounds.ticket_rounds,
    rounds.ticket_rounds_unicast,
    rings.long_waits,
    positions.positions_and_consent,
    crashes.churn,
    channels.rough_night,
    earshot.earshot,
    rounds.multicast_fails,
    rings.ringing,
    crashes.blackouts,
    splits.uneven_split,
    decisions.regrouping,
    inputs.bad_input,
    crashes.many_closings,
    unattended.messages,
    replay.replay_and_the_absent,
    recordings.record_of_the_day,
    keyed.keyed_radio,
    copies.twins_after_blackouts,
    copies.copies_in_a_split,
    unattended.unattended_in_a_regroup,
    guests.revoked_among_guests,
    splits.even_split,
    tablets.lost_tablet,
    sound.real_sound,
    alerts.alerts_and_bad_disks,
    alerts.alert_with_nobody_near,
    alerts.notes_and_the_dead,
    alerts.answers_are_true,
    keyed.two_on_one_frequency,
    channels.long_silences,
    channels.dead_through_a_merge,
    channels.morning,
    channels.halves,
    copies.every_home_copied,
    guests.revoked_and_restarted,
    unattended.gateway_after_a_crash,
    unattended.recording_through_a_stall,
    channels.two_calls,
    alerts.alerts_in_a_merge,
    alerts.notes_and_the_expelled,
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
BROWSERS: list[Story] = [
    presses.page_presses,
    presses.pedal_presses,
    presses.handset_presses,
    taps.taps_on_questions,
    taps.urgent_and_end_of_shift,
    mixer.mixer_after_a_crash,
]
ALONE: list[Story] = [
    field.three_sites,
    crashes.storms,
    crashes.crowds_die,
    splits.wide_relay,
    floods.floods,
    paperwork.enrolment,
    figures.figures,
]
LARGE: list[Story] = [
    large.storm_of_50,
    large.storm_of_50_on_a_channel,
    large.split_33_27,
    large.split_33_27_on_a_channel,
]
ON_REQUEST: list[Story] = [
    upgrade.upgrade,
    turmoil.ticket_turmoil,
    turmoil.channel_turmoil,
    turmoil.turmoil_of_24,
    orders.orders_in_turmoil,
    deputies.deputies_in_turmoil,
]
GROUPS = {"small": SHARING + ALONE, "browsers": BROWSERS, "large": LARGE}
NAMES = GROUPS | {
    story.__name__: [story] for story in SHARING + BROWSERS + ALONE + LARGE + ON_REQUEST
}


def main() -> int:
    own = argparse.ArgumentParser(add_help=False)
    own.add_argument(
        "--safety", action="store_true", help="fail on anything but the promise of time"
    )
    options = parse("checks/outside", __doc__, list(NAMES), own)
    excused = TIMED if options.safety else ()
    if options.judge:
        return judge(options.judge, set(), excused=excused)
    out = options.out
    print(f"Seed {options.seed}. Records go to {out}", flush=True)
    wanted = {story for name in options.stories or GROUPS for story in NAMES[name]}
    for stories, at_once in ((SHARING, 4), (BROWSERS, 2), (ALONE + LARGE + ON_REQUEST, 1)):
        jobs = [(story, options.muster, out, options.seed) for story in stories if story in wanted]
        with Pool(at_once, maxtasksperchild=1) as pool:
            pool.starmap(play, jobs, chunksize=1)
    proven = {*EVERYWHERE, *NOTE_JUDGES} if wanted >= set(SHARING) else set()
    return judge(out, proven, excused=excused)


if __name__ == "__main__":
    sys.exit(main())
