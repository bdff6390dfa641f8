//! Listening beside a frozen call, and the fresh press that takes the microphone there.
//!
//! Listening is automatic. A microphone reaches new listeners only by a vote of its own call, or by a
//! press that began after its person was told of them.

use std::time::Duration;

use muster_link::{CallId, Time, ms};
use muster_membership::{Beside, Event, Membership, Motion, Side, Ticket};

use super::{Consent, Part};
use crate::peer::{Action, Call, Peer};

/// How long a call is kept beside one that has its quorum back, for those who come back later.
const LINGER: Duration = ms(1_500);
/// How long one is kept with nobody else in touch.
const LONELY: Duration = ms(4_000);
/// How often they are looked at while none of them changes.
const REVIEW_EVERY: Duration = ms(50);

/// A call that is played as the person's own.
#[derive(Clone, Copy)]
pub(in crate::peer) struct Stay {
    /// The person's own call, which may be replaced by another of its family.
    pub own: CallId,
    family: CallId,
    /// When it last had company.
    used_at: Time,
    /// When the person's own call last lacked a voice or a quorum.
    needed_at: Time,
}

impl Call {
    fn stay(&self) -> Option<Stay> {
        match self.part {
            Part::Beside(stay) if !self.is_over() => Some(stay),
            _ => None,
        }
    }

    fn is_beside(&self, call: CallId) -> bool {
        self.stay().is_some_and(|stay| stay.own == call)
    }

    /// Whether a press that began at `began` is the person's answer to having been told.
    fn is_answered_by(&self, began: Time) -> bool {
        matches!(self.consent, Consent::Awaited(told) if told <= began)
    }
}

impl Peer {
    /// Takes a fresh press of the button on `call`, which `began` at that time.
    ///
    /// From now on the microphone also reaches all that the person had been told of by then: the
    /// side calls of [`Event::Beside`], a call that is on offer, or `call` itself after
    /// [`Event::Unverified`] or [`Event::Forked`]. Never call it for a microphone that was already
    /// open, or for sound that has no person behind it. It overrules no bar.
    pub fn press(&mut self, now: Time, call: CallId, began: Time) {
        for held in self.calls.iter_mut().filter(|held| held.is_answered_by(began)) {
            if held.id() == call || held.is_beside(call) && held.membership.is_side() {
                held.consent = Consent::Given;
            }
        }
        let follows = |own: &Call| {
            own.offered_at <= began && own.membership.status(now).regroup_offer.is_some()
        };
        if self.position(call).is_some_and(|at| follows(&self.calls[at])) {
            // It fails only if the quorum has just come back.
            _ = self.regroup(now, call);
        }
        self.review_at = now;
    }

    /// How many report that they play us, in `call` or in one beside it.
    pub(in crate::peer) fn heard_by(&self, now: Time, call: CallId) -> Option<usize> {
        let calls = self.calls.iter().filter(|held| held.id() == call || held.is_beside(call));
        calls.filter_map(|it| it.media.hearing(now, it.membership.links_now()).heard_by).max()
    }

    /// Looks at the calls beside the person's own. True if that has ended one.
    pub(super) fn review_beside(&mut self, now: Time) -> bool {
        let concerned = || self.calls.iter().filter(|it| it.stay().is_some() || it.has_beside);
        if concerned().all(|call| now < self.review_at && !call.is_changing(now)) {
            return false;
        }
        self.review_at = now + REVIEW_EVERY;
        let mut ended = false;
        for at in 0..self.calls.len() {
            let Some(stay) = self.calls[at].stay() else { continue };
            match self.prolong(now, at, stay) {
                Some(stay) => self.calls[at].part = Part::Beside(stay),
                None if self.calls[at].membership.is_side() => {
                    self.calls[at].close(&mut self.actions)
                }
                // Its people must not miss our vote.
                None => self.calls[at].part = Part::Trial(None),
            }
            ended |= self.calls[at].stay().is_none();
        }
        (0..self.calls.len()).for_each(|own| self.tell_beside(now, own));
        ended
    }

    pub(super) fn take_up_side(&mut self, now: Time, own: usize, side: Membership) {
        self.calls[own].has_beside = true;
        // Its id is somebody's word, and could be that of another call that we hold.
        if self.calls[own].is_shown() && self.position(side.call()).is_none() {
            self.add(side);
            self.set_beside(now, self.calls.len() - 1, own);
        }
    }

