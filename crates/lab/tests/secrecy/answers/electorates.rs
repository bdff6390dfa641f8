//! Whose answers count is settled when a question is put, and a vote that is lost stays lost.

use muster_lab::sim::Incident;
use muster_node::{Opening, Peer};
use muster_session::report::Report;
use muster_session::session::{CallRequest, ControlRequest};

use super::merges::rank_last;
use super::polls;
use crate::{call_of, gather, move_to_expel};

fn bars(call: &mut Incident, member: usize) -> usize {
    call.status(member).unwrap().view.unwrap().barred.len()
}

fn regroup<'a>(call: &'a mut Incident, peers: &[usize]) -> &'a mut Incident {
    peers.iter().for_each(|peer| _ = call.advance(400).command(*peer, Peer::regroup).unwrap());
    call
}

/// Peers 2 and 3 have just been dropped from a call of five.
fn drop_two(call: &mut Incident) -> &mut Incident {
    call.split(&["0,1,4,5", "2,3"]).within(4_000, |call| call.members(0) == [0, 1, 4]);
    call
}

#[test]
fn a_question_that_is_put_just_after_a_drop_is_put_to_the_dropped_too() {
    for restarts in [&[][..], &["0"], &["0", "1"], &["0,1,4"]] {
        let mut call = call_of(5, 6);
        drop_two(&mut call).advance(500);
        restarts.iter().for_each(|peers| _ = call.restart(peers, "intact").advance(4_000));
        move_to_expel(&mut call, 0, 4);
        assert_eq!(bars(call.vote("1", true).advance(40_000), 0), 0, "after {restarts:?}");
        call.heal().advance(15_000).vote("2", true).becomes_call_of("0-3", 3_000);
    }
}

#[test]
fn so_is_one_about_a_newcomer() {
    let mut call = Incident::by_hand(6);
    gather(&mut call, 5, true);
    let ticket = drop_two(call.advance(1_000)).invite(0);
    call.join("5", &ticket).advance(1_000).vote("0,1", true);
    assert_eq!(call.advance(40_000).members(0), [0, 1, 4]);
    call.vote("4", true).becomes_call_of("0,1,4,5", 2_000);
}

#[test]
fn the_noes_to_a_newcomer_count_through_a_recovery() {
    for restarted in ["0,1", "1,4"] {
        let mut call = Incident::by_hand(6);
        gather(&mut call, 5, true);
        let ticket = call.advance(1_000).invite(0);
        call.join("5", &ticket).advance(1_000).vote("0,1", true).vote("2,3", false).advance(500);
        drop_two(&mut call).advance(40_000).restart(restarted, "intact").advance(10_000);
        for voter in [0, 1] {
            if polls(&mut call, voter)[0].mine.is_none() {
                call.vote(&voter.to_string(), true);
            }
        }
        assert_eq!(call.advance(10_000).members(0), [0, 1, 4], "after {restarted}");
    }
}

#[test]
fn and_one_about_the_bar_of_a_few() {
    let mut call = call_of(5, 6);
    call.advance(1_000).restart("0-4", "intact").advance(5_000).split(&["0,1", "2-5"]);
    move_to_expel(regroup(call.advance(6_000), &[0, 1]).advance(1_000), 0, 4);
    rank_last(call.vote("1", true).advance(1_000), "2-4").heal().advance(20_000);
    assert_eq!((call.members(0).len(), polls(&mut call, 2)[0].yes), (5, 2));
    assert_eq!(bars(drop_two(&mut call).advance(10_000), 0), 0);
}

#[test]
fn whoever_has_said_no_counts_in_the_next_question_too() {
    for restarts in [&[][..], &["1,4"], &["0,1,4"]] {
        let mut call = call_of(5, 6);
        move_to_expel(&mut call, 0, 4);
        drop_two(call.vote("1", true).vote("2,3", false).advance(1_000)).advance(1_000);
        restarts.iter().for_each(|peers| _ = call.restart(peers, "intact"));
        move_to_expel(call.advance(60_000), 0, 4);
        assert_eq!(bars(call.vote("1", true).advance(5_000), 0), 0, "after {restarts:?}");
    }
}

