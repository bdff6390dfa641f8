//! Moves, copied datagrams and relays, judged by what the listener hears.

use muster_base::ms;
use muster_link::{MAX_MEDIA, is_media};
use muster_net::Role;

use crate::message;
use crate::net::{CALM, FIELD, MEMBER, Net, Weather, address};

fn talking(count: usize) -> Net {
    let mut net = Net::call(count, CALM, 1);
    net.streams.push((0, 1));
    net.run(ms(130));
    net
}

#[test]
fn a_speaker_that_moves_loses_nothing() {
    let mut net = talking(3);
    net.peers[0].address = address(99);
    net.run(ms(200));
    assert_eq!(net.gap(1), ms(0));
    assert_eq!(net.health(1, 0).address, Some(address(99)));
    assert_eq!(net.health(2, 0).address, Some(address(99)), "the others are told at once");
}

#[test]
fn a_silent_listener_that_moves_is_found() {
    let mut net = talking(3);
    net.peers[1].address = address(99);
    net.run(ms(1_000));
    assert!(net.gap(1) <= ms(120), "{:?}", net.gap(1));
    assert!(net.health(0, 1).direct);
}

#[test]
fn a_copy_from_elsewhere_moves_nothing_even_if_it_comes_first() {
    let mut net = talking(2);
    for _ in 0..2_000 {
        net.sent.clear();
        net.run(ms(1));
        for packet in net.sent_by(0).cloned().collect::<Vec<_>>() {
            net.inject(1, address(66), &packet.bytes);
        }
        assert_eq!(net.health(1, 0).address, Some(address(0)));
    }
    assert_eq!(net.gap(1), ms(0));
    assert!(net.now - net.health(1, 0).heard_at.unwrap() <= ms(20), "originals still count");
}

#[test]
fn a_copy_from_elsewhere_is_no_sign_of_life() {
    let mut net = talking(2);
    net.cut(0, 1);
    net.run(ms(500));
    let before = net.health(1, 0).heard_at;
    for packet in net.sent_by(0).cloned().collect::<Vec<_>>() {
        net.inject(1, address(66), &packet.bytes);
    }
    net.run(ms(500));
    assert_eq!(net.health(1, 0).heard_at, before);
    assert_eq!(net.health(1, 0).address, Some(address(0)));
}

#[test]
fn a_hint_is_tried_when_the_proven_address_is_silent() {
    let mut net = Net::new(2, CALM, 1);
    net.open(0, 1, Role::Guest);
    net.open(1, 0, Role::Guest);
    net.run(ms(1_000));
    net.peers[1].address = address(99);
    net.open(0, 1, Role::Guest);
    net.run(ms(60));
    assert_eq!(net.health(0, 1).address, Some(address(99)));
}

#[test]
fn a_broken_link_is_relayed_whichever_way_it_broke_and_then_returns() {
    for cuts in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
        let mut net = talking(3);
        net.cuts.extend(cuts);
        net.probe(1, 0);
        net.run(ms(5_000));
        assert!(net.gap(1) <= ms(300), "{cuts:?}: {:?}", net.gap(1));
        for (a, b) in [(0, 1), (1, 0)] {
            let health = net.health(a, b);
            assert!(!health.direct && net.now - health.in_touch_at.unwrap() < ms(900));
        }
        net.cuts.clear();
        net.forget();
        net.run(ms(600));
        assert!(net.health(0, 1).direct && net.health(1, 0).direct);
        assert_eq!(net.gap(1), ms(0));
    }
}

#[test]
fn a_relay_drops_no_audio_for_a_cap_that_it_only_assumes() {
    let mut net = talking(12);
    (1..11).for_each(|other| net.cut(0, other));
    net.streams = (1..11).map(|listener| (0, listener)).collect();
    net.run(ms(3_000));
    net.forget();
    net.peers[11].links.begin_talk(net.now, Some(120_000));
    net.run(ms(300));
    assert_eq!((1..11).map(|listener| net.gap(listener)).max(), Some(ms(0)));
}

#[test]
fn the_longest_payloads_fit_through_a_relay_and_media_shows_as_media() {
    let mut net = Net::call(3, CALM, 1);
    net.cut(0, 1);
    net.probe(0, 1);
    net.run(ms(2_000));
    let peer = net.id(1);
    net.peers[0].links.send_media(net.now, &peer, &[0; MAX_MEDIA]);
    net.send(0, [1], &message(11_000, 1));
    net.run(ms(100));
    assert_eq!((net.frames(1).count(), net.messages(1).count()), (1, 1));
    assert_eq!(net.sent.iter().filter(|packet| is_media(&packet.bytes)).count(), 2);
}

