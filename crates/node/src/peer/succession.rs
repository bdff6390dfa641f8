//! Moving from one call to a relative of it, without a gap in the audio.
//!
//! For a few seconds the peer is in both. It speaks in the old call to all who have not moved
//! too, and keeps its seat there, so that it can go back at once if that call wins after all.

use std::sync::Arc;
use std::time::Duration;

use muster_link::{CallId, DeviceId, Time, ms};
use muster_media::Frame;
use muster_membership::{
    Bars, CommandError, Estate, Event, Membership, Phase, Refusal, Regrouping, Ticket, View,
    ViewNumber,
};

use super::beside::{Consent, Stay};
use super::call::Call;
use super::{Action, Peer};

/// How long the old call is kept at least. While somebody stays behind there, it is [`PATIENCE`].
const OVERLAP: Duration = ms(3_000);
/// How long the peer tries to get into the new call while it keeps the old one.
const PATIENCE: Duration = ms(15_000);
/// How long a merge rests when the peer could not get into the other call.
const REST: Duration = ms(1_000);
/// How long a merge rests when the other call will not bar somebody whom ours bars.
const REBUFFED: Duration = ms(600_000);

/// A call's part in a move.
pub(super) enum Part {
    /// The person's call. It starts no merge before this time.
    Own { merge_after: Time },
    /// The person's call, while the peer tries to get into a relative. In a merge it then
    /// leads the others there; after a regroup each follows on their own person's word.
    Merging { into: CallId, until: Time, leads_others: bool },
    /// That relative. It is neither shown nor spoken in until it bars all whom our own call bars.
    ///
    /// Members of our own call, whose view this is, are heard through it if they have moved first.
    Trial(Option<Arc<View>>),
    /// A side call, or a relative on offer, beside the person's frozen call.
    Beside(Stay),
    /// The person has moved on. If the peer tries to go back, this is its trial too.
    Retired { successor: CallId, since: Since },
}

/// When a call was left, and the successor's view then.
type Since = (Time, ViewNumber);

/// Word of where a call goes on.
pub(super) enum Lead {
    Regroup,
    /// With whether it is verified.
    Redirect(Ticket, bool),
    Merge(Ticket),
}

impl Default for Part {
    fn default() -> Self {
        Part::Own { merge_after: Time::default() }
    }
}

impl Call {
    pub fn is_shown(&self) -> bool {
        matches!(self.part, Part::Own { .. } | Part::Merging { .. })
    }

    /// Makes it the person's call.
    pub fn make_own(&mut self, consent: Consent) {
        (self.part, self.consent) = (Part::default(), consent);
        self.membership.set_aside(false);
    }

    pub fn is_retired(&self) -> bool {
        self.membership.is_retired()
    }

    /// Why a trial has just ended.
    fn final_refusal(&self, now: Time) -> Option<Refusal> {
        self.is_over().then(|| self.membership.status(now).refusal)?
    }

    fn moves_to(&self, relative: CallId) -> bool {
        matches!(self.part, Part::Merging { into, .. } if into == relative)
    }

    fn descends_from(&self, ancestor: CallId) -> bool {
        let view = self.membership.view();
        view.is_some_and(|view| view.charter.ancestors.iter().any(|(id, _)| *id == ancestor))
    }

    /// The original call, which all relatives have in common.
    fn root(&self) -> Option<CallId> {
        Some(self.membership.view()?.charter.ancestors.last().map_or(self.id(), |(root, _)| *root))
    }

    /// For a call that the person is in: the original, and how many regroups ago that was.
    fn descent(&self) -> Option<(CallId, usize)> {
        let view =
            self.membership.view().filter(|_| self.is_shown() && self.membership.is_off_hook());
        self.root().zip(view.map(|view| view.charter.ancestors.len()))
    }

    /// The call in which to play `speaker`, if at all.
    pub fn played_as(&self, speaker: &DeviceId) -> Option<CallId> {
        match &self.part {
            Part::Trial(own) => {
                let knows = |own: &&Arc<View>| own.seat(speaker).is_some() || own.dropped(speaker);
                own.as_ref().filter(knows).map(|own| own.call())
            }
            _ => self.heard_as(),
        }
    }

    /// The call whose audio this one carries, as the application knows it.
    pub fn heard_as(&self) -> Option<CallId> {
        match self.part {
            Part::Own { .. } | Part::Merging { .. } => Some(self.id()),
            Part::Trial(_) => None,
            Part::Beside(stay) => Some(stay.own),
            Part::Retired { successor, .. } => Some(successor),
        }
    }
}

