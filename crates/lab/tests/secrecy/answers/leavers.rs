//! A hang-up holds through a merge, and so does a later seat, whatever blackouts come between.

use muster_lab::sim::Incident;
use muster_node::{Peer, Ticket};

use super::merges::rank_last;
use crate::call_of;

/// Peers 4 to 6 have regrouped, and peer 6 has hung up there.
fn after_a_hang_up_among_a_few() -> (Incident, Ticket) {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(0);
    call.split(&["0-3", "4-6"]).advance(6_000);
    (4..7).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
    call.advance(2_000).command(6, Peer::leave).unwrap();
    call.advance(20_000);
    (call, ticket)
}

#[test]
fn a_hang_up_holds_through_recoveries_and_then_a_merge() {
    for blackouts in ["5", "4,5", "0-3", "0-5"] {
        let (mut call, ticket) = after_a_hang_up_among_a_few();
        rank_last(&mut call, blackouts).heal().becomes_call_of("0-5", 20_000).advance(1_000);
        call.command(0, Peer::cancel_tickets).unwrap();
        call.advance(200).join("6", &ticket).advance(10_000);
        assert!(call.is_call_of("0-5"), "it is back after blackouts of {blackouts}");
    }
}

#[test]
fn so_does_one_in_the_larger_call_if_that_gives_way() {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(0);
    call.restart("0-6", "intact").advance(5_000).split(&["0-3,6", "4,5"]).advance(6_000);
    (4..6).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
    call.command(6, Peer::leave).unwrap();
    rank_last(call.advance(20_000), "0-3").heal().becomes_call_of("0-5", 20_000).advance(1_000);
    call.command(0, Peer::cancel_tickets).unwrap();
    assert!(call.advance(200).join("6", &ticket).advance(10_000).is_call_of("0-5"), "it is back");
}

#[test]
fn whoever_hung_up_before_a_recovery_comes_back_on_a_ticket() {
    let (mut call, _) = after_a_hang_up_among_a_few();
    let ticket = rank_last(&mut call, "5").invite(4);
    call.join("6", &ticket).becomes_call_of("4-6", 2_000);
}

#[test]
fn a_merge_strikes_nobody_who_has_rejoined_since() {
    let (mut call, ticket) = after_a_hang_up_among_a_few();
    call.split(&["0-3,6", "4,5"]).join("6", &ticket).becomes_call_of("0-3,6", 5_000);
    call.advance(1_000).make("6", "kill").advance(4_000).restart("0-3", "intact").advance(5_000);
    call.heal().becomes_call_of("0-5", 20_000).advance(4_000).restart("6", "intact");
    assert!(call.advance(20_000).is_call_of("0-6"), "it is cut off");
}

#[test]
fn nor_somebody_who_has_rejoined_the_few_since_their_recovery() {
    let (mut call, _) = after_a_hang_up_among_a_few();
    let ticket = rank_last(&mut call, "5").invite(4);
    call.join("6", &ticket).becomes_call_of("4-6", 2_000).advance(1_000);
    rank_last(call.make("6", "kill").advance(4_000), "5").heal().becomes_call_of("0-5", 20_000);
    let lost = call.advance(4_000).status(0).unwrap().view.unwrap();
    assert!(lost.absent.len() == 1 && lost.absent[0].dropped, "{:?}", lost.absent);
}

/// All who were there at the recovery lose their disks, one after another.
#[test]
fn nor_once_the_signers_of_the_recovery_have_lost_their_disks() {
    let (mut call, ticket) = after_a_hang_up_among_a_few();
    call.split(&["0-3,6", "4,5"]).join("6", &ticket).becomes_call_of("0-3,6", 5_000);
    call.advance(1_000).make("6", "kill").advance(4_000).restart("0-3", "intact").advance(5_000);
    for (peer, host) in [("0", 1), ("1", 0), ("2", 0), ("3", 0)] {
        let ticket = call.invite(host);
        call.restart(peer, "empty").join(peer, &ticket).advance(3_000);
    }
    call.heal().becomes_call_of("0-5", 20_000).advance(4_000).restart("6", "intact");
    assert!(call.advance(20_000).is_call_of("0-6"), "it is cut off");
}

/// Merges, cancels the tickets, and says whether peer 6 can come back on its old `ticket`.
fn is_back_unasked(call: &mut Incident, ticket: &Ticket) -> bool {
    call.heal().becomes_call_of("0-5", 20_000).advance(1_000);
    call.command(0, Peer::cancel_tickets).unwrap();
    !call.advance(200).join("6", ticket).advance(10_000).is_call_of("0-5")
}

#[test]
fn a_hang_up_outlives_the_disks_of_all_who_saw_it() {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(0);
    call.split(&["0-2", "3-6"]).advance(6_000);
    (0..3).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
    call.advance(2_000).command(6, Peer::leave).unwrap();
    rank_last(call.advance(20_000), "3-5");
    for (peer, host) in [("3", 4), ("4", 3), ("5", 3)] {
        let fresh = call.invite(host);
        call.restart(peer, "empty")
            .join(peer, &fresh)
            .becomes_call_of("3-5", 10_000)
            .advance(3_000);
    }
    assert!(!is_back_unasked(&mut call, &ticket), "it is back");
}

#[test]
fn a_hang_up_also_ends_the_stay_that_was_lost_with_a_disk() {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(0);
    call.split(&["0-3", "4-6"]).advance(6_000);
    (4..7).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
    let fresh = call.advance(2_000).invite(4);
    call.restart("6", "empty").join("6", &fresh).becomes_call_of("4-6", 5_000).advance(1_000);
    call.command(6, Peer::leave).unwrap();
    assert!(!is_back_unasked(call.advance(20_000), &ticket), "it is back");
}

/// No side has a majority, so the call still seats the leaver when it comes back to life.
#[test]
fn a_hang_up_holds_in_a_call_that_was_frozen_meanwhile() {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(0);
    call.split(&["0,1", "2,3", "4-6"]).advance(6_000);
    (4..7).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
    call.advance(2_000).command(6, Peer::leave).unwrap();
    call.advance(20_000).heal().advance(5_000);
    assert!(!is_back_unasked(&mut call, &ticket), "it is back");
}
