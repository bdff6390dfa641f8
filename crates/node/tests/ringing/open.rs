//! Known issues of long paths and thin uplinks. Each test is expected to fail.

use muster_known::issue;

use crate::introductions::{enrol, together, via};
use crate::lan::{Lan, address};
use crate::{ANA, BEN, CY};

/// Device 0 carries, and sends no more than `kbit`. So many people are each behind a NAT of their own.
fn carried(people: usize, kbit: Option<u32>, far: u32) -> Lan {
    let (mut lan, team) = (Lan::of(&[], 1), Vec::from_iter(1..=people));
    enrol(&mut lan, "Base", &[]);
    assert!(lan.act(0, |peer, _| peer.carry()));
    lan.act(0, |peer, now| peer.state_uplink(now, kbit));
    lan.far.insert(people, far);
    for who in team.clone() {
        enrol(&mut lan, "Ana", &["MED"]);
        lan.nats.insert(who, who as u8);
        via(&mut lan, who, 0);
    }
    lan.within(60_000, |lan| together(lan, &team));
    lan.advance(5_000);
    lan
}

#[test]
fn a_carrier_keeps_to_its_stated_uplink() {
    let mut lan = carried(3, Some(120), 0);
    let before = lan.bytes_from(0);
    lan.advance(5_000);
    let kbit = (lan.bytes_from(0) - before) * 8 / 5_000;
    issue("A stated uplink is not kept", "it sends", || assert!(kbit <= 120, "it sends {kbit}"));
}

#[test]
fn a_shared_name_rings_nobody_though_one_of_its_bearers_is_far() {
    let mut lan = Lan::of(&["Ana Silva", "Sam Lee", "Sam Lee"], 0);
    lan.far.insert(CY, 400);
    lan.ring(ANA, "Sam Lee");
    lan.advance(5_000);
    issue("A ring by name can go wrong", "the nearer", || {
        assert!(lan.devices[BEN].rings.is_empty(), "the nearer is rung");
    });
}

#[test]
fn a_carrier_is_kept_over_a_round_trip_of_most_of_a_second() {
    let mut lan = carried(2, None, 370);
    lan.silent = [1, 2].into();
    lan.advance(3_000);
    lan.silent.remove(&2);
    let is_given_up = (0..1_000).any(|_| {
        lan.advance(10);
        lan.act(2, |peer, now| !peer.unanswered(now).carriers.is_empty())
    });
    issue("A long path loses its carrier", "for dead", || assert!(!is_given_up, "taken for dead"));
}

/// The host dials TCP only to the carriers that a peer calls unanswered.
fn asks_for_tcp(mut lan: Lan, who: usize) {
    lan.unplugged.insert(0);
    via(&mut lan, who, 0);
    let asks = (0..200).any(|_| {
        lan.advance(150);
        lan.act(who, |peer, now| peer.unanswered(now).carriers.contains(&address(0)))
    });
    issue("A carrier can be missed", "no TCP", || assert!(asks, "no TCP is tried"));
}

#[test]
fn tcp_is_tried_though_a_colleague_answers_by_udp() {
    let mut lan = Lan::of(&[], 1);
    let [_, ana, sam] = ["Base", "Ana", "Sam"].map(|it| enrol(&mut lan, it, &[it]));
    via(&mut lan, ana, sam);
    lan.advance(2_000);
    asks_for_tcp(lan, ana);
}

#[test]
fn tcp_is_tried_to_a_former_introducer_which_may_carry_by_now() {
    let mut lan = Lan::of(&[], 1);
    let [base, ana] = ["Base", "Ana"].map(|it| enrol(&mut lan, it, &[it]));
    lan.act(ana, |peer, _| peer.restore_introducer(address(base)));
    asks_for_tcp(lan, ana);
}
