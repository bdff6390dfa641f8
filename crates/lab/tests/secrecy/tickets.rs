//! Whom a merge takes along, and who hears whom afterwards, of those who came on a ticket that one side has cancelled.
//!
//! No device can tell whether a cancel came before a join in another branch. So the order makes no difference, and a person is asked.

use muster_lab::record::next_sequence;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Incident, Options, Sim};
use muster_node::{Frame, Peer, Sabotage, Ticket};

use crate::seeds::for_seeds;
use crate::{call_of, gather};

/// Peers 3 and 4 have regrouped behind a split, where peers 5 and 6 are too. The ticket is from before that.
fn regrouped() -> (Incident, Ticket) {
    let mut call = call_of(5, 7);
    let ticket = call.advance(1_000).invite(3);
    call.split(&["0-2", "3-6"]).advance(5_000);
    (3..5).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
    call.advance(1_000);
    (call, ticket)
}

fn enter<'a>(call: &'a mut Incident, ticket: &Ticket) -> &'a mut Incident {
    call.join("5", ticket).within(5_000, |it| it.members(3).contains(&5));
    call.advance(1_000)
}

fn cancel(call: &mut Incident, peer: usize) -> &mut Incident {
    call.command(peer, Peer::cancel_tickets).unwrap();
    call.advance(300)
}

fn merged(call: &mut Incident) -> usize {
    call.heal().advance(20_000).members(0).len()
}

/// The merge leaves the `newcomers` behind and asks peer 3 about them. Its word is enough for all.
#[track_caller]
fn need_a_tap(call: &mut Incident, newcomers: &[usize], all: &str) {
    let members = merged(call);
    assert_eq!((call.asked_about(3), call.asked_about(0)), (newcomers.to_vec(), Vec::new()));
    for newcomer in newcomers {
        assert!(
            !call.members(0).contains(newcomer) && call.last_played_if_any(*newcomer, 0).is_none()
        );
    }
    newcomers.iter().for_each(|it| _ = call.let_in(3, *it));
    assert_eq!(call.becomes_call_of(all, 5_000).members(0).len(), members + newcomers.len());
    assert!(call.asked_about(3).is_empty());
}

#[test]
fn a_cancel_spares_whoever_its_own_side_had_seated_and_the_rest_need_one_tap() {
    let (mut call, ticket) = regrouped();
    cancel(enter(&mut call, &ticket), 3).heal().becomes_call_of("0-5", 20_000);
    let (mut call, ticket) = regrouped();
    need_a_tap(cancel(enter(&mut call, &ticket), 0), &[5], "0-5");
}

#[test]
fn a_recovery_does_not_make_good_a_ticket_that_was_used_after_its_cancel() {
    let (mut call, ticket) = regrouped();
    enter(cancel(&mut call, 0), &ticket).restart("3-5", "intact").advance(5_000);
    assert_eq!(merged(&mut call), 5);
}

#[test]
fn nor_does_another_regroup() {
    let (mut call, ticket) = regrouped();
    enter(cancel(&mut call, 0), &ticket).split(&["0-2", "3", "4", "5"]).advance(5_000);
    call.make("4", "kill").command(3, Peer::regroup).unwrap();
    call.split(&["0-2", "3-5"]).advance(5_000).command(5, Peer::regroup).unwrap();
    assert_eq!(call.advance(3_000).members(3), [3, 5]);
    assert_eq!(merged(&mut call), 4);
}

#[test]
fn a_ticket_that_nobody_has_cancelled_is_good_through_a_recovery() {
    let (mut call, _) = regrouped();
    // They now hold the secret of no ticket that the others have open.
    let ticket = call.restart("3,4", "intact").advance(5_000).invite(3);
    enter(call.restart("4", "intact").advance(5_000), &ticket);
    assert_eq!(merged(&mut call), 6);
}

/// Peer 5 enters, and peer 0 cancels that ticket, in this order or the other.
fn enter_and_cancel(is_cancelled_first: bool) -> Incident {
    let (mut call, ticket) = regrouped();
    match is_cancelled_first {
        true => enter(cancel(&mut call, 0), &ticket),
        false => cancel(enter(&mut call, &ticket), 0),
    };
    call
}

#[test]
fn a_restart_of_the_newcomer_changes_nothing() {
    for is_cancelled_first in [false, true] {
        let mut call = enter_and_cancel(is_cancelled_first);
        need_a_tap(call.advance(1_000).restart("5", "intact").advance(3_000), &[5], "0-5");
    }
}

