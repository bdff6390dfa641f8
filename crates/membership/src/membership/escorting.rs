//! On thin uplinks the members bring a joiner in, because the leader has no room to.
//!
//! A joiner fetches one view and then waits, so a crowd at the door costs little. When its seat is
//! proposed, the leader names an escort, who sends it the views that lead there. And every member
//! sends it one shard of its Welcome and the key tree.

use muster_consensus::Step;
use muster_keys::Holder;
use muster_link::{Incarnation, Time, wire};

use super::Membership;
use crate::message::{Fetch, Message};
use crate::presence::Escort;
use crate::tuning::{AWAIT_ESCORT, ESCORT_FOR, GUEST_LIFE, MIN_WELCOMERS, THIN_FOLLOWERS};
use crate::{Seat, View, ViewNumber};

/// Whether `view` has so many entrants that each escort had better send its own all the keys. A
/// crowd has waited for several views, and so does not know most of those who would send shards.
fn is_crowded(view: &View) -> bool {
    view.seats.iter().filter(|seat| seat.since == view.number).count() > THIN_FOLLOWERS
}

impl Membership {
    /// After a fetch that brought no seat: waits to be told whom to fetch from next.
    pub(super) fn await_escort(&mut self, now: Time) {
        self.catch_up.rests_until = now;
        let Some(view) = self.view().cloned() else { return };
        if view.seat_of(self.me).is_some() || self.links.uplink().is_none() || !self.intent.is_in()
        {
            return;
        }
        // One who is still listed has a vote, and must keep up.
        if view.seat(&self.me.0).is_none() {
            self.catch_up.rests_until = now + AWAIT_ESCORT;
        }
        self.await_welcome(now);
    }

    /// Whether a member takes us for one, which shows that a view that we lack has seated us.
    pub(super) fn seems_seated(&self, now: Time) -> bool {
        let mut seats = self.view().into_iter().flat_map(|view| &view.seats);
        seats.any(|seat| self.links.is_counted_by(now, &seat.incarnation))
    }

    /// Opens the links by which the shards of our keys will come.
    fn await_welcome(&mut self, now: Time) {
        self.links.expect_contributions(now);
        let Some(view) = self.view().cloned() else { return };
        for seat in view.seats.iter().filter(|seat| seat.device != self.me.0) {
            if self.presence.contact(&seat.incarnation).is_none() {
                self.presence.meet(now, &mut self.links, (seat.device, seat.incarnation), None);
            }
        }
    }

    /// Tells each entrant of `next` who escorts it. False if the leader must see to them itself.
    pub(super) fn assign_escorts(&mut self, now: Time, next: &View, step: &Step) -> bool {
        let is_idle = |seat: &&Seat| self.links.is_idle(now, &seat.incarnation);
        let idle = self.welcomers(next).into_iter().filter(is_idle);
        let mut escorts: Vec<_> = idle.map(|seat| (seat.device, seat.incarnation)).collect();
        self.random.shuffle(&mut escorts);
        for (request, &escort) in step.requests().zip(escorts.iter().cycle()) {
            self.send(now, request.claim.incarnation, Message::Escort(escort));
        }
        !escorts.is_empty()
    }

    /// Fetches from `escort`, which opens its end of the link when the proposal reaches it.
    pub(super) fn handle_escort(&mut self, now: Time, sender: Holder, escort: Holder) {
        let seats = |holder| self.view().is_some_and(|view| view.seat_of(holder).is_some());
        if seats(self.me) {
            return;
        }
        // Who an incarnation is, we take only from a view, or from one whom it or the ticket names.
        let introduces = seats(sender) || self.anchor().is_some_and(|it| it.is_from(&sender.1));
        let known = seats(escort) || (self.record.is_none() && introduces);
        self.await_welcome(now);
        if known && self.presence.meet(now, &mut self.links, escort, None) {
            self.send(now, escort.1, Message::Fetch(self.next_fetch(&escort.1)));
            self.catch_up.rests_until = now + 3 * self.presence.round_trip();
        } else {
            self.catch_up.rests_until = now;
        }
    }

    /// Lets the entrants of a proposed view fetch, and sends them our share of their keys.
    pub(super) fn welcome(&mut self, now: Time, next: &View, step: &Step) {
        let welcomers = self.welcomers(next);
        let Some(rank) = welcomers.iter().position(|seat| seat.incarnation == self.me.1) else {
            return;
        };
        let entrants: Vec<_> = step.requests().map(|request| request.claim.incarnation).collect();
        for entrant in &entrants {
            if let Some(contact) = self.presence.contact_mut(entrant) {
                contact.admitted_until = now + GUEST_LIFE;
            }
        }
        if let Some(shelved) = self.key.shelved(&step.keying).filter(|it| it.tree.is_some())
            && !is_crowded(next)
        {
            let keys = Message::Keys(next.number, shelved.keying.clone(), shelved.tree.clone());
            self.links.contribute(now, &entrants, &wire::encode(&keys), (rank, welcomers.len()));
        }
    }

    /// The members who between them send the entrants of `next` its keys. None, if the leader does.
    fn welcomers<'a>(&self, next: &'a View) -> Vec<&'a Seat> {
        let old = |seat: &&Seat| seat.since < next.number && seat.device != next.leader;
        let old: Vec<_> = next.seats.iter().map(|seat| &**seat).filter(old).collect();
        if self.presence.is_thin() && old.len() >= MIN_WELCOMERS { old } else { Vec::new() }
    }

    /// Whether the latest proposal seats `peer`.
    pub(super) fn is_proposed(&self, peer: Holder) -> bool {
        self.round.proposals.first().is_some_and(|(next, _)| next.seat_of(peer).is_some())
    }

    /// Notes that `peer`, which waits for a seat, has been sent view `view`.
    pub(super) fn escort(&mut self, now: Time, peer: Incarnation, view: ViewNumber) {
        let thin = self.presence.is_thin() && self.view().is_some_and(|v| v.leader != self.me.0);
        if let Some(contact) = self.presence.contact_mut(&peer).filter(|_| thin) {
            contact.escort = Some(Escort { view, until: now + ESCORT_FOR });
        }
    }

    /// Sends `view` to those whom we escort and it seats. Unless they are many, their keys come
    /// from everybody.
    pub(super) fn update_escorted(&mut self, now: Time, view: &View) {
        for seat in view.seats.iter().filter(|seat| seat.since == view.number) {
            let contact = self.presence.contact_mut(&seat.incarnation);
            let escort = contact.and_then(|contact| contact.escort.take());
            if let Some(escort) = escort.filter(|escort| now < escort.until) {
                let entrant = (seat.device, seat.incarnation);
                let keyed = if is_crowded(view) { ViewNumber::default() } else { view.number };
                let fetch = Fetch { have: escort.view, mark: None, whole: false, keyed };
                self.handle_fetch(now, view, entrant, fetch);
            }
        }
    }
}
