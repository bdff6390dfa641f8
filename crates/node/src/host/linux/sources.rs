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
/// A peer goes on sending to our old address until it has heard from the new one. For so long after
/// a release, that does not bring the old one back.
const RELEASED_FOR: Duration = Duration::from_secs(3);
/// Past this many, those that have been silent for [`IDLE`] make room.
const MAX_PEERS: usize = 4_096;
const IDLE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Sources {
    known_by: HashMap<(IpAddr, u16), Known>,
    swept_at: Time,
}

struct Known {
    ours: IpAddr,
    /// When the peer last sent to it, or when it was released.
    at: Time,
    is_released: bool,
}

impl Sources {
    /// Notes a datagram that came `from` a peer `to` an address of ours.
    pub fn note(&mut self, now: Time, from: SocketAddr, to: IpAddr) {
        let fresh = Known { ours: to, at: now, is_released: false };
        if let Some(known) = self.known_by.get_mut(&key(from)) {
            let (old, age) = (known.ours, now - known.at);
            match (known.is_released, old == to) {
                (false, false) if age <= HOLD => {}
                (true, true) if age <= RELEASED_FOR => {}
                // The way out has moved, and those whom we have not missed yet lie the same way.
                (true, false) => {
                    *known = fresh;
                    let alike = self.known_by.values_mut().filter(|it| it.ours == old);
                    alike.for_each(|it| it.release(now));
                }
                _ => *known = fresh,
            }
            return;
        }
        if self.known_by.len() == MAX_PEERS && now - self.swept_at > HOLD {
            self.swept_at = now;
            self.known_by.retain(|_, known| now - known.at < IDLE);
        }
        if self.known_by.len() < MAX_PEERS {
            self.known_by.insert(key(from), fresh);
        }
    }

    /// `None` leaves the choice to the kernel.
    pub fn toward(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.known_by.get(&key(peer)).filter(|it| !it.is_released).map(|it| it.ours)
    }

    /// Leaves the choice to the kernel, since that is known to lead to `peer`.
    pub fn release(&mut self, now: Time, peer: SocketAddr) {
        self.known_by.get_mut(&key(peer)).into_iter().for_each(|it| it.release(now));
    }

    pub fn forget(&mut self, peer: SocketAddr) {
        self.known_by.remove(&key(peer));
    }

    /// An interface that has lost its carrier keeps its address, which then leads nowhere.
    pub fn keep_to(&mut self, present: &[Interface]) {
        self.known_by.retain(|_, known| present.iter().any(|one| one.ip == known.ours));
    }
}

impl Known {
    fn release(&mut self, now: Time) {
        (self.at, self.is_released) = (now, true);
    }
}

/// Without the number of an interface.
fn key(peer: SocketAddr) -> (IpAddr, u16) {
    (peer.ip(), peer.port())
}

#[cfg(test)]
mod tests {
    use muster_base::ms;

    use super::*;

    #[test]
    fn a_released_source_yields_to_the_new_one_for_all_who_had_it() {
        let [old, new, third] = [1, 2, 3].map(|n| IpAddr::from([10, n, 0, 2]));
        let [ana, ben, cy] = [1, 2, 3].map(|n| SocketAddr::from(([198, 51, 100, n], 7_460)));
        let (mut sources, now) = (Sources::default(), Time::default());
        for (from, to) in [(ana, old), (ben, old), (cy, third)] {
            sources.note(now, from, to);
        }
        sources.release(now, ana);
        sources.note(now + ms(900), ana, old);
        assert_eq!([ana, ben].map(|it| sources.toward(it)), [None, Some(old)]);
        sources.note(now + ms(901), ana, new);
        assert_eq!([ana, ben, cy].map(|it| sources.toward(it)), [Some(new), None, Some(third)]);
    }
}
