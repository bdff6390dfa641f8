//! A new notice overtakes the old ones, however many those are.

use std::ops::Range;
use std::sync::LazyLock;

use muster_lab::cards::notice;
use muster_lab::sim::Incident;
use muster_node::Notice;

use crate::{MED, gather};

const SEED: u64 = 1;
/// Those of cards that nobody in the site has.
static OLD: LazyLock<Vec<Notice>> = LazyLock::new(|| notices(100..8_100));

fn notices(peers: Range<usize>) -> Vec<Notice> {
    peers.map(|peer| notice(SEED, peer)).collect()
}

/// Peer 0 is the introducer of all the others, and nobody is in a call. The `holders` have the old notices.
fn introduced(people: usize, holders: Range<usize>, loss: u8) -> Incident {
    let settings = format!("seed = {SEED}\nnetwork = {{ delay_ms = 25, loss_percent = {loss} }}");
    let mut site = Incident::by_hand_with(people, &settings);
    site.issue_cards(&format!("0-{}", people - 1), &[MED]);
    holders.for_each(|peer| site.operate(peer, |it, _| it.restore_notices(OLD.clone())));
    let introducer = site.address(0);
    (1..people).for_each(|peer| site.operate(peer, |it, _| it.add_typed(introducer)));
    site.advance(3_000);
    site
}

fn all_hold(site: &mut Incident, mut peers: Range<usize>, notices: &[Notice]) -> bool {
    peers
        .all(|peer| notices.iter().all(|it| site.peer(peer).unwrap().notices().revokes(&it.device)))
}

#[test]
fn new_notices_go_from_a_client_through_its_introducer_to_the_others_at_once() {
    for (holders, batch) in [(0..0, 3), (0..12, 3), (0..12, 40)] {
        let (mut site, new) = (introduced(12, holders, 0), notices(20..20 + batch));
        site.operate(1, |it, _| it.take_notices(new.clone()));
        site.within(1_000, |it| all_hold(it, 0..12, &new));
    }
}

#[test]
fn they_overtake_a_backlog_which_then_arrives_whole() {
    let (mut site, new) = (introduced(3, 0..2, 5), notices(20..30));
    site.operate(1, |it, _| it.take_notices(new.clone()));
    site.within(5_000, |it| all_hold(it, 0..3, &new));
    assert!(!all_hold(&mut site, 2..3, &OLD));
    site.within(300_000, |it| it.peer(2).unwrap().notices().summary().count == 8_010);
    assert!(all_hold(&mut site, 2..3, &OLD));
}

#[test]
fn those_that_two_sides_took_during_an_outage_cross_when_it_ends() {
    let (mut site, new) = (introduced(3, 0..3, 0), notices(20..40));
    site.split(&["0,1", "2"]).operate(1, |it, _| it.take_notices(new[..10].to_vec()));
    site.operate(2, |it, _| it.take_notices(new[10..].to_vec()));
    site.advance(2_000).heal().within(5_000, |it| all_hold(it, 0..3, &new));
}

#[test]
fn in_a_call_a_batch_does_not_wait_for_the_old_ones_to_be_compared() {
    let (mut site, new) = (crate::site_with(4, SEED, "delay_ms = 100"), notices(20..30));
    (0..4).for_each(|peer| site.operate(peer, |it, _| it.restore_notices(OLD.clone())));
    gather(&mut site, "0-3");
    site.advance(5_000).operate(1, |it, _| it.take_notices(new.clone()));
    site.within(3_000, |it| all_hold(it, 0..4, &new));
}
