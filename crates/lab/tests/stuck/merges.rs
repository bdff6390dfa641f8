//! A merge takes everybody along, and nobody before their call has voted.

use muster_lab::sim::Incident;
use muster_node::{Opening, Peer, Ticket};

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

/// The merge waits for people to answer about a bar. The other call has more recoveries behind it.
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
        call.split(&["1,2", "3-6"]).within(10_000, |call| call.branch_ids(0) == call.branch_ids(3));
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
        call.split(&["1,2", "3-6"]).within(10_000, |call| call.branch_ids(0) == call.branch_ids(3));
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
        call.split(&["1,2", "3-6"]).within(10_000, |call| call.branch_ids(0) == call.branch_ids(3));
        let heading = |call: &mut Incident| call.status(1).unwrap().view.unwrap().course.heading;
        call.split(&["0-2", "3-6"]).within(500, |call| heading(call).is_some());
        if seed % 2 == 0 {
            call.make("0", "kill");
        }
        call.within(6_000, |call| heading(call).is_none());
    });
}

/// Peer 1 has an old disk and a new address, so its call is a sibling of the one that peer 0 is in.
#[test]
fn a_frozen_successor_is_offered_a_sibling_that_knocks_from_a_new_address() {
    for_seeds(0..6, |seed| {
        let (mut call, _) = call_of(2, seed);
        call.make("1", "snapshot")
            .restart("0", "intact")
            .advance(500)
            .becomes_call_of("0,1", 3_000);
        call.advance(16_000).split(&["0", "1"]).make("1", "move").restart("1", "old");
        call.advance(3_000).command(1, Peer::regroup).unwrap();
        call.show_lan("0,1", 0).heal().within(3_000, |call| {
            call.status(0).unwrap().regroup_offer == call.branch_ids(1).pop()
        });
    });
}

/// Peer 0 closes a past view of itself alone, and has just been given a new seat in the call that went on.
fn on_the_way_back(seed: u64) -> (Incident, Ticket) {
    let mut call = Incident::by_hand_with(2, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
    let ticket = call.start(0, false);
    call.advance(100).make("0", "snapshot").join("1", &ticket).becomes_call_of("0,1", 1_000);
    call.command(0, Peer::leave).unwrap();
    let ticket = call.advance(2_000).invite(1);
    call.restart("0", "old").advance(100).join("0", &ticket);
    call.within(2_000, |call| call.members(1) == [0, 1]);
    (call, ticket)
}

#[test]
fn one_who_hangs_up_on_its_way_back_to_a_call_and_asks_again_keeps_its_vote_there() {
    for_seeds(0..6, |seed| {
        let (mut call, ticket) = on_the_way_back(seed);
        call.command(0, Peer::leave).unwrap();
        call.advance(seed * 10).join("0", &ticket).advance(500).becomes_call_of("0,1", 3_000);
    });
}

#[test]
fn but_it_seals_nothing_under_that_key_if_it_has_lost_the_call_since() {
    let (mut call, ticket) = on_the_way_back(1);
    call.command(0, Peer::leave).unwrap();
    call.advance(15).split(&["0", "1"]).advance(3_000).join("0", &ticket);
    assert!((0..30).all(|_| !call.advance(200).speaks(0)), "it speaks under an old key");
}

#[test]
fn six_who_regroup_at_once_end_in_one_call() {
    // Peers 2 to 5 have no record, and some of them tap while they are knocking at a rival.
    for_seeds(0..24, |seed| {
        let network = "network = { delay_ms = 40, jitter_ms = 1, loss_percent = 1 }";
        let mut call = Incident::by_hand_with(7, &format!("seed = {seed}\n{network}"));
        call.fall_silent().issue_cards("0-6", &["MED"]).show_lan("0-6", 0);
        call.join_channel("0-6", "MED", Opening::WithCompany);
        call.within(10_000, |call| (0..7).all(|it| call.members(it).len() == 7));
        call.advance(1_000).make("0-6", "kill").restart("0,1", "intact").restart("2-5", "empty");
        call.issue_cards("2-5", &["MED"]).show_lan("0-5", 0);
        call.join_channel("0-5", "MED", Opening::WithCompany).advance(3_500);
        for turn in 0..6 {
            let person = (turn * [1, 5][seed as usize % 2] + seed as usize / 2) % 6;
            _ = call.command(person, Peer::regroup);
            call.advance(20 + (seed * 7919 + turn as u64 * 104_729) % 81);
        }
        call.within(22_000, |call| (0..6).all(|it| call.members(it) == [0, 1, 2, 3, 4, 5]));
    });
}

/// The founder is suspended between its answer to the knock and its vote.
#[test]
fn a_newcomer_who_is_led_to_a_rival_does_not_freeze_the_founder_whom_it_asked_first() {
    for_seeds(0..8, |seed| {
        let mut call = Incident::by_hand_with(3, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        call.issue_cards("0-2", &["MED"]).show_lan("0-2", 0).join_channel(
            "0",
            "MED",
            Opening::Alone,
        );
        call.within(3_000, |call| call.members(0) == [0]);
        let first = call.branch_ids(0);
        call.join_channel("1", "MED", Opening::WithCompany)
            .within(2_000, |it| it.branch_ids(1) == first);
        call.advance(12 + seed % 8 * 2).make("0", "pause").join_channel("2", "MED", Opening::Alone);
        call.becomes_call_of("1,2", 5_000).make("0", "resume").advance(500);
        call.becomes_call_of("0-2", 9_000);
    });
}
