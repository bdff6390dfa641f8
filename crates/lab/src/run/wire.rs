//! A peer's real socket, with the scenario's network in front of it.
//!
//! The sender decides a datagram's fate and writes its time of arrival on its tail. The receiver
//! holds it until then. So a datagram outlives its sender, and one that waited for a paused
//! receiver is not delayed twice. In a scenario with radios, the host's [`relay`] decides in the
//! sender's place.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::rc::Rc;
use std::time::Duration;

use muster_node::{Inlet, Port, Socket, Time, Transmit, UNHURRIED, Udp, Urgencies};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::framed::decode;
use super::host::Site;
use super::layout::Layout;
use super::relay;
use crate::dice::Dice;
use crate::network::{Impairments, Network, NetworkChange, Packet};
use crate::record::PeerIndex;
use crate::scenario::{Absence, Scenario, StepAction};

/// Held datagrams are let go no more often than this. It spares a busy listener most of its wakes,
/// and can only make a datagram later.
const LEAST_SLEEP: Duration = Duration::from_micros(500);

/// Datagrams that come closer together than this, on average, are looked for on a timer.
const FREQUENT: Duration = Duration::from_millis(40);
/// That average is over about so many.
const ARRIVALS: u32 = 8;

/// What a scenario can ever do to the network, so that no peer pays for the rest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Harm {
    base: Impairments,
    changes: bool,
    delays: bool,
    radios: bool,
    least_delay: Duration,
}

impl Harm {
    /// Looks through every step and churn.
    pub fn of(scenario: &Scenario) -> Self {
        let base = scenario.network;
        let deeds = || scenario.steps.iter().map(|step| &step.deed);
        let tuned = deeds().filter_map(|deed| match deed {
            StepAction::Network(patch) => Some(base.patched(patch)),
            _ => None,
        });
        let all: Vec<_> = tuned.chain([base]).collect();
        let mut absences = scenario.churn.iter().flat_map(|churn| &churn.weights);
        if !scenario.radios.is_empty() {
            let least_delay = Duration::ZERO;
            return Self { base, changes: false, delays: true, radios: true, least_delay };
        }
        Self {
            base,
            radios: false,
            changes: deeds()
                .any(|deed| matches!(deed, StepAction::Network(_) | StepAction::Split { .. }))
                || absences.any(|(absence, _)| *absence == Absence::Cut),
            delays: all.iter().any(|c| !(c.delay + c.jitter).is_zero() || c.uplink_kbit > 0.0),
            least_delay: all.iter().map(|conditions| conditions.delay).min().unwrap_or_default(),
        }
    }
}

/// The socket of a lab peer.
pub struct Wire {
    udp: Udp,
    controls: Rc<Controls>,
    peer: PeerIndex,
    address: SocketAddr,
    layout: Layout,
    clock: Clock,
    harm: Harm,
    network: Network,
    dice: Dice,
    /// The lab's log of changes to the network, and the start of one not yet whole.
    changes: (File, Vec<u8>),
    survivors: Vec<Transmit>,
    held: Urgencies<BinaryHeap<Reverse<InFlight>>>,
    received: u64,
    read_at: Time,
    /// When one was last read, and the average time from one to the next.
    arrivals: (Time, Duration),
    released_at: Time,
}

/// A datagram on its way. They sort by time of arrival, and then in the order received.
type InFlight = (Time, u64, SocketAddr, Vec<u8>);

/// What the rest of the process does to its [`Wire`].
#[derive(Default)]
pub struct Controls {
    /// The socket of a new address, which is to replace the present one.
    pub next_socket: Cell<Option<(Port, SocketAddr)>>,
    /// Datagrams to send, each with the only peers that it may reach.
    pub narrowed: RefCell<Vec<(Transmit, Vec<PeerIndex>)>>,
    /// Whether all that arrives is lost.
    pub deaf: Cell<bool>,
}

impl Wire {
    /// Wraps the socket of `peer`.
    pub fn new(
        (socket, address): (Port, SocketAddr),
        peer: PeerIndex,
        site: &Site,
        dice: Dice,
    ) -> io::Result<Self> {
        let Site { clock, harm, .. } = *site;
        Ok(Self {
            udp: Udp::new(socket),
            controls: Rc::default(),
            peer,
            address,
            layout: site.layout.clone(),
            clock,
            harm,
            network: Network::new(harm.base),
            dice,
            changes: (File::open(site.changes())?, Vec::new()),
            survivors: Vec::new(),
            held: Urgencies::default(),
            received: 0,
            read_at: Time::default(),
            arrivals: (Time::default(), 2 * FREQUENT),
            released_at: Time::default(),
        })
    }

    /// The way to reach it once the driver owns it.
    pub fn controls(&self) -> Rc<Controls> {
        Rc::clone(&self.controls)
    }

