//! Sounds to test with, and ways to compare them.

use std::f32::consts::TAU;

use muster_base::{BranchId, DeviceId, Time};
use muster_media::Frame;
use muster_voice::{FRAME, Mouth, RATE};

pub const OPS: BranchId = BranchId([1; 16]);
pub const MEDICS: BranchId = BranchId([2; 16]);
pub const ANN: DeviceId = DeviceId([1; 32]);

pub fn at(millis: usize) -> Time {
    Time::from_micros(millis as u64 * 1_000)
}

/// A vowel whose pitch and loudness wander, and which never falls silent.
pub fn vowel(seconds: usize) -> Vec<f32> {
    let mut phase = 0.0;
    let sample = |at: usize| {
        let time = at as f32 / RATE as f32;
        phase = (phase + (150.0 + 20.0 * (time * 5.0).sin()) / RATE as f32) % 1.0;
        let harmonics: f32 = (1..8).map(|n| (TAU * phase * n as f32).sin() / n as f32).sum();
        harmonics * (0.2 + 0.1 * (time * 23.0).sin())
    };
    (0..seconds * RATE as usize).map(sample).collect()
}

pub fn encode(samples: &[f32]) -> Vec<Frame> {
    let mut mouth = Mouth::default();
    let periods = samples.chunks(FRAME).enumerate();
    let frames =
        periods.flat_map(|(n, period)| mouth.capture(at(n * 20), at(n * 20), period, Some(OPS)));
    frames.map(|spoken| spoken.frame).collect()
}

/// The root mean square.
pub fn level(samples: &[f32]) -> f32 {
    (samples.iter().map(|sample| sample * sample).sum::<f32>() / samples.len() as f32).sqrt()
}

pub fn difference(one: &[f32], other: &[f32]) -> f32 {
    level(&one.iter().zip(other).map(|(a, b)| a - b).collect::<Vec<_>>())
}
