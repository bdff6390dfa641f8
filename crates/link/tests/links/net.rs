//! A seeded network of peers that have nothing but their links, on a virtual clock.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use muster_base::{Incarnation, Random, Time, ms};
use muster_link::Links;
use muster_net::{Health, LinkEvent, Role};

pub const MEMBER: Role = Role::Member;
const FRAME: Duration = ms(20);
const IP_OVERHEAD: usize = 28;

/// What the network does to every datagram.
#[derive(Clone, Copy)]
pub struct Weather {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f64,
    /// The mean run of losses.
    pub burst: f64,
    /// Bits a second that each peer can send, or 0 for any number.
    pub uplink: u64,
    pub queue: Duration,
}

pub const CALM: Weather =
    Weather { delay: ms(25), jitter: ms(0), loss: 0.0, burst: 1.0, uplink: 0, queue: ms(200) };
pub const FIELD: Weather = Weather { jitter: ms(10), loss: 0.01, ..CALM };

pub struct Net {
    pub now: Time,
    pub weather: Weather,
    pub peers: Vec<Peer>,
    pub nats: Vec<Nat>,
    /// Ordered pairs between which nothing passes.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Ordered pairs with a frame every 20 ms. A frame holds its time of sending.
    pub streams: Vec<(usize, usize)>,
    /// Everything sent, lost or not.
    pub sent: Vec<Packet>,
    flying: BTreeMap<(Time, usize), Packet>,
    launched: usize,
    /// The pairs that are in a run of losses, and since when.
    losing: BTreeMap<(usize, usize), Time>,
    frame_at: Time,
    random: Random,
}

pub struct Peer {
    pub links: Links,
    pub address: SocketAddr,
    /// The one that it is behind.
    pub nat: Option<usize>,
    pub events: Vec<(Time, LinkEvent)>,
    pub wakeups: usize,
    uplink_idle_at: Time,
}

#[derive(Clone)]
pub struct Packet {
    pub at: Time,
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

impl Packet {
    pub fn wire_bytes(&self) -> usize {
        self.bytes.len() + IP_OVERHEAD
    }
}

/// An address in a range that is reserved for examples. Peer `n` starts at `address(n)`.
pub fn address(n: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, n as u8], 4_000 + n as u16))
}

impl Net {
    /// Peers with no links.
    pub fn new(count: usize, weather: Weather, seed: u8) -> Self {
        let mut random = Random::from_seed([seed; 32]);
        let now = Time::from_micros(1_000_000);
        let peer = |n| Peer {
            links: Links::new(random.fork()),
            address: address(n),
            nat: None,
            events: Vec::new(),
            wakeups: 0,
            uplink_idle_at: now,
        };
        Self {
            now,
            weather,
            peers: (0..count).map(peer).collect(),
            nats: Vec::new(),
            cuts: BTreeSet::new(),
            streams: Vec::new(),
            sent: Vec::new(),
            flying: BTreeMap::new(),
            launched: 0,
            losing: BTreeMap::new(),
            frame_at: now + ms(7),
            random,
        }
    }

    /// Members whose links have settled, and who all beat to each other.
    pub fn call(count: usize, weather: Weather, seed: u8) -> Self {
        let mut net = Self::silent_call(count, weather, seed);
        for (a, b) in (0..count).flat_map(|a| (0..count).map(move |b| (a, b))) {
            net.beat(a, b);
        }
        net.run(ms(2_000) + 8 * weather.delay);
        net.forget();
        net
    }

    /// Members who have only opened their links.
    pub fn silent_call(count: usize, weather: Weather, seed: u8) -> Self {
        let mut net = Self::new(count, weather, seed);
        for (a, b) in (0..count).flat_map(|a| (0..count).map(move |b| (a, b))) {
            net.open(a, b, MEMBER);
        }
        net
    }

    /// Clears the records.
    pub fn forget(&mut self) {
        self.sent.clear();
        for peer in &mut self.peers {
            (peer.events, peer.wakeups) = (Vec::new(), 0);
        }
    }

    pub fn id(&self, peer: usize) -> Incarnation {
        self.peers[peer].links.incarnation()
    }

    pub fn open(&mut self, from: usize, to: usize, role: Role) {
        let (id, hint) = (self.id(to), self.peers[to].address);
        self.peers[from].links.open(self.now, id, role, Some(hint));
    }

