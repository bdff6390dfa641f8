//! What links cost when little happens, in simulated packets and bytes.

use muster_link::ms;

use crate::net::{CALM, FIELD, Net};

#[test]
fn an_idle_call_stays_within_its_budget() {
    for (members, kbit) in [(8, 20), (60, 100)] {
        let mut net = Net::call(members, FIELD, 1);
        net.run(ms(8_000));
        assert!(net.kbit_sent_by(0, ms(8_000)) <= kbit, "{}", net.kbit_sent_by(0, ms(8_000)));
    }
}

#[test]
fn heartbeats_share_one_wake_up() {
    let mut net = Net::call(8, CALM, 1);
    net.run(ms(4_000));
    assert_eq!(net.peers[0].wakeups, 10);
}

#[test]
fn heartbeats_ride_on_media() {
    let mut net = Net::call(2, CALM, 1);
    net.streams = vec![(0, 1), (1, 0)];
    net.run(ms(1_000));
    net.forget();
    net.run(ms(4_000));
    assert_eq!((net.sent_by(0).count(), net.peers[0].wakeups), (200, 0));
    assert!(net.now - net.health(0, 1).in_touch_at.unwrap() < ms(450));
}

#[test]
fn looking_for_relays_to_the_dead_is_cheap() {
    let mut net = Net::call(60, FIELD, 1);
    for (a, b) in (0..33).flat_map(|a| (33..60).map(move |b| (a, b))) {
        net.cut(a, b);
    }
    net.run(ms(5_000));
    assert!(net.kbit_sent_by(0, ms(5_000)) <= 150, "{}", net.kbit_sent_by(0, ms(5_000)));
}

#[test]
fn one_seed_gives_one_run() {
    let run = || {
        let mut net = Net::call(4, FIELD, 3);
        net.cut(0, 1);
        net.send(0, 1..4, &[7; 5_000]);
        net.run(ms(2_000));
        net.sent.into_iter().map(|packet| (packet.at, packet.bytes)).collect::<Vec<_>>()
    };
    assert!(run() == run());
}
