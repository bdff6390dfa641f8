//! Where people are: the way to each member, where a ticket leads, and the device's [`Neighbours`].

use std::net::SocketAddr;

use muster_base::DeviceId;
use muster_net::{Net, is_link_local};

use super::Membership;
use crate::message::Flag;
use crate::presence::Reach;
use crate::{Neighbours, Route, View};

impl Membership {
    /// Sets where to knock besides the addresses that the call itself knows.
    pub fn set_neighbours(&mut self, neighbours: &Neighbours) {
        self.neighbours = neighbours.clone();
        self.finder.lookout.stir();
        self.stirred = true;
    }

    /// How each other member is reached, most senior first.
    pub fn routes(&self, net: &dyn Net) -> impl Iterator<Item = Route> {
        self.presence.seats().iter().filter_map(|seat| self.route(net, seat))
    }

    /// The members that are in touch with no relay, and where.
    pub fn company(&self, net: &dyn Net) -> impl Iterator<Item = (DeviceId, SocketAddr)> {
        let direct = self.routes(net).filter(|route| route.in_touch && route.health.direct);
        direct.filter_map(|route| Some((route.device, route.health.address?)))
    }

    /// Where a ticket should lead, best first, since only a few fit. A member in the open goes before
    /// one behind a NAT, and then the leader. Next come we, at the first of `addresses`, and one who
    /// can be reached by the other version of IP.
    pub(super) fn contacts(
        &self,
        net: &dyn Net,
        view: &View,
        addresses: &[SocketAddr],
    ) -> Vec<SocketAddr> {
        // One who has only just come back is in touch with nobody yet.
        let likely = |seat: &Reach| seat.in_touch || seat.device == view.leader;
        let staying = |seat: &&Reach| likely(seat) && !seat.status.is(Flag::Leaving);
        let staying = self.presence.seats().iter().filter(staying);
        let mut others: Vec<_> = staying.filter_map(|seat| self.route(net, seat)).collect();
        others.sort_by_key(|route| {
            (!route.in_touch, route.health.hidden, route.device != view.leader)
        });
        let mut others = others.iter().filter_map(|one| one.health.address);
        // A NAT may forward our port.
        let mut ours = addresses.iter().copied().chain(net.own().mapped);
        let first = [others.next(), ours.next(), others.next()];
        let (near, far): (Vec<_>, Vec<_>) = ours.partition(|address| is_link_local(address.ip()));
        let mut all: Vec<_> = first.into_iter().flatten().chain(far).chain(others).collect();
        let unlike = |address: &SocketAddr| address.is_ipv4() != all[0].is_ipv4();
        if let Some(at @ 3..) = all.iter().position(unlike) {
            all[2..=at].rotate_right(1);
        }
        all.extend(near);
        all
    }

    fn route(&self, net: &dyn Net, seat: &Reach) -> Option<Route> {
        let health = net.health(&seat.voice)?;
        Some(Route {
            device: seat.device,
            in_touch: seat.in_touch,
            relay: health.relay.and_then(|relay| Some(self.presence.contact(&relay)?.device)),
            health,
        })
    }
}
