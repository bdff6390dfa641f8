//! Telling people that a frozen call keeps them from talking with somebody in reach.
//!
//! Without a quorum nobody can be given a seat or a key, and the peer starts no other call unasked.
//! So both are told: whoever has no voice, and the members, since it may take one of them to regroup.

use std::time::Duration;

use muster_link::{Time, ms};

use super::Membership;
use crate::message::{Answer, Flag};
use crate::presence::Reach;
use crate::tuning::{FEW, GUEST_LIFE};
use crate::{Refusal, ViewNumber};

/// A quorum that is missing for less than this is nothing to tell a person.
const TELL_AFTER: Duration = ms(1_000);
/// How long a closing gets, once everybody that it needs is in touch.
const CLOSING_TAKES: Duration = ms(3_000);
/// How long the next to restart may take to come in touch, for each seat. A knock and a bulletin
/// add two round trips.
const GATHERS_ONE: Duration = ms(25);
/// No longer round trip keeps a person waiting.
const LONGEST_TRIP: Duration = ms(500);

/// What has happened since the peer last reached a quorum.
#[derive(Default)]
pub(super) struct LeftOut {
    /// When somebody who belongs with us, and shares no key with us, last knocked or answered.
    met_at: Option<Time>,
    /// The most members who have been in touch, and when that last grew.
    gathered: (usize, Time),
    /// The view whose members have all been in touch, with us or with a founder, and since when. On a
    /// full radio some are always late.
    whole: Option<(ViewNumber, Time)>,
}

impl Membership {
    /// Whether this peer has a seat and the key, so that it can talk without a quorum.
    pub fn has_voice(&self) -> bool {
        self.view().is_some_and(|view| view.seat_of(self.me).is_some()) && self.has_key()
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
        let mut others =
            self.presence.seats().iter().filter(|seat| seat.in_touch && seat.device != self.me.0);
        self.left_out.met_at.is_some_and(|at| now - at < GUEST_LIFE)
            || self.offer.is_some() && !self.has_voice()
            || others.any(|seat| !(self.has_voice() && self.is_voiced(seat)))
    }

    pub(super) fn tell_left_out(&mut self, now: Time) {
        if self.presence.is_quorate() || !self.intent.is_in() {
            self.left_out = LeftOut::default();
        } else if !self.is_kept_apart(now) {
            let has_voice = self.has_voice();
            self.refusal.take_if(|refusal| has_voice && *refusal == Refusal::CutOff);
        } else {
            let closes_by = self.may_close_by(now);
            let untold =
                matches!(self.refusal, None | Some(Refusal::Unreachable | Refusal::NoCall));
            if now < closes_by {
                self.wake_by(closes_by);
            } else if untold
                && self.is_stranded(now)
                && self.seeker.unsponsored_for(now) >= TELL_AFTER
            {
                self.refuse(Refusal::CutOff);
            }
        }
    }

    /// Until when those who are coming back may yet close the call. A regroup would take the air that
    /// a closing needs, and its signers.
    fn may_close_by(&mut self, now: Time) -> Time {
        let seats = self.presence.seats();
        let here = seats.iter().filter(|seat| seat.in_touch);
        let (all, voiced) = (seats.len(), here.clone().filter(|it| self.is_voiced(it)).count());
        let here = here.count();
        if here > self.left_out.gathered.0 {
            self.left_out.gathered = (here, now);
        }
        if (here == all || self.has_closed()) && self.whole_since().is_none() {
            self.left_out.whole = Some((self.number(), now));
            // Whoever was told while some were missing has no more cause to regroup.
            let is_closing = self.may_close() && self.offer.is_none();
            self.refusal.take_if(|refusal| is_closing && *refusal == Refusal::CutOff);
        }
        let trip = self.presence.round_trip().max(self.seeker.round_trip()).min(LONGEST_TRIP);
        let (grew_at, gathering) = (self.left_out.gathered.1, GATHERS_ONE * all as u32 + 2 * trip);
        if let Some(since) = self.whole_since().filter(|_| self.may_close()) {
            since + 2 * gathering + CLOSING_TAKES
        } else if all > FEW && 2 * voiced < here {
            grew_at + gathering
        } else {
            now
        }
    }

    fn whole_since(&self) -> Option<Time> {
        self.left_out.whole.filter(|(number, _)| *number == self.number()).map(|(_, since)| since)
    }

    fn is_voiced(&self, seat: &Reach) -> bool {
        self.view().is_some_and(|view| view.seat_of((seat.device, seat.voice)).is_some())
            && !seat.status.is(Flag::Keyless)
    }
}
