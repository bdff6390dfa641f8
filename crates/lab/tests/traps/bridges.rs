//! Ways round a cut: they are found in time, and given up when nobody needs them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use muster_lab::sim::Incident;

use crate::PROMISED_GAP;

const MULTICAST: u8 = 0x85;
const REPEAT: u8 = 0x86;
/// A radio that never fills.
const WIDE: &str = "kbit = 1000000, multicast_kbit = 1000000, packet_us = 1";
const WIFI: &str = "multicast_kbit = 6000, multicast_loss_percent = 5";
const SILENT: &str = "media = { talk = 'turns', talkers = 0, arrivals = 'listen' }";

fn call_with(members: usize, settings: &str) -> Incident {
    let call = format!("call = [{{ name = 'c', members = '0-{}' }}]", members - 1);
    Incident::from_scenario(&format!("peers = {members}\n{settings}\n{call}"))
}

/// The sender, receiver and first byte of each datagram that arrives in the next `millis`.
fn traffic(call: &mut Incident, millis: u64) -> Vec<(usize, usize, u8)> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let tap = seen.clone();
    call.drop_datagrams(move |from, to, bytes| {
        tap.borrow_mut().push((from, to, bytes[0]));
        false
    });
    call.advance(millis).drop_nothing();
    seen.take()
}

#[test]
fn a_camp_on_slow_links_keeps_hearing_when_multicast_stops_just_after_two_have_gone() {
    let gaps = Vec::from_iter((1..=6).map(|seed| {
        let settings = format!(
            "seed = {seed}\nnetwork = {{ delay_ms = 95, loss_percent = 4 }}\n\
             radio = [{{ name = 'r', members = '0-15', {WIDE} }}]"
        );
        let (mut call, stay) = (call_with(16, &settings), "0-5,7,9-15");
        call.advance(4_000).listen().split(&[stay, "6,8"]).advance(200);
        call.step("do = 'radio', radio = 'r', multicast_kbit = 0");
        call.advance(3_000).longest_gap(stay)
    }));
    // On seed 2 one listener loses three bundles in a row as well.
    let is_short = |(gap, seed): (&u128, _)| *gap <= if seed == 2 { 520 } else { PROMISED_GAP };
    assert!(gaps.iter().zip(1..).all(is_short), "the gaps are {gaps:?} ms");
    muster_known::issue("Multicast that stops can cost a word", "seed 2", || {
        assert!(gaps[1] <= PROMISED_GAP, "seed 2 has a gap of {} ms", gaps[1]);
    });
}

#[test]
fn those_who_stay_of_a_far_camp_keep_hearing_when_its_envoys_go() {
    let settings = format!(
        "network.delay_ms = 90\nradio = [{{ name = 'near', members = '0-6', {WIDE} }}, \
         {{ name = 'far', members = '7-12', {WIDE} }}]"
    );
    let stayers = (7..13).flat_map(|one| (one + 1..13).map(move |other| (one, other)));
    let gaps = Vec::from_iter(stayers.map(|(one, other)| {
        let gone = (7..13).filter(|it| ![one, other].contains(it)).map(|it| format!(",{it}"));
        let (stay, gone) =
            (format!("1-5,{one},{other}"), format!("0,6{}", String::from_iter(gone)));
        let mut call = call_with(13, &settings);
        call.advance(4_000 + 7 * one + 13 * other).listen();
        call.split(&[&stay, &gone]).advance(2_000).longest_gap(&stay)
    }));
    assert!(gaps.iter().all(|gap| *gap <= PROMISED_GAP), "the gaps are {gaps:?} ms");
}

#[test]
fn a_lone_talker_who_gets_no_multicast_misses_little_of_anothers_press() {
    for members in [6, 20] {
        let radio = format!("radio = [{{ name = 'r', members = '0-{}', {WIFI} }}]", members - 1);
        let mut call = Incident::with_settings(members, &format!("{SILENT}\n{radio}"));
        call.talk("0", true).advance(2_000);
        call.drop_datagrams(|_, to, bytes| to == 0 && matches!(bytes[0], MULTICAST | REPEAT));
        call.advance(500).talk("3", true);
        let gap = call.within(5_000, |call| call.hears(0, 3)).as_millis();
        assert!(gap <= PROMISED_GAP, "{gap} ms among {members}");
    }
}

