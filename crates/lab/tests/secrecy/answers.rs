//! Each person has one answer to a question, and a question has one end.

mod electorates;
mod leavers;
mod merges;
mod outages;
mod regroups;
mod restarts;
mod witnesses;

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
fn a_vote_outlasts_a_recovery_that_somebody_signs_on_a_spare() {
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

#[test]
fn one_no_ends_no_vote_while_somebody_who_was_asked_is_away() {
    for admits in [false, true] {
        let mut call = Incident::by_hand(5);
        let (members, late) = if admits { (3, "2") } else { (5, "2,3") };
        gather(&mut call, members, admits);
        let ticket = call.advance(1_000).invite(1);
        match admits {
            true => _ = call.join("3", &ticket).advance(500).vote("0", true),
            false => move_to_expel(&mut call, 0, 4),
        }
        call.vote("1", false).advance(500).split(&["0", "1-4"]).advance(4_000);
        assert!(!call.members(1).contains(&0));
        call.heal().advance(4_000).vote(late, true).becomes_call_of("0-3", 3_000);
    }
}

#[test]
fn an_asker_who_has_restarted_asks_the_people_anew() {
    let mut call = call_of(5, 5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1,2", false).advance(500).restart("0", "intact").advance(1_000);
    move_to_expel(&mut call, 0, 4);
    call.advance(8_000).vote("1,3", true).becomes_call_of("0-3", 3_000);
}

/// Peers 0 and 1 say yes to expelling peer 4, and are out of reach when peers 2 and 3 say no.
fn lost_behind_the_yeses() -> Incident {
    let mut call = call_of(5, 5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).advance(1_000).split(&["0,1", "2-4"]).vote("2,3", false).advance(8_000);
    assert_eq!(polls(&mut call, 2), []);
    call
}

fn hang_up_the_noes(call: &mut Incident) -> &mut Incident {
    for peer in [2, 3] {
        call.command(peer, Peer::leave).unwrap();
        call.advance(1_000);
    }
    call
}

#[test]
fn the_yeses_of_a_vote_that_was_lost_in_their_absence_expel_nobody() {
    let mut call = lost_behind_the_yeses();
    assert!(hang_up_the_noes(&mut call).heal().advance(15_000).is_call_of("0,1,4"));
    assert_eq!(polls(&mut call, 0), []);
}

#[test]
fn nor_if_all_who_saw_it_lost_have_restarted() {
    let mut call = lost_behind_the_yeses();
    ["2", "3", "4"].iter().for_each(|peer| _ = call.restart(peer, "intact").advance(2_000));
    hang_up_the_noes(call.heal().advance(8_000)).advance(8_000);
    assert!(call.members(0).contains(&4), "it is expelled");
}

#[test]
fn a_confirmed_no_goes_before_a_forgotten_yes() {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(0);
    move_to_expel(&mut call, 0, 6);
    call.split(&["1,3", "0,2,4-6"]).vote("1", true).advance(100).make("1", "kill");
    call.make("3", "pause").heal().restart("1", "empty").join("1", &ticket);
    call.within(1_900, |call| !polls(call, 1).is_empty());
    call.split(&["1", "0,2-6"]).vote("1", false).make("3", "resume").advance(100);
    call.vote("2,3", true).advance(10_000);
    assert!(call.members(0).contains(&6), "it is expelled");
}

#[test]
fn a_vote_outlasts_a_blackout_before_one_member_has_heard_of_it() {
    let mut call = call_of(5, 5);
    move_to_expel(call.make("3", "pause"), 0, 4);
    call.vote("1", true).advance(300).make("0-4", "kill").restart("0-4", "intact");
    call.advance(500).becomes_call_of("0-4", 5_000).advance(15_000);
    assert!(!polls(&mut call, 0).is_empty(), "it has vanished");
}

#[test]
fn a_hang_up_holds_in_a_relative_though_its_only_witness_restarts_on_the_way() {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(4);
    call.split(&["0-3", "4-6"]).advance(6_000);
    for peer in 4..7 {
        call.advance(1_000).command(peer, Peer::regroup).unwrap();
    }
    call.advance(2_000).command(2, Peer::leave).unwrap();
    call.advance(20_000).make("1,3", "kill").advance(5_000).heal().advance(8_000);
    call.command(0, Peer::regroup).unwrap();
    call.within(5_000, |it| it.members(4) == [0, 4, 5, 6]);
    call.advance(5).split(&["0", "4-6"]).advance(200).restart("0", "intact");
    call.heal().becomes_call_of("0,4-6", 20_000).advance(2_000);
    call.command(0, Peer::cancel_tickets).unwrap();
    assert!(
        call.advance(2_000).join("2", &ticket).advance(10_000).is_call_of("0,4-6"),
        "it is back"
    );
}

#[test]
fn whoever_was_expelled_before_a_blackout_is_told_on_its_return() {
    let mut call = call_of(5, 5);
    move_to_expel(call.split(&["0-3", "4"]).becomes_call_of("0-3", 5_000), 0, 4);
    call.vote("1,2", true).advance(2_000).restart("0-3", "intact").advance(500);
    call.becomes_call_of("0-3", 5_000).advance(5_000).heal().advance(30_000);
    assert!(call.branch_ids(4).is_empty(), "it is not told");
}

/// A full disk holds the expulsion up, and a newcomer's no would undo it.
#[test]
fn whoever_is_voted_out_invites_nobody_whoever_leads() {
    for (asker, subject) in [(0, 2), (2, 0)] {
        let mut call = call_of(3, 4);
        let ticket = call.advance(1_000).invite(subject);
        call.step("do = 'disk', who = 1, full = true").restart("1", "intact").advance(4_000);
        move_to_expel(&mut call, asker, subject);
        call.vote("1", true).advance(4_000).join("3", &ticket).advance(5_000);
        assert_eq!(call.members(asker), [0, 1, 2]);
        assert!(call.command(subject, |peer, now, id| peer.invite(now, id)).is_err());
    }
}

#[test]
fn nor_do_yeses_that_were_away_if_the_rest_have_had_a_blackout() {
    let mut call = lost_behind_the_yeses();
    call.restart("2-4", "intact").advance(5_000).heal().becomes_call_of("0-4", 15_000);
    assert!(hang_up_the_noes(call.advance(3_000)).advance(8_000).is_call_of("0,1,4"));
}

#[test]
fn a_lost_vote_is_not_shown_beside_the_next_to_a_voter_who_has_restarted() {
    let mut call = call_of(5, 5);
    move_to_expel(&mut call, 0, 4);
    call.vote("2,3", false).advance(10_000);
    ["0", "1"].iter().for_each(|peer| _ = call.restart(peer, "intact").advance(2_000));
    move_to_expel(&mut call, 0, 4);
    call.vote("1,2", true).becomes_call_of("0-3", 3_000);
}

#[test]
fn whoever_has_not_answered_and_missed_the_noes_is_told() {
    let mut call = call_of(7, 7);
    move_to_expel(&mut call, 0, 6);
    call.split(&["1", "0,2-6"]).advance(4_000).vote("2-5", false).advance(20_000);
    assert_eq!(polls(call.heal().advance(8_000), 1), []);
}

#[test]
fn an_outage_of_the_noes_expels_nobody() {
    let mut call = call_of(7, 7);
    move_to_expel(&mut call, 0, 6);
    call.vote("1,2", true).vote("3,4", false).advance(500).split(&["3,4", "0-2,5,6"]);
    assert!(call.advance(6_000).heal().advance(4_000).is_call_of("0-6"));
    call.vote("5", true).becomes_call_of("0-5", 3_000);
}

#[test]
fn nor_does_that_of_the_undecided_spare_anybody() {
    for no_after_ms in [0, 4_000] {
        let mut call = call_of(5, 5);
        move_to_expel(&mut call, 0, 4);
        call.vote("1", true).advance(500).make("3", "kill");
        call.advance(no_after_ms).vote("2", false).advance(20_000);
        assert!(
            !polls(call.restart("3", "intact").advance(4_000), 3).is_empty(),
            "the vote is over"
        );
        call.vote("3", true).becomes_call_of("0-3", 3_000);
    }
}

#[test]
fn whoever_recalls_a_vote_that_a_blackout_has_ended_is_told() {
    let mut call = call_of(5, 5);
    move_to_expel(call.make("2,3", "pause"), 0, 4);
    let events = call.make("0-4", "kill").restart("0-4", "intact").advance(20_000).take_events();
    assert!(
        events.iter().any(|it| matches!(it, (0, Event::Poll(Poll { outcome: Some(false), .. }))))
    );
}

/// Blackouts put the regroup of peer 4 first, and it has admitted peer 5.
#[test]
fn one_person_admits_nobody_by_ranking_first_in_a_merge_and_the_newcomer_is_told() {
    let mut call = Incident::by_hand(6);
    gather(&mut call, 5, true);
    call.advance(1_000).restart("0-4", "intact").advance(5_000);
    call.split(&["0-3", "4,5"]).advance(6_000).command(4, Peer::regroup).unwrap();
    let ticket = call.advance(1_000).invite(4);
    call.join("5", &ticket).advance(1_000).vote("4", true).becomes_call_of("4,5", 2_000);
    (0..2).for_each(|_| _ = call.restart("0-3", "intact").advance(5_000));
    let stranger = call.heal().device(5);
    for voter in (0..4).cycle().take(160) {
        for poll in polls(call.advance(250), voter).iter().filter(|it| it.mine.is_none()) {
            _ = call.command(voter, |peer, now, id| {
                peer.vote(now, id, poll.id, poll.subject != stranger)
            });
        }
    }
    assert_eq!((call.last_played_if_any(5, 0), call.members(0)), (None, vec![0, 1, 2, 3, 4]));
    let denied = muster_node::Refusal::Denied;
    assert!(
        call.take_events()
            .iter()
            .any(|it| matches!(it, (5, Event::Refused(why)) if *why == denied))
    );
}

#[test]
fn a_ticket_that_is_used_after_its_cancel_gets_nobody_in_by_a_merge() {
    for (is_cancelled, is_old) in [(true, true), (false, true), (true, false)] {
        let mut call = call_of(5, 6);
        let old = call.advance(1_000).invite(3);
        call.split(&["0-2", "3-5"]).advance(5_000);
        if is_cancelled {
            call.command(0, Peer::cancel_tickets).unwrap();
        }
        (3..5).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
        let new = call.advance(1_000).invite(3);
        call.join("5", if is_old { &old } else { &new })
            .within(5_000, |it| it.members(3) == [3, 4, 5]);
        let members = call.heal().advance(20_000).members(0);
        assert_eq!(members.len(), if is_cancelled && is_old { 5 } else { 6 });
    }
}

#[test]
fn whoever_has_expelled_an_absentee_alone_is_heard_while_the_rest_are_asked() {
    let mut call = call_of(5, 5);
    call.make("4", "kill").split(&["0-2", "3"]).advance(5_000).command(3, Peer::regroup).unwrap();
    move_to_expel(call.advance(1_000), 3, 4);
    assert_eq!(polls(call.heal().becomes_call_of("0-3", 10_000).advance(1_000), 0).len(), 1);
}

#[test]
fn a_restart_keeps_the_callsigns_of_those_who_are_away() {
    let mut call = Incident::by_hand(4);
    gather(call.issue_cards("0-3", &[]), 4, false);
    let away = call.advance(2_000).device(3);
    call.make("3", "kill").advance(4_000).restart("0", "intact").advance(2_000);
    assert!(call.command(0, |peer, _, id| peer.callsign(id, &away).is_some()));
}

/// All five have looked into peer 6's call, and so have its bar by hearsay.
#[test]
fn one_persons_yes_does_not_answer_for_all_who_have_been_shown_the_bar() {
    let mut call = call_of(7, 7);
    call.advance(1_000).restart("0-6", "intact").advance(5_000);
    call.split(&["0-5", "6"]).advance(6_000).command(6, Peer::regroup).unwrap();
    move_to_expel(call.advance(1_000), 6, 5);
    (0..2).for_each(|_| _ = call.restart("0-5", "intact").advance(5_000));
    assert_eq!(call.heal().advance(30_000).members(0).len(), 7);
}
