//! Calls on radios, where one multicast does not reach everybody.

use std::cell::Cell;
use std::rc::Rc;

use muster_lab::sim::Incident;

use crate::PROMISED_GAP;

const MULTICAST: u8 = 0x85;
const WIFI: &str = "kbit = 24000, packet_us = 200, multicast_loss_percent = 5";

/// A silent call on these radios.
fn call_on(members: usize, radios: &str) -> Incident {
    let media = "media = { talk = 'turns', talkers = 0, arrivals = 'listen' }";
    Incident::with_settings(members, &format!("{media}\nradio = [{radios}]"))
}

#[test]
fn two_of_a_large_call_who_lose_only_each_other_keep_hearing() {
    for multicast in [6_000, 0] {
        let radio =
            format!("{{ name = 'r', members = '0-19', {WIFI}, multicast_kbit = {multicast} }}");
        let mut call = call_on(20, &radio);
        call.talk("3,15", true).advance(2_000).listen().split(&["3", "15"]).advance(4_000);
        let gap = call.longest_gap("3,15");
        assert!(gap <= PROMISED_GAP, "{gap} ms with {multicast} kbit/s of multicast");
    }
}

#[test]
fn one_copy_of_a_talk_and_two_of_a_bulletin_cross_to_another_camp() {
    let radio = |name, members| {
        format!("{{ name = '{name}', members = '{members}', {WIFI}, multicast_kbit = 6000 }}")
    };
    let mut call = call_on(24, &[radio("north", "0-11"), radio("south", "12-23")].join(","));
    call.talk("3", true).advance(3_000);
    let (north, crossed) = (call.leader() < Some(12), Rc::new(Cell::new(0)));
    assert!(north);
    let count = crossed.clone();
    call.drop_datagrams(move |from, to, _| {
        count.set(count.get() + usize::from(from < 12 && to >= 12));
        false
    });
    call.advance(4_000);
    assert!(call.hears(20, 3));
    // A second has 25 bundles and two bulletins. To each member by itself, the bulletins would take 24.
    assert!(crossed.get() / 4 < 25 + 20, "{} a second", crossed.get() / 4);
}

#[test]
fn half_of_a_large_call_who_stop_getting_multicast_keep_hearing() {
    let radio = format!("{{ name = 'r', members = '0-29', {WIFI}, multicast_kbit = 6000 }}");
    let mut call = call_on(30, &radio);
    call.talk("3", true).advance(2_000).listen();
    // As when a switch begins to snoop. Those who would complain at once are spared.
    call.drop_datagrams(|_, to, bytes| (10..28).contains(&to) && bytes[0] == MULTICAST);
    call.advance(5_000);
    let gaps = Vec::from_iter((10..28).map(|listener| call.gap(listener, 3)));
    assert!(gaps.iter().all(|gap| *gap <= PROMISED_GAP), "{gaps:?}");
}

#[test]
fn a_pair_that_lost_its_path_in_a_silence_misses_little_of_the_next_press() {
    let gaps = [(2, 3), (4, 5), (5, 1)].map(|(talker, listener)| {
        let radio = "{ name = 'r', members = '0-5', multicast_kbit = 6000 }";
        let mut call = call_on(6, radio);
        call.advance(3_000).split(&[&talker.to_string(), &listener.to_string()]).advance(5_000);
        call.talk(&talker.to_string(), true);
        call.within(5_000, |call| call.hears(listener, talker)).as_millis()
    });
    assert!(gaps.iter().all(|gap| *gap <= PROMISED_GAP), "the gaps are {gaps:?} ms");
}

/// Seven who all talk by multicast, on these links.
fn seven_who_talk(seed: u64, network: &str) -> Incident {
    let radio =
        "{ name = 'r', members = '0-6', kbit = 1000000, multicast_kbit = 1000000, packet_us = 1 }";
    let mut call = Incident::from_scenario(&format!(
        "seed = {seed}\npeers = 7\nnetwork = {{ {network} }}\nradio = [{radio}]\n\
         call = [{{ name = 'c', members = '0-6' }}]"
    ));
    call.advance(1_000);
    call
}

/// For how many ms `listener` waits for a frame, once nothing passes to it from `talker`.
fn gap_at_a_cut(call: &mut Incident, talker: usize, listener: usize) -> u128 {
    let cut = format!("do = 'split', sides = ['{talker}', '{listener}'], one_way = true");
    let gap = call.listen().step(&cut).advance(3_000).gap(listener, talker);
    assert!(call.is_call_of("0-6"), "no bridge is found at all");
    gap
}

#[test]
fn a_one_way_cut_among_seven_who_talk_on_links_of_40_ms_is_bridged_in_time() {
    let gaps = Vec::from_iter((1..=12).map(|seed| {
        let mut call = seven_who_talk(seed, "delay_ms = 40, loss_percent = 1.5");
        gap_at_a_cut(call.advance(2_000 + 7 * seed), 1, 2 + seed as usize % 5)
    }));
    assert!(gaps.iter().all(|gap| *gap <= PROMISED_GAP), "the gaps are {gaps:?} ms");
}

#[test]
fn so_is_one_on_links_of_18_ms_soon_after_a_member_has_stalled() {
    let gaps = [(5, 5, 6), (29, 1, 6), (39, 4, 3), (40, 5, 4)].map(|(seed, talker, listener)| {
        let mut call = seven_who_talk(seed, "delay_ms = 18, loss_percent = 1.5");
        call.make("2", "pause").advance(1_000).make("2", "resume").advance(2_000 + 7 * seed % 100);
        gap_at_a_cut(&mut call, talker, listener)
    });
    assert!(gaps.iter().all(|gap| *gap <= PROMISED_GAP), "the gaps are {gaps:?} ms");
}

#[test]
fn a_listener_whose_path_narrows_keeps_hearing_a_camp_that_all_talk() {
    for (members, seed) in [12, 20].into_iter().flat_map(|members| [(members, 1), (members, 5)]) {
        let last = members - 1;
        let mut call = Incident::from_scenario(&format!(
            "seed = {seed}\npeers = {members}\nnetwork.delay_ms = 40\n\
             call = [{{ name = 'c', members = '0-{last}' }}]\n\
             radio = [{{ name = 'r', members = '0-{last}', multicast_kbit = 24000 }}]",
        ));
        call.advance(8_000).listen();
        call.drop_datagrams(move |_, to, bytes| to == last && bytes.len() + 28 > 576)
            .advance(8_000);
        let gaps = Vec::from_iter((0..last).map(|talker| call.gap(last, talker)));
        assert!(gaps.iter().all(|gap| *gap <= PROMISED_GAP), "the gaps are {gaps:?} ms");
    }
}