#[test]
fn a_link_that_never_worked_directly_is_relayed() {
    let mut net = Net::new(3, CALM, 1);
    net.cut(0, 1);
    for (a, b) in [(0, 1), (0, 2), (1, 2)] {
        net.open(a, b, MEMBER);
        net.open(b, a, MEMBER);
    }
    net.probe(0, 1);
    net.run(ms(600));
    assert!(net.health(0, 1).in_touch_at.is_some() && net.health(1, 0).in_touch_at.is_some());
}

#[test]
fn a_dead_relay_is_replaced() {
    let mut net = talking(4);
    net.cut(0, 1);
    net.cut(0, 3);
    net.run(ms(3_000));
    net.cuts.retain(|&pair| pair != (0, 3) && pair != (3, 0));
    net.run(ms(3_000));
    net.forget();
    net.run(ms(200));
    [0, 1, 3].into_iter().for_each(|peer| net.cut(2, peer));
    net.run(ms(2_000));
    assert!(net.gap(1) <= ms(480), "{:?}", net.gap(1));
}

#[test]
fn one_bridge_among_many_is_found_by_every_pair() {
    let mut net = Net::call(21, FIELD, 1);
    let pairs: Vec<_> = (0..10).flat_map(|a| (10..20).map(move |b| (a, b))).collect();
    pairs.iter().for_each(|&(a, b)| net.cut(a, b));
    net.run(ms(500));
    pairs.iter().for_each(|&(a, b)| net.probe(a, b));
    net.run(ms(1_400));
    for (a, b) in pairs {
        assert!(net.now - net.health(a, b).in_touch_at.unwrap() < ms(1_300), "{a} and {b}");
    }
}

#[test]
fn guests_are_not_relayed_for() {
    let mut net = Net::call(3, CALM, 1);
    net.open(2, 0, Role::Guest);
    net.cut(0, 1);
    net.probe(0, 1);
    net.probe(1, 0);
    net.run(ms(3_000));
    assert!(net.now - net.health(0, 1).in_touch_at.unwrap() >= ms(2_900));
    assert!(net.now - net.health(1, 0).heard_at.unwrap() >= ms(2_900));
}

#[test]
fn a_lone_bridge_is_found_in_time_on_a_slow_network() {
    for (seed, both_ways) in (0..8).zip([true, false].into_iter().cycle()) {
        let mut net = Net::call(7, Weather { delay: ms(100), ..CALM }, seed);
        net.streams.push((0, 1));
        net.run(ms(500 + 37 * u64::from(seed)));
        for other in 1..6 {
            net.cuts.insert((0, other));
            net.cuts.extend(both_ways.then_some((other, 0)));
        }
        net.run(ms(2_000));
        assert!(net.gap(1) <= ms(460), "seed {seed}: {:?}", net.gap(1));
    }
}

#[test]
fn a_guest_that_is_seated_during_a_one_way_cut_is_relayed() {
    for cut in [(0, 1), (1, 0)] {
        let mut net = Net::new(3, CALM, 1);
        net.cuts.insert(cut);
        for (role, lasting) in [(Role::Guest, ms(2_500)), (MEMBER, ms(400))] {
            for (a, b) in [(0, 1), (0, 2), (1, 2)] {
                net.open(a, b, role);
                net.open(b, a, role);
            }
            net.run(lasting);
        }
        assert!(net.health(0, 1).in_touch_at.is_some() && net.health(1, 0).in_touch_at.is_some());
    }
}

#[test]
fn a_speaker_that_stops_is_not_relayed() {
    let mut net = Net::call(3, Weather { delay: ms(100), ..CALM }, 1);
    net.streams.push((0, 1));
    net.run(ms(500));
    net.streams.clear();
    for _ in 0..100 {
        net.run(ms(10));
        assert!(net.health(0, 1).direct && net.health(1, 0).direct);
    }
}

#[test]
fn a_pause_does_not_pass_for_a_long_round_trip() {
    let mut net = Net::call(2, CALM, 1);
    net.cut(0, 1);
    for _ in 0..100 {
        let peer = net.id(1);
        net.peers[0].links.probe(net.now, &peer);
        net.run(ms(30));
    }
    net.cuts.clear();
    for packet in net.sent_by(0).cloned().collect::<Vec<_>>() {
        net.inject(1, packet.from, &packet.bytes);
    }
    for _ in 0..10 {
        assert!(net.health(0, 1).round_trip.max(net.health(1, 0).round_trip) < ms(60));
        net.run(ms(20));
    }
}

