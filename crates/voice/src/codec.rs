//! Opus, as Muster uses it: wideband speech, each frame with a rough copy of the one before.

use opus_pure::{Application, OpusDecoder, OpusEncoder, RateControl, Signal, packet};

use crate::{FRAME, RATE};

/// The size of every frame, silent or not: sizes that vary give away what is said.
pub const FRAME_BYTES: usize = 80;
/// Sets the share of each frame that goes to the copy.
const EXPECTED_LOSS_PERCENT: i32 = 10;
/// Lower levels often fail to fit a sudden loud sound into its frames, and then drop or overshoot it.
const COMPLEXITY: i32 = 3;

pub struct Encoder(Box<OpusEncoder>);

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
        Self(Box::new(opus))
    }

    /// None if Opus cannot fill the frame exactly. Listeners then treat it as lost.
    pub fn encode(&mut self, samples: &[f32]) -> Option<Vec<u8>> {
        let mut payload = vec![0; FRAME_BYTES];
        (self.0.encode(samples, FRAME, &mut payload).ok()? == FRAME_BYTES).then_some(payload)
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