    pub fn beat(&mut self, from: usize, to: usize) {
        let id = self.id(to);
        self.peers[from].links.set_beat(self.now, &id, Some(ms(400)));
    }

    pub fn probe(&mut self, from: usize, to: usize) {
        let id = self.id(to);
        self.peers[from].links.probe(self.now, &id);
    }

    pub fn health(&self, from: usize, to: usize) -> Health {
        self.peers[from].links.health(&self.id(to)).expect("an open link")
    }

    pub fn send(&mut self, from: usize, to: impl IntoIterator<Item = usize>, message: &[u8]) {
        let to: Vec<_> = to.into_iter().map(|peer| self.id(peer)).collect();
        self.peers[from].links.broadcast(self.now, &to, message);
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([(a, b), (b, a)]);
    }

    /// The messages that `peer` got, and when.
    pub fn messages(&self, peer: usize) -> impl Iterator<Item = (Time, &[u8])> {
        self.peers[peer].events.iter().filter_map(|(at, event)| match event {
            LinkEvent::Message(_, bytes) | LinkEvent::Spread(_, bytes) => Some((*at, &bytes[..])),
            _ => None,
        })
    }

    /// When each frame that `listener` got was sent, and when it came.
    pub fn frames(&self, listener: usize) -> impl Iterator<Item = (Time, Time)> {
        self.peers[listener].events.iter().filter_map(|(at, event)| match event {
            LinkEvent::Media(_, bytes) => {
                Some((Time::from_micros(u64::from_le_bytes(*bytes.first_chunk()?)), *at))
            }
            _ => None,
        })
    }

    /// Delivers a datagram at once, and returns whether it was taken.
    pub fn inject(&mut self, to: usize, from: SocketAddr, bytes: &[u8]) -> bool {
        let (links, mut datagram) = (&mut self.peers[to].links, bytes.to_vec());
        let taken = links.handle_datagram(self.now, from, &mut datagram);
        if !taken {
            assert_eq!(datagram, bytes, "a refused datagram is left for the next call");
            links.handle_stray(self.now, from, &datagram);
        }
        self.drain(to);
        taken
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        (0..self.peers.len()).for_each(|peer| self.drain(peer));
        loop {
            let timers = self.peers.iter().map(|peer| peer.links.poll_timeout());
            let timer = timers.zip(0..).filter_map(|(at, peer)| Some((at?, peer))).min();
            let arrival = self.flying.first_key_value().map(|(key, _)| key.0);
            let next = [timer.map(|timer| timer.0), arrival].into_iter().flatten();
            self.now = next.fold(self.frame_at.min(end), Time::min).max(self.now);
            if arrival.is_some_and(|at| at <= self.now) {
                let (_, packet) = self.flying.pop_first().expect("an arrival");
                if let Some(to) = self.owner(packet.to) {
                    self.inject(to, packet.from, &packet.bytes);
                }
            } else if let Some((_, peer)) = timer.filter(|timer| timer.0 <= self.now) {
                self.wake(peer);
            } else if self.frame_at <= self.now {
                self.speak();
            } else {
                return;
            }
        }
    }

    fn wake(&mut self, peer: usize) {
        self.peers[peer].wakeups += 1;
        self.peers[peer].links.handle_timeout(self.now);
        self.drain(peer);
        let next = self.peers[peer].links.poll_timeout();
        assert!(next.is_none_or(|at| at > self.now), "a timer that has run must move on");
    }

    fn speak(&mut self) {
        self.frame_at = self.now + FRAME;
        let mut frame = [0; 100];
        frame[..8].copy_from_slice(&self.now.as_micros().to_le_bytes());
        for (from, to) in self.streams.clone() {
            self.watch(from, to);
            let to = self.id(to);
            self.peers[from].links.send_media(self.now, &to, &frame);
        }
        (0..self.peers.len()).for_each(|peer| self.drain(peer));
    }

    /// Tells the listener's links of a stream that has just stalled, as media would.
    fn watch(&mut self, speaker: usize, listener: usize) {
        let (id, peer) = (self.id(speaker), &mut self.peers[listener]);
        let mut recent = peer.events.iter().rev().take_while(|(at, _)| self.now - *at < ms(80));
        let last = recent.find(|it| matches!(it.1, LinkEvent::Media(from, _) if from == id));
        if last.is_some_and(|(at, _)| self.now - *at >= ms(60)) {
            peer.links.send_media(self.now, &id, b"complaint");
            peer.links.miss_talk(self.now, &id, false, false);
            self.drain(listener);
        }
    }

