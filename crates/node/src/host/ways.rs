//! Finding another way to an address that has gone silent, on any machine.
//!
//! The peer says who does not answer, since a way can fail in one direction only. [`Trials`] has the
//! rule for UDP, [`Fallback`] that for TCP, and this carries them out. See journal/silent-ways.md.

mod fallback;
mod spare;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::task::Waker;

use self::fallback::Fallback;
use self::spare::{Arrival, Spare};
use self::trials::{SpareId, Step, Trials, Way};
use super::fresh_random;
use super::interface::sources_among;
use super::lan::Neighbour;
use super::tcp::{News, StreamId, Tcp, TcpPort};
use crate::{
    HostAddresses, Inlet, Interface, Peer, Socket, StreamAddress, Time, Transmit, Unanswered,
    Urgencies,
};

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

/// What a peer does over TCP.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct TcpUse {
    /// A carrier's own.
    pub ports: Vec<TcpPort>,
    /// The carriers that it reaches so, each with that port.
    pub carriers: Vec<(SocketAddr, u16)>,
}

/// The ways that are not the usual one.
#[derive(Default)]
pub(super) struct WaysInUse {
    pub detours: Vec<Detour>,
    pub tcp: TcpUse,
    pub heard_afar_at: Option<Time>,
}

/// Stands between a peer and its socket.
pub(super) struct Ways {
    bound: SocketAddr,
    trials: Trials,
    fallback: Fallback,
    /// Started when it is first needed.
    tcp: Option<Tcp>,
    /// A carrier's ports, its own networks, and when it last heard from beyond those.
    ports: Vec<TcpPort>,
    networks: Vec<Interface>,
    heard_afar_at: Option<Time>,
    spares: BTreeMap<SpareId, Spare>,
    arrivals: (SyncSender<Arrival>, Receiver<Arrival>),
    bell: Waker,
    /// As of the last round, if there are any.
    in_use: Option<Arc<WaysInUse>>,
    /// Whom the LAN shows, and those of their other addresses that have had to stand in.
    nearby: Vec<Neighbour>,
    stand_ins: BTreeSet<SocketAddr>,
}

impl Ways {
    /// For a socket that is `bound` there, and a driver that this `bell` wakes.
    pub fn new(bound: SocketAddr, bell: Waker) -> Self {
        let (networks, heard_afar_at) = Default::default();
        let (tcp, ports, spares, in_use, nearby, stand_ins) = Default::default();
        Self {
            bound,
            trials: Trials::new(bound.ip().to_canonical(), fresh_random()),
            fallback: Fallback::new(fresh_random()),
            tcp,
            ports,
            networks,
            heard_afar_at,
            spares,
            arrivals: mpsc::sync_channel(MAX_WAITING),
            bell,
            in_use,
            nearby,
            stand_ins,
        }
    }

    pub fn set_network(&mut self, now: Time, network: &HostAddresses) {
        self.trials.set_interfaces(now, &network.interfaces);
        if network.is_carrier
            && let Some(tcp) = started(&mut self.tcp, &self.bell)
        {
            if self.ports.is_empty() {
                self.ports = tcp.listen(self.bound);
            }
            self.networks.clone_from(&network.interfaces);
            tcp.set_sources(sources_among(&network.interfaces));
        }
    }

    pub fn set_nearby(&mut self, peer: &mut Peer, nearby: Vec<Neighbour>) {
        self.stand_ins.retain(|at| nearby.iter().any(|it| it.others.contains(at)));
        self.nearby = nearby;
        self.share_nearby(peer);
    }

    pub fn in_use(&self) -> Option<Arc<WaysInUse>> {
        self.in_use.clone()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.trials.poll_timeout().or(self.fallback.is_busy().then(|| self.trials.round_at()))
    }

