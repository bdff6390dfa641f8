//! Calls that can never vote again, and go on in a successor.

use muster_lab::sim::Incident;
use muster_node::{Event, Peer, Phase, Trace};

use crate::{UNNOTICED, call_by_hand, churn_views, took_path};

fn black_out(call: &mut Incident, who: &str) {
    call.make(who, "power_loss").restart(who, "intact").becomes_call_of(who, 2_000);
}

fn was_offered_a_regroup(call: &mut Incident) -> bool {
    call.take_events().iter().any(|(_, event)| matches!(event, Event::RegroupOffered { .. }))
}

#[test]
fn two_old_disks_that_were_once_the_whole_call_make_another_and_then_merge() {
    let mut call = Incident::with_members(2);
    let id = call.branch_ids(0);
    call.make("0,1", "snapshot").make("2-7", "join").becomes_call_of("0-7", 3_000);
    call.split(&["0,1", "2-7"]).restart("0,1", "old").becomes_call_of("0,1", 2_000);
    assert_ne!(call.branch_ids(0), id);
    call.advance(3_000).heal().becomes_call_of("0-7", 3_000);
    assert_eq!(call.branch_ids(0), id);
    call.finish();
}

#[test]
fn nothing_closes_until_the_last_member_is_back() {
    let mut call = Incident::with_members(5);
    let id = call.branch_ids(0);
    call.make("0-4", "power_loss").restart("0-3", "intact").advance(10_000);
    assert_eq!((call.branch_ids(0), call.phase(0)), (id, Some(Phase::Returning)));
    call.restart("4", "intact").becomes_call_of("0-4", 1_000);
    assert_eq!(call.finish().timed.merge_ms.count, 5);
}

#[test]
fn who_hung_up_unanswered_before_a_blackout_and_asks_again_is_led_to_the_successor() {
    let mut call = call_by_hand(4);
    let ticket = call.advance(500).invite(0);
    call.step("do = 'split', sides = ['0-2', '3'], one_way = true");
    call.command(3, Peer::leave).unwrap();
    call.within(9_000, |call| call.members(0).len() == 3);
    call.advance(200).make("0-3", "kill").heal().restart("0,1,3", "intact");
    call.join("3", &ticket).advance(3_000).restart("2", "intact");
    call.within(5_000, |call| call.members(0).len() == 4 && call.hears(3, 0));
}

#[test]
fn a_blackout_in_mid_join_closes_though_the_newcomer_never_comes_back() {
    let mut call = Incident::with_members(3);
    let votes = |(_, trace): &(_, Trace)| matches!(trace, Trace::VoteSaved(..));
    call.advance(500).take_traces();
    call.make("3", "join").within(2_000, |call| call.take_traces().iter().any(votes));
    call.make("3", "kill").restart("0-2", "intact").advance(12_000);
    call.finish();
}

/// Half of an even list and its newcomer are a majority, and could have gone on.
#[test]
fn where_that_newcomer_must_sign_the_rest_are_told_and_regroup() {
    let mut call = call_by_hand(4);
    let votes = |(_, trace): &(_, Trace)| matches!(trace, Trace::VoteSaved(..));
    let (id, ticket) = (call.branch_ids(0), call.advance(500).invite(0));
    call.take_traces();
    call.join("4", &ticket).within(2_000, |call| call.take_traces().iter().any(votes));
    // Those who did not vote wait for a recovery first.
    call.make("4", "kill")
        .restart("0-3", "intact")
        .advance(1_000)
        .within(3_000, |call| (0..4).all(|it| call.is_told(it)));
    assert!(call.advance(10_000).are_apart("0-3", "0-3") && call.branch_ids(0) == id);
    call.talk_by_regrouping("0-3", 3_000);
}

#[test]
fn those_who_never_restarted_talk_on_through_a_recovery() {
    let mut call = Incident::with_members(5);
    call.listen().take_traces();
    call.restart("0-2", "intact").becomes_call_of("0-4", 2_000);
    assert!(took_path(call.advance(5_000), "closing") && call.longest_gap("3,4") <= UNNOTICED);
    call.finish();
}

