//! A few memberships with real links on a perfect network, and a way to speak in anyone's name.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{BranchId, Digest, Identity, Incarnation, Random, Time, ms, wire};
use muster_consensus::{Claim, Request, key_package_digest};
use muster_link::{Links, Transmit};
use muster_net::LinkEvent;
use serde_bytes::ByteBuf;

use super::dice;
use super::member::Member;
use crate::message::{Application, Message};
use crate::{
    Event, KeyEvent, Lead, Membership, Newborn, Output, Phase, Probe, Ticket, Trace, View,
    ViewNumber, Who, Write,
};

/// How long a datagram takes, in milliseconds.
const TICK: u64 = 5;
/// Where hand-made knocks come from.
const OUTSIDE: usize = 1_000;

/// Sees each message on its way to a peer, and gives what is to arrive in its place.
type Meddler = Box<dyn FnMut(usize, Letter) -> Vec<Letter>>;
/// A message and its sender.
pub type Letter = (Incarnation, Vec<u8>);

pub struct Room {
    pub now: Time,
    pub peers: BTreeMap<usize, Peer>,
    pub meddler: Option<Meddler>,
    /// The peer whose writes do not end by themselves.
    pub hung_disk: Option<usize>,
    /// The payload of each knock that arrived from a peer.
    pub knocks: Vec<Vec<u8>>,
    /// Every view that anybody has installed. A second one of any number fails the test.
    pub views: BTreeMap<ViewNumber, Arc<View>>,
    /// Who has set out for another call.
    pub merges: Vec<(usize, crate::Ticket)>,
    outsider: Links,
    datagrams: Vec<(usize, Transmit)>,
    dice: Random,
}

pub struct Peer {
    pub membership: Member,
    pub disk: Vec<Vec<u8>>,
    /// The file of its long chain.
    pub archive: Vec<u8>,
    /// The hashes of the views that it has voted for.
    pub votes: Vec<Digest>,
    /// Each key that it has given to media, staged or not.
    pub secrets: Vec<Vec<u8>>,
    /// Each fork that it has told of, with those who signed twice.
    pub forks: Vec<(ViewNumber, Vec<muster_base::DeviceId>)>,
    /// That of its newest view.
    pub certificate: Option<crate::Certificate>,
    /// Its newest certified key.
    key: Option<(ViewNumber, Vec<u8>)>,
}

pub fn identity(peer: usize) -> Identity {
    Identity::from_seed(&Digest::of("test identity", &peer).0)
}

pub fn who(peer: usize) -> Who {
    let (name, probe) = ("peer".parse().unwrap(), Probe { trace: true, ..Probe::default() });
    Who {
        identity: identity(peer),
        card: None,
        name,
        kind: Default::default(),
        place: crate::Place::new([peer]),
        probe,
        new_net: Links::new_net,
    }
}

pub fn address(peer: usize) -> SocketAddr {
    ([10, 0, (peer >> 8) as u8, peer as u8], peer as u16).into()
}

impl Room {
    /// A call of peers `0..members`, seated in that order and led by peer 0.
    pub fn of(members: usize) -> Self {
        let (now, mut dice) = (Time::default(), dice(1));
        let (peers, meddler, knocks, views, merges, datagrams) = Default::default();
        let outsider = Links::new(dice.fork());
        let founder = Membership::start(now, who(0), dice.fork(), "call".parse().unwrap(), false);
        let mut room = Self {
            now,
            peers,
            meddler,
            hung_disk: None,
            knocks,
            views,
            merges,
            outsider,
            datagrams,
            dice,
        };
        room.add(0, founder);
        for peer in 1..members {
            room.join(peer, 0);
            room.settle(&Vec::from_iter(0..=peer));
        }
        room
    }

    pub fn join(&mut self, peer: usize, via: usize) {
        let ticket = self.ticket(via);
        self.join_with(peer, &ticket);
    }

    pub fn join_with(&mut self, peer: usize, ticket: &Ticket) {
        let joiner = Membership::join(self.now, who(peer), self.dice.fork(), ticket);
        self.add(peer, joiner);
    }

    pub fn restart(&mut self, peer: usize, disk: &[Vec<u8>]) -> bool {
        let restored =
            Membership::restore(self.now, who(peer), self.dice.fork(), self.branch_id(), disk);
        restored.map(|restored| self.add(peer, restored)).is_some()
    }

