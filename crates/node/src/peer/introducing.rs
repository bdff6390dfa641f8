//! Introductions: any card holder tells those who ask where the others of their channel are, or the
//! person whom they ring. Those addresses are only hints. One whose person agrees is also a *carrier*,
//! and passes sealed datagrams between them.
//!
//! `docs/guide/networks.md` tells the story.

mod apart;
mod beckoning;
mod carriage;
mod carried;
mod client;
mod directory;
mod extras;
mod parcel;
mod session;
mod streamed;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, Name, Random, Time, ms, wire};
use muster_link::Links;
use muster_net::{Alias, LinkEvent};
use muster_org::{Card, Channel, Notices, Secret};

use self::apart::Apart;
use self::beckoning::Beckoning;
use self::carriage::Carriage;
use self::client::{Client, Reason};
use self::directory::Directory;
use self::session::{Envelope, ListingTag, Lookup};
pub use self::streamed::{StreamAddress, is_for_a_client};
use super::{Action, Peer, RingState, ringing};
use crate::ViewNumber;

/// How many of those who ask us are asked in turn. With that it does not matter which of two
/// devices was given the other's address.
const ASKED_BACK: usize = 2;
/// The most addresses of carriers that are taken from the LAN.
const NEARBY: usize = 8;
/// How soon an introducer is asked again that has named people in another call.
const SECOND_LOOK: Duration = ms(2_500);

/// A channel that the peer is on, and its call there if that has a quorum.
type Standing = (Channel, Option<BranchId>);

/// Both parts that a card holder plays.
pub(super) struct Introducing {
    card: Card,
    alias: Alias,
    random: Random,
    gate: BranchId,
    /// Only for its knocks.
    links: Links,
    directory: Directory,
    clients: Vec<Client>,
    /// The carriers that the LAN shows.
    nearby: Vec<SocketAddr>,
    /// Numbers the requests of all sessions, since a repeated answer brings the same key again.
    requests: u64,
    /// The same for parcels.
    parcels: u64,
    carriage: Carriage,
    /// What the calls' links last knew of carriers: our outside address, and whose aliases.
    offered: (Option<SocketAddr>, Vec<(BranchId, ViewNumber)>),
    apart: Apart,
    beckoning: Beckoning,
    /// What [`Self::question`] was made from.
    interest: (Vec<Standing>, Option<Name>),
    question: Lookup,
    /// Whether the people who were found may have changed.
    stirred: bool,
}

