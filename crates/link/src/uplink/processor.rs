//! Whether the device is short of processor time, by how late it is woken.

use std::time::Duration;

use muster_base::{Time, ms};

/// Wakes that are so late on average have waited for a processor. An idle one takes a tenth of it.
const LATE: Duration = ms(2);
/// The average is over about so many. No wake adds over half of [`LATE`], so a pause shows nothing.
const WAKES: u32 = 16;

#[derive(Default)]
pub(super) struct Processor {
    lateness: Duration,
    /// When it was last short.
    pub starved_at: Option<Time>,
}

impl Processor {
    pub fn note_wake(&mut self, now: Time, late: Duration) {
        self.lateness = (self.lateness * (WAKES - 1) + late.min(LATE * WAKES / 2)) / WAKES;
        if self.lateness > LATE {
            self.starved_at = Some(now);
        }
    }
}
