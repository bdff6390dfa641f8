//! Enrolled peers on a seeded network and a virtual clock. Each talks in every call that it has.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use muster_node::*;

const TICK: Duration = Duration::from_millis(1);
const FRAME_TICKS: u64 = 20;

pub struct Lan {
    pub now: Time,
    pub authority: Authority,
    pub devices: Vec<Device>,
    /// In percent, of every datagram.
    pub loss: usize,
    /// Those whose datagrams are lost, both ways.
    pub unplugged: BTreeSet<usize>,
    /// Which NAT a device is behind. It lets in only those to whom the device has sent.
    pub nats: BTreeMap<usize, u8>,
    /// Whether two devices can open their NATs to each other.
    pub can_punch: bool,
    holes: BTreeSet<(usize, usize)>,
    /// The port that a NAT has given all its devices in place of their own. They are not told.
    pub ports: BTreeMap<u8, u16>,
    /// Pairs between whom all is lost, from the first to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The longest datagram that passes from one to another, where there is a limit.
    pub widths: BTreeMap<(usize, usize), usize>,
    /// The milliseconds that all datagrams to and from a device take besides.
    pub far: BTreeMap<usize, u32>,
    /// Those who do not talk.
    pub silent: BTreeSet<usize>,
    /// Sender, receiver and bytes of all that was sent.
    pub sent: Vec<(usize, usize, Vec<u8>)>,
    flying: BTreeMap<(Time, usize), usize>,
    random: Random,
}

pub struct Device {
    pub peer: Peer,
    pub card: Card,
    pub rings: Vec<Ring>,
    pub frames: usize,
    /// The last frame of each speaker, and the most that were missed in a row.
    pub heard: BTreeMap<DeviceId, (u32, u32)>,
    pub saves: usize,
    pub is_disk_full: bool,
    /// The real time that it has spent on datagrams and their answers.
    pub worked: Duration,
    records: BTreeMap<BranchId, Vec<Vec<u8>>>,
    stirred: bool,
}

pub fn address(index: usize) -> SocketAddr {
    ([10, 0, (index >> 8) as u8, index as u8], 7_400).into()
}