#[test]
fn whoever_hangs_up_and_uses_the_ticket_again_after_its_cancel_is_left_out() {
    let (mut call, ticket) = regrouped();
    enter(&mut call, &ticket).command(5, Peer::leave).unwrap();
    assert_eq!(merged(enter(cancel(call.advance(5_000), 0), &ticket)), 5);
}

/// The branch that they have left is still held, and still lists the leaver.
#[test]
fn a_cancel_spares_nobody_who_has_hung_up_just_after_a_regroup() {
    let mut call = call_of(7, 7);
    let ticket = call.advance(1_000).invite(0);
    call.split(&["0-3", "4-6"]).advance(5_000);
    (4..7).for_each(|peer| _ = call.advance(400).command(peer, Peer::regroup).unwrap());
    call.becomes_call_of("4-6", 2_000).command(5, Peer::leave).unwrap();
    cancel(call.advance(1_000), 6).advance(20_000).split(&["0-3,5", "4,6"]);
    call.join("5", &ticket).becomes_call_of("0-3,5", 5_000);
    let heard = call.last_played_if_any(5, 6);
    assert_eq!((merged(&mut call), call.last_played_if_any(5, 6)), (7, heard));
}

#[test]
fn nor_does_a_restart_of_all_in_its_call() {
    let mut call = enter_and_cancel(false);
    need_a_tap(call.advance(1_000).restart("3-5", "intact").advance(5_000), &[5], "0-5");
}

#[test]
fn a_tap_outlasts_restarts_and_not_a_cancel_before_its_guest_has_come() {
    let mut call = enter_and_cancel(false);
    need_a_tap(&mut call, &[5], "0-5");
    call.restart("0-5", "intact").advance(500).becomes_call_of("0-5", 10_000);
    let mut call = enter_and_cancel(false);
    merged(&mut call);
    cancel(call.split(&["0-4", "5"]).let_in(3, 5).advance(1_000), 0);
    assert_eq!(merged(&mut call), 5);
}

/// Peer 5 has come into the regrouped call on its ticket, and invites peer 6.
#[test]
fn a_newcomers_own_guest_fares_as_the_newcomer_does() {
    for is_cancelled_first in [false, true] {
        let mut call = enter_and_cancel(is_cancelled_first);
        let ticket = call.advance(1_000).invite(5);
        call.join("6", &ticket).becomes_call_of("3-6", 3_000).advance(1_000);
        need_a_tap(&mut call, &[5, 6], "0-6");
    }
}

#[test]
fn a_merge_leaves_out_whom_the_expelled_has_invited_on_the_other_side_and_nobody_else() {
    for (host, is_expelled_first, restarts, members) in
        [(4, true, false, 4), (4, true, true, 4), (4, false, false, 4), (3, true, false, 5)]
    {
        let (mut call, _) = regrouped();
        let (ticket, subject) = (call.invite(host), call.device(4));
        if !is_expelled_first {
            enter(&mut call, &ticket);
        }
        for voter in 0..3 {
            call.command(voter, |peer, now, id| peer.expel(now, id, subject)).unwrap();
        }
        if is_expelled_first {
            enter(call.advance(1_000), &ticket);
        }
        if restarts {
            call.restart("5", "intact");
        }
        assert_eq!(merged(call.advance(3_000)), members, "{host} {is_expelled_first} {restarts}");
        assert_eq!(call.last_played_if_any(5, 0).is_some(), host == 3);
    }
}

/// Peer 0 cancels in a regroup of its own, and again in the original as it goes back there.
#[test]
fn a_cancel_that_a_merge_repeats_holds_for_those_who_saw_the_first() {
    for is_cancelled_first in [false, true] {
        let mut call = call_of(5, 6);
        let ticket = call.advance(1_000).invite(3);
        call.split(&["0", "1,2,4", "3,5"]).advance(5_000);
        [0, 3].into_iter().for_each(|peer| _ = call.command(peer, Peer::regroup).unwrap());
        call.advance(1_000);
        match is_cancelled_first {
            true => enter(cancel(&mut call, 0), &ticket),
            false => cancel(enter(&mut call, &ticket), 0),
        };
        call.split(&["0-2,4", "3,5"]).becomes_call_of("0-2,4", 20_000).advance(3_000);
        assert_eq!(merged(&mut call), 6);
        assert!(call.hears(5, 1) && call.last_played_if_any(5, 0).is_none());
        assert_eq!([0, 1].map(|it| call.asked_about(it)), [vec![5], Vec::new()]);
        call.let_in(1, 5).becomes_call_of("0-5", 1_000);
    }
}

