//! Opus, as Muster uses it: wideband speech, each frame with a rough copy of the one before.

use opus_pure::{Application, OpusDecoder, OpusEncoder, RateControl, Signal, packet};

use crate::{FRAME, RATE, power};

/// The size of every frame, silent or not: sizes that vary give away what is said.
pub const FRAME_BYTES: usize = 80;
/// Sets the share of each frame that goes to the copy.
const EXPECTED_LOSS_PERCENT: i32 = 10;
/// Lower levels often fail to fit a sudden loud sound into its frames, and then drop or overshoot it.
const COMPLEXITY: i32 = 3;
/// A frame begins a sudden sound if it has this power, and so many times that of one of the last two.
const SUDDEN: (f32, f32) = (0.001, 30.0);
/// So many of that sound's frames get noise of this peak, as a share of their level.
const ROUGHENING: (u8, f32) = (2, 0.15);

pub struct Encoder {
    opus: Box<OpusEncoder>,
    /// That of the last two frames, since a sound can begin at the very end of one.
    powers: [f32; 2],
    to_roughen: u8,
}

impl Encoder {
    pub fn new() -> Self {
        let mut opus = OpusEncoder::new(RATE as i32, 1, Application::Voip).expect("an Opus rate");
        opus.bitrate_bps = (FRAME_BYTES * 8 * RATE as usize / FRAME) as i32;
        opus.rate_control = RateControl::Cbr;
        opus.use_dtx = false;
        opus.use_inband_fec = true;
        opus.packet_loss_perc = EXPECTED_LOSS_PERCENT;
        opus.complexity = COMPLEXITY;
        // Only the speech mode carries the copy.
        opus.signal_type = Some(Signal::Voice);
        Self { opus: Box::new(opus), powers: [0.0; 2], to_roughen: 0 }
    }

    /// None if Opus cannot fill the frame exactly. Listeners then treat it as lost.
    pub fn encode(&mut self, samples: &[f32]) -> Option<Vec<u8>> {
        let mut payload = vec![0; FRAME_BYTES];
        let samples = self.roughened(samples);
        (self.opus.encode(&samples, FRAME, &mut payload).ok()? == FRAME_BYTES).then_some(payload)
    }

    /// Opus takes a pure tone for so easy to predict that it picks steps too fine for its start,
    /// and then drops the frame that does not fit. A little noise makes it pick coarser ones.
    fn roughened(&mut self, samples: &[f32]) -> Vec<f32> {
        let power = power(samples);
        let [older, last] = self.powers;
        self.powers = [last, power];
        if power > SUDDEN.0.max(SUDDEN.1 * older.min(last)) {
            self.to_roughen = ROUGHENING.0;
        }
        let peak = if self.to_roughen > 0 { ROUGHENING.1 * power.sqrt() } else { 0.0 };
        self.to_roughen = self.to_roughen.saturating_sub(1);
        let noise =
            |at: u32| (at + 1).pow(3).wrapping_mul(0x9e37_79b9) as i32 as f32 / i32::MAX as f32;
        samples.iter().zip(0..).map(|(sample, at)| sample + peak * noise(at)).collect()
    }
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
    /// The first byte, less its two bits of framing: mono wideband speech of 20 ms.
    const CONFIGURATION: u8 = 9 << 3;
    payload.len() == FRAME_BYTES
        && payload[0] & !3 == CONFIGURATION
        && packet::frame_count(payload).is_ok_and(|count| count == 1)
        && payload.iter().any(|byte| *byte != payload[0])
}
