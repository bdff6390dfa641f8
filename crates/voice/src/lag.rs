//! How far a pipe's source has fallen behind real time.
//!
//! A source that gives less than real time has either left sound out or is holding it back, and the
//! pipe looks the same. So it counts as holding it back, unless it was silent for long enough to
//! have paused. That is forgotten after a minute, or a slow clock would age its sound without end.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Time, ms};

/// A source that loses this much at once has paused.
const PAUSE: Duration = ms(500);
const REMEMBERED: Duration = ms(60_000);

#[derive(Default)]
pub struct Lag {
    /// When a block came, and how much sound had come before it. Each was later for its sound than
    /// the one before, so the first shows the source at its most punctual.
    arrivals: VecDeque<Arrival>,
}

#[derive(Clone, Copy)]
struct Arrival {
    at: Time,
    sound: Duration,
}

impl Lag {
    /// Notes that by `at` the source had given this much `sound`, and was not catching up. Gives the
    /// time up to which that sound is sure to reach.
    pub fn note(&mut self, at: Time, sound: Duration) -> Time {
        let due = |earlier: &Arrival| earlier.at + (sound - earlier.sound);
        if self.arrivals.back().is_some_and(|last| at >= due(last) + PAUSE) {
            self.arrivals.clear();
        }
        while self.arrivals.pop_back_if(|last| at <= due(last)).is_some() {}
        while self.arrivals.pop_front_if(|first| at - first.at > REMEMBERED).is_some() {}
        self.arrivals.push_back(Arrival { at, sound });
        due(&self.arrivals[0])
    }
}
