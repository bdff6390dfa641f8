//! Two who reach each other directly, and also through a carrier.

use std::net::SocketAddr;

use muster_base::ms;
use muster_net::Alias;

use crate::net::{CALM, Net};

fn alias(peer: usize) -> SocketAddr {
    Alias([peer as u8; 8]).address()
}

#[test]
fn one_datagram_through_a_needless_carrier_draws_few_others() {
    for carrying_takes in [ms(0), ms(1), ms(40)] {
        let mut net = Net::call(2, CALM, 1);
        for (peer, other) in [(0, 1), (1, 0)] {
            let aliases = [(net.id(other), alias(other))].into_iter();
            net.peers[peer].links.set_carriage(net.now, None, aliases);
        }
        net.probe(0, 1);
        net.run(ms(0));
        net.sent[0].to = alias(1);
        let mut carried = 0;
        while let Some(at) = net.sent.iter().position(|it| Alias::at(it.to).is_some()) {
            let packet = net.sent.remove(at);
            let to = usize::from(packet.to == alias(1));
            net.run(carrying_takes);
            net.inject(to, alias(1 - to), &packet.bytes);
            carried += 1;
            assert!(carried <= 3, "a storm, where carrying takes {carrying_takes:?}");
        }
    }
}
