//! Monotonic time as a plain value, so that a simulator can supply it.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A moment on the driver's monotonic clock. The origin is arbitrary and is not shared by peers.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(u64);

impl Time {
    /// The moment this many microseconds after the origin.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    /// Microseconds since the origin.
    pub const fn as_micros(self) -> u64 {
        self.0
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    #[inline]
    fn add(self, span: Duration) -> Time {
        // Rounded down, a wait of under a microsecond would never end.
        Time(self.0 + span.as_secs() * 1_000_000 + u64::from(span.subsec_nanos().div_ceil(1_000)))
    }
}

/// Zero if `earlier` is in fact later.
impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Shorthand for tables of timers.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
