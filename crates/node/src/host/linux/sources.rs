//! Which of this host's addresses each peer knows it by.
//!
//! The kernel picks a source for the route alone. A NAT or firewall at the other end lets in only
//! what comes from where the peer sent to, so answers must leave from there.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::{Interface, Time};

/// A peer that tries several of our addresses keeps the first, for as long as it goes on using it.
/// If the source followed each datagram, the two ends could chase each other.
const HOLD: Duration = Duration::from_millis(500);
/// Past this many, those that have been silent for [`IDLE`] make room.
const MAX_PEERS: usize = 4_096;
const IDLE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Sources {
    /// Our address, and when the peer last sent to it.
    known_by: HashMap<(IpAddr, u16), (IpAddr, Time)>,
    swept_at: Time,
}

impl Sources {
    /// Notes a datagram that came `from` a peer `to` an address of ours.
    pub fn note(&mut self, now: Time, from: SocketAddr, to: IpAddr) {
        if let Some(known) = self.known_by.get_mut(&key(from)) {
            if known.0 == to || now - known.1 > HOLD {
                *known = (to, now);
            }
            return;
        }
        if self.known_by.len() == MAX_PEERS && now - self.swept_at > HOLD {
            self.swept_at = now;
            self.known_by.retain(|_, (_, at)| now - *at < IDLE);
        }
        if self.known_by.len() < MAX_PEERS {
            self.known_by.insert(key(from), (to, now));
        }
    }

    /// `None` leaves the choice to the kernel.
    pub fn toward(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.known_by.get(&key(peer)).map(|(ours, _)| *ours)
    }

    pub fn forget(&mut self, peer: SocketAddr) {
        self.known_by.remove(&key(peer));
    }

    /// An interface that has lost its carrier keeps its address, which then leads nowhere.
    pub fn keep_to(&mut self, present: &[Interface]) {
        self.known_by.retain(|_, (ours, _)| present.iter().any(|one| one.ip == *ours));
    }
}

/// Without the number of an interface.
fn key(peer: SocketAddr) -> (IpAddr, u16) {
    (peer.ip(), peer.port())
}
