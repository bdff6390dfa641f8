//! Tells a flooded uplink from everything else that delays frames.
//!
//! The links trust what the uplink has lately carried, so they are slow to see it shrink. Listeners
//! see at once that each frame is later than the last. An outage, a pause or a longer route makes
//! only one frame later than the last, and jitter does not affect most listeners together.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_link::{Incarnation, Time, ms};

use crate::frame::PERIOD;

/// No single frame adds more than this to a lag...
const MAX_STEP: Duration = ms(30);
/// ...so it takes several to make one that is worth reporting.
const SLOWING: Duration = ms(50);
/// Reports this close together have one cause.
const TOGETHER: Duration = ms(200);
/// Fewer listeners cannot tell our uplink from their own links.
const WITNESSES: usize = 4;

/// How far a speaker's direct frames have fallen behind, as a listener sees it.
#[derive(Clone, Copy, Default)]
pub struct Lag(Duration);

/// The listeners who have lately said that our frames slow down, and when.
#[derive(Default)]
pub struct Witnesses(BTreeMap<Incarnation, Time>);

impl Lag {
    /// After a frame that is `frames` newer than the last and came `elapsed` later. A lag fades,
    /// as a new delay becomes usual.
    pub fn after(self, frames: u32, elapsed: Duration) -> Self {
        let kept = self.0 * 15 / 16;
        Self((kept + elapsed).saturating_sub(PERIOD * frames).min(kept + MAX_STEP))
    }

    pub fn is_growing(self) -> bool {
        self.0 > SLOWING
    }
}

impl Witnesses {
    /// Adds one of `listeners` who are served directly. Returns whether most of them now agree.
    pub fn add(&mut self, now: Time, listener: Incarnation, listeners: usize) -> bool {
        self.0.retain(|_, at| now - *at < TOGETHER);
        self.0.insert(listener, now);
        let flooded = self.0.len() >= WITNESSES.max(listeners / 2);
        if flooded {
            self.0.clear();
        }
        flooded
    }
}
