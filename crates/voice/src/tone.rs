//! Tones that tell somebody who cannot look what has happened. Good news rises; bad news falls.

use std::f32::consts::TAU;

use crate::RATE;

const VOLUME: f32 = 0.2;
/// The samples over which a note starts and stops, so that it does not click.
const RAMP: f32 = 80.0;

/// A status tone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tone {
    /// This device is on the air: three rising notes.
    OnAir,
    /// It is cut off, dropped or out of the call: three falling notes.
    OffAir,
    /// A vote or a regroup waits for an answer: two high pips.
    Question,
    /// The microphone has closed by itself, or nobody hears it: one long, low note.
    Unheard,
    /// Somebody is ringing this device: a warble.
    Ring,
    /// The device that this one rings is ringing: two low, level notes.
    RingBack,
    /// The network is full, and this device is held back: four quick, low pips.
    Busy,
    /// An urgent press: a short siren, which is over before it can mask much of what is said.
    Urgent,
    /// A text has come, or word of missed talk: two quick notes, the second higher.
    Text,
}

impl Tone {
    pub(crate) fn samples(self) -> impl Iterator<Item = f32> {
        let (pitches, millis): (&[f32], u32) = match self {
            Self::OnAir => (&[660.0, 880.0, 1_320.0], 80),
            Self::OffAir => (&[880.0, 660.0, 440.0], 160),
            Self::Question => (&[1_320.0, 0.0, 1_320.0], 70),
            Self::Unheard => (&[400.0], 500),
            Self::Ring => {
                (&[1_100.0, 1_400.0, 1_100.0, 1_400.0, 1_100.0, 1_400.0, 1_100.0, 1_400.0], 90)
            }
            Self::RingBack => (&[440.0, 0.0, 440.0], 240),
            Self::Busy => (&[480.0, 0.0, 480.0, 0.0, 480.0, 0.0, 480.0], 90),
            Self::Text => (&[990.0, 1_480.0], 60),
            Self::Urgent => (&[2_400.0, 1_800.0, 2_400.0, 1_800.0, 2_400.0, 1_800.0], 60),
        };
        let length = RATE * millis / 1_000;
        pitches.iter().flat_map(move |hertz| {
            (0..length).map(move |at| {
                let envelope = (at.min(length - at) as f32 / RAMP).min(1.0);
                VOLUME * envelope * (TAU * hertz * at as f32 / RATE as f32).sin()
            })
        })
    }
}
