//! From everybody's frames to the loudspeaker's samples.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use muster_base::DeviceId;
use muster_media::Frame;

use crate::clip::Player;
use crate::fader::Fader;
use crate::jitter::{JitterBuffer, Samples};
use crate::{BLOCK, Block, Clip, Mix, RATE, Reception, Route, Tone};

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
/// What is left of other talk under an urgent voice: -18 dB.
const UNDER_URGENT: f32 = 0.125;
/// And of other channels under the chosen one: -12 dB, at which a call for help is still made out.
const UNDER_CHOSEN: f32 = 0.25;

/// Buffers, decodes and mixes the speakers of all calls.
///
/// Give it each frame on arrival, and take a block whenever the output needs one. Time is the
/// count of blocks taken, so the output's clock is the one that it follows.
#[derive(Default)]
pub struct Ears {
    now: Samples,
    /// A device says the same in every call that it talks on, and numbers its frames across all.
    speakers: BTreeMap<DeviceId, (JitterBuffer, Fader)>,
    tones: VecDeque<f32>,
    /// The mix's recent peak, if that is above the ceiling.
    peak: f32,
    /// Until when each speaker's frames are an urgent press.
    urgent: BTreeMap<DeviceId, Samples>,
    replay: Option<(Player, Fader, Samples)>,
    /// The voice of an order, and whether talk is lowered under it.
    announcement: Option<(Player, bool)>,
    /// For each replay that has ended, whether all of it was played.
    replayed: VecDeque<bool>,
}

impl Ears {
    /// Takes a frame, in any order. Bytes that are not voice play as silence.
    pub fn handle_frame(&mut self, speaker: DeviceId, frame: Frame) {
        self.handle_routed(speaker, frame, Route::default());
    }

    /// The same, for a frame of a channel that is heard in its own way.
    pub fn handle_routed(&mut self, speaker: DeviceId, frame: Frame, route: Route) {
        if self.speakers.len() < MAX_SPEAKERS || self.speakers.contains_key(&speaker) {
            let fresh = || (JitterBuffer::new(self.now), Fader::default());
            let (buffer, fader) = self.speakers.entry(speaker).or_insert_with(fresh);
            buffer.insert(self.now, frame);
            fader.note(self.now, route);
        }
    }

    /// Says that the frame which comes with this is of an urgent press. It is played in full,
    /// whatever its route. Other talk is lowered while that speaker makes a sound, so an answer in its
    /// pauses is not.
    pub fn handle_urgent(&mut self, speaker: DeviceId) {
        self.urgent.insert(speaker, self.now + SPEAKING);
    }

    /// Plays a clip in the place of any other, until somebody speaks live. `None` only stops that one.
    pub fn replay(&mut self, clip: Option<Arc<Clip>>) {
        let new = clip.map(|it| (Player::new(it), Fader::default(), self.now));
        let old = std::mem::replace(&mut self.replay, new);
        self.replayed.extend(old.map(|_| false));
    }

    /// Plays the voice of an order in the place of any other, or stops it. If it `lowers_talk`, it spares only an urgent press.
    pub fn announce(&mut self, clip: Option<Arc<Clip>>, lowers_talk: bool) {
        self.announcement = clip.map(|it| (Player::new(it), lowers_talk));
    }

    /// Whether such a voice is being played.
    pub fn is_announcing(&self) -> bool {
        self.announcement.is_some()
    }

    /// Whether a clip is being played.
    pub fn is_replaying(&self) -> bool {
        self.replay.is_some()
    }

    /// The end of the next replay: whether all of it was played.
    pub fn poll_replayed(&mut self) -> Option<bool> {
        self.replayed.pop_front()
    }

    /// Those of whom a word has come and been given up, as after a stall, each with its first frame.
    pub fn take_lost_words(&mut self) -> Vec<(DeviceId, u32)> {
        let speakers = self.speakers.iter_mut();
        speakers.filter_map(|(id, (buffer, _))| Some((*id, buffer.lost_word.take()?))).collect()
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

    /// The next 10 ms, for a single loudspeaker.
    pub fn play(&mut self) -> Block {
        self.play_mix().mono
    }

    /// The next 10 ms. It never clips, however many speak.
    pub fn play_mix(&mut self) -> Mix {
        let mut own = std::array::from_fn(|_| self.tones.pop_front().unwrap_or(0.0));
        self.announcement.take_if(|(player, _)| !player.play(&mut own));
        let mut mix = Mix::centred(own);
        self.urgent.retain(|_, until| self.now < *until);
        self.speakers.retain(|_, (buffer, _)| self.now - buffer.arrived_at < REMEMBER);
        let blocks = Vec::from_iter(self.speakers.values_mut().map(|(buffer, _)| {
            let mut block = [0.0; BLOCK];
            buffer.play(self.now, &mut block);
            block
        }));
        let hears_urgent = matches!(self.announcement, Some((_, true)))
            || self.speaking().any(|it| self.urgent.contains_key(&it));
        let hears_chosen = self.speaking().any(|it| self.speakers[&it].1.route().is_chosen);
        let gains = |route: Route| match (hears_urgent, hears_chosen && !route.is_chosen) {
            (true, _) => route.gains.map(|gain| gain * UNDER_URGENT),
            (false, true) => route.gains.map(|gain| gain * UNDER_CHOSEN),
            (false, false) => route.gains,
        };
        for ((speaker, (_, fader)), block) in self.speakers.iter_mut().zip(&blocks) {
            let is_urgent = self.urgent.contains_key(speaker);
            fader.add(block, if is_urgent { [1.0; 2] } else { gains(fader.route()) }, &mut mix);
        }
        self.play_again(gains(Route::default()), &mut mix);
        self.now += BLOCK as Samples;
        let Mix { mono, stereo: [left, right] } = &mut mix;
        for ((mono, left), right) in mono.iter_mut().zip(left).zip(right) {
            let loudest = mono.abs().max(left.abs()).max(right.abs());
            self.peak = (self.peak * RELEASE).max(loudest).max(CEILING);
            [mono, left, right].into_iter().for_each(|sample| *sample *= CEILING / self.peak);
        }
        mix
    }

    /// Talk on a muted channel does not interrupt it.
    fn play_again(&mut self, gains: [f32; 2], mix: &mut Mix) {
        let Some((player, fader, since)) = &mut self.replay else { return };
        let is_interrupted = self.speakers.iter().any(|(speaker, (buffer, fader))| {
            buffer.audible_at >= Some(*since)
                && (fader.route().gains != [0.0; 2] || self.urgent.contains_key(speaker))
        });
        let mut block = [0.0; BLOCK];
        if is_interrupted || !player.play(&mut block) {
            self.replay = None;
            return self.replayed.push_back(!is_interrupted);
        }
        fader.add(&block, gains, mix);
    }

    /// Those who made a sound in the last half second. An open, silent microphone does not count.
    pub fn speaking(&self) -> impl Iterator<Item = DeviceId> {
        let lately = |at: Samples| self.now - at < SPEAKING;
        let speakers = self.speakers.iter();
        speakers.filter(move |(_, (it, _))| it.audible_at.is_some_and(lately)).map(|(id, _)| *id)
    }

    /// The sequence number whose turn comes next, while `speaker` is being played.
    pub fn position(&self, speaker: &DeviceId) -> Option<i64> {
        self.speakers.get(speaker)?.0.position()
    }

    /// What became of the frames of somebody heard lately.
    pub fn reception(&self, speaker: &DeviceId) -> Option<Reception> {
        self.speakers.get(speaker).map(|(buffer, _)| buffer.reception)
    }
}
