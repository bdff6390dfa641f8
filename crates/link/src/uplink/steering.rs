//! Corrects a known cap by how well it predicts the waits of the datagrams that are paced to it.
//!
//! The first estimate may be far off: a queue that overflows drops what it is given, and so seems
//! to have carried it. But whatever the error, a cap that is too high leaves a longer queue than it
//! predicts, and one that is too low a shorter.

use std::time::Duration;

use super::capacity::Sample;
use crate::{Time, ms};

/// Each verdict takes this many samples, and most must agree.
const WINDOW: usize = 8;
/// A wait that exceeds the prediction by this much shows a standing queue.
const EXCESS: Duration = ms(25);
/// A shorter predicted wait is lost in jitter.
const TELLING: Duration = ms(18);
const MAX_AGE: Duration = ms(2_000);

#[derive(Default)]
pub(super) struct Steering {
    /// What was sent earlier was paced to another cap.
    since: Time,
    /// How many verdicts in a row have raised the cap, or lowered it if negative.
    trend: i8,
    /// The latest samples, each with its wait less the noise, and the rate that it implies.
    recent: Vec<(Sample, Duration, u32)>,
    /// For each sample that should have waited: what it did wait, in percent of that.
    shares: Vec<u32>,
}

pub(super) enum Verdict {
    /// The cap should be this, and there is a queue this long to drain.
    Lower(u32, Duration),
    /// The cap should be this. It is not `tested` if again nothing has waited for it at all.
    Raise {
        cap: u32,
        tested: bool,
    },
    Holds,
}

impl Steering {
    /// Disregards all that is sent before `since`.
    pub fn restart(&mut self, since: Time) {
        *self = Self { since, trend: self.trend, ..Self::default() };
    }

    pub fn handle_sample(
        &mut self,
        cap: u32,
        sample: Sample,
        noise: Duration,
        rate: u32,
    ) -> Option<Verdict> {
        if sample.mark.at < self.since {
            return None;
        }
        let (waited, expected) = (sample.queued.saturating_sub(noise), sample.mark.expected);
        // A link that was opened behind a queue takes that queue for its base.
        if !sample.plausible && waited < expected + EXCESS {
            return None;
        }
        self.recent.retain(|other| sample.mark.at - other.0.mark.at < MAX_AGE);
        if self.recent.len() == WINDOW {
            self.recent.remove(0);
        }
        self.recent.push((sample, waited, rate));
        if expected >= TELLING.max(4 * noise) {
            self.shares.push((100.0 * waited.div_duration_f32(expected)) as u32);
        }
        let verdict = self.too_high(cap, noise).or_else(|| self.too_low(cap))?;
        self.trend = match verdict {
            Verdict::Lower(..) => self.trend.clamp(-1, 0) - 1,
            Verdict::Raise { .. } => self.trend.clamp(0, 1) + 1,
            Verdict::Holds => 0,
        };
        Some(verdict)
    }

    fn too_high(&self, cap: u32, noise: Duration) -> Option<Verdict> {
        let late = |(sample, waited, _): &&(Sample, Duration, u32)| {
            *waited > sample.mark.expected + EXCESS + noise
        };
        let mut late: Vec<_> = self.recent.iter().filter(late).collect();
        // One slow peer must not pass for a slow uplink.
        let several = late.iter().any(|other| other.0.mark.lone || other.0.link != late[0].0.link);
        if late.len() < WINDOW * 3 / 4 || !several {
            return None;
        }
        late.sort_by_key(|(.., rate)| *rate);
        let &(sample, waited, rate) = late[late.len() / 2];
        // The longer the queue, the likelier it overflowed, which inflates the rate.
        let again = self.trend < 0 && sample.mark.at - self.since < MAX_AGE / 2;
        let percent = if again {
            65
        } else if waited > sample.mark.expected + 4 * EXCESS {
            78
        } else {
            88
        };
        Some(Verdict::Lower(rate.clamp(cap / 2, cap).min(cap / 100 * percent), waited))
    }

    fn too_low(&mut self, cap: u32) -> Option<Verdict> {
        if self.shares.len() < 2 * WINDOW {
            return None;
        }
        let mut shares = std::mem::take(&mut self.shares);
        shares.sort_unstable();
        Some(match shares[shares.len() / 2] {
            ..30 if self.trend > 1 => Verdict::Raise { cap: cap.saturating_mul(2), tested: false },
            ..30 => Verdict::Raise { cap: cap + cap / 4, tested: self.trend < 1 },
            share @ ..85 => Verdict::Raise { cap: cap + cap / 260 * (95 - share), tested: true },
            _ => Verdict::Holds,
        })
    }
}
