//! Catching up along the chain of certificates, and serving those who do.
//!
//! The laggard asks, one source at a time, so nobody gets the same views from 59 members at once.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use muster_keys::Holder;
use muster_link::{DeviceId, Incarnation, Time, wire};

use super::Membership;
use crate::history::{Certified, Chain, is_endorsed};
use crate::limits::{MAX_COMMITS_BEHIND, MAX_EARLY};
use crate::message::{Addresses, Flag, Message};
use crate::presence::Contact;
use crate::tuning::{BUSY_TICK, CONGESTED, KEYING_LIFE, REPEAT_EVERY, TRUST_AFTER, request_every};
use crate::{Trace, View, ViewNumber};

/// Somebody is likely to have the commits of the last this many views.
const RECENT_VIEWS: u32 = 6;

#[derive(Default)]
pub(super) struct CatchUp {
    /// Messages that need a view that we lack.
    early: VecDeque<Early>,
    behind_since: Option<Time>,
    fetched_at: Option<Time>,
    /// Whom we last asked, until it refers us to another.
    source: Option<Incarnation>,
    referred: bool,
    /// Whom we have asked in this turn round all the sources.
    asked: Vec<Incarnation>,
    /// We fetch nothing until then, unless an escort or a seat comes.
    pub rests_until: Time,
    /// How often we have asked since we last got further.
    pub tries: u32,
    /// How many of those tries brought a chain that we could not verify.
    answered: u32,
    /// Since when the only chains on offer have been ones that we cannot verify.
    unverified_since: Option<Time>,
}

struct Early {
    needs: ViewNumber,
    came_at: Time,
    from: Incarnation,
    message: Message,
}

impl CatchUp {
    /// Gives back the messages that waited for view `number` or an earlier one.
    pub fn handle_view(&mut self, number: ViewNumber) -> Vec<(Incarnation, Message)> {
        self.unverified_since = None;
        (self.behind_since, self.tries, self.answered) = (None, 0, 0);
        let (ready, early) = self.early.drain(..).partition(|early| early.needs <= number);
        self.early = early;
        VecDeque::into_iter(ready).map(|early| (early.from, early.message)).collect()
    }
}

impl Membership {
    /// Notes a sign that `peer` has view `number`.
    pub fn handle_sign(&mut self, peer: Incarnation, number: ViewNumber) {
        if let Some(contact) = self.presence.contact_mut(&peer) {
            contact.view = contact.view.max(number);
            self.stirred = true;
        }
    }

    /// Keeps a message until we have view `needs`.
    pub(super) fn park(&mut self, now: Time, sender: Holder, needs: ViewNumber, message: Message) {
        self.handle_sign(sender.1, needs);
        if self.may_know_better(&sender.0) {
            self.catch_up.early.retain(|early| now - early.came_at < KEYING_LIFE);
            self.catch_up.early.truncate(MAX_EARLY - 1);
            self.catch_up.early.push_back(Early { needs, came_at: now, from: sender.1, message });
        }
    }

    /// Whether to keep what `device` sends of views that we cannot check yet. A peer that is doing
    /// well has no need of a guest's word.
    pub(super) fn may_know_better(&self, device: &DeviceId) -> bool {
        self.view().is_none_or(|view| {
            view.seat(device).is_some()
                || !(self.presence.is_quorate() || view.barred.contains(device))
        })
    }

