//! A call whose views and keys the test hands out, and a record of who heard whom.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use muster_base::{BranchId, DeviceId, Digest, Identity, Random, Time, ms};
use muster_keys::EpochSecret;
use muster_link::Links;
use muster_media::{Frame, Media, MediaEvent, Sealed, name_item};
use muster_membership::{Absentee, Charter, Content, KeyEvent, Probe, Seat, View, ViewNumber};
use muster_net::{LinkEvent, Role};

use crate::network::{Network, address};

/// Links are never closed here, so media alone must keep the wrong people out.
pub struct Call {
    pub peers: Vec<Peer>,
    pub network: Network,
    pub now: Time,
    /// The newest view that was made, whether anybody has been told or not.
    pub view: Keyed,
    /// When each peer could last reach each other.
    reached_at: BTreeMap<(usize, usize), Time>,
    random: Random,
}

pub struct Peer {
    pub links: Links,
    pub media: Media,
    pub running: bool,
    pub talking: bool,
    /// Nobody is said to be in touch with it.
    pub has_no_presence: bool,
    pub sealed: Vec<(Time, Sealed)>,
    pub behind: usize,
    pub held: bool,
    /// How many media packets have come to it alone, and how many by multicast.
    pub came: [usize; 2],
    /// The kind of each.
    pub items: Vec<String>,
    /// Whose urgent presses it has been told of.
    pub urgent: Vec<usize>,
    /// The secrets that it has drawn or been handed.
    pub secrets: Vec<[u8; 32]>,
    /// When each frame of each speaker was played.
    played: BTreeMap<(usize, u32), Time>,
}

/// A view and its secret.
#[derive(Clone)]
pub struct Keyed(pub Arc<View>, pub EpochSecret);

#[derive(Clone, Copy)]
pub enum Change {
    Join(usize),
    Drop(usize),
    Leave(usize),
    Expel(usize),
}

pub fn device(peer: usize) -> DeviceId {
    identity(peer).device()
}

pub fn identity(peer: usize) -> Identity {
    Identity::from_seed(&[peer as u8; 32])
}

fn peer_of(device: &DeviceId) -> usize {
    static ALL: LazyLock<Vec<DeviceId>> = LazyLock::new(|| (0..64).map(self::device).collect());
    ALL.iter().position(|other| other == device).unwrap()
}

pub fn frame(speaker: usize, sequence: u32) -> Frame {
    Frame { sequence, payload: [[speaker as u8; 4], sequence.to_be_bytes()].concat().repeat(10) }
}

impl Call {
    /// The first `members` of `peers` have been in a call for a second. Everybody talks.
    pub fn new(members: usize, peers: usize) -> Self {
        let mut call = Self::silent(members, peers);
        call.talk(0..peers);
        call.run(200);
        call
    }

    /// Like [`Self::new`], but nobody has talked yet.
    pub fn silent(members: usize, peers: usize) -> Self {
        let mut random = Random::from_seed([7; 32]);
        let network = Network::new(peers, random.fork());
        let mut peers: Vec<_> = (0..peers).map(|at| Peer::new(at, random.fork())).collect();
        let incarnations: Vec<_> = peers.iter().map(|peer| peer.links.incarnation()).collect();
        for (at, peer) in peers.iter_mut().enumerate() {
            for (other, &incarnation) in incarnations.iter().enumerate().filter(|(o, _)| *o != at) {
                let role = Role::Member;
                peer.links.open(Time::default(), incarnation, role, Some(address(other)));
            }
        }
        let view = Keyed(Arc::new(View::unchecked(nothing())), EpochSecret(random.bytes().into()));
        let mut call = Self {
            peers,
            network,
            now: Time::default(),
            view,
            reached_at: BTreeMap::new(),
            random,
        };
        call.commit((0..members).map(Change::Join));
        call.peers[..members].iter_mut().for_each(|peer| peer.media.set_quorate(call.now, true));
        call.run(1_000);
        call
    }

    /// Like [`Self::silent`], but they have found that they hear each other's multicast.
    pub fn camped(members: usize) -> Self {
        let mut call = Self::silent(members, members);
        for (at, peer) in call.peers.iter_mut().enumerate() {
            peer.links.join_group(call.now, call.view.0.charter.branch_id, identity(at));
        }
        call.commit([]);
        call.run(3_000);
        call
    }

    /// These peers talk from now on, and no others.
    pub fn talk(&mut self, talkers: impl IntoIterator<Item = usize>) {
        self.peers.iter_mut().for_each(|peer| peer.talking = false);
        talkers.into_iter().for_each(|at| self.peers[at].talking = true);
    }

