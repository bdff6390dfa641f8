//! Calls that lose their majority, and their successors.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use muster_lab::report::Promise;
use muster_lab::sim::Incident;
use muster_node::{BranchId, CommandError, Event, Phase, Refusal};

use crate::{PROMISED_GAP, UNNOTICED, bars, call_by_hand, churn_views, move_to_expel};

/// These people press regroup, one after the other.
fn regroup(call: &mut Incident, people: &[usize]) -> BranchId {
    let mut successors = people.iter().map(|&person| {
        call.advance(100).command(person, |peer, now, id| peer.regroup(now, id)).unwrap()
    });
    let first = successors.next().unwrap();
    assert!(successors.all(|followed| followed == first));
    first
}

#[test]
fn regrouping_is_refused_while_there_is_a_quorum() {
    let mut call = call_by_hand(3);
    call.make("0", "kill").advance(1_000);
    let result = call.command(1, |peer, now, id| peer.regroup(now, id));
    assert_eq!(result, Err(CommandError::HasQuorum));
}

#[test]
fn people_regroup_and_follow_without_a_gap() {
    let mut call = call_by_hand(6);
    let original = call.branch_ids(3);
    call.make("0-2", "kill").listen().advance(10_000);
    assert_eq!(
        (call.branch_ids(3), call.phase(3)),
        (original, Some(Phase::CutOff)),
        "no timer does it"
    );

    let successor = regroup(&mut call, &[3, 4]);
    call.advance(2_000);
    assert_eq!(call.status(5).unwrap().regroup_offer, Some(successor));
    regroup(&mut call, &[5]);
    call.becomes_call_of("3-5", 1_000).advance(5_000);
    assert!(call.longest_gap("3-5") <= UNNOTICED, "{} ms", call.longest_gap("3-5"));
}

#[test]
fn somebody_who_is_slow_to_press_can_still_follow() {
    let mut call = call_by_hand(4);
    call.make("0,1", "kill").advance(2_000);
    let successor = regroup(&mut call, &[2]);
    call.advance(60_000);
    assert_eq!(regroup(&mut call, &[3]), successor);
    call.becomes_call_of("2,3", 1_000);
}

#[test]
fn an_old_ticket_leads_to_the_successor() {
    let mut call = call_by_hand(4);
    let ticket = call.invite(2);
    call.make("0,1", "kill").advance(2_000);
    let successor = regroup(&mut call, &[2, 3]);
    call.advance(20_000).join("4", &ticket).becomes_call_of("2-4", 1_000);
    assert_eq!(call.branch_ids(4), [successor]);
}

#[test]
fn a_minority_that_regrouped_with_an_expelled_member_rejoins_without_it() {
    let mut call = call_by_hand(7);
    let original = call.branch_ids(0);
    call.split(&["0-3", "4-6"]).advance(3_000);
    move_to_expel(&mut call, 0, 4);
    call.vote("1-3", true).within(500, |call| bars(call, 0, 4));
    regroup(&mut call, &[4, 5, 6]);
    call.becomes_call_of("4-6", 1_000).advance(5_000);

    call.heal()
        .listen()
        .within(4_000, |it| it.branch_ids(5) == original && it.branch_ids(6) == original);
    call.becomes_call_of("0-3,5,6", 1_000);
    for _ in 0..50 {
        assert!(call.advance(200).are_apart("0-3,5,6", "4"));
    }
    assert!(call.longest_gap("5,6") <= UNNOTICED);
    assert!(call.longest_gap("0-3") <= UNNOTICED);
}