    /// Asks for the views and keyings that we know we lack.
    pub(super) fn fetch(&mut self, now: Time) {
        if now < self.catch_up.rests_until
            && self.catch_up.early.is_empty()
            && !self.seems_seated(now)
        {
            return self.wake_by(now + BUSY_TICK);
        }
        let (have, trip) = (self.number(), self.presence.round_trip());
        // A newcomer has no view to tell it whose uplink is thin, but has been told of the cap.
        let trip = trip.max(request_every(self.links.uplink()).saturating_sub(REPEAT_EVERY) / 2);
        // One who has given up on the key goes on asking until its new seat comes, which takes a quorum.
        let lacks_key =
            self.key.wanted_since.is_some() && !(self.key.lost && self.presence.is_quorate());
        let useful = (self.presence.contacts())
            .filter(|(_, contact)| contact.view > have || (lacks_key && contact.view == have));
        // A leader on a thin uplink has its hands full, and is asked last.
        let spared = self.view().map(|view| view.leader).filter(|_| self.presence.is_thin());
        // Only those who were there before the next keying that we need are sure to have it.
        let since = |device: &DeviceId| Some(self.view()?.seat(device)?.since);
        let needed = since(&self.me.0).map(|since| since.max(self.key.keyed().next()));
        let doubtful = |contact: &Contact| {
            needed.is_some_and(|needed| since(&contact.device).is_none_or(|since| since >= needed))
                || contact.status.is(Flag::Keyless)
        };
        let mut sources: Vec<_> = useful
            .filter_map(|(peer, contact)| {
                let health = self.links.health(peer)?;
                let age =
                    |at: Option<Time>| now - at.unwrap_or(health.opened_at).max(contact.met_at);
                let spared = Some(contact.device) == spared
                    || now < contact.busy_until
                    || self.links.is_busy(now, peer);
                let unheard = age(health.in_touch_at);
                let deaf = unheard >= self.presence.patience();
                let rank = ((deaf, doubtful(contact)), spared, unheard);
                (age(health.heard_at) < self.presence.patience()).then_some((
                    rank,
                    *peer,
                    contact.view,
                ))
            })
            .collect();
        let Some(newest) = sources.iter().map(|(.., view)| *view).max() else {
            (self.catch_up.behind_since, self.catch_up.tries) = (None, 0);
            return;
        };
        sources.sort_unstable();
        // Strangers who claim news can come without end, so every other retry is for a member.
        let is_listed = |peer: &Incarnation| {
            self.presence.contact(peer).is_some_and(|contact| since(&contact.device).is_some())
        };
        let tries = self.catch_up.tries;
        if tries > 0 && tries.is_multiple_of(2) && sources.iter().any(|it| is_listed(&it.1)) {
            sources.retain(|it| is_listed(&it.1));
        }
        let own_since = since(&self.me.0).unwrap_or_default();
        let CatchUp { behind_since, fetched_at, tries, answered, referred, asked, .. } =
            &mut self.catch_up;
        // The very next view is usually on its way already.
        let expected = self.presence.is_quorate() && newest <= have.next();
        let grace = match (expected, spared, sources[0].0) {
            (false, _, (_, true, _)) if *referred => trip,
            (false, ..) => Duration::ZERO,
            (true, Some(_), (_, false, _)) if self.key.keyed() < own_since => Duration::ZERO,
            (true, None, _) => trip / 2 + BUSY_TICK,
            (true, Some(_), (_, only_leader, _)) => trip * (1 + u32::from(only_leader)),
        };
        // Keyings are large, so on a thin uplink the first answer is given longer.
        let first = if lacks_key && spared.is_some() { 3 } else { 2 };
        let wait = |tries: u32| (BUSY_TICK + trip) * (first + tries.min(10)) / 2;
        let due = (*behind_since.get_or_insert(now) + grace)
            .max(fetched_at.map_or(now, |at| at + wait(tries.saturating_sub(*answered))));
        if now < due {
            return self.wake_by(due);
        }
        let untried =
            sources.iter().find(|(_, peer, _)| (*tries > 0 || lacks_key) && !asked.contains(peer));
        let (_, source, _) = *untried.unwrap_or_else(|| {
            asked.clear();
            &sources[0]
        });
        asked.push(source);
        (*fetched_at, *tries) = (Some(now), *tries + 1);
        (self.catch_up.source, self.catch_up.referred) = (Some(source), false);
        self.wake_by(now + BUSY_TICK);
        self.send(now, source, Message::Fetch { have, keyed: self.key.keyed() });
    }

