//! A later release's optional messages, as this one meets them.

use muster_node::*;

use crate::introductions::{enrol, revoke, together, via};
use crate::lan::Lan;

const UNKNOWN: [u16; 3] = [0, 200, u16::MAX];

/// An introducer that does not carry, and a team of three that asks it.
fn camp() -> Lan {
    let mut lan = Lan::of(&[], 0);
    enrol(&mut lan, "Base", &["HQ"]);
    for _ in 0..3 {
        let who = enrol(&mut lan, "Ana", &["MED"]);
        via(&mut lan, who, 0);
    }
    lan.within(10_000, |lan| together(lan, &[1, 2, 3]));
    lan.advance(1_000);
    lan
}

fn contacts(lan: &Lan, who: usize) -> Vec<Contact> {
    lan.devices[who].peer.contacts(lan.now).collect()
}

#[test]
fn unknown_kinds_are_skipped_on_every_way_and_the_call_goes_on() {
    let mut lan = camp();
    let (views, mut sent) = (lan.devices[1].peer.newest_views().last(), 0);
    let ways = Vec::from_iter(contacts(&lan, 1).into_iter().chain(contacts(&lan, 0)));
    assert!(ways.iter().any(|it| matches!(it.way, Way::Seat(..))));
    assert!(ways.iter().any(|it| matches!(it.way, Way::Introducer(_))));
    assert!(ways.iter().any(|it| matches!(it.way, Way::Client(_))));
    for who in 0..4 {
        for to in contacts(&lan, who) {
            for (kind, length) in UNKNOWN.into_iter().zip([0, 7, MAX_EXTRA]) {
                assert!(lan.act(who, |peer, now| peer.send_extra(now, &to, kind, vec![9; length])));
                sent += 1;
            }
            assert!(!lan.act(who, |it, now| it.send_extra(now, &to, 0, vec![9; MAX_EXTRA + 1])));
            lan.advance(100);
        }
    }
    assert_eq!(lan.devices.iter().map(|it| it.peer.skipped_extras()).sum::<u64>(), sent);
    lan.talk(1, 3);
    assert_eq!(lan.devices[1].peer.newest_views().last(), views);
}

#[test]
fn none_goes_to_a_revoked_device_or_is_taken_from_one() {
    for told in [0, 1] {
        let mut lan = camp();
        let [lost, teller] = [3, told].map(|it| lan.devices[it].peer.device());
        let (out, back) = (contacts(&lan, told), contacts(&lan, 3));
        revoke(&mut lan, 3, told);
        assert!(contacts(&lan, told).iter().all(|it| it.device != lost));
        for to in out {
            let is_sent = lan.act(told, |peer, now| peer.send_extra(now, &to, 0, vec![]));
            assert_eq!(is_sent, to.device != lost);
        }
        let back = Vec::from_iter(back.into_iter().filter(|it| it.device == teller));
        assert!(!back.is_empty());
        for to in back {
            assert!(lan.act(3, |peer, now| peer.send_extra(now, &to, 0, vec![])));
        }
        lan.advance(200);
        assert_eq!([3, told].map(|it| lan.devices[it].peer.skipped_extras()), [0, 0]);
    }
}
