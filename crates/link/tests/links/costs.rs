//! What links cost when little happens, in simulated packets and bytes.

use muster_base::ms;

use crate::net::{CALM, FIELD, Net, address};

#[test]
fn links_that_are_not_used_send_nothing_and_set_no_timer() {
    let mut net = Net::silent_call(60, FIELD, 1);
    net.run(ms(60_000));
    assert!(net.sent.is_empty() && net.peers.iter().all(|peer| peer.wakeups == 0));
}

#[test]
fn a_first_word_needs_no_handshake_and_the_link_is_silent_again_after_it() {
    let mut net = Net::silent_call(3, CALM, 1);
    net.run(ms(60_000));
    net.streams.push((0, 1));
    net.run(ms(1_000));
    net.streams.clear();
    net.run(ms(1_000));
    assert_eq!(net.frames(1).count(), 50);
    net.forget();
    net.run(ms(60_000));
    assert!(net.sent.is_empty());
}

#[test]
fn a_probe_of_the_dead_costs_a_few_datagrams_and_then_ends() {
    let mut net = Net::call(60, CALM, 1);
    for (a, b) in (0..60).flat_map(|a| (0..60).map(move |b| (a, b))) {
        let (now, id) = (net.now, net.id(b));
        net.peers[a].links.set_beat(now, &id, None);
        net.cuts.insert((a, 1));
    }
    net.probe(0, 1);
    net.run(ms(60_000));
    assert!(net.sent_by(0).count() <= 12, "{}", net.sent_by(0).count());
    assert!(net.sent.iter().all(|packet| net.now - packet.at > ms(57_000)));
}

#[test]
fn beats_ride_on_media() {
    let mut net = Net::call(2, CALM, 1);
    net.streams = vec![(0, 1), (1, 0)];
    net.run(ms(1_000));
    net.forget();
    net.run(ms(4_000));
    // The rest are the controller's timing probes, and replies to the other's.
    assert!((200..=210).contains(&net.sent_by(0).count()), "{}", net.sent_by(0).count());
    assert_eq!(net.peers[0].wakeups, 0);
    assert!(net.now - net.health(0, 1).in_touch_at.unwrap() < ms(450));
}

#[test]
fn looking_for_relays_to_the_dead_is_cheap() {
    let mut net = Net::silent_call(60, FIELD, 1);
    for (a, b) in (0..33).flat_map(|a| (33..60).map(move |b| (a, b))) {
        net.cut(a, b);
    }
    (33..60).for_each(|dead| net.probe(0, dead));
    net.run(ms(5_000));
    assert!(net.kbit_sent_by(0, ms(5_000)) <= 100, "{}", net.kbit_sent_by(0, ms(5_000)));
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

/// On a real network each first reply costs an ARP exchange too, seconds later.
#[test]
fn a_round_for_everybody_draws_no_reply_from_those_who_are_no_bridge() {
    let mut net = Net::silent_call(30, CALM, 1);
    net.streams.push((0, 1));
    net.run(ms(1_000));
    let next = (2..30).min_by_key(|&it| (net.id(it) < net.id(1), net.id(it))).unwrap();
    net.cut(0, 1);
    net.cut(next, 1);
    net.forget();
    net.run(ms(3_000));
    assert!((2..30).all(|other| net.sent_by(1).any(|packet| packet.to == address(other))));
    let replied = (2..30).filter(|&other| net.sent_by(other).any(|it| it.to == address(1)));
    assert!(replied.count() <= 2, "only the two witnesses of the burst");
}
