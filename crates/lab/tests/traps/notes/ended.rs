//! A cancel reaches the alerts that its sender's disk has lost, and those of calls that have ended.

use muster_lab::sim::Incident;
use muster_node::{Body, Peer};

use super::{alerts, write};

/// Only person 4 has the first alert of person 3, who has since raised and cancelled another.
fn cancelled_on_an_empty_disk() -> Incident {
    let mut call = Incident::with_members(5);
    call.split(&["0-2", "3-4"]).make("3", "alert").advance(1_000).restart("3", "empty");
    call.split(&["0-3", "4"]).becomes_call_of("0-3", 9_000).make("3", "alert").advance(1_000);
    call.make("3", "cancel").advance(1_000);
    call
}

#[test]
fn a_cancel_ends_an_earlier_alert_that_its_senders_disk_has_lost() {
    for restarted in [None, Some("3"), Some("4"), Some("0-2")] {
        let mut call = cancelled_on_an_empty_disk();
        restarted.into_iter().for_each(|who| _ = call.restart(who, "intact").advance(5_000));
        call.heal().advance(12_000);
        assert_eq!([0, 1, 2, 3, 4].map(|it| alerts(&mut call, it)), [0; 5], "{restarted:?}");
        call.finish();
    }
}

#[test]
fn a_cancel_after_a_recovery_ends_the_lost_alert_of_a_holder_who_has_restarted() {
    let mut call = Incident::with_members(5);
    call.split(&["0-2", "3-4"]).make("3", "alert").advance(1_000).restart("3", "empty");
    call.split(&["0-3", "4"]).becomes_call_of("0-3", 9_000).advance(1_000).restart("0-4", "intact");
    call.advance(9_000).make("3", "alert").advance(1_000).make("3", "cancel").advance(1_000);
    call.heal().advance(15_000);
    assert_eq!([0, 1, 2, 3, 4].map(|it| alerts(&mut call, it)), [0; 5]);
    call.finish();
}

#[test]
fn a_cancel_on_an_old_disk_ends_no_later_alert() {
    for is_emptied in [false, true] {
        let mut call = Incident::with_members(5);
        call.make("3", "alert")
            .advance(1_500)
            .make("3", "cancel")
            .advance(100)
            .make("3", "snapshot");
        if is_emptied {
            call.restart("3", "empty").advance(3_000);
        }
        call.make("3", "alert").advance(500).restart("3", "old").advance(12_000);
        assert_eq!([0, 1, 2, 3, 4].map(|it| alerts(&mut call, it)), [1; 5]);
        call.finish();
    }
}

#[test]
fn a_cancel_reaches_a_holder_in_a_later_call() {
    for is_early in [false, true] {
        let mut site = Incident::by_hand(2);
        let meet = |site: &mut Incident| {
            let ticket = site.start(0, false);
            site.join("1", &ticket).advance(2_000);
            ticket.branch_id()
        };
        let stands = |site: &mut Incident| {
            site.operate(1, |peer, _| peer.board().all().any(|it| it.stands()))
        };
        let first = meet(&mut site);
        write(&mut site, 0, Body::ALERT);
        [0, 1].into_iter().for_each(|it| site.advance(1_000).command(it, Peer::leave).unwrap());
        assert!(stands(site.advance(5_000)));
        (!is_early).then(|| meet(&mut site));
        site.operate(0, |peer, now| {
            peer.write_outside(first, 0, |board, by| board.withdraw(now, by, &Body::ALERT)).unwrap()
        });
        let unsent = |site: &mut Incident| site.operate(0, |peer, _| peer.board().unsent().count());
        assert_eq!(unsent(&mut site), 1);
        is_early.then(|| meet(&mut site));
        site.within(2_000, |site| !stands(site) && unsent(site) == 0);
    }
}

#[test]
fn a_cancel_ends_a_lost_alert_whose_holder_has_restarted_and_lost_a_merge() {
    let mut call = Incident::with_members(7);
    call.split(&["0-4", "5-6"]).advance(4_000).make("5", "regroup").becomes_call_of("5-6", 9_000);
    call.make("5", "alert").advance(1_000).restart("5", "empty").split(&["0-5", "6"]);
    call.restart("6", "intact").make("5", "join").becomes_call_of("0-5", 15_000);
    call.make("5", "alert").advance(1_000).make("5", "cancel").advance(1_000);
    call.heal().becomes_call_of("0-6", 20_000).advance(12_000);
    assert_eq!([0, 5, 6].map(|it| alerts(&mut call, it)), [0; 3]);
}
