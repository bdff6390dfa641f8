//! One speaker's jitter buffer.
//!
//! Its only clock is the count of samples that the listener has played. A frame's *transit* is
//! that count when it arrives, less its place in the speaker's own count; the *lag* is the same
//! difference when it is played. Both hold an unknown offset, which cancels. On a steady path the
//! buffer keeps the lag at the longest recent transit. On any other it is one frame above nearly all
//! of them, so that the copy of a lost frame is there in time.
//! Network jitter, drift between the two sound cards and a listener who plays in bursts all
//! show up as changes of transit, and so need no code of their own.

use std::collections::{BTreeMap, VecDeque};

use muster_media::Frame;

use crate::codec::{self, Decoder, FrameSource};
use crate::{AUDIBLE, BLOCK, Block, FRAME, RATE, power, stretch};

/// A time or a duration, in samples.
pub type Samples = i64;

const PERIOD: Samples = FRAME as Samples;
const SECOND: Samples = RATE as Samples;
/// How many transits are remembered: three seconds of talk.
const HISTORY: usize = 150;
/// The lag grows when more than this share of frames would come too late,
const GROW_PERCENT: usize = 5;
/// and shrinks only as far as leaves this share too late. The gap keeps it from hunting.
const SHRINK_PERCENT: usize = 1;
/// The longest that the fastest frame is made to wait.
const MAX_WAIT: Samples = SECOND * 2 / 5;
/// A talk's first frame comes alone, and says nothing of how long a bundle takes. It waits for the
/// next for up to this long, which covers a bundle that is lost and repeated.
const AWAIT_SECOND: Samples = 9 * PERIOD;
/// The most frames held. Older ones give way.
const MAX_FRAMES: usize = 30;
/// A lag that is wrong by this much is put right even if that can be heard.
const URGENT: Samples = 3 * PERIOD;
/// How many missing frames in a row are concealed. Then the speaker is taken to have stopped.
const MAX_CONCEALED: u32 = 5;
/// A path is lossy once it has lost the second more than the first share of its frames, and until it
/// has made up for that. No more than the third are held against it.
const LOSSY: (f32, f32, f32) = (0.02, 3.0, 6.0);
/// A new speaker's path counts as lossy until so many frames have come.
const UNPROVEN: usize = 15;
/// If none of so many frames has had a block to spare, the next may well be late.
const CLOSE_CALLS: usize = 75;
/// So many frames bring a new decoder to much the same state as all before them did.
const WARM_UP: usize = 12;
/// So many frames can hold a word.
const WORD: usize = 15;

pub struct JitterBuffer {
    frames: BTreeMap<u32, Vec<u8>>,
    /// Sequence numbers and their transits, newest last.
    transits: VecDeque<(i64, Samples)>,
    /// The frames lost beyond the share in [`LOSSY`], and whether that makes the path so.
    excess: f32,
    is_lossy: bool,
    /// None between stretches of talk.
    playing: Option<Playing>,
    /// Decoded, and not yet played.
    ready: VecDeque<f32>,
    /// Bytes that are not voice can look like it by chance, so all are ignored until this time.
    foreign_until: Samples,
    /// Frames that have lately given way unplayed: the first, how many, and when the last did.
    discarded: Option<(u32, usize, Samples)>,
    /// The first frame of a word's worth of those.
    pub lost_word: Option<u32>,
    pub arrived_at: Samples,
    pub audible_at: Option<Samples>,
    pub reception: Reception,
}

struct Playing {
    decoder: Decoder,
    /// The last frames that it was given.
    recent: VecDeque<Vec<u8>>,
    /// No frame before this one is held. Wider than a sequence number, so that it can pass the last.
    next: i64,
    /// Frames made up while the buffer was empty, when nobody could tell late from lost. They
    /// stand for as many frames as turn out to be missing, and otherwise have added to the lag.
    advanced: u32,
    /// Frames made up in a row.
    concealed: u32,
}

/// What became of one speaker's frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reception {
    /// Played as they were sent.
    pub played: u64,
    /// Missing, and played from the copy in the next frame.
    pub recovered: u64,
    /// Made up from the sound before, with more talk to follow.
    pub concealed: u64,
    /// Made longer or shorter to change the delay.
    pub stretched: u64,
}