#[test]
fn an_expulsion_that_a_blackout_cuts_short_holds_in_the_successor() {
    for subject in [0, 3] {
        let mut call = Incident::with_members(4);
        let votes = |(_, trace): &(_, Trace)| matches!(trace, Trace::VoteSaved(..));
        call.advance(500).take_traces();
        call.make(&subject.to_string(), "expel");
        call.within(2_000, |call| call.take_traces().iter().any(votes));
        let rest = if subject == 0 { "1-3" } else { "0-2" };
        call.restart("0-3", "intact").becomes_call_of(rest, 3_000);
        assert_eq!(call.advance(3_000).branch_ids(subject), []);
        assert_eq!(call.status(1).unwrap().view.unwrap().barred.len(), 1);
        call.finish();
    }
}

#[test]
fn a_dropped_member_follows_two_recoveries_unasked() {
    let mut call = call_by_hand(4);
    call.make("3", "kill").advance(4_000);
    for _ in 0..2 {
        churn_views(&mut call, 0, 3);
        black_out(call.advance(200), "0-2");
    }
    call.advance(5_000).take_events();
    call.restart("3", "intact").becomes_call_of("0-3", 2_000);
    assert!(took_path(&mut call, "trail") && !was_offered_a_regroup(&mut call));
}

#[test]
fn a_dropped_member_follows_more_recoveries_than_a_view_has_ancestors() {
    let mut call = call_by_hand(3);
    black_out(call.advance(200), "0-2");
    call.make("2", "kill").advance(4_000);
    (0..10).for_each(|_| black_out(call.advance(200), "0,1"));
    call.advance(5_000).take_events();
    call.restart("2", "intact").becomes_call_of("0-2", 2_000);
    assert!(!was_offered_a_regroup(&mut call));
}

#[test]
fn a_signer_that_restarts_before_it_hears_the_end_follows_unasked() {
    let mut call = call_by_hand(3);
    let id = call.branch_ids(0);
    call.restart("0-2", "intact").within(2_000, |call| call.branch_ids(0) != id);
    assert_eq!(call.branch_ids(2), id);
    call.make("2", "kill").advance(500).take_events();
    call.restart("2", "intact").becomes_call_of("0-2", 2_000);
    assert!(!was_offered_a_regroup(&mut call));
}

#[test]
fn a_member_whose_view_is_later_than_the_one_closed_is_not_drawn_in() {
    let mut call = call_by_hand(2);
    call.advance(100).make("0,1", "snapshot");
    let ticket = call.invite(0);
    call.join("2", &ticket).becomes_call_of("0-2", 1_000);
    call.split(&["0,1", "2"]).restart("0,1", "old").becomes_call_of("0,1", 2_000);
    call.advance(5_000).heal().advance(5_000);
    assert_eq!(call.branch_ids(2), [ticket.branch_id()]);
    assert!(was_offered_a_regroup(&mut call));
}

