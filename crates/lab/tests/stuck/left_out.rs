//! People in reach whom a call does not take in. None of these is mended.

use muster_known::issue;
use muster_lab::sim::Incident;
use muster_node::{Kind, Opening, Peer, Person};

use crate::disks::call_of;

const TICKET: &str = "A good ticket can lead nowhere";
const LEFT_OUT: &str = "Somebody in reach can be left out";

fn regroup(call: &mut Incident, people: &[usize]) {
    for person in people {
        // One who has been taken along meanwhile is refused.
        _ = call.advance(500).command(*person, Peer::regroup);
    }
}

#[test]
fn a_ticket_outlives_the_regrouper_who_gave_it() {
    let (mut call, _) = call_of(4, 1);
    call.split(&["0-2", "3"]).advance(5_000);
    regroup(&mut call, &[3]);
    let ticket = call.advance(1_000).invite(3);
    call.heal().becomes_call_of("0-3", 30_000).advance(8_000).command(3, Peer::leave).unwrap();
    call.becomes_call_of("0-2", 3_000).advance(1_000).make("3", "kill");
    call.show_lan("0-2,4", 0).join("4", &ticket).advance(30_000);
    issue(TICKET, "no seat", || assert!(call.members(0).contains(&4), "no seat"));
}

#[test]
fn a_ticket_that_asks_outlives_its_giver_and_a_blackout() {
    let mut call = Incident::by_hand_with(5, "seed = 1\nnetwork.delay_ms = 10");
    let ticket = call.start(0, true);
    for guest in 1..4 {
        call.join(&guest.to_string(), &ticket).advance(1_000);
        call.vote(["0", "0,1", "0,1"][guest - 1], true);
        call.becomes_call_of(&format!("0-{guest}"), 3_000);
    }
    let ticket = call.advance(2_000).invite(3);
    call.command(3, Peer::leave).unwrap();
    call.becomes_call_of("0-2", 3_000).advance(1_000).make("3", "kill");
    call.restart("0-2", "intact").advance(500).becomes_call_of("0-2", 10_000);
    call.advance(2_000).show_lan("0-2,4", 0).join("4", &ticket).advance(10_000);
    issue(TICKET, "nobody is asked", || {
        assert!(!call.status(0).unwrap().polls.is_empty(), "nobody is asked")
    });
}

#[test]
fn a_guest_who_is_away_through_a_merge_comes_back() {
    let (mut call, _) = call_of(5, 1);
    call.split(&["0-2", "3-5"]).advance(3_000);
    regroup(&mut call, &[3, 4]);
    let ticket = call.becomes_call_of("3,4", 3_000).invite(3);
    call.join("5", &ticket).becomes_call_of("3-5", 3_000).advance(2_000);
    call.split(&["0-4", "5"]).becomes_call_of("0-4", 70_000).advance(20_000);
    call.show_lan("0-5", 0).heal().advance(45_000);
    issue(LEFT_OUT, "no seat", || assert!(call.members(0).contains(&5), "no seat"));
}

#[test]
fn somebody_who_walks_from_a_regroup_to_the_majority_needs_no_ticket() {
    let (mut call, _) = call_of(5, 1);
    call.split(&["0-2", "3,4"]).advance(3_000);
    regroup(&mut call, &[3, 4]);
    call.becomes_call_of("3,4", 3_000);
    call.command(0, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.advance(5_000);
    call.split(&["0-3", "4"]).advance(8_000);
    _ = call.command(3, Peer::regroup);
    issue(LEFT_OUT, "no seat", || {
        assert!(call.advance(15_000).members(0).contains(&3), "no seat");
    });
}

#[test]
fn the_nights_recorder_follows_the_mornings_regroup() {
    let mut call = Incident::by_hand_with(4, "seed = 1\nnetwork.delay_ms = 10");
    call.issue_cards("0-3", &["MED"]).start_as(3, Kind::Recorder).show_lan("0-3", 0);
    call.join_channel("2,3", "MED", Opening::WithCompany)
        .within(10_000, |it| it.members(3) == [2, 3]);
    call.advance(1_000);
    call.make("2", "pause").advance(6_000).join_channel("0,1", "MED", Opening::WithCompany);
    call.advance(8_000);
    regroup(&mut call, &[0, 1]);
    assert!(call.advance(45_000).all_hear("0,1"));
    issue(LEFT_OUT, "no seat", || assert!(call.members(0).contains(&3), "no seat"));
}

#[test]
fn a_spare_stays_when_the_tablet_that_slept_through_a_blackout_wakes() {
    let mut call = Incident::by_hand_with(5, "seed = 1\nnetwork.delay_ms = 10");
    let name = || "Dee".parse().unwrap();
    let person = Person { name: name(), callsign: name(), channels: vec!["MED".parse().unwrap()] };
    let card = call.authority().card(&person, 0);
    call.issue_cards("0-2", &["MED"]).enrol(3, &card).show_lan("0-3", 0);
    call.join_channel("0-3", "MED", Opening::WithCompany).becomes_call_of("0-3", 10_000);
    call.advance(1_000).make("3", "pause").becomes_call_of("0-2", 5_000).advance(1_000);
    call.restart("0-2", "intact").advance(500).becomes_call_of("0-2", 10_000);
    call.enrol(4, &card)
        .show_lan("0-2,4", 0)
        .join_channel("4", "MED", Opening::WithCompany)
        .advance(8_000);
    assert!(call.hears(4, 0));
    call.make("3", "resume").advance(20_000);
    issue(LEFT_OUT, "it is out", || assert!(call.hears(4, 0), "it is out"));
}
