//! Peers that have lost their record, or the way to the others.

use muster_lab::sim::Incident;
use muster_node::Trace;

use crate::{call_by_hand, churn_views};

/// A call of two whose leader chooses view 3, gives out a ticket, and loses its disk before the
/// other has heard the result. The other restarts with `disk`, and the leader asks with that ticket.
fn a_view_dies_with_its_chooser(disk: &str) -> Incident {
    let mut call = call_by_hand(2);
    call.make("1", "snapshot").command(0, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.advance(5).drop_datagrams(|sender, _, _| sender == 0);
    call.within(100, |call| call.view_number(0) == 3);
    let ticket = call.invite(0);
    call.restart("0", "empty").restart("1", disk).drop_nothing().join("0", &ticket);
    call
}

#[test]
fn a_wiped_device_whose_ticket_names_a_lost_view_is_back_by_one_regroup() {
    a_view_dies_with_its_chooser("intact").takes_one_regroup(1, 0);
}

#[test]
fn a_wiped_device_does_not_help_an_old_disk_to_decide_that_view_again() {
    let mut call = a_view_dies_with_its_chooser("old");
    let id = call.branch_ids(1);
    call.take_traces();
    call.advance(5_000);
    let decides = |trace: &Trace| matches!(trace, Trace::Chosen(view) if id == [view.branch_id()]);
    assert!(!call.take_traces().iter().any(|(_, trace)| decides(trace)));
}

#[test]
fn a_dropped_member_is_found_though_all_the_others_have_moved() {
    let mut call = call_by_hand(3);
    call.make("2", "kill").advance(10_000);
    call.make("0", "move").advance(1_000).make("1", "move").advance(10_000);
    call.restart("2", "intact").becomes_call_of("0-2", 2_000);
}

#[test]
fn a_dropped_member_is_found_though_all_whom_it_knew_have_left() {
    let mut call = call_by_hand(3);
    call.make("2", "kill").advance(5_000);
    let ticket = call.invite(0);
    call.join("3", &ticket).becomes_call_of("0,1,3", 1_000);
    for person in [0, 1] {
        call.advance(500).command(person, |peer, now, id| peer.leave(now, id)).unwrap();
    }
    call.advance(10_000).restart("2", "intact").becomes_call_of("2,3", 2_000);
}

#[test]
fn a_member_that_restarts_and_hangs_up_gets_its_leave_recorded() {
    for leaver in 0..9 {
        let mut call = call_by_hand(9);
        call.restart(&leaver.to_string(), "intact");
        call.command(leaver, |peer, now, id| peer.leave(now, id)).unwrap();
        call.within(1_500, |call| call.branch_ids(leaver).is_empty());
    }
}

#[test]
fn a_leaver_can_join_again_though_nobody_has_the_view_that_records_its_leave() {
    let mut call = call_by_hand(3);
    call.drop_datagrams(|_, receiver, _| receiver == 2);
    call.command(2, |peer, now, id| peer.leave(now, id)).unwrap();
    churn_views(call.advance(100), 0, 30);
    let ticket = call.invite(0);
    call.join("3", &ticket).becomes_call_of("0,1,3", 1_000);
    for person in [0, 1] {
        call.advance(500).command(person, |peer, now, id| peer.leave(now, id)).unwrap();
    }
    let ticket = call.advance(1_000).invite(3);
    call.drop_nothing().join("2", &ticket).becomes_call_of("2,3", 3_000);
}

#[test]
fn one_who_hears_the_leader_only_through_a_third_hangs_up_and_is_soon_back() {
    let mut call = crate::call_by_hand(3);
    call.step("do = 'split', sides = ['0', '2'], one_way = true").advance(3_000);
    let ticket = call.invite(1);
    call.command(2, muster_node::Peer::leave).unwrap();
    call.within(1_000, |call| call.members(0) == [0, 1]);
    call.join("2", &ticket).becomes_call_of("0-2", 2_500);
}
