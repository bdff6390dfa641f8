//! The knocks of a device that has lost all its calls.

use muster_base::{BranchId, Random, ms};
use muster_link::{Controller, Links};
use muster_net::{Door, LinkEvent};

use crate::net::{CALM, Net, address};

const GATE: BranchId = BranchId(*b"the id of a call");
const REQUEST: &[u8] = &[7; 700];
const TAP: usize = 32;

/// Peer 0 is on a device with so many `other_calls`, and has heard nothing for a second. Peer 1 keeps the gate.
fn out_of_range(other_calls: usize) -> (Net, Vec<Controller>) {
    let (mut net, controller) = (Net::new(2, CALM, 1), Controller::default());
    net.peers[0].links.share(&controller);
    let keeper = net.peers[1].links.incarnation();
    net.peers[0].links.open(net.now, keeper, muster_net::Role::Member, None);
    net.peers[1].links.set_gates(&[GATE]);
    net.peers[0].links.knock(net.now, GATE, address(1), b"hello");
    assert_eq!(answer(&mut net), 1);
    net.run(ms(1_000));
    net.sent.clear();
    (net, vec![controller; 1 + other_calls])
}

fn knock(net: &mut Net, door: Door) {
    muster_net::Net::knock(&mut net.peers[0].links, net.now, GATE, door, REQUEST);
}

/// Answers the knocks that come within 200 ms, and counts the answers that arrive.
fn answer(net: &mut Net) -> usize {
    for _ in 0..200 {
        net.run(ms(1));
        for (_, event) in std::mem::take(&mut net.peers[1].events) {
            if let LinkEvent::Knock(knock) = event {
                net.peers[1].links.answer(net.now, knock, b"come in");
            }
        }
    }
    net.peers[0].events.drain(..).filter(|it| matches!(it.1, LinkEvent::Answer { .. })).count()
}

fn knocks(net: &Net) -> Vec<usize> {
    net.sent_by(0).filter(|it| it.bytes[0] & 0xf == 2).map(|it| it.bytes.len()).collect()
}

/// The kbit/s of whole knocks that ten seconds of brisk knocking at nobody take.
fn kbit_in_vain(other_calls: usize) -> usize {
    let (mut net, _calls) = out_of_range(other_calls);
    for _ in 0..500 {
        knock(&mut net, Door::Known(address(66)));
        net.run(ms(20));
    }
    net.sent_by(0).map(|it| it.bytes.len()).filter(|it| *it > TAP).sum::<usize>() * 8 / 10_000
}

#[test]
fn several_calls_share_48_kbit_of_whole_knocks_and_an_only_call_has_no_bound() {
    let [several, only] = [2, 0].map(kbit_in_vain);
    assert!((44..=52).contains(&several) && only > 280, "{several} and {only} kbit/s");
}

#[test]
fn many_taps_in_flight_draw_the_knock_once_and_only_where_the_gate_is_kept() {
    let (mut net, _calls) = out_of_range(2);
    for door in [1, 1, 1, 66] {
        knock(&mut net, Door::Swept(address(door)));
    }
    assert_eq!(answer(&mut net), 1);
    assert!(matches!(knocks(&net)[..], [TAP, TAP, TAP, TAP, (700..)]), "{:?}", knocks(&net));
}

#[test]
fn a_tap_draws_less_than_itself_and_nothing_at_another_gate() {
    let (mut net, _calls) = out_of_range(2);
    knock(&mut net, Door::Swept(address(66)));
    net.run(ms(1));
    let tap = net.sent_by(0).last().unwrap().bytes.clone();
    assert!(net.inject(1, address(66), &tap));
    net.run(ms(100));
    assert_eq!(Vec::from_iter(net.sent_by(1).map(|it| it.bytes.len())), [13]);
    net.peers[1].links = Links::new(Random::from_seed([9; 32]));
    net.peers[1].links.set_gates(&[BranchId([1; 16])]);
    assert!(!net.inject(1, address(66), &tap));
}
