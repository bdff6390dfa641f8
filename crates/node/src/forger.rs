//! A thief with a former member's disk, on the network. It is for the simulator: no peer runs it.

use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{BranchId, Time};
use muster_link::{Links, Transmit};
use muster_membership::{Liar, Membership, View};

/// Tries to make those who are still in its last view believe in a next one of its own.
pub struct Forger {
    liar: Liar,
    links: Links,
}

impl Forger {
    /// Takes a call as it was restored. `None` if its view does not list the device.
    pub(crate) fn new(stolen: Membership, links: Links) -> Option<Self> {
        Some(Self { liar: Liar::new(stolen)?, links })
    }

    /// The call.
    pub fn branch_id(&self) -> BranchId {
        self.liar.branch_id()
    }

    /// Takes a UDP payload from a peer that has these `views`.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: SocketAddr,
        views: &[Arc<View>],
        datagram: &mut [u8],
    ) {
        self.liar.size_up(from, views);
        self.links.handle_datagram(now, from, datagram);
    }

    /// Does what is due, and gives what to send. Call it every few milliseconds.
    pub fn act(&mut self, now: Time) -> Vec<Transmit> {
        self.links.handle_timeout(now);
        while let Some(event) = self.links.poll_event() {
            self.liar.handle_link(now, &mut self.links, event);
        }
        self.liar.act(now, &mut self.links);
        std::iter::from_fn(|| self.links.poll_transmit(now)).collect()
    }
}
