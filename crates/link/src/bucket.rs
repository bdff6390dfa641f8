//! A token bucket in one word: the moment at which it will be full again.

use std::time::Duration;

use crate::Time;

/// Gains `PER_SECOND` tokens a second, and holds at most `BURST`. It starts full.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bucket<const BURST: usize, const PER_SECOND: usize> {
    full_at: Time,
}

impl<const BURST: usize, const PER_SECOND: usize> Bucket<BURST, PER_SECOND> {
    pub fn level(&self, now: Time) -> usize {
        let missing = ((self.full_at - now).as_micros() as usize * PER_SECOND).div_ceil(1_000_000);
        BURST.saturating_sub(missing)
    }

    /// Takes `tokens` if they are all there.
    pub fn take(&mut self, now: Time, tokens: usize) -> bool {
        let enough = self.level(now) >= tokens;
        if enough {
            self.full_at = self.full_at.max(now) + Self::time_to_gain(tokens);
        }
        enough
    }

    pub fn refund(&mut self, now: Time, tokens: usize) {
        self.full_at = now + (self.full_at - now).saturating_sub(Self::time_to_gain(tokens));
    }

    fn time_to_gain(tokens: usize) -> Duration {
        Duration::from_micros(tokens as u64 * 1_000_000 / PER_SECOND as u64)
    }
}