impl Introducing {
    pub fn new(card: Card, mut random: Random) -> Self {
        let gate = BranchId(session::prefix(card.secret().derive("muster introductions", &())));
        let mut links = Links::new(random.fork());
        links.set_gates(&[gate]);
        let handles = ringing::handles(&card.credential().callsign, &card.credential().name);
        let names = handles.iter().map(|handle| name_tag(&card, handle)).collect();
        let question = Lookup { names, ..Lookup::default() };
        let (directory, clients, requests, parcels, carriage, offered, apart, interest, stirred) =
            Default::default();
        Self {
            alias: parcel::alias(&card, &card.identity().device()),
            card,
            random,
            gate,
            links,
            directory,
            clients,
            nearby: Vec::new(),
            requests,
            parcels,
            carriage,
            offered,
            apart,
            beckoning: Beckoning::default(),
            interest,
            question,
            stirred,
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let beckoning = self.beckoning.poll_timeout(self.card.is_deputy());
        self.active().map(Client::due).chain(self.links.poll_timeout()).chain(beckoning).min()
    }

    /// Takes the channels that the plan gives the device now.
    pub fn set_card(&mut self, card: &Card) {
        self.card = card.clone();
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.links.handle_timeout(now);
    }

    /// Whether the device at `address` is answering or being hailed, which keeps the way to it open.
    pub fn keeps_open(&self, address: SocketAddr) -> bool {
        let is_served = |it: &Client| it.is_answered() || it.is_hailing() || self.stands_by(it);
        self.clients.iter().any(|client| client.address == address && is_served(client))
    }

    /// Asks at `address` from now on, and at once.
    pub fn consult(&mut self, address: SocketAddr) {
        let old = self.clients.extract_if(.., |client| client.address == address).last();
        let mut client = Client::new(address, Reason::Chosen);
        client.carries = old.and_then(|old| old.carries);
        self.clients.push(client);
    }

    /// Starts afresh with every introducer, since each knows us by an address.
    pub fn handle_move(&mut self) {
        self.clients.iter_mut().for_each(Client::start_afresh);
    }

    /// Takes the carriers that the LAN shows. Anybody can say goodbye for one, so one that has answered
    /// stays until it is lost.
    pub fn set_nearby(&mut self, carriers: &[SocketAddr]) {
        self.clients.retain(|it| {
            it.reason != Reason::Nearby || it.device.is_some() || carriers.contains(&it.address)
        });
        for address in carriers {
            let room = self.count(Reason::Nearby) < NEARBY;
            match self.clients.iter_mut().find(|client| client.address == *address) {
                Some(client) if !client.reason.is_own_choice() => client.reason = Reason::Nearby,
                None if room => self.clients.push(Client::new(*address, Reason::Nearby)),
                _ => {}
            }
        }
        self.nearby = carriers.to_vec();
    }

    /// The silent ones that the device depends on.
    pub fn awaited(&self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let has_none = self.has_none();
        let silent = self.active().filter(move |it| it.is_silent(now) && it.is_vital(has_none));
        silent.map(|client| client.address)
    }

    pub fn handle_reached(&mut self, now: Time, address: SocketAddr) {
        let there = self.clients.iter_mut().filter(|it| it.address == address);
        there.for_each(|client| client.handle_new_way(now));
    }

    pub fn handle_hail_reply(&mut self, now: Time, from: SocketAddr) {
        let there = self.clients.iter_mut().filter(|client| client.address == from);
        there.for_each(|client| client.handle_hail_reply(now));
    }

    /// Whether no introducer works, other than those who only ask us.
    fn has_none(&self) -> bool {
        !self.clients.iter().any(|it| it.reason.is_own_choice() && it.is_working())
    }

    /// An introducer keeps one session for each device. So of two addresses that lead to the same one,
    /// the second waits until the first fails.
    fn stands_by(&self, client: &Client) -> bool {
        let serves = |other: &Client| other.device == client.device && other.is_working();
        client.device.is_some() && !client.is_answered() && self.clients.iter().any(serves)
    }

    fn active(&self) -> impl Iterator<Item = &Client> {
        self.clients.iter().filter(|client| !self.stands_by(client))
    }

    fn count(&self, reason: Reason) -> usize {
        self.clients.iter().filter(|client| client.reason == reason).count()
    }

    fn ask_back(&mut self, address: SocketAddr) {
        let room = self.count(Reason::AskedBack) < ASKED_BACK;
        if room && self.clients.iter().all(|client| client.address != address) {
            self.clients.push(Client::new(address, Reason::AskedBack));
        }
    }

    fn note_reached(&mut self, now: Time, call: &muster_membership::Membership) {
        let Some(channel) = call.channel() else { return };
        let Some(secret) = self.card.channel_secret(channel) else { return };
        for (device, branch) in call.in_reach(now) {
            let (who, print) = (parcel::alias(&self.card, &device), call_print(secret, branch));
            self.apart.handle_reached(now, who, print);
        }
    }

    fn set_interest(&mut self, now: Time, channels: Vec<Standing>, rung: Option<Name>) {
        let mut tags = BTreeMap::new();
        for (channel, branch_id) in &channels {
            let Some(secret) = self.card.channel_secret(channel) else { continue };
            let print = branch_id.map(|branch_id| call_print(secret, branch_id));
            let listed = tags.entry(channel_tag(secret, channel)).or_insert(print);
            *listed = listed.or(print);
        }
        self.apart.retain(|tag| tags.get(tag) == self.question.channels.get(tag));
        let sought = rung.as_ref().map(|name| name_tag(&self.card, &Name::plain(name.as_str())));
        // Leaving can wait for the next turn.
        if tags.iter().any(|(tag, call)| self.question.channels.get(tag) != Some(call))
            || sought.is_some() && sought != self.question.sought
        {
            self.clients.iter_mut().for_each(|client| client.hurry(now));
        }
        (self.question.channels, self.question.sought) = (tags, sought);
        (self.interest, self.stirred) = ((channels, rung), true);
    }

    fn handle_knocks(&mut self, now: Time) {
        while let Some(event) = self.links.poll_event() {
            match event {
                LinkEvent::Knock(knock) if let Some(beckon) = wire::decode(&knock.payload) => {
                    self.handle_beckon(now, knock.from, beckon)
                }
                LinkEvent::Knock(knock) => {
                    let offer = wire::encode(self.directory.greet(&knock, &mut self.random));
                    self.links.answer(now, knock, &offer);
                }
                LinkEvent::Answer { from, binding, payload, .. } => {
                    let client = self.clients.iter_mut().find(|client| client.address == from);
                    client.and_then(|client| client.handle_offer(now, binding, &payload));
                }
                _ => {}
            }
        }
    }

    /// Whom the introducers have named, those whom we would name ourselves, and the introducers.
    fn found(&self, now: Time, notices: &Notices) -> Vec<SocketAddr> {
        let told = self.clients.iter().flat_map(|client| client.found.iter().copied());
        let known = self.directory.find(now, &self.question, None, notices);
        let answering = self.clients.iter().filter(|client| client.is_answered());
        told.chain(known).chain(answering.map(|client| client.address)).collect()
    }

    /// One who has joined our channel since it last answered may have said so by asking us.
    fn elsewhere(&self, now: Time, notices: &Notices) -> Vec<SocketAddr> {
        let known = self.directory.find(now, &self.question, None, notices);
        let others = self.clients.iter().filter(|client| client.is_elsewhere());
        others.map(|client| client.address).filter(|address| !known.contains(address)).collect()
    }
}

impl Peer {
    /// Takes back one of [`crate::Neighbours::introducers`], which the host has saved.
    pub fn restore_introducer(&mut self, address: SocketAddr) {
        self.stir();
        self.neighbours.add_introducer(address);
        self.introducing.iter_mut().for_each(|it| it.consult(address));
        self.note_whether_it_carries(address, false);
    }