    fn drain(&mut self, index: usize) {
        let (now, peer) = (self.now, &mut self.peers[index]);
        peer.events.extend(std::iter::from_fn(|| peer.links.poll_event()).map(|e| (now, e)));
        while let Some(transmit) = self.peers[index].links.poll_transmit(now) {
            assert!(transmit.bytes.len() + 48 <= 1_280, "too long for IPv6");
            let from = self.peers[index].address;
            let packet = Packet { at: now, from, to: transmit.to, bytes: transmit.bytes };
            self.sent.push(packet.clone());
            let packet = self.translate(index, packet);
            if let Some(at) = self.fate(index, &packet) {
                self.launched += 1;
                self.flying.insert((at, self.launched), packet);
            }
        }
    }

    /// The packet as it arrives. One that a NAT keeps out is left addressed to nobody.
    fn translate(&mut self, sender: usize, packet: Packet) -> Packet {
        let (mut from, to, own) = (packet.from, &packet.to, self.peers[sender].nat);
        let behind = self.owner(*to).and_then(|owner| self.peers[owner].nat);
        if behind.is_some() {
            return Packet { to: if behind == own { *to } else { address(255) }, ..packet };
        }
        own.inspect(|own| from = self.nats[*own].send(from, *to));
        let mut others = self.nats.iter().enumerate().filter(|(nat, _)| Some(*nat) != own);
        let inside = others.find_map(|(_, nat)| nat.receive(from, *to));
        Packet { from, to: inside.unwrap_or(*to), ..packet }
    }

    /// When the packet arrives, if ever.
    fn fate(&mut self, from: usize, packet: &Packet) -> Option<Time> {
        let Weather { delay, jitter, loss, burst, uplink, queue } = self.weather;
        let mut leaves_at = self.now;
        if let Some(micros) = (packet.wire_bytes() as u64 * 8_000_000).checked_div(uplink) {
            let idle_at = &mut self.peers[from].uplink_idle_at;
            if *idle_at - self.now > queue {
                return None;
            }
            *idle_at = self.now.max(*idle_at) + Duration::from_micros(micros);
            leaves_at = *idle_at;
        }
        let pair = (from, self.owner(packet.to)?);
        let run = self.losing.remove(&pair).filter(|&since| self.now - since < ms(200));
        let chance = match run {
            _ if burst == 1.0 => loss,
            Some(_) => 1.0 - 1.0 / burst,
            None => loss / burst / (1.0 - loss),
        };
        if (self.random.below(1_000_000) as f64) < chance * 1e6 {
            self.losing.insert(pair, run.unwrap_or(self.now));
            return None;
        }
        let jitter = self.random.below(jitter.as_micros() as usize + 1) as u64;
        (!self.cuts.contains(&pair)).then(|| leaves_at + delay + Duration::from_micros(jitter))
    }

    fn owner(&self, address: SocketAddr) -> Option<usize> {
        self.peers.iter().position(|peer| peer.address == address)
    }
}

/// Lets in only what comes from where a packet has gone. It has no hairpin.
pub struct Nat {
    outside: IpAddr,
    /// A new port for each destination, instead of one for each source.
    symmetric: bool,
    ports: BTreeMap<(SocketAddr, Option<SocketAddr>), u16>,
    holes: BTreeSet<(SocketAddr, SocketAddr)>,
}

impl Nat {
    pub fn new(number: usize, symmetric: bool) -> Self {
        let outside = [198, 51, 100, number as u8].into();
        Self { outside, symmetric, ports: BTreeMap::new(), holes: BTreeSet::new() }
    }

    /// The source that the world sees.
    fn send(&mut self, from: SocketAddr, to: SocketAddr) -> SocketAddr {
        let next = 50_000 + self.ports.len() as u16;
        let port = *self.ports.entry((from, self.symmetric.then_some(to))).or_insert(next);
        let outside = SocketAddr::new(self.outside, port);
        self.holes.insert((outside, to));
        outside
    }

    /// Who gets the packet.
    fn receive(&self, from: SocketAddr, to: SocketAddr) -> Option<SocketAddr> {
        let inside = self.ports.iter().find(|(_, port)| **port == to.port())?.0.0;
        self.holes.contains(&(to, from)).then_some(inside)
    }
}