fn index(address: SocketAddr) -> usize {
    let SocketAddr::V4(address) = address else { panic!("all addresses are IPv4") };
    usize::from(address.ip().to_bits() as u16)
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn card(authority: &Authority, person: &str, callsign: &str) -> Card {
    card_for(authority, person, callsign, &[])
}

pub fn card_for(authority: &Authority, person: &str, callsign: &str, channels: &[&str]) -> Card {
    let channels = channels.iter().map(|channel| channel.parse().unwrap()).collect();
    authority.card(&Person { name: name(person), callsign: name(callsign), channels }, 0)
}

impl Lan {
    /// These people, with the callsigns `MED-0` and up, who all know each other's addresses. A
    /// datagram takes 25 to 35 ms.
    pub fn of(people: &[&str], seed: u8) -> Self {
        let mut lan = Self {
            now: Time::from_micros(1_000_000),
            authority: Authority::new(name("Relief"), &[seed; 32]),
            devices: Vec::new(),
            loss: 0,
            unplugged: BTreeSet::new(),
            nats: BTreeMap::new(),
            can_punch: false,
            holes: BTreeSet::new(),
            ports: BTreeMap::new(),
            cuts: BTreeSet::new(),
            widths: BTreeMap::new(),
            far: BTreeMap::new(),
            silent: BTreeSet::new(),
            sent: Vec::new(),
            flying: BTreeMap::new(),
            random: Random::from_seed([seed; 32]),
        };
        for (index, person) in people.iter().enumerate() {
            lan.add(card(&lan.authority, person, &format!("MED-{index}")));
            lan.devices[index].peer.set_nearby((0..people.len()).map(address).collect());
        }
        lan
    }

    /// A device that knows the addresses of those before it.
    pub fn add(&mut self, card: Card) -> usize {
        let index = self.add_stranger(card);
        self.devices[index].peer.set_nearby((0..index).map(address).collect());
        index
    }

    /// A device that knows no address.
    pub fn add_stranger(&mut self, card: Card) -> usize {
        let index = self.devices.len();
        let peer = self.start(index, &card);
        self.devices.push(Device {
            peer,
            card,
            rings: Vec::new(),
            frames: 0,
            heard: BTreeMap::new(),
            saves: 0,
            is_disk_full: false,
            worked: Duration::ZERO,
            records: BTreeMap::new(),
            stirred: true,
        });
        index
    }

    fn start(&mut self, index: usize, card: &Card) -> Peer {
        let mut peer = Peer::new(Config {
            identity: card.identity().clone(),
            name: card.credential().name.clone(),
            card: Some(card.clone()),
            kind: Kind::Person,
            random: self.random.fork(),
            addresses: vec![address(index)],
            probe: Probe::default(),
        });
        peer.set_place(muster_node::Place::new([index]));
        peer
    }

    pub fn restart(&mut self, who: usize) {
        let mut peer = self.start(who, &self.devices[who].card.clone());
        peer.set_nearby((0..self.devices.len()).map(address).collect());
        for (branch_id, entries) in &self.devices[who].records {
            peer.restore(self.now, *branch_id, entries).unwrap();
        }
        self.act(who, |old, _| *old = peer);
    }

    pub fn act<R>(&mut self, who: usize, act: impl FnOnce(&mut Peer, Time) -> R) -> R {
        self.devices[who].stirred = true;
        act(&mut self.devices[who].peer, self.now)
    }

    pub fn ring(&mut self, caller: usize, callee: &str) {
        self.act(caller, |peer, now| peer.ring(now, name(callee))).unwrap();
        self.step();
    }

    /// Rings by callsign, and returns once both ends say so.
    pub fn ring_up(&mut self, caller: usize, callee: usize) {
        self.ring(caller, &format!("MED-{callee}"));
        self.within(3_000, |lan| {
            [caller, callee].map(|who| lan.state(who)) == [Some(&RingState::Ringing); 2]
        });
    }

    /// Answers, and returns once each hears the other.
    pub fn answer(&mut self, caller: usize, callee: usize) -> Duration {
        self.act(callee, Peer::answer).unwrap();
        self.talk(caller, callee)
    }

    pub fn talk(&mut self, one: usize, other: usize) -> Duration {
        self.devices.iter_mut().for_each(|device| device.frames = 0);
        self.within(4_000, |lan| lan.devices[one].frames > 0 && lan.devices[other].frames > 0)
    }

    pub fn state(&self, who: usize) -> Option<&RingState> {
        self.devices[who].rings.last().map(|ring| &ring.state)
    }

    #[track_caller]
    pub fn misses(&mut self, who: usize, miss: Miss, millis: u64) {
        self.within(millis, |lan| lan.state(who).is_some_and(RingState::is_final));
        assert_eq!(self.state(who), Some(&RingState::Missed(miss)));
    }

    /// The calls that `who` has not hung up.
    pub fn branch_ids(&self, who: usize) -> Vec<BranchId> {
        let calls = self.devices[who].peer.status(self.now).into_iter();
        calls
            .filter(|status| status.phase != Phase::Leaving)
            .map(|status| status.branch_id)
            .collect()
    }

    pub fn bytes_from(&self, who: usize) -> usize {
        self.sent.iter().filter(|sent| sent.0 == who).map(|sent| sent.2.len()).sum()
    }

    pub fn advance(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    #[track_caller]
    pub fn within(&mut self, millis: u64, holds: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !holds(self) {
            let states: Vec<_> =
                (0..self.devices.len().min(4)).map(|who| self.state(who)).collect();
            assert!(self.now - start < Duration::from_millis(millis), "too late: {states:?}");
            self.step();
        }
        self.now - start
    }

    pub fn send(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        let plugged = !self.unplugged.contains(&from) && !self.unplugged.contains(&to);
        let fits = self.widths.get(&(from, to)).is_none_or(|width| bytes.len() <= *width);
        self.holes.insert((from, to));
        let is_open = match [from, to].map(|it| self.nats.get(&it)) {
            [_, None] => true,
            [one, other] if one == other => true,
            [one, _] => self.holes.contains(&(to, from)) && (one.is_none() || self.can_punch),
        };
        if plugged
            && fits
            && is_open
            && !self.cuts.contains(&(from, to))
            && self.random.below(100) >= self.loss
        {
            let far: u32 = [from, to].iter().filter_map(|it| self.far.get(it)).sum();
            let delay = TICK * (25 + far + self.random.below(11) as u32);
            self.flying.insert((self.now + delay, self.sent.len()), to);
        }
        self.sent.push((from, to, bytes));
    }

    /// What goes to a port that a NAT has given up is lost.
    fn send_to(&mut self, who: usize, to: SocketAddr, bytes: Vec<u8>) {
        if self.ports.is_empty() || to == self.seen_by(who, index(to)) {
            self.send(who, index(to), bytes);
        }
    }

    /// The address that `who` has for `other`.
    fn seen_by(&self, who: usize, other: usize) -> SocketAddr {
        let nat = self.nats.get(&other).filter(|nat| self.nats.get(&who) != Some(nat));
        let port = nat.and_then(|nat| self.ports.get(nat).copied());
        port.map_or(address(other), |port| (address(other).ip(), port).into())
    }

    fn step(&mut self) {
        self.now = self.now + TICK;
        let now = self.now;
        for ((_, number), to) in
            Vec::from_iter(self.flying.extract_if(..=(now, usize::MAX), |_, _| true))
        {
            let (from, _, mut bytes) = self.sent[number].clone();
            if to < self.devices.len() {
                let (from, began) = (self.seen_by(to, from), Instant::now());
                self.act(to, |peer, now| peer.handle_datagram(now, from, &mut bytes));
                self.devices[to].worked += began.elapsed();
            }
        }
        let ticks = now.as_micros() / 1_000;
        for who in 0..self.devices.len() {
            if self.devices[who].peer.poll_timeout().is_some_and(|due| due <= now) {
                self.act(who, Peer::handle_timeout);
            }
            for branch_id in (ticks.is_multiple_of(FRAME_TICKS) && !self.silent.contains(&who))
                .then(|| self.branch_ids(who))
                .into_iter()
                .flatten()
            {
                let frame = Frame { sequence: (ticks / FRAME_TICKS) as u32, payload: vec![0; 80] };
                self.act(who, |peer, now| peer.speak(now, branch_id, &frame, now)).unwrap();
            }
            if std::mem::take(&mut self.devices[who].stirred) {
                let began = Instant::now();
                self.carry_out(who);
                self.devices[who].worked += began.elapsed();
            }
        }
    }

    fn carry_out(&mut self, who: usize) {
        while let Some(action) = self.devices[who].peer.poll_action(self.now) {
            let device = &mut self.devices[who];
            match action {
                Action::Send(Transmit { to, bytes }) => self.send_to(who, to, bytes),
                Action::Save(branch_id, write) => {
                    device.saves += 1;
                    match write {
                        _ if device.is_disk_full => {}
                        Write::Append(entry) => {
                            device.records.entry(branch_id).or_default().push(entry)
                        }
                        Write::Replace(entry) => _ = device.records.insert(branch_id, vec![entry]),
                    }
                    device.peer.handle_saved(self.now, branch_id, !device.is_disk_full);
                }
                Action::Forget(branch_id) => _ = device.records.remove(&branch_id),
                Action::TryDisk => device.peer.handle_disk_tried(!device.is_disk_full),
                Action::Play(_, speaker, frame) => {
                    let (last, gap) = device.heard.entry(speaker).or_insert((frame.sequence, 0));
                    *gap = frame.sequence.saturating_sub(*last + 1).max(*gap);
                    (*last, device.frames) = (frame.sequence.max(*last), device.frames + 1);
                }
                Action::Ring(ring) => device.rings.push(*ring),
                _ => {}
            }
        }
    }
}
