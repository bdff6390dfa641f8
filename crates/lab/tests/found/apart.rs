//! Relatives that do not come together.

found! {
    left_call_gains_a_companion:
        may_show("Thin links have gaps", [Gap], 0.0..=1.5) up to 800,
        may_show("Thin links have gaps", [Gap], 7.0..=17.0) up to 1500,
        shows("Thin links have gaps", [Gap], 13.0..=16.0) up to 2000 on seed 1,
        shows("Thin links have gaps", [Gap], 6.9..=7.6) up to 540 on seed 4,
        shows("Thin links have gaps", [Gap], 31.2..=32.5) up to 1100 on seed 4,
        shows("Calls stay stuck or apart", [Unheard], 12.5..=13.0) on seed 4,
        shows("Thin links have gaps", [Gap, LateKey], 12.5..=17.7) on seed 5,
        shows("Calls stay stuck or apart", [Unheard], 12.5..=12.6) on seed 5;
    closed_for_good;
    two_stays;
    no_chain_in_a_frozen_call;
    no_chain_on_a_channel_1;
    no_chain_on_a_channel_2;
    overtaken_roll;
    stale_trail_1;
    stale_trail_2;
    stranger_relative;
    stale_heir;
    thief_takes_every_turn;
    thief_shuts_a_call;
    unproven_trial;
    only_the_barred_finds_it;
    bridged_returner;
    only_a_leaver_holds_it;
    rebuffed_too_soon;
    regroup_towards_a_thief;
    press_opens_a_call;
    bar_while_frames_wait;
    barred_listener;
    void_verdict_lifts_a_bar;
    stale_regroup;
    retired_call_seats_the_barred:
        may_show("Two who move together lose each other", [Gap], 3.5..=5.5);
    thief_poses_as_a_remote_ancestor;
    thief_poses_as_a_call_left_by_a_merge;
}

/// The mark above is for a gap on other seeds, which has nothing to do with the bar.
#[test]
fn nobody_talks_in_a_call_that_seats_anew_whom_its_successor_bars() {
    let report = crate::play(crate::load("retired_call_seats_the_barred", None));
    assert!(report.violations.is_empty() && report.failures.is_empty(), "{report}");
}

#[test]
fn a_founder_does_not_go_back_unasked_to_a_call_that_it_had_closed() {
    let report = crate::play(crate::load("founder_goes_back", None));
    assert!(!report.broke(muster_lab::report::Promise::Minority), "{report}");
}
