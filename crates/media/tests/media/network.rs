//! A virtual network with delay, jitter, loss, capped uplinks, splits and multicast.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Random, Time, ms};
use muster_link::Transmit;

const IP_AND_UDP: usize = 28;
const QUEUE: Duration = ms(200);

pub struct Network {
    pub ports: Vec<Port>,
    /// Two peers between whom nothing passes.
    pub cut: Option<[usize; 2]>,
    random: Random,
    in_flight: BTreeMap<(Time, usize), Datagram>,
    pub packets: usize,
}

/// One peer's attachment. Of a path's two ends the worse value holds.
#[derive(Clone, Default)]
pub struct Port {
    pub delay_ms: u64,
    pub loss_percent: usize,
    pub uplink_kbit: Option<u64>,
    pub side: usize,
    pub gets_no_multicast: bool,
    /// Multicast does not pass between two LANs. With none, it is on all.
    pub lan: Option<usize>,
    pub bytes: usize,
    idle_at: Time,
}

pub struct Datagram {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

pub fn address(peer: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1 + peer as u16))
}

impl Network {
    /// Every path takes 25 to 35 ms.
    pub fn new(peers: usize, random: Random) -> Self {
        let ports = vec![Port { delay_ms: 25, ..Port::default() }; peers];
        Self { ports, cut: None, random, in_flight: BTreeMap::new(), packets: 0 }
    }

    pub fn send(&mut self, now: Time, from: usize, Transmit { to, bytes }: Transmit) {
        if !to.ip().is_multicast() {
            return self.carry(now, from, usize::from(to.port() - 1), bytes);
        }
        for to in 0..self.ports.len() {
            let apart = self.ports[from].lan.zip(self.ports[to].lan).is_some_and(|(a, b)| a != b);
            if to != from && !self.ports[to].gets_no_multicast && !apart {
                self.carry(now, from, to, bytes.clone());
            }
        }
    }

    fn carry(&mut self, now: Time, from: usize, to: usize, bytes: Vec<u8>) {
        let far = self.ports[to].clone();
        let near = &mut self.ports[from];
        let size = bytes.len() + IP_AND_UDP;
        self.packets += 1;
        near.bytes += size;
        if near.idle_at - now > QUEUE {
            return;
        }
        let busy = near.uplink_kbit.map_or(0, |kbit| size as u64 * 8_000 / kbit);
        near.idle_at = near.idle_at.max(now) + Duration::from_micros(busy);
        let lost = self.random.below(100) < near.loss_percent.max(far.loss_percent);
        let cut = self.cut.is_some_and(|ends| ends.contains(&from) && ends.contains(&to));
        if near.side == far.side && !lost && !cut {
            let delay = near.delay_ms.max(far.delay_ms) + self.random.below(10) as u64;
            let order = (near.idle_at + ms(delay), self.packets);
            self.in_flight.insert(order, Datagram { from, to, bytes });
        }
    }

    pub fn arrival(&mut self, now: Time) -> Option<Datagram> {
        self.in_flight
            .first_entry()
            .filter(|first| first.key().0 <= now)
            .map(|first| first.remove())
    }
}
