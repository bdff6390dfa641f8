//! Newcomers who cannot vote keep nobody else out.

use muster_lab::sim::Incident;

use crate::disks::{call_of, set_disk};
use crate::seeds::for_seeds;

#[test]
fn a_call_of_one_that_has_seated_a_full_disk_admits_a_third() {
    let mut call = Incident::by_hand(3);
    let ticket = call.start(0, false);
    set_disk(&mut call, "1", "full = true").join("1", &ticket).becomes_call_of("0,1", 3_000);
    assert!(call.join("2", &ticket).advance(10_000).hears(2, 0), "the third has no seat");
    assert!(call.is_call_of("0-2"));
}

#[test]
fn two_talk_on_while_they_let_a_third_past_a_full_disk() {
    for_seeds(0..8, |seed| {
        let (mut call, ticket) = call_of(2, seed);
        set_disk(&mut call, &(seed % 2).to_string(), "full = true").advance(1_000).listen();
        call.join("2", &ticket).advance(6_000).press("2").advance(14_000);
        assert!(call.is_call_of("0-2") && call.longest_gap("0,1") <= 500);
    });
}

#[test]
fn a_full_disk_has_its_seat_again_if_the_third_never_comes() {
    for_seeds(0..8, |seed| {
        let mut call = Incident::by_hand_with(3, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        let ticket = call.start(0, false);
        set_disk(&mut call, "1", "full = true").join("1", &ticket).becomes_call_of("0,1", 3_000);
        let closed = call.advance(1_000).listen().branch_ids(0);
        call.join("2", &ticket).within(5_000, |call| call.branch_ids(0) != closed);
        call.make("2", "kill").advance(20_000);
        assert!(call.is_call_of("0,1") && call.longest_gap("0,1") <= 500);
    });
}

#[test]
fn a_crowd_that_dies_does_not_freeze_a_call_that_has_just_formed() {
    let mut call = Incident::by_hand(11);
    let ticket = call.start(0, false);
    call.join("1,2", &ticket).within(1_000, |call| call.members(0).len() == 3);
    call.advance(100).join("3-10", &ticket);
    call.within(1_000, |call| (3..11).any(|it| call.members(it).contains(&it)));
    call.advance(50).make("3-10", "kill").advance(10_000);
    assert!(call.is_call_of("0-2"), "the call is frozen");
}
