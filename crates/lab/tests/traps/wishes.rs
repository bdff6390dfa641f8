//! What people have asked for or decided is not forgotten on the way.

use muster_lab::sim::Incident;
use muster_node::{Event, Peer};

use crate::{bars, call_by_hand, churn_views, move_to_expel};

#[test]
fn a_cancelled_ticket_stays_so_through_two_blackouts_and_a_merge() {
    let mut call = call_by_hand(5);
    let leaked = call.invite(3);
    call.split(&["0-2", "3,4"]).advance(3_000);
    for person in [3, 4] {
        call.advance(100).command(person, Peer::regroup).unwrap();
    }
    churn_views(call.becomes_call_of("3,4", 1_000), 3, 1);
    for _ in 0..2 {
        call.advance(1_000).make("3,4", "kill").restart("3,4", "intact");
        call.becomes_call_of("3,4", 5_000);
    }
    call.heal().becomes_call_of("0-4", 15_000).advance(5_000);
    assert!(!call.join("5", &leaked).advance(3_000).hears(5, 3));
}

#[test]
fn a_vote_to_expel_goes_on_after_a_recovery() {
    let mut call = call_by_hand(5);
    let before = call.branch_ids(0);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).advance(500).make("2-4", "kill").restart("2-4", "intact");
    call.within(10_000, |call| call.branch_ids(0) != before && call.is_call_of("0-4"));
    call.advance(2_000).vote("2", true).within(3_000, |call| bars(call, 0, 4));
}

#[test]
fn a_yes_that_only_its_giver_and_the_leader_have_forgotten_still_counts() {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 1, 4);
    for forgetful in ["1", "0"] {
        call.advance(500).make(forgetful, "kill").restart(forgetful, "intact");
        call.becomes_call_of("0-4", 5_000);
    }
    call.advance(2_000);
    let asked = |call: &mut Incident, peer| call.status(peer).unwrap().polls.len();
    assert_eq!([2, 3].map(|peer| asked(&mut call, peer)), [1, 1]);
    call.vote("2,3", true).within(5_000, |call| bars(call, 0, 4));
}

#[test]
fn a_full_disk_in_a_call_of_three_keeps_no_newcomer_out() {
    let mut call = call_by_hand(3);
    call.step("do = 'disk', who = '2', full = true");
    churn_views(&mut call, 0, 1);
    let ticket = call.advance(3_000).invite(0);
    assert!(!call.status(2).unwrap().writable);
    call.join("3", &ticket).within(2_000, |call| call.all_hear("0,1,3"));
}

#[test]
fn a_cancelled_ticket_stays_so_when_the_record_no_longer_reaches_back_to_it() {
    let mut call = call_by_hand(5);
    let leaked = call.invite(3);
    call.split(&["0-2", "3,4,6"]).advance(3_000);
    for person in [3, 4] {
        call.advance(100).command(person, Peer::regroup).unwrap();
    }
    churn_views(call.becomes_call_of("3,4", 1_000), 3, 1_200);
    call.advance(1_000).make("3,4", "kill").restart("3,4", "intact");
    call.becomes_call_of("3,4", 5_000);
    call.heal().becomes_call_of("0-4", 15_000).advance(5_000);
    assert!(!call.join("5", &leaked).advance(3_000).hears(5, 3));
}

#[test]
fn whoever_the_people_have_voted_out_hears_nothing_while_a_full_disk_holds_that_up() {
    let mut call = beside_a_full_disk();
    move_to_expel(&mut call, 0, 2);
    call.vote("1", true).advance(3_000);
    assert!(call.all_hear("0,1") && !call.hears(2, 0) && !call.hears(2, 1));
    call.step("do = 'disk', who = '1', full = false").within(3_000, |call| bars(call, 0, 2));
}

#[test]
fn a_ticket_outlives_any_number_of_regroups() {
    let mut call = call_by_hand(2);
    let mut ticket = call.invite(0);
    for _ in 0..10 {
        ticket = call.invite(0);
        call.split(&["0", "1"]).advance(3_000).command(0, Peer::regroup).unwrap();
        call.heal().within(5_000, |call| call.status(1).unwrap().regroup_offer.is_some());
        call.command(1, Peer::regroup).unwrap();
        call.becomes_call_of("0,1", 5_000).advance(20_000);
    }
    call.join("2", &ticket).becomes_call_of("0-2", 3_000);
}

