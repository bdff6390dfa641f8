//! Finds out whether the uplink carries a mesh, without flooding it.
//!
//! The links see a cap only by running into it, and a mesh on a thin uplink fills the queue before
//! they are sure. So a speaker forwards until a trial, one frame to everybody, has left in good time.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_link::{Incarnation, Time, ms};

use crate::train::Train;

/// So few listeners cost about what forwarding costs, so they need no trial.
const FEW: usize = 8;
/// A train that takes longer to leave would use more than 60% of the uplink.
const MAX_TRAIN: Duration = ms(12);
/// The pause before another trial. It doubles with each failure in a row.
const FIRST_PAUSE: Duration = ms(1_000);
const MAX_DOUBLINGS: u32 = 5;
/// Losses this close together have one cause.
const TOGETHER: Duration = ms(200);

/// How large a mesh has been tried.
#[derive(Default)]
pub struct Ramp {
    /// The listeners of the last mesh that passed.
    proven: usize,
    trial: Option<Train>,
    failures: u32,
    wait_until: Time,
    /// The listeners of a mesh whose frames have lately been late or lost, and when.
    starved: BTreeMap<Incarnation, Time>,
}

/// What the next frame may do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Use any route that a known cap allows.
    Free,
    /// Go to each listener directly, as a trial.
    Trial,
    /// Spare the uplink.
    Wait,
}

impl Ramp {
    /// The step for a frame to this many listeners. A known cap needs no trial.
    pub fn step(&mut self, now: Time, listeners: usize, capped: bool) -> Step {
        match self.trial.take_if(|trial| trial.is_over(now)).map(|trial| trial.duration()) {
            Some(Some(duration)) if duration <= MAX_TRAIN => self.trust(listeners),
            Some(Some(_)) => self.retreat(now),
            Some(None) => self.wait_until = now + FIRST_PAUSE,
            None => {}
        }
        if listeners <= FEW {
            Step::Free
        } else if now < self.wait_until {
            Step::Wait
        } else if capped {
            self.proven = 0;
            Step::Free
        } else if listeners <= self.proven * 3 / 2 {
            Step::Free
        } else if self.trial.is_some() {
            Step::Wait
        } else {
            Step::Trial
        }
    }

    pub fn start(&mut self, trial: Train) {
        self.trial = Some(trial);
    }

    pub fn handle_pong(&mut self, now: Time, from: &Incarnation, sequence: u32) {
        if let Some(trial) = self.trial.as_mut().filter(|trial| trial.sequence == sequence) {
            trial.handle_answer(now, from);
        }
    }

    /// Notes that one of a mesh's `listeners` gets its frames late or not at all. Returns whether
    /// so many do that the uplink must have shrunk.
    pub fn handle_starved(&mut self, now: Time, listener: Incarnation, listeners: usize) -> bool {
        self.starved.retain(|_, at| now - *at < TOGETHER);
        self.starved.insert(listener, now);
        let flooded =
            listeners > FEW && self.starved.len() > listeners / 4 && self.wait_until <= now;
        if flooded {
            self.retreat(now);
        }
        flooded
    }

    /// Takes it that the uplink carries a mesh of `listeners`.
    pub fn trust(&mut self, listeners: usize) {
        (self.proven, self.failures) = (listeners, 0);
    }

    /// Whether the uplink has been found too thin for a mesh, and not tried since.
    pub fn is_in_retreat(&self, now: Time) -> bool {
        self.failures > 0 && now < self.wait_until
    }

    fn retreat(&mut self, now: Time) {
        self.failures = MAX_DOUBLINGS.min(self.failures + 1);
        (self.proven, self.wait_until) = (0, now + FIRST_PAUSE * (1 << self.failures));
    }
}
