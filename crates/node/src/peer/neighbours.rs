//! One list of [`Neighbours`] for all calls: what the host finds goes in, and so does whom they meet.

use std::net::SocketAddr;
use std::time::Duration;

use muster_link::{DeviceId, Time};
use muster_membership::Neighbours;

use super::Peer;

/// How often the calls are asked whom they have met.
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Peer {
    /// Where other devices may be. A host that keeps [`Neighbours::met`] gives it back to
    /// [`Self::remember`] at the next start.
    pub fn neighbours(&self) -> &Neighbours {
        &self.neighbours
    }

    /// Says which peers the LAN shows now.
    pub fn set_nearby(&mut self, nearby: Vec<SocketAddr>) {
        self.neighbours.set_nearby(nearby);
        self.share_neighbours();
    }

    /// Takes an address that a person typed.
    pub fn add_typed(&mut self, address: SocketAddr) {
        self.neighbours.add_typed(address);
        self.share_neighbours();
    }

    /// Says where a device was met. Members of calls are remembered without this.
    pub fn remember(&mut self, device: DeviceId, address: SocketAddr) {
        if self.neighbours.remember([(device, address)]) {
            self.share_neighbours();
        }
    }

    /// Changes [`super::Config::addresses`].
    pub fn set_addresses(&mut self, addresses: Vec<SocketAddr>) {
        self.neighbours.set_own(&addresses);
        self.addresses = addresses;
        self.share_neighbours();
    }

    /// Remembers where the members in touch are, once in a while.
    pub(super) fn remember_members(&mut self, now: Time) {
        if now < self.remember_at {
            return;
        }
        self.remember_at = now + ASK_EVERY;
        if self.neighbours.remember(self.calls.iter().flat_map(|call| call.membership.company())) {
            self.share_neighbours();
        }
    }

    fn share_neighbours(&mut self) {
        self.calls.iter_mut().for_each(|call| call.membership.set_neighbours(&self.neighbours));
    }
}
