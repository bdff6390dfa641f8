//! Shared radios that the talkers fit.

use muster_lab::report::Promise;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

found! {
    channel_collapse_halow: "A radio can fill itself", "breaks time";
    channel_collapse_wifi;
    channel_collapse_wifi_50;
    camp_returns: "A radio can fill itself", "breaks time";
    camp_and_rest;
    half_on_one_radio: "A radio can fill itself", "breaks time";
    too_many_half_on_one_radio: "A radio can fill itself", "breaks progress";
    expel_no_multicast;
    teams_no_multicast;
    teams_slow_multicast;
    radio_relay_search_move: "A radio can fill itself", "breaks time";
    radio_relay_search_split;
    radio_unseen_queue_rejoin: "A radio can fill itself", "breaks time";
    radio_unseen_queue_restart;
    forged_camp;
    late_view_locks_out: "Thin links have gaps", "breaks time";
    relay_starves_own_voice: "Thin links have gaps", "breaks time";
    leader_cut_no_multicast;
    large_no_multicast;
    quiet_81_no_multicast: "A radio can fill itself", "breaks time";
}

#[test]
fn fourteen_on_halow_all_get_back_after_a_blackout() {
    (1..=8).for_each(|seed| recovers(include_str!("channel_collapse_halow.toml"), seed));
}

#[test]
fn twenty_one_who_all_talk_clear_the_radio_that_half_of_them_share() {
    (1..=4).for_each(|seed| recovers(include_str!("half_on_one_radio.toml"), seed));
}

/// The mark on a scenario excuses its gaps, and must not hide a radio that stays full.
fn recovers(scenario: &str, seed: u64) {
    let scenario = Scenario::parse(scenario, Some(seed)).unwrap();
    let report = Sim::new(scenario, Options::default()).run().check();
    assert!(!report.broke(Promise::Progress), "seed {seed}: {report}");
}