    /// Like [`Socket::receive`], for the spare ports and TCP too.
    pub fn receive(
        &mut self,
        now: Time,
        (socket, readable): (&mut dyn Socket, Urgencies<bool>),
        each: &mut Inlet,
    ) {
        let mut each = |arrived, from: SocketAddr, datagram: &mut [u8]| {
            let is_local = |it: &Interface| it.reaches(from.ip()) || from.ip().is_loopback();
            if !self.networks.is_empty() && !self.networks.iter().any(is_local) {
                self.heard_afar_at = Some(now);
            }
            each(arrived, from, datagram);
        };
        let mut take = |way, arrived, from, datagram: &mut [u8]| {
            if !self.fallback.handle_by_udp(from, datagram)
                && !self.trials.handle_datagram(now, way, from, datagram)
            {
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
        for news in self.tcp.iter().flat_map(Tcp::news) {
            match news {
                News::Opened(id) => self.fallback.handle_opened(now, id, &mut self.trials),
                News::Closed(id) => self.fallback.handle_closed(id),
                News::Datagram(by, mut datagram) => {
                    let from = match by {
                        StreamId::Accepted(at) => Some(at.address()),
                        StreamId::Dialled(id) => self.fallback.handle_by_tcp(now, id, &datagram),
                    };
                    from.into_iter().for_each(|from| each(now, from, &mut datagram));
                }
            }
        }
    }

    /// Does what is due. What must leave by the peer's own port is sent at once.
    pub fn pursue(&mut self, now: Time, peer: &mut Peer, socket: &mut dyn Socket) {
        if self.trials.is_due(now) {
            self.handle_round(now, peer.unanswered(now));
        }
        self.fall_back(now, peer, socket);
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
                Step::Reached(at) if self.fallback.is_taken(at) => {}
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
        batch.retain_mut(|one| {
            // Another carrier's, which a view may name, leads nowhere from here.
            let accepted = StreamAddress::at(one.to).map(StreamId::Accepted);
            let Some(id) =
                accepted.or_else(|| self.fallback.route(now, one).map(StreamId::Dialled))
            else {
                return !self.send_by_detour(now, one);
            };
            let one = Transmit { to: one.to, bytes: std::mem::take(&mut one.bytes) };
            if let Some(tcp) = &mut self.tcp {
                tcp.send(id, one);
            }
            false
        });
        self.tcp.iter_mut().for_each(Tcp::flush);
        socket.send(now, batch);
    }

    fn handle_round(&mut self, now: Time, mut unanswered: Unanswered) {
        self.fallback
            .handle_round(now, &unanswered.carriers, &self.trials, |at| self.trials.answers(at));
        let carriers = Vec::from_iter(self.fallback.taken());
        unanswered.awaited.extend(carriers.iter().map(|(at, _)| at));
        self.trials.handle_round(now, &unanswered, |at| {
            self.nearby.iter().find(|it| it.best.contains(&at)).map_or(&[], |it| &it.others)
        });
        let detour = |(to, id)| Some(Detour { to, from: self.spares.get(&id)?.address().ok()? });
        let by_udp = self.trials.detours().filter(|(to, _)| !self.fallback.is_taken(*to));
        let detours = Vec::from_iter(by_udp.filter_map(detour));
        let is_usual = detours.is_empty() && carriers.is_empty() && self.ports.is_empty();
        let tcp = TcpUse { ports: self.ports.clone(), carriers };
        self.in_use = (!is_usual)
            .then(|| Arc::new(WaysInUse { detours, tcp, heard_afar_at: self.heard_afar_at }));
    }

    fn fall_back(&mut self, now: Time, peer: &mut Peer, socket: &mut dyn Socket) {
        use fallback::Step::*;
        while let Some(step) = self.fallback.poll_step() {
            match (step, started(&mut self.tcp, &self.bell)) {
                (Reached(at), _) => peer.handle_reached(now, at),
                (SendByUdp(hail), _) => {
                    if !self.send_by_detour(now, &hail) {
                        socket.send(now, &mut vec![hail]);
                    }
                }
                (Dial(id, from, to), Some(tcp)) => tcp.dial(id, from, to),
                (Close(id), Some(tcp)) => tcp.close(id),
                (Send(id, hail), Some(tcp)) => tcp.send(StreamId::Dialled(id), hail),
                (_, None) => {}
            }
        }
    }

    /// Returns false if the peer's own port leads there.
    fn send_by_detour(&mut self, now: Time, one: &Transmit) -> bool {
        let Way::Spare(id) = self.trials.route(now, one.to) else { return false };
        self.send_by(id, one);
        true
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

/// A thread that cannot be started is one more way that does not answer.
fn started<'a>(tcp: &'a mut Option<Tcp>, bell: &Waker) -> Option<&'a mut Tcp> {
    if tcp.is_none() {
        *tcp = Tcp::start(bell.clone()).ok();
    }
    tcp.as_mut()
}