impl JitterBuffer {
    pub fn new(now: Samples) -> Self {
        Self {
            frames: BTreeMap::new(),
            transits: VecDeque::new(),
            excess: UNPROVEN as f32 * LOSSY.0,
            is_lossy: true,
            playing: None,
            ready: VecDeque::new(),
            foreign_until: now,
            discarded: None,
            lost_word: None,
            arrived_at: now,
            audible_at: None,
            reception: Reception::default(),
        }
    }

    pub fn insert(&mut self, now: Samples, frame: Frame) {
        self.arrived_at = now;
        if !codec::is_voice(&frame.payload) {
            self.foreign_until = now + SECOND / 5;
        }
        if now < self.foreign_until {
            return;
        }
        let sequence = i64::from(frame.sequence);
        let transit = now - sequence * PERIOD;
        if self.transits.back().is_some_and(|(_, last)| (transit - last).abs() > SECOND) {
            // The speaker has restarted, and counts from another origin.
            self.transits.clear();
            self.discard(now, self.frames.len());
            self.playing = None;
        }
        // A frame whose copy came first is not worth waiting for. Most that are sent again are such.
        // Nor is one that has come already, through another call.
        let copied = self.transits.iter().any(|(seen, _)| matches!(seen - sequence, 0 | 1));
        if !copied {
            if self.transits.len() == HISTORY {
                self.transits.pop_front();
            }
            self.transits.push_back((sequence, transit));
        }
        if self.playing.as_ref().is_none_or(|playing| sequence >= playing.next) {
            self.frames.insert(frame.sequence, frame.payload);
        }
        if self.frames.len() > MAX_FRAMES {
            self.discard(now, 1);
            // What is left may be far ahead: start again from there.
            self.playing = None;
        }
    }

    /// The sequence number whose turn comes next, during a stretch of talk.
    pub fn position(&self) -> Option<i64> {
        Some(self.playing.as_ref()?.next)
    }

    /// Gives up so many of the oldest frames.
    fn discard(&mut self, now: Samples, count: usize) {
        for (sequence, _) in std::iter::from_fn(|| self.frames.pop_first()).take(count) {
            let lately = self.discarded.take().filter(|(.., at)| now - at < SECOND);
            let (first, count) = lately.map_or((sequence, 1), |(first, it, _)| (first, it + 1));
            match count < WORD {
                true => self.discarded = Some((first, count, now)),
                false => self.lost_word = self.lost_word.or(Some(first)),
            }
        }
    }

    /// Adds the block that starts at `now` to `mix`.
    pub fn play(&mut self, now: Samples, mix: &mut Block) {
        while self.ready.len() < BLOCK && self.decode(now + self.ready.len() as Samples) {}
        let count = self.ready.len().min(BLOCK);
        mix.iter_mut().zip(self.ready.drain(..count)).for_each(|(sum, sample)| *sum += sample);
    }

    /// Makes ready the sound that is to start at `at`. False if there is none.
    fn decode(&mut self, at: Samples) -> bool {
        let first = self.frames.first_key_value().map(|(sequence, _)| i64::from(*sequence));
        self.playing.take_if(|playing| {
            playing.concealed >= MAX_CONCEALED && first.is_none_or(|first| first > playing.next)
        });
        if self.playing.is_none() {
            let paced = self.frames.len() > 1 || at - self.arrived_at >= AWAIT_SECOND;
            let due = first.filter(|first| at - first * PERIOD >= self.wanted_lag(GROW_PERCENT));
            let due = due.filter(|_| paced);
            self.playing = due.map(|next| Playing {
                decoder: Decoder::new(),
                recent: VecDeque::new(),
                next,
                advanced: 0,
                concealed: 0,
            });
        }
        let Some(playing) = &mut self.playing else { return false };
        let Some(entry) = self.frames.first_entry() else {
            playing.advanced += 1;
            self.ready.extend(playing.conceal());
            return true;
        };
        let first = i64::from(*entry.key());
        let advanced = std::mem::take(&mut playing.advanced);
        self.reception.concealed += u64::from(advanced);
        let skipped = (first - playing.next).min(advanced.into());
        if skipped == 1 && first == playing.next + 1 {
            playing.recover(entry.get());
        }
        playing.next += skipped;
        let (lag, missing) = (at - playing.next * PERIOD, first - playing.next);
        playing.next += 1;
        self.excess =
            (self.excess + (skipped + missing.min(1)) as f32 - LOSSY.0).clamp(0.0, LOSSY.2);
        self.is_lossy = self.excess > if self.is_lossy { 0.0 } else { LOSSY.1 };
        let samples = match missing {
            0 => {
                self.reception.played += 1;
                playing.decode(entry.remove())
            }
            1 => {
                self.reception.recovered += 1;
                playing.decoder.decode(FrameSource::Next(entry.get()))
            }
            _ => {
                self.reception.concealed += 1;
                self.ready.extend(playing.conceal());
                return true;
            }
        };
        playing.concealed = 0;
        if power(&samples) > AUDIBLE {
            self.audible_at = Some(at);
        }
        self.steer(lag, &samples);
        true
    }

