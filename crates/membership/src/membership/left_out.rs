//! Why somebody is kept out: the one reason that a person is shown, from the state and the time.
//!
//! Without a quorum nobody can be given a seat or a key, and the peer starts no other call unasked.
//! So both are told: whoever has no voice, and the members, since it may take one of them to regroup.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::Net;

use super::Membership;
use crate::message::{Answer, Flag};
use crate::presence::Reach;
use crate::telling::TELL_BY;
use crate::tuning::{FEW, GUEST_LIFE, REPEAT_EVERY, UNREACHABLE_AFTER};
use crate::{Event, Refusal, Standing, ViewNumber};

/// A quorum that is missing for less than this is nothing to tell a person.
const TELL_AFTER: Duration = ms(1_000);
/// How long a recovery gets, once everybody that it needs is in touch.
const RECOVERY_TAKES: Duration = ms(3_000);
/// How long the next to restart may take to come in touch, for each seat. A knock and a bulletin
/// add two round trips.
const GATHERS_ONE: Duration = ms(25);
/// How often the clocks are read while a telling may fall due. Knocks can be seconds apart.
const LOOK_EVERY: Duration = ms(100);
/// No longer round trip keeps a person waiting.
const LONGEST_TRIP: Duration = ms(500);

/// What has happened since the peer last reached a quorum.
#[derive(Default)]
pub(super) struct LeftOut {
    /// When somebody who belongs with us, and shares no key with us, last knocked or answered.
    met_at: Option<Time>,
    /// The most members who have been in touch, and when that last grew.
    gathered: (usize, Time),
    whole: Option<Whole>,
    /// The view whose recovery we have signed.
    signed: Option<ViewNumber>,
}

/// All the members of a view have lately been in touch, with us or with a founder.
#[derive(Clone, Copy)]
struct Whole {
    view: ViewNumber,
    since: Time,
    last_at: Time,
}

impl Membership {
    /// Whether this peer has a seat and the key, so that it can talk without a quorum.
    pub fn has_voice(&self) -> bool {
        self.view().is_some_and(|view| view.seat_of(self.me).is_some()) && self.has_key()
    }

    /// Whether this peer and another that is in touch are both there to talk: each is seated in its
    /// present life, and the other has not hung up. Either may be borrowing the key.
    pub fn has_company(&self) -> bool {
        let is_seated = |holder| self.view().is_some_and(|view| view.seat_of(holder).is_some());
        let stays = |it: &Reach| is_seated((it.device, it.voice)) && !it.status.is(Flag::Leaving);
        is_seated(self.me) && self.others_in_touch().any(stays)
    }

    /// Notes that somebody whom the call would admit is in reach.
    pub(super) fn meet_outsider(&mut self, now: Time) {
        self.left_out.met_at = Some(now);
    }

    pub(super) fn has_met_outsider(&self, now: Time) -> bool {
        self.left_out.met_at.is_some_and(|at| now - at < GUEST_LIFE)
    }

    /// Notes an answer from somebody whom we trust. One with a quorum is a way in, or an offer.
    pub(super) fn meet_answerer(&mut self, now: Time, answer: &Answer) {
        let seat = self.view().and_then(|view| view.seat_of((answer.device, answer.incarnation)));
        let shares_key = answer.branch_id == self.branch_id && seat.is_some() && self.has_voice();
        if !(answer.quorate || shares_key) {
            self.meet_outsider(now);
        }
    }

    /// Whether we ourselves know of somebody who is kept out. The members in touch are told so.
    pub(super) fn knows_of_outsider(&self, now: Time, net: &dyn Net) -> bool {
        if !self.presence.is_quorate() {
            // One who has restarted may take half a second more to find the hub of a large side.
            let passes_on =
                self.presence.is_large() && self.has_voice() && !net.pressure(now).filled;
            let says_so = |it: &Reach| it.status.is(Flag::KeepsOut) && !self.is_voiced(it);
            return self.has_met_outsider(now) || passes_on && self.others_in_touch().any(says_so);
        }
        let Some(view) = self.view().filter(|_| now - self.round.began_at >= TELL_BY) else {
            return false;
        };
        // Its sender may give up, but the vote that it has caused stays open.
        if self.is_stalled() && self.round.is_unsettled() {
            return true;
        }
        let mut requests = self.agenda.applications().map(|it| &it.request);
        requests.any(|request| {
            let came_at = self.agenda.applied_at(request.claim.device);
            // A knock can come from somebody who hears nothing, and that is not the call's fault.
            let hears_us = || net.health(&request.claim.incarnation)?.in_touch_at;
            came_at.is_some_and(|at| now - at >= TELL_BY)
                && self.presence.quorate_for(now) >= TELL_BY
                && hears_us().is_some()
                && self.is_admitted(view, request)
        })
    }

    /// Whether the call has a quorum, and has for a while decided nothing that it should have.
    pub fn is_stalled(&self) -> bool {
        self.presence.is_quorate() && self.refusal() == Some(Refusal::Stalled)
    }

