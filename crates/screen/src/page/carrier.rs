//! A page's sound, at whatever rate its browser works.
//!
//! The page sends about 10 ms at a time and gets as much back, so the browser's clock paces both.
//! All numbers are little-endian, and samples have 16 bits.
//!
//! | Message | Bytes |
//! | --- | --- |
//! | From the page | a stamp (8), the rate (4), whether it has a microphone (2), samples |
//! | The answer | a stamp (8), samples for left and right in turn; or nothing, if the sound is elsewhere |
//!
//! An answer's stamp is the peer's time. The page gives back one that it had before it captured
//! the samples.

use muster_node::Time;
use muster_sound::Headset;
use muster_voice::file::RATES;
use muster_voice::{BLOCK, RATE, Resampler, from_pcm, to_pcm};

pub struct Carrier {
    headset: Headset,
    /// From the page's rate, and back to it for each ear, which the first message sets.
    resamplers: Option<[Resampler; 3]>,
    /// Less than a block.
    captured: Vec<f32>,
    /// The last message's, since the end of its sound is still here.
    stamp: Time,
    elsewhere: bool,
}

impl Carrier {
    pub fn new(headset: Headset) -> Self {
        let (resamplers, captured, stamp, elsewhere) = Default::default();
        Self { headset, resamplers, captured, stamp, elsewhere }
    }

    /// None if the message makes no sense.
    pub fn answer(&mut self, message: &[u8]) -> Option<Vec<u8>> {
        let (stamp, rest) = message.split_first_chunk()?;
        let (rate, rest) = rest.split_first_chunk()?;
        let (microphone, pcm) = rest.split_first_chunk::<2>()?;
        let rate = Some(u32::from_le_bytes(*rate)).filter(|rate| RATES.contains(rate))?;
        let new =
            || [(rate, RATE), (RATE, rate), (RATE, rate)].map(|it| Resampler::new(it.0, it.1));
        let [inward, outward @ ..] = self.resamplers.get_or_insert_with(new);
        let samples = pcm.as_chunks().0.iter().map(|pcm| from_pcm(i16::from_le_bytes(*pcm)));
        self.captured.extend(inward.convert(&Vec::from_iter(samples)));
        let stamp =
            std::mem::replace(&mut self.stamp, Time::from_micros(u64::from_le_bytes(*stamp)));
        let mut answer = muster_node::now().as_micros().to_le_bytes().to_vec();
        for block in self.captured.as_chunks::<BLOCK>().0 {
            let played = self.headset.exchange((microphone[0] != 0).then_some((stamp, block)));
            self.elsewhere = played.is_none();
            let Some(mix) = played else { continue };
            let [left, right] = [0, 1].map(|ear| outward[ear].convert(&mix.stereo[ear]));
            let samples = left.into_iter().zip(right).flat_map(<[f32; 2]>::from);
            answer.extend(samples.flat_map(|sample| to_pcm(sample).to_le_bytes()));
        }
        self.captured.drain(..self.captured.len() / BLOCK * BLOCK);
        Some(if self.elsewhere { Vec::new() } else { answer })
    }
}
