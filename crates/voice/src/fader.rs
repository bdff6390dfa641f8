//! How loud one speaker is in each ear. It follows from the channel that the speaker is heard on.

use crate::jitter::Samples;
use crate::{BLOCK, Block, RATE};

/// How long a channel counts for a speaker who has gone on to another. One can talk on several.
const LINGER: Samples = RATE as Samples / 5;
/// How far a gain can move in a sample: it falls within a block, and takes 200 ms to rise.
const FALL: f32 = 1.0 / BLOCK as f32;
const RISE: f32 = 5.0 / RATE as f32;

/// How a channel is heard.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Route {
    /// In the left ear and the right, from 0 to 1.
    pub gains: [f32; 2],
    /// Whether its talk lowers that of the other channels.
    pub is_chosen: bool,
}

impl Default for Route {
    fn default() -> Self {
        Self { gains: [1.0; 2], is_chosen: false }
    }
}

/// 10 ms of what is heard.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mix {
    /// For a single loudspeaker. A channel that is in one ear is no quieter here.
    pub mono: Block,
    /// Left and right.
    pub stereo: [Block; 2],
}

impl Mix {
    /// No sound.
    pub const SILENT: Self = Self::centred([0.0; BLOCK]);

    /// The same in both ears.
    pub const fn centred(mono: Block) -> Self {
        Self { mono, stereo: [mono; 2] }
    }
}

/// One speaker's, or a replay's.
#[derive(Default)]
pub(crate) struct Fader {
    /// Each with when a frame last came that way.
    routes: Vec<(Route, Samples)>,
    /// None in a silence, after which a gain starts where it should be.
    gains: Option<[f32; 2]>,
}

impl Fader {
    pub fn note(&mut self, now: Samples, route: Route) {
        self.routes.retain(|(known, at)| *known != route && now - at < LINGER);
        self.routes.push((route, now));
    }

    /// The loudest of the speaker's channels.
    pub fn route(&self) -> Route {
        let louder = |one: Route, other: Route| Route {
            gains: [0, 1].map(|ear| one.gains[ear].max(other.gains[ear])),
            is_chosen: one.is_chosen || other.is_chosen,
        };
        self.routes.iter().map(|(route, _)| *route).reduce(louder).unwrap_or_default()
    }

    /// Adds `block` to `mix`, while the gains move towards those `wanted`.
    pub fn add(&mut self, block: &Block, wanted: [f32; 2], mix: &mut Mix) {
        if *block == [0.0; BLOCK] {
            self.gains = None;
            return;
        }
        let gains = self.gains.get_or_insert(wanted);
        for (at, sample) in block.iter().enumerate() {
            for ear in 0..2 {
                gains[ear] += (wanted[ear] - gains[ear]).clamp(-FALL, RISE);
                mix.stereo[ear][at] += sample * gains[ear];
            }
            mix.mono[at] += sample * gains[0].max(gains[1]);
        }
    }
}
