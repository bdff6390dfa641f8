//! What links cost when peers come back, or are late.

use muster_base::{Work, ms};
use muster_link::{UNHURRIED, is_media};
use muster_net::{Delivery, Role};

use crate::net::{CALM, MEMBER, Net, address};

#[test]
fn a_reopened_link_agrees_on_no_key_again_and_a_closed_one_opens_nothing() {
    let mut net = Net::call(2, CALM, 1);
    let peer = net.id(1);
    net.peers[0].links.close(&peer);
    net.send(1, [0], b"unheard");
    net.run(ms(5_000));
    assert!(net.messages(0).count() == 0 && net.peers[0].links.pair_secret(&peer).is_none());

    let ((), done) = Work::count(|| net.open(0, 1, MEMBER));
    assert!(!done.iter().any(|it| it.work == Work::Agree));
    net.send(0, [1], b"heard");
    net.run(ms(100));
    assert_eq!(net.messages(1).count(), 1);
}

/// How many datagrams have held no media.
fn besides_media(net: &Net) -> usize {
    net.sent.iter().filter(|packet| !is_media(&packet.bytes)).count()
}

#[test]
fn two_who_begin_to_talk_together_answer_each_other_with_their_audio() {
    let mut net = Net::silent_call(2, CALM, 1);
    net.streams = vec![(0, 1), (1, 0)];
    net.run(ms(200));
    assert!(net.health(0, 1).in_touch_at.is_some() && net.health(1, 0).in_touch_at.is_some());
    // Those are a timing probe of each, and its reply.
    assert!(besides_media(&net) <= 4, "{}", besides_media(&net));
}

#[test]
fn an_answer_that_waited_for_audio_which_never_came_is_given_when_asked_again() {
    for millis in (20..=100).step_by(20) {
        let mut net = Net::silent_call(2, CALM, 1);
        net.streams = vec![(0, 1), (1, 0)];
        net.run(ms(millis));
        net.streams = vec![(0, 1)];
        net.run(ms(400));
        assert!(net.health(0, 1).in_touch_at.is_some(), "after {millis} ms");
    }
}

#[test]
fn a_returners_word_that_comes_before_its_seat_draws_no_challenge() {
    for (role, hint) in [(Role::Guest, None), (MEMBER, Some(address(1)))] {
        let mut net = Net::call(2, CALM, 1);
        let (member, returner) = (net.id(0), net.id(1));
        net.peers[0].links.close(&returner);
        net.peers[1].links.set_beat(net.now, &member, None);
        net.run(ms(5_000));
        net.peers[1].links.send_media(net.now, &member, b"hello");
        net.run(ms(100));
        net.forget();
        net.peers[0].links.open(net.now, returner, role, hint);
        net.run(ms(1_000));
        assert_eq!((net.peers[0].events.len(), net.sent.len()), (1, 0));
    }
}

#[test]
fn a_short_message_in_a_crew_goes_twice_though_a_packet_was_just_lost() {
    let mut net = Net::call(4, CALM, 1);
    net.cuts.insert((1, 0));
    net.probe(1, 0);
    net.run(ms(1));
    net.cuts.clear();
    net.run(ms(500));
    assert!(net.health(0, 1).loss > 0.015);
    net.forget();
    let peer = net.id(1);
    net.peers[0].links.send(net.now, &peer, b"a vote");
    net.run(ms(0));
    assert_eq!(net.sent.len(), 2);
}

#[test]
fn a_routine_message_may_lie_unread_and_any_other_may_not() {
    let is_unhurried = |delivery| {
        let mut net = Net::call(2, CALM, 1);
        let peer = net.id(1);
        muster_net::Net::send(&mut net.peers[0].links, net.now, &[peer], delivery, b"all is well");
        net.run(ms(30));
        assert_eq!(net.messages(1).count(), 1);
        UNHURRIED.contains(&net.sent[0].bytes[0])
    };
    assert_eq!([Delivery::Routine, Delivery::Aloud].map(is_unhurried), [true, false]);
}
