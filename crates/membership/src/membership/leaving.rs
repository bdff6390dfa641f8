//! Hanging up. It is silent at once, but the vote stays until the call can do without it.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Time, ms};
use muster_consensus::{Act, Objection};
use muster_net::{Net, Past};

use super::Membership;
use crate::message::Flag;
use crate::presence::Reach;
use crate::tuning::{
    BEAT, FEW, GUEST_LIFE, LEAVE_FOR, LINGER_FOR, PROBE_EVERY, UNSHOWN_AFTER, WISH_LIFE,
};
use crate::{Ending, Event, Passage, Ticket, View};

/// How long somebody who asks again has to be led to a successor, before their leave is taken back.
const TAKE_BACK_AFTER: std::time::Duration = ms(900);

/// What the person wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Intent {
    In,
    Leaving {
        since: Time,
    },
    /// A move here was cut short. A leave would cost the right to return, so none is signed until
    /// the link is back and the move has had time to start again.
    Withdrawing {
        since: Time,
    },
    /// They hung up and asked to join again. The signed leave is out of our hands, so we stay silent
    /// until it is recorded, and then ask for a new seat.
    Rejoining,
}

impl Intent {
    pub fn leaving(now: Time) -> Self {
        Intent::Leaving { since: now }
    }

    pub fn is_in(self) -> bool {
        self == Intent::In
    }

    pub fn wants_in(self) -> bool {
        matches!(self, Intent::In | Intent::Rejoining)
    }
}

impl Membership {
    /// Hangs up.
    pub fn leave(&mut self, now: Time) {
        if self.intent.wants_in() {
            self.set_intent(Intent::leaving(now));
        }
    }

    /// Gives up a call that the person never got into, and says so if they are `elsewhere`, in a relative.
    /// False if that was done already.
    pub fn withdraw(&mut self, now: Time, elsewhere: bool) -> bool {
        self.finder.steps_out = elsewhere;
        match self.intent {
            Intent::In if !self.presence.is_quorate() => {
                self.set_intent(Intent::Withdrawing { since: now })
            }
            Intent::In | Intent::Rejoining => self.leave(now),
            Intent::Leaving { .. } | Intent::Withdrawing { .. } => return false,
        }
        true
    }

    /// Asks for a seat again, if we have hung up.
    pub(super) fn want_in(&mut self) {
        match self.intent {
            Intent::Leaving { .. } => {
                // The last member's hang-up ends the call within a moment, or else was none.
                if self.view().is_none_or(|it| it.seats.len() > 1 || it.seat_of(self.me).is_none())
                {
                    self.notes.stay.renew(self.me.1);
                }
                self.set_intent(Intent::Rejoining);
                self.seeker.ask_afresh();
            }
            Intent::Withdrawing { .. } => self.set_intent(Intent::In),
            Intent::In | Intent::Rejoining => {}
        }
    }

    /// Whether this call has closed `branch`, has no quorum, and still counts on this device.
    pub fn is_cut_off_heir_of(&self, branch: BranchId) -> bool {
        self.trail.closes(branch) && self.is_listed_with_others() && !self.has_quorum()
    }

    /// Takes a hang-up back if `ticket` can only lead here. Those who have hung up show nobody the way.
    pub fn take_old_ticket(&mut self, ticket: &Ticket) {
        if self.is_cut_off_heir_of(ticket.branch_id()) {
            self.want_in();
        }
    }

    /// Whether the person wants to be heard and to hear.
    pub fn is_off_hook(&self) -> bool {
        self.intent.is_in()
    }

    /// The same, or they have hung up and asked again.
    pub fn wants_in(&self) -> bool {
        self.intent.wants_in()
    }

    /// Whether a view has listed this device, so that it has a record here.
    pub fn is_member(&self) -> bool {
        self.disk.has_record()
    }

    /// Whether none has, and a request for a seat has left.
    pub fn awaits_first_seat(&self) -> bool {
        !self.is_member() && self.petition.outstanding().is_some()
    }

    /// Whether a member has taken that up, who may be alone. Any larger call can drop a silent seat.
    pub fn may_be_seated_by_one(&self) -> bool {
        self.awaits_first_seat()
            && self.seeker.assured_since().is_some()
            && self.view().is_none_or(|view| view.seats.len() == 1)
    }

    /// Whether the person is a member, and has not given that up by hanging up and asking again.
    pub fn holds_place(&self) -> bool {
        self.is_member() && self.intent != Intent::Rejoining && !self.asks_anew
    }

