//! Finds out whether the uplink carries a mesh, without flooding it.
//!
//! The links see a cap only by running into it. A mesh on a thin uplink would fill the queue before
//! they did, and cost half a second of speech. One frame to everybody shows them the same for free.

use std::time::Duration;

use muster_link::{Time, ms};

/// So few listeners cost about what forwarding costs, so they need no trial.
const FEW: usize = 8;
/// How long the links are given to find a cap in one trial.
const WAIT: Duration = ms(200);
/// The trials that must find no cap. One alone could lose the packets that tell.
const TRIALS: u32 = 2;

/// How large a mesh has been tried.
#[derive(Default)]
pub struct Ramp {
    /// The listeners of the largest mesh that ran into no cap.
    proven: usize,
    trials: u32,
    wait_until: Time,
}

/// What the next frame may do while no cap is known.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Use any route.
    Free,
    /// Go to each listener directly, as a trial.
    Trial,
    /// Spare the uplink.
    Wait,
}

impl Ramp {
    pub fn step(&mut self, now: Time, listeners: usize) -> Step {
        if listeners <= FEW.max(self.proven * 3 / 2) {
            Step::Free
        } else if now < self.wait_until {
            Step::Wait
        } else if self.trials < TRIALS {
            (self.trials, self.wait_until) = (self.trials + 1, now + WAIT);
            Step::Trial
        } else {
            *self = Self::proven(listeners);
            Step::Free
        }
    }

    /// A ramp that takes a mesh of `listeners` on trust.
    pub fn proven(listeners: usize) -> Self {
        Self { proven: listeners, ..Self::default() }
    }
}
