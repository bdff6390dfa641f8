//! Whom a merge takes along, of those who came into a regrouped call on another branch's ticket.

use muster_lab::sim::Incident;
use muster_node::{Peer, Ticket};

use crate::call_of;

/// Peers 3 and 4 have regrouped behind a split, where peer 5 is too. The ticket is from before that.
fn regrouped() -> (Incident, Ticket) {
    let mut call = call_of(5, 6);
    let ticket = call.advance(1_000).invite(3);
    call.split(&["0-2", "3-5"]).advance(5_000);
    (3..5).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
    call.advance(1_000);
    (call, ticket)
}

fn enter<'a>(call: &'a mut Incident, ticket: &Ticket) -> &'a mut Incident {
    call.join("5", ticket).within(5_000, |it| it.members(3).contains(&5));
    call.advance(1_000)
}

fn cancel(call: &mut Incident, peer: usize) -> &mut Incident {
    call.command(peer, Peer::cancel_tickets).unwrap();
    call.advance(300)
}

fn merged(call: &mut Incident) -> usize {
    call.heal().advance(20_000).members(0).len()
}

#[test]
fn a_cancel_on_either_side_spares_whoever_had_used_the_ticket() {
    for canceller in [0, 3] {
        let (mut call, ticket) = regrouped();
        assert_eq!(merged(cancel(enter(&mut call, &ticket), canceller)), 6);
    }
}

#[test]
fn a_closing_does_not_make_good_a_ticket_that_was_used_after_its_cancel() {
    let (mut call, ticket) = regrouped();
    enter(cancel(&mut call, 0), &ticket).restart("3-5", "intact").advance(5_000);
    assert_eq!(merged(&mut call), 5);
}

#[test]
fn nor_does_another_regroup() {
    let (mut call, ticket) = regrouped();
    enter(cancel(&mut call, 0), &ticket).split(&["0-2", "3", "4", "5"]).advance(5_000);
    call.make("4", "kill").command(3, Peer::regroup).unwrap();
    call.split(&["0-2", "3-5"]).advance(5_000).command(5, Peer::regroup).unwrap();
    assert_eq!(call.advance(3_000).members(3), [3, 5]);
    assert_eq!(merged(&mut call), 4);
}

#[test]
fn a_ticket_that_nobody_has_cancelled_is_good_through_a_closing() {
    let (mut call, _) = regrouped();
    // They now hold the secret of no ticket that the others have open.
    let ticket = call.restart("3,4", "intact").advance(5_000).invite(3);
    enter(call.restart("4", "intact").advance(5_000), &ticket);
    assert_eq!(merged(&mut call), 6);
}

#[test]
fn a_restart_of_the_newcomer_changes_neither_verdict() {
    for (is_cancelled_first, members) in [(false, 6), (true, 5)] {
        let (mut call, ticket) = regrouped();
        match is_cancelled_first {
            true => enter(cancel(&mut call, 0), &ticket),
            false => cancel(enter(&mut call, &ticket), 0),
        };
        assert_eq!(merged(call.advance(1_000).restart("5", "intact").advance(3_000)), members);
    }
}

#[test]
fn whoever_hangs_up_and_uses_the_ticket_again_after_its_cancel_is_left_out() {
    let (mut call, ticket) = regrouped();
    enter(&mut call, &ticket).command(5, Peer::leave).unwrap();
    assert_eq!(merged(enter(cancel(call.advance(5_000), 0), &ticket)), 5);
}

/// With no clock that outlasts a restart, nobody can tell this from a use after the cancel.
#[test]
fn a_later_cancel_spares_the_newcomer_though_all_of_its_call_have_restarted_since() {
    let (mut call, ticket) = regrouped();
    cancel(enter(&mut call, &ticket), 0).advance(1_000);
    let members = merged(call.restart("3-5", "intact").advance(5_000));
    muster_known::issue("A merge can strand a newcomer", "is left out", || {
        assert_eq!(members, 6, "it is left out");
    });
}