#[test]
fn a_vote_to_expel_goes_on_though_all_who_have_answered_restart() {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).advance(500).make("0-4", "kill").restart("0-4", "intact");
    call.becomes_call_of("0-4", 10_000).advance(2_000);
    assert_eq!(call.status(2).unwrap().polls.len(), 1, "the question is lost");
    call.vote("2", true).within(3_000, |call| bars(call, 0, 4));
}

#[test]
fn a_vote_to_expel_that_has_failed_is_not_asked_again_after_a_restart() {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1,2", false).advance(500).make("0-4", "kill").restart("0-4", "intact");
    call.becomes_call_of("0-4", 10_000).advance(2_000);
    assert!((0..5).all(|peer| call.status(peer).unwrap().polls.is_empty()));
}

/// A call of three, in which peer 1 has found its disk full.
fn beside_a_full_disk() -> Incident {
    let mut call = call_by_hand(3);
    call.step("do = 'disk', who = '1', full = true");
    churn_views(&mut call, 0, 1);
    call.advance(3_000).take_events();
    call
}

#[test]
fn an_expulsion_with_its_majority_waits_for_a_full_disk_longer_than_a_question_lasts() {
    let mut call = beside_a_full_disk();
    move_to_expel(&mut call, 0, 2);
    call.vote("1", true).advance(305_000);
    assert!(call.all_hear("0,1") && !call.hears(2, 0) && !call.hears(2, 1));
    call.step("do = 'disk', who = '1', full = false").within(3_000, |call| bars(call, 0, 2));
}

fn is_told_why(call: &mut Incident, peer: usize) -> bool {
    call.take_events().iter().any(|it| it.0 == peer && matches!(it.1, Event::Refused(_)))
}

#[test]
fn whoever_asks_for_an_expulsion_that_a_full_disk_holds_up_is_told() {
    let mut call = beside_a_full_disk();
    move_to_expel(&mut call, 0, 2);
    call.vote("1", true).advance(5_000);
    assert!(is_told_why(&mut call, 0), "nobody says why");
    call.step("do = 'disk', who = '1', full = false").within(3_000, |call| bars(call, 0, 2));
    assert_eq!(call.advance(500).status(0).unwrap().refusal, None);
}

#[test]
fn whoever_hangs_up_and_is_held_up_by_a_full_disk_is_told() {
    let mut call = beside_a_full_disk();
    call.command(2, Peer::leave).unwrap();
    assert!(is_told_why(call.advance(5_000), 2), "nobody says why");
    call.step("do = 'disk', who = '1', full = false");
    call.within(3_000, |call| call.branch_ids(2).is_empty());
}

#[test]
fn whoever_was_voted_out_beside_a_full_disk_hears_nothing_after_both_voters_restart() {
    let mut call = beside_a_full_disk();
    move_to_expel(&mut call, 0, 2);
    call.vote("1", true).advance(3_000).make("0,1", "kill").restart("0,1", "intact");
    assert!(!call.advance(10_000).hears(2, 0), "the subject hears");
}

#[test]
fn a_vote_to_expel_that_failed_while_its_askers_were_off_does_not_come_back_with_them() {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).advance(500).make("0,1", "kill").advance(100).vote("2,3", false);
    call.advance(320_000).restart("0,1", "intact").becomes_call_of("0-4", 10_000).advance(3_000);
    assert!((0..5).all(|peer| call.status(peer).unwrap().polls.is_empty()));
}

/// Peer 0 leads, and so founds the recovery's successor if it may.
#[test]
fn a_recovery_bars_whoever_was_voted_out_beside_a_full_disk_whichever_of_the_three_leads() {
    for (asker, full, subject) in [(0, 1, 2), (1, 0, 2), (1, 2, 0)] {
        let mut call = call_by_hand(3);
        call.step(&format!("do = 'disk', who = '{full}', full = true"));
        churn_views(&mut call, asker, 1);
        move_to_expel(call.advance(3_000), asker, subject);
        let voters = format!("{asker},{full}");
        call.vote(&full.to_string(), true).advance(3_000);
        call.make(&voters, "kill").restart(&voters, "intact");
        for _ in 0..100 {
            call.advance(100);
            assert!(!call.hears(subject, asker) && !call.hears(subject, full), "{subject} hears");
        }
        assert!(bars(&mut call, asker, subject) && call.all_hear(&voters), "{subject} stays");
    }
}