impl Peer {
    /// Leaves a call without a quorum for its successor: the one on offer, or else a new one.
    pub fn regroup(&mut self, now: Time, call: CallId) -> Result<CallId, CommandError> {
        let addresses = self.addresses.clone();
        match self.membership(call)?.regroup(now, &addresses)? {
            Regrouping::Found(successor) => {
                let successor = self.add(*successor);
                self.retire(now, call, successor);
                Ok(successor)
            }
            Regrouping::Follow(ticket) if !self.may_lead(call, ticket.call()) => {
                self.membership(call)?.renew_offer();
                self.regroup(now, call)
            }
            Regrouping::Follow(ticket) => {
                self.try_out(now, call, &ticket, false);
                Ok(ticket.call())
            }
        }
    }

    /// Founds the successor of a call that an older format saved, unless this device no longer
    /// belonged there or already has a relative of it.
    pub(crate) fn carry_over(&mut self, now: Time, estate: Estate) -> Option<CallId> {
        let root = estate
            .legacy
            .charter
            .ancestors
            .last()
            .map_or(estate.legacy.charter.call, |(root, _)| *root);
        let belongs = estate.legacy.members.iter().any(|(it, _)| *it == self.who.identity.device());
        (belongs && self.calls.iter().all(|call| call.root() != Some(root))).then(|| {
            let successor = Membership::succeed(now, self.who.clone(), self.random.fork(), estate);
            self.add(successor)
        })
    }

    /// Puts the successor of a closing in the place of the call that was closed. True if there was one.
    fn take_up_successor(&mut self, now: Time) -> bool {
        let closed = |call: &mut Call| Some((call.id(), call.is_shown(), call.successor.take()?));
        let Some((call, shown, successor)) = self.calls.iter_mut().find_map(closed) else {
            return false;
        };
        // Word of it may have come first, and we have asked for another seat there.
        self.position(successor.call()).inspect(|at| self.calls[*at].close(&mut self.actions));
        self.remove_ended();
        let successor = self.add(*successor);
        let Some(at) = self.position(call) else { return true };
        if shown {
            self.retire(now, call, successor);
            return true;
        }
        let mut own_view = None;
        for own in self.calls.iter_mut().filter(|own| own.moves_to(call)) {
            own_view = own.membership.view().cloned();
            if let Part::Merging { into, .. } = &mut own.part {
                *into = successor;
            }
        }
        self.calls.last_mut().expect("just added").part = Part::Trial(own_view);
        self.calls[at].part = Part::Trial(None);
        self.calls[at].close(&mut self.actions);
        true
    }

    /// Whether word from the network may lead from `call` to `to`. It could name this very call, or
    /// another that the person is in, which a move would take from them.
    fn may_lead(&self, call: CallId, to: CallId) -> bool {
        let root = |call| self.position(call).and_then(|at| self.calls[at].root());
        let roots = root(call).zip(root(to));
        let is_side = self.position(to).is_some_and(|at| self.calls[at].membership.is_side());
        call != to && !is_side && roots.is_none_or(|(ours, theirs)| ours == theirs)
    }

    /// Goes after a call that was closed without us. True if there is one.
    fn follow_trail(&mut self, now: Time) -> bool {
        let lead = |call: &mut Call| {
            let ticket = call.membership.poll_trail()?;
            let free = matches!(call.part, Part::Own { merge_after } if now >= merge_after);
            (free && !call.is_over()).then(|| (call.id(), ticket))
        };
        let Some((call, ticket)) = self.calls.iter_mut().find_map(lead) else { return false };
        self.try_out(now, call, &ticket, false);
        true
    }

    /// Starts to enter a relative of `call`. The person stays in `call` until that has worked.
    fn try_out(&mut self, now: Time, call: CallId, ticket: &Ticket, leads_others: bool) {
        self.position(ticket.call()).inspect(|at| self.calls[*at].membership.resume(now));
        let trial = self.enter(now, ticket);
        let own = self.position(call).expect("a call that the peer is in");
        if !matches!(self.calls[trial].part, Part::Retired { .. }) {
            self.calls[trial].part = Part::Trial(self.calls[own].membership.view().cloned());
        }
        self.calls[trial].membership.set_aside(false);
        self.prepare_relative(now, trial, own);
        self.calls[own].drifts = false;
        if !self.calls[own].moves_to(ticket.call()) {
            self.calls[own].part =
                Part::Merging { into: ticket.call(), until: now + PATIENCE, leads_others };
        }
    }

    /// Gives a relative that we are entering what our own call knows. It must be in the first
    /// write: a restart may leave us only the new call.
    pub(super) fn prepare_relative(&mut self, now: Time, at: usize, own: usize) {
        self.inherit_from(at, own);
        let post = self.calls[own].membership.post();
        self.calls[at].membership.take_over_post(now, post);
    }

