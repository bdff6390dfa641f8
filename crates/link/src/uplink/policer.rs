//! A limit that drops what is over it, and queues nothing, as a hotspot's for each guest may.
//!
//! No delay shows it. What does is that much of our media is lost on the way out, while little is lost on
//! the way in. What then arrives is taken for the limit. If the loss outlasts a few such cuts it was the
//! weather's, and the limit goes. See journal/help-from-the-network.md.

use std::time::Duration;

use muster_base::{Incarnation, Time, ms};

use super::LEAST_CAP;

/// Loss is a sign if it is this share, and half as much again as the loss inward.
const LOSSY: f32 = 0.04;
/// A verdict takes so long a count, of so many datagrams. So many must be lost for a cut.
const SPAN: Duration = ms(900);
const SAMPLE: u32 = 40;
const LEAST_LOST: u32 = 4;
/// A suspicion is followed up for so long.
const SUSPECT: Duration = ms(4_000);
/// The least time between two questions, to any listeners.
const ASK_EVERY: Duration = ms(60);
/// Counts that begin so soon after a cut are of the rate before it.
const SETTLES: Duration = ms(300);
/// So many verdicts of loss in a row are heeded. After those no loss is a sign for so long.
const CUTS: u8 = 4;
const WEATHER: Duration = ms(300_000);
/// It leaves room for one stream and its control.
const LEAST: u32 = 64_000;
/// The limit rises by a quarter after so many verdicts of no loss, since it may have been lifted. A rise
/// that fails costs a word, so each multiplies that number, up to the second.
const RISE_AFTER: [u16; 2] = [60, 960];

#[derive(Default)]
pub(super) struct Policer {
    /// In bits a second, and what was being sent when it was found.
    limit: Option<(u32, u32)>,
    /// The worst loss that it was cut for.
    cause: f32,
    suspected_at: Option<Time>,
    asked_at: Time,
    /// Nothing counts before this.
    rests_until: Time,
    count: Option<Count>,
    /// The verdicts in a row that have found loss, and that have found none.
    cuts: u8,
    clean: u16,
    /// How many of those a rise takes, and whether the last change was one.
    patience: u16,
    has_risen: bool,
}

/// What one listener says of our media since its last word.
#[derive(Clone, Copy)]
pub(crate) struct Tally {
    pub peer: Incarnation,
    pub since: Time,
    pub sent: u32,
    pub lost: u32,
}

/// What else the device knows.
#[derive(Clone, Copy)]
pub(super) struct Weather {
    /// What it is sending, in bits a second.
    pub rate: u32,
    pub inward_loss: f32,
    /// Whether there is a queue, which explains any loss.
    pub is_queued: bool,
    /// How many links the call has.
    pub links: usize,
}

#[derive(Default)]
struct Count {
    began_at: Time,
    sent: u32,
    lost: u32,
    /// The sum of the rates at which those were sent.
    rates: u64,
    /// The first who has lost any, and whether another has.
    loser: Option<Incarnation>,
    is_shared: bool,
}

impl Policer {
    pub fn limit(&self) -> Option<u32> {
        self.limit.map(|(limit, _)| limit)
    }

    /// Whether a listener is now to be asked for a tally.
    pub fn may_ask(&mut self, now: Time) -> bool {
        let may = self.counts(now) && now - self.asked_at >= ASK_EVERY;
        self.asked_at = if may { now } else { self.asked_at };
        may
    }

    fn counts(&self, now: Time) -> bool {
        self.limit.is_some() || self.suspected_at.is_some_and(|at| now - at < SUSPECT)
    }

    /// Takes a listener's word that it keeps losing this share of what we send. That is an average of
    /// many seconds, and only a lead.
    pub fn handle_complaint(&mut self, now: Time, loss: f32, weather: Weather) {
        let is_due = now >= self.rests_until && !self.counts(now);
        if is_due && weather.rate > LEAST_CAP && weather.is_sign(loss) {
            (self.suspected_at, self.rests_until) = (Some(now), now);
            (self.count, self.cuts) = (None, 0);
        }
    }

    /// Returns whether the limit has changed.
    pub fn handle_tally(&mut self, now: Time, tally: Tally, weather: Weather) -> bool {
        if !self.counts(now) || tally.since < self.rests_until {
            return false;
        }
        self.count.get_or_insert(Count { began_at: now, ..Count::default() }).add(tally, weather);
        let Some(count) = self.count.take_if(|it| it.sent >= SAMPLE && now - it.began_at >= SPAN)
        else {
            return false;
        };
        let (before, loss) = (self.limit, count.lost as f32 / count.sent as f32);
        // One listener's loss may be at its own end.
        let is_ours = count.is_shared || weather.links <= 1;
        match is_ours && count.lost >= LEAST_LOST && weather.is_sign(loss) {
            // A talker is sent little, so its count of loss inward is slow to show a change of weather.
            _ if self.limit.is_some() && weather.explains(self.cause) => *self = Self::default(),
            // An outage spoils one count, and the first has often had a full bucket's help.
            true if self.limit.is_none() && self.cuts == 0 => self.cuts = 1,
            true => self.cut(now, (count.rates / u64::from(count.sent)) as u32, loss),
            false => self.relax(),
        }
        self.limit != before
    }

