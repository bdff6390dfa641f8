//! Finds out whether the uplink carries a mesh, without flooding it.
//!
//! The links see a cap only by running into it. A mesh on a thin uplink would fill the queue before
//! they did, and cost half a second of speech. One frame to everybody shows them the same for free.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_link::{Incarnation, Time, ms};

/// So few listeners cost about what forwarding costs, so they need no trial.
const FEW: usize = 8;
/// How long the links are given to find a cap in one trial.
const WAIT: Duration = ms(200);
/// The trials that must find no cap. One alone could lose the packets that tell.
const TRIALS: u32 = 2;
/// Losses this close together have one cause.
const TOGETHER: Duration = ms(200);
/// How long after a flood the next trial comes.
pub const RETREAT: Duration = ms(1_500);

/// How large a mesh has been tried.
#[derive(Default)]
pub struct Ramp {
    /// The listeners of the largest mesh that ran into no cap.
    proven: usize,
    trials: u32,
    wait_until: Time,
    /// The listeners of a mesh who have lately lost a run of frames, and when.
    starved: BTreeMap<Incarnation, Time>,
}

/// What the next frame may do.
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
    /// The step for a frame to this many listeners. A known cap needs no trial.
    pub fn step(&mut self, now: Time, listeners: usize, capped: bool) -> Step {
        if listeners <= FEW {
            Step::Free
        } else if now < self.wait_until {
            Step::Wait
        } else if capped {
            (self.proven, self.trials) = (0, 0);
            Step::Free
        } else if listeners <= self.proven * 3 / 2 {
            Step::Free
        } else if self.trials < TRIALS {
            (self.trials, self.wait_until) = (self.trials + 1, now + WAIT);
            Step::Trial
        } else {
            self.trust(listeners);
            Step::Free
        }
    }

    /// Notes that one of a mesh's `listeners` has lost a run of frames. Returns whether so many
    /// have that the uplink must have shrunk, which the links take longer to see.
    pub fn handle_starved(&mut self, now: Time, listener: Incarnation, listeners: usize) -> bool {
        self.starved.retain(|_, at| now - *at < TOGETHER);
        self.starved.insert(listener, now);
        let flooded =
            listeners > FEW && self.starved.len() > listeners / 4 && self.wait_until <= now;
        if flooded {
            *self = Self { wait_until: now + RETREAT, ..Self::default() };
        }
        flooded
    }

    /// Takes it that the uplink carries a mesh of `listeners`.
    pub fn trust(&mut self, listeners: usize) {
        (self.proven, self.trials) = (listeners, 0);
    }
}
