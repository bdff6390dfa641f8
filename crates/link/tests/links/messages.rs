//! Reliable messages.

use muster_base::ms;
use muster_net::MAX_MESSAGE;

use crate::message;
use crate::net::{CALM, FIELD, Net, Weather};

#[test]
fn every_length_arrives_whole_and_once() {
    let lengths = [0, 1, 400, 401, 1_100, 1_101, 9_000, 35_200, 35_201, MAX_MESSAGE];
    let awful = Weather { delay: ms(300), loss: 0.3, ..FIELD };
    let bursty = Weather { loss: 0.1, burst: 4.0, ..FIELD };
    for (weather, seed) in
        [FIELD, bursty, awful].into_iter().flat_map(|w| (0..8).map(move |s| (w, s)))
    {
        let mut net = Net::call(2, weather, seed);
        let sent = lengths.map(|length| message(length, seed));
        sent.iter().for_each(|bytes| net.send(0, [1], bytes));
        net.run(ms(20_000));
        let mut got: Vec<_> = net.messages(1).map(|(_, bytes)| bytes).collect();
        got.sort_by_key(|bytes| bytes.len());
        assert!(got == sent, "loss {}, seed {seed}: {} arrived", weather.loss, got.len());
    }
}

#[test]
fn a_broadcast_under_loss_costs_about_one_copy_each_and_is_mended_in_a_round_trip() {
    let mut net = Net::call(20, FIELD, 1);
    let (mut late, mut bytes) = (0, 0);
    for round in 0..100 {
        net.forget();
        net.send(0, 1..20, &message(8_000, round));
        net.run(ms(36 + 35 + 70));
        late += (1..20).filter(|&peer| net.messages(peer).count() != 1).count();
        net.run(ms(200));
        bytes += net
            .sent
            .iter()
            .filter(|it| it.bytes.len() > 500)
            .map(|it| it.bytes.len())
            .sum::<usize>();
    }
    assert!(late <= 2, "{late} of 1,900");
    assert!(bytes < 1_900 * 8_000 * 12 / 10, "{bytes} bytes");
}

#[test]
fn the_same_bytes_are_not_sent_again_while_on_their_way() {
    let mut net = Net::call(2, CALM, 1);
    for _ in 0..4 {
        net.send(0, [1], b"again");
        net.run(ms(10));
    }
    net.run(ms(100));
    assert_eq!(net.messages(1).count(), 1);
    net.send(0, [1], b"again");
    net.run(ms(100));
    assert_eq!(net.messages(1).count(), 2);
}

#[test]
fn a_silent_peer_is_probed_instead_of_flooded_and_served_as_soon_as_it_answers() {
    let mut net = Net::call(2, CALM, 1);
    net.cut(0, 1);
    net.send(0, [1], &message(9_000, 1));
    net.run(ms(2_500));
    assert!(net.sent_by(0).map(|packet| packet.bytes.len()).sum::<usize>() < 20_000);
    net.cuts.clear();
    net.probe(1, 0);
    net.run(ms(170));
    assert_eq!(net.messages(1).count(), 1);
}

#[test]
fn a_message_is_given_up_in_the_end() {
    let mut net = Net::call(2, CALM, 1);
    net.cut(0, 1);
    net.send(0, [1], b"stale");
    net.run(ms(3_500));
    net.cuts.clear();
    net.run(ms(3_000));
    assert_eq!(net.messages(1).count(), 0);
}

#[test]
fn small_messages_share_datagrams_and_pass_bulk() {
    let mut net = Net::call(2, CALM, 1);
    net.run(ms(100));
    net.forget();
    net.send(0, [1], &message(50_000, 1));
    (0..5).for_each(|seed| net.send(0, [1], &message(150, seed)));
    net.run(ms(26));
    assert_eq!(net.messages(1).last().unwrap().1.len(), 50_000);
    // The shortest are the controller's timing probes.
    assert_eq!(net.sent_by(0).filter(|packet| packet.bytes.len() > 30).count(), 2 + 46);
}

#[test]
fn a_peer_that_talks_but_hears_nothing_is_not_flooded_either() {
    let mut net = Net::call(2, Weather { delay: ms(1), ..CALM }, 1);
    net.streams = vec![(1, 0)];
    net.cuts.insert((0, 1));
    net.send(0, [1], &message(9_000, 1));
    net.run(ms(2_500));
    assert!(net.sent_by(0).map(|packet| packet.bytes.len()).sum::<usize>() < 30_000);
    net.cuts.clear();
    net.run(ms(170));
    assert_eq!(net.messages(1).count(), 1);
}
