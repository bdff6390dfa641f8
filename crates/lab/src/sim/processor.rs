//! A peer's processor, which takes its time from a fixed table so that a run still repeats.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_node::{Digest, Done, Time, Work};

use super::host::SimInput;

/// The system's part of a wake, and of each datagram in and out, with the peer's own code for them.
pub(super) const WAKE: Duration = Duration::from_micros(40);
pub(super) const RECEIVE: Duration = Duration::from_micros(10);
pub(super) const SEND: Duration = Duration::from_micros(15);

/// On one core of a server. journal/charging-for-computing.md says how these were measured.
fn price(work: Work) -> Duration {
    Duration::from_micros(match work {
        Work::Hash => 2,
        Work::Sign => 15,
        Work::Verify => 55,
        Work::Agree => 45,
        Work::Share => 450,
        Work::UnpackShare => 45,
        Work::AddShare => 55,
        Work::UnpackKey => 25,
        Work::AddKey => 20,
        Work::Pairing => 1_300,
    })
}

pub(super) struct Processor {
    /// How many times the table's prices it takes.
    slowness: f64,
    busy_until: Time,
    remembered: BTreeSet<(Digest, u8)>,
    /// What has come while it was busy.
    pub waiting: Vec<SimInput>,
}

impl Processor {
    pub fn new(slowness: f64) -> Self {
        let (busy_until, remembered, waiting) = Default::default();
        Self { slowness, busy_until, remembered, waiting }
    }

    /// For a new process.
    pub fn reset(&mut self) {
        *self = Self::new(self.slowness);
    }

    /// When all that it has been given is done.
    pub fn free_at(&self, now: Time) -> Time {
        self.busy_until.max(now)
    }

    pub fn takes_time(&self) -> bool {
        self.slowness > 0.0
    }

    pub fn spend(&mut self, now: Time, price: Duration) {
        self.busy_until = self.free_at(now) + price.mul_f64(self.slowness);
    }

    /// Runs some of the peer's code, and charges for it.
    pub fn run<T>(&mut self, now: Time, code: impl FnOnce() -> T) -> T {
        if !self.takes_time() {
            return code();
        }
        let (result, done) = Work::count(code);
        for Done { work, times, once_for } in done {
            if once_for.is_none_or(|subject| self.remembered.insert((subject, work as u8))) {
                self.spend(now, price(work) * times as u32);
            }
        }
        result
    }
}
