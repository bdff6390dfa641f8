//! Opus to and from a browser.
//!
//! What comes in is passed on as it arrives, and whoever listens has the jitter buffer. What goes out
//! is the whole mix, and nothing while that is silent.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_voice::{FRAME, RATE, earlier};
use opus_pure::{Application, OpusDecoder, OpusEncoder};

pub const PERIOD: Duration = ms(20);
const BITS_A_SECOND: i32 = 24_000;
const EXPECTED_LOSS_PERCENT: i32 = 15;
/// The longest loss that is filled in, in frames. After a longer one the talk begins afresh.
const MAX_FILLED: u32 = 9;
/// The longest packet that Opus has.
const MAX_SAMPLES: usize = 6 * FRAME;
/// The silent frames that are still sent, so that the browser has nothing to prolong.
const TAIL: u32 = 10;

pub struct Incoming {
    opus: Box<OpusDecoder>,
    /// Where in the sound the next packet should begin.
    next: Option<Duration>,
    /// No sound from before this time is left in the decoder.
    last_captured: Time,
}

impl Incoming {
    pub fn new() -> Self {
        let opus = Box::new(OpusDecoder::new(RATE as i32, 1).expect("an Opus rate"));
        Self { opus, next: None, last_captured: Time::default() }
    }

    /// The sound of a packet that begins at `place`, and before it that of any which were lost. Each
    /// part has a time before which none of it was captured.
    pub fn decode(
        &mut self,
        captured: Time,
        place: Duration,
        packet: &[u8],
    ) -> Vec<(Time, Vec<f32>)> {
        let Some(gap) = place.checked_sub(self.next.unwrap_or(place)) else { return Vec::new() };
        let mut lost = gap.div_duration_f32(PERIOD).round() as u32;
        if lost > MAX_FILLED {
            (*self, lost) = (Self::new(), 0);
        }
        // What is made up is an echo of the last packet.
        let before = std::mem::replace(&mut self.last_captured, captured).min(captured);
        let mut parts = Vec::from_iter((0..lost).rev().map(|more| {
            let mut samples = vec![0.0; FRAME];
            let _ = match more {
                0 => self.opus.decode_fec(packet, FRAME, &mut samples),
                _ => self.opus.decode(&[], FRAME, &mut samples),
            };
            (before.min(earlier(captured, PERIOD)), samples)
        }));
        let mut samples = vec![0.0; MAX_SAMPLES];
        let count = self.opus.decode(packet, MAX_SAMPLES, &mut samples).unwrap_or(0);
        samples.truncate(count);
        self.next = Some(place + Duration::from_secs(count as u64) / RATE);
        parts.push((if lost > 0 { before } else { captured }, samples));
        parts
    }
}

pub struct Outgoing {
    opus: Box<OpusEncoder>,
    /// The frames since the last sound.
    silent: u32,
}

impl Outgoing {
    pub fn new() -> Self {
        let mut opus = OpusEncoder::new(RATE as i32, 1, Application::Voip).expect("an Opus rate");
        (opus.bitrate_bps, opus.complexity) = (BITS_A_SECOND, 3);
        (opus.use_inband_fec, opus.packet_loss_perc) = (true, EXPECTED_LOSS_PERCENT);
        // Sizes that vary give away what is said.
        opus.rate_control = opus_pure::RateControl::Cbr;
        Self { opus: Box::new(opus), silent: TAIL + 1 }
    }

    /// A frame's packet, and whether it ends a silence.
    pub fn encode(&mut self, samples: &[f32]) -> Option<(Vec<u8>, bool)> {
        let was_resting = self.silent > TAIL;
        let is_silent = samples.iter().all(|it| *it == 0.0);
        self.silent = if is_silent { self.silent.saturating_add(1) } else { 0 };
        let mut packet = vec![0; (self.silent <= TAIL).then_some(FRAME)?];
        let length = self.opus.encode(samples, FRAME, &mut packet).ok()?;
        packet.truncate(length);
        Some((packet, was_resting))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_is_filled_in_with_sound_no_newer_than_what_came_before_and_silence_is_not_sent() {
        let (mut outgoing, mut incoming) = (Outgoing::new(), Incoming::new());
        let hum = Vec::from_iter((0..FRAME).map(|at| (at as f32 * 0.2).sin() / 4.0));
        let mut pass = |number: u32| {
            let (packet, _) = outgoing.encode(&hum).unwrap();
            let parts =
                incoming.decode(Time::default() + PERIOD * number, PERIOD * number, &packet);
            Vec::from_iter(parts.iter().map(|(at, sound)| (at.as_micros() / 20_000, sound.len())))
        };
        assert_eq!(pass(5), [(5, FRAME)]);
        assert_eq!(pass(8), [(5, FRAME); 3]);
        assert_eq!(pass(7), []);
        assert_eq!(pass(100), [(100, FRAME)]);
        let sent = (0..100).filter_map(|_| outgoing.encode(&[0.0; FRAME])).count();
        assert_eq!(sent, TAIL as usize);
    }
}
