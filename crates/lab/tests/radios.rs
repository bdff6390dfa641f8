//! Each rule of a shared radio, against figures worked by hand, with stub senders.
//!
//! Packets are 125 bytes with their headers, which is 1,000 bits. So on the usual radio here a
//! unicast takes 200 + 1,000 µs, and a multicast 200 + 2,000.

use std::net::SocketAddr;

use muster_lab::dice;
use muster_lab::director::Stage;
use muster_lab::network::{Delivery, Ether, HEADER_BYTES, NetworkChange, Packet};
use muster_lab::record::PeerIndex;
use muster_lab::report::RadioUse;
use muster_lab::scenario::{Scenario, StepAction};
use muster_node::{Time, Transmit};

const GROUP: &str = "239.192.0.1:7000";

/// Peers 0 to 3 are on radio `a` and have joined the group, 4 and 5 on `b`, and 6 and 7 on none.
struct Field {
    scenario: Scenario,
    ether: Ether,
}

fn address(peer: PeerIndex) -> SocketAddr {
    ([10, 0, 0, peer as u8], 4000).into()
}

fn us(micros: u64) -> Time {
    Time::from_micros(micros)
}

impl Field {
    fn new(network: &str) -> Self {
        let rates = "kbit = 1000, packet_us = 200, multicast_kbit = 500";
        let text = format!(
            "duration_s = 10\npeers = 8\nnetwork = {{ {network} }}\n\
             call = [{{ name = 'ops', members = 0 }}]\n\
             radio = [{{ name = 'a', members = '0-3', {rates} }},\
                      {{ name = 'b', members = '4-5', {rates} }}]"
        );
        let scenario = Scenario::parse(&text, None).unwrap();
        let mut ether = Ether::new(&scenario, dice::new(1, "test", 0));
        for peer in 0..8 {
            ether.set_running(peer, Some(address(peer)));
            ether.set_groups(peer, vec![GROUP.parse().unwrap()]);
        }
        ether.enter(us(0), Stage::Playing);
        Self { scenario, ether }
    }

    fn step(&mut self, at: u64, keys: &str) -> &mut Self {
        let change = match self.scenario.parse_step(keys).unwrap().deed {
            StepAction::Radio(name, retune) => NetworkChange::Radio(name, retune),
            StepAction::Split { sides, one_way } => NetworkChange::Split { sides, one_way },
            deed => panic!("{deed:?}"),
        };
        self.ether.apply(us(at), &change);
        self
    }

    fn tune(&mut self, radio: &str, keys: &str) -> &mut Self {
        self.step(0, &format!("do = 'radio', radio = '{radio}', {keys}"))
    }

    fn post(
        &mut self,
        at: u64,
        from: PeerIndex,
        to: Option<PeerIndex>,
        only: Option<&[PeerIndex]>,
    ) -> &mut Self {
        let bytes = vec![7; 125 - HEADER_BYTES];
        let transmit = Transmit { to: to.map_or(GROUP.parse().unwrap(), address), bytes };
        self.ether.send(us(at), Packet::new((from, address(from)), transmit, to, only));
        self
    }

    fn send(&mut self, at: u64, from: PeerIndex, to: PeerIndex) -> &mut Self {
        self.post(at, from, Some(to), None)
    }

    fn multicast(&mut self, at: u64, from: PeerIndex) -> &mut Self {
        self.post(at, from, None, None)
    }

    fn deliveries(&mut self) -> Vec<Delivery> {
        self.ether.handle_timeout(us(1 << 40));
        let mut all: Vec<_> = std::iter::from_fn(|| self.ether.poll_delivery()).collect();
        all.sort_by_key(|delivery| delivery.at);
        all
    }

    /// Who gets a copy, and when.
    fn arrivals(&mut self) -> Vec<(PeerIndex, u64)> {
        let deliveries = self.deliveries().into_iter();
        deliveries.map(|it| (it.packet.receiver.unwrap(), it.at.as_micros())).collect()
    }

    fn usage(&mut self, until: u64) -> Vec<RadioUse> {
        self.ether.enter(us(until), Stage::Settling)
    }

    /// Microseconds of air on each radio in the first second.
    fn air(&mut self) -> Vec<u64> {
        self.usage(1_000_000).iter().map(|it| (it.air_percent * 1e4).round() as u64).collect()
    }
}

#[test]
fn the_channel_carries_one_packet_at_a_time_for_all_its_members() {
    let mut field = Field::new("delay_ms = 10");
    field.send(0, 0, 1).send(100, 2, 3).send(5_000, 1, 0).send(5_000, 4, 5);
    assert_eq!(field.air(), [3_600, 1_200]);
    assert_eq!(field.arrivals(), [(1, 11_200), (3, 12_400), (0, 16_200), (5, 16_200)]);
}

