//! Whether the device is short of processor time, by how late it is woken and how long it computes.

use std::time::Duration;

use muster_base::{Time, ms};

/// Wakes that are so late on average have waited for a processor. An idle one takes a tenth of it.
const LATE: Duration = ms(2);
/// The average is over about so many. No wake adds over half of [`LATE`], so a pause shows nothing.
const WAKES: u32 = 16;
/// The longest stall counts for no more than this, and fades by one part in so many of the time since.
const WORST: (Duration, u32) = (ms(250), 16);
/// Stalls count for this long after the device was last short.
const JUST_NOW: Duration = ms(1_500);
/// A processor is slow if two wakes take as long as the first, within the second. One may be a pause.
const LONG_WAKE: (Duration, Duration) = (ms(30), ms(5_000));

#[derive(Default)]
pub(super) struct Processor {
    lateness: Duration,
    /// When it was last short.
    pub starved_at: Option<Time>,
    /// When it was last slow.
    pub slow_at: Option<Time>,
    long_wake_at: Option<Time>,
    /// The longest of its latest stalls, and as of when.
    worst: (Duration, Time),
    /// Until when it has run for less time since a stall than that lasted.
    recovers_at: Time,
}

impl Processor {
    pub fn note_wake(&mut self, now: Time, late: Duration) {
        self.lateness = (self.lateness * (WAKES - 1) + late.min(LATE * WAKES / 2)) / WAKES;
        if self.lateness > LATE {
            self.starved_at = Some(now);
        }
        self.note_stall(now, late);
    }

    /// A wake has `taken` so long to hand over what it had to send.
    pub fn note_work(&mut self, now: Time, taken: Duration) {
        if taken >= LONG_WAKE.0
            && self.long_wake_at.replace(now).is_some_and(|at| now - at < LONG_WAKE.1)
        {
            self.slow_at = Some(now);
        }
        self.note_stall(now, taken);
    }

    /// Nothing has been sent or read for so `long`.
    pub fn note_stall(&mut self, now: Time, long: Duration) {
        self.worst = (long.min(WORST.0).max(self.faded(now)), now);
        self.recovers_at = self.recovers_at.max(now + long.min(WORST.0));
    }

    /// The length of a stall that has just ended, less the time since.
    pub fn just_stalled(&self, now: Time) -> Duration {
        self.recovers_at - now
    }

    /// See [`muster_net::Pressure::lag`].
    pub fn lag(&self, now: Time) -> Duration {
        let is_short = self.starved_at.is_some_and(|at| now - at < JUST_NOW);
        if is_short { self.faded(now) } else { Duration::ZERO }
    }

    /// The longest of its latest stalls, less what has faded of that.
    pub fn faded(&self, now: Time) -> Duration {
        self.worst.0.saturating_sub((now - self.worst.1) / WORST.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_processor_is_slow_only_if_long_wakes_recur() {
        let is_slow = |(taken, apart): (u64, u64)| {
            let mut processor = Processor::default();
            for now in [1_000, 1_000 + apart] {
                processor.note_work(Time::default() + ms(now), ms(taken));
            }
            processor.slow_at.is_some()
        };
        assert_eq!([(55, 200), (14, 200), (900, 20_000)].map(is_slow), [true, false, false]);
    }
}
