//! Recorders and gateways, which have nobody to press Regroup. Each story is played on a channel, and
//! in a call that is joined by ticket.

use muster_lab::sim::Incident;
use muster_node::{BranchId, Kind, Peer};

use crate::{for_seeds, gather, site};

const RECORDER: usize = 2;
const GATEWAY: usize = 3;

/// Persons 0 and 1, a recorder and a gateway are all that is left of a call of nine.
fn frozen(seed: u64) -> (Incident, Vec<BranchId>) {
    let mut site = site(9, seed);
    site.start_as(RECORDER, Kind::Recorder).start_as(GATEWAY, Kind::Gateway).show_lan("2,3", 0);
    if seed.is_multiple_of(2) {
        gather(&mut site, "0-8");
    } else {
        let ticket = site.start(0, false);
        site.join("1-8", &ticket).becomes_call_of("0-8", 3_000);
    }
    let branch_id = site.advance(4_000).make("4-8", "kill").advance(3_000).branch_ids(0);
    (site, branch_id)
}

fn regroup(site: &mut Incident, person: usize) {
    site.command(person, Peer::regroup).unwrap();
}

#[track_caller]
fn stays(site: &mut Incident, peers: &[usize], branch_id: &[BranchId]) {
    for _ in 0..100 {
        site.advance(50);
        assert!(peers.iter().all(|peer| site.branch_ids(*peer) == branch_id));
    }
}

#[test]
fn both_wait_for_a_member_to_regroup_and_then_follow_where_a_person_does_not() {
    for_seeds(0..4, |seed| {
        let (mut site, branch_id) = frozen(seed);
        stays(&mut site, &[RECORDER, GATEWAY], &branch_id);
        regroup(site.listen(), 0);
        site.becomes_call_of("0,2,3", 1_000);
        assert!(site.longest_gap("0,2,3") <= crate::PROMISED_GAP);
        stays(&mut site, &[1], &branch_id);
    });
}

#[test]
fn both_follow_late_though_the_member_has_restarted_since() {
    for_seeds(0..2, |seed| {
        let (mut site, _) = frozen(seed);
        regroup(site.split(&["0", "1-8"]), 0);
        site.advance(20_000).restart("0", "intact").advance(2_000);
        site.heal().becomes_call_of("0,2,3", 3_000);
    });
}

#[test]
fn a_gateway_follows_neither_a_member_who_cannot_hear_it_nor_a_recorder() {
    for_seeds(0..2, |seed| {
        let (mut site, branch_id) = frozen(seed);
        site.operate(GATEWAY, |peer, _| peer.follow_without_key());
        regroup(site.restart("0", "intact").advance(3_000), 0);
        site.becomes_call_of("0,2", 2_000);
        stays(&mut site, &[GATEWAY], &branch_id);
        assert!(!site.hears(0, GATEWAY));
        regroup(&mut site, 1);
        site.becomes_call_of("0-3", 3_000);
    });
}

#[test]
fn a_gateway_with_no_key_follows_only_by_its_operators_choice() {
    for_seeds(0..2, |seed| {
        let (mut site, branch_id) = frozen(seed);
        regroup(site.restart("2,3", "intact").advance(3_000), 0);
        site.becomes_call_of("0,2", 2_000);
        stays(&mut site, &[GATEWAY], &branch_id);
        site.restart("3", "intact").operate(GATEWAY, |peer, _| peer.follow_without_key());
        site.becomes_call_of("0,2,3", 3_000);
    });
}

#[test]
fn neither_follows_a_member_whom_it_shuts_out() {
    for_seeds(0..2, |seed| {
        let (mut site, branch_id) = frozen(seed);
        let lost = site.operate(0, |peer, _| peer.card().unwrap().credential().clone());
        let notice = site.split(&["0,1", "2-8"]).authority().revoke(&lost);
        for peer in [RECORDER, GATEWAY] {
            site.operate(peer, |peer, _| peer.take_notices([notice.clone()]));
        }
        regroup(&mut site, 0);
        stays(site.heal(), &[RECORDER, GATEWAY], &branch_id);
    });
}

#[test]
fn neither_founds_a_call_when_the_member_dies_before_they_are_in() {
    for_seeds(0..2, |seed| {
        let (mut site, branch_id) = frozen(seed);
        regroup(&mut site, 0);
        site.within(1_000, |site| {
            site.operate(GATEWAY, |peer, _| peer.trying(branch_id[0]).is_some())
        });
        stays(site.make("0", "kill").advance(15_000), &[RECORDER, GATEWAY], &branch_id);
    });
}
