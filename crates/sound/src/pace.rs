//! A clock for sound that has none of its own.

use std::thread;
use std::time::{Duration, Instant};

/// For a device, which should set the pace itself. One that never waits cannot then spin.
pub const DEVICE: Duration = Duration::from_micros(9_900);
/// After a longer stall, the rest of the lost time is not made up.
const MAX_BACKLOG: Duration = Duration::from_millis(200);

pub struct Ticker {
    period: Duration,
    due: Instant,
}

impl Ticker {
    pub fn new(period: Duration) -> Self {
        Self { period, due: Instant::now() }
    }

    /// Makes now the turn of the block that was last waited for.
    pub fn restart(&mut self) {
        self.due = Instant::now() + self.period;
    }

    /// Waits for the next block's turn.
    pub fn wait(&mut self) {
        let now = Instant::now();
        thread::sleep(self.due.saturating_duration_since(now));
        self.due += self.period + now.saturating_duration_since(self.due + MAX_BACKLOG);
    }
}
