//! A transmission that is kept as its frames, to be played again.

use std::collections::VecDeque;
use std::sync::Arc;

use muster_media::Frame;

use crate::codec::{self, Decoder, Encoder, FrameSource};
use crate::{BLOCK, Block, FRAME};

/// A frame whose number is further than this from the last is of another talk.
pub(crate) const MAX_STEP: u32 = 100;
/// So many missing frames in a row are made up. The rest of a hole is silent.
const MAX_CONCEALED: usize = 5;
/// The bytes of each frame of a clip that is [packed](Clip::pack).
const PACKED: usize = muster_media::BITRATE_LEVELS[1];

/// The frames of one stretch of talk, by number.
#[derive(Clone, Default)]
pub struct Clip(Vec<(u32, Box<[u8]>)>);

/// Decodes a clip from its start.
pub(crate) struct Player {
    clip: Arc<Clip>,
    decoder: Decoder,
    /// The place of the next frame that the clip has, and how many before it have been made up.
    next: (usize, usize),
    ready: VecDeque<f32>,
}

impl Clip {
    /// These samples as frames of one small size, end to end. It takes long, so keep it off the peer's thread.
    pub fn pack(samples: &[f32]) -> Vec<u8> {
        let mut encoder = Encoder::new();
        let frame = |part: &[f32]| {
            let whole: [f32; FRAME] =
                std::array::from_fn(|at| part.get(at).copied().unwrap_or(0.0));
            // That is not voice, so it counts as lost.
            encoder.encode(&whole, PACKED).unwrap_or(vec![0; PACKED])
        };
        samples.chunks(FRAME).flat_map(frame).collect()
    }

    /// The clip of what [`Self::pack`] gave.
    pub fn unpack(bytes: &[u8]) -> Self {
        let frames =
            (0..).zip(bytes.chunks(PACKED)).filter(|(_, payload)| codec::is_voice(payload));
        Self(frames.map(|(number, payload)| (number, payload.into())).collect())
    }

    /// Whether `frame` can be of the same talk.
    pub fn takes(&self, frame: &Frame) -> bool {
        self.0.last().is_none_or(|(last, _)| last.abs_diff(frame.sequence) <= MAX_STEP)
    }

    /// Takes a frame, in any order. Says whether it was new, and was voice.
    pub fn add(&mut self, frame: &Frame) -> bool {
        let place = self.0.binary_search_by_key(&frame.sequence, |(number, _)| *number).err();
        let place = place.filter(|_| codec::is_voice(&frame.payload));
        place.map(|at| self.0.insert(at, (frame.sequence, frame.payload[..].into()))).is_some()
    }

    /// How many it holds.
    pub fn frames(&self) -> usize {
        self.0.len()
    }

    /// The numbers of its frames, in order.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|(number, _)| *number)
    }

    /// Its frames, each after its number.
    pub fn into_frames(self) -> impl Iterator<Item = (u32, Box<[u8]>)> {
        self.0.into_iter()
    }

    /// All its sound.
    pub fn samples(self: Arc<Self>) -> impl Iterator<Item = f32> {
        let mut player = Player::new(self);
        std::iter::from_fn(move || player.decode()).flatten()
    }
}

impl Player {
    pub fn new(clip: Arc<Clip>) -> Self {
        Self { clip, decoder: Decoder::new(), next: (0, 0), ready: VecDeque::new() }
    }

    /// Adds its next block to `mix`. False if it has none.
    pub fn play(&mut self, mix: &mut Block) -> bool {
        if self.ready.is_empty() {
            let Some(frame) = self.decode() else { return false };
            self.ready.extend(frame);
        }
        mix.iter_mut().zip(self.ready.drain(..BLOCK)).for_each(|(sum, sample)| *sum += sample);
        true
    }

    fn decode(&mut self) -> Option<[f32; FRAME]> {
        let (at, made_up) = self.next;
        let (number, payload) = self.clip.0.get(at)?;
        let hole = at.checked_sub(1).map_or(0, |last| (number - self.clip.0[last].0 - 1) as usize);
        self.next = if made_up < hole { (at, made_up + 1) } else { (at + 1, 0) };
        Some(match hole - made_up {
            0 => self.decoder.decode(FrameSource::Frame(payload)),
            1 => self.decoder.decode(FrameSource::Next(payload)),
            _ if made_up < MAX_CONCEALED => self.decoder.decode(FrameSource::Nothing),
            _ => [0.0; FRAME],
        })
    }
}