    fn is_said_to_keep_out(&self) -> bool {
        let is_quorate = self.presence.is_quorate();
        self.others_in_touch().any(|seat| {
            seat.status.is(Flag::KeepsOut)
                && seat.status.is(Flag::NoQuorum) != is_quorate
                && seat.status.view == self.number()
        })
    }

    /// Whether somebody is in reach with whom we cannot talk.
    pub(super) fn is_kept_apart(&self, now: Time) -> bool {
        // One who is at a later view has news for us, and may have found the quorum.
        let is_cut_off = |seat: &Reach| !self.is_voiced(seat) && seat.status.view <= self.number();
        self.has_met_outsider(now)
            || self.awaits_former_members(now)
            || self.is_said_to_keep_out()
            || self.offers.any() && !self.has_voice()
            || self.others_in_touch().any(|seat| !self.has_voice() || is_cut_off(seat))
    }

    /// Whether the members in touch say that there is no quorum: all of them, or so many that the rest
    /// are too few.
    fn is_said_to_lack_majority(&self) -> bool {
        let deny = self.others_in_touch().filter(|seat| seat.status.is(Flag::NoQuorum)).count();
        let listed = self.view().filter(|view| view.seat(&self.me.0).is_some());
        let are_too_few = listed.is_some_and(|view| view.seats.len() - deny <= view.majority());
        deny > 0
            && (deny == self.others_in_touch().count() || are_too_few)
            && !self.presence.is_quorate()
    }

    /// Whether a member says on its link that it has a quorum. No former member can speak for that one.
    pub(super) fn is_said_to_be_live(&self) -> bool {
        let is_live = |it: &Reach| it.standing == Standing::Sure && !it.status.is(Flag::NoQuorum);
        !self.has_voice() && self.others_in_touch().any(is_live) && !self.is_said_to_lack_majority()
    }

    /// Whether the members gainsay any assurance of a seat. On a full wireless network quorums come and go.
    pub(super) fn is_gainsaid(&self, now: Time, net: &dyn Net) -> bool {
        self.telling.is_overdue(now) && self.is_said_to_lack_majority() && !net.pressure(now).filled
    }

    /// What a person is shown, if anything.
    pub fn refusal(&self) -> Option<Refusal> {
        self.telling.shown()
    }

    /// Tells the person why they, or somebody in reach, must wait.
    pub(super) fn tell_left_out(&mut self, now: Time, net: &dyn Net) {
        let has_voice = self.intent.is_in() && self.has_voice();
        if let Some(due) = self.telling.watch(now, self.intent.wants_in() && !has_voice) {
            self.wake_by(due);
        }
        if self.presence.is_quorate() || !self.intent.is_in() {
            let met_at = (has_voice && self.is_losing_quorum(now, net)).then_some(now);
            self.left_out = LeftOut { met_at, ..LeftOut::default() };
        }
        if has_voice && !self.seeker.is_knocking() {
            self.telling.heed(None);
        }
        let reason = self.reason(now, net);
        self.telling.handle_phase(self.phase);
        if let Some(news) = self.telling.show(now, reason) {
            self.emit(Event::Refused(news));
        }
        self.note_telling(now);
    }

    fn reason(&mut self, now: Time, net: &dyn Net) -> Option<Refusal> {
        let is_quorate = self.presence.is_quorate();
        if self.is_held_up_by_a_full_disk() {
            return Some(Refusal::FullDisk);
        } else if !self.intent.is_in() {
            return (self.is_listed_with_others() && !is_quorate).then_some(Refusal::CutOff);
        }
        let is_unheard = self.is_unheard(now, net);
        let matters = !is_quorate || self.telling.verdict().is_some();
        let is_apart = matters && self.is_kept_apart(now);
        let verdict = self.telling.verdict().filter(|_| !is_unheard || is_apart);
        if self.seeker.is_knocking() && !is_unheard && self.is_unproven(now, net) {
            return Some(Refusal::Unproven);
        }
        // A call that has just seated its second member has no quorum until it hears from them, and
        // whoever waits on its channel must not be advised to open another.
        let may_settle = self.post.is_some() && !self.disk.has_record();
        match verdict {
            Some(Refusal::CutOff) if may_settle || is_quorate => {}
            Some(verdict) => return Some(verdict),
            None => {}
        }
        if is_quorate && self.left_out.met_at.is_some() {
            return Some(Refusal::CutOff);
        } else if is_quorate {
            let is_stalled = self.knows_of_outsider(now, net) || self.is_said_to_keep_out();
            return is_stalled.then_some(Refusal::Stalled);
        }
        let is_seated = self.view().is_some_and(|view| view.seat_of(self.me).is_some());
        let is_answered = self.invitation.ticket().is_some() && self.seeker.answerers().count() > 0;
        if is_apart
            || verdict.is_some()
            || !self.has_voice() && (is_seated || is_answered && !is_unheard)
        {
            self.wake_by(now + LOOK_EVERY);
            self.is_left_out(now, net).then_some(Refusal::CutOff)
        } else {
            let silence = if self.post.is_some() { Refusal::NoCall } else { Refusal::Unreachable };
            (is_unheard && !is_seated && !self.sights_a_call(now)).then_some(silence)
        }
    }

