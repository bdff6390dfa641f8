//! A few who regroup take a question along. They keep their answers, and undo no decision of the rest.

use muster_lab::sim::Incident;
use muster_node::Peer;

use super::merges::rank_last;
use super::polls;
use crate::{call_of, move_to_expel};

/// Peer 6 asks to expel peer 2, and regroups with the `few`. The `rest` vote that down, and have so many `blackouts`.
fn lost_behind_a_regroup(rest: &str, few: &[usize], blackouts: usize) -> Incident {
    let mut call = call_of(7, 7);
    call.advance(1_000).restart("0-6", "intact").advance(5_000);
    move_to_expel(&mut call, 6, 2);
    call.split(&[rest, &format!("{}-6", few[0])]).advance(6_000);
    few.iter().for_each(|peer| _ = call.advance(1_000).command(*peer, Peer::regroup).unwrap());
    call.vote("0,1,3", false).advance(2_000);
    assert_eq!(polls(&mut call, 0), []);
    (0..blackouts).for_each(|_| _ = call.restart(rest, "intact").advance(5_000));
    call
}

fn stays_lost(call: &mut Incident) {
    call.heal().becomes_call_of("0-6", 20_000).advance(20_000);
    assert!((0..7).all(|peer| polls(call, peer).is_empty()), "it is open again");
}

#[test]
fn a_lost_vote_is_not_reopened_by_its_asker_who_has_regrouped_alone() {
    (0..3).for_each(|blackouts| stays_lost(&mut lost_behind_a_regroup("0-5", &[6], blackouts)));
}

#[test]
fn nor_by_a_few_who_come_back_after_a_blackout() {
    let mut call = lost_behind_a_regroup("0-4", &[5, 6], 1);
    stays_lost(rank_last(&mut call, "5,6"));
}

#[test]
fn nor_by_a_merge_into_the_call_of_those_few() {
    stays_lost(&mut lost_behind_a_regroup("0-4", &[5, 6], 2));
}

/// Peers 5 and 6 are cut off from each other too. The asker regroups alone, or follows after the merge.
#[test]
fn nor_if_the_few_meet_each_other_only_later() {
    for regroups_alone in [true, false] {
        let mut call = call_of(7, 7);
        call.advance(1_000).restart("0-6", "intact").advance(5_000);
        move_to_expel(&mut call, 6, 2);
        call.split(&["0-4", "5", "6"]).advance(6_000).command(5, Peer::regroup).unwrap();
        rank_last(call.vote("0,1,3", false).advance(2_000), "0-4");
        if regroups_alone {
            call.command(6, Peer::regroup).unwrap();
            call.split(&["0-4", "5,6"]).becomes_call_of("5,6", 20_000).advance(10_000);
        } else {
            call.split(&["0-5", "6"]).becomes_call_of("0-5", 20_000).advance(15_000);
            call.heal().advance(5_000);
            _ = call.command(6, Peer::regroup);
        }
        stays_lost(&mut call);
    }
}

#[test]
fn the_yes_of_a_lone_regrouper_counts_whichever_call_gives_way() {
    for (ours, theirs) in [(0, 0), (0, 1), (0, 2), (2, 1)] {
        let mut call = call_of(5, 5);
        call.advance(1_000).restart("0-4", "intact").advance(5_000);
        move_to_expel(&mut call, 4, 2);
        call.vote("0", true).split(&["0-3", "4"]).advance(6_000).command(4, Peer::regroup).unwrap();
        (0..ours).for_each(|_| _ = call.advance(5_000).restart("4", "intact"));
        (0..theirs).for_each(|_| _ = call.restart("0-3", "intact").advance(8_000));
        call.advance(30_000).heal().becomes_call_of("0-4", 20_000).advance(5_000);
        assert_eq!(polls(&mut call, 1)[0].yes, 2, "after {ours} and {theirs} blackouts");
    }
}

#[test]
fn a_question_that_only_a_few_have_heard_comes_along() {
    for is_put_before in [false, true] {
        let mut call = call_of(5, 5);
        call.split(&["0-2", "3,4"]);
        if is_put_before {
            move_to_expel(&mut call, 3, 2);
        }
        call.advance(4_000);
        (3..5).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
        if !is_put_before {
            move_to_expel(call.restart("0-2", "intact").advance(5_000), 3, 2);
        }
        call.advance(20_000).heal().becomes_call_of("0-4", 20_000).advance(5_000);
        assert_eq!(polls(&mut call, 1).first().map(|it| it.yes), Some(1), "{is_put_before}");
    }
}