#[test]
fn a_restart_makes_no_vote_wait_for_those_who_have_long_gone() {
    let mut call = call_of(5, 6);
    drop_two(&mut call).advance(45_000).restart("1", "intact").advance(4_000);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).within(2_000, |call| bars(call, 0) == 1);
}

/// Peers 3 to 5 are away as peer 2 is dropped. Of those who saw that, one is the subject and one never answers.
#[test]
fn returners_are_told_who_has_lately_dropped_out() {
    for subject in [0, 1] {
        let mut call = call_of(6, 6);
        for sides in [
            &["0-4", "5"][..],
            &["0-3", "4", "5"],
            &["0-2", "3", "4", "5"],
            &["0,1", "2", "3", "4", "5"],
        ] {
            call.split(sides).becomes_call_of(sides[0], 5_000).advance(3_000);
        }
        call.split(&["0,1,3-5", "2"]).becomes_call_of("0,1,3-5", 10_000);
        move_to_expel(&mut call, 3, subject);
        call.vote("4,5", true).advance(8_000);
        assert!(call.is_call_of("0,1,3-5"), "peer {subject} is out");
        assert_eq!(polls(&mut call, 4)[0].needed, 4);
    }
}

#[test]
fn a_second_expel_is_answered_with_the_new_question() {
    let mut call = call_of(5, 6);
    let expel = |call: &mut Incident| {
        let order = CallRequest::Expel("peer-4".into());
        call.ask(0, ControlRequest::Order { call: None, order })
    };
    expel(&mut call).unwrap();
    assert!(expel(drop_two(call.advance(1_000)).advance(1_000)).is_err());
    let reports = expel(call.advance(31_000)).unwrap();
    call.advance(1_000);
    let shown =
        std::iter::from_fn(|| reports.try_recv().ok()).filter_map(|report| match &*report {
            Report::Poll(poll) => Some((poll.yes, poll.needed, poll.carried)),
            _ => None,
        });
    assert_eq!(Vec::from_iter(shown), [(1, 2, None)]);
}

#[test]
fn a_no_outlasts_a_hang_up() {
    let mut call = call_of(6, 6);
    move_to_expel(&mut call, 0, 5);
    call.vote("1,2", true).vote("3", false).advance(500).command(3, Peer::leave).unwrap();
    assert_eq!(bars(call.advance(5_000), 0), 0);
    call.vote("4", true).becomes_call_of("0-2,4", 3_000);
}

/// Only the leader is sure to have had the no, and it gives no answer.
#[test]
fn so_it_does_in_a_large_call() {
    let mut call = Incident::by_hand(34);
    let ticket = call.fall_silent().start(0, false);
    call.join("1-33", &ticket)
        .within(10_000, |call| (0..34).all(|it| call.members(it).len() == 34));
    move_to_expel(call.advance(2_000), 1, 33);
    call.vote("2-17", true).advance(2_000).vote("32", false).advance(200);
    call.command(32, Peer::leave).unwrap();
    assert_eq!(polls(call.advance(5_000), 1)[0].needed, 18);
    assert_eq!(bars(call.restart("0", "intact").advance(10_000), 1), 0);
}

/// Blackouts decide which of the two calls stays.
#[test]
fn a_merge_does_not_forget_who_has_just_dropped_out_of_either_call() {
    for blackouts in ["0-3", "4-8"] {
        let mut call = Incident::by_hand(9);
        call.issue_cards("0-8", &["MED"]).show_lan("0-8", 0).split(&["0-3", "4-8"]);
        for team in ["0-3", "4-8"] {
            call.join_channel(team, "MED", Opening::WithCompany).becomes_call_of(team, 5_000);
        }
        rank_last(&mut call, blackouts).show_lan("0-8", 0).split(&["0-3", "4-6", "7,8"]);
        call.becomes_call_of("4-6", 5_000).split(&["0-6", "7,8"]).becomes_call_of("0-6", 20_000);
        move_to_expel(call.advance(1_000), 0, 6);
        assert_eq!(bars(call.vote("1,4,5", true).advance(5_000), 0), 0, "after {blackouts}");
    }
}

