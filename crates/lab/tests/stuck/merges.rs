//! A merge takes everybody along, and nobody before their call has voted.

use muster_lab::sim::Incident;
use muster_node::Peer;

use crate::disks::{HANGS, call_of, set_disk};
use crate::seeds::for_seeds;

/// A call of seven that has split. Peers 0 to 2 have regrouped, and peer 7 is on their side.
fn three_beside_four(seed: u64) -> Incident {
    let (mut call, _) = call_of(7, seed);
    call.split(&["0-2,7", "3-6,8"]).advance(3_000);
    for person in 0..3 {
        call.advance(500).command(person, Peer::regroup).unwrap();
    }
    call.becomes_call_of("0-2", 3_000).advance(16_000);
    call
}

pub fn expel(call: &mut Incident, voters: impl IntoIterator<Item = usize>, subject: usize) {
    let subject = call.device(subject);
    for voter in voters {
        call.command(voter, |peer, now, id| peer.expel(now, id, subject)).unwrap();
    }
}

/// The merge waits for people to answer about a bar. The other call has more closings behind it.
#[test]
fn a_scout_that_restarts_is_back_in_its_own_call() {
    for_seeds(0..4, |seed| {
        let mut call = three_beside_four(seed);
        let ticket = call.invite(0);
        expel(call.join("7", &ticket).becomes_call_of("0-2,7", 3_000), 0..3, 7);
        for _ in 0..2 {
            call.restart("3-6", "intact").advance(500).becomes_call_of("3-6", 5_000);
        }
        let scout = |call: &mut Incident| call.members(3).into_iter().find(|it| *it < 3);
        call.heal().within(20_000, |call| scout(call).is_some());
        let scout = scout(call.advance(2_000)).unwrap().to_string();
        call.restart(&scout, "intact").advance(10_000);
        assert!(call.is_call_of("0-2") && call.are_apart("0-2", "3-6"));
    });
}

#[test]
fn a_member_whose_disk_hangs_moves_with_its_call() {
    for_seeds(0..3, |seed| {
        let mut call = three_beside_four(seed);
        set_disk(&mut call, &seed.to_string(), HANGS).heal().advance(25_000);
        let view = call.view_number(3);
        assert!(call.advance(20_000).is_call_of("0-6") && call.view_number(3) == view);
    });
}

#[test]
fn one_whose_guide_is_expelled_on_arrival_is_offered_the_winner() {
    for_seeds(0..4, |seed| {
        let mut call = three_beside_four(seed);
        call.split(&["1,2", "3-6"]).within(10_000, |call| call.calls(0) == call.calls(3));
        expel(&mut call, 3..7, 0);
        call.advance(200).heal().talk_by_regrouping("1-6", 10_000);
    });
}

#[test]
fn one_who_hangs_up_in_a_frozen_call_and_asks_again_can_regroup_at_once() {
    let (mut call, ticket) = call_of(2, 1);
    call.make("1", "kill").advance(3_000).command(0, Peer::leave).unwrap();
    call.advance(1_000).join("0", &ticket).advance(800).command(0, Peer::regroup).unwrap();
    let ticket = call.advance(100).invite(0);
    call.join("2", &ticket).becomes_call_of("0,2", 1_000);
}

/// Until then no relative would merge into it.
#[test]
fn a_call_in_which_nobody_is_left_who_voted_to_move_soon_stays() {
    for_seeds(0..4, |seed| {
        let mut call = three_beside_four(seed);
        call.split(&["1,2", "3-6"]).within(10_000, |call| call.calls(0) == call.calls(3));
        let ticket = call
            .split(&["0-2,7,8", "3-6"])
            .advance(1_000)
            .split(&["1,2,7,8", "0,3-6"])
            .advance(3_000)
            .invite(1);
        call.join("7,8", &ticket).within(3_000, |call| call.members(7).contains(&8));
        for person in [1, 2] {
            call.advance(500).command(person, Peer::leave).unwrap();
        }
        call.within(3_000, |call| call.members(7).len() == 2);
        assert!(call.advance(3_000).status(7).unwrap().view.unwrap().course.heading.is_none());
    });
}

#[test]
fn a_call_soon_stays_if_its_guide_is_lost_or_is_cut_off_from_the_winner() {
    for_seeds(0..8, |seed| {
        let mut call = three_beside_four(seed);
        call.split(&["1,2", "3-6"]).within(10_000, |call| call.calls(0) == call.calls(3));
        let heading = |call: &mut Incident| call.status(1).unwrap().view.unwrap().course.heading;
        call.split(&["0-2", "3-6"]).within(500, |call| heading(call).is_some());
        if seed % 2 == 0 {
            call.make("0", "kill");
        }
        call.within(6_000, |call| heading(call).is_none());
    });
}
