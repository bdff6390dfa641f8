//! Tells a transmission from the silence around it, for a source that has no button.
//!
//! It errs towards sending. Whatever a screen would show as speech opens it, and so does anything
//! fainter that stands out from the line's own hiss.

use crate::{AUDIBLE, power};

/// How many times the power of the hiss opens it: 9 dB.
const MARGIN: f32 = 8.0;
/// The least hiss that is reckoned with, so that dither opens nothing: -80 dB.
const FAINTEST: f32 = 1e-8;
/// The most, so that a steady sound which can be heard is never taken for hiss.
const LOUDEST: f32 = AUDIBLE / MARGIN;
/// How fast the hiss is taken to have grown, for each frame: about 4 dB a second.
const RISE: f32 = 1.02;
/// The frames for which it stays open after a sound: a second, which outlasts a pause for breath.
const HANG: u8 = 50;

pub struct Squelch {
    /// The power of the quietest frames of late.
    hiss: f32,
    open_for: u8,
}

impl Default for Squelch {
    fn default() -> Self {
        Self { hiss: LOUDEST, open_for: 0 }
    }
}

impl Squelch {
    /// Takes each frame's samples, and says whether they are part of a transmission.
    pub fn passes(&mut self, samples: &[f32]) -> bool {
        // A cheap sound card's silence is not at zero.
        let offset = samples.iter().sum::<f32>() / samples.len() as f32;
        let power = power(&Vec::from_iter(samples.iter().map(|sample| sample - offset)));
        self.hiss = power.min(self.hiss * RISE).clamp(FAINTEST, LOUDEST);
        let is_sound = power > MARGIN * self.hiss;
        self.open_for = if is_sound { HANG } else { self.open_for.saturating_sub(1) };
        self.open_for > 0
    }
}
