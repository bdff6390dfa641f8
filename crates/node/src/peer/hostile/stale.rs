//! A ticket to a call that has since been regrouped.

use super::{PEERS, Site, TICK, name};
use crate::BranchId;

/// Peer 2 has just begun to join with a ticket of `issuer`'s. Peer 1 has left peer 0 for the successor that is given.
fn join_after_a_regroup(seed: u64, issuer: usize) -> (Site, BranchId) {
    let mut site = Site::new(seed);
    let branch_id = site.peers[0].start_call(site.now, name(0), false);
    site.advance(TICK);
    let first = site.peers[0].invite(site.now, branch_id).unwrap();
    site.peers[1].join(site.now, &first);
    site.advance(600);
    let ticket = site.peers[issuer].invite(site.now, branch_id).unwrap();
    site.sides[0] = 1;
    site.advance(2_000);
    let successor = site.peers[1].regroup(site.now, branch_id).unwrap();
    site.peers[2].join(site.now, &ticket);
    (site, successor)
}

/// Whether peers 1 and 2 play anything in the next `millis`.
fn hears(site: &mut Site, millis: u64) -> [bool; 2] {
    site.tally.frames = [0; PEERS];
    site.advance(millis);
    [1, 2].map(|listener| site.tally.frames[listener] > 0)
}

#[test]
fn a_stale_ticket_that_a_stranger_leads_to_a_successor_sends_no_audio_until_it_is_confirmed() {
    for (seed, (issuer, is_heard)) in (0..8).flat_map(|it| [(it, (0, false)), (it, (1, true))]) {
        let (mut site, successor) = join_after_a_regroup(seed, issuer);
        assert_eq!(hears(&mut site, 2_000), [is_heard, true]);
        assert_eq!(hears(&mut site, 200), [is_heard, true]);
        site.peers[2].press(site.now, successor, site.now);
        assert_eq!(hears(&mut site, 200), [true, true]);
    }
}

#[test]
fn a_stale_ticket_is_led_to_a_successor_soon() {
    let heard_in_time = |issuer| {
        let (mut site, _) = join_after_a_regroup(0, issuer);
        site.advance(1_500);
        hears(&mut site, 200)
    };
    assert_eq!(heard_in_time(1), [true, true]);
    let [is_heard, is_in_time] = heard_in_time(0);
    assert!(!is_heard);
    muster_known::issue("An old ticket is slow after a regroup", "late", || {
        assert!(is_in_time, "late")
    });
}