#[test]
fn two_successors_become_one_call_with_the_bars_of_both() {
    let mut call = call_by_hand(4);
    call.split(&["0,1,4,6", "2,3,5,7"]).advance(2_000);
    for (people, guests, all, unwanted) in
        [([0, 1], "4,6", "0,1,4,6", 6), ([2, 3], "5,7", "2,3,5,7", 7)]
    {
        regroup(&mut call, &people);
        let ticket = call.invite(people[0]);
        call.join(guests, &ticket).becomes_call_of(all, 1_000);
        move_to_expel(&mut call, people[0], unwanted);
        call.vote(&format!("{},{}", people[1], unwanted - 2), true);
        call.within(500, |call| bars(call, people[0], unwanted));
    }

    // The people of the call that goes on are asked about the other's bar.
    call.advance(5_000).heal().listen().within(5_000, |call| {
        for person in 0..6 {
            for poll in call.status(person).unwrap().polls {
                _ = call.command(person, |peer, now, id| peer.vote(now, id, poll.id, true));
            }
        }
        call.is_call_of("0-5")
    });
    call.advance(5_000);
    assert!(bars(&mut call, 0, 6) && bars(&mut call, 0, 7) && call.is_call_of("0-5"));
    assert!(call.longest_gap("0,1,4") <= UNNOTICED && call.longest_gap("2,3,5") <= UNNOTICED);
}

#[test]
fn a_call_that_a_death_froze_in_mid_expulsion_can_be_regrouped() {
    let mut call = call_by_hand(3);
    move_to_expel(&mut call, 0, 2);
    call.vote("1", true).advance(5).make("1", "kill").advance(5_000);
    // The expulsion may have been chosen, so its subject is no part of any majority.
    assert_eq!(call.members(0), [0, 1, 2]);
    regroup(&mut call, &[0]);
    let ticket = call.invite(0);
    call.join("3", &ticket).within(1_000, |call| call.all_hear("0,3"));
}

#[test]
fn people_who_press_regroup_at_the_same_moment_end_up_in_one_call() {
    let mut call = call_by_hand(6);
    call.make("0-2", "kill").advance(2_000).listen();
    for person in 3..6 {
        call.command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
    }
    call.becomes_call_of("3-5", 5_000).advance(5_000);
    assert!(call.longest_gap("3-5") <= PROMISED_GAP, "{} ms", call.longest_gap("3-5"));
}

#[test]
fn somebody_whose_device_was_off_during_a_regroup_is_offered_the_successor() {
    let mut call = call_by_hand(2);
    call.make("0", "kill").advance(2_000);
    let successor = regroup(&mut call, &[1]);
    call.advance(30_000).restart("0", "intact");
    call.within(1_000, |call| call.status(0).unwrap().regroup_offer == Some(successor));
    regroup(&mut call, &[0]);
    call.becomes_call_of("0,1", 1_000);
}

