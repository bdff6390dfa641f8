//! Nothing that one device brings along keeps a channel from opening.

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::Refusal::CutOff;
use muster_node::{Event, Peer, Phase, Trace, WIRE_VERSION};

use crate::{MED, follow, for_seeds, gather, open, refusal, site};

const ANSWER: u8 = WIRE_VERSION << 4 | 3;

/// Whether each of the first `people` is live in a call that lists them all, and all hear each other.
fn are_together(site: &mut Incident, people: usize) -> bool {
    let is_in = |person| {
        let mut calls = site.operate(person, |peer, now| peer.status(now)).into_iter();
        calls
            .any(|it| it.phase == Phase::Live && it.view.is_some_and(|it| it.seats.len() == people))
    };
    (0..people).all(is_in) && site.all_hear(&format!("0-{}", people - 1))
}

/// Three hang up in turn, on these `sides`. Later they all ask for the channel in one place.
fn after_a_shift_that_ended_on(sides: &[&str], seed: u64) {
    let mut site = site(3, seed);
    gather(&mut site, "0-2");
    site.split(sides).advance(6_000);
    for person in [2, 0, 1] {
        site.command(person, Peer::leave).unwrap();
        site.advance(3_000);
    }
    if seed.is_multiple_of(2) {
        site.restart("0-2", "intact").show_lan("0-2", 0);
    } else {
        site.advance(60_000);
    }
    let (first, late) = [("2", "0,1"), ("0,1", "2")][seed as usize / 2 % 2];
    site.join_channel(first, MED, WithCompany).advance(3_000);
    site.join_channel(late, MED, WithCompany).heal().within(10_000, |it| are_together(it, 3));
}

#[test]
fn one_who_hung_up_out_of_range_does_not_keep_the_channel_shut() {
    for_seeds(0..8, |seed| after_a_shift_that_ended_on(&["0,1", "2"], seed));
}

#[test]
fn nor_do_three_who_each_hung_up_alone() {
    for_seeds(0..8, |seed| after_a_shift_that_ended_on(&["0", "1", "2"], seed));
}

#[test]
fn nor_does_a_disk_that_is_full_or_hangs_whoever_has_it() {
    for_seeds(0..20, |seed| {
        let (mut site, bad) = (site(5, seed / 10), seed as usize % 5);
        let fault = ["full = true", "sync_ms = 600000"][seed as usize / 5 % 2];
        site.step(&format!("do = 'disk', who = {bad}, {fault}"));
        site.join_channel("0-4", MED, WithCompany).advance(5_000);
        for sound in (0..5).filter(|it| *it != bad) {
            assert_eq!((site.phase(sound), site.members(sound).len()), (Some(Phase::Live), 5));
        }
    });
}

#[test]
fn nor_does_one_that_fills_while_its_person_waits_alone() {
    for_seeds(0..5, |seed| {
        let (mut site, bad) = (site(5, 1), seed as usize);
        site.join_channel(&bad.to_string(), MED, WithCompany).advance(4_000);
        site.step(&format!("do = 'disk', who = {bad}, full = true")).advance(100);
        site.join_channel("0-4", MED, WithCompany).advance(5_000);
        for sound in (0..5).filter(|it| *it != bad) {
            assert_eq!((site.phase(sound), site.members(sound).len()), (Some(Phase::Live), 5));
        }
    });
}

/// Five have split, and the two have hung up and asked again. Peer 5 has come up beside those.
fn minority_that_has_hung_up(seed: u64) -> Incident {
    let mut site = site(6, seed);
    gather(&mut site, "0-4");
    site.split(&["0,1,5", "2-4"]).advance(5_000);
    for person in 0..2 {
        site.command(person, Peer::leave).unwrap();
    }
    match seed.is_multiple_of(2) {
        true => site.advance(3_000).restart("0,1", "intact").show_lan("0,1", 0),
        false => site.advance(60_000),
    };
    site.join_channel("0,1,5", MED, WithCompany).advance(20_000);
    site
}

#[test]
fn a_minority_that_hangs_up_and_asks_again_opens_no_call() {
    for_seeds(0..4, |seed| {
        let mut site = minority_that_has_hung_up(seed);
        assert!([0, 1, 5].into_iter().all(|person| !site.speaks(person)) && site.is_told(5));
        site.heal().within(10_000, |it| are_together(it, 6));
    });
}

