//! Whole peers live through eventful days, while all that they take in from behind the links' seals
//! is mangled, replayed in anybody's name, and joined by messages that no real member would send.

mod copies;
mod guests;
mod lures;
#[path = "../../../membership/src/tests/mangle.rs"]
mod mangle;
mod stale;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use muster_base::{Random, Time, ms, wire};
use muster_link::Links;
use muster_net::LinkEvent;

use self::mangle::mangle;
use crate::*;

const PEERS: usize = 5;
const TICK: u64 = 10;

struct Site {
    now: Time,
    dice: Random,
    authority: Authority,
    peers: Vec<Peer>,
    disks: [BTreeMap<BranchId, Vec<Vec<u8>>>; PEERS],
    /// Datagrams pass only between those on the same side.
    sides: [usize; PEERS],
    flying: Vec<(usize, Transmit)>,
    /// Some of the messages, knocks and tickets so far.
    overheard: Vec<Vec<u8>>,
    /// One in this many of the inputs is joined by a hostile one. None is, at 0.
    odds: usize,
    tally: Tally,
}

#[derive(Debug, Default)]
struct Tally {
    hostile: usize,
    views: usize,
    moves: usize,
    /// By listener.
    frames: [usize; PEERS],
}

fn address(peer: usize) -> SocketAddr {
    ([10, 0, 0, 1], peer as u16 + 1).into()
}

fn name(peer: usize) -> Name {
    format!("peer{peer}").parse().unwrap()
}

impl Site {
    fn new(seed: u64) -> Self {
        let seed = muster_base::Digest::of("hostile", &seed).0;
        let (now, peers, disks, sides, flying, overheard, odds, tally) = Default::default();
        let (dice, authority) = (Random::from_seed(seed), Authority::new(name(9), &seed));
        let mut site =
            Self { now, dice, authority, peers, disks, sides, flying, overheard, odds, tally };
        site.peers = (0..PEERS).map(|peer| site.boot(peer)).collect();
        site
    }

    fn boot(&mut self, at: usize) -> Peer {
        let person =
            Person { name: name(at), callsign: name(at), channels: vec!["ops".parse().unwrap()] };
        let card = self.authority.card(&person, 0);
        let mut peer = Peer::new(Config {
            identity: card.identity().clone(),
            card: Some(card),
            name: person.name,
            kind: Kind::Person,
            random: self.dice.fork(),
            addresses: vec![address(at)],
            probe: Probe::default(),
        });
        peer.set_place(Place::new([at]));
        peer.set_nearby((0..PEERS).map(address).collect());
        self.disks[at]
            .retain(|branch_id, entries| peer.restore(self.now, *branch_id, entries).is_ok());
        peer
    }

    /// Somebody does something, whether or not it makes sense.
    fn act(&mut self) {
        let (now, [who, other]) = (self.now, [(); 2].map(|()| self.dice.below(PEERS)));
        let [ours, theirs] = [who, other].map(|peer| {
            let calls = self.peers[peer].status(now);
            calls.get(self.dice.below(calls.len().max(1))).map(|status| status.branch_id)
        });
        let ticket = theirs.and_then(|branch_id| self.peers[other].invite(now, branch_id).ok());
        let (subject, peer) = (self.peers[other].who.identity.device(), &mut self.peers[who]);
        match (self.dice.below(16), ours, ticket) {
            (0..=3, _, Some(ticket)) => _ = peer.join(now, &ticket),
            (4, ..) => _ = peer.join_channel(now, &"ops".parse().unwrap(), Opening::WithCompany),
            (5, Some(branch_id), _) => _ = peer.leave(now, branch_id),
            (6, Some(branch_id), _) => _ = peer.expel(now, branch_id, subject),
            (7, Some(branch_id), _) => _ = peer.cancel_tickets(now, branch_id),
            (8..=10, Some(branch_id), _) => _ = peer.regroup(now, branch_id),
            (11, ..) => _ = peer.ring(now, name(other)),
            (12, ..) => self.peers[who] = self.boot(who),
            (13, ..) => self.sides = [(); PEERS].map(|()| self.dice.below(2)),
            _ => self.sides = [0; PEERS],
        }
        for peer in &mut self.peers {
            _ = peer.answer(now);
            for status in peer.status(now) {
                status
                    .polls
                    .iter()
                    .for_each(|poll| _ = peer.vote(now, status.branch_id, poll.id, true));
                // Every message that holds only a ticket, for any call: this one, too.
                if let Ok(ticket) = peer.invite(now, status.branch_id) {
                    let message = |kind| [vec![kind], wire::encode(&ticket)].concat();
                    // A `Merge` ends in a voucher, or the lack of one.
                    let both = |kind| [message(kind), [message(kind), vec![0]].concat()];
                    self.overheard.extend((0..24).flat_map(both));
                }
            }
        }
    }

    fn advance(&mut self, millis: u64) {
        for _ in 0..millis / TICK {
            self.now = self.now + ms(TICK);
            for (from, Transmit { to, mut bytes }) in std::mem::take(&mut self.flying) {
                let to = (0..PEERS).find(|peer| address(*peer) == to);
                if let Some(to) = to.filter(|to| self.sides[*to] == self.sides[from]) {
                    self.peers[to].handle_datagram(self.now, address(from), &mut bytes);
                }
            }
            let mut peers = std::mem::take(&mut self.peers);
            peers.iter_mut().enumerate().for_each(|(at, peer)| self.run(at, peer));
            self.peers = peers;
        }
    }