    /// Enters a relative that is on offer, so that its people are heard before any press.
    pub(super) fn listen_to(&mut self, now: Time, own: usize, ticket: &Ticket) {
        if self.position(ticket.call()).is_none() {
            let joining = Membership::join(now, self.who.clone(), self.random.fork(), ticket);
            self.add(joining);
            let at = self.calls.len() - 1;
            self.calls[at].membership.set_aside(true);
            self.prepare_relative(now, at, own);
            self.set_beside(now, at, own);
        }
    }

    fn set_beside(&mut self, now: Time, at: usize, own: usize) {
        let (family, id) = (self.calls[own].membership.family(), self.calls[own].id());
        let stay = Stay { own: id, family, used_at: now, needed_at: now };
        (self.calls[at].part, self.calls[at].consent) = (Part::Beside(stay), Consent::Untold);
        self.calls[own].has_beside = true;
    }

    /// `None` once the call at `at` has served its purpose.
    fn prolong(&mut self, now: Time, at: usize, mut stay: Stay) -> Option<Stay> {
        let is_own = |call: &&Call| {
            call.is_shown()
                && !call.is_over()
                && call.membership.is_off_hook()
                && call.membership.family() == stay.family
        };
        let (own, call) = (self.calls.iter().find(is_own)?, &self.calls[at]);
        let (membership, side) = (&call.membership, call.membership.as_side());
        stay.own = own.id();
        if !own.membership.is_enough() {
            stay.needed_at = now;
        }
        if side.has_company() {
            stay.used_at = now;
        }
        let replaces = |other: &Call| {
            other.is_beside(stay.own)
                && other.membership.is_side()
                && membership.is_side()
                && (other.consent == Consent::Given || call.consent != Consent::Given)
                && other.membership.as_side().replaces(&side)
        };
        let is_what_it_was_said_to_be = membership.view().is_none_or(|view| {
            view.charter.side == membership.is_side() && membership.family() == stay.family
        });
        let serves = is_what_it_was_said_to_be
            && now - stay.needed_at < LINGER
            && now - stay.used_at < LONELY
            && !self.calls.iter().any(replaces);
        if serves && membership.is_side() {
            self.adopt_bars(now, at);
        }
        serves.then_some(stay)
    }

    /// Nobody can type in a side call, so a motion there is a bar or a notice that a member knows.
    /// It holds for this side call alone.
    fn adopt_bars(&mut self, now: Time, at: usize) {
        let membership = &mut self.calls[at].membership;
        for poll in membership.status(now).polls {
            if poll.motion == Motion::Expel && poll.mine.is_none() {
                _ = membership.answer_poll(poll.id, true);
            }
        }
    }

    /// Tells the call at `own`, and its person, how things stand beside it.
    fn tell_beside(&mut self, now: Time, own: usize) {
        let id = self.calls[own].id();
        let (mut sides, mut shown) = (Vec::<Side>::new(), Vec::new());
        for call in self.calls.iter_mut().filter(|call| call.is_beside(id)) {
            let (side, is_side) = (call.membership.as_side(), call.membership.is_side());
            // A call that the person may move to is shown as their own would be: once it is saved.
            let view = if is_side {
                call.membership.view().cloned()
            } else {
                call.membership.status(now).view
            };
            if let Some(view) = view.filter(|_| side.has_company()) {
                if call.consent == Consent::Untold {
                    call.consent = Consent::Awaited(now);
                }
                #[cfg(feature = "sabotage")]
                if is_side && self.who.probe.breaks(crate::Sabotage::SkipPress) {
                    call.consent = Consent::Given;
                }
                let heard = call.consent == Consent::Given;
                shown.push(Beside { view, heard });
            } else if call.consent != Consent::Given {
                // A press is for those whom the screen names.
                call.consent = Consent::Untold;
            }
            sides.extend(is_side.then_some(side));
        }
        let own = &mut self.calls[own];
        own.has_beside = !(sides.is_empty() && shown.is_empty());
        own.membership.set_sides(sides);
        if own.beside != shown {
            own.beside.clone_from(&shown);
            let event = Action::Event(id, Event::Beside(shown));
            self.actions.extend((own.is_shown() && !own.is_over()).then_some(event));
        }
    }
}
