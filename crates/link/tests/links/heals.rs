//! What links cost when peers come back, or are late.

use muster_base::{Work, ms};

use crate::net::{CALM, MEMBER, Net};

#[test]
fn a_reopened_link_agrees_on_no_key_again_and_a_closed_one_opens_nothing() {
    let mut net = Net::call(2, CALM, 1);
    let peer = net.id(1);
    net.peers[0].links.close(&peer);
    net.send(1, [0], b"unheard");
    net.run(ms(5_000));
    assert!(net.peers[0].events.is_empty() && net.peers[0].links.pair_secret(&peer).is_none());

    let ((), done) = Work::count(|| net.open(0, 1, MEMBER));
    assert!(!done.iter().any(|it| it.work == Work::Agree));
    net.send(0, [1], b"heard");
    net.run(ms(100));
    assert_eq!(net.messages(1).count(), 1);
}