#[test]
fn whoever_was_voted_out_hears_no_voter_that_restarts_with_a_full_disk() {
    let mut call = call_by_hand(5);
    churn_views(call.step("do = 'disk', who = '1,2', full = true"), 0, 1);
    move_to_expel(call.advance(3_000), 0, 4);
    call.vote("1,2", true).advance(3_000).make("1", "kill").restart("1", "intact");
    assert!(call.advance(5_000).all_hear("0-3"));
    assert!((0..4).all(|speaker| !call.hears(4, speaker)));
}

#[test]
fn whoever_was_voted_out_stays_shut_out_when_the_voter_with_the_full_disk_hangs_up() {
    for after_ms in [0, 3_000] {
        let mut call = beside_a_full_disk();
        move_to_expel(&mut call, 0, 2);
        call.vote("1", true).advance(after_ms).command(1, Peer::leave).unwrap();
        assert_eq!(call.advance(5_000).members(0), [0, 2]);
        assert!(!call.hears(2, 0), "the subject hears");
        // A call of two expels nobody. The next who comes is asked.
        let ticket = call.invite(0);
        assert!(!call.join("3", &ticket).advance(3_000).hears(2, 0));
        call.vote("3", true).becomes_call_of("0,3", 3_000);
        assert!(bars(&mut call, 0, 2));
    }
}

#[test]
fn a_newcomer_does_not_undo_an_expulsion_that_a_full_disk_holds_up_unless_it_says_no() {
    for yes in [true, false] {
        let mut call = beside_a_full_disk();
        move_to_expel(&mut call, 0, 2);
        let ticket = call.vote("1", true).advance(3_000).invite(0);
        assert!(call.join("3", &ticket).advance(3_000).all_hear("0,1,3"));
        assert!(!call.hears(2, 0) && !call.hears(2, 1), "the subject hears");
        call.vote("3", yes).step("do = 'disk', who = '1', full = false");
        call.becomes_call_of(if yes { "0,1,3" } else { "0-3" }, 5_000);
    }
}

#[test]
fn a_vote_to_expel_goes_on_while_everybody_restarts_in_turn() {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true);
    for forgetful in ["1", "0", "2", "3", "4"] {
        call.advance(2_000).make(forgetful, "kill").restart(forgetful, "intact");
        call.becomes_call_of("0-4", 5_000);
    }
    call.advance(2_000).vote("2", true).within(3_000, |call| bars(call, 0, 4));
}

#[test]
fn a_no_outlasts_a_blackout_as_a_yes_does() {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).vote("2", false).advance(500);
    for _ in 0..2 {
        call.make("0-4", "kill").restart("0-4", "intact").becomes_call_of("0-4", 10_000);
        let polls = call.advance(2_000).status(3).unwrap().polls;
        assert_eq!(Vec::from_iter(polls.iter().map(|it| (it.yes, it.no))), [(2, 1)]);
    }
}

