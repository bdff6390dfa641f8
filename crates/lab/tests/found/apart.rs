//! Relatives that do not come together.

found! {
    left_call_gains_a_companion:
        may_show("Thin links have gaps", [Gap], 0.0..=1.5) up to 800,
        may_show("Thin links have gaps", [Gap], 7.0..=17.0) up to 1500,
        shows("Thin links have gaps", [Gap], 16.1..=17.9) up to 1640 on seed 5,
        shows("Thin links have gaps", [LateKey], 12.8..=13.0) on seed 5;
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
    only_the_barred_finds_it:
        shows("Two who move together lose each other", [Gap], 17.9..=18.6) up to 560 on seed 1;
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
