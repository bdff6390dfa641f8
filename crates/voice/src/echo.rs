//! Takes the loudspeaker's sound out of the microphone's.

use sonora::{AudioProcessing, Config, StreamConfig};

use crate::{BLOCK, Block, RATE};

/// WebRTC's echo canceller. It finds the delay between the two by itself.
pub struct EchoCanceller(AudioProcessing);

impl Default for EchoCanceller {
    fn default() -> Self {
        let config = Config { echo_canceller: Some(Default::default()), ..Config::default() };
        let mono = StreamConfig::new(RATE, 1);
        let builder = AudioProcessing::builder().config(config);
        Self(builder.capture_config(mono).render_config(mono).build())
    }
}

impl EchoCanceller {
    /// Takes each block on its way to the loudspeaker.
    pub fn handle_played(&mut self, block: &Block) {
        let played = self.0.process_render_f32(&[block], &mut [&mut [0.0; BLOCK]]);
        played.expect("a block has the configured shape");
    }

    /// Takes each block from the microphone, muted or not, and returns it without the echo.
    pub fn cancel(&mut self, block: &Block) -> Block {
        let mut clean = [0.0; BLOCK];
        let captured = self.0.process_capture_f32(&[block], &mut [&mut clean]);
        captured.expect("a block has the configured shape");
        clean
    }
}
