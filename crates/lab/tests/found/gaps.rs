//! Gaps in audio on links that have room.

found! {
    late_envoy_after_a_split;
    stalls_mute_a_call;
    false_hold;
    false_hold_1;
    false_hold_2;
    false_hold_after_a_split;
    false_cap;
    co_movers_1;
    co_movers_2;
    co_movers_3;
    co_movers_unseated_third_1;
    co_movers_unseated_third_2: shows("Two who move together lose each other", [Gap], 4.4..=7.6);
    co_movers_miss_a_key: may_show("Two who move together lose each other", [LateKey], 8.5..=8.7);
    co_movers_alone;
    move_together;
    hub_moves_in_a_camp;
    dropped_in_two_views;
    unheard_group;
    parted_relatives_1;
    parted_relatives_2;
    unlucky_beats;
    woken_talker;
    late_signer;
    bar_known_to_one;
    narrow_and_jittery;
    narrow_camps;
    narrow_frames;
    narrow_to_a_camp;
    bridged_turns;
    bridged_large;
    bridged_camp;
    back_as_the_leave_is_voted;
    one_way_at_a_press;
    one_way_after_a_queue;
    site_misses_views;
    cut_in_a_breath;
    bridged_after_a_queue;
    offered_dead_relay;
    camp_cut_in_mid_talk;
    bridged_after_a_stall;
    dropped_pair_is_cut: shows("Nobody relays for a dropped member", [BridgedGap], 10.5..=11.6) up to 900;
    returners_behind_one_bridge: shows("Nobody relays for a dropped member", [BridgedGap, Gap], 6.9..=15.1);
    hidden_site: may_show("A bridge between sites is found late", [BridgedGap, Gap], 2.9..=20.0) up to 1000;
    far_hidden_site: may_show("A bridge between sites is found late", [BridgedGap, Gap], 2.9..=20.0) up to 1000;
    farthest_hidden_site: may_show("A bridge between sites is found late", [BridgedGap, Gap], 2.9..=20.0) up to 1000;
    hidden_from_each_talker: shows("A bridge between sites is found late", [BridgedGap, Gap], 2.9..=20.0) up to 1000;
}

/// Each bug shows on about one seed in eight, so nine seeds could miss it.
fn holds_on_forty_seeds(name: &str) {
    for seed in 1..=40 {
        let report = crate::play(crate::load(name, Some(seed)));
        assert_eq!(crate::fault(&report, &[]), None, "seed {seed}: {report}");
    }
}

#[test]
fn a_silent_member_behind_a_one_way_cut_is_not_dropped() {
    holds_on_forty_seeds("one_way_in_silence");
}

#[test]
fn nor_is_it_dropped_on_the_word_of_a_hub_that_knows_less() {
    holds_on_forty_seeds("one_way_as_the_leader_restarts");
}

/// About one seed in twenty shows it.
#[test]
fn nor_on_slow_links() {
    muster_known::issue("A one-way cut can drop a silent member", "who was in reach", || {
        for seed in 1..=200 {
            let report = crate::play(crate::load("one_way_in_silence_far", Some(seed)));
            let dropped = report.violations.iter().find(|it| it.detail.contains(" dropped "));
            assert!(dropped.is_none(), "seed {seed}: {dropped:?}");
        }
    });
}

/// About every other seed shows it.
#[test]
fn a_talker_who_regroups_as_the_cut_heals_is_heard() {
    muster_known::issue("A regroup at a heal loses a word", " ms of peer 2, from 5.0", || {
        for seed in 1..=16 {
            let report = crate::play(crate::load("regroups_as_the_cut_heals", Some(seed)));
            assert_eq!(crate::fault(&report, &[]), None, "seed {seed}");
        }
    });
}
