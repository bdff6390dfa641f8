//! A yes that is given out of range, to a vote that the others have lost meanwhile.

use muster_lab::sim::Incident;
use muster_node::Peer;

use crate::{bars, call_by_hand, move_to_expel};

/// Peer 2 has just come to hold three yeses of four against peer 4. The others did not wait for it, since
/// a newcomer's no had left no majority to be had.
pub fn just_too_late() -> Incident {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    let ticket =
        call.vote("1", true).advance(1_000).split(&["0,1,3-5", "2"]).advance(4_000).invite(0);
    call.join("5", &ticket).advance(2_000).vote("3,5", false).advance(1_000);
    assert_eq!(call.status(0).unwrap().polls, [], "the vote is not lost");
    call.command(5, Peer::leave).unwrap();
    call.advance(6_000).vote("2", true);
    call
}

fn late_yes() -> Incident {
    let mut call = just_too_late();
    call.advance(3_000);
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

/// Has peer 2 regroup once the others but peer 4 are dead, and says whether that bars peer 4.
fn regroup_bars_the_subject(call: &mut Incident) -> bool {
    let frozen = call.make("0,1,3", "kill").advance(4_000).branch_ids(2);
    call.command(2, Peer::regroup).unwrap();
    call.within(3_000, |call| call.branch_ids(2) != frozen && call.view_number(2) > 0);
    bars(call, 2, 4)
}

/// Peer 2 sees the same in both. Where the others died with the vote open, hers made it a verdict.
#[test]
fn a_majority_s_yeses_bar_whether_or_not_the_others_have_since_lost_the_vote() {
    let mut open = call_by_hand(5);
    move_to_expel(&mut open, 0, 4);
    open.vote("1", true).advance(1_000).make("0,1,3", "kill").split(&["4", "2"]);
    open.advance(11_000).vote("2", true).advance(3_000);
    for mut call in [open, late_yes()] {
        assert!(regroup_bars_the_subject(&mut call));
        for _ in 0..50 {
            assert!(!call.heal().press("2").advance(100).hears(4, 2));
        }
    }
}

#[test]
fn a_yes_that_came_too_late_bars_until_the_people_have_said_no_again() {
    for say_no in [false, true] {
        let mut call = late_yes();
        call.restart("2", "intact").heal().advance(5_000);
        if say_no {
            call.vote("0,1,3", false).becomes_call_of("0-4", 5_000);
        }
        assert_eq!(regroup_bars_the_subject(&mut call), !say_no);
    }
}
