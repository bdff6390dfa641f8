//! Telling people that a frozen call keeps them from talking with somebody in reach.
//!
//! Without a quorum nobody can be given a seat or a key, and the peer starts no other call unasked.
//! So both are told: whoever has no voice, and the members, since it may take one of them to regroup.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::Net;

use super::Membership;
use crate::message::{Answer, Flag};
use crate::presence::Reach;
use crate::tuning::{FEW, GUEST_LIFE, REPEAT_EVERY};
use crate::{Refusal, ViewNumber};

/// A quorum that is missing for less than this is nothing to tell a person.
const TELL_AFTER: Duration = ms(1_000);
/// By then somebody with no voice is told, even if it was promised a seat in between. Members take
/// up to two seconds to miss their quorum, and promise seats meanwhile.
const TELL_BY: Duration = ms(2_400);
/// For how long the members must say that there is no quorum, to outweigh a promise of a seat.
const GAINSAID_FOR: Duration = ms(1_800);
/// How long a closing gets, once everybody that it needs is in touch.
const CLOSING_TAKES: Duration = ms(3_000);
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
    /// The view whose closing we have signed.
    signed: Option<ViewNumber>,
    /// Since when the person has wanted a voice and had none. A quorum that gives none changes nothing.
    voiceless_since: Option<Time>,
    /// At which view the members have said all along that there is no quorum, and since when.
    gainsaid: Option<(ViewNumber, Time)>,
    /// That has lasted long enough to void any promise of a seat that stood then.
    has_doubted: bool,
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

    /// Notes an answer from somebody whom we trust. One with a quorum is a way in, or an offer.
    pub(super) fn meet_answerer(&mut self, now: Time, answer: &Answer) {
        let seat = self.view().and_then(|view| view.seat_of((answer.device, answer.incarnation)));
        let shares_key = answer.call == self.call && seat.is_some() && self.has_voice();
        if !(answer.quorate || shares_key) {
            self.meet_outsider(now);
        }
    }

    /// Whether somebody is in reach with whom we cannot talk.
    pub(super) fn is_kept_apart(&self, now: Time) -> bool {
        // One who is at a later view has news for us, and may have found the quorum.
        let is_cut_off = |seat: &Reach| !self.is_voiced(seat) && seat.status.view <= self.number();
        self.left_out.met_at.is_some_and(|at| now - at < GUEST_LIFE)
            || self.offer.is_some() && !self.has_voice()
            || self.others_in_touch().any(|seat| !self.has_voice() || is_cut_off(seat))
    }

    /// Whether the members in touch say that there is no quorum: all of them, or so many that the rest
    /// are too few.
    fn is_said_to_be_frozen(&self) -> bool {
        let deny = self.others_in_touch().filter(|seat| seat.status.is(Flag::NoQuorum)).count();
        let listed = self.view().filter(|view| view.seat(&self.me.0).is_some());
        let are_too_few = listed.is_some_and(|view| view.seats.len() - deny <= view.majority());
        deny > 0
            && (deny == self.others_in_touch().count() || are_too_few)
            && !self.presence.is_quorate()
    }

    /// Stops believing in a seat that the members gainsay, and of which no view has come. Any former
    /// member can promise one, and would keep the person from being told and from regrouping.
    fn weigh_promise(&mut self, now: Time, net: &dyn Net) {
        let number = self.number();
        let since =
            self.left_out.gainsaid.filter(|(view, _)| *view == number).map_or(now, |it| it.1);
        let since = since.max(self.downloading_at(net).unwrap_or_default());
        // On a full radio quorums come and go, and a seat takes long.
        let is_gainsaid =
            !self.has_voice() && self.is_said_to_be_frozen() && !net.pressure(now).filled;
        self.left_out.gainsaid = is_gainsaid.then_some((number, since));
        self.left_out.has_doubted &= is_gainsaid;
        // Only once, since a later promise may be the first word of a heal.
        let is_due = is_gainsaid && now - since > GAINSAID_FOR + 2 * self.trip();
        if is_due && !std::mem::replace(&mut self.left_out.has_doubted, true) {
            self.seeker.void_promise(now);
        }
    }

    /// Whether it is time to say that nobody can give us a seat, if we `must_wait` for so long.
    pub(super) fn has_waited_in_vain(&self, now: Time, net: &dyn Net, must_wait: Duration) -> bool {
        let waited = self.seeker.unhelped_for(now);
        // A regroup would fill a full radio further.
        let is_soon_enough = waited > REPEAT_EVERY && !net.pressure(now).filled;
        waited > must_wait
            || self.is_overdue(now) && (is_soon_enough || self.seeker.has_void_promise())
    }

    fn is_overdue(&self, now: Time) -> bool {
        self.left_out.voiceless_since.is_some_and(|since| now - since >= TELL_BY)
            && self.is_said_to_be_frozen()
    }

    pub(super) fn tell_left_out(&mut self, now: Time, net: &dyn Net) {
        let since = self.left_out.voiceless_since.or(Some(now));
        let voiceless_since = since.filter(|_| self.intent.is_in() && !self.has_voice());
        self.left_out.voiceless_since = voiceless_since;
        self.weigh_promise(now, net);
        if self.presence.is_quorate() || !self.intent.is_in() {
            self.left_out = LeftOut { voiceless_since, ..LeftOut::default() };
        } else if !self.is_kept_apart(now) {
            let has_voice = self.has_voice();
            self.refusal.take_if(|refusal| has_voice && *refusal == Refusal::CutOff);
        } else {
            let closes_by = self.may_close_by(now, net);
            let untold =
                matches!(self.refusal, None | Some(Refusal::Unreachable | Refusal::NoCall));
            if now < closes_by {
                self.wake_by(closes_by);
            } else if untold
                && self.is_stranded(now)
                && self.has_waited_in_vain(now, net, TELL_AFTER)
            {
                self.refuse(Refusal::CutOff);
            } else if untold {
                self.wake_by(now + LOOK_EVERY);
            }
        }
    }

    /// Until when those who are coming back may yet close the call. A regroup would take the air that
    /// a closing needs, and its signers.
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
        // A closing cannot do without one who stays away, but on a full radio some are always late.
        let hurries = self.is_overdue(now) && !net.pressure(now).filled;
        let slack = if hurries { trip } else { 2 * gathering };
        let (view, lapse) = (self.number(), REPEAT_EVERY + slack);
        let has_lapsed = |it: &Whole| here < all && now - it.last_at >= lapse;
        self.left_out.whole.take_if(|it| it.view != view || has_lapsed(it));
        let signs = self.has_closed() && self.left_out.signed.replace(view) != Some(view);
        if here == all || signs {
            // Whoever was told while some were missing has no more cause to regroup.
            let begins =
                self.left_out.whole.is_none() && self.may_close(net) && self.offer.is_none();
            self.refusal.take_if(|refusal| begins && *refusal == Refusal::CutOff);
            self.left_out.whole.get_or_insert(Whole { view, since: now, last_at: now }).last_at =
                now;
        }
        if let Some(whole) = self.left_out.whole.filter(|_| self.may_close(net)) {
            (whole.since + 2 * gathering + CLOSING_TAKES).min(whole.last_at + lapse)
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
