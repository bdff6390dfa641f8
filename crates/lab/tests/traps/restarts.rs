//! Peers that come back, and may have forgotten what they said.

mod old_disks;
mod recovery;

use muster_lab::sim::Incident;
use muster_node::{Event, Phase, Trace};

use crate::{UNNOTICED, call_by_hand, churn_views, took_path};

#[test]
fn a_member_that_left_and_forgot_cannot_vote_a_view_twice() {
    let mut call = Incident::with_members(3);
    let stale = call.view_number(2);
    call.split(&["0,1", "2"]).advance(3_000);
    assert_eq!(call.members(0), [0, 1]);
    call.make("1", "leave").within(2_000, |call| call.status(1).is_none());

    // Peer 2 still lists peer 1, and the two would be a majority of that list.
    call.split(&["0", "1,2"]).step("do = 'join', who = '1', via = 2").advance(8_000);
    assert_eq!((call.view_number(2), call.phase(2)), (stale, Some(Phase::CutOff)));
    assert!(call.are_apart("1", "2"));

    call.heal().becomes_call_of("0-2", 3_000);
    call.finish();
}

#[test]
fn a_member_that_left_and_restarted_does_not_help_an_old_disk_to_decide_a_view_again() {
    let mut call = Incident::by_hand(2);
    let ticket = call.start(0, false);
    call.join("1", &ticket).becomes_call_of("0,1", 1_000);
    call.advance(100).make("0", "snapshot");
    call.operate(1, |peer, now| peer.leave(now, ticket.branch_id())).unwrap();
    call.within(2_000, |call| call.status(1).is_none());

    // Peer 0 lists both again, and the two would be every member of that list.
    call.advance(100).restart("1", "intact").restart("0", "old").take_traces();
    call.join("1", &ticket).advance(5_000);
    assert!(!call.take_traces().iter().any(|(_, trace)| matches!(trace, Trace::Chosen(_))));
    call.restart("1", "intact").join("1", &ticket).takes_one_regroup(0, 1);
    assert_ne!(call.branch_ids(0), [ticket.branch_id()], "they may go on only as another call");
}

fn a_newcomer_has_no_key() -> Incident {
    let mut call = Incident::by_hand(3);
    let ticket = call.start(0, false);
    // The view gets through, and the Welcome does not.
    call.drop_datagrams(|sender, _, bytes| sender == 0 && bytes.len() > 600);
    let seats = |(peer, trace): &(_, Trace)| {
        *peer == 1 && matches!(trace, Trace::Installed(view, _) if view.seats.len() == 2)
    };
    call.join("1", &ticket).within(200, |call| call.take_traces().iter().any(seats));
    call
}

#[test]
fn a_call_of_two_closes_if_the_only_holder_of_the_key_restarts() {
    let mut call = a_newcomer_has_no_key();
    call.restart("0", "intact").drop_nothing().becomes_call_of("0,1", 2_000);
    assert!(took_path(&mut call, "closing"));
}

#[test]
fn a_newcomer_founds_a_new_group_if_the_only_holder_of_the_key_restarts() {
    let mut call = a_newcomer_has_no_key();
    // It votes for a second newcomer, whose Welcome is lost too.
    let ticket = call.drop_datagrams(|_, to, bytes| to == 2 && bytes.len() > 600).invite(0);
    let proposes = |(_, trace): &(_, Trace)| matches!(trace, Trace::Proposed(_));
    call.join("2", &ticket).within(200, |call| call.take_traces().iter().any(proposes));
    call.drop_datagrams(|_, _, bytes| bytes.len() > 600).within(200, |it| it.view_number(0) == 3);
    call.restart("0", "intact").drop_nothing().becomes_call_of("0-2", 2_000);
    assert!(took_path(&mut call, "new group"));
}

#[test]
fn a_joiner_that_hangs_up_waits_for_a_leader_whose_disk_is_stalled() {
    let mut call = Incident::by_hand(2);
    let ticket = call.start(0, false);
    call.advance(100).join("1", &ticket);
    let proposed = |(_, trace): &(_, Trace)| matches!(trace, Trace::Proposed(_));
    call.step("do = 'disk', who = '0', sync_ms = 3000");
    call.within(1_000, |call| call.take_traces().iter().any(proposed));
    call.operate(1, |peer, now| peer.leave(now, ticket.branch_id())).unwrap();

    // Had the joiner forgotten the call by now, its seat would freeze it.
    call.step("do = 'disk', who = '0', sync_ms = 0").advance(10_000);
    assert_eq!((call.members(0), call.phase(0)), (vec![0], Some(Phase::Live)));
}

#[test]
fn a_founder_with_a_disk_from_when_it_was_alone_makes_no_second_view_two() {
    let mut call = Incident::by_hand(3);
    let ticket = call.start(0, false);
    call.advance(100).make("0", "snapshot");
    call.join("1", &ticket).becomes_call_of("0,1", 1_000);

    call.split(&["0,2", "1"]).restart("0", "old").join("2", &ticket);
    call.becomes_call_of("0,2", 2_000);
    assert_ne!(call.branch_ids(0), [ticket.branch_id()], "it must be shown as another call");
    assert_eq!((call.branch_ids(1), call.view_number(1)), (vec![ticket.branch_id()], 2));
}

