//! Whoever has been outside for 2.5 s is told, whatever anybody claims, and so are the members in reach.

use muster_lab::sim::Incident;
use muster_node::Opening::WithCompany;
use muster_node::{Peer, Refusal};

use crate::{MED, for_seeds, gather, refusal, site, site_with};

/// The limit, and a step of the simulator's clock.
const TOLD_BY: u64 = 2_520;

#[test]
fn whoever_comes_onto_a_channel_as_its_call_freezes_is_told_in_time() {
    for_seeds(1..5, |seed| {
        let mut site = site_with(5, seed, "delay_ms = 60");
        gather(&mut site, "0-3");
        site.advance(2_000).make("0,1", "kill").join_channel("4", MED, WithCompany);
        site.within(TOLD_BY, |site| refusal(site, 4).is_some());
        site.within(1_000, |site| site.is_told(4));
    });
}

/// Of seven on a channel, peers 0 to 3 die. Peer 7 comes to relieve them, and knows only of peer 4.
fn relief_that_knows_one_survivor(seed: u64) -> Incident {
    let settings = format!("seed = {seed}\nnetwork.delay_ms = 10");
    let mut site = Incident::by_hand_with(8, &settings);
    gather(site.issue_cards("0-7", &[MED]).show_lan("0-6", 0), "0-6");
    site.advance(1_000).make("0-3", "kill").advance(4_000);
    let (known, address) = (site.device(4), site.operate(4, |peer, _| peer.addresses()[0]));
    site.operate(7, |peer, _| peer.remember(known, address));
    site.join_channel("7", MED, WithCompany);
    site
}

#[test]
fn every_survivor_is_told_of_a_relief_that_has_met_only_one() {
    for_seeds(0..4, |seed| {
        relief_that_knows_one_survivor(seed)
            .within(3_000, |site| (4..8).all(|it| site.is_told(it)));
    });
}

#[test]
fn that_relief_gets_to_a_survivor_who_regroups_though_the_one_it_knows_stays() {
    for_seeds(0..4, |seed| {
        let mut site = relief_that_knows_one_survivor(seed);
        site.advance(3_000).command(5, Peer::regroup).unwrap();
        site.becomes_call_of("5,7", 3_000);
    });
}

#[test]
fn a_newcomer_whom_only_a_dropped_member_answers_is_told_in_time() {
    for_seeds(0..4, |seed| {
        let mut call = Incident::by_hand_with(4, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        let first = call.start(0, false);
        let ticket = call.join("1,2", &first).becomes_call_of("0-2", 2_000).invite(2);
        call.split(&["0,1", "2,3"]).advance(4_000).step("do = 'disk', who = '0,1', sync_ms = 600");
        call.heal().within(2_000, |call| call.view_number(2) == 0);
        call.make("0,1", "kill");
        for _ in 0..TOLD_BY / 420 {
            call.join("3", &ticket).advance(420);
        }
        assert!(refusal(&mut call, 3).is_some());
    });
}

#[test]
fn a_call_that_has_a_quorum_and_decides_nothing_is_stalled_and_allows_a_regroup() {
    for_seeds(0..4, |seed| {
        let mut site = site(4, seed);
        gather(&mut site, "0-2");
        site.advance(1_000).step("do = 'disk', who = '1,2', sync_ms = 600000");
        site.join_channel("3", MED, WithCompany).advance(2_000);
        assert!(site.command(0, Peer::regroup).is_err());
        site.within(1_000, |site| (0..4).all(|it| refusal(site, it) == Some(Refusal::Stalled)));
        site.command(0, Peer::regroup).unwrap();
        site.talk_by_regrouping("0,3", 3_000);
    });
}