#[test]
fn a_long_round_trip_is_followed() {
    let mut net = Net::call(2, CALM, 1);
    net.weather.delay = ms(350);
    net.run(ms(8_000));
    assert!(net.health(0, 1).round_trip > ms(550), "{:?}", net.health(0, 1));
}

#[test]
fn a_direct_path_that_works_wins_however_often_it_has_failed() {
    let mut net = talking(3);
    net.streams.push((1, 0));
    for _ in 0..3 {
        net.cut(0, 1);
        net.run(ms(500));
        net.cuts.clear();
        net.run(ms(600));
        assert!(net.health(0, 1).direct && net.health(1, 0).direct);
    }
    assert!(net.sent_by(0).count() < 300, "{}", net.sent_by(0).count());
}

#[test]
fn a_network_that_is_poor_everywhere_is_seldom_relayed_but_a_cut_in_it_is() {
    for weather in [Weather { loss: 0.35, ..CALM }, Weather { jitter: ms(300), ..CALM }] {
        let mut net = Net::call(8, CALM, 1);
        net.weather = weather;
        net.streams.extend((1..8).map(|listener| (0, listener)));
        net.run(ms(5_000));
        let mut relayed = 0;
        for _ in 0..100 {
            net.run(ms(100));
            relayed += (1..8).filter(|&listener| !net.health(0, listener).direct).count();
        }
        assert!(relayed <= 7, "{relayed} of 700");
        net.cut(0, 1);
        net.run(ms(4_000));
        assert!(net.frames(1).last().is_some_and(|(_, at)| net.now - at < ms(1_000)));
    }
}

/// The listener gets none of the talk, so only the speaker can know. The last member alone is a bridge.
#[test]
fn a_talk_that_begins_across_a_cut_finds_the_one_bridge() {
    for count in [4, 30] {
        let mut net = Net::call(count, CALM, 1);
        (1..count - 1).for_each(|other| net.cut(0, other));
        net.run(ms(1_000));
        net.streams.push((0, 1));
        net.run(ms(400));
        assert!(net.frames(1).next().is_some(), "in a call of {count}");
    }
}

#[test]
fn a_member_that_is_reached_through_a_relay_answers_that_way_too() {
    let mut net = Net::call(4, CALM, 1);
    net.cut(0, 1);
    net.streams.push((0, 2));
    net.probe(0, 1);
    net.run(ms(500));
    net.cut(0, 3);
    net.streams.push((0, 3));
    net.run(ms(700));
    assert!(!net.health(0, 3).direct && !net.health(3, 0).direct);
}

#[test]
fn a_relay_that_has_never_written_to_the_listener_passes_on_a_whole_talk() {
    let mut net = Net::silent_call(3, CALM, 1);
    net.streams = vec![(0, 1), (0, 2)];
    net.run(ms(1_000));
    net.cut(0, 1);
    net.run(ms(2_000));
    net.forget();
    net.run(ms(2_000));
    assert_eq!(net.frames(1).count(), 100);
}

#[test]
fn no_talk_moves_onto_a_bridge_whose_link_has_closed() {
    let mut net = Net::call(4, CALM, 1);
    [(0, 1), (3, 1)].into_iter().for_each(|(one, other)| net.cut(one, other));
    net.streams.push((0, 1));
    net.run(ms(1_000));
    let bridge = net.id(2);
    assert_eq!(net.health(0, 1).relay, Some(bridge));
    net.peers[0].links.close(&bridge);
    net.run(ms(1_000));
    assert!(net.health(0, 1).direct || net.health(0, 1).relay.is_some());
    net.cut(0, 3);
    net.streams.push((0, 3));
    net.run(ms(400));
    assert!(net.health(0, 3).direct);
}

/// The speaker has moved meanwhile, so nothing that the listener sends can show it the way back.
#[test]
fn a_talk_leaves_a_guessed_relay_as_soon_as_that_stops_answering() {
    let mut net = talking(3);
    net.cut(0, 1);
    for _ in 0..1_000 {
        if net.health(0, 1).relay.is_none() {
            net.peers[0].links.note_frame(net.now, false, 1);
            net.run(ms(1));
        }
    }
    assert_eq!(net.health(0, 1).relay, Some(net.id(2)));
    [0, 1].into_iter().for_each(|peer| net.cut(2, peer));
    net.peers[0].address = address(99);
    net.probe(0, 2);
    net.run(ms(100));
    net.cuts.retain(|&pair| pair != (0, 1) && pair != (1, 0));
    net.forget();
    net.run(ms(150));
    assert!(net.frames(1).count() > 0, "the talk still goes to the relay");
}
