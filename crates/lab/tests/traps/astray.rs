//! People who ask at one branch of a call, while those whom they need are in another.

use muster_lab::sim::Incident;
use muster_node::{Event, Peer, Ticket};

use crate::call_by_hand;

/// A call of three that a blackout has closed, and a ticket from before that.
fn closed_once() -> (Incident, Ticket) {
    let mut call = call_by_hand(3);
    let old = call.invite(0);
    call.restart("0-2", "intact").advance(500).becomes_call_of("0-2", 2_000).advance(4_000);
    assert_ne!(call.branch_ids(0), [old.branch_id()]);
    (call, old)
}

/// Nobody in it has a key, so the two who have hung up cannot have that recorded.
fn with_two_leaves_unrecorded() -> (Incident, Ticket) {
    let (mut call, old) = closed_once();
    call.restart("2", "empty").restart("0,1", "intact").advance(100);
    for leaver in [0, 1] {
        call.command(leaver, Peer::leave).unwrap();
    }
    call.advance(1_000);
    (call, old)
}

#[test]
fn those_who_hang_up_and_ask_again_with_an_old_ticket_are_led_back_to_their_seats() {
    let (mut call, old) = with_two_leaves_unrecorded();
    call.join("0-2", &old);
    call.within(5_000, |call| call.advance(200).press("0-2").is_call_of("0-2"));
}

#[test]
fn that_ticket_leads_nobody_away_again_however_often_it_is_given() {
    let (mut call, old) = with_two_leaves_unrecorded();
    call.step("do = 'network', delay_ms = 70");
    call.within(6_000, |call| call.join("0-2", &old).advance(300).press("0-2").all_hear("0-2"));
}

#[test]
fn one_who_was_led_to_a_frozen_branch_still_finds_that_of_its_ticket() {
    let mut call = call_by_hand(5);
    let ticket = call.invite(4);
    call.split(&["0-2", "3,4"]).advance(3_000).command(4, Peer::regroup).unwrap();
    call.talk_by_regrouping("3,4", 3_000).advance(2_000);
    _ = call.command(3, Peer::regroup);
    call.becomes_call_of("3,4", 2_000).advance(4_000);
    call.restart("3", "empty").advance(2_000).join("3", &ticket).advance(3_000);
    assert_eq!(call.branch_ids(3), call.branch_ids(4), "the successor misses it");
    call.heal().within(5_000, |call| call.advance(200).press("3").is_call_of("0-3"));
}

#[test]
fn whoever_asks_at_a_branch_that_was_tried_in_vain_is_told_so() {
    let (mut call, _) = closed_once();
    call.step("do = 'snapshot', who = '2'").advance(100);
    call.restart("0-2", "intact").advance(500).becomes_call_of("0-2", 2_000);
    let ticket = call.invite(0);
    call.make("1", "kill").restart("2", "old").advance(100).join("2", &ticket).advance(500);
    call.command(2, Peer::leave).unwrap();
    call.advance(3_000).take_events();
    let events = call.join("2", &ticket).advance(3_000).take_events();
    assert!(events.iter().any(|it| matches!(it, (2, Event::Refused(_)))));
}

#[test]
fn a_member_who_cannot_seat_somebody_is_told_within_a_second_of_losing_its_partner() {
    let mut call = call_by_hand(2);
    let ticket = call.advance(2_000).invite(0);
    call.make("1", "kill").join("2", &ticket).within(1_000, |call| call.is_told(0));
    (0..300).for_each(|_| assert!(call.advance(10).is_told(0), "that is taken back"));
}

#[test]
fn one_of_two_who_asks_again_at_any_moment_of_their_recovery_does_not_freeze_it() {
    for after in (0..120).step_by(10) {
        let mut call = call_by_hand(2);
        let ticket = call.invite(0);
        call.make("0", "kill").command(1, Peer::leave).unwrap();
        call.advance(2_000).restart("0", "intact").advance(after).join("1", &ticket);
        call.within(3_000, |call| call.advance(200).press("1").is_call_of("0,1"));
    }
}

#[test]
fn whoever_is_back_at_the_door_of_a_branch_that_has_ended_has_lost_its_old_view_and_key() {
    let mut call = call_by_hand(2);
    let old = call.invite(1);
    call.split(&["0", "1"]).advance(3_000).command(0, Peer::regroup).unwrap();
    call.advance(100).join("0", &old).advance(100).command(0, Peer::leave).unwrap();
    call.advance(100).join("0", &old).advance(100);
    assert!(call.status(0).unwrap().view.is_none(), "it is back in its old view");
    call.heal().talk_by_regrouping("0,1", 5_000);
}
