//! From the microphone's samples to frames.

use std::time::Duration;

use muster_link::{CallId, Time, ms};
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
    spurt: Option<Spurt>,
}

/// One stretch of talk. It has its own encoder, because a frame holds a copy of the one before,
/// which must not reach another call.
struct Spurt {
    call: CallId,
    encoder: Encoder,
    tail: u8,
}

impl Mouth {
    /// Takes any number of samples, and returns the frames that they complete. `call` is what
    /// [`Talk::target`](crate::Talk::target) says; with none, the samples only mark time.
    pub fn capture(
        &mut self,
        now: Time,
        samples: &[f32],
        call: Option<CallId>,
    ) -> Vec<(CallId, Frame)> {
        let gap = self.captured_at.map_or(Duration::ZERO, |last| now.max(last) - last);
        self.captured_at = Some(now);
        if gap >= PAUSE {
            self.sequence = self.sequence.saturating_add((gap.as_millis() / 20) as u32);
            self.pending.clear();
            self.spurt = None;
        }
        match (call, &mut self.spurt) {
            (Some(call), Some(spurt)) if spurt.call == call => spurt.tail = TAIL,
            (Some(call), _) => {
                self.pending.fill(0.0);
                self.spurt = Some(Spurt { call, encoder: Encoder::new(), tail: TAIL });
            }
            (None, _) => {}
        }
        let mut frames = Vec::new();
        for sample in samples {
            let audible = call.is_some() && !sample.is_nan();
            self.pending.push(if audible { sample.clamp(-1.0, 1.0) } else { 0.0 });
            if self.pending.len() == FRAME {
                frames.extend(self.encode(call.is_some()));
                self.pending.clear();
                self.sequence = self.sequence.saturating_add(1);
            }
        }
        frames
    }

    fn encode(&mut self, talking: bool) -> Option<(CallId, Frame)> {
        self.spurt.take_if(|spurt| spurt.tail == 0);
        let spurt = self.spurt.as_mut()?;
        spurt.tail -= u8::from(!talking);
        let payload = spurt.encoder.encode(&self.pending)?;
        Some((spurt.call, Frame { sequence: self.sequence, payload }))
    }
}