#[test]
fn a_packet_that_would_wait_longer_than_the_queue_is_dropped() {
    let mut field = Field::new("");
    field.tune("a", "queue_ms = 2.4");
    (0..5).for_each(|_| _ = field.send(0, 0, 1));
    let usage = field.usage(1_000_000).remove(0);
    assert_eq!((usage.queue_drops, usage.longest_wait_ms), (2, 2.4));
    assert_eq!(field.arrivals(), [(1, 1_200), (1, 2_400), (1, 3_600)]);
}

#[test]
fn the_air_goes_to_whoever_leaves_its_uplink_first() {
    // Each packet takes 10 ms on its uplink. Peer 2's is sent last, but is ready second.
    let mut field = Field::new("uplink_kbit = 100");
    field.send(0, 0, 1).send(0, 0, 1).send(500, 2, 3);
    assert_eq!(field.arrivals(), [(1, 11_200), (3, 12_400), (1, 21_200)]);
}

#[test]
fn a_packet_between_camps_passes_every_leg_in_turn() {
    let mut field = Field::new("uplink_kbit = 100, delay_ms = 25");
    field.tune("a", "backhaul_kbit = 250").tune("b", "backhaul_kbit = 125");
    field.send(0, 0, 4).send(100_000, 6, 4).send(200_000, 0, 6).send(300_000, 0, 1);
    assert_eq!(field.air(), [3_600, 2_400]);
    let (uplink, air, out, delay, back_in) = (10_000, 1_200, 4_000, 25_000, 8_000);
    let expected = [
        (4, uplink + air + out + delay + back_in + air),
        (4, 100_000 + uplink + delay + back_in + air),
        (6, 200_000 + uplink + air + out + delay),
        (1, 300_000 + uplink + air + delay),
    ];
    assert_eq!(field.arrivals(), expected);
}

#[test]
fn the_backhaul_has_a_cap_and_a_queue_each_way() {
    let mut field = Field::new("");
    field.tune("a", "backhaul_kbit = 100, queue_ms = 15");
    (0..3).for_each(|_| _ = field.send(0, 0, 6).send(0, 7, 1));
    // Out at 1.2, 2.4 and 3.6 ms, so the third would wait 17.6. In, the third would wait 20.
    assert_eq!(field.usage(1_000_000)[0].backhaul_drops, 2);
    let mut arrivals = field.arrivals();
    arrivals.sort();
    assert_eq!(arrivals, [(1, 11_200), (1, 21_200), (6, 11_200), (6, 21_200)]);
}

#[test]
fn a_router_that_sorts_lets_voice_pass_and_keeps_a_short_queue_for_the_rest() {
    let mut field = Field::new("");
    field.ether.put_voice_first(true, false);
    field.tune("a", "backhaul_kbit = 100");
    (0..10).for_each(|_| _ = field.send(0, 7, 1));
    let voice =
        Transmit { to: address(2), bytes: vec![muster_node::PARCELS[1]; 125 - HEADER_BYTES] };
    field.ether.send(us(5_000), Packet::new((7, address(7)), voice, Some(2), None));
    // Each takes 10 ms, and then 1.2 on the air. One is being sent and seven wait.
    assert_eq!(field.usage(1_000_000)[0].backhaul_drops, 2);
    let arrivals = field.arrivals();
    assert_eq!((&arrivals[..3], arrivals.len()), (&[(1, 11_200), (2, 21_200), (1, 31_200)][..], 9));
}

#[test]
fn a_lost_packet_uses_the_air_and_an_unanswered_one_uses_it_four_times() {
    let air = |network, harm: fn(&mut Field), to| {
        let mut field = Field::new(network);
        harm(&mut field);
        field.send(0, 0, to).air()
    };
    assert_eq!(air("loss_percent = 100", |_| {}, 1), [1_200, 0]);
    assert_eq!(air("mtu = 100", |_| {}, 1), [1_200, 0]);
    assert_eq!(air("", |it| it.ether.set_running(1, None), 1), [4_800, 0]);
    assert_eq!(air("", |it| it.ether.relocate(1, address(99)), 1), [4_800, 0]);
    assert_eq!(air("", |it| it.ether.apply(us(0), &NetworkChange::Cut(1)), 1), [4_800, 0]);
    assert_eq!(air("", |it| _ = it.step(0, "do = 'split', sides = [0, 1]"), 1), [4_800, 0]);
    // The retries are only for a peer on the same radio.
    assert_eq!(air("", |it| it.ether.set_running(4, None), 4), [1_200, 1_200]);
    assert_eq!(air("", |it| _ = it.step(0, "do = 'split', sides = [0, 4]"), 4), [1_200, 0]);
}

#[test]
fn a_multicast_is_paid_for_once_and_reaches_the_group_on_that_radio() {
    let mut field = Field::new("delay_ms = 10");
    field.ether.set_groups(2, vec!["239.192.0.2:7000".parse().unwrap()]);
    field.ether.relocate(3, address(99));
    assert_eq!(field.multicast(0, 0).air(), [2_200, 0]);
    let copies = field.deliveries().into_iter();
    let copies: Vec<_> = copies.map(|it| (it.packet.from, it.packet.to, it.at)).collect();
    assert_eq!(
        copies,
        [(address(0), address(1), us(12_200)), (address(0), address(99), us(12_200))]
    );
}