#[test]
fn a_wiped_device_is_still_blank_after_it_has_caught_up_and_restarted() {
    let mut call = Incident::by_hand(3);
    let ticket = call.start(0, false);
    call.join("1,2", &ticket).becomes_call_of("0-2", 1_000);
    let (ticket, before) = (call.invite(0), call.view_number(0));

    // Two of three are wiped. They fetch the view, but too few have a record to close the call.
    call.restart("1,2", "empty").join("1,2", &ticket).advance(3_000);
    call.take_traces();
    call.restart("1,2", "intact").join("1,2", &ticket).advance(5_000);
    let traces = call.take_traces();
    let restored = traces.iter().filter(|(_, trace)| matches!(trace, Trace::Restored(_)));
    assert_eq!(restored.count(), 0, "neither has saved the view");
    assert_eq!(call.branch_ids(0), [ticket.branch_id()]);
    assert!(!traces.iter().any(|(_, trace)| matches!(trace, Trace::Chosen(_))));
    assert_eq!((call.view_number(0), call.phase(0)), (before, Some(Phase::CutOff)));
    assert!(call.are_apart("0", "1,2"));
}

#[test]
fn an_old_disk_that_meets_only_a_laggard_stays_off_the_air() {
    let mut call = Incident::with_members(5);
    call.make("3", "snapshot").split(&["0-3", "4"]);
    churn_views(&mut call, 3, 4);
    call.advance(100).split(&["0-2", "3,4"]).restart("3", "old").advance(200).take_events();

    for _ in 0..25 {
        assert!(!call.advance(200).speaks(3) && call.are_apart("3", "4"));
        assert_eq!((call.view_number(3), call.phase(3)), (0, Some(Phase::Returning)));
    }
    assert!(!call.take_events().iter().any(|event| matches!(event, (3, Event::View(_)))));
    call.heal().becomes_call_of("0-4", 2_000);
    call.finish();
}

#[test]
fn a_call_returns_from_a_blackout_under_a_new_key() {
    for members in [2, 5] {
        let all = format!("0-{}", members - 1);
        let mut call = Incident::with_members(members);
        let id = call.status(0).unwrap().branch_id;
        call.make(&all, "power_loss").advance(5_000).take_traces();
        call.restart(&all, "intact").becomes_call_of(&all, 2_000);
        assert!(took_path(&mut call, "closing"));
        assert_ne!(
            call.status(0).unwrap().branch_id,
            id,
            "no disk can show that the old call is open"
        );
        assert_eq!(call.view_number(0), 1, "the first view seats everybody");
        call.make("9", "join").becomes_call_of(&format!("{all},9"), 2_000);
        call.finish();
    }
}

#[test]
fn a_call_of_two_recovers_when_its_leader_restarts_without_the_key() {
    let mut call = Incident::with_members(2);
    for _ in 0..3 {
        call.make("leader", "kill").advance(1_000);
        call.restart("last", "intact").becomes_call_of("0,1", 1_000);
        call.make("0", "kill").advance(300).restart("0", "intact").becomes_call_of("0,1", 1_000);
    }
    call.finish();
}

#[test]
fn a_laptop_that_slept_through_twenty_views_wakes_and_hears() {
    let mut call = Incident::with_members(4);
    call.make("3", "pause").listen();
    for _ in 0..20 {
        churn_views(&mut call, 1, 1);
        call.advance(500);
    }
    assert_eq!(call.members(0), [0, 1, 2]);
    call.make("3", "resume").becomes_call_of("0-3", 1_000);
    assert!(call.longest_gap("0-2") <= UNNOTICED);
    call.finish();
}

#[test]
fn a_member_with_a_full_disk_says_so_casts_no_vote_and_recovers() {
    let mut call = Incident::with_members(3);
    call.step("do = 'disk', who = '2', full = true").listen().take_traces();
    call.make("3", "join").within(1_000, |call| call.all_hear("0,1,3"));
    call.advance(3_000);
    assert!(!call.status(2).unwrap().writable);
    assert!(call.take_events().iter().any(|event| matches!(event, (2, Event::Writable(false)))));
    assert!(!call.take_traces().iter().any(|trace| matches!(trace, (2, Trace::VoteSaved(..)))));

    call.step("do = 'disk', who = '2', full = false").becomes_call_of("0-3", 1_000);
    assert!(call.status(2).unwrap().writable && call.longest_gap("0,1") <= UNNOTICED);
    // Three of four are needed, so this takes its vote.
    call.make("1", "kill").becomes_call_of("0,2,3", 3_000);
    call.finish();
}

#[test]
fn a_ticket_from_before_a_blackout_still_admits() {
    let mut call = call_by_hand(3);
    let ticket = call.invite(1);
    call.make("0-2", "power_loss").restart("0-2", "intact").becomes_call_of("0-2", 2_000);
    call.join("3", &ticket).becomes_call_of("0-3", 500);
}

#[test]
fn a_member_that_restarts_at_a_new_address_returns() {
    let mut call = Incident::with_members(3);
    for peer in ["0", "1", "2"] {
        call.make(peer, "kill").make(peer, "move").restart(peer, "intact");
        call.becomes_call_of("0-2", 1_000);
    }
    call.finish();
}

#[test]
fn the_restarted_look_for_each_other_though_the_subject_of_their_vote_has_a_quorum() {
    let mut call = Incident::with_members(7);
    let proposes = |(_, trace): &(_, Trace)| matches!(trace, Trace::Proposed(_));
    call.take_traces();
    call.make("0", "expel");
    call.within(2_000, |call| call.take_traces().iter().any(proposes));
    // The proposal is on its way. Only the subject lives to vote for it, and all know where that is.
    call.restart("1-6", "intact").becomes_call_of("1-6", 3_000);
}