    /// A possible next view.
    pub fn propose(&mut self, changes: impl IntoIterator<Item = Change>) -> Keyed {
        let mut next = Content::clone(&self.view.0);
        (next.number, next.previous) = (next.number.next(), self.view.0.hash());
        next.step = Digest(self.random.bytes());
        for change in changes {
            let (Change::Join(at) | Change::Drop(at) | Change::Leave(at) | Change::Expel(at)) =
                change;
            let (device, name, since) = (device(at), "peer".parse().unwrap(), next.number);
            next.seats.retain(|seat| seat.device != device);
            next.absent.retain(|absentee| absentee.device != device);
            let (incarnation, dropped) =
                (self.peers[at].links.incarnation(), matches!(change, Change::Drop(_)));
            match change {
                Change::Join(_) => next.seats.push(
                    Seat {
                        stay: Default::default(),
                        device,
                        incarnation,
                        key: Default::default(),
                        kind: Default::default(),
                        name,
                        since,
                    }
                    .into(),
                ),
                Change::Expel(_) => Arc::make_mut(&mut next.barred).push(device),
                _ => next.absent.push(
                    Absentee {
                        is_person: true,
                        stay: Default::default(),
                        device,
                        name,
                        since,
                        dropped,
                    }
                    .into(),
                ),
            }
        }
        next.leader = next.seats[0].device;
        Keyed(Arc::new(View::unchecked(next)), EpochSecret(self.random.bytes().into()))
    }

    /// Makes the next view, and tells nobody.
    pub fn decide(&mut self, changes: impl IntoIterator<Item = Change>) -> Keyed {
        self.view = self.propose(changes);
        self.view.clone()
    }

    /// Makes the next view, and its members install it.
    pub fn commit(&mut self, changes: impl IntoIterator<Item = Change>) -> Keyed {
        let view = self.decide(changes);
        self.install(view.0.seats.iter().map(|seat| peer_of(&seat.device)), &view);
        view
    }

    /// Gives `peers` the certificate, and to those whom it seats the key.
    pub fn install(&mut self, peers: impl IntoIterator<Item = usize>, Keyed(view, key): &Keyed) {
        for at in peers {
            self.tell(at, KeyEvent::Certified(view.clone()));
            if view.seat(&device(at)).is_some() {
                self.tell(at, KeyEvent::Keyed(view.clone(), key.clone()));
            }
        }
    }

    pub fn stage(&mut self, peers: impl IntoIterator<Item = usize>, Keyed(view, key): &Keyed) {
        for at in peers {
            self.tell(at, KeyEvent::Staged(view.clone(), key.clone()));
        }
    }

    pub fn tell(&mut self, at: usize, event: KeyEvent) {
        let peer = &mut self.peers[at];
        event.give_to(self.now, &mut peer.links);
        peer.media.handle_key(self.now, &mut peer.links, event);
    }

    /// Hands `to` a media packet as if the link from `from` had delivered it.
    pub fn deliver(&mut self, from: usize, to: usize, packet: &[u8]) {
        let from = self.peers[from].links.incarnation();
        let peer = &mut self.peers[to];
        peer.media.handle_packet(self.now, &mut peer.links, (from, false), packet);
    }

    /// Lets time pass. Returns the sequence numbers that every talker spoke meanwhile.
    pub fn run(&mut self, millis: u32) -> Range<u32> {
        let start = self.millis();
        for _ in 0..millis {
            while let Some(mut datagram) = self.network.arrival(self.now) {
                let peer = &mut self.peers[datagram.to];
                if peer.running {
                    peer.links.handle_datagram(
                        self.now,
                        address(datagram.from),
                        &mut datagram.bytes,
                    );
                }
            }
            let millis = self.millis();
            if millis.is_multiple_of(100) {
                self.tell_presence();
            }
            for (at, peer) in self.peers.iter_mut().enumerate().filter(|(_, peer)| peer.running) {
                let due = peer.talking && millis % 20 == phase(at);
                peer.wake(self.now, due.then(|| frame(at, millis / 20)));
                while let Some(transmit) = peer.links.poll_transmit(self.now) {
                    self.network.send(self.now, at, transmit);
                }
            }
            self.now = self.now + ms(1);
        }
        start.div_ceil(20)..self.millis() / 20
    }

    /// Like [`Self::run`], and then waits for the frames under way.
    pub fn listen(&mut self, millis: u32) -> Range<u32> {
        let frames = self.run(millis);
        self.run(240);
        frames
    }

    /// For each of `frames`, how many ms it took until `listener` played it.
    pub fn delays(&self, speaker: usize, listener: usize, frames: &Range<u32>) -> Vec<Option<u32>> {
        let delay = |sequence| {
            let at = self.peers[listener].played.get(&(speaker, sequence))?;
            Some((at.as_micros() / 1_000) as u32 - sequence * 20 - phase(speaker))
        };
        frames.clone().map(delay).collect()
    }

    /// How many of `frames` were played, however late.
    pub fn heard(&self, speaker: usize, listener: usize, frames: &Range<u32>) -> usize {
        self.delays(speaker, listener, frames).iter().flatten().count()
    }

    /// The longest run of `frames` that a talker in `group` spoke and another did not play in time.
    pub fn gap_ms(&self, group: impl IntoIterator<Item = usize>, frames: &Range<u32>) -> usize {
        let group: Vec<_> = group.into_iter().collect();
        let mut longest = 0;
        for &speaker in group.iter().filter(|&&at| self.peers[at].talking) {
            for &listener in group.iter().filter(|&&at| at != speaker) {
                let delays = self.delays(speaker, listener, frames);
                let gaps = delays.split(|delay| delay.is_some_and(|delay| delay <= 220));
                longest = gaps.map(<[_]>::len).fold(longest, usize::max);
            }
        }
        longest * 20
    }