/// Of six, peer `asker` and the `yeses` would expel peer 5. Both halves of a split regroup, and then merge.
/// Blackouts beforehand decide nothing, but deal the calls other ids.
fn halves(asker: usize, yeses: &str, blackouts: usize) -> Incident {
    let mut call = call_of(6, 6);
    (0..blackouts).for_each(|_| _ = call.advance(1_000).restart("0-5", "intact").advance(5_000));
    move_to_expel(&mut call, asker, 5);
    call.vote(yeses, true).advance(1_000).split(&["0-2", "3-5"]).advance(4_000);
    (0..6).for_each(|peer| _ = call.advance(400).command(peer, Peer::regroup).unwrap());
    call.advance(20_000).heal().advance(30_000);
    call
}

#[test]
fn half_expel_nobody_while_a_merge_has_seated_only_some() {
    for (blackouts, (asker, yeses)) in (0..3).flat_map(|it| [(it, (0, "1,2")), (it, (0, "1,3"))]) {
        let mut call = halves(asker, yeses, blackouts);
        assert!(call.is_call_of("0-5"), "it is expelled");
        call.vote("4", true).becomes_call_of("0-4", 3_000);
    }
}

#[test]
fn a_vote_outlasts_the_regroup_of_both_halves() {
    for (asker, yeses) in [(0, "1"), (3, "4"), (0, "3"), (1, "2")] {
        let polls = polls(&mut halves(asker, yeses, 0), 2);
        assert_eq!(polls.first().map(|it| it.yes), Some(2), "of {asker} and {yeses}");
    }
}

#[test]
fn a_newcomer_does_not_make_the_yeses_of_a_few_count() {
    let mut call = call_of(5, 6);
    move_to_expel(&mut call, 3, 2);
    call.vote("4", true).advance(500).split(&["0-2", "3-5"]).advance(4_000);
    (3..5).for_each(|peer| _ = call.advance(400).command(peer, Peer::regroup).unwrap());
    let ticket = call.advance(1_000).invite(3);
    call.join("5", &ticket).becomes_call_of("3-5", 3_000).advance(20_000);
    assert_eq!(*call.status(3).unwrap().view.unwrap().barred, []);
}

#[test]
fn the_yeses_count_in_a_regroup_that_most_have_followed() {
    let mut call = call_of(6, 6);
    move_to_expel(&mut call, 0, 3);
    call.vote("1,2", true).advance(500).split(&["0-2", "3", "4", "5"]).advance(4_000);
    (0..3).for_each(|peer| _ = call.advance(400).command(peer, Peer::regroup).unwrap());
    call.split(&["0-2,4", "3", "5"]).advance(4_000).command(4, Peer::regroup).unwrap();
    let poll = &polls(call.advance(10_000), 4)[0];
    assert_eq!((poll.yes, poll.needed), (3, 4));
    assert_eq!(
        call.vote("4", true).advance(1_000).status(4).unwrap().view.unwrap().barred.len(),
        1
    );
}

/// Three of six would expel peer 5. The other half has expelled peer 6, who is off, so its scouts wait for an answer.
#[test]
fn half_expel_nobody_while_a_merge_waits_for_an_answer() {
    let mut call = call_of(7, 7);
    call.make("6", "kill").advance(4_000).restart("0-5", "intact").advance(5_000);
    move_to_expel(&mut call, 0, 5);
    call.vote("1,2", true).advance(1_000).split(&["0-2", "3-5"]).advance(4_000);
    (0..6).for_each(|peer| _ = call.advance(400).command(peer, Peer::regroup).unwrap());
    move_to_expel(call.advance(20_000), 3, 6);
    rank_last(call.vote("4,5", true).advance(1_000), "3-5").heal().advance(30_000);
    let subject = call.device(5);
    assert!(!call.status(0).unwrap().view.unwrap().barred.contains(&subject), "it is expelled");
}