#[test]
fn three_yeses_of_six_do_not_carry_in_a_regroup() {
    let mut call = call_of(6, 6);
    move_to_expel(&mut call, 0, 5);
    call.vote("1,2", true).vote("4", false).advance(1_000).split(&["0-2", "3-5"]).advance(4_000);
    regroup(&mut call, &[0, 1, 2]).advance(5_000).split(&["0-3", "4,5"]);
    call.within(5_000, |call| call.status(3).unwrap().regroup_offer.is_some());
    regroup(&mut call, &[3]).becomes_call_of("0-3", 3_000);
    assert_eq!(bars(call.advance(60_000), 0), 0);
    call.vote("3", true).within(2_000, |call| bars(call, 0) == 1);
}

#[test]
fn nor_when_only_part_of_a_merge_gets_through() {
    let mut call = call_of(8, 8);
    move_to_expel(&mut call, 0, 7);
    call.vote("1,2,4", true).advance(1_000).split(&["0-3", "4,5", "6,7"]).advance(4_000);
    regroup(&mut call, &[0, 1, 2, 3, 4, 5]).advance(40_000).split(&["0-5", "6,7"]);
    call.becomes_call_of("0-5", 20_000).advance(60_000);
    assert_eq!(bars(&mut call, 0), 0);
    call.vote("3", true).within(2_000, |call| bars(call, 0) == 1);
}

/// Peers 0 to 2 say yes and regroup. Peers 3 to 5 vote it down, and peer 3 follows the regroup.
#[test]
fn a_vote_that_was_lost_stays_lost_in_a_regroup() {
    for restarts in [false, true] {
        let mut call = call_of(7, 7);
        move_to_expel(&mut call, 0, 6);
        call.vote("1,2", true).advance(1_000).split(&["0-2", "3-6"]).advance(300);
        call.vote("3-5", false).advance(6_000).split(&["0-2", "3", "4-6"]);
        if restarts {
            call.restart("3", "intact");
        }
        regroup(call.advance(3_000), &[0, 1, 2]).split(&["0-3", "4-6"]);
        call.within(4_000, |call| call.status(3).unwrap().regroup_offer.is_some());
        regroup(&mut call, &[3]).becomes_call_of("0-3", 3_000).advance(5_000);
        assert!((0..4).all(|peer| polls(&mut call, peer).is_empty()), "it is open again");
        assert_eq!(bars(call.advance(60_000), 0), 0);
    }
}

#[test]
fn a_lost_question_can_be_put_again_in_the_same_view() {
    let mut call = call_of(5, 5);
    move_to_expel(call.fall_silent().advance(2_000), 0, 4);
    move_to_expel(call.vote("2,3", false).advance(310_000), 0, 4);
    call.advance(5_000).vote("1,2", true).within(2_000, |call| bars(call, 0) == 1);
}

/// Peer 3 sees peer 4 expelled, and then meets it in the channel's other call.
#[test]
fn no_device_says_yes_for_a_person_who_gave_no_answer() {
    let mut call = Incident::by_hand(6);
    call.issue_cards("0-5", &["MED"]).show_lan("0-5", 0).split(&["0-4", "5"]);
    call.join_channel("0-4", "MED", Opening::WithCompany).becomes_call_of("0-4", 5_000);
    move_to_expel(&mut call, 0, 4);
    call.vote("1,2", true).becomes_call_of("0-3", 3_000).command(3, Peer::leave).unwrap();
    call.advance(3_000).split(&["0-2", "3-5"]).join_channel("4,5", "MED", Opening::WithCompany);
    call.advance(8_000).join_channel("3", "MED", Opening::WithCompany);
    call.within(10_000, |call| !polls(call, 3).is_empty());
    assert_eq!(polls(call.advance(3_000), 3)[0].mine, None);
}
