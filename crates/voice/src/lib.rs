//! Sound for Muster's frames.
//!
//! [`Mouth`] turns samples into frames, [`Ears`] turns everybody's frames into samples, and
//! [`Talk`] says which call may hear the microphone. They have no device, thread or clock, so the
//! page, a file and a sound card all drive them alike. [`file`](mod@file) and [`device`] do the I/O.
//!
//! Samples are mono `f32` from -1 to 1, at [`RATE`].

mod announcement;
mod backlog;
mod clip;
mod codec;
pub mod device;
mod duplex;
mod ears;
mod echo;
mod fader;
pub mod file;
mod intake;
mod jitter;
mod lag;
mod mouth;
mod reel;
mod resample;
pub mod rtp;
mod squelch;
mod stretch;
mod talk;
mod tone;
mod wav;

pub use announcement::Announcement;
pub use backlog::Backlog;
pub use clip::Clip;
pub use codec::FRAME_BYTES;
pub use duplex::{Duplex, RadioEvent};
pub use ears::Ears;
pub use echo::EchoCanceller;
pub use fader::{Mix, Route};
pub use intake::{Intake, earlier};
pub use jitter::Reception;
pub use mouth::{Mouth, Spoken};
pub use reel::{REORDER, Reel};
pub use resample::Resampler;
pub use talk::{ASLEEP, Microphone, PRESS_LIMIT, Talk};
pub use tone::Tone;

/// Samples a second.
pub const RATE: u32 = 16_000;
/// The samples in a frame: 20 ms.
pub const FRAME: usize = 320;
/// The samples in a block, which is what devices take and give at a time: 10 ms.
pub const BLOCK: usize = 160;
/// How long a block lasts.
pub const BLOCK_TIME: std::time::Duration = muster_base::ms(10);
/// The power above which there is a sound: -45 dB.
const AUDIBLE: f32 = 3e-5;

/// 10 ms of sound.
pub type Block = [f32; BLOCK];

/// A sample as 16-bit PCM.
pub fn to_pcm(sample: f32) -> i16 {
    (sample * 32_768.0).round() as i16
}

/// A 16-bit PCM value as a sample.
pub fn from_pcm(pcm: i16) -> f32 {
    f32::from(pcm) / 32_768.0
}

/// The mean square.
fn power(samples: &[f32]) -> f32 {
    samples.iter().map(|sample| sample * sample).sum::<f32>() / samples.len() as f32
}
