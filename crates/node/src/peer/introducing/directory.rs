//! The introducer's part: who has asked lately, from where, and under which tags.

mod carrying;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{DeviceId, Digest, Random, Time, ms};
use muster_link::Transmit;
use muster_net::{Alias, Knock};
use muster_org::{Card, Issuer, Notices, Reading, Summary};

use self::carrying::Account;
use super::StreamAddress;
use super::parcel::alias;
use super::session::{
    CallPrint, CarrierWord, End, Envelope, Findings, IntroSession, IntroducerReply,
    IntroducerRequest, ListingTag, Lookup, SessionId, SessionOffer, Sighting,
};
use crate::Contact;

/// Clients are told to come back so seldom that all of them together ask this often a second.
const PER_SECOND: u32 = 25;
pub const SHORTEST_TURN: Duration = ms(10_000);
/// A client is forgotten after so many turns.
const TURNS: u32 = 3;
const MAX_CLIENTS: usize = 16_384;
/// Knockers who have yet to prove anything.
const MAX_STRANGERS: usize = 1_024;
const MAX_TAGS: usize = 32;
/// The most addresses in a reply, of one channel, and for one name. Knocks are returned, so one
/// member of a channel would do.
pub const MAX_FOUND: usize = 16;
const OF_A_CHANNEL: usize = 4;
const OF_A_NAME: usize = 8;

#[derive(Default)]
pub struct Directory {
    /// Whether its person has agreed to pass datagrams between its clients.
    pub carries: bool,
    strangers: VecDeque<(SocketAddr, Digest, SessionOffer)>,
    clients: BTreeMap<SessionId, Listing>,
    sessions: BTreeMap<Alias, SessionId>,
    /// Under each tag, whoever has asked last comes first.
    index: BTreeSet<(ListingTag, Reverse<Time>, SessionId)>,
    sweep_at: Time,
}

struct Listing {
    session: IntroSession,
    device: DeviceId,
    issuer: Issuer,
    alias: Alias,
    /// Where its knock came from. Only somebody there can have the key.
    address: SocketAddr,
    /// The last request that was answered.
    number: u64,
    asked_at: Time,
    until: Time,
    tags: BTreeMap<ListingTag, Option<CallPrint>>,
    /// Opened by its first parcel, in or out.
    account: Option<Box<Account>>,
}

impl Directory {
    /// The answer to a knock. A stranger gives way first of all to its own host, so that one host
    /// cannot fill the table.
    pub fn greet(&mut self, knock: &Knock, random: &mut Random) -> &SessionOffer {
        let same =
            |(from, binding, _): &(_, _, _)| (*from, *binding) == (knock.from, knock.binding);
        if let Some(at) = self.strangers.iter().position(same) {
            return &self.strangers[at].2;
        }
        if self.strangers.len() == MAX_STRANGERS {
            let own = self.strangers.iter().position(|(from, ..)| from.ip() == knock.from.ip());
            self.strangers.remove(own.unwrap_or(0));
        }
        let offer = SessionOffer { id: random.bytes(), key: random.bytes() };
        self.strangers.push_back((knock.from, knock.binding, offer));
        &self.strangers[self.strangers.len() - 1].2
    }

    /// The reply to a request, if it has earned one, and which notices the client holds, if it says.
    pub fn serve(
        &mut self,
        now: Time,
        from: SocketAddr,
        envelope: &Envelope,
        (card, own): (&Card, &Lookup),
        (notices, plan): (&Notices, Reading),
    ) -> Option<(Transmit, Option<(Contact, Summary)>)> {
        self.sweep(now);
        let (id, number) = (envelope.id, envelope.number);
        match self.clients.get(&id) {
            Some(it) if it.address == from && number > it.number => {}
            Some(_) => return None,
            None => self.admit(now, from, envelope, card, notices)?,
        }
        let entry = self.clients.get(&id).filter(|entry| !notices.revokes(&entry.device))?;
        let (reply, held) = match entry.session.open(envelope)? {
            IntroducerRequest::Prove(_) => {
                (IntroducerReply::Prove(entry.session.prove(card)), None)
            }
            IntroducerRequest::Ask(question, theirs) => {
                // One whom the plan disowns keeps its session only to be told so.
                let is_lost = plan.out(&entry.device, entry.issuer).is_some();
                let question = if is_lost { Lookup::default() } else { question };
                let named =
                    question.sought.iter().flat_map(|tag| self.under(now, *tag, Some(id), notices));
                let named = named.take(OF_A_NAME).map(|entry| entry.alias).collect();
                let findings = Findings {
                    addresses: self.find(now, &question, Some(id), notices),
                    shares_channel: question.shares_channel(own),
                    apart: self.sight(now, &question, id, notices),
                    carrier: self.carries.then_some(CarrierWord { outside: from, named }),
                };
                let names = question.names.into_iter().map(|tag| (tag, None));
                self.list(
                    now,
                    id,
                    question.channels.into_iter().chain(names).take(MAX_TAGS).collect(),
                )?;
                let (again_in_s, held) = (self.turn().as_secs() as u16, notices.summary());
                (IntroducerReply::Found { findings, again_in_s, held }, Some(theirs))
            }
        };
        let entry = self.clients.get_mut(&id)?;
        entry.number = number;
        let held = held.map(|held| (entry.contact(), held));
        Some((Transmit { to: from, bytes: entry.session.seal(number, &reply) }, held))
    }

    pub fn len(&self) -> usize {
        self.clients.len()
    }

    pub fn issuer(&self, session: &SessionId) -> Option<Issuer> {
        Some(self.clients.get(session)?.issuer)
    }