#[test]
fn it_does_once_the_others_come_and_are_in_no_call() {
    for_seeds(0..4, |seed| {
        let mut site = minority_that_has_hung_up(seed);
        for person in 2..5 {
            site.advance(1_000).command(person, Peer::leave).unwrap();
        }
        site.advance(1_000).heal().join_channel("2-4", MED, WithCompany);
        site.within(10_000, |it| are_together(it, 6));
    });
}

#[test]
fn one_whose_disk_could_open_no_call_is_told_and_opens_it_once_there_is_room() {
    let mut site = site(2, 1);
    site.step("do = 'disk', who = 0, full = true").join_channel("0", MED, Alone).advance(3_000);
    assert!(site.take_events().iter().any(|it| matches!(it, (0, Event::Writable(false)))));
    assert!(!site.status(0).unwrap().writable && site.members(0).is_empty());
    site.step("do = 'disk', who = 0, full = false").within(2_000, |site| site.members(0) == [0]);
}

/// Peer 0 has opened a call beside another, which is slow to seat it.
#[test]
fn a_call_of_one_that_is_giving_way_is_not_taken_for_a_frozen_one() {
    for_seeds(0..4, |seed| {
        let mut site = site(4, seed);
        gather(site.split(&["0", "1,2", "3"]), "1,2");
        open(&mut site, 0);
        site.join_channel("3", MED, WithCompany).advance(3_000).take_traces();
        site.step("do = 'disk', who = '1,2', sync_ms = 3000").split(&["0-2", "3"]);
        site.within(10_000, |it| {
            it.take_traces().iter().any(|it| matches!(it.1, Trace::Scouts(_)))
        });
        site.split(&["1,2", "3"]).join_channel("3", MED, WithCompany).advance(1_500);
        assert!(!site.take_events().iter().any(|it| matches!(it, (3, Event::Refused(CutOff)))));
    });
}

/// Peer 0 holds the record of a frozen call, and asks for a seat in a regroup that has gone out of reach.
/// Its two branches answer by turns, and each seed lets another of those answers through to peer 4.
#[test]
fn a_member_who_is_following_an_offer_is_no_company_to_open_a_call_with() {
    for_seeds(0..24, |seed| {
        let mut site = site(5, seed);
        gather(&mut site, "0-3");
        site.talk("0", false)
            .make("0,2,3", "kill")
            .advance(5_000)
            .command(1, Peer::regroup)
            .unwrap();
        site.restart("0", "intact").show_lan("0", 0).join_channel("0", MED, WithCompany);
        follow(&mut site, 0);
        let mut answers = 0..;
        site.split(&["0,4", "1"]).drop_datagrams(move |from, to, bytes| {
            (from, to, bytes[0]) == (0, 4, ANSWER) && answers.next() != Some(seed % 4)
        });
        assert!(!site.join_channel("4", MED, WithCompany).advance(3_000).speaks(4));
    });
}

/// Peer 0 holds a frozen call, and peers 3 and 4 come. Its knocks get through to them, and its answers do not.
fn beside_a_knocker(seed: u64) -> Incident {
    let mut site = site(5, seed);
    gather(&mut site, "0-2");
    site.make("1,2", "kill").advance(5_000);
    site.drop_datagrams(|from, _, bytes| (from, bytes[0]) == (0, ANSWER));
    site.join_channel("3,4", MED, WithCompany).advance(6_000);
    site
}

#[test]
fn no_call_opens_while_somebody_who_has_knocked_from_one_has_yet_to_answer() {
    for_seeds(0..8, |seed| {
        let mut site = beside_a_knocker(seed);
        site.drop_nothing().advance(5_000);
        assert_eq!([3, 4].map(|it| refusal(&mut site, it)), [Some(CutOff); 2]);
        assert!(!site.speaks(3) && !site.speaks(4));
    });
}

#[test]
fn one_does_once_that_knocker_has_gone_or_a_person_asks() {
    // A link that works one way only counts as none.
    beside_a_knocker(1).becomes_call_of("3,4", 6_000);
    beside_a_knocker(1).make("0", "kill").becomes_call_of("3,4", 7_000);
    beside_a_knocker(1).join_channel("3", MED, Alone).becomes_call_of("3,4", 3_000);
}