    pub(super) fn set_intent(&mut self, intent: Intent) {
        (self.intent, self.leave_dropped_at, self.stirred) = (intent, None, true);
        self.finder.steps_out &= !intent.is_in();
        self.telling.heed(None);
        (self.notes.leaving, self.notes.steps_out) = (!intent.wants_in(), self.finder.steps_out);
        if let Some(post) = self.post.as_mut().filter(|_| !intent.wants_in()) {
            post.opening = None;
        }
        self.save_decision();
    }

    /// Whether no proposer still holds our leave. One that does would record it as soon as it has a
    /// quorum, and so take our seat in mid-sentence.
    pub(super) fn has_leave_lapsed(&self, now: Time) -> bool {
        let life = WISH_LIFE + 2 * self.presence.round_trip();
        let passed_at = self.leave_dropped_at.or(self.agenda.leave_passed_at(self.me.0));
        passed_at.is_none_or(|at| now - at > life)
    }

    /// We may keep the seat that our leave names, and must then pass that leave to nobody.
    pub(super) fn take_back_leave(&mut self) {
        self.acts.withdraw(|_| true);
        self.agenda.withdraw_leave(self.me.0);
        self.set_intent(Intent::In);
        self.post.iter_mut().for_each(|post| post.is_asked_back = true);
        // No new view will say that we are back.
        if let Some(view) = self.seated_view() {
            self.emit(Event::Committed(Passage::new(view.clone(), None)));
            self.emit(Event::View(view));
        }
    }

    pub(super) fn pursue_leave(&mut self, now: Time, net: &mut dyn Net) {
        let view = self.view().cloned();
        let seat =
            view.as_ref().and_then(|view| view.seat(&self.me.0).filter(|_| view.seats.len() > 1));
        // Members show a leaver only the views up to its leave, and may no longer have those.
        let unshown = self.seeker.outrun_for(now, self.number())
            > UNSHOWN_AFTER + 4 * self.presence.round_trip();
        // The seat of another home's life is not ours to give up. But a recovery may need our signature.
        let is_anothers = self.is_stranger()
            && (self.intent == Intent::Rejoining || self.has_quorum() || self.is_said_to_be_live());
        let is_gone = is_anothers || unshown && self.intent == Intent::Rejoining;
        match (self.intent, seat.filter(|_| !is_gone)) {
            (Intent::In, _) => {
                // The disk did not know that we had left. We may hold the only proof of it.
                let gone = view.is_some_and(|view| {
                    view.seat(&self.me.0).is_none() && !view.dropped(&self.me.0)
                });
                self.asks_anew &= gone;
                let asked = self.invitation.ticket().is_some()
                    || self.awaits_channel()
                    || self.post.as_ref().is_some_and(|post| post.is_asked_back);
                if gone && !asked && self.tickets.newest().is_none() {
                    self.leave(now);
                }
            }
            (Intent::Leaving { since } | Intent::Withdrawing { since }, _)
                if now - since > LEAVE_FOR =>
            {
                self.end(Ending::Left)
            }
            (Intent::Withdrawing { .. }, Some(_)) => {
                if self.presence.quorate_for(now) > GUEST_LIFE {
                    self.set_intent(Intent::leaving(now));
                }
            }
            // A minority refuses both the leave and the join, so they stay the member that they were.
            (Intent::Rejoining, Some(_))
                if self.is_stranded(now)
                    && self.seeker.wanting_for(now) > TAKE_BACK_AFTER
                    && self.has_leave_lapsed(now) =>
            {
                self.take_back_leave()
            }
            // A leave waits for a full disk, and on a full wireless network for many views, above all a leader's.
            (Intent::Rejoining, Some(_))
                if self.leave_dropped_at.is_some()
                    || self.is_indispensable(&self.me.0)
                    || net.pressure(now).past == Past::Short =>
            {
                // The end of a heading would be signed again at once, and for ever.
                self.acts.withdraw(|act| !matches!(act, Act::Head(_, None)));
                self.agenda.withdraw_leave(self.me.0);
                self.leave_dropped_at.get_or_insert(now);
                if self.has_leave_lapsed(now) {
                    self.take_back_leave()
                }
            }
            (_, Some(_)) if self.is_stranger() => {}
            (_, Some(seat)) => {
                // A second kind of act for one seat would only compete with the first.
                let acts = [self.notes.stay.leave(seat), Act::StepOut(seat.since)];
                if !self.acts.any(|it| acts.contains(it)) {
                    let act = acts[usize::from(self.finder.steps_out)];
                    self.acts.sign(self.branch_id, act, &self.who.identity);
                }
            }
            (Intent::Rejoining, None) => {
                self.asks_anew = true;
                self.take_back_leave()
            }
            (Intent::Leaving { since } | Intent::Withdrawing { since }, None) => {
                self.wake_by(now + PROBE_EVERY);
                let may_be_seated =
                    self.may_yet_be_seated(now, net, view.as_deref()) && now - since < LINGER_FOR;
                let may_go = |view: Arc<View>| {
                    self.is_dispensable(now, net, &view)
                        && !self.hands_on(now, net, &view)
                        && !self.stays_for_skipped(now, net)
                };
                if !may_be_seated && view.is_none_or(may_go) {
                    self.end(Ending::Left);
                }
            }
        }
    }

