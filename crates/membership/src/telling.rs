//! The clock of somebody who is outside a call, and what they have been told.
//!
//! Only a voice stops it, which takes a certified view and its key. Anybody can answer a knock, so an
//! answer can change the reason that is given, and never the time.

use std::time::Duration;

use muster_base::{Time, ms};

use crate::message::Verdict;
use crate::{Phase, Refusal};

/// Whoever has been outside for so long is told, and a call that has kept a request so long is stalled.
pub const TELL_BY: Duration = ms(2_500);

#[derive(Default)]
pub(crate) struct Telling {
    /// Since when the person has wanted a voice and had none.
    outside_since: Option<Time>,
    /// What we were last refused with at a door.
    verdict: Option<Refusal>,
    /// Whether a member has said that the people are being asked about us.
    is_voted_on: bool,
    /// What the person is shown, and since when.
    shown: Option<(Refusal, Time)>,
    /// Their phase, and whether they have been told of it since. That reads as the end of the wait.
    phase: Option<Phase>,
    is_overtaken: bool,
}

impl Telling {
    /// Starts or stops the clock. Gives when it runs out, if that is still to come.
    pub fn watch(&mut self, now: Time, is_outside: bool) -> Option<Time> {
        self.outside_since = is_outside.then(|| self.outside_since.unwrap_or(now));
        self.is_voted_on &= is_outside;
        self.outside_since.map(|since| since + TELL_BY).filter(|due| now < *due)
    }

    /// Goes on with the clock of the branch at which the person asked before.
    pub fn carry_on(&mut self, old: &Self) {
        self.outside_since = old.outside_since.or(self.outside_since);
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.outside_since.is_some_and(|since| now - since >= TELL_BY)
    }

    pub fn verdict(&self) -> Option<Refusal> {
        self.verdict
    }

    /// Takes somebody's word. `None` is that of a member who will see to our seat.
    pub fn heed(&mut self, verdict: Option<Refusal>) {
        self.verdict = verdict;
    }

    /// Takes what an answer says of a vote on us. One that only bids us wait says nothing.
    pub fn follow_vote(&mut self, verdict: Verdict) {
        if verdict != Verdict::Wait {
            self.is_voted_on = verdict == Verdict::Voting;
        }
    }

    /// Whether that is all that we are known to wait for.
    pub fn is_voted_on(&self) -> bool {
        self.is_voted_on && matches!(self.shown(), None | Some(Refusal::Stalled))
    }

    pub fn shown(&self) -> Option<Refusal> {
        self.shown.map(|(reason, _)| reason)
    }

    /// For how long the person has been shown `reason`, if they are.
    pub fn shown_for(&self, now: Time, reason: Refusal) -> Option<Duration> {
        self.shown.filter(|(shown, _)| *shown == reason).map(|(_, since)| now - since)
    }

    pub fn handle_phase(&mut self, phase: Option<Phase>) {
        self.is_overtaken = std::mem::replace(&mut self.phase, phase) != phase
            && matches!(phase, Some(Phase::CutOff | Phase::Returning));
    }

    /// Shows the best `reason` known, or that there is none. Gives what is news to the person.
    pub fn show(&mut self, now: Time, reason: Option<Refusal>) -> Option<Refusal> {
        let reason = reason.or(self.is_overdue(now).then_some(Refusal::Stalled));
        let is_overtaken = std::mem::take(&mut self.is_overtaken);
        if reason == self.shown() {
            return reason.filter(|_| is_overtaken);
        }
        self.shown = reason.map(|reason| (reason, now));
        reason
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_word_puts_the_telling_off_or_takes_it_back() {
        let (mut telling, at) = (Telling::default(), |millis| Time::default() + ms(millis));
        for millis in (0..10_000).step_by(100) {
            telling.watch(at(millis), true);
            telling.heed(None);
            telling.show(at(millis), None);
            assert_eq!(telling.shown(), (millis >= 2_500).then_some(Refusal::Stalled));
        }
        telling.watch(at(10_000), false);
        telling.show(at(10_000), None);
        assert_eq!(telling.shown(), None);
    }

    #[test]
    fn a_reason_that_outlasts_a_phase_is_told_anew() {
        let (mut telling, now) = (Telling::default(), Time::default());
        let news = [Phase::CutOff, Phase::CutOff, Phase::Returning, Phase::Returning].map(|it| {
            telling.handle_phase(Some(it));
            telling.show(now, Some(Refusal::CutOff)).is_some()
        });
        assert_eq!(news, [true, false, true, false]);
    }
}