    /// Takes back one of [`Self::known_carriers`], after [`Self::restore_introducer`].
    pub fn restore_carrier(&mut self, address: SocketAddr) {
        self.stir();
        self.note_whether_it_carries(address, true);
    }

    /// Those of [`crate::Neighbours::introducers`] that carried when they last answered.
    pub fn known_carriers(&self) -> Vec<SocketAddr> {
        let clients = self.introducing.iter().flat_map(|it| &it.clients);
        let carriers = clients.filter(|it| it.carries == Some(true)).map(|it| it.address);
        carriers.filter(|at| self.neighbours.introducers().contains(at)).collect()
    }

    fn note_whether_it_carries(&mut self, address: SocketAddr, carries: bool) {
        let clients = self.introducing.iter_mut().flat_map(|it| &mut it.clients);
        clients.filter(|it| it.address == address).for_each(|it| it.carries = Some(carries));
    }

    /// Returns whether the datagram is part of an introduction.
    pub(super) fn handle_introduction(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &mut [u8],
    ) -> bool {
        let Some(it) = self.introducing.as_deref_mut() else { return false };
        let Some(envelope) = Envelope::parse(datagram) else {
            return it.links.handle_datagram(now, from, datagram);
        };
        if envelope.is_parcel() {
            return self.handle_parcel(now, from, &envelope);
        }
        let (card, notices) = (&it.card, &self.notices);
        let held = if let Some(client) = it.clients.iter_mut().find(|it| it.awaits(&envelope)) {
            let carried = client.carries;
            let (was_away, was_answered) = (client.is_returning(), client.is_answered());
            let Some(held) = client.handle_reply(now, &envelope, card, notices, &mut it.random)
            else {
                return false;
            };
            let held = client.contact(notices).zip(held);
            if was_away {
                it.carriage.prefer(now, client.address);
            }
            self.upkeep.unsaved |= client.reason == Reason::Chosen
                && (self.neighbours.add_introducer(client.address) || client.carries != carried);
            if it.apart.handle_sightings(now, &client.apart) {
                client.ask_within(now, SECOND_LOOK);
            }
            if !was_answered {
                // The introducer has just ended any session that we had at another of its addresses.
                let (address, device) = (client.address, client.device);
                let twins = it.clients.iter_mut().filter(|it| it.device == device);
                twins.filter(|it| it.address != address).for_each(Client::start_afresh);
            }
            let named = || it.clients.iter().flat_map(|client| &client.apart);
            it.apart.retain(|tag| named().any(|sighting| sighting.channel == *tag));
            held
        } else {
            let Some((reply, held)) = it.directory.serve(
                now,
                from,
                &envelope,
                (card, &it.question),
                (notices, self.planning.plan().read(notices)),
            ) else {
                return false;
            };
            self.actions.push_back(Action::Send(reply));
            it.ask_back(from);
            held
        };
        it.stirred = true;
        held.into_iter().for_each(|(from, held)| self.handle_notices_held(now, from, held));
        true
    }