    /// Where the clients are that have not missed their turn.
    pub fn askers(&self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let turn = self.turn();
        self.clients.values().filter(move |it| now - it.asked_at < 2 * turn).map(|it| it.address)
    }

    /// Those of the name that is sought, and then one of each channel in turn.
    pub fn find(
        &self,
        now: Time,
        question: &Lookup,
        asker: Option<SessionId>,
        notices: &Notices,
    ) -> Vec<SocketAddr> {
        let under = |tag: &ListingTag, most| {
            let all = self.under(now, *tag, asker, notices).map(|it| it.address);
            let of_use = all.filter(|at| asker.is_none() || StreamAddress::at(*at).is_none());
            Vec::from_iter(of_use.take(most))
        };
        let channels = question.channels.keys().take(MAX_TAGS).map(|tag| under(tag, OF_A_CHANNEL));
        let channels: Vec<_> = channels.collect();
        let by_turns =
            (0..OF_A_CHANNEL).flat_map(|n| channels.iter().filter_map(move |it| it.get(n)));
        let named = question.sought.iter().flat_map(|tag| under(tag, OF_A_NAME));
        let mut seen = BTreeSet::new();
        named.chain(by_turns.copied()).filter(|it| seen.insert(*it)).take(MAX_FOUND).collect()
    }

    /// For each channel, the latest to ask from another call, and from outside any.
    fn sight(
        &self,
        now: Time,
        question: &Lookup,
        asker: SessionId,
        notices: &Notices,
    ) -> Vec<Sighting> {
        let mut sightings = Vec::new();
        for (channel, ours) in question.channels.iter().take(MAX_TAGS) {
            for is_seated in [true, false] {
                let mut all = self
                    .under(now, *channel, Some(asker), notices)
                    .map(|it| (it, it.tags[channel]));
                let other = all
                    .find(|(_, call)| call.is_some() == is_seated && (!is_seated || call != ours));
                sightings.extend(other.map(|(it, call)| Sighting {
                    channel: *channel,
                    call,
                    who: it.alias,
                    age_ms: (now - it.asked_at).as_millis() as u32,
                }));
            }
        }
        sightings.truncate(MAX_FOUND);
        sightings
    }

    /// Those who are listed under `tag`, the latest to ask first.
    fn under(
        &self,
        now: Time,
        tag: ListingTag,
        asker: Option<SessionId>,
        notices: &Notices,
    ) -> impl Iterator<Item = &Listing> {
        let first = (tag, Reverse(now), SessionId::default());
        let ids = self.index.range(first..).take_while(move |(other, ..)| *other == tag);
        let others =
            ids.filter(move |(.., id)| Some(*id) != asker).map(|(.., id)| &self.clients[id]);
        others.filter(move |it| it.is_present(now, notices))
    }

    /// Makes a client of a stranger who proves itself. Each knock earns one try.
    fn admit(
        &mut self,
        now: Time,
        from: SocketAddr,
        envelope: &Envelope,
        card: &Card,
        notices: &Notices,
    ) -> Option<()> {
        let at = self.strangers.iter().position(|it| (it.0, it.2.id) == (from, envelope.id))?;
        let (_, binding, offer) = &self.strangers[at];
        let session = IntroSession::new(End::Introducer, offer, *binding);
        let IntroducerRequest::Prove(proof) = session.open(envelope)? else { return None };
        self.strangers.remove(at);
        let device = session.check(&proof, card, notices)?;
        let alias = alias(card, &device);
        let old = self.sessions.get(&alias).copied();
        let account = old.and_then(|old| Some(self.clients[&old].account.as_ref()?.carried_over()));
        old.and_then(|old| self.forget(old));
        let (number, until) = (envelope.number, now + self.turn() * TURNS);
        let entry = Listing {
            session,
            device,
            issuer: proof.issuer(),
            alias,
            address: from,
            number,
            asked_at: now,
            until,
            tags: BTreeMap::new(),
            account,
        };
        (self.clients.len() < MAX_CLIENTS).then(|| {
            self.sessions.insert(alias, envelope.id);
            self.clients.insert(envelope.id, entry);
        })
    }

    /// Replaces the tags that a client is listed under.
    fn list(
        &mut self,
        now: Time,
        id: SessionId,
        tags: BTreeMap<ListingTag, Option<CallPrint>>,
    ) -> Option<()> {
        let until = now + self.turn() * TURNS;
        let entry = self.clients.get_mut(&id)?;
        entry
            .tags
            .keys()
            .for_each(|tag| _ = self.index.remove(&(*tag, Reverse(entry.asked_at), id)));
        self.index.extend(tags.keys().map(|tag| (*tag, Reverse(now), id)));
        (entry.tags, entry.asked_at, entry.until) = (tags, now, until);
        Some(())
    }

    fn forget(&mut self, id: SessionId) -> Option<SessionId> {
        self.list(Time::default(), id, BTreeMap::new())?;
        self.sessions.remove(&self.clients.remove(&id)?.alias)
    }

    fn sweep(&mut self, now: Time) {
        if now >= self.sweep_at {
            self.sweep_at = now + SHORTEST_TURN;
            let over = self.clients.iter().filter(|(_, entry)| now >= entry.until);
            Vec::from_iter(over.map(|(id, _)| *id)).into_iter().for_each(|id| _ = self.forget(id));
        }
    }

    fn turn(&self) -> Duration {
        SHORTEST_TURN.max(Duration::from_secs(self.clients.len() as u64) / PER_SECOND)
    }
}

impl Listing {
    fn is_present(&self, now: Time, notices: &Notices) -> bool {
        now < self.until && !notices.revokes(&self.device)
    }
}
