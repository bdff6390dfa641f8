//! Opus, as Muster uses it: wideband speech, each full frame with a rough copy of the one before.
//! A steady tone goes in the music mode instead, since the speech mode leaves holes in it.

use muster_media::BITRATE_LEVELS;
use opus_pure::{Application, Bandwidth, OpusDecoder, OpusEncoder, RateControl, Signal, packet};

use crate::{FRAME, RATE};

/// The size of every frame, silent or not, unless the network has no room for that.
pub const FRAME_BYTES: usize = BITRATE_LEVELS[0];
/// Sets the share of each frame that goes to the copy.
const EXPECTED_LOSS_PERCENT: i32 = 10;
/// Levels under 3 often fail to fit a sudden loud sound into its frames, and then drop or overshoot it.
/// This one makes up for the copies that a listener on a steady path does not wait for.
const COMPLEXITY: i32 = 5;
/// A tone begins where less than the first share of a frame's power is [`unpredictable`], and ends
/// at the second. The gap keeps a noisy one from changing the mode to and fro.
const TONE: (f32, f32) = (0.005, 0.03);

pub struct Encoder {
    opus: Box<OpusEncoder>,
    is_tone: bool,
}

impl Encoder {
    pub fn new() -> Self {
        let mut opus = OpusEncoder::new(RATE as i32, 1, Application::Voip).expect("an Opus rate");
        opus.rate_control = RateControl::Cbr;
        opus.use_dtx = false;
        opus.packet_loss_perc = EXPECTED_LOSS_PERCENT;
        opus.complexity = COMPLEXITY;
        Self { opus: Box::new(opus), is_tone: false }
    }

    /// None if Opus cannot fill so many `bytes` exactly. Listeners then treat it as lost.
    pub fn encode(&mut self, samples: &[f32], bytes: usize) -> Option<Vec<u8>> {
        let mut payload = vec![0; bytes];
        let is_tone = unpredictable(samples) < if self.is_tone { TONE.1 } else { TONE.0 };
        let (band, _) = band(bytes);
        // The speech mode would go on from where it left off, and repeat the tone's start. And it would
        // wait for a pause to change its band.
        if (self.is_tone && !is_tone) || self.opus.force_bandwidth.is_some_and(|it| it != band) {
            *self = Self::new();
        }
        (self.is_tone, self.opus.force_bandwidth) = (is_tone, Some(band));
        self.opus.bitrate_bps = (bytes * 8 * RATE as usize / FRAME) as i32;
        // Only the speech mode carries the copy, and asking for one keeps Opus in that mode.
        self.opus.use_inband_fec = !is_tone;
        self.opus.signal_type = Some(if is_tone { Signal::Music } else { Signal::Voice });
        (self.opus.encode(samples, FRAME, &mut payload).ok()? == bytes).then_some(payload)
    }
}

/// The band of a frame of so many `bytes`, and its first byte for mono speech and music of 20 ms, less
/// two bits of framing. The lowest level is easier to follow with all its bits spent below 4 kHz.
fn band(bytes: usize) -> (Bandwidth, [u8; 2]) {
    match bytes < BITRATE_LEVELS[1] {
        true => (Bandwidth::Narrowband, [1 << 3, 19 << 3]),
        false => (Bandwidth::Wideband, [9 << 3, 23 << 3]),
    }
}

/// The share of a frame's power that a few steady tones do not explain, by Burg's linear prediction.
fn unpredictable(samples: &[f32]) -> f32 {
    // A radio's speech leaves the top of the band empty, which alone makes it easy to predict.
    // Taking every seventh sample fills the band, and leaves a tone a tone.
    let mut forward = Vec::from_iter(samples.iter().copied().step_by(7));
    let (mut backward, mut share) = (forward.clone(), 1.0);
    for order in 1..=6 {
        let errors = || forward[order..].iter().zip(&backward);
        let energy = errors().map(|(f, b)| f * f + b * b).sum::<f32>().max(1e-20);
        let reflection = 2.0 * errors().map(|(f, b)| f * b).sum::<f32>() / energy;
        for (f, b) in forward[order..].iter_mut().zip(&mut backward) {
            (*f, *b) = (*f - reflection * *b, *b - reflection * *f);
        }
        share *= 1.0 - reflection * reflection;
    }
    share
}

pub struct Decoder(Box<OpusDecoder>);

/// What a frame's sound can be made from.
pub enum FrameSource<'a> {
    /// The frame itself.
    Frame(&'a [u8]),
    /// The copy in the frame after it.
    Next(&'a [u8]),
    /// Only what came before.
    Nothing,
}

impl Decoder {
    pub fn new() -> Self {
        Self(Box::new(OpusDecoder::new(RATE as i32, 1).expect("an Opus rate")))
    }

    /// Silence, if the bytes make no sense.
    pub fn decode(&mut self, source: FrameSource) -> [f32; FRAME] {
        let mut samples = [0.0; FRAME];
        let decoded = match source {
            FrameSource::Frame(payload) => self.0.decode(payload, FRAME, &mut samples),
            FrameSource::Next(payload) => self.0.decode_fec(payload, FRAME, &mut samples),
            FrameSource::Nothing => self.0.decode(&[], FRAME, &mut samples),
        };
        if decoded.is_ok() { samples } else { [0.0; FRAME] }
    }
}

/// Whether `payload` could have come from an [`Encoder`]. Almost any bytes are valid Opus, and
/// decode to loud noise, so this is much stricter than the decoder.
pub fn is_voice(payload: &[u8]) -> bool {
    BITRATE_LEVELS.contains(&payload.len())
        && band(payload.len()).1.contains(&(payload[0] & !3))
        && packet::frame_count(payload).is_ok_and(|count| count == 1)
        && payload.iter().any(|byte| *byte != payload[0])
}
