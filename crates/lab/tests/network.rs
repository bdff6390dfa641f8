//! The network model does what a scenario asks of it.

use std::time::Duration;

use muster_lab::dice;
use muster_lab::network::{HEADER_BYTES, Impairments, Landing, Network, NetworkChange, Patch};
use muster_node::Time;

const MS: Duration = Duration::from_millis(1);

/// The fates of `count` IP packets of `size` bytes, sent `gap` apart.
fn fates(
    conditions: Impairments,
    count: u32,
    size: usize,
    gap: Duration,
) -> Vec<[Option<Landing>; 2]> {
    let (mut network, mut dice) = (Network::new(conditions), dice::new(1, "test", 0));
    let send = |at| network.send(Time::default() + gap * at, 0, 1, size - HEADER_BYTES, &mut dice);
    (0..count).map(send).collect()
}

fn runs_of_loss(loss_burst: f64) -> Vec<usize> {
    let fates = fates(
        Impairments { loss: 0.1, loss_burst, ..Impairments::default() },
        100_000,
        100,
        2 * MS,
    );
    fates.split(|fate| fate[0].is_some()).map(<[_]>::len).filter(|&run| run > 0).collect()
}

#[test]
fn bursts_have_the_stated_rate_and_length() {
    let runs = runs_of_loss(4.0);
    let lost: usize = runs.iter().sum();
    assert!((9_400..10_600).contains(&lost), "{lost}");
    assert!((lost as f64 / runs.len() as f64 - 4.0).abs() < 0.2);
}

#[test]
fn a_burst_ends_within_200_ms() {
    assert_eq!(runs_of_loss(500.0).into_iter().max(), Some(100));
}

#[test]
fn a_capped_uplink_spaces_packets_and_drops_what_its_queue_cannot_hold() {
    let thin = Impairments { uplink_kbit: 1_000.0, queue: 95 * MS, ..Impairments::default() };
    let arrivals = fates(thin, 50, 1_250, Duration::ZERO).into_iter().filter_map(|fate| fate[0]);
    assert!(arrivals.map(|arrival| arrival.at.as_micros()).eq((1..=10).map(|nth| nth * 10_000)));
}

#[test]
fn the_mtu_counts_headers() {
    let passes =
        |size| fates(Impairments { mtu: 1_280, ..Impairments::default() }, 1, size, MS)[0][0];
    assert!(passes(1_280).is_some() && passes(1_281).is_none());
}

#[test]
fn a_packet_can_be_doubled_delayed_and_damaged_in_one_bit() {
    let (delay, jitter) = (20 * MS, 10 * MS);
    let rough =
        Impairments { delay, jitter, duplicate: 1.0, corrupt: 1.0, ..Impairments::default() };
    for copy in fates(rough, 100, 100, Duration::ZERO).into_iter().flatten().map(Option::unwrap) {
        let mut payload = [0_u8; 100 - HEADER_BYTES];
        copy.damage(&mut payload);
        assert_eq!(payload.iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
        assert!((20_000..=30_000).contains(&copy.at.as_micros()));
    }
}

#[test]
fn the_worse_end_holds_but_an_uplink_is_the_senders() {
    let mut network = Network::new(Impairments { delay: 5 * MS, ..Impairments::default() });
    let patch = Patch { delay: Some(50 * MS), uplink_kbit: Some(64.0), ..Patch::default() };
    network.apply(&NetworkChange::Tune("1".parse().unwrap(), patch));
    let link = |from, to| (network.link(from, to).delay, network.link(from, to).uplink_kbit);
    assert_eq!(
        [link(0, 1), link(1, 0), link(0, 2)],
        [(50 * MS, 0.0), (50 * MS, 64.0), (5 * MS, 0.0)]
    );
}

#[test]
fn splits_replace_each_other_and_leave_cuts_alone() {
    let mut network = Network::new(Impairments::default());
    let sides = vec!["0".parse().unwrap(), "1".parse().unwrap()];
    network.apply(&NetworkChange::Cut(3));
    network.apply(&NetworkChange::Split { sides, one_way: true });
    assert!(network.blocks(0, 1) && !network.blocks(1, 0) && network.connects(0, 2));
    network.apply(&NetworkChange::Split { sides: Vec::new(), one_way: false });
    assert!(network.connects(0, 1) && network.blocks(0, 3) && network.blocks(3, 0));
}