    /// Does what is due. True if that may have given a call more to do.
    pub(super) fn pursue_introductions(&mut self, now: Time) -> bool {
        self.spread_notices(now);
        let Some(it) = self.introducing.as_deref_mut() else { return false };
        if it.apart.poll_review(now) {
            self.calls.branches().for_each(|call| it.note_reached(now, &call.membership));
        }
        let channels = self.calls.branches().filter_map(|call| {
            let goes_on = call.is_shown() && call.membership.has_quorum();
            Some((call.membership.channel()?, goes_on.then(|| call.id())))
        });
        let known = it.interest.0.iter().map(|(channel, branch_id)| (channel, *branch_id));
        let ring = self.ringing.ring().filter(|ring| ring.state == RingState::Looking);
        let rung = ring.map(|ring| &ring.name);
        if !channels.clone().eq(known) || rung != it.interest.1.as_ref() {
            it.set_interest(
                now,
                channels.map(|(channel, branch_id)| (channel.clone(), branch_id)).collect(),
                rung.cloned(),
            );
        }
        it.handle_knocks(now);

        let (typed, kept) = (self.neighbours.typed(), self.neighbours.introducers());
        let before = it.clients.len();
        it.clients.retain(|client| match client.reason {
            _ if client.is_revoked(&self.notices) => false,
            Reason::Chosen => typed.contains(&client.address) || kept.contains(&client.address),
            Reason::Nearby if it.nearby.contains(&client.address) => true,
            _ => !(client.is_lost(now) || client.has_beckoned_in_vain(now)),
        });
        it.stirred |= it.clients.len() < before;
        let due = Vec::from_iter(it.active().filter(|it| it.due() <= now).map(|it| it.address));
        let has_none = it.has_none();
        for client in it.clients.iter_mut().filter(|client| due.contains(&client.address)) {
            if let Some(hail) = client.hail(now, client.is_vital(has_none)) {
                self.actions.push_back(Action::Send(hail));
                continue;
            }
            (it.requests, it.stirred) = (it.requests + 1, true);
            let request = client.ask(now, it.requests, &it.question, &it.card, &self.notices);
            self.actions.extend(request.map(Action::Send));
            if client.needs_knock(now) {
                it.links.knock(now, it.gate, client.address, &[]);
            }
        }
        self.actions.extend(std::iter::from_fn(|| it.links.poll_transmit(now)).map(Action::Send));

        let is_stirred = std::mem::take(&mut it.stirred);
        let news = is_stirred
            && self
                .neighbours
                .set_introduced(it.found(now, &self.notices), it.elsewhere(now, &self.notices));
        if news {
            self.share_neighbours();
        }
        self.offer_carriage(now);
        news
    }

    /// Whether an introducer hears people on the channel of `branch_id` who stay outside it, and out of our reach.
    pub fn is_apart(&self, now: Time, branch_id: BranchId) -> bool {
        let is_apart = || {
            let (it, membership) =
                (self.introducing.as_ref()?, &self.calls.branch(branch_id)?.membership);
            let channel = membership.channel()?;
            let mut others =
                it.apart.out_of_reach(now, channel_tag(it.card.channel_secret(channel)?, channel));
            let barred = membership.view().into_iter().flat_map(|view| view.barred.iter());
            others.find(|other| {
                barred.clone().all(|device| parcel::alias(&it.card, device) != *other)
            })
        };
        is_apart().is_some()
    }
}

fn channel_tag(secret: &Secret, channel: &Channel) -> ListingTag {
    session::prefix(secret.derive("muster introduction", channel))
}

fn call_print(secret: &Secret, branch_id: BranchId) -> session::CallPrint {
    session::prefix(secret.derive("muster call print", &branch_id))
}

fn name_tag(card: &Card, handle: &str) -> ListingTag {
    session::prefix(card.secret().derive("muster introduction", &handle))
}
