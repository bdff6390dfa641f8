//! Changes the rate of a stream.

use rubato::audioadapter_buffers::direct::InterleavedSlice;
use rubato::{Async, FixedAsync, Resampler as _, SincInterpolationParameters, WindowFunction};

/// The filter's length, in samples of the lower rate. It delays the sound by half of that.
const TAPS: usize = 64;
/// Small, so that little waits for more input.
const CHUNK: usize = 32;

/// Changes the rate of one stream.
pub struct Resampler {
    /// None if the rates are the same.
    filter: Option<Async<f32>>,
    /// Less than a chunk.
    pending: Vec<f32>,
}

impl Resampler {
    /// Both rates must be above zero.
    pub fn new(from: u32, to: u32) -> Self {
        let taps = TAPS * from.div_ceil(to) as usize;
        // A telephone's band reaches 3,400 Hz of the 4,000 that its rate allows, and needs the steeper edge.
        let is_narrow = from.min(to) < crate::RATE;
        let window =
            if is_narrow { WindowFunction::Blackman } else { WindowFunction::BlackmanHarris2 };
        let shape = SincInterpolationParameters::new(taps, window);
        let ratio = f64::from(to) / f64::from(from);
        let filter = (from != to).then(|| {
            Async::new_sinc(ratio, 1.0, &shape, CHUNK, 1, FixedAsync::Input).expect("a sound ratio")
        });
        Self { filter, pending: Vec::new() }
    }

    /// Takes any number of samples, and returns as many as they make.
    pub fn convert(&mut self, samples: &[f32]) -> Vec<f32> {
        let Some(filter) = &mut self.filter else { return samples.to_vec() };
        self.pending.extend(samples);
        let (mut converted, room) = (Vec::new(), filter.output_frames_max());
        for chunk in self.pending.chunks_exact(CHUNK) {
            let start = converted.len();
            converted.resize(start + room, 0.0);
            let input = InterleavedSlice::new(chunk, 1, CHUNK).expect("one chunk");
            let mut output =
                InterleavedSlice::new_mut(&mut converted[start..], 1, room).expect("just resized");
            let (_, made) = filter.process_into_buffer(&input, &mut output, None).expect("it fits");
            converted.truncate(start + made);
        }
        self.pending.drain(..self.pending.len() / CHUNK * CHUNK);
        converted
    }
}
