//! A message: sound that is whole before it is sent. It can wait, so none of it is ever dropped, and
//! each frame counts as said when it is played.

use data_encoding::BASE64;
use muster_node::{BranchId, OrderError};
use muster_voice::{Clip, FRAME, RATE, from_pcm, to_pcm};
use serde::{Deserialize, Serialize};

use crate::failure::Failure;

/// Silent frames after the last word. They flush the encoder, and part one message from the next.
const TAIL: usize = 10;

/// The longest voice of an order, in seconds.
const LONGEST_VOICE: usize = 15;
/// A file that is read may gain so many seconds of silence at its end.
const PADDING: f64 = 0.04;

/// Mono PCM at [`RATE`], 16-bit and little-endian.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
#[cfg_attr(test, derive(Default))]
pub struct Message(Vec<u8>);

/// What there is to do for the queued messages in one frame's period.
#[expect(clippy::large_enum_variant, reason = "it is only ever returned, never kept")]
pub enum Turn {
    Say(BranchId, [f32; FRAME]),
    /// The network is full. Only a speaker who goes on talking learns that there is room again.
    AskForRoom(BranchId),
    Wait,
    /// None is left.
    Stop,
}

impl Message {
    /// How long it lasts, to the millisecond.
    pub fn seconds(&self) -> f64 {
        (self.0.len() / (2 * RATE as usize / 1_000)) as f64 / 1e3
    }

    /// Encodes it as the voice of an order. That takes too long for the peer's thread.
    pub fn into_voice(self) -> Result<Vec<u8>, Failure> {
        if self.seconds() > LONGEST_VOICE as f64 + PADDING {
            return Err(OrderError::TooLong.into());
        }
        let samples = self.0.as_chunks().0.iter().map(|it| from_pcm(i16::from_le_bytes(*it)));
        Ok(Clip::pack(&Vec::from_iter(samples.take(LONGEST_VOICE * RATE as usize))))
    }

    /// The samples of a frame, or none after the last.
    pub fn frame(&self, number: usize) -> Option<[f32; FRAME]> {
        let pcm = self.0.as_chunks().0;
        let sample = |at| pcm.get(at).map_or(0.0, |it| from_pcm(i16::from_le_bytes(*it)));
        let is_there = number < pcm.len().div_ceil(FRAME) + TAIL;
        is_there.then(|| std::array::from_fn(|at| sample(number * FRAME + at)))
    }
}

impl FromIterator<f32> for Message {
    fn from_iter<T: IntoIterator<Item = f32>>(samples: T) -> Self {
        Self(samples.into_iter().flat_map(|sample| to_pcm(sample).to_le_bytes()).collect())
    }
}

impl From<Message> for String {
    fn from(message: Message) -> Self {
        BASE64.encode(&message.0)
    }
}

impl TryFrom<String> for Message {
    type Error = data_encoding::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64.decode(text.as_bytes()).map(Self)
    }
}
