//! Leading those who missed a closing to its successor: the dropped, and signers who restarted.
//!
//! The signers keep the closed call's last views and its deed. Whoever still knocks at that call
//! checks them from its own view on, and then follows unasked, as it would have returned.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use muster_consensus::{MAX_ANCESTORS, Request, SignedClosing};
use muster_keys::Holder;
use muster_link::{CallId, DeviceId, Incarnation, Time, ms, wire};

use super::{Close, Membership};
use crate::message::{Answer, Message};
use crate::record::{Stretch, Trail};
use crate::tuning::REPEAT_EVERY;
use crate::{Ending, Ticket, Trace, View, ViewNumber};

/// How long a trail is asked for before the person is told of a successor that is not proven.
const TRAIL_PATIENCE: Duration = ms(1_500);

/// Our search for a trail.
pub(super) struct Tracking {
    began_at: Time,
    ask_at: Time,
    /// The first view of the call that it has led to.
    reached: Option<Arc<View>>,
    /// Leads to a member of that call who has just answered.
    ticket: Option<Ticket>,
}

impl Membership {
    /// The trail of the successor that `deed` makes of the `closed` view.
    pub(super) fn trail_to_successor(&self, closed: &View, deed: SignedClosing) -> Trail {
        let stretch = self.history.as_ref().map(|history| Stretch::new(history, closed, deed));
        let mut trail: Trail = self.notes.trail.iter().cloned().chain(stretch).collect();
        trail.drain(..trail.len().saturating_sub(MAX_ANCESTORS));
        trail
    }

    /// Opens a link to one who knocks at a closed call's `gate`, so that it can ask for the trail.
    /// False if we have none for it.
    pub(in crate::membership) fn meet_straggler(
        &mut self,
        now: Time,
        gate: CallId,
        request: &Request,
        from: SocketAddr,
    ) -> bool {
        let straggler = (request.claim.device, request.claim.incarnation);
        let met = self.closings.stragglers.get(&straggler.1) == Some(&straggler.0);
        let shown = self.trail_for(straggler, gate).first();
        shown.is_some_and(|it| met || request.is_signed(&it.charter))
            && self.meet_as_stranger(now, straggler, from)
    }

    /// The other end of a link between a straggler and a signer is in another call. Under its own name,
    /// it would pass for a restart of its seat here, with a vote to give, and its view for one of ours.
    fn meet_as_stranger(&mut self, now: Time, (device, peer): Holder, from: SocketAddr) -> bool {
        let met = self.presence.meet(now, &mut self.links, (DeviceId(peer.0), peer), Some(from));
        self.closings.stragglers.retain(|peer, _| self.presence.contact(peer).is_some());
        met && *self.closings.stragglers.entry(peer).or_insert(device) == device
    }

    /// Whether `peer` is in a call that this one succeeds, or that succeeds this one.
    pub(in crate::membership) fn is_straggler(&self, peer: &Incarnation) -> bool {
        self.closings.stragglers.contains_key(peer)
    }

    pub(super) fn show_trail(&mut self, now: Time, asker: Holder, call: CallId, have: ViewNumber) {
        let asker = (self.closings.stragglers.get(&asker.1).copied().unwrap_or(asker.0), asker.1);
        if let Some((first, rest)) = self.trail_for(asker, call).split_first()
            && let Some(first) = first.from(have)
        {
            let trail = [&[first], rest].concat();
            self.send(now, asker.1, Message::Close(Close::Trail(trail)));
        }
    }

    /// What `asker` may see of the trail from `call` on. One who has no place here sees only a
    /// closing that it signed.
    fn trail_for(&self, (asker, _): Holder, call: CallId) -> &[Stretch] {
        let Some(at) = self.notes.trail.iter().position(|it| it.charter.call == call) else {
            return &[];
        };
        let mut signers =
            self.notes.trail[at].deed.closing.roll.iter().map(|entry| entry.seat.device);
        match self.view() {
            Some(view) if view.seat(&asker).is_some() || view.dropped(&asker) => {
                &self.notes.trail[at..]
            }
            _ if signers.any(|signer| signer == asker) => &self.notes.trail[at..=at],
            _ => &[],
        }
    }

    /// Takes an answer from a successor, and follows if a trail has led there. False if only the
    /// person can decide.
    pub(in crate::membership) fn track(
        &mut self,
        now: Time,
        from: SocketAddr,
        answer: &Answer,
    ) -> bool {
        if !answer.has_trail {
            // A knock at a channel's gate names nobody, and so is shown none. One at ours may be.
            if answer.bearer.is_some() && self.closings.tracking.is_none() {
                self.links.knock(now, self.call, from, &wire::encode(&self.seeker.application()));
            }
            return false;
        }
        let way = self.ticket_to(from, answer).without_secret();
        let fresh = Tracking { began_at: now, ask_at: now, reached: None, ticket: None };
        let tracking = self.closings.tracking.get_or_insert(fresh);
        if let Some(first) = tracking.reached.clone().filter(|first| first.call() == answer.call) {
            // The answerer may be anybody, so only the view is believed.
            let mut ticket = way.proven_from(first.number, first.print());
            ticket.asks = first.charter.ask;
            tracking.ticket = Some(ticket);
            return true;
        }
        let patient = now - tracking.began_at < TRAIL_PATIENCE + 4 * self.presence.round_trip();
        if now >= tracking.ask_at {
            tracking.ask_at = now + if patient { REPEAT_EVERY } else { TRAIL_PATIENCE };
            let ask = Message::Close(Close::Whither(self.call, self.number()));
            self.meet_as_stranger(now, (answer.device, answer.incarnation), from);
            self.send(now, answer.incarnation, ask);
        }
        patient
    }

    /// A ticket for the call that this one is proven to go on in, each time that one answers.
    pub fn poll_trail(&mut self) -> Option<Ticket> {
        self.closings.tracking.as_mut()?.ticket.take().filter(|_| self.intent.is_in())
    }

    pub(super) fn handle_trail(&mut self, now: Time, view: &Arc<View>, trail: Trail) {
        let Some(Stretch { deed, .. }) = trail.first().filter(|_| self.closings.tracking.is_some())
        else {
            return;
        };
        if trail.len() == 1 && self.handle_done(now, deed.closing.hash(), deed.signatures.clone()) {
            return;
        }
        let Some(first) = trail.iter().try_fold(view.clone(), |view, stretch| stretch.follow(view))
        else {
            return;
        };
        self.trace(Trace::Rare("trail"));
        if first.barred.contains(&self.me.0) {
            self.end(Ending::Expelled);
        } else if !self.intent.wants_in() {
            self.end(Ending::Left);
        } else if let Some(tracking) = &mut self.closings.tracking {
            tracking.reached = Some(first);
            self.seeker.start_over();
        }
    }
}