    /// Takes a ticket for a call that our own descends from or has tried to move to, and gives our own.
    pub(super) fn join_through_relative(&mut self, now: Time, ticket: &Ticket) -> Option<CallId> {
        let to = ticket.call();
        let is_on = |call: &&mut Call| call.is_shown() && call.membership.is_off_hook();
        let mut own = self.calls.iter_mut().filter(is_on);
        let own =
            own.find(|it| it.moves_to(to) || it.descends_from(to) || it.needs_ticket == Some(to))?;
        let call = own.id();
        own.needs_ticket = None;
        if own.membership.has_quorum() {
            own.membership.keep_for_merge(ticket);
        } else {
            self.try_out(now, call, ticket, false);
        }
        Some(call)
    }

    /// A restart in the middle of a move finds the records of both calls. The peer forgets one from
    /// which it had retired. Or else it goes on in the one with more regroups behind it, and leaves
    /// the other, whose vote it keeps until then.
    pub(super) fn keep_one_relative(&mut self) {
        let Some((new, earlier)) = self.calls.split_last_mut() else { return };
        let Some((root, depth)) = new.descent() else { return };
        let related = |call: &&mut Call| call.descent().is_some_and(|(other, _)| other == root);
        if let Some(old) = earlier.iter_mut().find(related) {
            let deeper = old.descent() > Some((root, depth)) && !new.descends_from(old.id());
            let keeps_old = match [&*old, &*new].map(|call| call.membership.was_retired()) {
                [old, new] if old != new => new,
                _ => deeper || old.descends_from(new.id()),
            };
            let given_up = if keeps_old { new } else { old };
            given_up.part = Part::Trial(None);
            if given_up.membership.was_retired() {
                given_up.close(&mut self.actions);
            }
        }
    }

    /// A person who hung up in one call and joined its relative still knows where its people were.
    pub(super) fn inherit_from_relatives(&mut self, at: usize) {
        let Some(root) = self.calls[at].root() else { return };
        for other in (0..self.calls.len()).filter(|other| *other != at) {
            if self.calls[other].root() == Some(root) && !self.calls[other].membership.is_side() {
                self.inherit_from(at, other);
            }
        }
    }

    fn inherit_from(&mut self, heir: usize, relative: usize) {
        let [heir, relative] = self.calls.get_disjoint_mut([heir, relative]).expect("two calls");
        heir.membership.inherit(&relative.membership);
    }

    /// Hanging up ends a move that is under way, too.
    pub(super) fn leave_relatives(&mut self, now: Time, call: CallId) {
        for held in &mut self.calls {
            match &mut held.part {
                Part::Retired { successor, .. } if *successor == call => {
                    held.close(&mut self.actions)
                }
                Part::Merging { until, .. } if held.membership.call() == call => *until = now,
                _ => {}
            }
        }
    }

    /// Whether this frame has been played already, through a relative of `call`.
    pub(super) fn repeats(
        &mut self,
        now: Time,
        call: CallId,
        speaker: DeviceId,
        frame: &Frame,
    ) -> bool {
        if self.overlap.is_idle(now) {
            return false;
        }
        let root = self.position(call).map_or(call, |at| self.calls[at].membership.family());
        self.overlap.repeats(now, (root, speaker, frame.sequence))
    }

    /// Takes each move a step further. True if that may have given a call more to do.
    pub(super) fn follow_succession(&mut self, now: Time) -> bool {
        if self.take_up_successor(now) || self.follow_trail(now) {
            return true;
        }
        let moving = |call: &&Call| {
            !call.is_over() && (call.lead.is_some() || !matches!(call.part, Part::Own { .. }))
        };
        let moving: Vec<_> = self.calls.iter().filter(moving).map(Call::id).collect();
        // A peer may also be leaving one relative while it joins another.
        let overlaps = |(at, call): (usize, &Call)| {
            !matches!(call.part, Part::Own { .. })
                || call.membership.has_closed()
                || self.calls[..at].iter().any(|it| it.root().is_some() && it.root() == call.root())
        };
        if self.calls.iter().enumerate().any(overlaps) {
            self.overlap.watch(now);
        }
        moving.into_iter().fold(false, |stirred, call| self.step(now, call) | stirred)
    }