    /// Has `proposer` ask to expel `subject`, and all the others agree.
    pub fn move_to_expel(&mut self, proposer: usize, subject: usize) {
        let now = self.now;
        let poll = self.at(proposer).expel(now, identity(subject).device()).unwrap();
        self.advance(4 * TICK);
        self.peers.values_mut().for_each(|peer| _ = peer.membership.answer_poll(poll, true));
    }

    pub fn at(&mut self, peer: usize) -> &mut Member {
        &mut self.peers.get_mut(&peer).expect("it runs").membership
    }

    pub fn ticket(&mut self, member: usize) -> Ticket {
        self.at(member).invite(&[address(member)]).unwrap()
    }

    pub fn incarnation(&mut self, peer: usize) -> Incarnation {
        self.at(peer).links().incarnation()
    }

    pub fn branch_id(&self) -> BranchId {
        self.newest().branch_id()
    }

    pub fn newest(&self) -> Arc<View> {
        self.views.values().next_back().expect("the call has started").clone()
    }

    /// Gives `to` a message, as though it had come on the link from `from`.
    pub fn tell(&mut self, from: Incarnation, to: usize, message: &Message) {
        let now = self.now;
        self.at(to).handle_link(now, LinkEvent::Message(from, wire::encode(message)));
        self.pump(to);
    }

    /// Sends `to` a knock from outside, from one of many `sockets`.
    pub fn knock(&mut self, socket: usize, to: usize, payload: &[u8]) {
        self.outsider.knock(self.now, self.branch_id(), address(to), payload);
        // One that is repeated may leave in slices.
        let knock = std::iter::from_fn(|| self.outsider.poll_transmit(self.now));
        self.datagrams.extend(knock.map(|datagram| (OUTSIDE + socket, datagram)));
    }

    /// Has the next knock from outside leave whole, however many have gone unanswered.
    pub fn change_outsider(&mut self) {
        self.outsider = Links::new(self.dice.fork());
    }

    /// A well-signed knock by a new incarnation of `peer`, without a ticket or a usable key package.
    pub fn application(&mut self, peer: usize, basis: ViewNumber) -> (Incarnation, Vec<u8>) {
        let Who { identity, name, kind, .. } = who(peer);
        let (device, incarnation) = (identity.device(), Incarnation(self.dice.bytes()));
        let key_package = key_package_digest(&[0]);
        let key = Default::default();
        let claim = Claim {
            device,
            incarnation,
            key,
            name,
            kind,
            basis,
            key_package,
            purpose: muster_consensus::Purpose::Return,
        };
        let request = Arc::new(Request::new(self.branch_id(), claim, &identity, None));
        let application = Application::new(request, ByteBuf::from([0]));
        (incarnation, wire::encode(&Some(application)))
    }

    /// Whether the newest view seats just these, and they are live under its one key.
    pub fn is_call_of(&self, members: &[usize]) -> bool {
        let view = self.newest();
        let key = |member| self.peers.get(member)?.key.as_ref().filter(|key| key.0 == view.number);
        view.seats.len() == members.len()
            && members.iter().all(|member| {
                key(member).is_some()
                    && key(member) == key(&members[0])
                    && self.peers[member].membership.status(self.now).phase == Phase::Live
            })
    }

    /// Waits until [`Self::is_call_of`] holds, and then for the ticket to be passed round.
    #[track_caller]
    pub fn settle(&mut self, members: &[usize]) {
        self.within(5_000, |room| room.is_call_of(members));
        self.advance(200);
    }

    #[track_caller]
    pub fn within(&mut self, millis: u64, mut holds: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + ms(millis);
        while !holds(self) {
            assert!(self.now < deadline, "not within {millis} ms");
            self.advance(TICK);
        }
    }

    pub fn advance(&mut self, millis: u64) {
        for _ in 0..millis.div_ceil(TICK) {
            self.now = self.now + ms(TICK);
            for (from, Transmit { to, mut bytes }) in std::mem::take(&mut self.datagrams) {
                let Some(peer) = self.peers.get_mut(&usize::from(to.port())) else { continue };
                let links = peer.membership.links();
                if !links.handle_datagram(self.now, address(from), &mut bytes) {
                    links.handle_stray(self.now, address(from), &bytes);
                }
            }
            for peer in Vec::from_iter(self.peers.keys().copied()) {
                let now = self.now;
                self.at(peer).links().handle_timeout(now);
                self.pump(peer);
            }
        }
    }

