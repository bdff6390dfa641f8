//! One card on two tablets.

mod copies;

use muster_lab::sim::Incident;
use muster_node::{Ending, Event, Person, Refusal, Trace};

use crate::UNNOTICED;

const FIRST: usize = 3;
const SECOND: usize = 4;

/// Five peers, the last two with one card.
fn two_tablets(settings: &str) -> Incident {
    let mut call = Incident::by_hand_with(5, settings);
    let name = || "Dee".parse().unwrap();
    let person = Person { name: name(), callsign: name(), channels: Vec::new() };
    let card = call.authority().card(&person, 0);
    call.enrol(FIRST, &card).enrol(SECOND, &card);
    call
}

/// A call of peers 0 to 2 and the first tablet, and the second tablet asks to join.
fn with_twins(founder: usize, settings: &str) -> Incident {
    let mut call = two_tablets(settings);
    let ticket = call.start(founder, false);
    for peer in (0..=FIRST).filter(|peer| *peer != founder) {
        call.join(&peer.to_string(), &ticket).advance(1_000);
    }
    call.listen().take_events();
    let ticket = call.invite(1);
    call.join(&SECOND.to_string(), &ticket);
    call
}

#[test]
fn the_later_tablet_stays_and_both_people_are_told() {
    for founder in [0, FIRST] {
        let mut call = with_twins(founder, "");
        let before = call.view_number(1);
        call.advance(20_000);
        let (views, gap) = (call.view_number(1) - before, call.longest_gap("0-2"));
        assert!(views <= 5 && gap <= UNNOTICED, "{views} views, and a gap of {gap} ms");
        assert!(call.branch_ids(FIRST).is_empty() && call.branch_ids(SECOND).len() == 1);
        assert!(call.hears(SECOND, 1));
        let events = call.take_events();
        let told = |who, test: fn(&Event) -> bool| {
            events.iter().filter(|(peer, event)| *peer == who && test(event)).count()
        };
        let gave_way = |it: &Event| matches!(it, Event::Ended(Ending::Refused(Refusal::Twin)));
        assert_eq!([told(FIRST, gave_way), told(SECOND, |it| matches!(it, Event::Twin))], [1, 1]);
    }
}

#[test]
fn just_one_stays_on_slow_and_lossy_links() {
    for seed in 0..40 {
        let network = "network = { delay_ms = 60, jitter_ms = 40, loss_percent = 5 }";
        let mut call = with_twins([0, FIRST][seed % 2], &format!("seed = {seed}\n{network}"));
        let settled = call.advance(10_000).view_number(1);
        let stayed = Vec::from_iter([FIRST, SECOND].into_iter().filter(|it| call.hears(*it, 1)));
        assert!(stayed.len() == 1 && call.advance(5_000).view_number(1) == settled, "seed {seed}");
    }
}

#[test]
fn nobody_gives_way_to_a_twin_that_has_gone() {
    let mut call = with_twins(0, "network = { delay_ms = 25 }");
    call.within(1_000, |call| call.view_number(1) == 5);
    call.make(&SECOND.to_string(), "kill").advance(10_000);
    assert!(call.branch_ids(FIRST).len() == 1 && call.hears(FIRST, 1));
}

/// Each half has two seats of four, and a spare tablet with a card of the other half.
#[test]
fn spare_tablets_on_both_sides_of_an_even_split_make_no_two_lists_of_one_number() {
    let mut call = Incident::by_hand_with(6, "");
    for (name, tablets) in [("Bee", ["1", "5"]), ("Dee", ["3", "4"])] {
        let name = || name.parse().unwrap();
        let person = Person { name: name(), callsign: name(), channels: Vec::new() };
        let card = call.authority().card(&person, 0);
        tablets.iter().for_each(|it| _ = call.enrol(it.parse().unwrap(), &card));
    }
    let ticket = call.start(0, false);
    for peer in ["1", "2", "3"] {
        call.join(peer, &ticket).advance(1_000);
    }
    let tickets = [call.invite(0), call.invite(2)];
    let before = call.split(&["0,1,4", "2,3,5"]).advance(4_000).view_number(0);
    call.join("4", &tickets[0]).join("5", &tickets[1]).advance(10_000);
    assert_eq!([call.view_number(0), call.view_number(2)], [before; 2]);
}

