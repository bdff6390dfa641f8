//! Which of this host's addresses each peer knows it by.
//!
//! The kernel picks a source for the route alone. A NAT or firewall at the other end lets in only
//! what comes from where the peer sent to, so answers must leave from there.
//!
//! It also picks the route for the destination alone, and a router drops what comes from another
//! network's address. So a source can be *tied* to its interface, whatever the routes prefer.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::time::Duration;

use muster_net::is_link_local;
use socket2::{Domain, Socket, Type};

use super::gateway;
use crate::host::groups::SendFrom;
use crate::{Interface, Time};

/// A peer that tries several of our addresses keeps the first, for as long as it goes on using it.
/// If the source followed each datagram, the two ends could chase each other.
const HOLD: Duration = Duration::from_millis(500);
/// A peer goes on sending to our old address until it has heard from the new one. For so long after
/// a release, that does not bring the old one back.
const RELEASED_FOR: Duration = Duration::from_secs(3);
/// How often a carrier looks at which of its interfaces lead out.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Past this many, those that have been silent for [`IDLE`] make room.
const MAX_PEERS: usize = 4_096;
const IDLE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Sources {
    known_by: HashMap<(IpAddr, u16), Known>,
    swept_at: Time,
    interfaces: Vec<Interface>,
    tied: Vec<SendFrom>,
    /// When a carrier next ties all that it can. It waits for no client, and so would miss none.
    review_at: Option<Time>,
}

struct Known {
    /// With the interface by which the peer reached it.
    ours: SendFrom,
    /// When the peer last sent to it, or when it was released.
    at: Time,
    is_released: bool,
}

impl Sources {
    /// Notes a datagram that came `from` a peer `to` an address of ours.
    pub fn note(&mut self, now: Time, from: SocketAddr, to: SendFrom) {
        let fresh = Known { ours: to, at: now, is_released: false };
        if let Some(known) = self.known_by.get_mut(&key(from)) {
            let (old, age) = (known.ours.ip, now - known.at);
            match (known.is_released, old == to.ip) {
                (false, false) if age <= HOLD => {}
                (true, true) if age <= RELEASED_FOR => {}
                // The way out has moved, and those whom we have not missed yet lie the same way.
                (true, false) => {
                    *known = fresh;
                    let alike = self.known_by.values_mut().filter(|it| it.ours.ip == old);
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
    pub fn toward(&self, peer: SocketAddr) -> Option<SendFrom> {
        let ours = self.known_by.get(&key(peer)).filter(|it| !it.is_released)?.ours;
        // Another peer on this host is reached by no interface.
        let is_tied =
            self.tied.contains(&ours) && self.interfaces.iter().all(|it| it.ip != peer.ip());
        Some(match ours.ip {
            _ if !is_tied => SendFrom { interface: 0, ..ours },
            IpAddr::V4(_) => ours,
            // Beside a source of IPv6, the kernel takes the interface for a hint.
            IpAddr::V6(_) => SendFrom { ip: Ipv6Addr::UNSPECIFIED.into(), ..ours },
        })
    }

    /// Ties the address that `peer` knows, if the route there is now another address's.
    pub fn tie(&mut self, peer: SocketAddr) {
        let Some(known) = self.known_by.get_mut(&key(peer)) else { return };
        let owner = self.interfaces.iter().find(|it| source_of(it) == known.ours);
        if routed_source(peer, 0) != Some(known.ours.ip) && owner.is_some_and(can_be_tied) {
            known.is_released = false;
            self.tied.extend(Some(known.ours).filter(|ours| !self.tied.contains(ours)));
        }
    }

    /// Called before each batch is sent.
    pub fn review(&mut self, now: Time) {
        if self.review_at.is_some_and(|at| now >= at) {
            self.review_at = Some(now + REVIEW_EVERY);
            self.tied =
                self.interfaces.iter().filter(|it| can_be_tied(it)).map(source_of).collect();
        }
    }

    /// Leaves the choice to the kernel, since that is known to lead to `peer`.
    pub fn release(&mut self, now: Time, peer: SocketAddr) {
        self.known_by.get_mut(&key(peer)).into_iter().for_each(|it| it.release(now));
    }

    pub fn forget(&mut self, peer: SocketAddr) {
        self.known_by.remove(&key(peer));
    }

    /// An interface that has lost its carrier keeps its address, which then leads nowhere.
    pub fn keep_to(&mut self, present: &[Interface], is_carrier: bool) {
        self.known_by.retain(|_, known| present.iter().any(|one| one.ip == known.ours.ip));
        self.tied.retain(|ours| present.iter().any(|one| source_of(one) == *ours));
        let has_choice = present.iter().any(|one| one.index != present[0].index);
        self.review_at = (is_carrier && has_choice).then(Time::default);
        self.interfaces = present.to_vec();
    }
}

impl Known {
    fn release(&mut self, now: Time) {
        (self.at, self.is_released) = (now, true);
    }
}

fn source_of(interface: &Interface) -> SendFrom {
    SendFrom { ip: interface.ip, interface: interface.index }
}

/// Whether its interface leads out. With no route there the kernel loses a datagram of IPv4 silently.
/// For IPv6 it must also be the source that the kernel picks there.
fn can_be_tied(Interface { ip, name, index, .. }: &Interface) -> bool {
    let afar = SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, 1], 9));
    match ip {
        _ if is_link_local(*ip) => false,
        IpAddr::V4(_) => gateway::leads_out(name),
        IpAddr::V6(_) => routed_source(afar, *index) == Some(*ip),
    }
}

/// The source that the kernel would pick, on that interface or, with 0, on any. Nothing is sent.
fn routed_source(peer: SocketAddr, interface: u32) -> Option<IpAddr> {
    let socket = Socket::new(Domain::for_address(peer), Type::DGRAM, None).ok()?;
    socket.bind_device_by_index_v6(NonZeroU32::new(interface)).ok()?;
    socket.connect(&peer.into()).ok()?;
    Some(socket.local_addr().ok()?.as_socket()?.ip())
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
        let [old, new, third] =
            [1, 2, 3].map(|n| SendFrom { ip: [10, n, 0, 2].into(), interface: 0 });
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