#[test]
fn a_split_a_cut_a_restart_or_a_moment_takes_listeners_from_a_multicast() {
    let heard = |harm: fn(&mut Field), only| {
        let mut field = Field::new("");
        harm(&mut field);
        assert_eq!(field.post(0, 0, None, only).air(), [2_200, 0]);
        field.arrivals().into_iter().map(|(peer, _)| peer).collect::<Vec<_>>()
    };
    assert_eq!(heard(|it| _ = it.step(0, "do = 'split', sides = ['0-1', 2]"), None), [1, 3]);
    assert_eq!(heard(|it| it.ether.apply(us(0), &NetworkChange::Cut(1)), None), [2, 3]);
    assert_eq!(heard(|it| it.ether.set_running(3, Some(address(3))), None), [1, 2]);
    assert_eq!(heard(|_| {}, Some(&[2, 5])), [2]);
}

/// For each of 20,000 multicasts, 4 ms apart, whether each of peers 1 and 2 got it.
fn receptions(network: &str) -> Vec<[bool; 2]> {
    let mut field = Field::new(network);
    field.tune("a", "multicast_loss_percent = 20");
    let mut got = vec![[false; 2]; 20_000];
    (0..20_000).for_each(|nth| _ = field.multicast(4_000 * nth, 0));
    for (peer, at) in field.arrivals().into_iter().filter(|(peer, _)| *peer < 3) {
        got[at as usize / 4_000][peer - 1] = true;
    }
    got
}

#[test]
fn multicast_loss_is_each_listeners_own_and_adds_to_the_links() {
    let got = receptions("loss_percent = 10");
    let share = |test: fn(&&[bool; 2]) -> bool| got.iter().filter(test).count() as f64 / 20_000.0;
    assert!((share(|got| got[0]) - 0.8 * 0.9).abs() < 0.01);
    assert!((share(|got| got[0] && got[1]) - 0.72 * 0.72).abs() < 0.01);
}

#[test]
fn multicast_loss_comes_in_the_networks_bursts() {
    let got = receptions("loss_burst = 4");
    let runs: Vec<_> = got.split(|got| got[0]).map(<[_]>::len).filter(|&run| run > 0).collect();
    let lost: usize = runs.iter().sum();
    assert!((3_600..4_400).contains(&lost), "{lost}");
    assert!((lost as f64 / runs.len() as f64 - 4.0).abs() < 0.3);
}

#[test]
fn a_held_multicast_joins_the_queue_when_it_is_released() {
    let mut field = Field::new("");
    field.tune("b", "multicast_delay_ms = 300, queue_ms = 4");
    field.multicast(1_000, 4).send(2_000, 4, 5).multicast(200_000, 5).multicast(250_000, 5);
    field.send(299_500, 5, 4).multicast(300_001, 4);
    // The unicast ends at 300.7 ms, and the third multicast would wait 0.7 + 2 × 2.2.
    assert_eq!(
        field.arrivals(),
        [(5, 3_200), (4, 300_700), (5, 302_900), (4, 305_100), (5, 602_200)]
    );
}

#[test]
fn a_multicast_that_is_not_carried_vanishes_and_costs_one_unicast() {
    let mut field = Field::new("uplink_kbit = 100");
    field
        .tune("a", "backhaul_kbit = 1")
        .step(50_000, "do = 'radio', radio = 'a', multicast_kbit = 0");
    field.multicast(50_000, 0).multicast(50_000, 6).send(50_000, 6, 7);
    assert_eq!(field.air(), [1_200, 0]);
    assert_eq!(field.arrivals(), [(7, 70_000)]);
}

#[test]
fn only_air_within_the_duration_counts_and_each_second_has_its_own() {
    let mut field = Field::new("");
    field.send(0, 0, 1).ether.enter(us(200), Stage::Playing);
    field.multicast(999_000, 0).send(2_000_000, 0, 1);
    let usage = field.usage(2_000_200).remove(0);
    // 1 ms of the first unicast, 1.2 + 1 of the multicast, and 0.2 of the last.
    assert!((usage.air_percent - 0.17).abs() < 1e-9);
    assert_eq!(usage.air_by_second, [0.2, 0.1]);
    let loads = usage.traffic.iter().map(|it| (it.first_byte, it.multicast, it.bytes, it.air_ms));
    assert!(loads.eq([(7, false, 125, 1.2), (7, true, 125, 2.2)]));
}

#[test]
fn a_packet_for_another_hosts_radio_is_finished_there() {
    let (mut here, mut there) = (Field::new("delay_ms = 10"), Field::new("delay_ms = 10"));
    [4, 5].into_iter().for_each(|peer| here.ether.set_remote(peer));
    assert_eq!(here.send(0, 0, 4).air(), [1_200]);
    let onward = here.deliveries().remove(0);
    assert!(onward.onward);
    there.ether.take_over(us(1_300), onward);
    assert_eq!(there.arrivals(), [(4, 12_400)]);
}
