//! A peer's processor, which takes its time from a fixed table so that a run still repeats.

use std::time::Duration;

use muster_node::{Peer, Time, UNHURRIED, Work, count};
use rand::RngExt;

use super::host::SimInput;
use crate::census::Memory;
use crate::dice::Dice;

/// The system's part of a wake, and of each datagram in and out, with the peer's own code for them.
pub(super) const WAKE: Duration = Duration::from_micros(40);
pub(super) const RECEIVE: Duration = Duration::from_micros(10);
pub(super) const SEND: Duration = Duration::from_micros(15);

/// A peer that has waited for a processor keeps it for this long.
const TURN: Duration = Duration::from_millis(3);

pub(super) struct Processor {
    /// How many times the table's prices it takes.
    slowness: f64,
    /// The longest that a wake waits for it, though the peer is idle.
    pub late: Duration,
    dice: Dice,
    turn_ends: Time,
    busy_until: Time,
    remembered: Memory,
    /// What has come while it was busy, and when.
    pub waiting: Vec<(Time, SimInput)>,
}

impl Processor {
    pub fn new(slowness: f64, dice: Dice) -> Self {
        let (late, turn_ends, busy_until, remembered, waiting) = Default::default();
        Self { slowness, late, dice, turn_ends, busy_until, remembered, waiting }
    }

    /// For a new process.
    pub fn reset(&mut self) {
        (self.busy_until, self.remembered, self.waiting) = Default::default();
    }

    /// When the peer gets to what has just come.
    pub fn wakes_at(&mut self, now: Time) -> Time {
        let free_at = self.free_at(now);
        if free_at > self.turn_ends {
            let wakes_at = free_at + self.late.mul_f64(self.dice.random());
            self.turn_ends = wakes_at + TURN;
            return wakes_at;
        }
        free_at
    }

    /// What has waited, each with the time that the peer is given for it. Where it [is told](Self::is_driven), the
    /// peer learns what a driver would tell it: how late, and when each bundle and beat really came.
    pub fn take_waiting(&mut self, now: Time, peer: Option<&mut Peer>) -> Vec<(Time, SimInput)> {
        let (mut waiting, is_told) = (std::mem::take(&mut self.waiting), self.is_driven());
        let alarm = waiting.iter().find(|it| is_told && matches!(it.1, SimInput::Alarm));
        // A driver reports only a timer that ended a sleep.
        let alarm = alarm.filter(|(due, _)| *due >= self.busy_until);
        peer.zip(alarm).into_iter().for_each(|(peer, (due, _))| peer.note_wake(now, now - *due));
        for (at, input) in &mut waiting {
            let is_dated =
                |bytes: &[u8]| is_told && UNHURRIED.map(Some).contains(&bytes.first().copied());
            if !matches!(input, SimInput::Datagram(_, bytes) if is_dated(bytes)) {
                *at = now;
            }
        }
        // A driver reads its socket before it runs the timers.
        waiting.sort_by_key(|it| is_told && matches!(it.1, SimInput::Alarm));
        waiting
    }

    /// When all that it has been given is done.
    pub fn free_at(&self, now: Time) -> Time {
        self.busy_until.max(now)
    }

    pub fn takes_time(&self) -> bool {
        self.slowness > 0.0
    }

    /// Whether its peer can be kept waiting, and so is run in stints and told of its delays, as by the driver.
    pub fn is_driven(&self) -> bool {
        self.takes_time() || !self.late.is_zero()
    }

    pub fn spend(&mut self, now: Time, price: Duration) {
        let time = price.mul_f64(self.slowness);
        count("CPU, µs", time.as_micros() as u64);
        self.busy_until = self.free_at(now) + time;
    }

    /// Runs some of the peer's code, and charges for it.
    pub fn run<T>(&mut self, now: Time, code: impl FnOnce() -> T) -> T {
        if !self.takes_time() {
            return code();
        }
        let (result, done) = Work::count(code);
        for done in done {
            let (work, times) = self.remembered.count(done);
            self.spend(now, work.price() * times);
        }
        result
    }
}
