//! Introductions: any card holder tells those who ask where the others of their channel are, or the
//! person whom they ring. Those addresses are only hints. One whose person agrees is also a *carrier*,
//! and passes sealed datagrams between them.
//!
//! `docs/networks.md` tells the story.

mod apart;
mod carriage;
mod carried;
mod client;
mod directory;
mod parcel;
mod session;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{CallId, Name, Random, Time, ms, wire};
use muster_link::Links;
use muster_net::{Alias, LinkEvent};
use muster_org::{Card, Channel, Notice, Notices, Secret};

use self::apart::Apart;
use self::carriage::Carriage;
use self::client::Client;
use self::directory::Directory;
use self::session::{Envelope, ListingTag, Lookup};
use super::{Action, Peer, RingState, ringing};
use crate::ViewNumber;

/// How many of those who ask us are asked in turn. With that it does not matter which of two
/// devices was given the other's address.
const ASKED_BACK: usize = 2;
/// How soon an introducer is asked again that has named people in another call.
const SECOND_LOOK: Duration = ms(2_500);

/// A channel that the peer is on, and its call there if that has a quorum.
type Standing = (Channel, Option<CallId>);

/// Both parts that a card holder plays.
pub(super) struct Introducing {
    card: Card,
    alias: Alias,
    random: Random,
    gate: CallId,
    /// Only for its knocks.
    links: Links,
    directory: Directory,
    clients: Vec<Client>,
    /// Numbers the requests of all sessions, since a repeated answer brings the same key again.
    requests: u64,
    /// The same for parcels.
    parcels: u64,
    carriage: Carriage,
    /// What the calls' links last knew of carriers: our outside address, and whose aliases.
    offered: (Option<SocketAddr>, Vec<(CallId, ViewNumber)>),
    apart: Apart,
    /// What [`Self::question`] was made from.
    interest: (Vec<Standing>, Option<Name>),
    question: Lookup,
    /// Whether the people who were found may have changed.
    stirred: bool,
}

impl Introducing {
    pub fn new(card: Card, mut random: Random) -> Self {
        let gate = CallId(session::prefix(card.secret().derive("muster introductions", &())));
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
            requests,
            parcels,
            carriage,
            offered,
            apart,
            interest,
            question,
            stirred,
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.clients.iter().map(Client::due).chain(self.links.poll_timeout()).min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.links.handle_timeout(now);
    }

    /// Whether the device at `address` is answering, which keeps the way to it open.
    pub fn is_in_touch_with(&self, address: SocketAddr) -> bool {
        self.clients.iter().any(|client| client.address == address && client.is_answered())
    }

    /// Asks at `address` from now on, and at once.
    pub fn consult(&mut self, address: SocketAddr) {
        self.clients.retain(|client| client.address != address);
        self.clients.push(Client::new(address, true));
    }

    /// Starts afresh with every introducer, since each knows us by an address.
    pub fn handle_move(&mut self) {
        self.clients.iter_mut().for_each(|it| *it = Client::new(it.address, it.is_chosen));
    }

    fn ask_back(&mut self, address: SocketAddr) {
        let room = self.clients.iter().filter(|client| !client.is_chosen).count() < ASKED_BACK;
        if room && self.clients.iter().all(|client| client.address != address) {
            self.clients.push(Client::new(address, false));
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
        for (channel, call) in &channels {
            let Some(secret) = self.card.channel_secret(channel) else { continue };
            let print = call.map(|call| call_print(secret, call));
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
        self.neighbours.add_introducer(address);
        self.introducing.iter_mut().for_each(|it| it.consult(address));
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
        let notice = if let Some(client) = it.clients.iter_mut().find(|it| it.awaits(&envelope)) {
            let was_away = client.is_returning();
            let Some(notice) = client.handle_reply(now, &envelope, card, notices, &mut it.random)
            else {
                return false;
            };
            if was_away {
                it.carriage.prefer(now, client.address);
            }
            self.upkeep.unsaved |=
                client.is_chosen && self.neighbours.add_introducer(client.address);
            if it.apart.handle_sightings(now, &client.apart) {
                client.ask_within(now, SECOND_LOOK);
            }
            let named = || it.clients.iter().flat_map(|client| &client.apart);
            it.apart.retain(|tag| named().any(|sighting| sighting.channel == *tag));
            notice
        } else {
            let Some((reply, notice)) = it.directory.serve(
                now,
                from,
                &envelope,
                (card, &it.question),
                notices,
                &mut it.random,
            ) else {
                return false;
            };
            self.actions.push_back(Action::Send(reply));
            it.ask_back(from);
            notice
        };
        it.stirred = true;
        if let Some(notice) = notice.filter(|it: &Notice| !self.notices.revokes(&it.device)) {
            self.take_notices([notice]);
        }
        true
    }

    /// Does what is due. True if that may have given a call more to do.
    pub(super) fn pursue_introductions(&mut self, now: Time) -> bool {
        let Some(it) = self.introducing.as_deref_mut() else { return false };
        if it.apart.poll_review(now) {
            self.calls.branches().for_each(|call| it.note_reached(now, &call.membership));
        }
        let channels = self.calls.branches().filter_map(|call| {
            let goes_on = call.is_shown() && call.membership.has_quorum();
            Some((call.membership.channel()?, goes_on.then(|| call.id())))
        });
        let known = it.interest.0.iter().map(|(channel, call)| (channel, *call));
        let ring = self.ringing.ring().filter(|ring| ring.state == RingState::Looking);
        let rung = ring.map(|ring| &ring.name);
        if !channels.clone().eq(known) || rung != it.interest.1.as_ref() {
            it.set_interest(
                now,
                channels.map(|(channel, call)| (channel.clone(), call)).collect(),
                rung.cloned(),
            );
        }
        it.handle_knocks(now);

        let (typed, kept) = (self.neighbours.typed(), self.neighbours.introducers());
        let before = it.clients.len();
        it.clients.retain(|client| match client.is_chosen {
            _ if client.is_revoked(&self.notices) => false,
            true => typed.contains(&client.address) || kept.contains(&client.address),
            false => !client.is_lost(now),
        });
        it.stirred |= it.clients.len() < before;
        for client in it.clients.iter_mut().filter(|client| client.due() <= now) {
            (it.requests, it.stirred) = (it.requests + 1, true);
            let request =
                client.ask(now, it.requests, &it.question, &it.card, &self.notices, &mut it.random);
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

    /// Whether an introducer hears people on the channel of `call` who stay outside it, and out of our reach.
    pub fn is_apart(&self, now: Time, call: CallId) -> bool {
        let is_apart = || {
            let (it, membership) =
                (self.introducing.as_ref()?, &self.calls.branch(call)?.membership);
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

fn call_print(secret: &Secret, call: CallId) -> session::CallPrint {
    session::prefix(secret.derive("muster call print", &call))
}

fn name_tag(card: &Card, handle: &str) -> ListingTag {
    session::prefix(card.secret().derive("muster introduction", &handle))
}