    /// When `speaker` last sealed a frame under the key of `view`.
    pub fn last_sealed(&self, speaker: usize, view: ViewNumber) -> Option<Time> {
        let mut sealed = self.peers[speaker].sealed.iter();
        sealed.rfind(|(_, sealed)| sealed.view == view).map(|(at, _)| *at)
    }

    /// Does for the links what membership would.
    fn tell_presence(&mut self) {
        let all: Vec<_> = self
            .peers
            .iter()
            .map(|it| (it.links.incarnation(), it.links.voice(), it.links.site(), it.links.camp()))
            .collect();
        let sides: Vec<_> = self.network.ports.iter().map(|port| port.side).collect();
        for (at, side) in sides.iter().enumerate() {
            for (other, (peer, voice, site, camp)) in all.iter().enumerate() {
                let reached_at = self.reached_at.entry((at, other)).or_default();
                if self.peers[other].running && sides[other] == *side {
                    *reached_at = self.now;
                }
                let Peer { links, has_no_presence, .. } = &mut self.peers[at];
                let is_present = self.now - *reached_at < ms(700) && !*has_no_presence;
                links.set_present(self.now, peer, is_present);
                links.set_voice_of(peer, *voice);
                links.set_site(peer, *site);
                links.set_in_camp(peer, camp.is_some());
            }
        }
    }

    fn millis(&self) -> u32 {
        (self.now.as_micros() / 1_000) as u32
    }
}

impl Peer {
    fn new(at: usize, random: Random) -> Self {
        let links = Links::new(random);
        let random = Random::from_seed([at as u8; 32]);
        let probe = Probe { trace: true, ..Probe::default() };
        let media = Media::new(identity(at), links.incarnation(), probe, random);
        let (sealed, held, urgent, secrets, played) = Default::default();
        Self {
            links,
            media,
            running: true,
            talking: false,
            has_no_presence: false,
            sealed,
            behind: 0,
            held,
            came: [0; 2],
            items: Vec::new(),
            urgent,
            secrets,
            played,
        }
    }

    fn wake(&mut self, now: Time, spoken: Option<Frame>) {
        while let Some(event) = self.links.poll_event() {
            let multicast = matches!(event, LinkEvent::Multicast(..));
            if let LinkEvent::Media(from, packet) | LinkEvent::Multicast(from, packet) = event {
                self.came[usize::from(multicast)] += 1;
                self.items.push(name_item(&packet));
                self.media.handle_packet(now, &mut self.links, (from, multicast), &packet);
            }
        }
        if let Some(frame) = spoken {
            self.media.speak(now, &mut self.links, &frame);
        }
        if self.media.poll_timeout().is_some_and(|due| due <= now) {
            self.media.handle_timeout(now, &mut self.links);
            assert!(self.media.poll_timeout().is_none_or(|due| due > now), "a timer is stuck");
        }
        if self.links.poll_timeout().is_some_and(|due| due <= now) {
            self.links.handle_timeout(now);
        }
        while let Some(event) = self.media.poll_event() {
            match event {
                MediaEvent::Play(speaker, played, _) => {
                    let speaker = peer_of(&speaker);
                    assert_eq!(played, frame(speaker, played.sequence), "not what was said");
                    let before = self.played.insert((speaker, played.sequence), now);
                    assert_eq!(before, None, "played twice");
                }
                MediaEvent::Held(held) => self.held = held,
                MediaEvent::Urgent(speaker, _) => self.urgent.push(peer_of(&speaker)),
                MediaEvent::Behind(..) => self.behind += 1,
                MediaEvent::Secret(.., secret) => self.secrets.push(*secret.0),
                MediaEvent::Sealed(new) => {
                    let same = |(_, old): &(_, Sealed)| header(old) == header(&new);
                    assert!(!self.sealed.iter().rev().take(200).any(same), "a counter repeats");
                    self.sealed.push((now, new));
                }
            }
        }
    }
}

/// The key id and counter.
fn header(sealed: &Sealed) -> (ViewNumber, &[u8]) {
    (sealed.view, &sealed.sframe[..sealed.sframe.len().saturating_sub(16 + 80)])
}

/// Speakers are not in step.
fn phase(peer: usize) -> u32 {
    peer as u32 * 7 % 20
}

/// What comes before view 1.
fn nothing() -> Content {
    let name = "call".parse().unwrap();
    Content {
        elsewhere: Vec::new(),
        hang_ups: 0,
        lines: Default::default(),
        charter: Charter {
            branch_id: BranchId([1; 16]),
            name,
            ask: false,
            rung: false,
            channel: None,
            ancestors: Vec::new(),
        }
        .into(),
        number: ViewNumber(0),
        previous: Digest([0; 32]),
        seats: Vec::new(),
        leader: device(0),
        barred: Arc::default(),
        absent: Vec::new(),
        tickets: Vec::new(),
        step: Digest([0; 32]),
        course: Default::default(),
    }
}