#[test]
fn a_successor_finds_the_original_after_its_founder_has_left() {
    let mut call = call_by_hand(7);
    call.split(&["0-3", "4-9"]).advance(3_000);
    regroup(&mut call, &[4, 5, 6]);
    call.becomes_call_of("4-6", 1_000).command(4, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(20_000).heal().becomes_call_of("0-3,5,6", 5_000);
}

#[test]
fn somebody_who_restarts_can_follow_to_a_successor_that_never_knew_them() {
    let mut call = call_by_hand(3);
    call.split(&["0,1,3", "2"]).advance(500);
    let ticket = call.invite(0);
    call.make("2", "pause").join("3", &ticket).within(3_000, |call| call.view_number(3) > 0);
    call.make("2", "resume").advance(2_000);
    let successor = regroup(&mut call, &[2]);

    // Peer 3 loses the ticket's secret, and has only the voucher that it saved.
    call.make("0,1,3", "kill").restart("3", "intact").restart("1", "intact").heal();
    call.within(3_000, |call| call.status(1).unwrap().regroup_offer == Some(successor));
    regroup(&mut call, &[1]);
    call.within(3_000, |call| call.status(3).unwrap().regroup_offer == Some(successor));
    regroup(&mut call, &[3]);
    call.becomes_call_of("1-3", 1_000);
}

#[test]
fn a_heal_just_after_a_regroup_costs_those_who_stayed_behind_no_gap() {
    let mut call = call_by_hand(5);
    let original = call.branch_ids(0);
    call.split(&["0,1", "2,3", "4"]).advance(2_000).listen();
    regroup(&mut call, &[2]);
    call.advance(100).heal().becomes_call_of("0-4", 2_000).advance(5_000);
    assert_eq!(call.branch_ids(2), original);
    assert!(call.longest_gap("2,3") <= UNNOTICED, "{} ms", call.longest_gap("2,3"));
}

#[test]
fn somebody_who_has_yet_to_follow_goes_on_hearing_for_a_while() {
    let mut call = call_by_hand(4);
    call.make("0,1", "kill").advance(2_000).listen();
    regroup(&mut call, &[2]);
    call.advance(10_000);
    regroup(&mut call, &[3]);
    call.becomes_call_of("2,3", 1_000).advance(5_000);
    assert!(call.longest_gap("2,3") <= UNNOTICED, "{} ms", call.longest_gap("2,3"));
}

#[test]
fn a_restart_just_after_a_merge_goes_on_in_the_call_that_won() {
    let mut call = call_by_hand(3);
    let original = call.branch_ids(0);
    call.split(&["0,1", "2"]).advance(3_000);
    regroup(&mut call, &[2]);
    call.advance(20_000).heal().becomes_call_of("0-2", 2_000).restart("2", "intact");
    assert_eq!(call.branch_ids(2), original);
    call.becomes_call_of("0-2", 1_000);
}

#[test]
fn a_follower_whose_ticket_the_successor_has_cancelled_is_told_so() {
    let mut call = call_by_hand(3);
    call.split(&["0,1,3", "2"]).advance(3_000);
    let ticket = call.invite(0);
    call.join("3", &ticket).becomes_call_of("0,1,3", 1_000);
    let successor = regroup(&mut call, &[2]);
    call.advance(100);
    churn_views(&mut call, 2, 1);
    call.make("0", "kill").restart("1,3", "intact").heal();
    call.within(3_000, |call| call.status(1).unwrap().regroup_offer == Some(successor));
    regroup(&mut call, &[1]);
    call.within(5_000, |call| call.status(3).unwrap().regroup_offer == Some(successor));
    regroup(&mut call, &[3]);
    let refusal = |event: &_| matches!(event, (3, Event::Refused(Refusal::Cancelled)));
    call.within(500, |call| call.take_events().iter().any(refusal));
}

#[test]
fn somebody_who_hung_up_in_a_frozen_call_and_joins_again_is_led_to_the_successor() {
    let mut call = call_by_hand(4);
    let ticket = call.invite(2);
    call.make("0,1", "kill").advance(2_000);
    call.command(3, |peer, now, id| peer.leave(now, id)).unwrap();
    let successor = regroup(&mut call, &[2]);
    call.advance(20_000).join("3", &ticket).becomes_call_of("2,3", 2_000);
    assert_eq!(call.branch_ids(3), [successor]);
}

#[test]
fn somebody_who_leaves_the_successor_gets_no_more_audio_through_the_old_call() {
    let mut call = call_by_hand(6);
    call.make("0-2", "kill").advance(2_000);
    regroup(&mut call, &[3, 4]);
    call.advance(500).command(4, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(500);
    let frames = Rc::new(Cell::new(0));
    let counted = frames.clone();
    call.drop_datagrams(move |sender, receiver, _| {
        counted.set(counted.get() + usize::from((sender, receiver) == (3, 4)));
        false
    });
    assert!(call.advance(1_000).hears(5, 3), "the overlap goes on");
    assert!(frames.get() < 30, "{} packets, where audio takes 50", frames.get());
}

#[test]
fn a_successor_soon_asks_again_at_a_neighbour_that_only_one_member_knows() {
    let mut call = Incident::by_hand(3);
    let ticket = call.start(0, false);
    call.advance(100).make("0", "snapshot").join("1,2", &ticket).becomes_call_of("0-2", 1_000);
    call.make("0", "kill").advance(3_000);
    call.command(1, |peer, now, id| peer.leave(now, id)).unwrap();

    // Peer 0 regroups with a disk that lists nobody, somewhere that peer 2 does not look.
    call.advance(1_000).split(&["0,1", "2"]).make("0", "move").restart("0", "old").advance(100);
    let ticket = call.invite(0);
    call.join("1", &ticket).becomes_call_of("0,1", 1_000);
    call.advance(2_000).heal().becomes_call_of("0-2", 6_000);
}

/// Peer 2 regroups alone and admits peer 3. It then leaves, and the original cancels its tickets.
fn a_successor_that_shares_no_ticket_with_the_original() -> Incident {
    let mut call = call_by_hand(3);
    call.split(&["0,1", "2,3"]).advance(3_000);
    regroup(&mut call, &[2]);
    let ticket = call.advance(100).invite(2);
    call.join("3", &ticket).becomes_call_of("2,3", 1_000);
    call.command(2, |peer, now, id| peer.leave(now, id)).unwrap();
    churn_views(&mut call, 0, 1);
    call.advance(5_000).take_events();
    call
}

#[test]
fn both_sides_are_told_once_that_a_merge_needs_a_new_ticket() {
    let mut call = a_successor_that_shares_no_ticket_with_the_original();
    let events = call.heal().advance(10_000).take_events();
    let refused = events.iter().filter(|it| matches!(it, (3, Event::Refused(Refusal::Apart))));
    assert_eq!(refused.count(), 1);
    assert!(events.iter().any(|it| matches!(it, (0 | 1, Event::TurnedAway(_)))));
    assert!(call.are_apart("0,1", "3"));
}

#[test]
fn a_new_ticket_completes_a_merge_that_was_refused() {
    let mut call = a_successor_that_shares_no_ticket_with_the_original();
    let ticket = call.heal().advance(2_000).invite(0);
    call.join("3", &ticket).becomes_call_of("0,1,3", 2_000);
    assert_eq!(call.branch_ids(3), call.branch_ids(0));
}

#[test]
fn a_restarted_member_that_is_left_alone_gives_up_an_offer_that_has_gone() {
    let mut call = call_by_hand(3);
    call.split(&["0,1", "2"]).advance(3_000);
    let lost = regroup(&mut call, &[2]);
    call.drop_datagrams(|sender, _, _| sender == 0);
    call.command(1, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(50).split(&["0,2", "1"]).restart("0", "intact").drop_nothing();
    call.within(1_000, |call| call.status(0).unwrap().regroup_offer == Some(lost));
    call.make("2", "kill").heal().within(4_000, |call| call.phase(0) == Some(Phase::Live));
}

#[test]
fn somebody_whose_leave_of_the_original_is_recorded_in_mid_merge_hears_no_gap() {
    for seed in 0..12 {
        let network = format!("seed = {seed}\nnetwork.jitter_ms = 40");
        let mut call = Incident::with_settings(4, &network);
        call.split(&["0,1", "2,3"]).advance(1_500).make("3", "leave").make("2", "regroup");
        call.advance(200).step("do = 'join', who = '3', via = 2").becomes_call_of("2,3", 2_000);
        call.listen().heal().becomes_call_of("0-3", 5_000);
        assert!(call.longest_gap("2,3") <= 2 * UNNOTICED, "{} ms", call.longest_gap("2,3"));
        call.finish();
    }
}

#[test]
fn a_frame_from_before_a_merge_is_not_played_again_through_the_call_that_wins() {
    let mut call = Incident::with_members(4);
    call.split(&["0,1", "2,3"]).advance(1_500).make("3", "leave").make("2", "regroup");
    call.advance(200).step("do = 'join', who = '3', via = 2").becomes_call_of("2,3", 2_000);

    // Peer 3 holds both calls, and each frame comes through both. Some copies are held up.
    let (held, mut count) = (Rc::new(RefCell::new(Vec::new())), 0);
    let holding = held.clone();
    call.drop_datagrams(move |sender, receiver, bytes| {
        count += usize::from((sender, receiver) == (2, 3));
        let holds = (sender, receiver) == (2, 3) && count % 3 == 0;
        holding.borrow_mut().extend(holds.then(|| bytes.to_vec()));
        holds
    });
    call.advance(200).drop_nothing().heal().becomes_call_of("0-3", 2_000);
    held.take().iter().for_each(|bytes| _ = call.inject(2, 3, bytes));
    assert!(!call.report().broke(Promise::Integrity));
}

#[test]
fn a_successor_and_its_own_successor_agree_on_which_goes_on() {
    let mut call = call_by_hand(10);
    call.make("0-4", "kill").advance(2_000);
    regroup(&mut call, &[5, 6, 7, 8, 9]);
    // The second regroup parts at a later view than the first did, though of another call.
    churn_views(call.becomes_call_of("5-9", 1_000).advance(5_000), 5, 20);
    let parent = call.branch_ids(5);
    call.split(&["5,6", "7,8", "9"]).advance(2_000);
    regroup(&mut call, &[9]);
    call.advance(100).heal().take_events();
    call.advance(5_000).becomes_call_of("5-9", 100);
    let moves = call.take_events().into_iter().filter(|it| matches!(it.1, Event::Moved { .. }));
    assert_eq!((moves.count(), call.branch_ids(9)), (1, parent));
}

#[test]
fn a_follower_whose_call_recovers_does_not_become_a_stranger_to_the_successor() {
    let mut call = call_by_hand(3);
    call.split(&["0", "1", "2"]).advance(2_000);
    regroup(&mut call, &[2]);
    churn_views(call.advance(100), 2, 1);
    call.advance(5_000).split(&["0,2", "1"]).advance(1_000).split(&["1,2", "0"]).advance(1_000);

    // To give up would be to leave the successor, which then believes nobody of the original.
    call.heal();
    for person in [0, 1] {
        call.command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
    }
    call.advance(5_000).becomes_call_of("0-2", 100);
}

/// Peer 4 catches up on the call that it has left, which has meanwhile seated peer 5 and dropped them both.
#[test]
fn a_left_call_gains_no_companion() {
    const KNOCK: u8 = 0x82;
    let mut call = call_by_hand(5);
    let ticket = call.split(&["0-3,5", "4"]).invite(0);
    call.join("5", &ticket).within(500, |call| call.hears(5, 0));
    call.split(&["0-3", "4", "5"]).becomes_call_of("0-3", 3_000);
    call.command(4, |peer, now, id| peer.regroup(now, id)).unwrap();
    let dropped_in = call.view_number(0);
    // Without knocks its new call does not merge.
    call.drop_datagrams(|_, _, bytes| bytes[0] == KNOCK).heal();
    (0..20).for_each(|_| assert!(!call.advance(100).hears(5, 4)));
    assert!(call.operate(4, |peer, _| peer.newest_views().any(|it| it.number.0 >= dropped_in)));
}

/// The same, where peer 5 had already been dropped once when peer 4 last saw the list.
#[test]
fn nor_one_who_was_dropped_before_and_after() {
    const KNOCK: u8 = 0x82;
    let mut call = call_by_hand(6);
    call.split(&["0-4", "5"]).becomes_call_of("0-4", 4_000);
    call.split(&["0-3,5", "4"]).within(1_000, |call| call.hears(5, 0));
    call.split(&["0-3", "4", "5"]).becomes_call_of("0-3", 3_000);
    call.command(4, |peer, now, id| peer.regroup(now, id)).unwrap();
    let dropped_in = call.view_number(0);
    call.drop_datagrams(|_, _, bytes| bytes[0] == KNOCK).heal();
    (0..20).for_each(|_| assert!(!call.advance(100).hears(5, 4)));
    assert!(call.operate(4, |peer, _| peer.newest_views().any(|it| it.number.0 >= dropped_in)));
}