    pub(super) fn handle_fetch(
        &mut self,
        now: Time,
        view: &View,
        asker: Holder,
        have: ViewNumber,
        keyed: ViewNumber,
    ) {
        let Some(history) = &self.history else { return };
        // On a thin uplink, those with a seat go first.
        let congestion = self.links.congestion();
        let admitted =
            self.presence.contact(&asker.1).is_some_and(|contact| now < contact.admitted_until);
        let until = match admitted && !view.barred.contains(&asker.0) {
            true => Some(view.number),
            false => history.departure(&asker.0),
        };
        let seated = view.seat(&asker.0).is_some();
        if congestion
            > if seated || have == ViewNumber::default() { CONGESTED } else { CONGESTED / 4 }
        {
            return self.refer(now, view, asker.1, until == Some(view.number));
        }
        let (needed, keys) = self.keys_for(view, asker, keyed);
        let waits = admitted && until == Some(view.number) && view.seat_of(asker).is_none();
        let chain = match until {
            // The least that lets a newcomer wait.
            _ if waits && have == ViewNumber::default() && self.links.uplink().is_some() => {
                Some(Chain {
                    after: view.number,
                    base: Some(history.view().clone()),
                    steps: Vec::new(),
                })
            }
            until => until.and_then(|until| history.plan(have, needed, until)),
        };
        if let Some(chain) = chain {
            let hints = if chain.last() == view.number { self.all_hints(view) } else { Vec::new() };
            self.send(now, asker.1, Message::Chain(chain, hints));
        }
        keys.into_iter().for_each(|keys| self.send(now, asker.1, keys));
        if waits && (have > ViewNumber::default() || self.is_proposed(asker)) {
            self.escort(now, asker.1, view.number);
        }
    }

    /// Tells `asker` of another member at random, if it `may_see` the list.
    fn refer(&mut self, now: Time, view: &View, asker: Incarnation, may_see: bool) {
        let able = self.presence.seats().iter().filter(|seat| {
            seat.in_touch && seat.device != view.leader && !seat.status.is(Flag::Keyless)
        });
        let able = able.filter(|seat| !self.links.is_busy(now, &seat.voice));
        let addresses: Vec<_> = able.filter_map(|seat| self.address_of(&seat.voice)).collect();
        if may_see && !addresses.is_empty() {
            let address = addresses[self.random.below(addresses.len())];
            self.send(now, asker, Message::TryAt(address));
        }
    }

    /// Gets in touch with the member at `address` unless we are, and soon asks somebody again.
    pub(super) fn handle_referral(&mut self, now: Time, from: Incarnation, address: SocketAddr) {
        if self.catch_up.source.take_if(|source| *source == from).is_none() {
            return;
        }
        if let Some(application) = self.seeker.application() {
            self.links.knock(now, self.call, address, &wire::encode(&Some(application)));
        }
        let CatchUp { tries, referred, fetched_at, behind_since, .. } = &mut self.catch_up;
        (*tries, *referred, *fetched_at, *behind_since) = (0, true, None, Some(now));
        if let Some(contact) = self.presence.contact_mut(&from) {
            contact.busy_until = now + 5 * CONGESTED;
        }
    }

    /// The keyings that take `asker` from the key of view `keyed` toward that of `view`, and the
    /// first view that it needs for them. One that is too far behind gets none, and may as well jump.
    fn keys_for(
        &self,
        view: &View,
        asker: Holder,
        keyed: ViewNumber,
    ) -> (Option<ViewNumber>, Vec<Message>) {
        let (Some(history), Some(seat)) = (&self.history, view.seat_of(asker)) else {
            return (None, Vec::new());
        };
        let first = keyed.next().max(seat.since);
        if view.number.0.saturating_sub(first.0) >= MAX_COMMITS_BEHIND {
            return (None, Vec::new());
        }
        let keys = (first.0..=view.number.0).map(ViewNumber).map_while(|number| {
            let shelved = self.key.shelved(&history.get(number)?.1.keying)?;
            let tree = shelved.tree.clone().filter(|_| number == seat.since);
            Some(Message::Keys(number, shelved.keying.clone(), tree))
        });
        let keys: Vec<_> = keys.collect();
        // A Welcome may still come from the proposer, and a recent commit from another member.
        let recent = view.number.0.saturating_sub(first.0) < RECENT_VIEWS;
        ((!keys.is_empty() || first == seat.since || recent).then_some(first), keys)
    }

