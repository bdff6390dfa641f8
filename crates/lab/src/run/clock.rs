//! The lab's clock.

use muster_node::Time;
use serde::{Deserialize, Serialize};

/// The time since the run began, which all its processes on all its hosts share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    /// What to add to this host's boot-time clock, in microseconds.
    offset: i64,
}

impl Clock {
    /// The clock that shows `time` when this host's shows `host`.
    pub fn showing(time: Time, host: Time) -> Self {
        Self { offset: time.as_micros() as i64 - host.as_micros() as i64 }
    }

    /// What it shows.
    pub fn now(self) -> Time {
        self.at(muster_node::now())
    }

    /// What it shows when this host's shows `host`.
    pub fn at(self, host: Time) -> Time {
        Time::from_micros(host.as_micros().saturating_add_signed(self.offset))
    }
}