    /// Whether a full disk holds up our leave, or an expulsion.
    pub(super) fn is_held_up_by_a_full_disk(&self) -> bool {
        let Some(view) = self.view() else { return false };
        let is_due_to_go = |member: &DeviceId| match *member == self.me.0 {
            true => !self.intent.wants_in(),
            false => self.polls.condemns(view, member),
        };
        let mut members = view.seats.iter().map(|seat| &seat.device);
        members.any(|member| is_due_to_go(member) && self.is_indispensable(member))
    }

    /// Whether a full disk would leave the rest without a majority, so that `member` must stay.
    fn is_indispensable(&self, member: &DeviceId) -> bool {
        let rest = self.presence.seats().iter().filter(|seat| seat.device != *member);
        let full = rest.clone().filter(|seat| seat.in_touch && seat.status.is(Flag::Unwritable));
        let full = full.count();
        self.presence.is_quorate() && full > 0 && 2 * full >= rest.count()
    }

    /// Whether a request of ours could still be in a ballot. To forget the call then would leave a
    /// seat without a vote. It is safe once a leader with a quorum has had time to act on it.
    fn may_yet_be_seated(&mut self, now: Time, net: &mut dyn Net, view: Option<&View>) -> bool {
        let Some((request, chance_at)) = self.petition.outstanding().cloned() else { return false };
        let is_void =
            |view| matches!(request.judge(view), Err(Objection::Stale | Objection::Barred));
        if view.is_some_and(is_void) {
            return false;
        }
        // With no view we cannot see what became of it.
        let is_held_up = view.is_none_or(|view| {
            let leader = *self.presence.reach(view.index(&view.leader).expect("listed"));
            self.presence.probe(now, net, &leader.voice, chance_at);
            !leader.in_touch
                || [Flag::NoQuorum, Flag::DiskTrouble].iter().any(|it| leader.status.is(*it))
        });
        if is_held_up {
            self.petition.keep_outstanding(now);
        }
        is_held_up || now - chance_at < WISH_LIFE
    }

    /// Whether the call can go on without the certificate that we hold.
    fn is_dispensable(&mut self, now: Time, net: &mut dyn Net, view: &View) -> bool {
        let waited = now - self.round.began_at;
        if view.seat(&self.me.0).is_some() {
            // We are the last. Those who left just before us are waiting to hear that we know.
            // But an old disk may have lost the view by which we seated another, who now needs us.
            let is_outrun = self.presence.may_be_behind(view.number) && waited < GUEST_LIFE;
            return !(self.round.campaign.is_under_way() || is_outrun)
                && (view.number.0 == 1 || waited > ms(150) + 2 * self.presence.round_trip());
        }
        // Whoever is left alone in a rung call made this view, and hangs up before it could be asked.
        if view.charter.rung && view.seats.len() == 1 {
            return true;
        }
        let seats = self.presence.seats();
        let vouches =
            |seat: &Reach| seat.status.view == view.number && seat.status.is(Flag::Settled);
        let known = self.is_settled()
            || seats.iter().any(|seat| vouches(seat) || seat.status.view > view.number);
        // The leader hears from all within a beat, so the rest are asked only if they are few or it
        // does not say.
        let few = seats.len() <= FEW;
        let all = few || waited > self.presence.patience();
        let asked = |seat: &Reach| seat.device == view.leader || (all && !has_saved(seat, view));
        if !known && (few || waited > BEAT) {
            self.presence.probe_seats(now, net, self.round.began_at, asked);
        }
        let was_voter = view
            .absentee(&self.me.0)
            .is_some_and(|gone| !gone.dropped && gone.since == view.number);
        known || !was_voter || waited > LINGER_FOR
    }

    /// Whether a majority of the newest view is known to have saved it.
    pub(super) fn is_settled(&self) -> bool {
        let seats = self.presence.seats().iter();
        self.view().is_some_and(|it| {
            seats.filter(|seat| has_saved(seat, it)).nth(it.majority() - 1).is_some()
        })
    }
}

fn has_saved(seat: &Reach, view: &View) -> bool {
    seat.status.view == view.number && !seat.status.is(Flag::Unsaved)
}
