//! Networks as they are in the field.

use std::cell::RefCell;
use std::rc::Rc;

use muster_lab::sim::Incident;

use crate::{PROMISED_GAP, TAKING_TURNS, UNNOTICED, took_path};

#[test]
fn copies_of_packets_from_elsewhere_move_no_stream_and_keep_nobody_alive() {
    let mut call = Incident::with_members(3);
    let copies = Rc::new(RefCell::new(Vec::new()));
    let tap = copies.clone();
    call.drop_datagrams(move |from, to, bytes| {
        tap.borrow_mut().extend((from == 2).then(|| (to, bytes.to_vec())));
        false
    });

    // Each copy overtakes its original.
    call.listen();
    let mut recorded = Vec::new();
    for _ in 0..1_000 {
        call.advance(2);
        for (to, bytes) in copies.take() {
            call.inject(9, to, &bytes);
            recorded.push((to, bytes));
        }
    }
    assert!(call.longest_gap("0-2") <= UNNOTICED);

    call.make("2", "kill").advance(300);
    let mut replays = recorded.iter().cycle();
    call.within(2_500, |call| {
        let (to, bytes) = replays.next().unwrap();
        call.inject(9, *to, bytes).inject(2, *to, bytes);
        assert!(call.are_apart("0,1", "2"));
        call.is_call_of("0,1")
    });
    call.finish();
}

#[test]
fn two_who_reach_only_a_third_hear_each_other_through_it() {
    // The leader is at one end, and then in the middle.
    for sides in [["0", "2"], ["1", "2"]] {
        let mut call = Incident::with_members(3);
        let before = call.view_number(0);
        call.split(&sides).advance(1_500).listen().advance(20_000);
        assert!(call.longest_gap("0-2") <= UNNOTICED && call.is_call_of("0-2"));
        assert_eq!(call.view_number(0), before, "with {sides:?} apart");
        call.finish();
    }
}

#[test]
fn sixty_can_join_over_a_path_that_takes_only_1280_bytes() {
    let mut call = Incident::with_settings(59, &format!("network.mtu = 1280\n{TAKING_TURNS}"));
    call.drop_datagrams(|_, _, bytes| {
        assert!(bytes.len() + 48 <= 1_280, "too long with IPv6 headers");
        false
    });
    call.make("7", "leave").make("59,60", "join");
    call.within(1_000, |call| call.members(60).len() == 60 && call.hears(0, 60));
    assert_eq!(call.finish().timed.join_ms.count, 2);
}

#[test]
fn audio_follows_a_member_that_changes_address_in_mid_sentence() {
    let mut call = Incident::with_members(4);
    let before = call.view_number(0);
    for mover in ["2", "0", "2"] {
        call.listen().make(mover, "move").advance(4_000);
        assert!(call.longest_gap("0-3") <= 100, "{} ms", call.longest_gap("0-3"));
    }
    assert_eq!(call.view_number(0), before);
    call.finish();
}

#[test]
fn the_others_notice_nothing_of_a_member_whose_link_flaps() {
    for (flapper, others, all_others) in [("4", "0-3", "0-3,5-9"), ("0", "1-4", "1-9")] {
        let mut call = Incident::with_members(5);
        call.listen();
        for down in [400, 900, 1_900, 2_100, 3_000, 700, 2_020] {
            call.split(&[all_others, flapper]).advance(down).heal().advance(2_000);
        }
        assert!(call.longest_gap(others) <= UNNOTICED);
        call.becomes_call_of("0-4", 1_000);
        assert_eq!(call.finish().false_evictions, 0);
    }
}

#[test]
fn the_others_notice_nothing_of_a_member_that_loses_most_packets_one_way() {
    for seed in 0..16 {
        let (victim, others) = [(4, "0-3"), (0, "1-4")][usize::from(seed % 2)];
        let inward = seed < 4;
        let mut call = Incident::with_settings(5, &format!("seed = {seed}"));
        let mut dice = muster_node::Random::from_seed([seed; 32]);
        call.drop_datagrams(move |from, to, _| {
            victim == if inward { to } else { from } && dice.below(5) > 0
        });
        call.listen().advance(10_000).step("do = 'join', who = '5', via = 1");
        call.within(2_000, |call| call.all_hear(&format!("{others},5")));
        call.advance(10_000);
        assert!(call.longest_gap(others) <= UNNOTICED, "seed {seed}");
        let dropped_others = call.members(1).into_iter().filter(|&peer| peer != victim).count() < 5;
        assert!(!dropped_others);
        call.drop_nothing().becomes_call_of("0-5", 1_000).listen().advance(1_000);
        assert!(call.longest_gap("0-5") <= PROMISED_GAP);
    }
}

#[test]
fn a_cap_that_appears_in_mid_call_breaks_no_promise() {
    for queue_ms in [200, 50] {
        let mut call = Incident::from_scenario(&format!(
            "peers = 30\nmedia = {{ talk = 'turns', talkers = 2, spurt_s = 1 }}\n\
             network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = 1, queue_ms = {queue_ms} }}\n\
             call = [{{ name = 'call', members = '0-29' }}]\n\
             step = [{{ at_s = 1, do = 'network', uplink_kbit = 800 }}]"
        ));
        call.advance(1_100).make("7", "leave").advance(3_000);
        assert_eq!(call.members(0).len(), 29);
        call.finish();
    }
}

#[test]
fn the_lead_is_not_passed_round_members_who_have_yet_to_meet_the_same_cap() {
    let settings = format!("network.uplink_kbit = 4000\nnetwork.jitter_ms = 10\n{TAKING_TURNS}");
    let mut call = Incident::with_settings(30, &settings);
    call.advance(3_500).take_traces();
    for leaver in 20..26 {
        call.make(&leaver.to_string(), "leave").advance(700);
    }
    assert!(!took_path(&mut call, "handover"));
    assert_eq!(call.members(0).len(), 24);
    call.finish();
}

/// Peers 3 and 4 have no direct path. Any of the other three may be their relay.
#[test]
fn a_pair_on_links_of_100_ms_keeps_hearing_when_its_relay_dies_or_hangs_up() {
    let gaps = ["kill", "leave"].map(|deed| {
        let gaps = (0..24).map(|seed| {
            let mut call = Incident::from_scenario(&format!(
                "seed = {seed}\npeers = 5\nnetwork = {{ delay_ms = 95, jitter_ms = 5 }}\n\
                 call = [{{ name = 'c', members = '0-4' }}]"
            ));
            call.split(&["3", "4"]).advance(4_000 + 7 * seed).listen();
            call.make(&(seed % 3).to_string(), deed).advance(4_000);
            assert!(call.all_hear("3,4"), "no other relay is found");
            call.longest_gap("3,4")
        });
        Vec::from_iter(gaps.filter(|gap| *gap > PROMISED_GAP))
    });
    assert!(gaps.iter().all(Vec::is_empty), "the gaps are {gaps:?} ms");
}
