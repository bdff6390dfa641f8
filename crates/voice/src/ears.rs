//! From everybody's frames to the loudspeaker's samples.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use muster_base::DeviceId;
use muster_media::Frame;

use crate::clip::Player;
use crate::jitter::{JitterBuffer, Samples};
use crate::{BLOCK, Block, Clip, RATE, Reception, Tone};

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
/// What is left of other talk under an urgent voice: -18 dB. It falls within a block, and takes 200 ms to rise.
const DUCKED: f32 = 0.125;
const DUCKING: [f32; 2] = [1.0 / BLOCK as f32, 5.0 / RATE as f32];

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
    /// Until when each speaker's frames are an urgent press.
    urgent: BTreeMap<DeviceId, Samples>,
    /// How far the others are lowered: 0 for not at all.
    lowered: f32,
    replay: Option<(Player, Samples)>,
    /// For each replay that has ended, whether all of it was played.
    replayed: VecDeque<bool>,
}

impl Ears {
    /// Takes a frame, in any order. Bytes that are not voice play as silence.
    pub fn handle_frame(&mut self, speaker: DeviceId, frame: Frame) {
        if self.speakers.len() < MAX_SPEAKERS || self.speakers.contains_key(&speaker) {
            let buffer = self.speakers.entry(speaker);
            buffer.or_insert_with(|| JitterBuffer::new(self.now)).insert(self.now, frame);
        }
    }

    /// Says that the frame which comes with this is of an urgent press. Other talk is lowered while
    /// that speaker makes a sound, so an answer in its pauses is heard in full.
    pub fn handle_urgent(&mut self, speaker: DeviceId) {
        self.urgent.insert(speaker, self.now + SPEAKING);
    }

    /// Plays a clip in the place of any other, until somebody speaks live. `None` only stops that one.
    pub fn replay(&mut self, clip: Option<Arc<Clip>>) {
        let old = std::mem::replace(&mut self.replay, clip.map(|it| (Player::new(it), self.now)));
        self.replayed.extend(old.map(|_| false));
    }

    /// Whether a clip is being played.
    pub fn is_replaying(&self) -> bool {
        self.replay.is_some()
    }

    /// The end of the next replay: whether all of it was played.
    pub fn poll_replayed(&mut self) -> Option<bool> {
        self.replayed.pop_front()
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
        let mut others = [0.0; BLOCK];
        self.urgent.retain(|_, until| self.now < *until);
        self.speakers.retain(|speaker, buffer| {
            let is_urgent = self.urgent.contains_key(speaker);
            buffer.play(self.now, if is_urgent { &mut mix } else { &mut others });
            self.now - buffer.arrived_at < REMEMBER
        });
        self.play_again(&mut others);
        let ducks =
            !self.urgent.is_empty() && self.speaking().any(|it| self.urgent.contains_key(&it));
        let step = if ducks { DUCKING[0] } else { -DUCKING[1] };
        for (sum, other) in mix.iter_mut().zip(others) {
            self.lowered = (self.lowered + step).clamp(0.0, 1.0 - DUCKED);
            *sum += other * (1.0 - self.lowered);
        }
        self.now += BLOCK as Samples;
        mix.map(|sample| {
            self.peak = (self.peak * RELEASE).max(sample.abs()).max(CEILING);
            sample * (CEILING / self.peak)
        })
    }

    fn play_again(&mut self, mix: &mut Block) {
        let Some((player, since)) = &mut self.replay else { return };
        let is_interrupted = self.speakers.values().any(|it| it.audible_at >= Some(*since));
        if is_interrupted || !player.play(mix) {
            self.replay = None;
            self.replayed.push_back(!is_interrupted);
        }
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