    fn step(&mut self, now: Time, call: CallId) -> bool {
        let Some(at) = self.position(call) else { return false };
        let off_hook = self.calls[at].membership.is_off_hook();
        let lead =
            self.calls[at].lead.take().filter(|it| off_hook || matches!(it, Lead::Redirect(..)));
        let lead = lead.filter(|lead| match lead {
            Lead::Redirect(ticket, _) | Lead::Merge(ticket) => self.may_lead(call, ticket.call()),
            Lead::Regroup => true,
        });
        match (lead, &self.calls[at].part) {
            (Some(Lead::Regroup), Part::Own { merge_after }) if now >= *merge_after => {
                let moves = self.regroup(now, call).is_ok();
                self.position(call).inspect(|at| self.calls[*at].drifts = moves);
                return moves;
            }
            (Some(Lead::Redirect(ticket, verified)), Part::Own { .. }) => {
                let unverified = self.calls[at].consent != Consent::Given || !verified;
                self.actions
                    .push_back(Action::Event(call, Event::Moved { successor: ticket.call() }));
                if off_hook {
                    self.calls[at].close(&mut self.actions);
                } else {
                    // Its leave has yet to be recorded, and until then it keeps its vote.
                    self.calls[at].membership.leave(now);
                    self.calls[at].part = Part::Trial(None);
                }
                let post = self.calls[at].membership.post();
                let entered = self.enter(now, &ticket);
                self.actions
                    .extend(unverified.then_some(Action::Event(ticket.call(), Event::Unverified)));
                self.calls[entered].membership.take_over_post(now, post);
                // It may be a trial that we had given up.
                let consent = if unverified { Consent::Awaited(now) } else { Consent::Given };
                self.calls[entered].make_own(consent);
            }
            (Some(Lead::Merge(ticket)), Part::Own { merge_after }) if now >= *merge_after => {
                self.try_out(now, call, &ticket, true);
            }
            // It may be the last word of those who were our quorum.
            (lead @ Some(Lead::Merge(_)), Part::Own { .. }) => {
                self.calls[at].lead = lead;
                return false;
            }
            (Some(Lead::Merge(ticket)), &Part::Merging { into, .. })
                if into == ticket.call() || self.is_turned_away(now, into) =>
            {
                self.try_out(now, call, &ticket, true);
            }
            (_, Part::Merging { .. }) => return self.pursue_merge(now, at),
            (_, &Part::Retired { successor, since }) => {
                return self.wind_down(now, at, successor, since);
            }
            (_, Part::Trial(_)) => {
                let wanted = self.calls.iter().any(|own| own.moves_to(call));
                let abandoned = !wanted && self.calls[at].membership.is_off_hook();
                if abandoned {
                    self.calls[at].membership.leave(now);
                }
                return abandoned;
            }
            (_, Part::Own { .. } | Part::Beside(_)) => return false,
        }
        true
    }

    fn is_turned_away(&self, now: Time, trial: CallId) -> bool {
        self.position(trial)
            .is_none_or(|at| self.calls[at].membership.status(now).refusal.is_some())
    }

    /// Tells the person if the trial of `into` has just ended in a refusal that they can mend.
    fn report_refusal(&mut self, now: Time, at: usize, into: CallId, merges: bool) {
        let Some(trial) = self.position(into) else { return };
        let [own, trial] = self.calls.get_disjoint_mut([at, trial]).expect("two calls");
        let Some(mut refusal) = trial.final_refusal(now) else { return };
        let is_news = refusal == Refusal::Cancelled && own.needs_ticket.replace(into) != Some(into);
        // A merge is tried every second, and nobody has asked for it.
        if merges && !own.membership.is_alone_on_channel() {
            if !is_news {
                return;
            }
            own.membership.share_lead(now, &trial.membership);
            refusal = Refusal::Apart;
        }
        self.actions.push_back(Action::Event(own.id(), Event::Refused(refusal)));
    }

