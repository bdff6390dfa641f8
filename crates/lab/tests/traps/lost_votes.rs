//! A yes that is given out of range, to a vote that the others have lost meanwhile.

use muster_lab::sim::Incident;
use muster_node::Peer;

use crate::{call_by_hand, move_to_expel};

/// Peer 2 holds three yeses of four against peer 4.
fn late_yes() -> Incident {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).advance(1_000).split(&["0,1,3,4", "2"]).advance(4_000);
    call.vote("3", false).advance(7_000).vote("2", true).advance(3_000);
    call
}

#[test]
fn the_bar_of_a_regrouper_who_said_yes_too_late_is_put_to_the_people() {
    let mut call = late_yes();
    call.command(2, Peer::regroup).unwrap();
    call.advance(1_000).heal().advance(5_000);
    call.vote("0,1", true).becomes_call_of("0-3", 5_000);
}

#[test]
fn whoever_said_yes_too_late_and_restarted_is_heard_once_the_people_have_said_no_again() {
    let mut call = late_yes();
    call.restart("2", "intact").heal().advance(5_000);
    call.vote("0,1,3", false).becomes_call_of("0-4", 5_000);
}
