//! With whom this device exchanges deeds, and how many of them it holds.
//!
//! Most devices hold only what concerns them. Deputies, cards with rights and chosen introducers keep all, and serve
//! whoever shares a call or a session with them. Where that leaves a gap, one device on its edge is a *ferry*: it holds
//! all that is live for as long as the gap is there. See `journal/changes-get-there.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{Time, ms};
use muster_org::{MAX_CHANNELS, Scope};

use super::exchange::{Keeps, Sources, Stance, Terms, start_of};
use crate::{Card, Contact, Peer};

/// How often a device with deeds looks for new partners.
const REVIEW_EVERY: Duration = ms(250);
/// News brings the next review forward, but leaves it this much time for each partner.
const PER_PARTNER: Duration = Duration::from_micros(40);
/// In a call of up to so many card holders, each tells all the others.
const FEW: usize = 8;
/// A gap that lasts so long is no mere session on its way up.
const GAP_LASTS: Duration = ms(1_000);
/// Those with higher ids wait longer, so that one ferry mostly spares the rest. Twice as many set out after each such time.
const DOUBLING: Duration = ms(400);
/// The most channels in a scope, which is to fit a datagram. Calls by ticket may add some to those of the card.
const IN_SCOPE: usize = MAX_CHANNELS + 8;

#[derive(Default)]
pub struct Reviews {
    pub has_news: bool,
    /// When the next is due without news, and with.
    due: [Time; 2],
    gap_since: Option<Time>,
}

impl Reviews {
    pub fn due_at(&self) -> Time {
        self.due[usize::from(self.has_news)]
    }
}

impl Peer {
    /// Makes a partner of whoever has spoken.
    pub(super) fn meet_partner(&mut self, now: Time, from: Contact) {
        if !self.planning.is_in_use() {
            self.review_partners(now);
        }
        if !self.planning.exchange.knows(&from) {
            let terms = self.terms(&from, false);
            self.planning.exchange.set_partner(now, from, terms);
        }
    }

    pub(super) fn review_partners(&mut self, now: Time) {
        let me = self.device();
        let (mut all, mut calls) = (BTreeMap::new(), Vec::new());
        for call in self.calls.branches() {
            let in_touch = BTreeSet::from_iter(call.membership.in_reach(now).map(|(it, _)| it));
            let holders =
                call.card_holders(me).map(|it| (it, call.membership.excludes(&it.device)));
            let holders = Vec::from_iter(holders);
            let ring = holders
                .iter()
                .filter(|(it, is_excluded)| !is_excluded && in_touch.contains(&it.device));
            let mut ring = Vec::from_iter(ring.map(|(it, _)| *it));
            ring.sort_by_key(|it| (it.device < me, it.device));
            calls.push(ring);
            // The excluded are told, since that is how they learn of it.
            all.extend(holders);
        }
        let stance = self.stance(now, &calls);
        for ring in calls {
            // Those 1, 2, 4... places on, of all who are in touch, reach everybody in a few steps.
            let tells_all = stance.keeps > Keeps::Own || ring.len() < FEW;
            let ring = ring.into_iter().zip(1usize..);
            all.extend(ring.map(|(it, place)| (it, tells_all || place.is_power_of_two())));
        }
        let sessions = self.introducing.iter().flat_map(|it| it.contacts(now, &self.notices));
        all.extend(sessions.map(|it| (it, true)));
        let all =
            BTreeMap::from_iter(all.into_iter().map(|(it, stirs)| (it, self.terms(&it, stirs))));
        let pause = PER_PARTNER * all.len() as u32;
        let planning = &mut self.planning;
        planning.reviews.due = [now + pause.max(REVIEW_EVERY), now + pause];
        if std::mem::take(&mut planning.reviews.has_news) {
            planning.exchange.hurry(now);
        }
        planning.exchange.set_stance(now, stance);
        planning.exchange.set_partners(now, all);
    }

    /// `calls` has the card holders in touch, for each call.
    fn stance(&mut self, now: Time, calls: &[Vec<Contact>]) -> Stance {
        let (me, planning) = (self.device(), &self.planning);
        let introducers = self.introducing.iter().flat_map(|it| it.answering());
        let keepers = introducers
            .filter(|it| planning.exchange.keeps_of(it) == Keeps::All)
            .map(|it| it.device);
        let keepers = BTreeSet::from_iter(keepers.chain(planning.keeps_all.then_some(me)));
        let sources = Sources::from_iter(keepers.iter().map(start_of).take(FEW));
        // Whoever counts the teams must know of every move.
        let is_in_charge = |card: &Card| card.is_deputy() || card.has_teams();
        let keeps_all = planning.keeps_all || self.card().is_some_and(is_in_charge);
        let edges = calls.iter().filter(|it| !keeps_all && self.is_on_an_edge(&sources, it, calls));
        let rank = edges.map(|call| call.iter().filter(|it| it.device < me).count()).min();
        let since = &mut self.planning.reviews.gap_since;
        *since = rank.map(|_| since.unwrap_or(now));
        let keeps = match since.zip(rank) {
            _ if keeps_all => Keeps::All,
            Some((since, rank)) if now - since >= GAP_LASTS + DOUBLING * (rank + 1).ilog2() => {
                Keeps::Live
            }
            _ => Keeps::Own,
        };
        let in_calls = self.calls.branches().filter_map(|it| it.membership.channel());
        let channels = self.card().into_iter().flat_map(Card::channels).chain(in_calls);
        let channels = BTreeSet::from_iter(channels).into_iter().take(IN_SCOPE).cloned();
        Stance { own: Scope::Of(me, channels.collect()), keeps, sources }
    }

    /// Whether somebody in `call` shares none of our `sources`, and we have a way out of it that no member is known to
    /// serve: a source, or another of the `calls`. Nobody is left to do that unless they say that they do, since they
    /// may not see the gap. Of two ferries the one with the higher id gives up.
    fn is_on_an_edge(&self, sources: &Sources, call: &[Contact], calls: &[Vec<Contact>]) -> bool {
        let (me, exchange) = (self.device(), &self.planning.exchange);
        let is_apart = |member: &&Contact| match exchange.sources_of(member) {
            Some(theirs) => theirs.iter().all(|it| !sources.contains(it)),
            None => sources.is_empty(),
        };
        let apart = Vec::from_iter(call.iter().filter(is_apart));
        let serves = |it: &&Contact| match exchange.keeps_of(it) {
            Keeps::Live => it.device < me || exchange.keeps() == Keeps::Own,
            keeps => keeps == Keeps::All,
        };
        let servers = Vec::from_iter(call.iter().filter(serves));
        let by_source = |source| {
            let has_it =
                |it: &&Contact| exchange.sources_of(it).is_some_and(|it| it.contains(source));
            apart.iter().any(|it| start_of(&it.device) != *source) && !servers.iter().any(has_it)
        };
        let here = BTreeSet::from_iter(call.iter().map(|it| it.device));
        let by_call = |other: &Vec<Contact>| {
            let there = BTreeSet::from_iter(other.iter().map(|it| it.device));
            !there.is_subset(&here) && servers.iter().all(|it| !there.contains(&it.device))
        };
        !apart.is_empty() && (sources.iter().any(by_source) || calls.iter().any(by_call))
    }

    fn terms(&self, partner: &Contact, is_stirred: bool) -> Terms {
        let is_relied_on = self.introducing.as_ref().is_some_and(|it| it.relies_on(partner));
        Terms { is_out: self.disowns(partner), is_stirred, is_relied_on }
    }
}
