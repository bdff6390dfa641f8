//! A radio's signalling tones, from 8 kHz through the codec.

use std::f64::consts::TAU;

use muster_base::BranchId;
use muster_voice::{BLOCK, Clip, Mouth, RATE, Resampler};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::signal::*;

/// The faintest 10 ms of a noisy tone, in dB against what was sent.
fn faintest(hertz: f64, height: f32, noise: f32, random: &mut ChaCha8Rng) -> f32 {
    let wave = (0..16_000).map(|at| height * (TAU * hertz * f64::from(at) / 8_000.0).sin() as f32);
    let sent = Vec::from_iter(wave.map(|it| it + noise * random.random_range(-1.0..1.0f32)));
    let (wide, mut clip) = (Resampler::new(8_000, RATE).convert(&sent), Clip::default());
    for spoken in Mouth::default().capture(at(0), at(0), &wide, Some(BranchId([1; 16]))) {
        clip.add(&spoken.frame);
    }
    let heard = Vec::from_iter(std::sync::Arc::new(clip).samples());
    let least = heard.chunks(BLOCK).skip(10).take(180).map(level).fold(f32::MAX, f32::min);
    20.0 * (least / level(&sent)).log10()
}

#[test]
fn noisy_tones_at_the_top_of_a_radio_s_band_have_no_holes() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for hertz in [3_183.0, 3_260.0, 3_400.0] {
        for (height, noise) in [(0.1, 0.003), (0.1, 0.01), (0.7, 0.01), (0.7, 0.03)] {
            let least = faintest(hertz, height, noise, &mut random);
            assert!(least > -10.0, "{hertz} Hz at {height}, with noise of {noise}: {least} dB");
        }
    }
}
