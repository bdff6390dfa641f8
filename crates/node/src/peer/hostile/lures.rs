//! Somebody who has just been expelled, and kept its links, says that the call has gone on elsewhere.

use muster_membership::{Legacy, Membership};

use super::{PEERS, Site, TICK, address, name};
use crate::BranchId;

const EXPELLED: usize = 2;
/// Its second device, which has a call of its own.
const STRANGER: usize = 3;

impl Site {
    /// A call of three that has come through a blackout, and so may have relatives.
    fn successor() -> (Self, BranchId) {
        let mut site = Site::new(0);
        let branch_id = site.peers[0].start_call(site.now, name(0), false);
        site.advance(TICK);
        let ticket = site.peers[0].invite(site.now, branch_id).unwrap();
        (1..3).for_each(|peer| _ = site.peers[peer].join(site.now, &ticket));
        site.advance(1_000);
        (0..3).for_each(|peer| site.peers[peer] = site.boot(peer));
        site.advance(5_000);
        let successor = site.peers[0].status(site.now)[0].branch_id;
        assert_ne!(successor, branch_id);
        (site, successor)
    }

    /// Has `mover` propose a merge into the only branch of `host`, and show its members the way.
    fn lead(&mut self, mover: usize, host: usize) {
        let [mover, host] = self.peers.get_disjoint_mut([mover, host]).unwrap();
        let winner = host.calls.branches().next().unwrap();
        let ticket = winner.membership.invite(&winner.links, &[address(STRANGER)]).unwrap();
        let own = mover.calls.branches_mut().next().unwrap();
        own.lend(|it, net| it.head_for(self.now, net, &winner.membership, &ticket));
    }

    fn agree_to_all(&mut self) {
        for peer in &mut self.peers {
            for status in peer.status(self.now) {
                status
                    .polls
                    .iter()
                    .for_each(|it| _ = peer.vote(self.now, status.branch_id, it.id, true));
            }
        }
    }
}

#[test]
fn whoever_has_voted_to_expel_a_member_does_not_follow_it() {
    let (mut site, branch_id) = Site::successor();
    let view = site.peers[EXPELLED].newest_views().next().unwrap();
    let (forger, estate) = (&mut site.peers[STRANGER], Legacy::of(&view).into());
    let forgery = Membership::succeed(site.now, forger.who.clone(), forger.random.fork(), estate);
    forger.begin(site.now, forgery);
    let (subject, leader) = (site.peers[EXPELLED].who.identity.device(), 0);
    site.peers[leader].expel(site.now, branch_id, subject).unwrap();
    let has_committed = |site: &Site| {
        site.peers[leader].calls.branches().next().unwrap().membership.view().unwrap().barred.len()
            == 1
    };
    for _ in 0..200 {
        if !has_committed(&site) {
            site.agree_to_all();
            site.advance(TICK);
        }
    }
    // The certificate is lost, so peer 1 has only its vote.
    assert!(has_committed(&site));
    (site.sides[leader], site.tally.frames) = (1, [0; PEERS]);
    site.lead(EXPELLED, STRANGER);
    site.advance(500);
    assert!(
        site.peers[1]
            .calls
            .branches_mut()
            .next()
            .unwrap()
            .membership
            .view()
            .unwrap()
            .barred
            .is_empty()
    );

    site.sides[leader] = 0;
    for _ in 0..50 {
        site.agree_to_all();
        site.advance(100);
    }
    let branch_ids = [0, 1].map(|peer| site.peers[peer].status(site.now)[0].branch_id);
    assert_eq!((branch_ids, site.tally.frames[STRANGER]), ([branch_id; 2], 0));
}

#[test]
fn word_to_merge_into_this_very_call_is_ignored() {
    let (mut site, branch_id) = Site::successor();
    site.lead(0, 1);
    site.advance(20_000);
    for peer in &mut site.peers[..3] {
        assert!(
            peer.calls.branches().count() == 1
                && peer.calls.branches_mut().next().unwrap().id() == branch_id
                && peer.calls.branches_mut().next().unwrap().is_shown()
        );
        assert_eq!(
            peer.calls.branches_mut().next().unwrap().membership.view().unwrap().seats.len(),
            3
        );
    }
}