/// Peer 5 has a seat, and peer 0 keeps its sound from it.
fn beside_a_doubted_guest() -> Incident {
    let mut call = call_of(5, 6);
    let ticket = call.advance(1_000).invite(3);
    call.split(&["0", "1,2,4", "3,5"]).advance(5_000);
    [0, 3].into_iter().for_each(|peer| _ = call.command(peer, Peer::regroup).unwrap());
    cancel(enter(call.advance(1_000), &ticket), 0);
    call.split(&["0-2,4", "3,5"]).becomes_call_of("0-2,4", 20_000).advance(3_000);
    assert_eq!((merged(&mut call), call.asked_about(0)), (6, vec![5]));
    assert!(!call.hears(5, 0));
    call
}

#[test]
fn sound_that_waited_in_a_pipe_during_a_doubt_does_not_reach_whoever_is_then_let_in() {
    let mut call = beside_a_doubted_guest();
    let (device, during) =
        (call.device(0), call.fall_silent().advance(300).operate(0, |_, now| now));
    let after = call.advance(500).let_in(0, 5).advance(100).operate(0, |_, now| now);
    for (began, is_heard) in [(during, false), (after, true)] {
        for _ in 0..15 {
            call.advance(20).command(0, |peer, now, id| {
                let frame = Frame { sequence: next_sequence(&device, now), payload: vec![7; 80] };
                _ = peer.speak(now, id, &frame, began);
            });
        }
        assert_eq!([1, 5].map(|it| call.hears(it, 0)), [true, is_heard]);
    }
}

/// The order of the ids picks which call goes first, and so whether the other has to fetch it.
#[test]
fn the_founder_of_a_call_that_fetches_another_takes_its_newcomer_along() {
    for_seeds(0..8, |seed| {
        let mut call = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        gather(&mut call, 5, false);
        let (ticket, dead) = (call.advance(1_000).invite(3), call.device(4));
        call.split(&["0-2,4", "3,5"]).make("2,4", "kill").advance(5_000);
        for peer in [0, 1, 3] {
            call.advance(1_000).command(peer, Peer::regroup).unwrap();
        }
        enter(&mut call, &ticket).advance(2_000);
        for voter in [3, 5] {
            call.command(voter, |peer, now, id| peer.expel(now, id, dead)).unwrap();
        }
        call.advance(1_000).command(3, Peer::leave).unwrap();
        call.advance(3_000).heal();
        for _ in 0..20 {
            for voter in 0..2 {
                let polls = call.advance(500).status(voter).unwrap().polls;
                if polls.iter().any(|it| it.mine.is_none()) {
                    call.vote(&voter.to_string(), true);
                }
            }
        }
        call.becomes_call_of("0,1,5", 5_000);
    });
}

/// The order of the ids picks which of the two regroups goes first.
#[test]
fn whichever_regroup_goes_first_those_who_have_cancelled_a_ticket_are_not_heard_on_it() {
    for_seeds(0..6, |seed| {
        for is_cancelled_first in [false, true] {
            let settings = format!("seed = {seed}\nnetwork.delay_ms = 10");
            let mut call = Incident::by_hand_with(7, &settings);
            gather(&mut call, 6, false);
            let ticket = call.advance(1_000).invite(3);
            call.split(&["0-2", "3-6"]).make("5", "kill").advance(5_000);
            (0..5).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
            for is_cancel in [is_cancelled_first, !is_cancelled_first] {
                match is_cancel {
                    true => cancel(call.advance(1_000), 0),
                    false => call.join("6", &ticket).advance(3_000),
                };
            }
            assert!(call.members(3).contains(&6));
            assert!(merged(&mut call) >= 5 && call.all_hear("0-4"), "they have not merged");
            assert_eq!(call.last_played_if_any(6, 0), None);
            call.let_in(3, 6).becomes_call_of("0-4,6", 5_000);
        }
    });
}

