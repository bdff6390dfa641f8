//! A token bucket in one word: the moment at which it will be full again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;

/// Gains `PER_SECOND` tokens a second, and holds at most `BURST`. It starts full.
#[derive(Clone, Copy, Default)]
pub struct Bucket<const BURST: usize, const PER_SECOND: usize> {
    full_at: Time,
}

impl<const BURST: usize, const PER_SECOND: usize> Bucket<BURST, PER_SECOND> {
    /// How many tokens it holds.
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

    /// Gives back `tokens` that were taken.
    pub fn refund(&mut self, now: Time, tokens: usize) {
        self.full_at = now + (self.full_at - now).saturating_sub(Self::time_to_gain(tokens));
    }

    fn time_to_gain(tokens: usize) -> Duration {
        Duration::from_micros(tokens as u64 * 1_000_000 / PER_SECOND as u64)
    }
}

/// A bucket for each source. Full ones are not kept, so the rate of all takings bounds its size.
pub struct Buckets<K, const BURST: usize, const PER_SECOND: usize>(
    BTreeMap<K, Bucket<BURST, PER_SECOND>>,
);

impl<K, const BURST: usize, const PER_SECOND: usize> Default for Buckets<K, BURST, PER_SECOND> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord, const BURST: usize, const PER_SECOND: usize> Buckets<K, BURST, PER_SECOND> {
    /// How many tokens `source` holds.
    pub fn level(&self, now: Time, source: &K) -> usize {
        self.0.get(source).map_or(BURST, |bucket| bucket.level(now))
    }

    /// Takes `tokens` from `source`, if they are all there.
    pub fn take(&mut self, now: Time, source: K, tokens: usize) {
        self.0.retain(|_, bucket| now < bucket.full_at);
        self.0.entry(source).or_default().take(now, tokens);
    }
}
