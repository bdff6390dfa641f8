//! Tells a flooded uplink from everything else that delays frames.
//!
//! The links trust what the uplink has lately carried, so they are slow to see it shrink. Listeners
//! see at once that each frame is later than the last. An outage, a pause or a longer route makes
//! only one frame later than the last, and jitter does not affect most listeners together.
//!
//! A short queue shows no lag. It passes the first packets of every frame, and starves the rest.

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
/// All who are starved have said so within this time of the first.
const ALL_IN: Duration = ms(30);

/// How far a speaker's direct frames have fallen behind, as a listener sees it.
#[derive(Clone, Copy, Default)]
pub struct Lag(Duration);

/// The listeners who have lately complained, and when they began to.
#[derive(Default)]
pub struct Witnesses {
    slowed: BTreeMap<Incarnation, Time>,
    starved: BTreeMap<Incarnation, Time>,
}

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
    pub fn add_slowed(&mut self, now: Time, listener: Incarnation, listeners: usize) -> bool {
        add(&mut self.slowed, now, listener);
        self.conclude(self.slowed.len(), listeners)
    }

    /// The same for one that gets nothing. If all say so, it is an outage or a longer route.
    pub fn add_starved(&mut self, now: Time, listener: Incarnation, listeners: usize) -> bool {
        add(&mut self.starved, now, listener);
        let early = self.starved.values().filter(|&&at| now - at >= ALL_IN).count();
        self.starved.len() <= listeners * 7 / 8 && self.conclude(early, listeners)
    }

    fn conclude(&mut self, witnesses: usize, listeners: usize) -> bool {
        let flooded = witnesses >= WITNESSES.max(listeners / 2);
        if flooded {
            *self = Self::default();
        }
        flooded
    }
}

fn add(witnesses: &mut BTreeMap<Incarnation, Time>, now: Time, listener: Incarnation) {
    witnesses.retain(|_, at| now - *at < TOGETHER);
    witnesses.entry(listener).or_insert(now);
}
