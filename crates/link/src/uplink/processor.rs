//! Whether the device is short of processor time, by how late it is woken.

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

#[derive(Default)]
pub(super) struct Processor {
    lateness: Duration,
    /// When it was last short.
    pub starved_at: Option<Time>,
    /// The longest of its latest stalls, and as of when.
    worst: (Duration, Time),
}

impl Processor {
    pub fn note_wake(&mut self, now: Time, late: Duration) {
        self.lateness = (self.lateness * (WAKES - 1) + late.min(LATE * WAKES / 2)) / WAKES;
        if self.lateness > LATE {
            self.starved_at = Some(now);
        }
        self.note_stall(now, late);
    }

    /// Nothing has been sent or read for so `long`.
    pub fn note_stall(&mut self, now: Time, long: Duration) {
        self.worst = (long.min(WORST.0).max(self.faded(now)), now);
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
