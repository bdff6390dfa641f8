//! From the microphone's samples, and those of messages, to frames.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{BranchId, Time, ms};
use muster_media::Frame;

use crate::codec::Encoder;
use crate::squelch::Squelch;
use crate::{FRAME, FRAME_BYTES};

/// A source that gives nothing for this long has paused, and is not merely late.
const PAUSE: Duration = ms(200);
/// Silent frames after the last word. They flush the encoder, and leave listeners nothing to
/// prolong when they conceal the frames that then fail to come.
const TAIL: u8 = 2;
/// The frames from before the squelch opens that are sent then, since a word can begin softly.
const LEAD_IN: usize = 5;

/// Encodes one device's sound. Keep one for the life of the peer: it numbers the frames.
#[derive(Default)]
pub struct Mouth {
    /// It counts periods of 20 ms, whether or not a frame is made of them.
    sequence: u32,
    /// When either source last gave samples.
    counted_at: Option<Time>,
    /// No frame has had this number, or a higher one.
    unused: u32,
    /// Less than a frame.
    pending: Vec<f32>,
    captured_at: Option<Time>,
    /// None of `pending` was captured before this time.
    pending_from: Time,
    /// The marks that the sound has yet to reach, and the last that it has: its clock may step back.
    marks: Vec<Time>,
    newest_mark: Time,
    spurt: Option<Spurt>,
    squelch: Option<Squelch>,
    bitrate_level: Option<usize>,
    /// Until then the microphone is in use, and a message waits.
    live_until: Time,
    /// While there is one, the message counts the periods, and the microphone does not.
    message: Option<(BranchId, Voice)>,
}

/// A frame, and what the peer must know to send it.
#[derive(Clone, Debug, PartialEq)]
pub struct Spoken {
    /// The call that it is for.
    pub branch_id: BranchId,
    /// The frame.
    pub frame: Frame,
    /// No sound from before this time has shaped it.
    pub began: Time,
}

/// One stretch of the microphone's sound, for one call.
struct Spurt {
    branch_id: BranchId,
    /// None while the squelch is closed.
    voice: Option<Voice>,
    /// The last frames' samples, if they have not been sent, each with its time of capture.
    unsent: VecDeque<(Time, Vec<f32>)>,
    tail: u8,
}

/// Talk to the same listeners. It has its own encoder, because each frame holds a copy of the one
/// before, and depends on all before that.
struct Voice {
    encoder: Encoder,
    began: Time,
}

impl Mouth {
    /// Starts a new encoder once the sound is no older than `mark`. The peer gives a mark when the
    /// call has gained a listener, and until then sends the frames to the earlier ones alone.
    pub fn cut(&mut self, mark: Time) {
        if mark > self.newest_mark {
            self.newest_mark = mark;
            self.marks.push(mark);
        }
    }

    /// Gives the frames from now on so many `bytes`, which is one of [`muster_media::BITRATE_LEVELS`].
    pub fn set_bitrate_level(&mut self, bytes: usize) {
        self.bitrate_level = Some(bytes);
    }

    /// Says whether silence is left unsent. At first it is sent, as it is under a person's button.
    pub fn set_squelch(&mut self, is_on: bool) {
        self.squelch = is_on.then(|| self.squelch.take().unwrap_or_default());
    }