#[test]
fn a_leader_that_has_hung_up_signs_and_gets_no_seat() {
    let mut call = call_by_hand(3);
    call.make("1,2", "kill").command(0, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(500).restart("1,2", "intact").becomes_call_of("1,2", 2_000);
    assert_eq!((call.view_number(1), call.advance(500).branch_ids(0)), (1, vec![]));
}

#[test]
fn a_ticket_outlasts_more_blackouts_than_a_call_has_ancestors() {
    let mut call = call_by_hand(3);
    let ticket = call.invite(1);
    (0..6).for_each(|_| black_out(call.advance(200), "0-2"));
    call.join("3", &ticket).becomes_call_of("0-3", 1_000);
}

/// To begin the successor again would be to forget its votes there.
#[test]
fn a_signer_that_has_entered_the_successor_by_ticket_stays_when_the_roll_comes() {
    let mut rehearsal = call_by_hand(3);
    let id = rehearsal.branch_ids(0);
    let closes_at =
        rehearsal.restart("0-2", "intact").within(2_000, |call| call.branch_ids(0) != id);
    for late in (0..1_000).step_by(100) {
        let mut call = call_by_hand(3);
        call.restart("0-2", "intact").advance(closes_at.as_millis() as u64 - 3);
        call.split(&["0,1", "2"]).advance(100 + late).take_traces();
        let ticket = call.heal().invite(0);
        let mut newest = 0;
        for (peer, trace) in call.join("2", &ticket).advance(5_000).take_traces() {
            if let (2, Trace::Installed(view, _)) = (peer, trace)
                && view.branch_id() == ticket.branch_id()
            {
                assert!(view.number.0 >= std::mem::replace(&mut newest, view.number.0));
            }
        }
        assert!(newest > 0 && call.hears(2, 0) && call.hears(0, 2));
    }
}

#[test]
fn a_signer_that_has_asked_for_a_seat_when_the_end_comes_does_not_displace_itself() {
    let blacked_out = || {
        let mut call = call_by_hand(3);
        call.step("do = 'network', delay_ms = 80").advance(1_000).restart("0-2", "intact");
        call
    };
    let mut rehearsal = blacked_out();
    let id = rehearsal.branch_ids(0);
    let closes_at = rehearsal.within(5_000, |call| call.branch_ids(0) != id).as_millis() as u64;
    for late in (100..1_000).step_by(100) {
        let mut call = blacked_out();
        let ticket =
            call.advance(closes_at - 3).split(&["0,1", "2"]).advance(late).heal().invite(0);
        let events = call.join("2", &ticket).advance(5_000).take_events();
        assert!(!events.iter().any(|(_, event)| matches!(event, Event::Twin)), "{late} ms");
        assert!(call.all_hear("0-2") && call.branch_ids(2) == [ticket.branch_id()], "{late} ms");
    }
}

/// The leader's own vote goes with its disk, so the other member knows nothing of the proposal.
#[test]
fn a_call_is_closed_though_only_its_subject_has_voted_for_an_expulsion() {
    let mut call = crate::call_by_hand(3);
    crate::move_to_expel(call.advance(500).make("0", "snapshot"), 0, 1);
    call.drop_datagrams(|from, to, _| [(0, 2), (1, 0)].contains(&(from, to)));
    call.vote("2", true).advance(30).make("0", "kill").drop_nothing().restart("0", "old");
    assert!(crate::bars(call.becomes_call_of("0,2", 6_000), 2, 1));
}

/// The ballot names the life that died, and has been open for so long that its proposer is suspected.
#[test]
fn a_call_of_two_goes_on_though_a_member_died_while_it_was_being_reseated() {
    let is_stuck = |life_ms: &u64| {
        let mut call = Incident::by_hand_with(2, "network.delay_ms = 10");
        let ticket = call.start(0, false);
        call.join("1", &ticket).becomes_call_of("0,1", 1_000).advance(500);
        call.restart("1", "intact").advance(*life_ms).make("1", "kill").split(&["0", "1"]);
        call.advance(2_000).restart("1", "intact").advance(6_000).heal();
        !(0..30).any(|_| call.advance(100).is_call_of("0,1"))
    };
    assert_eq!(Vec::from_iter((0..150).step_by(5).filter(is_stuck)), [0; 0]);
}

#[test]
fn one_regroup_each_is_enough_for_old_disks_that_are_many_recoveries_behind() {
    let mut call = call_by_hand(3);
    call.advance(500).make("0", "snapshot");
    for recoveries in 0..5 {
        if recoveries == 2 {
            call.make("2", "snapshot");
        }
        call.make("0-2", "kill").restart("0-2", "intact").becomes_call_of("0-2", 5_000);
        call.advance(500);
    }
    call.make("0-2", "kill").restart("0,2", "old").restart("1", "intact").advance(8_000);
    for (person, waits) in [(0, 10_000), (1, 500), (2, 500)] {
        _ = call.command(person, Peer::regroup);
        call.advance(waits);
    }
    assert!(call.advance(15_000).is_call_of("0-2"), "somebody is still outside");
}
