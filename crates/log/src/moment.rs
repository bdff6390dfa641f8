//! When something happened. The wall clock says what to print, but it can be set, so it orders nothing.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// Tells this run of the program from the others. The log itself shows which came first.
static RUN: LazyLock<u32> = LazyLock::new(|| RandomState::new().hash_one(()) as u32);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Moment {
    /// By this device's wall clock.
    pub time: Timestamp,
    /// The run, and microseconds by a clock that nobody sets. Files before version 3 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub steady: Option<(u32, u64)>,
}

impl Moment {
    pub fn now() -> Self {
        Self::ago(Duration::ZERO)
    }

    pub fn ago(age: Duration) -> Self {
        let now = Timestamp::now();
        let micros = muster_node::now().as_micros().saturating_sub(age.as_micros() as u64);
        Self { time: now.checked_sub(age).unwrap_or(now), steady: Some((*RUN, micros)) }
    }
}
