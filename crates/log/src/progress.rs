//! How far the writer has got. The board holds on to the notes that have come since.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use muster_node::Time;

pub struct Progress {
    /// How many messages the writer has been sent, and of how many it has synced the lines.
    pub sent: usize,
    synced: Arc<AtomicUsize>,
    /// How many had been sent by some time, until those are synced.
    awaited: (usize, Time),
    synced_until: Time,
}

impl Progress {
    pub fn of(synced: Arc<AtomicUsize>) -> Self {
        Self { sent: 0, synced, awaited: Default::default(), synced_until: Time::default() }
    }

    /// Gives the time before which all is on the disk. It stands still unless all `is_whole`: no
    /// line that was given up is still to be made again.
    pub fn review(&mut self, now: Time, is_whole: bool) -> Time {
        if is_whole && self.synced.load(Ordering::Relaxed) >= self.awaited.0 {
            self.synced_until = std::mem::replace(&mut self.awaited, (self.sent, now)).1;
        }
        self.synced_until
    }
}
