//! Ways to stay stuck that are not mended, though no link is full. One Regroup or ticket ends each.

use muster_lab::sim::Incident;
use muster_node::{Opening, Peer};

use crate::disks::call_of;

const STUCK: &str = "Calls stay stuck or apart";

#[test]
fn a_signer_who_misses_the_end_of_a_recovery_and_hangs_up_freezes_nobody() {
    muster_known::issue(STUCK, "the call is frozen", || {
        let (mut call, _) = call_of(2, 1);
        let closed = call.make("0,1", "kill").restart("0,1", "intact").branch_ids(0);
        call.within(3_000, |call| call.branch_ids(0) != closed);
        call.make("1", "kill").split(&["0", "1"]).advance(1_000).restart("1", "intact");
        call.command(1, Peer::leave).unwrap();
        assert_eq!(call.advance(500).heal().advance(10_000).members(0), [0], "the call is frozen");
    });
}

#[test]
fn one_who_hangs_up_in_a_frozen_call_and_gives_a_ticket_that_leads_nowhere_can_regroup() {
    let (mut call, _) = call_of(2, 1);
    call.split(&["0", "1"]).advance(3_000).command(1, Peer::regroup).unwrap();
    let ticket = call.advance(500).invite(1);
    call.make("1", "kill").command(0, Peer::leave).unwrap();
    call.advance(500).join("0", &ticket).advance(5_000);
    assert!(call.command(0, Peer::regroup).is_ok(), "Regroup is refused");
    call.advance(1_000).heal().restart("1", "intact").within(10_000, |call| call.all_hear("0,1"));
}

/// Peer 2 is revoked during a blackout, and the first so many of the three have the notice.
fn closes_beside_the_revoked(informed: usize) {
    let mut call = Incident::by_hand_with(3, "seed = 1");
    call.issue_cards("0-2", &["MED"]).show_lan("0-2", 0);
    call.join_channel("0-2", "MED", Opening::WithCompany).becomes_call_of("0-2", 5_000);
    let card = call.advance(3_000).operate(2, |peer, _| peer.card().cloned()).unwrap();
    let notice = call.authority().revoke(card.credential());
    call.make("0-2", "kill").split(&["0", "1", "2"]).restart("0-2", "intact");
    (0..informed).for_each(|it| call.operate(it, |peer, _| peer.take_notices([notice.clone()])));
    assert!(call.advance(500).heal().advance(10_000).is_call_of("0,1"), "the call is frozen");
}

#[test]
fn a_channel_closes_though_a_member_is_revoked_during_the_blackout() {
    closes_beside_the_revoked(2);
}

#[test]
fn it_does_so_too_if_that_member_has_its_own_notice() {
    closes_beside_the_revoked(3);
}