    fn cut(&mut self, now: Time, rate: u32, loss: f32) {
        (self.cuts, self.clean, self.rests_until) = (self.cuts + 1, 0, now + SETTLES);
        let patience = self.patience * if std::mem::take(&mut self.has_risen) { 4 } else { 1 };
        self.patience = patience.clamp(RISE_AFTER[0], RISE_AFTER[1]);
        self.cause = self.cause.max(loss);
        let arrives = (rate as f32 * (1.0 - loss)) as u32;
        // A sender may stay far under its limit, and then what arrives says little of that.
        let (limit, sending) = self
            .limit
            .map_or((arrives, rate), |(old, sending)| (arrives.clamp(old / 2, old), sending));
        self.limit = Some(((limit / 8 * 7).max(LEAST), sending));
        if self.cuts > CUTS {
            *self = Self { rests_until: now + WEATHER, ..Self::default() };
        }
    }

    fn relax(&mut self) {
        self.cuts = 0;
        let Some((limit, sending)) = self.limit else { return };
        self.clean += 1;
        if self.clean >= self.patience {
            (self.clean, self.has_risen) = (0, true);
            self.limit = (limit / 2 < sending).then_some((limit + limit / 4, sending));
        }
    }
}

impl Weather {
    fn is_sign(self, loss: f32) -> bool {
        !self.is_queued && !self.explains(loss)
    }

    fn explains(self, loss: f32) -> bool {
        loss < LOSSY + 1.5 * self.inward_loss
    }
}

impl Count {
    fn add(&mut self, Tally { peer, sent, lost, .. }: Tally, weather: Weather) {
        (self.sent, self.lost) = (self.sent + sent, self.lost + lost);
        self.rates += u64::from(weather.rate) * u64::from(sent);
        self.is_shared |= lost > 0 && *self.loser.get_or_insert(peer) != peer;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A talker who would send 400 kbit/s to two listeners, and keeps to its limit.
    #[derive(Default)]
    struct Talker {
        policer: Policer,
        now: Time,
        inward_loss: f32,
    }

    impl Talker {
        /// `loss` is given the rate and the listener. Returns the share that was lost.
        fn talk(&mut self, seconds: u32, loss: impl Fn(f32, u8) -> f32) -> f32 {
            let mut all = 0.0;
            for turn in 0..seconds * 4 {
                self.now = self.now + ms(250);
                let rate = self.policer.limit().unwrap_or(u32::MAX).min(400_000);
                let (listener, inward_loss) = (turn as u8 % 2, self.inward_loss);
                let weather = Weather { rate, inward_loss, is_queued: false, links: 2 };
                let loss = loss(rate as f32, listener);
                let (peer, lost) = (Incarnation([listener; 32]), (25.0 * loss).round() as u32);
                self.policer.handle_complaint(self.now, loss, weather);
                self.policer.handle_tally(
                    self.now,
                    Tally { peer, since: self.now, sent: 25, lost },
                    weather,
                );
                all += loss;
            }
            all / (seconds * 4) as f32
        }
    }

    #[test]
    fn a_limit_is_found_and_kept_to_until_it_is_lifted() {
        let (mut talker, policed) =
            (Talker::default(), |rate: f32, _| (1.0 - 128e3 / rate).max(0.0));
        talker.talk(5, policed);
        assert!(talker.policer.limit().is_some_and(|it| (100_000..128_000).contains(&it)));
        assert!(talker.talk(600, policed) < 0.02);
        talker.talk(12_000, |_, _| 0.0);
        assert!(talker.policer.limit().is_none() && !talker.policer.counts(talker.now));
    }

    #[test]
    fn loss_that_no_cut_mends_is_given_up_on() {
        let mut talker = Talker::default();
        talker.talk(12, |_, _| 0.2);
        for _ in 0..290 {
            talker.talk(1, |_, _| 0.2);
            assert!(!talker.policer.counts(talker.now));
        }
    }

    #[test]
    fn a_limit_goes_once_the_loss_inward_has_caught_up_with_its_cause() {
        for (inward_loss, stays) in [(0.05, true), (0.3, false)] {
            let mut talker = Talker::default();
            talker.talk(3, |_, _| 0.35);
            assert!(talker.policer.limit().is_some());
            talker.inward_loss = inward_loss;
            talker.talk(3, |_, _| inward_loss);
            assert_eq!(talker.policer.limit().is_some(), stays);
        }
    }

    #[test]
    fn loss_both_ways_or_at_one_listener_is_no_limit() {
        for (inward_loss, other) in [(0.2, 0.2), (0.0, 0.0)] {
            let mut talker = Talker { inward_loss, ..Talker::default() };
            for _ in 0..60 {
                talker.talk(1, |_, listener| if listener == 0 { 0.2 } else { other });
                assert_eq!(talker.policer.limit(), None);
            }
        }
    }
}
