//! Bringing an entrant in, so that all it needs is in hand when its certificate comes.
//!
//! The member from which it has fetched is its *guide*. When a proposal seats it, the guide sends it
//! the views since, that step, its Welcome and the key tree, while the members vote. So an entrant
//! downloads everything once, and costs the leader one small packet.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{Digest, Time, wire};
use muster_consensus::Step;
use muster_keys::Holder;
use muster_net::{Delivery, Net};

use super::Membership;
use crate::limits::MAX_GUESTS;
use crate::message::{Addresses, Fetch, Message, Paxos};
use crate::tuning::GUEST_LIFE;
use crate::{View, ViewNumber};

/// After so many, an entrant leaves it to its knocks to find out what became of its seat.
const MAX_REMINDERS: usize = 3;

/// Those who have fetched from us, and wait for a seat.
#[derive(Default)]
pub(super) struct Wards(BTreeMap<Holder, Ward>);

#[derive(Default)]
struct Ward {
    /// The newest view that we have sent it.
    view: ViewNumber,
    /// The hash of the proposed view whose keys we have sent it.
    welcomed: Option<Digest>,
    until: Time,
}

impl Membership {
    /// Becomes the guide of `entrant`, to which `view` is on its way. Gives the step and the keys of
    /// a proposal that seats it, unless it has had them.
    pub(super) fn guide(
        &mut self,
        now: Time,
        net: &dyn Net,
        view: &View,
        entrant: Holder,
    ) -> Option<(Message, Message)> {
        let wards = &mut self.catch_up.wards.0;
        wards.retain(|_, ward| now < ward.until);
        if wards.len() >= MAX_GUESTS && !wards.contains_key(&entrant) {
            return None;
        }
        let ward = wards.entry(entrant).or_default();
        (ward.view, ward.until) = (view.number, now + GUEST_LIFE);
        let (next, step) = self.round.proposals.first().filter(|(next, _)| {
            next.seat_of(entrant).is_some() && Some(next.hash()) != ward.welcomed
        })?;
        let keys = Message::Welcome(next.number, self.key.welcome(next, step)?);
        ward.welcomed = Some(next.hash());
        let addresses = self.hints(net, next, |seat| seat.since == next.number);
        Some((Message::Seating(view.number, step.clone(), addresses), keys))
    }

    /// Lets the entrants of a proposed view fetch, and serves those whom we guide.
    pub(super) fn welcome(&mut self, now: Time, net: &mut dyn Net, next: &View, step: &Step) {
        let Some(view) = self.view().cloned() else { return };
        for claim in step.requests().map(|request| &request.claim) {
            if let Some(contact) = self.presence.contact_mut(&claim.incarnation) {
                contact.admitted_until = now + GUEST_LIFE;
            }
            let entrant = (claim.device, claim.incarnation);
            // One who has a seat and lacks only the key has no guide.
            let leads = next.leader == self.me.0 && net.pressure(now).cap.is_none();
            if leads
                && entrant != self.me
                && view.seat_of(entrant).is_some()
                && let Some(welcome) = self.key.welcome(next, step)
            {
                self.send(now, net, entrant.1, Message::Welcome(next.number, welcome));
            }
            let ward = self.catch_up.wards.0.get(&entrant);
            if let Some(ward) = ward.filter(|ward| ward.welcomed != Some(next.hash())) {
                self.serve(now, net, &view, entrant, Fetch::after(ward.view));
            }
        }
    }

    /// Tells those whom we guide that `view` seats them. The leader's word may have been lost.
    pub(super) fn update_wards(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let wards = self.catch_up.wards.0.extract_if(.., |ward, _| view.seat_of(*ward).is_some());
        for (entrant, ward) in wards.collect::<Vec<_>>() {
            let steps = self.history.as_ref().and_then(|all| all.between(ward.view, view.number));
            match steps.as_ref().map(|chain| chain.steps.as_slice()) {
                Some([certified]) if ward.welcomed == Some(view.hash()) => {
                    let paxos = Paxos::Certified(view.hash(), certified.certificate.clone());
                    self.send(now, net, entrant.1, Message::Paxos(ward.view, paxos));
                }
                _ => {
                    // The tree of a view that we were not shown in advance is made with its key.
                    self.follow_keys(now, net);
                    self.serve(now, net, view, entrant, Fetch::after(ward.view));
                }
            }
        }
    }

    /// One who is told of its own drop as it happens has nothing to fetch, and so would have no guide.
    pub(super) fn seek_guide(&mut self, now: Time, net: &mut dyn Net, before: &View) {
        let dropped = |view: &&Arc<View>| view.dropped(&self.me.0) && self.intent.is_in();
        let view = self.view().filter(dropped).filter(|_| before.seat_of(self.me).is_some());
        if let Some(leader) = view.and_then(|view| view.seat(&view.leader)).map(|it| it.incarnation)
        {
            self.send(now, net, leader, Message::Fetch(self.next_fetch(&leader)));
        }
    }

    /// Keeps a step that would seat us, for its certificate. Nothing else is done on its word.
    pub(super) fn handle_seating(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        guide: Holder,
        number: ViewNumber,
        step: Arc<Step>,
        addresses: Addresses,
    ) {
        let Some(view) = self.view().cloned().filter(|view| view.number >= number) else {
            return self.park(now, guide, number, Message::Seating(number, step, addresses));
        };
        let waits = view.number == number && view.seat_of(self.me).is_none();
        let next = (waits && self.may_know_better(&guide.0)).then(|| step.apply(&view)).flatten();
        if let Some(next) = next.filter(|next| next.seat_of(self.me).is_some()) {
            self.note_addresses(&next, &addresses);
            self.note_proposal(&Arc::new(next), &step);
            self.try_certificate(now, net, &view);
        }
    }

    /// Asks the other members whom we have met for the certificate of a step that would seat us, if
    /// it is late. Our guide may have been the leader, and have died.
    pub(super) fn await_certificate(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        if self.round.proposals.is_empty() || view.seat(&self.me.0).is_some() {
            return;
        }
        let (first, tries) = (2 * self.fetch_trip(now, net), self.round.complaint.tries() as usize);
        if tries > MAX_REMINDERS {
            return;
        }
        if self.round.complaint.poll(now, first, GUEST_LIFE, &mut self.random) && tries > 0 {
            let others = self.presence.contacts().filter(|(_, contact)| {
                contact.view > ViewNumber::default()
                    && view.seat(&contact.device).is_some_and(|it| it.device != view.leader)
            });
            let other =
                others.map(|(peer, _)| *peer).collect::<Vec<_>>().into_iter().cycle().nth(tries);
            let overdue = wire::encode(&Message::Paxos(view.number, Paxos::Overdue(None, None)));
            other.iter().for_each(|peer| net.send(now, &[*peer], Delivery::Once, &overdue));
        }
        self.wake_by(self.round.complaint.due_at());
    }
}