/// The first tablet has saved a view with the spare's seat, which is no proof that the spare is off.
#[test]
fn a_tablet_that_comes_back_beside_its_spare_has_no_vote_however_often_it_restarts() {
    let mut call = two_tablets("");
    let ticket = call.start(0, false);
    for peer in ["1", "2", "3"] {
        call.join(peer, &ticket).advance(1_000);
    }
    call.make("3", "kill").join("4", &ticket).advance(2_000);
    assert!(call.hears(SECOND, 0));
    let before = call.split(&["0,1,3", "2,4"]).advance(4_000).view_number(0);
    call.restart("3", "intact").advance(5_000).take_traces();
    let traces = call.restart("3", "intact").advance(5_000).take_traces();
    let has_it = |it: &(usize, Trace)| matches!(it, (FIRST, Trace::Restored(view)) if view.number.0 == before);
    assert!(traces.iter().any(has_it));
    assert_eq!(call.view_number(0), before);
}

#[test]
fn in_a_call_of_two_the_later_tablet_stays_and_the_call_keeps_its_id() {
    for seed in 0..12 {
        let network = format!("network = {{ delay_ms = {}, jitter_ms = 3 }}", 1 + seed % 3 * 30);
        let mut call = two_tablets(&format!("seed = {seed}\n{network}"));
        let [founder, other] = [[0, FIRST], [FIRST, 0]][seed % 2];
        let ticket = call.start(founder, false);
        let id =
            call.join(&other.to_string(), &ticket).advance(2_000 + 97 * seed as u64).branch_ids(0);
        let ticket = call.invite(0);
        call.join(&SECOND.to_string(), &ticket).advance(15_000);
        assert!(call.branch_ids(FIRST).is_empty() && call.hears(SECOND, 0), "seed {seed}");
        assert_eq!(call.branch_ids(0), id, "seed {seed}");
    }
}

#[test]
fn a_spare_takes_the_place_of_a_lost_tablet_in_a_call_of_two_by_one_regroup() {
    let mut call = two_tablets("");
    let ticket = call.start(0, false);
    call.join("3", &ticket).advance(2_000).split(&["0,4", "3"]).join("4", &ticket);
    call.takes_one_regroup(0, SECOND).heal().advance(15_000);
    assert!(call.is_told(FIRST) && !call.hears(FIRST, 0) && call.hears(SECOND, 0));
}

#[test]
fn a_lost_tablet_gives_way_to_the_spare_with_which_the_others_have_closed_the_call() {
    let mut call = two_tablets("");
    let ticket = call.start(0, false);
    call.join("1,3", &ticket).advance(2_000).split(&["0,1,4", "3"]).restart("1", "intact");
    assert!(call.join("4", &ticket).advance(4_000).hears(SECOND, 0));
    call.heal().advance(15_000);
    assert!(call.branch_ids(FIRST).is_empty() && call.hears(SECOND, 0));
}

#[test]
fn both_spares_of_a_call_of_two_stay_if_they_come_on_together() {
    for seed in 0..32 {
        let network = "network = { delay_ms = 50, jitter_ms = 3 }";
        let mut call = two_tablets(&format!("seed = {seed}\n{network}"));
        let name = || "Bee".parse().unwrap();
        let person = Person { name: name(), callsign: name(), channels: Vec::new() };
        let card = call.authority().card(&person, 0);
        let ticket = call.enrol(0, &card).enrol(1, &card).start(0, false);
        call.join("3", &ticket).advance(2_000 + 97 * seed);
        let tickets = [call.invite(FIRST), call.invite(0)];
        call.join("1", &tickets[0]).join("4", &tickets[1]).advance(15_000);
        let have_gone = call.branch_ids(0).is_empty() && call.branch_ids(FIRST).is_empty();
        assert!(have_gone && call.hears(1, SECOND), "the wrong tablets stay on seed {seed}");
    }
}

/// Each member sees only what it would if its partner had come back with an empty disk.
#[test]
fn a_split_call_of_two_with_a_spare_on_each_side_admits_on_one_side_at_most() {
    let mut call = Incident::by_hand_with(6, "");
    for (name, tablets) in [("Ann", [0, 3]), ("Bee", [1, 2])] {
        let name = || name.parse().unwrap();
        let person = Person { name: name(), callsign: name(), channels: Vec::new() };
        let card = call.authority().card(&person, 0);
        tablets.iter().for_each(|it| _ = call.enrol(*it, &card));
    }
    let ticket = call.start(0, false);
    call.join("1", &ticket).advance(2_000);
    let tickets = [call.invite(0), call.invite(1)];
    call.split(&["0,2,4", "1,3,5"]).advance(4_000);
    call.join("2", &tickets[0]).join("3", &tickets[1]).advance(5_000);
    call.join("4", &tickets[0]).join("5", &tickets[1]).advance(5_000);
    assert!(!(call.hears(4, 0) && call.hears(5, 1)), "both sides admitted a newcomer");
}