    /// Whether somebody waits for a seat, and a member whose vote that takes has stopped answering. By the
    /// time that a person has acted on this, the quorum is back or known to be gone.
    pub(super) fn is_losing_quorum(&self, now: Time, net: &dyn Net) -> bool {
        let mut requests = self.agenda.applications().map(|it| &it.request);
        let is_telling =
            !(self.agenda.is_empty() || self.presence.is_large() || net.pressure(now).filled);
        is_telling
            && !self.presence.has_quorum(|seat| !self.presence.has_fallen_silent(now, seat))
            && self.view().is_some_and(|view| requests.any(|it| self.is_admitted(view, it)))
    }

    /// Whether we have knocked for long enough to say that nobody answers.
    fn is_unheard(&self, now: Time, net: &dyn Net) -> bool {
        match self.is_stand_in() {
            true => self.has_swept(now) || self.telling.is_overdue(now) || self.refusal().is_some(),
            false => {
                self.seeker.unanswered_for(now)
                    > UNREACHABLE_AFTER + 8 * net.pressure(now).wait.likely
            }
        }
    }

    /// Whether it is time to say that nobody in reach can give a seat.
    fn is_left_out(&mut self, now: Time, net: &dyn Net) -> bool {
        if self.is_stand_in() {
            return self.is_unheard(now, net);
        }
        let unhelped_for = self.seeker.unhelped_for(now);
        let shown_for = self.telling.shown_for(now, Refusal::CutOff);
        // A member has waited for the silent since before it first knocked, unless a queue hides them.
        let has_waited = self.has_voice()
            && !net.pressure(now).filled
            && !self.seeker.is_sponsored(now)
            && self.presence.seats().iter().any(|seat| !seat.in_touch);
        let is_told = shown_for.is_some_and(|it| has_waited || it <= unhelped_for);
        let may_close = now < self.may_close_by(now, net);
        if may_close && !(is_told && (self.left_out.whole.is_none() || self.offers.any())) {
            return false;
        }
        let is_in_vain = self.is_stranded(now) && (has_waited || unhelped_for > TELL_AFTER);
        is_told || self.is_gainsaid(now, net) || is_in_vain && !self.is_said_to_be_live()
    }

    /// Until when those who are coming back may yet close the call. A regroup would take the air that
    /// a recovery needs, and its signers.
    fn may_close_by(&mut self, now: Time, net: &dyn Net) -> Time {
        let seats = self.presence.seats();
        let here = seats.iter().filter(|seat| seat.in_touch);
        let (all, voiced) = (seats.len(), here.clone().filter(|it| self.is_voiced(it)).count());
        let here = here.count();
        if here > self.left_out.gathered.0 {
            self.left_out.gathered = (here, now);
        }
        let trip = self.trip();
        let (grew_at, gathering) = (self.left_out.gathered.1, GATHERS_ONE * all as u32 + 2 * trip);
        // A recovery cannot do without one who stays away, but on a full wireless network some are always late.
        let hurries = self.is_gainsaid(now, net);
        let slack = if hurries { trip } else { 2 * gathering };
        let (view, lapse) = (self.number(), REPEAT_EVERY + slack);
        let has_lapsed = |it: &Whole| here < all && now - it.last_at >= lapse;
        self.left_out.whole.take_if(|it| it.view != view || has_lapsed(it));
        let signs = self.has_closed() && self.left_out.signed.replace(view) != Some(view);
        if here == all || signs {
            self.left_out.whole.get_or_insert(Whole { view, since: now, last_at: now }).last_at =
                now;
        }
        if let Some(whole) = self.left_out.whole.filter(|_| self.may_close(net)) {
            (whole.since + 2 * gathering + RECOVERY_TAKES).min(whole.last_at + lapse)
        } else if all > FEW && voiced + 1 < here && net.pressure(now).filled {
            // Word of who has restarted, and of who is back, waits behind their knocks.
            grew_at + gathering + RECOVERY_TAKES
        } else if all > FEW && 2 * voiced < here {
            grew_at + gathering
        } else {
            now
        }
    }

    fn trip(&self) -> Duration {
        self.presence.round_trip().max(self.seeker.round_trip()).min(LONGEST_TRIP)
    }

    pub(super) fn others_in_touch(&self) -> impl Iterator<Item = &Reach> {
        self.presence.seats().iter().filter(|seat| seat.in_touch && seat.device != self.me.0)
    }

    fn is_voiced(&self, seat: &Reach) -> bool {
        self.view().is_some_and(|view| view.seat_of((seat.device, seat.voice)).is_some())
            && !seat.status.is(Flag::Keyless)
    }
}
