//! Thin uplinks: finding the cap, pacing behind media, and spreading broadcasts.

use muster_base::ms;

use crate::message;
use crate::net::{FIELD, Net, Weather};

const THIN: Weather = Weather { uplink: 1_000_000, ..FIELD };

fn assert_near(found: Option<u32>, cap: u64, seed: u8) {
    let percent = found.map(|found| u64::from(found) * 100 / cap);
    assert!(
        percent.is_some_and(|percent| (75..=125).contains(&percent)),
        "seed {seed}: {found:?} for {cap}"
    );
}

/// A thin call of 60 whose first member has found its cap.
fn thin_call(seed: u8) -> Net {
    let mut net = Net::call(60, THIN, seed);
    net.send(0, 1..20, &message(3_000, seed));
    net.run(ms(2_000));
    net.forget();
    net
}

#[test]
fn a_speaker_finds_its_cap_within_a_quarter_of_a_second() {
    for seed in 0..8 {
        let mut net = Net::call(60, THIN, seed);
        net.streams = (1..60).map(|listener| (0, listener)).collect();
        net.run(ms(250));
        assert_near(
            net.peers[0].links.pressure(net.now).cap.map(|cap| cap.rate),
            THIN.uplink,
            seed,
        );
    }
}

#[test]
fn one_frame_to_everybody_nearly_always_finds_the_cap() {
    let found = (0..20).filter(|&seed| {
        let mut net = Net::call(60, THIN, seed);
        net.run(ms(17 * u64::from(seed)));
        net.streams = (1..60).map(|listener| (0, listener)).collect();
        net.run(ms(20));
        net.streams.clear();
        net.run(ms(170));
        net.peers[0]
            .links
            .pressure(net.now)
            .cap
            .map(|cap| cap.rate)
            .inspect(|&found| assert_near(Some(found), THIN.uplink, seed))
            .is_some()
    });
    let found = found.count();
    assert!(found >= 18, "{found} of 20");
}

#[test]
fn one_broadcast_finds_the_cap() {
    for (uplink, seed) in [(500_000, 1), (1_000_000, 2), (2_000_000, 3), (4_000_000, 4)] {
        let mut net = Net::call(30, Weather { uplink, ..FIELD }, seed);
        net.send(0, 1..30, &message(3_000, seed));
        net.run(ms(400));
        assert_near(net.peers[0].links.pressure(net.now).cap.map(|cap| cap.rate), uplink, seed);
    }
}

#[test]
fn jitter_loss_and_a_longer_route_are_not_taken_for_a_cap() {
    let jittery = Weather { jitter: ms(80), ..FIELD };
    let lossy = Weather { loss: 0.3, ..jittery };
    let longer = Weather { delay: ms(150), ..FIELD };
    for (seed, weather) in [FIELD, jittery, lossy, longer].into_iter().enumerate() {
        let mut net = Net::call(30, FIELD, seed as u8);
        net.weather = weather;
        net.streams = (1..30).map(|listener| (0, listener)).collect();
        for round in 0..100 {
            net.send(1, 2..30, &message(3_000, round));
            net.run(ms(100));
            let caps: Vec<_> = net
                .peers
                .iter()
                .filter_map(|peer| peer.links.pressure(net.now).cap.map(|cap| cap.rate))
                .collect();
            assert_eq!(caps, [], "weather {seed}, round {round}");
        }
    }
}

/// About one seed in three shows it.
#[test]
fn nor_is_heavy_loss_in_its_first_second() {
    let is_capped = |seed| {
        let mut net = Net::call(30, FIELD, seed);
        net.weather = Weather { loss: 0.3, jitter: ms(80), ..FIELD };
        net.streams = (1..30).map(|listener| (0, listener)).collect();
        (0..10).any(|round| {
            net.send(1, 2..30, &message(3_000, round));
            net.run(ms(100));
            net.peers.iter().any(|peer| peer.links.pressure(net.now).cap.is_some())
        })
    };
    let capped = (0..60).find(|seed| is_capped(*seed));
    muster_known::issue("Sudden loss can pass for a thin link", "has a cap", || {
        assert_eq!(capped, None, "somebody has a cap");
    });
}

#[test]
fn jitter_between_small_datagrams_gives_no_listener_a_cap() {
    for seed in [2, 8, 20, 23, 68, 89] {
        let mut net = Net::call(30, FIELD, seed);
        net.weather = Weather { jitter: ms(80), ..FIELD };
        net.streams = (1..30).map(|listener| (0, listener)).collect();
        for round in 0..25 {
            net.send(1, 2..30, &message(3_000, round));
            net.run(ms(100));
            let caps = net.peers[2..]
                .iter()
                .filter_map(|peer| peer.links.pressure(net.now).cap.map(|cap| cap.rate));
            assert_eq!(caps.min(), None, "seed {seed}, round {round}");
        }
    }
}

#[test]
fn a_cap_that_is_lifted_is_forgotten() {
    let mut net = thin_call(1);
    assert!(net.peers[0].links.pressure(net.now).cap.map(|cap| cap.rate).is_some());
    net.weather = FIELD;
    net.streams = (1..13).map(|listener| (0, listener)).collect();
    net.run(ms(1_500));
    assert_eq!(net.peers[0].links.pressure(net.now).cap.map(|cap| cap.rate), None);
}

#[test]
fn media_passes_bulk_on_a_thin_uplink() {
    let mut net = thin_call(1);
    net.streams = (1..8).map(|listener| (0, listener)).collect();
    net.send(0, [9], &message(100_000, 1));
    net.run(ms(3_000));
    assert_eq!(net.messages(9).count(), 1);
    let delay = net.frames(1).map(|(sent_at, at)| at - sent_at).max().unwrap();
    assert!(delay <= ms(100), "{delay:?}");
}

#[test]
fn a_broadcast_is_spread_by_members_even_past_dead_ones() {
    for (dead, limit) in [(0, 750), (5, 1_300)] {
        for seed in 0..4 {
            let mut net = thin_call(seed);
            for (a, b) in (60 - dead..60).flat_map(|a| (0..60).map(move |b| (a, b))) {
                net.cut(a, b);
            }
            let sent = message(5_000, 9);
            net.send(0, 1..60, &sent);
            net.run(ms(100));
            net.send(0, 1..60, &sent);
            net.run(ms(limit - 100));
            let got = |&peer: &usize| net.messages(peer).any(|(_, bytes)| bytes == sent);
            assert_eq!((1..60 - dead).filter(got).count(), 59 - dead, "{dead} dead, seed {seed}");
        }
    }
}

#[test]
fn replies_to_a_crowd_do_not_starve_a_broadcast() {
    let mut net = thin_call(1);
    net.streams = (1..11).map(|listener| (0, listener)).collect();
    for round in 0..60 {
        (1..60).for_each(|peer| net.send(peer, [0], &[round]));
        if round == 10 {
            net.send(0, 1..60, &message(2_000, 9));
        }
        net.run(ms(20));
    }
    assert_eq!((1..60).filter(|&peer| net.messages(peer).count() > 0).count(), 59);
}