    fn run(&mut self, at: usize, peer: &mut Peer) {
        let now = self.now;
        peer.calls.branches_mut().for_each(|call| self.meddle(call));
        for links in peer.ringing.links() {
            if let (Some(to), Some(message)) = (self.anybody(links), self.hostile(&[0])) {
                links.send(now, &to, &message);
            }
        }
        peer.handle_timeout(now);
        let frame = Frame { sequence: (now.as_micros() / 20_000) as _, payload: vec![1; 40] };
        peer.status(now)
            .iter()
            .for_each(|status| peer.speak(now, status.branch_id, &frame, now).unwrap());
        for _ in 0..100_000 {
            match peer.poll_action(now) {
                None => return,
                Some(Action::Send(transmit)) => self.flying.push((at, transmit)),
                Some(Action::Save(branch_id, write)) => {
                    let entries = self.disks[at].entry(branch_id).or_default();
                    match write {
                        Write::Append(entry) => entries.push(entry),
                        Write::Replace(entry) => *entries = vec![entry],
                    }
                    peer.handle_saved(now, branch_id, true);
                }
                Some(Action::TryDisk) => peer.handle_disk_tried(true),
                Some(Action::Forget(branch_id)) => _ = self.disks[at].remove(&branch_id),
                Some(Action::Event(_, Event::View(_))) => self.tally.views += 1,
                Some(Action::Event(_, Event::Moved { .. })) => self.tally.moves += 1,
                Some(Action::Play(..)) => self.tally.frames[at] += 1,
                Some(_) => {}
            }
        }
        panic!("peer {at} never comes to rest");
    }

    /// Hands on what the links have opened, with something hostile before some of it.
    fn meddle(&mut self, call: &mut super::Branch) {
        let now = self.now;
        while let Some(mut event) = call.links.poll_event() {
            let anybody = self.anybody(&call.links);
            let forged = match &mut event {
                LinkEvent::Overheard => None,
                LinkEvent::Media(from, packet) | LinkEvent::Multicast(from, packet) => {
                    for packet in self.hostile(packet).iter().chain([&*packet]) {
                        call.media.handle_packet(now, &mut call.links, (*from, false), packet);
                    }
                    // Most of what a peer takes in is audio, so it sets the pace for other lies too.
                    self.hostile(&[]).map(|message| LinkEvent::Message(*from, message))
                }
                LinkEvent::Status(from, status) => {
                    self.hostile(status).map(|it| LinkEvent::Status(*from, it))
                }
                LinkEvent::Message(from, message) | LinkEvent::Spread(from, message) => {
                    self.overheard.push(message.clone());
                    let kind = [LinkEvent::Message, LinkEvent::Spread][self.dice.below(4) / 3];
                    let from = anybody.filter(|_| self.dice.below(3) == 0).unwrap_or(*from);
                    self.hostile(message).map(|message| kind(from, message))
                }
                LinkEvent::Knock(muster_net::Knock { payload, .. })
                | LinkEvent::Answer { payload, .. } => {
                    self.overheard.push(payload.clone());
                    self.hostile(payload).into_iter().for_each(|mangled| *payload = mangled);
                    None
                }
            };
            forged
                .into_iter()
                .chain([event])
                .for_each(|event| call.membership.handle_link(now, &mut call.links, event));
        }
    }

    fn anybody(&mut self, links: &Links) -> Option<muster_base::Incarnation> {
        links.peers().nth(self.dice.below(links.peers().count().max(1)))
    }

    /// Now and then: `genuine` mangled, or something from before, as it was or mangled.
    fn hostile(&mut self, genuine: &[u8]) -> Option<Vec<u8>> {
        if self.odds == 0 || self.overheard.is_empty() || self.dice.below(self.odds) > 0 {
            return None;
        }
        self.tally.hostile += 1;
        let back = self.dice.below(self.overheard.len().min(300));
        let old = &self.overheard[self.overheard.len() - 1 - back];
        Some(match self.dice.below(4) {
            0 | 1 if !genuine.is_empty() => mangle(genuine, &mut self.dice),
            2 if !old.is_empty() => mangle(old, &mut self.dice),
            _ => old.clone(),
        })
    }

    /// Starts a call of everybody. True if all get in.
    fn gather(&mut self) -> bool {
        let branch_id = self.peers[0].start_call(self.now, name(0), false);
        self.advance(TICK);
        let ticket = self.peers[0].invite(self.now, branch_id).unwrap();
        self.peers[1..].iter_mut().for_each(|peer| _ = peer.join(self.now, &ticket));
        self.advance(600);
        let is_live =
            |status: &CallStatus| status.branch_id == branch_id && status.phase == Phase::Live;
        self.peers.iter().all(|peer| peer.status(self.now).iter().any(is_live))
    }
}

/// `MUSTER_HOSTILE=FIRST..END` tries other seeds.
#[test]
fn nothing_that_arrives_aborts_a_peer_or_spoils_its_next_call() {
    let seeds = std::env::var("MUSTER_HOSTILE").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut tally = Tally::default();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut site = Site { tally, ..Site::new(seed) };
        assert!(site.gather());
        site.odds = [1, 4, 30][seed as usize % 3];
        for _ in 0..40 {
            site.act();
            let pause = [10, 100, 700][site.dice.below(3)];
            site.advance(pause);
        }
        (site.odds, site.sides) = (0, [0; PEERS]);
        assert!(site.gather(), "a fresh call fails");
        tally = site.tally;
    }
    println!("{tally:?}");
    assert!(
        tally.hostile > 10_000 && tally.views > 100 && tally.moves > 5 && tally.frames[0] > 2_000
    );
}
