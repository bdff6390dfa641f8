//! What counts as a sign of life, and what an unproven address may be sent.

use muster_base::{Incarnation, ms};
use muster_net::{LinkEvent, Role};

use crate::message;
use crate::net::{CALM, MEMBER, Net, address};

#[test]
fn a_link_is_proven_in_one_round_trip_and_delivers_before_that() {
    let mut net = Net::new(2, CALM, 1);
    net.open(0, 1, MEMBER);
    net.open(1, 0, MEMBER);
    net.send(0, [1], b"hello");
    net.probe(1, 0);
    net.run(ms(26));
    assert_eq!(net.messages(1).count(), 1);
    assert_eq!(net.health(1, 0).heard_at, None);
    net.run(ms(25));
    assert!(net.health(0, 1).in_touch_at.is_some() && net.health(1, 0).in_touch_at.is_some());
    assert_eq!(net.health(0, 1).round_trip, ms(50));
}

#[test]
fn what_came_just_before_the_link_opened_is_delivered() {
    for (wait, delivered) in [(200, 1), (500, 0)] {
        let mut net = Net::new(2, CALM, 1);
        net.open(0, 1, Role::Guest);
        net.send(0, [1], b"early");
        net.run(ms(30));
        net.cut(0, 1);
        net.run(ms(wait));
        net.open(1, 0, Role::Guest);
        net.run(ms(0));
        assert_eq!(net.messages(1).count(), delivered);
    }
}

#[test]
fn low_order_keys_and_our_own_open_nothing() {
    let mut net = Net::new(1, CALM, 1);
    let mut one = [0; 32];
    one[0] = 1;
    for peer in [Incarnation([0; 32]), Incarnation(one), net.id(0)] {
        net.peers[0].links.open(net.now, peer, MEMBER, Some(address(9)));
    }
    assert_eq!(net.peers[0].links.peers().count(), 0);
}

#[test]
fn a_reopened_link_reuses_no_counter_and_still_works() {
    let mut net = Net::call(2, CALM, 1);
    let peer = net.id(1);
    for round in 0..5 {
        net.peers[0].links.close(&peer);
        net.open(0, 1, MEMBER);
        net.send(0, [1], &[round]);
        net.run(ms(200));
        assert!(net.health(0, 1).in_touch_at.is_some());
    }
    assert_eq!(net.messages(1).count(), 5);
    let counters: Vec<_> = net.sent_by(0).map(|packet| packet.bytes[5]).collect();
    assert!(counters.is_sorted_by(|a, b| a < b), "{counters:?}");
}

#[test]
fn old_datagrams_do_not_bring_a_reopened_link_to_life() {
    let mut net = Net::new(2, CALM, 1);
    net.open(0, 1, MEMBER);
    net.open(1, 0, MEMBER);
    net.streams.push((0, 1));
    net.run(ms(500));
    net.cut(0, 1);
    net.run(ms(500));
    let heard = net.frames(1).count();
    let (recorded, peer) = (net.sent_by(0).cloned().collect::<Vec<_>>(), net.id(0));
    net.peers[1].links.close(&peer);
    net.open(1, 0, MEMBER);
    for packet in recorded.iter().chain(&recorded) {
        net.inject(1, packet.from, &packet.bytes);
    }
    assert_eq!(net.health(1, 0).heard_at, None);
    assert_eq!((heard, net.frames(1).count()), (25, 50), "each frame is delivered just once");
}

#[test]
fn a_replay_is_no_sign_of_life() {
    let mut net = Net::call(2, CALM, 1);
    net.run(ms(1_100));
    let recorded: Vec<_> = net.sent_by(0).cloned().collect();
    net.cut(0, 1);
    net.run(ms(1_000));
    let before = net.health(1, 0).heard_at;
    for packet in recorded {
        net.inject(1, packet.from, &packet.bytes);
    }
    assert_eq!(net.health(1, 0).heard_at, before);
}

#[test]
fn a_datagram_with_any_bit_flipped_is_refused() {
    let mut net = Net::call(2, CALM, 1);
    net.cut(0, 1);
    net.send(0, [1], b"exact");
    net.run(ms(0));
    let packet = net.sent[0].clone();
    for bit in 0..packet.bytes.len() * 8 {
        let mut bytes = packet.bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(!net.inject(1, packet.from, &bytes));
    }
    assert!(!net.inject(0, address(1), &packet.bytes), "nor is it taken when reflected");
    assert!(net.inject(1, packet.from, &packet.bytes));
}

#[test]
fn an_unproven_address_gets_a_small_allowance_and_is_still_probed() {
    let mut net = Net::new(2, CALM, 1);
    net.open(0, 1, MEMBER);
    net.streams.push((0, 1));
    net.send(0, [1], &message(100_000, 1));
    net.run(ms(1_000));
    assert!(net.sent.iter().map(|packet| packet.bytes.len()).sum::<usize>() <= 6_400);
    net.open(1, 0, MEMBER);
    net.run(ms(200));
    assert_eq!(net.messages(1).count(), 1);
}

#[test]
fn a_peer_that_cannot_hear_us_is_heard_but_not_in_touch() {
    let mut net = Net::call(2, CALM, 1);
    net.cuts.insert((0, 1));
    let cut_at = net.now;
    net.run(ms(3_000));
    let health = net.health(0, 1);
    assert!(net.now - health.heard_at.unwrap() <= ms(400));
    assert!(health.in_touch_at.unwrap() <= cut_at + ms(50), "{health:?}, cut at {cut_at:?}");
}

#[test]
fn probes_are_spaced_and_fetch_the_status() {
    let mut net = Net::call(2, CALM, 1);
    net.peers[1].links.set_status(b"view 7");
    net.run(ms(1));
    let peer = net.id(1);
    for _ in 0..60 {
        net.peers[0].links.probe(net.now, &peer);
        net.run(ms(1));
    }
    assert_eq!(net.sent_by(0).count(), 4);
    let news: Vec<_> = net.peers[0].events.iter().map(|(_, event)| event).collect();
    assert!(matches!(news[..], [LinkEvent::Status(_, status)] if status == b"view 7"));
}
