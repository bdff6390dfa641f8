//! Catching up along the chain of certificates: whom to ask, and when.
//!
//! The laggard asks, one source at a time, so nobody gets the same views from 59 members at once.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use muster_keys::Holder;
use muster_link::{DeviceId, Incarnation, Time, wire};

use super::Membership;
use super::alarm::mark;
use crate::ViewNumber;
use crate::limits::MAX_EARLY;
use crate::message::{Fetch, Flag, Message};
use crate::presence::Contact;
use crate::tuning::{
    BUSY_TICK, CONGESTED, DROP_AFTER, KEYING_LIFE, REPEAT_EVERY, UNPROVEN_AFTER, request_every,
};

/// A newcomer whose ticket is more than this many views old had better hear from its issuer.
const FRESH_TICKET: u32 = 4;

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
    /// Since when the only chains on offer have been ones that we cannot verify.
    unproven_since: Option<Time>,
    /// Who has offered no better, and until when it is not asked again.
    unhelpful: BTreeMap<Incarnation, Time>,
    /// Where we were last told to ask.
    pub referred_to: Option<SocketAddr>,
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
        self.forget_unproven();
        (self.behind_since, self.tries) = (None, 0);
        let (ready, early) = self.early.drain(..).partition(|early| early.needs <= number);
        self.early = early;
        VecDeque::into_iter(ready).map(|early| (early.from, early.message)).collect()
    }

    /// There is a new reason to hope for a chain, or to doubt that we need one.
    pub fn forget_unproven(&mut self) {
        self.unproven_since = None;
        self.unhelpful.clear();
    }

    /// Whether `peer` has had no chain for us, and is left alone for now.
    pub fn is_unhelpful(&self, now: Time, peer: &Incarnation) -> bool {
        self.unhelpful.get(peer).is_some_and(|until| now < *until)
    }

    pub fn has_asked(&self, peer: &Incarnation) -> bool {
        self.source == Some(*peer)
    }

    /// Lets the next fetch go without waiting for more of the last one's answer.
    pub fn hurry(&mut self) {
        self.fetched_at = None;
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
            .filter(|(_, contact)| contact.view > have || (lacks_key && contact.view == have))
            .filter(|(peer, _)| !self.catch_up.is_unhelpful(now, peer));
        // Only the issuer's word spares a newcomer the views since its ticket.
        let ticket = self.anchor().filter(|_| self.view().is_none());
        let is_far = |peer: &Incarnation, view: ViewNumber| {
            let stale = |issued: ViewNumber| view.0.saturating_sub(issued.0) > FRESH_TICKET;
            ticket.is_some_and(|ticket| !ticket.is_from(peer) && stale(ticket.issued))
        };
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
                let rank = ((deaf, is_far(peer, contact.view), doubtful(contact)), spared, unheard);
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
        let far = is_far(&sources[0].1, sources[0].2);
        let own_since = since(&self.me.0).unwrap_or_default();
        let CatchUp { behind_since, fetched_at, tries, referred, asked, .. } = &mut self.catch_up;
        // The very next view is usually on its way already.
        let expected = self.presence.is_quorate() && newest <= have.next();
        let grace = match (expected, spared, sources[0].0) {
            (false, ..) if far && !*referred => trip + 2 * BUSY_TICK,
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
            .max(fetched_at.map_or(now, |at| at + wait(*tries)));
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
        self.send(now, source, Message::Fetch(self.next_fetch(&source)));
    }

    /// What to ask `source` for. We skip to what a ticket vouches for, if that is ahead of us.
    pub(super) fn next_fetch(&self, source: &Incarnation) -> Fetch {
        let (have, keyed) = (self.number(), self.key.keyed());
        // Proof from our own view costs only what has changed, so it is tried first.
        let stuck = self.view().is_none() || self.catch_up.unproven_since.is_some();
        match self.anchor().filter(|_| stuck) {
            Some(it) if it.is_from(source) => {
                Fetch { have: ViewNumber(0), mark: None, whole: true, keyed }
            }
            Some(it) if it.named() > have => {
                Fetch { have: it.named(), mark: None, whole: true, keyed }
            }
            _ => {
                Fetch { have, mark: self.view().map(|view| mark(view.hash())), whole: false, keyed }
            }
        }
    }

    /// Notes an answer that we could not verify. The next source is asked without backing off.
    pub(super) fn handle_unproven(&mut self, now: Time, source: Incarnation) {
        let mut rest = (now - *self.catch_up.unproven_since.get_or_insert(now)) / 2;
        if self.is_unproven(now) {
            // They may have seated us, and must find us silent for long enough to undo that.
            rest = rest.clamp(3 * DROP_AFTER, 10 * DROP_AFTER);
            self.links.close(&source);
        }
        let CatchUp { unhelpful, asked, tries, .. } = &mut self.catch_up;
        unhelpful.retain(|_, until| now < *until);
        unhelpful.insert(source, now + rest);
        if asked.last() == Some(&source) {
            *tries = (*tries).min(2 - *tries % 2);
        }
    }

    /// Whether the call is said to have gone on, and for some time nobody has been able to prove it.
    pub(super) fn is_unproven(&self, now: Time) -> bool {
        let patience = UNPROVEN_AFTER + 8 * self.presence.round_trip();
        self.catch_up.unproven_since.is_some_and(|since| now - since > patience)
            && !self.presence.has_quorum(|seat| seat.status.view <= self.number())
    }

    /// Gets in touch with the member at `address` unless we are, and soon asks somebody again.
    pub(super) fn handle_referral(&mut self, now: Time, from: Incarnation, address: SocketAddr) {
        if self.catch_up.source.take_if(|source| *source == from).is_none() {
            return;
        }
        if let Some(application) = self.seeker.application() {
            self.links.knock(now, self.call, address, &wire::encode(&Some(application)));
        }
        self.catch_up.referred_to = Some(address);
        let CatchUp { tries, referred, fetched_at, behind_since, .. } = &mut self.catch_up;
        (*tries, *referred, *fetched_at, *behind_since) = (0, true, None, Some(now));
        if let Some(contact) = self.presence.contact_mut(&from) {
            contact.busy_until = now + 5 * CONGESTED;
        }
    }
}
