//! An order as a radio airs it: the siren, and then its voice.

use std::sync::Arc;

use crate::clip::Player;
use crate::{BLOCK, Block, Clip, Tone};

/// The blocks from the start of the siren to the voice.
const VOICE_AT: usize = 60;

/// One play of an order.
pub struct Announcement {
    /// Its owner's name for it.
    pub(crate) number: u64,
    voice: Option<Arc<Clip>>,
    player: Option<Player>,
    siren: Vec<f32>,
    /// How many blocks it has given, and whether those are all.
    given: usize,
    pub(crate) has_ended: bool,
}

impl Announcement {
    /// One that has yet to begin.
    pub fn new(number: u64, voice: Option<Arc<Clip>>) -> Self {
        let siren = Tone::Urgent.samples().collect();
        Self { number, voice, player: None, siren, given: 0, has_ended: false }
    }

    /// Some of it may not have been heard, so it begins again.
    pub(crate) fn rewind(&mut self) {
        (self.player, self.given, self.has_ended) = (None, 0, false);
    }

    pub(crate) fn next_block(&mut self) -> Option<Block> {
        let start = self.given * BLOCK;
        let mut block =
            std::array::from_fn(|at| self.siren.get(start + at).copied().unwrap_or(0.0));
        self.has_ended = match &self.voice {
            None => start >= self.siren.len(),
            Some(_) if self.given < VOICE_AT => false,
            Some(clip) => {
                !self.player.get_or_insert_with(|| Player::new(clip.clone())).play(&mut block)
            }
        };
        self.given += 1;
        (!self.has_ended).then_some(block)
    }
}
