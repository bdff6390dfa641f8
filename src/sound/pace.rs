//! A clock for sound that has none of its own.

use std::thread;
use std::time::{Duration, Instant};

/// The length of a block.
pub const REAL_TIME: Duration = Duration::from_millis(10);
/// For a live pipe: a little fast, so that a writer whose clock is ahead builds no backlog.
pub const LIVE: Duration = Duration::from_micros(9_995);
/// For a device, which should set the pace itself. One that never waits cannot then spin.
pub const DEVICE: Duration = Duration::from_micros(9_900);
/// After a longer stall, the rest of the lost time is not made up.
const MAX_BACKLOG: Duration = Duration::from_millis(200);

pub struct Pace {
    period: Duration,
    due: Instant,
}

impl Pace {
    pub fn new(period: Duration) -> Self {
        Self { period, due: Instant::now() }
    }

    /// Waits for the next block's turn.
    pub fn wait(&mut self) {
        let now = Instant::now();
        thread::sleep(self.due.saturating_duration_since(now));
        self.due += self.period + now.saturating_duration_since(self.due + MAX_BACKLOG);
    }
}
