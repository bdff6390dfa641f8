//! Frames that a late wake hands over together.
//!
//! Bundles are counted in frames. But a starved device's next wake may be far off, and the frames that would
//! wait for it are the newest, which alone could still be played in time. So all of one wake go as one bundle.

use std::time::Duration;

use muster_base::Time;

use crate::frame::PERIOD;
use crate::speaking::LAGGING;

/// A sound card's clock is slower than ours by less than one part in so many.
const DRIFT: u32 = 1_000;

/// Where a frame stands among those of its wake.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Arrear {
    /// The wake is not late.
    #[default]
    None,
    /// Newer ones are about to follow.
    Some,
    Last,
}

#[derive(Default)]
pub struct Arrears {
    /// The last frame, and the soonest that it could have been handed over.
    beat: Option<(u32, Time)>,
    /// When it was, and where it stood.
    last: (Time, Arrear),
    /// For how long before that wake there was none.
    slept: Duration,
}

impl Arrears {
    /// Takes the frame with this `sequence` number, on a device with this `lag`.
    pub fn note(&mut self, now: Time, sequence: u32, lag: Duration) {
        let (gap, before) = (now - self.last.0, self.last.1);
        let due = self
            .beat
            .and_then(|(last, at)| Some(at + PERIOD * sequence.checked_sub(last)? + gap / DRIFT));
        let due = due.map_or(now, |due| due.min(now));
        let begins = lag > LAGGING && gap > 2 * PERIOD && now - due >= 2 * PERIOD;
        self.slept = if begins { gap.min(lag + 2 * PERIOD) } else { self.slept };
        let arrear = match begins || (before == Arrear::Some && gap < PERIOD / 2) {
            true if now - due < PERIOD => Arrear::Last,
            true => Arrear::Some,
            false => Arrear::None,
        };
        (self.beat, self.last) = (Some((sequence, due)), (now, arrear));
    }

    /// If this wake is late, so may the next be: by this many frames, which listeners need not ask for.
    pub fn next_within(&self, now: Time) -> Option<usize> {
        (self.get(now) == Arrear::Last).then(|| self.slept.div_duration_f32(PERIOD).ceil() as usize)
    }

    /// That of the frame that is being spoken `now`, if one is.
    pub fn get(&self, now: Time) -> Arrear {
        if now == self.last.0 { self.last.1 } else { Arrear::None }
    }
}