    /// Makes `samples` ready, at the length that brings `lag` nearer to what is wanted.
    fn steer(&mut self, lag: Samples, samples: &[f32; FRAME]) {
        let short = self.wanted_lag(GROW_PERCENT) - lag;
        let spare = lag - self.wanted_lag(SHRINK_PERCENT);
        let (error, is_quiet) = (short.max(spare), stretch::is_quiet(samples));
        let period = match error {
            1.. if is_quiet => Some(BLOCK.min(error as usize)),
            _ if short > 0 || spare >= BLOCK as Samples => {
                stretch::period(samples, error >= URGENT)
            }
            _ => None,
        };
        match period {
            Some(period) if short > 0 => self.ready.extend(stretch::lengthen(samples, period)),
            Some(period) => self.ready.extend(stretch::shorten(samples, period)),
            None => return self.ready.extend(samples),
        }
        self.reception.stretched += 1;
    }

    /// The lag at which all but `percent` of recent frames came a frame before they were needed. On a
    /// steady path all would wait for the sake of one in a hundred, so there they come just in time.
    fn wanted_lag(&self, percent: usize) -> Samples {
        let transits = self.transits.iter().map(|(_, transit)| *transit);
        let extremes = transits.clone().min().zip(transits.clone().max());
        let (fastest, slowest) = extremes.expect("the first frame left a transit");
        if !self.is_lossy && slowest - fastest < PERIOD {
            let lately = transits.rev().take(CLOSE_CALLS).fold(slowest, Samples::min);
            return slowest.max(lately + BLOCK as Samples);
        }
        let mut transits = Vec::from_iter(transits);
        let rank = transits.len() - 1 - transits.len() * percent / 100;
        (*transits.select_nth_unstable(rank).1 + PERIOD).min(fastest + MAX_WAIT)
    }
}

impl Playing {
    fn decode(&mut self, payload: Vec<u8>) -> [f32; FRAME] {
        let samples = self.decoder.decode(FrameSource::Frame(&payload));
        self.recent.drain(..self.recent.len().saturating_sub(WARM_UP - 1));
        self.recent.push_back(payload);
        samples
    }

    /// The `next` frame's copy is too late to be heard. But half of what a made-up frame costs is in those
    /// after it, so they go on from the copy. A decoder cannot be wound back, and a new one catches up.
    fn recover(&mut self, next: &[u8]) {
        self.decoder = Decoder::new();
        let sources = self.recent.iter().map(|payload| FrameSource::Frame(payload));
        sources.chain([FrameSource::Next(next)]).for_each(|source| _ = self.decoder.decode(source));
    }

    /// Makes up a frame. A run of them fades, so that the last ends in silence.
    fn conceal(&mut self) -> impl Iterator<Item = f32> + use<> {
        let left = (MAX_CONCEALED.saturating_sub(self.concealed) as usize * FRAME) as f32;
        self.concealed += 1;
        let gain = move |at: usize| ((left - at as f32) / (3 * FRAME) as f32).clamp(0.0, 1.0);
        let samples = self.decoder.decode(FrameSource::Nothing);
        samples.into_iter().enumerate().map(move |(at, sample)| sample * gain(at))
    }
}
