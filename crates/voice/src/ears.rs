//! From everybody's frames to the loudspeaker's samples.

use std::collections::{BTreeMap, VecDeque};

use muster_base::DeviceId;
use muster_media::Frame;

use crate::jitter::{JitterBuffer, Samples};
use crate::{BLOCK, Block, RATE, Reception, Tone};

/// How long a silent speaker's timing is remembered.
const REMEMBER: Samples = 30 * RATE as Samples;
/// How long somebody counts as speaking after a sound: longer than the gaps between words.
const SPEAKING: Samples = RATE as Samples / 2;
/// Several full calls with everybody talking.
const MAX_SPEAKERS: usize = 512;
/// Leaves room for the overshoot of a resampler.
const CEILING: f32 = 0.85;
/// What is left of a peak after one sample: the gain recovers by 9 dB in 200 ms.
const RELEASE: f32 = 1.0 - 5.0 / RATE as f32;

/// Buffers, decodes and mixes the speakers of all calls.
///
/// Give it each frame on arrival, and take a block whenever the output needs one. Time is the
/// count of blocks taken, so the output's clock is the one that it follows.
#[derive(Default)]
pub struct Ears {
    now: Samples,
    /// A device talks on one call at a time, and numbers its frames across all.
    speakers: BTreeMap<DeviceId, JitterBuffer>,
    tones: VecDeque<f32>,
    /// The mix's recent peak, if that is above the ceiling.
    peak: f32,
}

impl Ears {
    /// Takes a frame, in any order. Bytes that are not voice play as silence.
    pub fn handle_frame(&mut self, speaker: DeviceId, frame: Frame) {
        if self.speakers.len() < MAX_SPEAKERS || self.speakers.contains_key(&speaker) {
            let buffer = self.speakers.entry(speaker);
            buffer.or_insert_with(|| JitterBuffer::new(self.now)).insert(self.now, frame);
        }
    }

    /// Plays `tone` after those already waiting, unless they would take a second. An urgent press's
    /// takes their place.
    pub fn sound(&mut self, tone: Tone) {
        if tone == Tone::Urgent {
            self.tones.clear();
        }
        if self.tones.len() < RATE as usize {
            self.tones.extend(tone.samples());
        }
    }

    /// The next 10 ms. It never clips, however many speak.
    pub fn play(&mut self) -> Block {
        let mut mix: Block = std::array::from_fn(|_| self.tones.pop_front().unwrap_or(0.0));
        self.speakers.retain(|_, buffer| {
            buffer.play(self.now, &mut mix);
            self.now - buffer.arrived_at < REMEMBER
        });
        self.now += BLOCK as Samples;
        mix.map(|sample| {
            self.peak = (self.peak * RELEASE).max(sample.abs()).max(CEILING);
            sample * (CEILING / self.peak)
        })
    }

    /// Those who made a sound in the last half second. An open, silent microphone does not count.
    pub fn speaking(&self) -> impl Iterator<Item = DeviceId> {
        let lately = |at: Samples| self.now - at < SPEAKING;
        let speakers = self.speakers.iter();
        speakers.filter(move |(_, buffer)| buffer.audible_at.is_some_and(lately)).map(|(id, _)| *id)
    }

    /// What became of the frames of somebody heard lately.
    pub fn reception(&self, speaker: &DeviceId) -> Option<Reception> {
        self.speakers.get(speaker).map(|buffer| buffer.reception)
    }
}