    fn pursue_merge(&mut self, now: Time, at: usize) -> bool {
        let Part::Merging { into, until, leads_others } = self.calls[at].part else { return false };
        self.report_refusal(now, at, into, leads_others);
        // The microphone may have opened since.
        let wanted = !self.calls[at].drifts || self.calls[at].membership.follows_any_call();
        let Some(trial) = self.position(into).filter(|_| now < until && wanted) else {
            self.calls[at].membership.renew_offer();
            let rest = if leads_others { REST } else { Duration::ZERO };
            self.calls[at].part = Part::Own { merge_after: now + rest };
            return true;
        };
        let [own, other] = self.calls.get_disjoint_mut([at, trial]).expect("two calls");
        let barred = own.membership.view().map(|view| view.barred.clone()).unwrap_or_default();
        let membership = &mut other.membership;
        membership.renew_ticket(now, &own.membership);
        let status = membership.status(now);
        let frozen = (status.phase == Phase::CutOff).then_some(Refusal::CutOff);
        let on_channel = own.membership.channel().is_some();
        match status.refusal.or(frozen) {
            Some(Refusal::Barred | Refusal::Revoked) if on_channel => {
                own.part = Part::Own { merge_after: now + REBUFFED };
                return true;
            }
            // It may have merged into a third call, or a channel may have another to offer by now.
            Some(Refusal::NoCall | Refusal::CutOff) if on_channel || leads_others => {
                own.part = Part::Merging { into, until: now, leads_others: false };
                return true;
            }
            _ => {}
        }
        let live = status.phase == Phase::Live && membership.has_quorum();
        let Some(view) = status.view.filter(|_| live) else { return false };
        if own.membership.endangers(&view) {
            // First, since that voids the vouchers too.
            _ = membership.cancel_tickets();
            return false;
        }
        let ticket = membership.invite(&self.addresses).ok().filter(|_| leads_others);
        let bars = membership.unite_bars(now, &barred);
        // Last night's bars are put to the people, but keep nobody out of this morning's call.
        let waived = own.membership.is_alone_on_channel()
            && barred.iter().all(|device| view.seat(device).is_none());
        match if waived { Bars::United } else { bars } {
            Bars::United if ticket.is_some() == leads_others => {}
            Bars::Declined => {
                self.calls[at].part = Part::Own { merge_after: now + REBUFFED };
                return true;
            }
            _ => {
                self.calls[at].part = Part::Merging { into, until: now + PATIENCE, leads_others };
                return false;
            }
        }
        self.calls[trial].make_own(Consent::Given);
        self.calls[trial].shut_out = Arc::default();
        self.calls[trial].media.exclude(&[]);
        ticket.inspect(|ticket| self.calls[at].membership.lead_to(now, &view, ticket));
        self.retire(now, self.calls[at].id(), into);
        self.actions.extend(
            [Event::View(view), Event::Phase(status.phase)].map(|event| Action::Event(into, event)),
        );
        true
    }

    fn retire(&mut self, now: Time, call: CallId, successor: CallId) {
        let at = self.position(call).expect("a call that the peer is in");
        let next = self.position(successor).expect("entered before the old call is left");
        self.inherit_from(next, at);
        self.calls[next].consent = self.calls[at].consent;
        self.calls[at].membership.retire();
        let view = self.calls[next].membership.view().map(|view| view.number).unwrap_or_default();
        self.calls[at].part = Part::Retired { successor, since: (now, view) };
        for earlier in &mut self.calls {
            if let Part::Retired { successor: next, .. } = &mut earlier.part
                && *next == call
            {
                *next = successor;
            }
        }
        self.actions.push_back(Action::Event(call, Event::Moved { successor }));
    }

    fn wind_down(
        &mut self,
        now: Time,
        at: usize,
        successor: CallId,
        (since, from_view): Since,
    ) -> bool {
        let next = self.position(successor).filter(|next| self.calls[*next].is_shown());
        let Some([old, next]) = next.and_then(|next| self.calls.get_disjoint_mut([at, next]).ok())
        else {
            self.calls[at].close(&mut self.actions);
            return true;
        };
        let (here, there) = (old.membership.status(now).in_touch, next.membership.status(now));
        let mut shut_out = next.membership.view().map(|it| it.barred.clone()).unwrap_or_default();
        for revoked in old.membership.revoked_listeners() {
            if !old.shut_out.contains(&revoked.device) {
                old.membership.tell_revoked(now, &revoked);
            }
            Arc::make_mut(&mut shut_out).push(revoked.device);
        }
        old.shut_out = shut_out;
        // Its notice may have come only after the move.
        if there.view.as_ref().is_some_and(|view| old.membership.endangers(view)) {
            _ = next.membership.cancel_tickets();
        }
        let gone = there.view.iter().flat_map(|view| &view.absent);
        let left = gone.filter(|it| !it.dropped && it.since > from_view).map(|it| it.device);
        // Whoever still takes part in the old call is listening there, whatever the new one records.
        let moved = there.in_touch.iter().copied().chain(left).filter(|it| !here.contains(it));
        old.media.exclude(&Vec::from_iter(moved.chain(old.shut_out.iter().copied())));
        let needed = there.view.is_none() || here.iter().any(|it| !old.shut_out.contains(it));
        if next.moves_to(old.id()) {
            return false;
        } else if now - since > if needed { PATIENCE } else { OVERLAP } {
            old.close(&mut self.actions);
        } else if !old.is_retired() {
            old.membership.retire();
        } else {
            return false;
        }
        true
    }
}