    /// Takes any number of samples, none of them from before `captured`, and returns the frames
    /// that they complete. `branch_id` is what [`Talk::target`](crate::Talk::target) says; with none,
    /// the samples only mark time.
    pub fn capture(
        &mut self,
        now: Time,
        captured: Time,
        samples: &[f32],
        branch_id: Option<BranchId>,
    ) -> Vec<Spoken> {
        self.count_pause(now);
        if self.captured_at.replace(now).is_some_and(|last| now >= last + PAUSE) {
            self.pending.clear();
            self.spurt = None;
        }
        let captured = captured.min(now);
        match (branch_id, &mut self.spurt) {
            (Some(branch_id), Some(spurt)) if spurt.branch_id == branch_id => spurt.tail = TAIL,
            (Some(branch_id), _) => {
                self.pending.fill(0.0);
                self.pending_from = captured;
                self.spurt =
                    Some(Spurt { branch_id, voice: None, unsent: VecDeque::new(), tail: TAIL });
            }
            (None, _) => {}
        }
        let live = branch_id.is_some();
        let mut frames = Vec::new();
        for sample in samples {
            if self.pending.is_empty() || captured < self.pending_from {
                self.pending_from = captured;
            }
            self.pending.push(if live && !sample.is_nan() { sample.clamp(-1.0, 1.0) } else { 0.0 });
            if self.pending.len() == FRAME {
                self.finish_frame(now, live, &mut frames);
                self.sequence = self.sequence.saturating_add(self.message.is_none().into());
            }
        }
        frames
    }

    /// Makes the next frame of a message, which counts as said `now`. None while the microphone is
    /// in use: that sound cannot wait, and a message can.
    pub fn say(
        &mut self,
        now: Time,
        samples: &[f32; FRAME],
        branch_id: BranchId,
    ) -> Option<Vec<Spoken>> {
        if now < self.live_until {
            return None;
        }
        self.count_pause(now);
        self.message.take_if(|(to, voice)| *to != branch_id || voice.began < self.newest_mark);
        let (_, voice) = self.message.get_or_insert_with(|| (branch_id, Voice::new(now)));
        let spoken = voice.encode(branch_id, self.sequence, samples, self.bitrate_level);
        self.sequence = self.sequence.saturating_add(1);
        self.unused = self.sequence;
        Some(Vec::from_iter(spoken))
    }

    /// The message has ended or must wait. Nothing that it has said shapes a later frame.
    pub fn break_off(&mut self) {
        self.message = None;
    }

    fn count_pause(&mut self, now: Time) {
        let gap = self.counted_at.replace(now).map_or(Duration::ZERO, |last| now.max(last) - last);
        if gap >= PAUSE {
            self.sequence = self.sequence.saturating_add((gap.as_millis() / 20) as u32);
        }
    }

    fn finish_frame(&mut self, now: Time, talking: bool, frames: &mut Vec<Spoken>) {
        let samples = std::mem::take(&mut self.pending);
        self.spurt.take_if(|spurt| spurt.tail == 0);
        let Some(spurt) = &mut self.spurt else { return };
        spurt.tail -= u8::from(!talking);
        let passes = self.squelch.as_mut().is_none_or(|squelch| squelch.passes(&samples));
        spurt.unsent.push_back((self.pending_from, samples));
        if !passes {
            spurt.voice = None;
            spurt.unsent.drain(..spurt.unsent.len().saturating_sub(LEAD_IN));
            return;
        }
        (self.live_until, self.message) = (now + PAUSE, None);
        self.unused = self.unused.max(self.sequence.saturating_sub(spurt.unsent.len() as u32 - 1));
        for (from, samples) in spurt.unsent.drain(..) {
            let reached = self.marks.iter().copied().filter(|mark| *mark <= from).max();
            self.marks.retain(|mark| Some(*mark) >= reached);
            spurt.voice.take_if(|voice| Some(voice.began) < reached);
            let voice = spurt.voice.get_or_insert_with(|| Voice::new(from));
            voice.began = voice.began.min(from);
            (self.sequence, self.unused) = (self.unused, self.unused.saturating_add(1));
            frames.extend(voice.encode(
                spurt.branch_id,
                self.sequence,
                &samples,
                self.bitrate_level,
            ));
        }
    }
}

impl Voice {
    fn new(began: Time) -> Self {
        Self { encoder: Encoder::new(), began }
    }

    fn encode(
        &mut self,
        branch_id: BranchId,
        sequence: u32,
        samples: &[f32],
        bitrate_level: Option<usize>,
    ) -> Option<Spoken> {
        let payload = self.encoder.encode(samples, bitrate_level.unwrap_or(FRAME_BYTES))?;
        Some(Spoken { branch_id, frame: Frame { sequence, payload }, began: self.began })
    }
}
