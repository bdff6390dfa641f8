//! A callsign that is also somebody else's name.

use muster_node::*;

use crate::lan::{Lan, card};
use crate::{ANA, BEN};

/// Ben has this name. Di has this callsign, has rung Ana in vain, and is out of reach.
fn after_a_missed_ring(name: &str, callsign: &str) -> Lan {
    let mut lan = Lan::of(&["Ana Silva", name], 0);
    let di = lan.add(card(&lan.authority, "Di Cole", callsign));
    lan.ring_up(di, ANA);
    lan.act(di, Peer::end_ring).unwrap();
    lan.advance(2_000);
    lan.unplugged.insert(di);
    lan
}

#[test]
fn to_ring_one_answers_no_caller_who_has_it_for_a_name() {
    let mut lan = after_a_missed_ring("Charlie", "CHARLIE");
    lan.ring_up(BEN, ANA);
    let rung = lan.act(ANA, |peer, now| peer.ring(now, "CHARLIE".parse().unwrap()));
    assert_eq!(rung, Err(RingError::UnderWay));
}

#[test]
fn the_search_for_one_answers_no_caller_who_has_it_for_a_name() {
    let mut lan = after_a_missed_ring("Charlie", "CHARLIE");
    lan.ring(ANA, "CHARLIE");
    lan.ring(BEN, "MED-0");
    lan.misses(BEN, Miss::Busy, 3_000);
    assert!(lan.branch_ids(ANA).is_empty());
}

#[test]
fn one_is_known_without_its_accents_and_hyphens() {
    for (name, callsign, typed) in
        [("Jose Fox", "JOSÉ", "JOSE"), ("Mary Ann Fox", "MARY-ANN", "mary ann")]
    {
        let mut lan = after_a_missed_ring(name, callsign);
        lan.ring(ANA, typed);
        lan.advance(9_000);
        assert!(lan.devices[BEN].rings.is_empty(), "{typed} rang {name}");
    }
}

#[test]
fn one_is_known_however_many_have_rung_since() {
    let mut lan = after_a_missed_ring("Charlie Fox", "CHARLIE");
    for number in 0..20 {
        let caller = lan.add(card(&lan.authority, "Al Roe", &format!("LOG-{number}")));
        lan.ring_up(caller, ANA);
        lan.act(ANA, Peer::end_ring).unwrap();
        lan.advance(1_000);
    }
    lan.ring(ANA, "CHARLIE");
    lan.advance(9_000);
    assert!(lan.devices[BEN].rings.is_empty());
}

#[test]
fn one_that_is_typed_to_the_letter_rings_nobody_whose_own_differs_by_a_mark() {
    let mut lan = after_a_missed_ring("Ben Okafor", "MED.1");
    lan.ring(ANA, "MED.1");
    lan.advance(9_000);
    assert!(lan.devices[BEN].rings.is_empty(), "MED-1 was rung");
}
