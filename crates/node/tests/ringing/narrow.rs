//! Paths that drop long datagrams without a word.

use muster_link::is_slice;
use muster_node::*;

use crate::lan::{Lan, address, name};
use crate::{ANA, BEN, TEAM};

/// What IPv6 leaves of 576 bytes.
const NARROWEST: usize = 528;
const PEOPLE: usize = 10;

/// A call of all but Ben, and a ticket to it.
fn call(seed: u8) -> (Lan, Ticket) {
    let mut lan = Lan::of(&["Somebody"; PEOPLE], seed);
    let branch_id = lan.act(ANA, |peer, now| peer.start_call(now, name("Flood"), false));
    lan.advance(10);
    let ticket = lan.act(ANA, |peer, now| peer.invite(now, branch_id)).unwrap();
    for who in BEN + 1..PEOPLE {
        lan.act(who, |peer, now| peer.join(now, &ticket));
    }
    lan.within(3_000, |lan| (BEN + 1..PEOPLE).all(|who| lan.devices[who].frames > 0));
    (lan, ticket)
}

fn tunnel(lan: &mut Lan, who: usize, width: usize) {
    lan.widths.extend((0..PEOPLE).flat_map(|other| [((who, other), width), ((other, who), width)]));
}

fn sliced(lan: &Lan) -> impl Iterator<Item = (usize, usize)> {
    lan.sent.iter().filter(|sent| is_slice(&sent.2)).map(|sent| (sent.0, sent.1))
}

/// The last to join leaves, and Ben hears all the others under the new key.
fn change_view(lan: &mut Lan, leaver: usize) {
    crate::hang_up(lan, leaver);
    lan.within(2_000, |lan| lan.devices[leaver].peer.status(lan.now).is_empty());
    lan.advance(1_000);
    lan.devices[BEN].frames = 0;
    lan.advance(200);
    assert!(lan.devices[BEN].frames >= 9 * (leaver - 1));
}

#[test]
fn a_joiner_behind_a_narrow_tunnel_hears_and_nobody_else_gets_slices() {
    for (seed, width) in [(0, NARROWEST), (1, 972), (2, 1_100)] {
        let (mut lan, ticket) = call(seed);
        tunnel(&mut lan, BEN, width);
        lan.act(BEN, |peer, now| peer.join(now, &ticket));
        lan.within(2_500, |lan| lan.devices[BEN].frames > 0);
        change_view(&mut lan, PEOPLE - 1);
        assert!(sliced(&lan).all(|(from, to)| from == BEN || to == BEN));
    }
}

#[test]
fn a_path_that_narrows_is_sliced_until_it_widens() {
    let (mut lan, ticket) = call(3);
    lan.act(BEN, |peer, now| peer.join(now, &ticket));
    change_view(&mut lan, PEOPLE - 1);
    assert_eq!(sliced(&lan).count(), 0);

    tunnel(&mut lan, BEN, NARROWEST);
    change_view(&mut lan, PEOPLE - 2);
    change_view(&mut lan, PEOPLE - 3);
    assert!(lan.devices[ANA].peer.is_narrow(address(BEN)));

    lan.widths.clear();
    change_view(&mut lan, PEOPLE - 4);
    assert!(!lan.devices[ANA].peer.is_narrow(address(BEN)));
}

#[test]
fn a_ring_gets_through_a_narrow_tunnel() {
    let mut lan = Lan::of(&TEAM, 4);
    tunnel(&mut lan, BEN, NARROWEST);
    lan.ring_up(ANA, BEN);
    lan.answer(ANA, BEN);
}