#[test]
fn a_bridge_stops_repeating_once_the_cut_has_healed_though_multicast_is_lossy() {
    let radio = format!("radio = [{{ name = 'r', members = '0-23', {WIFI} }}]");
    let settings = format!("network = {{ delay_ms = 15, loss_percent = 1 }}\n{SILENT}\n{radio}");
    let mut call = call_with(24, &settings);
    let repeats = |call: &mut Incident| traffic(call, 2_000).iter().any(|it| it.2 == REPEAT);
    call.talk("3,15", true).advance(1_000).split(&["0-10", "12-23"]).advance(6_000);
    assert!(repeats(&mut call) && call.hears(20, 3) && call.hears(5, 15));
    assert!(!repeats(call.heal().advance(6_000)));
}

/// Sites of eight, six and four, with one talker at each of the last two.
fn three_sites(seed: u64) -> Incident {
    let radio = |name, members| {
        format!("{{ name = '{name}', members = '{members}', {WIFI}, backhaul_kbit = 2000 }}")
    };
    let radios = [radio("a", "0-7"), radio("b", "8-13"), radio("c", "14-17")].join(",");
    let settings = format!("seed = {seed}\nnetwork.delay_ms = 35\n{SILENT}\nradio = [{radios}]");
    let mut call = call_with(18, &settings);
    call.talk("9,15", true).advance(3_000);
    call
}

#[test]
fn a_hidden_site_keeps_hearing_when_either_of_its_bridges_dies_and_then_any_listener() {
    for (bridge, listener) in [("1", "14"), ("2", "16"), ("1", "17")] {
        let mut call = three_sites(1);
        call.split(&["0,3-13", "14-17"]).advance(2_000).make(bridge, "kill").advance(3_000);
        call.make(listener, "kill").advance(3_000);
        assert!(call.members(0).len() == 16 && call.hears(15, 9) && call.hears(12, 15));
        call.finish();
    }
}

#[test]
fn a_talk_that_begins_across_a_one_way_cut_on_a_radio_is_relayed_though_it_goes_by_unicast() {
    let radio = format!("radio = [{{ name = 'r', members = '0-2', {WIDE} }}]");
    let mut call = call_with(3, &format!("network.delay_ms = 5\n{SILENT}\n{radio}"));
    call.talk("2", true).advance(3_000).drop_datagrams(|from, to, _| (from, to) == (1, 2));
    let gap = call.talk("1", true).within(5_000, |call| call.hears(2, 1)).as_millis();
    assert!(gap <= PROMISED_GAP, "{gap} ms");
}

#[test]
fn a_talk_reaches_a_site_through_the_one_member_of_another_who_still_reaches_it() {
    for seed in 1..=4 {
        let mut call = three_sites(seed);
        call.split(&["0,1,3-13", "14-17"]).advance(5_000);
        assert!(call.members(0).len() == 18 && call.hears(17, 9) && call.hears(12, 15));
        call.finish();
    }
}

/// Each pair that meets costs a real network two ARP requests besides.
#[test]
fn a_talkers_death_has_each_listener_write_to_two_others_and_the_hub() {
    let mut call = Incident::with_settings(30, SILENT);
    call.talk("7", true).advance(4_000).make("7", "kill");
    let (hub, traffic) = (call.leader().unwrap(), traffic(&mut call, 1_500));
    let pairs = traffic.iter().map(|&(from, to, _)| [from.min(to), from.max(to)]);
    let pairs = BTreeSet::from_iter(pairs.filter(|it| !it.contains(&hub) && !it.contains(&7)));
    assert!(pairs.len() <= 30, "{} pairs have met", pairs.len());
}

/// It finds that door by luck, which is over 10 s away on one try of three.
#[test]
fn a_returner_in_reach_of_one_member_has_its_seat_in_ten_seconds() {
    let is_late = |door: usize| {
        let radio = format!("radio = [{{ name = 'r', members = '0-29', {WIFI} }}]");
        let mut call = call_with(30, &format!("seed = {door}\n{SILENT}\n{radio}"));
        assert_eq!(call.advance(2_000).split(&["0-28", "29"]).advance(6_000).members(0).len(), 29);
        call.heal().drop_datagrams(move |from, to, _| {
            [from, to].contains(&29) && ![from, to].contains(&door)
        });
        call.advance(10_000).members(0).len() < 30
    };
    let late = (1..29).rfind(|door| is_late(*door));
    muster_known::issue("Nobody relays for a dropped member", "it is still out", || {
        assert_eq!(late, None, "it is still out");
    });
}