/// Two of a call of five say yes and lose power. The vote is lost, by noes or by lapse, in a call that
/// goes on or is frozen. Then they return, and the other two hang up, which would make them a majority.
#[test]
fn the_yeses_of_a_lost_vote_expel_nobody_however_their_givers_come_back() {
    for (off, noes, off_ms, then_off) in [
        ("0,1", "2,3", 1_000, None),
        ("0,1", "2,3", 320_000, None),
        ("0,1", "2,3", 320_000, Some("2-4")),
        ("0,1", "", 620_000, None),
        ("0,1,4", "2,3", 1_000, None),
        ("0,1,4", "2,3", 1_000, Some("2,3")),
        ("0,1,4", "2,3", 320_000, None),
        ("0,1,4", "", 320_000, Some("2,3")),
        ("0,1,3,4", "", 620_000, None),
    ] {
        let mut call = call_by_hand(5);
        move_to_expel(&mut call, 0, 4);
        call.vote("1", true).advance(500).fall_silent().make(off, "kill").advance(100);
        if !noes.is_empty() {
            call.vote(noes, false);
        }
        call.advance(off_ms);
        then_off.inspect(|rest| _ = call.make(rest, "kill").restart(rest, "intact"));
        call.restart(off, "intact").within(10_000, |call| call.members(0).len() == 5);
        call.advance(3_000);
        let story = format!("{off} off for {off_ms} ms, noes from {noes:?}, then {then_off:?}");
        assert!((0..5).all(|peer| call.status(peer).unwrap().polls.is_empty()), "{story}");
        for peer in [2, 3] {
            call.command(peer, Peer::leave).unwrap();
        }
        assert_eq!(call.advance(20_000).members(0), [0, 1, 4], "{story}");
    }
}

#[test]
fn a_newcomer_is_not_asked_about_an_expulsion_that_has_just_failed() {
    let mut call = call_by_hand(3);
    move_to_expel(&mut call, 0, 2);
    call.command(1, Peer::leave).unwrap();
    let ticket = call.becomes_call_of("0,2", 1_000).invite(0);
    call.join("3", &ticket).advance(3_000);
    assert!(call.is_call_of("0,2,3") && call.status(3).unwrap().polls.is_empty());
}

#[test]
fn a_vote_to_expel_waits_for_a_voter_who_is_out_of_range_for_a_moment() {
    let mut call = call_by_hand(3);
    move_to_expel(&mut call, 0, 2);
    call.split(&["0,2", "1"]).becomes_call_of("0,2", 5_000).heal().becomes_call_of("0-2", 5_000);
    call.vote("1", true).within(1_000, |call| bars(call, 0, 2));
}

#[test]
fn whoever_was_voted_out_of_a_frozen_call_gains_nothing_by_regrouping_first() {
    let mut call = call_by_hand(6);
    move_to_expel(&mut call, 0, 5);
    call.vote("2,3", true).advance(300).split(&["0,1,5", "2-4"]).advance(3_000);
    call.vote("1", true).advance(2_000);
    for person in [5, 0, 1] {
        call.command(person, Peer::regroup).unwrap();
        for _ in 0..20 {
            assert!(!call.advance(100).hears(5, 0) && !call.hears(5, 1), "the subject hears");
        }
    }
    assert!(bars(call.becomes_call_of("0,1", 3_000), 0, 5));
}

#[test]
fn a_cancelled_ticket_stays_so_through_a_merge_after_all_who_saw_the_cancel_have_gone() {
    let mut call = call_by_hand(5);
    let leaked = call.invite(4);
    call.split(&["0-2", "3,4,6,7"]).advance(3_000).command(4, Peer::regroup).unwrap();
    churn_views(call.advance(500), 4, 1);
    call.command(3, Peer::regroup).unwrap();
    // Each hands on to the next, of whom only the first was ever in the original.
    for (goes, stays, comes) in [(4, 3, "6"), (3, 6, "7")] {
        call.advance(2_000).command(goes, Peer::leave).unwrap();
        let ticket = call.advance(2_000).invite(stays);
        call.join(comes, &ticket);
    }
    let ticket = call.advance(2_000).invite(0);
    call.heal().join("6", &ticket).becomes_call_of("0-2,6,7", 15_000).advance(5_000);
    assert!(!call.join("5", &leaked).advance(3_000).hears(5, 6));
}

/// Whoever restarts forgets that a question was lost, so the next may have the same id.
#[test]
fn the_yeses_of_a_lost_vote_do_not_count_in_a_later_one_that_a_blackout_cuts_short() {
    for askers_are_back in [false, true] {
        let mut call = call_by_hand(5);
        move_to_expel(&mut call, 0, 4);
        call.vote("1", true).advance(500).make("0,1", "kill").vote("2,3", false).advance(6_000);
        assert_eq!(call.status(2).unwrap().polls, [], "the first vote is not lost");
        for forgetful in ["2", "3", "4"] {
            call.restart(forgetful, "intact").advance(100).becomes_call_of("2-4", 5_000);
        }
        if askers_are_back {
            call.restart("0,1", "intact").becomes_call_of("0-4", 5_000);
        }
        move_to_expel(call.advance(500), 2, 4);
        call.advance(500).make("0-4", "kill").restart("0-4", "intact").advance(20_000);
        assert!(call.is_call_of("0-4"), "peer 4 is out");
        assert_eq!(Vec::from_iter(call.status(3).unwrap().polls.iter().map(|it| it.yes)), [1]);
    }
}

