//! What was lately sent.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Time, ms};

/// There is an entry for each step in which anything was sent.
const STEP: Duration = ms(4);
const MEMORY: Duration = ms(1_000);

#[derive(Default)]
pub(super) struct Ledger {
    /// Bytes sent so far, with IP and UDP headers.
    total: u64,
    /// When each step began, and its bytes.
    steps: VecDeque<(Time, usize)>,
    meter: Meter,
}

/// A rate over the last quarter of a second or so.
#[derive(Default)]
pub(super) struct Meter {
    bytes: f32,
    at: Time,
}

impl Ledger {
    pub fn add(&mut self, now: Time, bytes: usize) {
        while self.steps.pop_front_if(|(at, _)| now - *at > MEMORY).is_some() {}
        match self.steps.back_mut().filter(|(at, _)| now - *at < STEP) {
            Some(step) => step.1 += bytes,
            None => self.steps.push_back((now, bytes)),
        }
        self.total += bytes as u64;
        self.meter.add(now, bytes);
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn last_at(&self) -> Time {
        self.meter.at
    }

    pub fn rate(&self, now: Time) -> u32 {
        self.meter.rate(now)
    }

    /// When all of it will have left a queue of this `depth`, if `known` is a total and when that left.
    pub fn drained_at(
        &self,
        known: (u64, Time),
        depth: Duration,
        takes: impl Fn(usize) -> Duration,
    ) -> Time {
        let mut total = self.total - self.steps.iter().map(|step| step.1 as u64).sum::<u64>();
        self.steps.iter().fold(known.1, |idle_at, &(at, bytes)| {
            total += bytes as u64;
            let bytes = bytes.min(total.saturating_sub(known.0) as usize);
            (idle_at.max(at) + takes(bytes)).min(at + depth).max(idle_at)
        })
    }
}

impl Meter {
    const SECONDS: f32 = 0.25;

    pub fn add(&mut self, now: Time, bytes: usize) {
        *self = Self { bytes: self.left(now) + bytes as f32, at: self.at.max(now) };
    }

    /// In bits a second.
    pub fn rate(&self, now: Time) -> u32 {
        (self.left(now) * 8.0 / Self::SECONDS) as u32
    }

    fn left(&self, now: Time) -> f32 {
        self.bytes * (-(now - self.at).as_secs_f32() / Self::SECONDS).exp()
    }
}
