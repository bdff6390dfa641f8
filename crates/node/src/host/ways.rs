//! Finding another way to an address that has gone silent, on any machine.
//!
//! The peer says who does not answer, since a way can fail in one direction only. [`Trials`] has the
//! rule, and this carries it out. See journal/silent-ways.md.

mod spare;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::task::Waker;

use self::spare::{Arrival, Spare};
use self::trials::{SpareId, Step, Trials, Way};
use super::fresh_random;
use super::lan::Neighbour;
use crate::{Inlet, Interface, Peer, Socket, Time, Transmit, Urgencies};

/// How many datagrams may wait between the spare ports and the driver.
const MAX_WAITING: usize = 1_024;

/// An address that the peer's own port does not reach, and a spare one does.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Detour {
    /// The other end.
    pub to: SocketAddr,
    /// The spare port. Its address is unspecified if the system chooses the route.
    pub from: SocketAddr,
}

/// Stands between a peer and its socket.
pub(super) struct Ways {
    trials: Trials,
    spares: BTreeMap<SpareId, Spare>,
    arrivals: (SyncSender<Arrival>, Receiver<Arrival>),
    bell: Waker,
    /// As of the last round, if there are any.
    detours: Option<Arc<[Detour]>>,
    /// Whom the LAN shows, and those of their other addresses that have had to stand in.
    nearby: Vec<Neighbour>,
    stand_ins: BTreeSet<SocketAddr>,
}

impl Ways {
    /// For a socket that is `bound` there, and a driver that this `bell` wakes.
    pub fn new(bound: IpAddr, bell: Waker) -> Self {
        let (spares, detours, nearby, stand_ins) = Default::default();
        let trials = Trials::new(bound.to_canonical(), fresh_random());
        Self {
            trials,
            spares,
            arrivals: mpsc::sync_channel(MAX_WAITING),
            bell,
            detours,
            nearby,
            stand_ins,
        }
    }

    pub fn set_interfaces(&mut self, now: Time, interfaces: &[Interface]) {
        self.trials.set_interfaces(now, interfaces);
    }

    pub fn set_nearby(&mut self, peer: &mut Peer, nearby: Vec<Neighbour>) {
        self.stand_ins.retain(|at| nearby.iter().any(|it| it.others.contains(at)));
        self.nearby = nearby;
        self.share_nearby(peer);
    }

    pub fn detours(&self) -> Option<Arc<[Detour]>> {
        self.detours.clone()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.trials.poll_timeout()
    }

    /// Like [`Socket::receive`], for the spare ports too.
    pub fn receive(
        &mut self,
        now: Time,
        (socket, readable): (&mut dyn Socket, Urgencies<bool>),
        each: &mut Inlet,
    ) {
        let mut take = |way, arrived, from, datagram: &mut [u8]| {
            if !self.trials.handle_datagram(now, way, from, datagram) {
                each(arrived, from, datagram);
            }
        };
        socket.receive(now, readable, &mut |at, from, datagram| take(Way::Own, at, from, datagram));
        if !self.spares.is_empty() {
            for (id, from, mut datagram) in self.arrivals.1.try_iter().take(MAX_WAITING) {
                if self.spares.contains_key(&id) {
                    take(Way::Spare(id), now, from, &mut datagram);
                }
            }
        }
    }

    /// Does what is due. What must leave by the peer's own port is sent at once.
    pub fn pursue(&mut self, now: Time, peer: &mut Peer, socket: &mut dyn Socket) {
        if self.trials.is_due(now) {
            self.trials.handle_round(now, &peer.unanswered(now), |at| {
                self.nearby.iter().find(|it| it.best.contains(&at)).map_or(&[], |it| &it.others)
            });
            let detour =
                |(to, id)| Some(Detour { to, from: self.spares.get(&id)?.address().ok()? });
            let all = || self.trials.detours().filter_map(detour).collect();
            self.detours = self.trials.has_detours().then(all);
        }
        while let Some(step) = self.trials.poll_step() {
            match step {
                // A port that cannot be opened is one more way that does not answer.
                Step::Open(id, source) => {
                    let spare = Spare::open(id, source, self.arrivals.0.clone(), self.bell.clone());
                    self.spares.extend(spare.map(|spare| (id, spare)));
                }
                Step::Close(id) => _ = self.spares.remove(&id),
                Step::Send(Way::Own, hail) => socket.send(now, &mut vec![hail]),
                Step::Send(Way::Spare(id), hail) => self.send_by(id, &hail),
                Step::ReleaseSource(to) => socket.release_source(now, to),
                Step::TieSource(to) => socket.tie_source(to),
                Step::Reached(at) => peer.handle_reached(now, at),
                Step::Found(at) => {
                    if self.stand_ins.insert(at) {
                        self.share_nearby(peer);
                    }
                }
            }
        }
    }

    /// Like [`Socket::send`], but each datagram takes the way that leads to its address.
    pub fn send(&mut self, now: Time, socket: &mut dyn Socket, batch: &mut Vec<Transmit>) {
        if self.trials.has_detours() {
            batch.retain(|one| {
                let Way::Spare(id) = self.trials.route(now, one.to) else { return true };
                self.send_by(id, one);
                false
            });
        }
        socket.send(now, batch);
    }

    fn send_by(&mut self, id: SpareId, one: &Transmit) {
        self.spares.get_mut(&id).into_iter().for_each(|spare| spare.send(one));
    }

    fn share_nearby(&self, peer: &mut Peer) {
        let addresses = |of: &Neighbour| {
            let stand_ins = of.others.iter().filter(|at| self.stand_ins.contains(at));
            Vec::from_iter(stand_ins.chain(&of.best).copied())
        };
        peer.set_nearby(self.nearby.iter().flat_map(addresses).collect());
        let carriers = self.nearby.iter().filter(|it| it.carries);
        peer.set_nearby_carriers(carriers.flat_map(addresses).collect());
    }
}
