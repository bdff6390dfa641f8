//! What membership may expect of any transport, asked only through the trait.

use muster_base::{BranchId, ms};
use muster_net::{Delivery, Door, Fact, LinkEvent, Ping, Way, Work};

use crate::net::{CALM, Net, Weather, address};

const GATE: BranchId = BranchId([7; 16]);

fn at(net: &mut Net, peer: usize) -> &mut dyn muster_net::Net {
    &mut net.peers[peer].links
}

#[test]
fn each_delivery_reaches_those_named_once_and_nobody_else() {
    use Delivery::*;
    for delivery in [Reliable, Once, Aloud, Spread, Circle] {
        let mut net = Net::call(4, CALM, 1);
        let (now, to) = (net.now, [net.id(1), net.id(2)]);
        at(&mut net, 0).send(now, &to, delivery, b"hello");
        net.run(ms(1_000));
        assert_eq!([1, 2, 3].map(|peer| net.messages(peer).count()), [1, 1, 0], "{delivery:?}");
    }
}

#[test]
fn only_a_reliable_message_is_repeated() {
    for (delivery, arrives) in [(Delivery::Reliable, 1), (Delivery::Once, 0), (Delivery::Aloud, 0)]
    {
        let mut net = Net::call(2, CALM, 1);
        let (now, to) = (net.now, [net.id(1)]);
        net.weather = Weather { loss: 1.0, ..CALM };
        at(&mut net, 0).send(now, &to, delivery, b"hello");
        net.run(ms(10));
        net.weather = CALM;
        net.run(ms(2_000));
        assert_eq!(net.messages(1).count(), arrives, "{delivery:?}");
    }
}

#[test]
fn only_a_ping_that_asks_is_answered() {
    for (ping, asks) in
        [(Ping::Tell, false), (Ping::Ask, true), (Ping::Seek, true), (Ping::Probe, true)]
    {
        let mut net = Net::silent_call(2, CALM, 1);
        net.probe(0, 1);
        net.run(ms(1_000));
        let (now, peer) = (net.now, net.id(1));
        at(&mut net, 0).ping(now, &peer, ping);
        net.run(ms(100));
        assert_eq!(at(&mut net, 0).health(&peer).unwrap().heard_at > Some(now), asks, "{ping:?}");
    }
}

#[test]
fn knocks_use_up_the_pace_unless_they_sweep_a_calm_network() {
    for (door, rests) in [(Door::Known(address(1)), true), (Door::Swept(address(1)), false)] {
        let mut net = Net::new(2, CALM, 1);
        let now = net.now;
        (0..20).for_each(|_| at(&mut net, 0).knock(now, GATE, door, b"hello"));
        assert_eq!(!at(&mut net, 0).pace(now, Work::Pressing).is_zero(), rests);
        assert!(at(&mut net, 0).pace(now, Work::Sweep).is_zero());
    }
}

#[test]
fn an_answer_says_when_its_knock_left() {
    let mut net = Net::new(2, CALM, 1);
    let began = net.now;
    at(&mut net, 1).note(began, Fact::Gates(&[GATE]));
    at(&mut net, 0).knock(began, GATE, Door::Known(address(1)), b"hello");
    net.run(ms(30));
    let Some((_, LinkEvent::Knock(knock))) = net.peers[1].events.pop() else { panic!("no knock") };
    let now = net.now;
    at(&mut net, 1).answer(now, knock, b"come in");
    net.run(ms(30));
    let Some((_, LinkEvent::Answer { knocked_at, .. })) = net.peers[0].events.pop() else {
        panic!("no answer")
    };
    assert_eq!(knocked_at, Some(began));
}

#[test]
fn nothing_is_known_of_a_closed_link() {
    let mut net = Net::call(2, CALM, 1);
    let (now, peer) = (net.now, net.id(1));
    let ours = at(&mut net, 0);
    assert!(ours.way(now, &peer).idle);
    ours.close(&peer);
    assert_eq!((ours.way(now, &peer), ours.health(&peer).is_some()), (Way::default(), false));
}
