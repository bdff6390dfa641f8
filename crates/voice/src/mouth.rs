//! From the microphone's samples to frames.

use std::time::Duration;

use muster_base::{CallId, Time, ms};
use muster_media::Frame;

use crate::FRAME;
use crate::codec::Encoder;

/// A source that gives nothing for this long has paused, and is not merely late.
const PAUSE: Duration = ms(200);
/// Silent frames after the last word. They flush the encoder, and leave listeners nothing to
/// prolong when they conceal the frames that then fail to come.
const TAIL: u8 = 2;

/// Encodes one device's sound. Keep one for the life of the peer: it numbers the frames.
#[derive(Default)]
pub struct Mouth {
    sequence: u32,
    /// Less than a frame.
    pending: Vec<f32>,
    captured_at: Option<Time>,
    /// None of `pending` was captured before this time.
    pending_from: Time,
    /// The marks that the sound has yet to reach, and the last that it has: its clock may step back.
    marks: Vec<Time>,
    newest_mark: Time,
    spurt: Option<Spurt>,
}

/// A frame, and what the peer must know to send it.
#[derive(Clone, Debug, PartialEq)]
pub struct Spoken {
    /// The call that it is for.
    pub call: CallId,
    /// The frame.
    pub frame: Frame,
    /// No sound from before this time has shaped it.
    pub began: Time,
}

/// One stretch of talk to the same listeners. It has its own encoder, because each frame holds a
/// copy of the one before, and depends on all before that.
struct Spurt {
    call: CallId,
    encoder: Encoder,
    began: Time,
    tail: u8,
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

    /// Takes any number of samples, none of them from before `captured`, and returns the frames
    /// that they complete. `call` is what [`Talk::target`](crate::Talk::target) says; with none,
    /// the samples only mark time.
    pub fn capture(
        &mut self,
        now: Time,
        captured: Time,
        samples: &[f32],
        call: Option<CallId>,
    ) -> Vec<Spoken> {
        let gap = self.captured_at.map_or(Duration::ZERO, |last| now.max(last) - last);
        self.captured_at = Some(now);
        if gap >= PAUSE {
            self.sequence = self.sequence.saturating_add((gap.as_millis() / 20) as u32);
            self.pending.clear();
            self.spurt = None;
        }
        let captured = captured.min(now);
        match (call, &mut self.spurt) {
            (Some(call), Some(spurt)) if spurt.call == call => spurt.tail = TAIL,
            (Some(call), _) => {
                self.pending.fill(0.0);
                self.pending_from = captured;
                let encoder = Encoder::new();
                self.spurt = Some(Spurt { call, encoder, began: captured, tail: TAIL });
            }
            (None, _) => {}
        }
        let live = call.is_some();
        let mut frames = Vec::new();
        for sample in samples {
            if self.pending.is_empty() || captured < self.pending_from {
                self.pending_from = captured;
            }
            self.pending.push(if live && !sample.is_nan() { sample.clamp(-1.0, 1.0) } else { 0.0 });
            if self.pending.len() == FRAME {
                frames.extend(self.encode(call.is_some()));
                self.pending.clear();
                self.sequence = self.sequence.saturating_add(1);
            }
        }
        frames
    }

    fn encode(&mut self, talking: bool) -> Option<Spoken> {
        self.spurt.take_if(|spurt| spurt.tail == 0);
        let from = self.pending_from;
        let reached = self.marks.iter().copied().filter(|mark| *mark <= from).max();
        self.marks.retain(|mark| Some(*mark) >= reached);
        let spurt = self.spurt.as_mut()?;
        if reached.is_some_and(|mark| spurt.began < mark) {
            (spurt.encoder, spurt.began) = (Encoder::new(), from);
        }
        spurt.began = spurt.began.min(from);
        spurt.tail -= u8::from(!talking);
        let frame =
            Frame { sequence: self.sequence, payload: spurt.encoder.encode(&self.pending)? };
        Some(Spoken { call: spurt.call, frame, began: spurt.began })
    }
}
