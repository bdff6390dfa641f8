//! What a call takes from the device's [`Neighbours`], and what it gives to them.

use std::net::SocketAddr;

use muster_link::DeviceId;

use super::Membership;
use crate::Neighbours;

impl Membership {
    /// Sets where to knock besides the addresses that the call itself knows.
    pub fn set_neighbours(&mut self, neighbours: &Neighbours) {
        self.neighbours = neighbours.clone();
        self.stirred = true;
    }

    /// The members that are in touch with no relay, and where.
    pub fn company(&self) -> impl Iterator<Item = (DeviceId, SocketAddr)> + '_ {
        self.presence.seats().iter().filter(|seat| seat.in_touch).filter_map(|seat| {
            let health = self.links.health(&seat.voice).filter(|health| health.direct)?;
            Some((seat.device, health.address?))
        })
    }
}
