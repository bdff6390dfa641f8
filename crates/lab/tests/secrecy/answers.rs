//! Each person has one answer to a question, and a question has one end.

use muster_lab::sim::Incident;
use muster_node::{Event, Peer, Poll};

use crate::{call_of, gather, move_to_expel};

fn polls(call: &mut Incident, peer: usize) -> Vec<Poll> {
    call.status(peer).map_or_else(Vec::new, |status| status.polls)
}

#[test]
fn whoever_has_lost_its_answer_gets_it_back_before_its_person_is_asked() {
    for (admits, yes) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut call = Incident::by_hand(6);
        gather(&mut call, 5, admits);
        let ticket = call.advance(1_000).invite(0);
        match admits {
            true => _ = call.join("5", &ticket).advance(500).vote("0", true),
            false => move_to_expel(&mut call, 0, 4),
        }
        call.vote("1", yes).advance(500);
        if admits {
            call.restart("1", "intact");
        } else {
            call.command(1, Peer::leave).unwrap();
            call.advance(2_000).join("1", &ticket);
        }
        call.within(5_000, |call| !polls(call, 1).is_empty());
        assert_eq!(polls(&mut call, 1)[0].mine, Some(yes));
    }
}

/// Peer 3 alone hears the first answer, and is away when peer 1 gives the second.
#[test]
fn all_count_the_no_of_somebody_who_has_given_both_answers() {
    for first in [true, false] {
        let mut call = call_of(7, 7);
        let ticket = call.advance(1_000).invite(0);
        move_to_expel(&mut call, 0, 6);
        call.split(&["1,3", "0,2,4-6"]).vote("1", first).advance(100).make("1", "kill");
        call.make("3", "pause").heal().restart("1", "empty").join("1", &ticket);
        call.within(1_900, |call| !polls(call, 1).is_empty());
        call.vote("1", !first).make("3", "resume").advance(5_000);
        for peer in 0..6 {
            let poll = &polls(&mut call, peer)[0];
            assert_eq!((poll.yes, poll.no), (1, 1), "at peer {peer}");
        }
    }
}

#[test]
fn an_asker_who_missed_the_noes_is_told_and_asks_nobody_again() {
    let mut call = call_of(5, 5);
    move_to_expel(&mut call, 3, 4);
    call.split(&["3", "0-2,4"]).vote("0-2", false).advance(8_000).take_events();
    let events = call.heal().advance(8_000).take_events();
    assert!(
        events.iter().any(|it| matches!(it, (3, Event::Poll(Poll { outcome: Some(false), .. }))))
    );
    assert!((0..5).all(|peer| polls(&mut call, peer).is_empty()));
}

#[test]
fn a_restart_does_not_prolong_a_question() {
    let mut call = call_of(5, 5);
    move_to_expel(call.fall_silent(), 2, 4);
    call.vote("3", true).advance(60_000).restart("1", "intact").advance(235_000);
    assert_eq!(polls(&mut call, 1).len(), 1);
    assert_eq!(polls(call.advance(6_000), 1), []);
}

#[test]
fn whoever_has_slept_through_a_lapse_ends_no_later_question() {
    let mut call = call_of(5, 5);
    move_to_expel(call.fall_silent(), 2, 4);
    call.make("1", "pause").advance(620_000);
    move_to_expel(&mut call, 2, 4);
    assert_eq!(polls(call.make("1", "resume").advance(15_000), 2).len(), 1);
}

#[test]
fn a_minority_s_yeses_expel_nobody_by_a_regroup() {
    let mut call = call_of(7, 7);
    move_to_expel(&mut call, 1, 6);
    call.vote("2,3", true).vote("0", false).advance(2_000).split(&["0-2", "3-6"]).advance(6_000);
    for peer in 0..3 {
        call.advance(1_000).command(peer, Peer::regroup).unwrap();
    }
    call.becomes_call_of("0-2", 3_000).advance(4_000).heal().advance(20_000);
    assert!(call.is_call_of("0-6"));
    let poll = &polls(&mut call, 0)[0];
    assert_eq!((poll.yes, poll.mine), (3, Some(false)));
}

#[test]
fn a_vote_outlasts_a_closing_that_somebody_signs_on_a_spare() {
    let mut call = Incident::by_hand(5);
    gather(call.issue_cards("0-4", &[]), 5, false);
    let ticket = call.advance(1_000).invite(0);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).advance(2_000).make("0-4", "kill").restart("0-2,4", "intact");
    call.restart("3", "empty").join("3", &ticket).advance(25_000);
    assert!(call.is_call_of("0-4"));
    call.vote("2", true).within(3_000, |call| call.members(0) == [0, 1, 2, 3]);
}

#[test]
fn whoever_hung_up_in_one_branch_needs_a_ticket_in_the_one_that_goes_on() {
    for (leaver, rest) in [(2, "0,4-6"), (6, "0-5")] {
        let mut call = call_of(7, 7);
        let ticket = call.advance(1_000).invite(4);
        call.split(&["0-3", "4-6"]).advance(6_000);
        for peer in 4..7 {
            call.advance(1_000).command(peer, Peer::regroup).unwrap();
        }
        call.advance(2_000).command(leaver, Peer::leave).unwrap();
        call.advance(20_000);
        if leaver == 2 {
            call.make("1,3", "kill").advance(5_000).heal().advance(8_000);
            call.command(0, Peer::regroup).unwrap();
        }
        call.heal().becomes_call_of(rest, 20_000).advance(2_000);
        call.command(0, Peer::cancel_tickets).unwrap();
        call.advance(2_000).join(&leaver.to_string(), &ticket).advance(10_000);
        assert!(call.is_call_of(rest), "peer {leaver} is back");
    }
}
