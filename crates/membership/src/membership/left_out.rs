//! Telling people that a frozen call keeps them from talking with somebody in reach.
//!
//! Without a quorum nobody can be given a seat or a key, and the peer starts no other call unasked.
//! So both are told: whoever has no voice, and the members, since it may take one of them to regroup.

use std::time::Duration;

use muster_link::{Time, ms};

use super::Membership;
use crate::Refusal;
use crate::message::{Answer, Flag};
use crate::presence::Reach;
use crate::tuning::{FEW, GUEST_LIFE};

/// A quorum that is missing for less than this is nothing to tell a person.
const TELL_AFTER: Duration = ms(1_000);
/// How long a closing gets, once everybody that it needs is in touch.
const CLOSING_TAKES: Duration = ms(3_000);
/// How long the next to restart may take to come in touch, for each seat.
const GATHERS_ONE: Duration = ms(25);

/// What has happened since the peer last reached a quorum.
#[derive(Default)]
pub(super) struct LeftOut {
    /// When somebody who belongs with us, and shares no key with us, last knocked or answered.
    met_at: Option<Time>,
    /// The most members who have been in touch, and when that last grew.
    gathered: (usize, Time),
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
        } else if matches!(self.refusal, None | Some(Refusal::Unreachable | Refusal::NoCall)) {
            let closes_by = self.may_close_by(now);
            if now < closes_by {
                self.wake_by(closes_by);
            } else if self.is_stranded(now) && self.seeker.unsponsored_for(now) >= TELL_AFTER {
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
        let (grew_at, gathering) = (self.left_out.gathered.1, GATHERS_ONE * all as u32);
        if here == all && self.may_close() {
            grew_at + 2 * gathering + CLOSING_TAKES
        } else if all > FEW && 2 * voiced < here {
            grew_at + gathering
        } else {
            now
        }
    }

    fn is_voiced(&self, seat: &Reach) -> bool {
        self.view().is_some_and(|view| view.seat_of((seat.device, seat.voice)).is_some())
            && !seat.status.is(Flag::Keyless)
    }
}