/// The original never gives way.
#[test]
fn nor_do_they_follow_more() {
    let (mut call, _) = regrouped();
    let ticket = call.invite(0);
    cancel(&mut call, 3).split(&["0-2,5", "3,4"]).join("5", &ticket);
    assert!(merged(call.becomes_call_of("0-2,5", 3_000)) >= 5, "they have not merged");
    assert!(call.hears(5, 0) && [3, 4].iter().all(|it| call.last_played_if_any(5, *it).is_none()));
    // Nor does its guest, nor it after a blackout, a cancel, or its own word.
    let ticket = call.invite(5);
    call.join("6", &ticket).advance(2_000).let_in(5, 6).let_in(6, 5);
    cancel(call.restart("0-6", "intact").advance(10_000), 0).advance(2_000);
    assert!(call.hears(6, 0) && [5, 6].iter().all(|it| call.last_played_if_any(*it, 3).is_none()));
    assert_eq!(call.asked_about(3), [5, 6]);
    call.let_in(4, 5).let_in(0, 6).becomes_call_of("0-6", 1_000);
}

/// The merge repeats their own cancel.
#[test]
fn a_calls_own_cancel_strands_none_of_its_members_and_hides_no_earlier_one() {
    for (have_others_cancelled, members) in [(false, 6), (true, 5)] {
        let (mut call, ticket) = regrouped();
        if have_others_cancelled {
            cancel(&mut call, 0);
        }
        cancel(enter(&mut call, &ticket), 3).advance(2_000).restart("3-5", "intact");
        assert_eq!(merged(call.advance(5_000)), members);
    }
}

#[test]
fn two_newcomers_of_a_member_whom_the_winner_lists_go_along_after_a_blackout() {
    let (mut call, _) = regrouped();
    let ticket = call.invite(3);
    enter(&mut call, &ticket).join("6", &ticket).becomes_call_of("3-6", 3_000).advance(2_000);
    cancel(&mut call, 0).advance(1_000).restart("3-6", "intact").advance(5_000);
    call.heal().becomes_call_of("0-6", 20_000);
}

/// The order of the ids picks which of the two regroups goes first.
#[test]
fn nor_do_they_follow_fewer_once_they_have_expelled_somebody() {
    let hears = |seed| {
        let mut call = Incident::by_hand_with(11, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        gather(&mut call, 10, false);
        let ticket = call.advance(1_000).invite(5);
        call.split(&["0-4", "5-10"]).make("7-9", "kill").advance(5_000);
        (0..7).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
        crate::move_to_expel(call.advance(1_000), 0, 4);
        call.vote("1,2", true).becomes_call_of("0-3", 3_000);
        cancel(call.make("4", "kill"), 0).advance(1_000).join("10", &ticket).advance(3_000);
        assert!(call.members(5).contains(&10));
        call.heal().advance(10_000);
        if !call.status(5).unwrap().polls.is_empty() {
            call.vote("5,6", true);
        }
        assert!(merged(&mut call) >= 6, "they have not merged");
        call.last_played_if_any(10, 0).is_some()
    };
    let leaks = Vec::from_iter((0..6).filter(|&seed| hears(seed)));
    assert!(leaks.is_empty(), "it hears them on seeds {leaks:?}");
}

/// Peers 3 and 4 regroup and expel the dead peer 5, which cancels the ticket that peer 6 then uses in the original.
#[test]
fn the_checker_notices_a_stranger_who_hears_unasked() {
    let text = "duration_s = 25\npeers = 9\nnetwork.delay_ms = 10
        call = [{ name = 'ops', members = '0-5,7,8', talk = 'all' }]
        step = [
          { at_s = 1, do = 'kill', who = 5 },
          { at_s = 1, do = 'split', sides = ['0-2,6-8', '3,4'] },
          { at_s = 5, do = 'regroup', who = 3 },
          { at_s = 7, do = 'expel', who = 5, vote_no = '0-2,7,8' },
          { at_s = 9, do = 'join', who = 6, via = 0 },
          { at_s = 11, do = 'heal' },
        ]";
    let play = |sabotage| {
        let options = Options { sabotage, ..Options::default() };
        Sim::new(Scenario::parse(text, None).unwrap(), options).run().check()
    };
    let [sound, broken] = [None, Some(Sabotage::TrustEveryLine)].map(play);
    assert_eq!(sound.exit_status(), 0, "{sound}");
    assert!(broken.violations.iter().any(|it| it.detail.contains("saw cancelled")), "{broken}");
}
