//! A cancel closes every ticket that was given out before it, and a recovery closes none.

use muster_lab::sim::Incident;
use muster_node::{Ending, Refusal, Ticket};

use crate::{call_by_hand, endings};

#[test]
fn a_cancel_by_a_member_who_is_one_cancel_behind_closes_the_ticket_in_between() {
    let mut call = call_by_hand(3);
    call.split(&["0,2", "1"]).command(0, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    let ticket = call.advance(300).invite(0);
    call.command(1, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.advance(300).heal().advance(3_000).join("3", &ticket).advance(3_000);
    assert!(!call.members(0).contains(&3), "the ticket admits");
}

#[test]
fn a_cancel_by_a_member_who_is_dropped_before_it_is_heard_is_done_on_its_return() {
    let mut call = call_by_hand(3);
    let ticket = call.invite(0);
    call.split(&["0,2", "1"]).command(1, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.within(20_000, |call| call.members(0).len() == 2);
    call.heal().becomes_call_of("0-2", 5_000);
    call.advance(1_000).join("3", &ticket).advance(3_000);
    assert!(!call.members(0).contains(&3), "the ticket admits");
}

#[test]
fn two_cancels_at_once_come_to_an_end() {
    let mut call = call_by_hand(3);
    let before = call.view_number(0);
    for member in [1, 2] {
        call.command(member, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    }
    assert!((before + 1..=before + 2).contains(&call.advance(5_000).view_number(0)));
    let ticket = call.invite(1);
    call.join("3", &ticket).becomes_call_of("0-3", 1_000);
}

#[test]
fn a_member_whose_disk_has_filled_up_shows_the_view_that_did_its_cancel() {
    let mut call = call_by_hand(5);
    call.step("do = 'disk', who = '1', full = true");
    let before = call.view_number(1);
    call.command(1, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    let status = call.advance(1_000).status(1).unwrap();
    assert_eq!((status.view.unwrap().number.0, status.saved), (before + 1, false));
}

/// Closes a call of two once for each of `restarts`, and gives the ticket of each call.
fn tickets_through(call: &mut Incident, restarts: &[&str]) -> Vec<Ticket> {
    let mut tickets = vec![call.advance(500).invite(0)];
    for who in restarts {
        call.restart(who, "intact").advance(500).becomes_call_of("0,1", 3_000);
        tickets.push(call.advance(500).invite(0));
    }
    assert!(tickets.windows(2).all(|pair| pair[0].branch_id() != pair[1].branch_id()));
    tickets
}

#[track_caller]
fn admit_with(call: &mut Incident, tickets: &[&Ticket]) {
    for (ticket, peer) in tickets.iter().zip(2..) {
        call.join(&peer.to_string(), ticket).becomes_call_of(&format!("0-{peer}"), 1_500);
    }
}

#[test]
fn every_ticket_outlives_any_number_of_restarts() {
    let mut call = call_by_hand(2);
    let tickets = tickets_through(&mut call, &["0", "1", "1"].repeat(25));
    assert_eq!(call.status(0).unwrap().view.unwrap().tickets.len(), 1);
    admit_with(&mut call, &[0, 1, 2, 40, 74].map(|it| &tickets[it]));
}

#[test]
fn blackouts_keep_the_first_ticket_and_the_last_63_and_call_no_other_cancelled() {
    let mut call = call_by_hand(2);
    let tickets = tickets_through(&mut call, &["0,1"; 64]);
    admit_with(&mut call, &[0, 2, 30, 63].map(|it| &tickets[it]));
    call.join("9", &tickets[1]).advance(3_000);
    assert_eq!(endings(&mut call, 9).pop(), Some(Ending::Refused(Refusal::Unlisted)));
}

#[test]
fn a_returner_whom_the_call_has_forgotten_is_not_told_of_a_ticket_that_it_never_gave() {
    let mut call = Incident::by_hand(524);
    let ticket = call.start(0, false);
    call.join("1-5", &ticket).becomes_call_of("0-5", 2_000).fall_silent().advance(500);
    call.make("5", "kill").within(5_000, |call| call.members(0).len() == 5);
    for first in (6..518).step_by(4) {
        let four = format!("{first}-{}", first + 3);
        call.join(&four, &ticket).advance(500).make(&four, "kill").advance(3_500);
    }
    call.restart("5", "intact").advance(3_000);
    assert_eq!(call.status(5).unwrap().refusal, Some(Refusal::Unlisted));
    call.join("5", &ticket).within(1_000, |call| call.members(0).contains(&5));
}