    /// Frees what only the room itself has piled up.
    pub fn forget_the_past(&mut self) {
        self.views = self.views.split_off(&self.newest().number);
        for peer in self.peers.values_mut() {
            (peer.disk, peer.archive, peer.votes, peer.secrets) = Default::default();
        }
    }

    /// Loses those of the datagrams under way that pass `lost`.
    pub fn lose(&mut self, mut lost: impl FnMut(&Transmit) -> bool) {
        self.datagrams.retain(|(_, transmit)| !lost(transmit));
    }

    fn add(&mut self, peer: usize, newborn: Newborn) {
        let membership = Member::from(newborn);
        let (disk, archive, votes, secrets, forks, certificate, key) = Default::default();
        self.peers.insert(
            peer,
            Peer { membership, disk, archive, votes, secrets, forks, certificate, key },
        );
        self.pump(peer);
    }

    fn pump(&mut self, peer: usize) {
        let now = self.now;
        while let Some(Peer { membership, .. }) = self.peers.get_mut(&peer) {
            if let Some(output) = membership.poll_output(now) {
                self.handle_output(peer, output);
            } else if let Some(event) = membership.links().poll_event() {
                self.handle_link(peer, event);
            } else {
                let sent = std::iter::from_fn(|| membership.links().poll_transmit(now));
                return self.datagrams.extend(sent.map(|transmit| (peer, transmit)));
            }
        }
    }

    fn handle_link(&mut self, peer: usize, event: LinkEvent) {
        let events = match (event, &mut self.meddler) {
            (LinkEvent::Message(from, message), Some(meddler)) => Message::unpack(&message)
                .flat_map(|message| meddler(peer, (from, wire::encode(&message))))
                .map(|(from, message)| LinkEvent::Message(from, message))
                .collect(),
            (LinkEvent::Knock(knock), _) if usize::from(knock.from.port()) < OUTSIDE => {
                self.knocks.push(knock.payload.clone());
                vec![LinkEvent::Knock(knock)]
            }
            (event, _) => vec![event],
        };
        let now = self.now;
        events.into_iter().for_each(|event| self.at(peer).handle_link(now, event));
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let peer = self.peers.get_mut(&index).expect("it runs");
        match output {
            Output::Write(write) => {
                match write {
                    Write::Append(entry) => peer.disk.push(entry),
                    Write::Replace(entry) => peer.disk = vec![entry],
                }
                if self.hung_disk != Some(index) {
                    peer.membership.handle_saved(self.now, true);
                }
            }
            Output::Archive(pages) => {
                peer.archive.resize(pages.offset as usize, 0);
                peer.archive.extend(pages.bytes);
            }
            Output::Key(KeyEvent::Staged(_, secret)) => peer.secrets.push(secret.0.to_vec()),
            Output::Key(KeyEvent::Keyed(view, secret)) => {
                peer.secrets.push(secret.0.to_vec());
                peer.key = Some((view.number, secret.0.to_vec()));
            }
            Output::Trace(Trace::VoteSaved(view, _)) => peer.votes.push(view.hash()),
            Output::Trace(Trace::Installed(view, certificate)) => {
                peer.certificate.clone_from(&certificate);
                if let Some(certificate) =
                    certificate.filter(|_| !self.views.contains_key(&view.number))
                {
                    assert!(
                        certificate.certifies(&self.views[&ViewNumber(view.number.0 - 1)], &view)
                    );
                }
                let first = self.views.entry(view.number).or_insert(view.clone());
                assert_eq!(
                    first.hash(),
                    view.hash(),
                    "peer {index} has a second view {}",
                    view.number
                );
            }
            Output::Event(Event::Forked { view, signers }) => {
                peer.forks.push((view, signers.iter().map(|seat| seat.device).collect()))
            }
            Output::Lead(Lead::Headed(way, _) | Lead::Merge(way, _)) => {
                self.merges.push((index, way))
            }
            Output::Event(Event::Ended(_)) => _ = self.peers.remove(&index),
            _ => {}
        }
    }
}