#[test]
fn a_no_that_was_outvoted_does_not_undo_a_held_up_expulsion_when_a_voter_hangs_up() {
    let mut call = call_by_hand(5);
    churn_views(call.step("do = 'disk', who = '2,3', full = true"), 0, 1);
    move_to_expel(call.advance(3_000), 0, 4);
    call.vote("3", false).vote("1,2", true).advance(3_000).command(2, Peer::leave).unwrap();
    assert_eq!(call.advance(20_000).members(0), [0, 1, 3, 4]);
    assert!(call.all_hear("0,1,3") && [0, 1, 3].iter().all(|it| !call.hears(4, *it)));
}

#[test]
fn a_voter_that_was_off_does_not_carry_out_an_expulsion_that_the_people_have_undone() {
    let mut call = beside_a_full_disk();
    move_to_expel(&mut call, 0, 2);
    call.vote("1", true).advance(3_000).make("0", "kill");
    call.step("do = 'disk', who = '1', full = false").advance(6_000);
    let ticket = call.invite(1);
    call.join("3", &ticket).advance(4_000).vote("3", false).advance(2_000);
    call.command(3, Peer::leave).unwrap();
    call.advance(305_000).restart("0", "intact").advance(8_000);
    assert_eq!(call.members(1), [0, 1, 2]);
}

#[test]
fn the_last_no_of_a_lost_vote_opens_no_question_for_a_newcomer() {
    let mut call = call_by_hand(3);
    move_to_expel(&mut call, 0, 2);
    let ticket = call.vote("1", false).invite(0);
    call.join("3,4", &ticket).advance(4_000);
    assert!(call.is_call_of("0-4") && call.status(3).unwrap().polls.is_empty());
}

#[test]
fn of_two_who_vote_each_other_out_beside_a_full_disk_the_one_who_stays_hears_again() {
    let mut call = beside_a_full_disk();
    for (asker, subject) in [(0, 2), (2, 0)] {
        move_to_expel(&mut call, asker, subject);
    }
    for poll in call.status(1).unwrap().polls {
        call.command(1, |peer, now, id| peer.vote(now, id, poll.id, true)).unwrap();
    }
    call.advance(3_000).step("do = 'disk', who = '1', full = false").advance(5_000);
    let stays = if bars(&mut call, 1, 2) { "0,1" } else { "1,2" };
    assert!(call.is_call_of(stays));
}

#[test]
fn a_yes_given_out_of_range_does_not_carry_a_vote_that_was_lost_meanwhile() {
    for away_ms in [3_000, 320_000] {
        let mut call = crate::lost_votes::just_too_late();
        call.advance(away_ms).heal();
        assert!(call.advance(10_000).is_call_of("0-4"), "after {away_ms} ms");
        assert!(call.advance(310_000).is_call_of("0-4"), "it is expelled after {away_ms} ms");
    }
}

#[test]
fn a_later_entrant_of_the_original_does_not_follow_a_regroup_to_a_cancelled_ticket() {
    let mut call = call_by_hand(3);
    let leaked = call.invite(0);
    call.split(&["0,1,3", "2"]).advance(4_000).command(2, Peer::regroup).unwrap();
    call.command(1, Peer::leave).unwrap();
    churn_views(call.advance(2_000), 0, 1);
    let ticket = call.advance(500).invite(0);
    call.join("1", &ticket).advance(3_000).make("0", "kill").advance(4_000).heal();
    call.within(10_000, |call| call.status(1).unwrap().regroup_offer.is_some());
    call.command(1, Peer::regroup).unwrap();
    call.becomes_call_of("1,2", 5_000).advance(5_000);
    assert!(!call.join("3", &leaked).advance(3_000).hears(3, 1));
}