    pub(super) fn handle_chain(
        &mut self,
        now: Time,
        sender: Holder,
        chain: Chain,
        hints: Addresses,
    ) {
        let (have, last) = (self.number(), chain.last());
        self.handle_sign(sender.1, last);
        let known = self.view().filter(|_| have >= chain.after).cloned();
        let Some(start) = known.clone().or(chain.base.clone()) else {
            return self.park(now, sender, chain.after, Message::Chain(chain, hints));
        };
        if known.is_none()
            && !(start.is_sound() && start.call() == self.call && start.number == chain.after)
        {
            return;
        }
        let mut views: Vec<(Arc<View>, Arc<Certified>)> = Vec::new();
        let mut endorsers = BTreeSet::new();
        for certified in chain.steps.into_iter().skip((start.number.0 - chain.after.0) as usize) {
            let view = views.last().map_or(&start, |(view, _)| view);
            let next = certified
                .step
                .apply(view)
                .filter(|next| self.believes(&certified.certificate, view, next));
            let Some(next) = next else { break };
            endorsers.extend(certified.certificate.voters(view));
            views.push((Arc::new(next), certified));
        }
        if known.is_none() {
            if !self.may_jump(now, sender, &start, &endorsers) {
                return;
            }
            self.rebase(now, start);
        } else if views.len() > 1 {
            self.trace(Trace::Rare("catch-up"));
        }
        for (next, certified) in views {
            if !self.ended {
                self.install(now, next, certified);
            }
        }
        if self.number() > have {
            // Nothing more is on its way, unless this answers our fetch and keyings follow.
            let seated = self.view().is_some_and(|view| view.seat_of(self.me).is_some());
            if self.presence.is_thin() && !(seated && self.catch_up.source == Some(sender.1)) {
                self.catch_up.fetched_at = None;
            }
            self.await_escort(now);
            self.settle(now, &if self.number() == last { hints } else { Vec::new() });
        } else if let Some(view) = self
            .view()
            .filter(|view| view.number == last && view.seat(&sender.0).is_some())
            .cloned()
        {
            self.note_addresses(&view, &hints);
        }
    }

    /// Whether to believe in `base`, which does not follow from our own view step by step.
    ///
    /// A majority of our own view that voted on top of it is proof. A newcomer has no view, and
    /// trusts the members that its ticket names. Someone too far behind for either must trust a
    /// member of its own view, but only as a last resort: that member may since have been expelled.
    fn may_jump(
        &mut self,
        now: Time,
        sender: Holder,
        base: &View,
        endorsers: &BTreeSet<DeviceId>,
    ) -> bool {
        // A peer with no view has links only to those whom a ticket named, if not its latest one.
        let named = self.view().is_none() || self.seeker.ticket_names(&sender.0);
        let Some(view) = self.view().filter(|_| !(named && self.record.is_none())).cloned() else {
            return named;
        };
        if base.charter != view.charter || !base.barred.starts_with(&view.barred) {
            return false;
        }
        if is_endorsed(&view, endorsers) {
            self.trace(Trace::Rare("jump"));
            return true;
        }
        let contradicted = self.presence.has_quorum(|seat| seat.status.view <= view.number);
        if contradicted || !(named || view.seat(&sender.0).is_some()) {
            return false;
        }
        // An answer is no vain try, so the next source is asked without backing off.
        self.catch_up.answered += 1;
        let waited = now - *self.catch_up.unverified_since.get_or_insert(now);
        let trusts = waited >= TRUST_AFTER + 2 * self.presence.round_trip();
        if trusts {
            self.trace(Trace::Rare("view taken on trust"));
        }
        trusts
    }
}