    fn dispatch(&mut self, now: Time, transmit: Transmit, audience: Option<&[PeerIndex]>) {
        let receiver = self.layout.peer(transmit.to);
        let mut packet = Packet::new((self.peer, self.address), transmit, receiver, audience);
        if !packet.may_reach(audience) {
            return;
        }
        if self.harm.radios {
            let relay = self.layout.relay(self.layout.host(self.peer));
            return self.survivors.push(relay::post(packet, relay));
        }
        let Some(to) = receiver else {
            self.network.leave_uplink(now, self.peer, packet.bytes.len());
            return;
        };
        let fate = self.network.send(now, self.peer, to, packet.bytes.len(), &mut self.dice);
        let mut arrivals = fate.into_iter().flatten().peekable();
        while let Some(arrival) = arrivals.next() {
            let mut bytes = match arrivals.peek() {
                Some(_) => packet.bytes.clone(),
                None => std::mem::take(&mut packet.bytes),
            };
            arrival.damage(&mut bytes);
            if self.harm.delays {
                bytes.extend_from_slice(&arrival.at.as_micros().to_le_bytes());
            }
            self.survivors.push(Transmit { to: packet.to, bytes });
        }
    }

    fn follow_changes(&mut self) -> io::Result<()> {
        let (file, bytes) = &mut self.changes;
        let mut buffer = [0; 1024];
        while let read @ 1.. = file.read(&mut buffer)? {
            bytes.extend_from_slice(&buffer[..read]);
            decode::<NetworkChange>(bytes)?.iter().for_each(|change| self.network.apply(change));
        }
        Ok(())
    }

    /// While datagrams are frequent the peer will wake anyway, and a new one cannot be due for the least
    /// delay of any link. So it need not wake for each as it comes, which no real peer does twice.
    fn next_read(&self) -> Option<Time> {
        let (last, gap) = self.arrivals;
        let is_frequent = gap < FREQUENT && self.read_at - last < 4 * FREQUENT;
        let unwatched = is_frequent && self.harm.least_delay >= 4 * LEAST_SLEEP;
        unwatched.then(|| self.read_at + self.harm.least_delay)
    }
}

impl Socket for Wire {
    fn sources(&self) -> Urgencies<Option<BorrowedFd<'_>>> {
        if self.next_read().is_some() { Urgencies::default() } else { self.udp.sources() }
    }

    fn receive(&mut self, now: Time, readable: Urgencies<bool>, each: &mut Inlet) {
        let each = if self.controls.deaf.get() { &mut |_, _, _: &mut [u8]| {} } else { each };
        if !self.harm.delays {
            return self.udp.receive(now, readable, each);
        }
        let stale = now - self.read_at >= self.harm.least_delay / 4;
        if readable.prompt || readable.unhurried || stale {
            self.read_at = now;
            let both = Urgencies { prompt: true, unhurried: true };
            self.udp.receive(now, both, &mut |_, from, datagram| {
                let Some((payload, due)) = datagram.split_last_chunk() else { return };
                let due = Time::from_micros(u64::from_le_bytes(*due));
                let (payload, from) = match payload.split_last_chunk() {
                    Some((payload, port)) if self.harm.radios => {
                        (payload, self.layout.at_port(u16::from_le_bytes(*port)))
                    }
                    _ => (payload, from),
                };
                self.received += 1;
                let (last, gap) = self.arrivals;
                self.arrivals =
                    (now, (gap * (ARRIVALS - 1) + (now - last).min(4 * FREQUENT)) / ARRIVALS);
                let unhurried = payload.first().is_some_and(|kind| UNHURRIED.contains(kind));
                let lane = if unhurried { &mut self.held.unhurried } else { &mut self.held.prompt };
                lane.push(Reverse((due, self.received, from, payload.to_vec())));
            });
        }
        for (lane, dated) in [(&mut self.held.unhurried, true), (&mut self.held.prompt, false)] {
            while lane.peek().is_some_and(|Reverse((due, ..))| *due <= now) {
                let Reverse((due, _, from, mut payload)) = lane.pop().expect("just seen");
                self.released_at = now;
                let believed = dated && now - due < Udp::LONGEST_WAIT;
                each(if believed { due } else { now }, from, &mut payload);
            }
        }
    }

    fn send(&mut self, now: Time, batch: &mut Vec<Transmit>) {
        if let Some((socket, address)) = self.controls.next_socket.take() {
            (self.udp, self.address) = (Udp::new(socket), address);
            self.held = Urgencies::default();
        }
        let narrowed = self.controls.narrowed.take();
        if batch.is_empty() && narrowed.is_empty() {
            return;
        }
        if self.harm.changes {
            self.follow_changes().expect("the lab's log of changes can be read");
        }
        if self.network.is_harmless() && !self.harm.delays && narrowed.is_empty() {
            batch.retain(|transmit| self.layout.peer(transmit.to).is_some());
            return self.udp.send(now, batch);
        }
        // The time spent since the wake began is the peer's, and not part of the link's delay.
        let now = self.clock.now();
        for transmit in batch.drain(..) {
            self.dispatch(now, transmit, None);
        }
        for (transmit, audience) in narrowed {
            self.dispatch(now, transmit, Some(&audience));
        }
        self.udp.send(now, &mut self.survivors);
    }

    fn poll_timeout(&self) -> Urgencies<Option<Time>> {
        let due = |lane: &BinaryHeap<Reverse<InFlight>>| {
            let first = lane.peek().map(|Reverse((due, ..))| *due);
            let due = first.into_iter().chain(self.next_read()).min()?;
            Some(due.max(self.released_at + LEAST_SLEEP))
        };
        Urgencies { prompt: due(&self.held.prompt), unhurried: due(&self.held.unhurried) }
    }
}
