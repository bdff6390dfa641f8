//! Members behind NATs, and one in the open.

use muster_base::ms;

use crate::net::{CALM, FIELD, MEMBER, Nat, Net, Weather, address};

impl Net {
    fn hide(&mut self, peers: &[usize], symmetric: bool) {
        peers.iter().for_each(|peer| self.peers[*peer].nat = Some(self.nats.len()));
        self.nats.push(Nat::new(self.nats.len(), symmetric));
    }

    /// Peers 1 and 2 reach peer 0, and know nothing of where the other is.
    fn behind(nats: &[(&[usize], bool)], weather: Weather, seed: u8) -> Self {
        let mut net = Self::new(3, weather, seed);
        nats.iter().for_each(|(peers, symmetric)| net.hide(peers, *symmetric));
        for (from, to) in (0..3).flat_map(|from| (0..3).map(move |to| (from, to))) {
            let (now, id, hint) = (net.now, net.id(to), (to == 0).then_some(address(0)));
            net.peers[from].links.set_addresses(now, &[address(from)]);
            net.peers[from].links.open(now, id, MEMBER, hint);
            net.peers[from].links.set_nat_about(now, true);
        }
        [1, 2].into_iter().for_each(|member| net.beat(member, 0));
        net.run(ms(4_000));
        net.forget();
        net.streams.push((1, 2));
        net.run(ms(500));
        net
    }

    fn is_direct(&self) -> bool {
        self.health(1, 2).direct && self.health(2, 1).direct
    }
}

#[test]
fn two_behind_cones_punch_through() {
    for seed in 0..10 {
        let net = Net::behind(&[(&[1], false), (&[2], false)], FIELD, seed);
        assert!(net.is_direct() && net.gap(2) <= ms(60), "seed {seed}");
        assert!(net.health(0, 1).hidden && !net.health(1, 0).hidden);
        assert_eq!(net.peers[1].links.mapped(), [net.health(0, 1).address.unwrap()]);
    }
}

#[test]
fn two_behind_one_nat_use_their_own_lan() {
    let net = Net::behind(&[(&[1, 2], true)], CALM, 1);
    assert!(net.is_direct());
    assert_eq!(net.health(1, 2).address, Some(address(2)));
}

#[test]
fn a_symmetric_nat_is_relayed_and_soon_tried_seldom() {
    let mut net = Net::behind(&[(&[1], true), (&[2], false)], CALM, 1);
    net.run(ms(30_000));
    assert_eq!(net.gap(2), ms(0));
    assert_eq!(net.health(1, 2).relay, Some(net.id(0)));
    net.forget();
    net.run(ms(20_000));
    let tries = net.sent_by(2).filter(|packet| packet.to != address(0)).count();
    assert!((1..=6).contains(&tries), "{tries}");
}

#[test]
fn a_move_to_another_nat_is_relayed_and_then_punched_again() {
    for (mover, seed) in [1, 2].into_iter().cycle().zip(0..10) {
        let mut net = Net::behind(&[(&[1], false), (&[2], false)], FIELD, seed);
        net.hide(&[mover], false);
        net.peers[mover].address = address(99);
        net.peers[mover].links.set_addresses(net.now, &[address(99)]);
        net.run(ms(3_000));
        assert!(net.is_direct() && net.gap(2) <= ms(500), "seed {seed}: {:?}", net.gap(2));
    }
}

#[test]
fn tries_that_lead_nowhere_are_not_told_as_loss() {
    for (symmetric, seed) in [false, true].into_iter().cycle().zip(0..6) {
        let mut net = Net::behind(&[(&[1], symmetric), (&[2], false)], CALM, seed);
        let mut gaps = 0.0_f32;
        for second in 0..60 {
            net.streams = if second < 30 { vec![] } else { vec![(1, 2), (2, 1)] };
            net.run(ms(1_000));
            for health in [net.health(1, 2), net.health(2, 1)] {
                assert_eq!(health.route_loss.unwrap_or(0.0), 0.0, "seed {seed}, at {second} s");
                gaps = gaps.max(health.loss);
            }
        }
        assert!(gaps > 0.0, "seed {seed}: no try was in vain");
        assert_eq!(net.health(1, 2).route_loss, Some(0.0), "seed {seed}");
    }
}

#[test]
fn real_loss_is_told_on_a_punched_path_and_through_a_relay() {
    for (symmetric, truth) in [(false, 0.1), (true, 0.19)] {
        let told = (0..10).map(|seed| {
            let mut net = Net::behind(&[(&[1], symmetric), (&[2], false)], CALM, seed);
            net.weather.loss = 0.1;
            net.streams.push((2, 1));
            net.run(ms(30_000));
            net.health(1, 2).route_loss.unwrap()
        });
        let mean = told.sum::<f32>() / 10.0;
        assert!((mean - truth).abs() < 0.03, "{mean} for {truth}");
    }
}

#[test]
fn real_loss_is_told_between_two_who_take_turns_and_never_beat() {
    let told = (0..10).map(|seed| {
        let mut net = Net::silent_call(2, Weather { loss: 0.1, ..CALM }, seed);
        for turn in [(0, 1), (1, 0)].repeat(4) {
            net.streams = vec![turn];
            net.run(ms(4_000));
        }
        net.health(0, 1).route_loss.unwrap()
    });
    let mean = told.sum::<f32>() / 10.0;
    assert!((mean - 0.1).abs() < 0.03, "{mean}");
}

#[test]
fn an_idle_pair_that_cannot_punch_makes_one_exchange_in_20_s() {
    let mut net = Net::behind(&[(&[1], true), (&[2], true)], CALM, 1);
    net.streams.clear();
    for member in [1, 2] {
        let (now, hub) = (net.now, net.id(0));
        net.peers[member].links.set_beat(now, &hub, None);
    }
    net.run(ms(60_000));
    net.forget();
    net.run(ms(100_000));
    // Five exchanges of the pair, with their tries at a hole, and five of each with the relay.
    let sent = net.sent_by(1).count() + net.sent_by(2).count();
    assert!(sent <= 40, "{sent}");
    net.streams.push((1, 2));
    net.run(ms(1_000));
    assert_eq!(net.gap(2), ms(0));
}
