//! Speech that changes its size in mid-talk.

use std::sync::Arc;

use muster_media::{BITRATE_LEVELS, Frame};
use muster_voice::{Clip, Ears, FRAME, Mouth, Reel};
use rand::{RngExt, SeedableRng};

use crate::signal::*;

/// Makes every step, up and down.
fn bitrate_level(frame: usize) -> usize {
    BITRATE_LEVELS[[0, 1, 2, 1, 0, 2][frame / 8 % 6]]
}

fn stepping(samples: &[f32]) -> Vec<Frame> {
    let mut mouth = Mouth::default();
    let spoken = samples.chunks(FRAME).enumerate().flat_map(|(n, period)| {
        mouth.set_bitrate_level(bitrate_level(n));
        mouth.capture(at(n * 20), at(n * 20), period, Some(OPS))
    });
    spoken.map(|it| it.frame).collect()
}

#[test]
fn every_frame_has_the_size_of_its_level_whatever_the_sound() {
    let mut dice = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let noise = Vec::from_iter((0..16_000).map(|_| dice.random_range(-1.0..1.0)));
    let tone = Vec::from_iter((0..16_000).map(|n| 0.4 * (n as f32 * 0.4).sin()));
    for sound in [vowel(1), vec![0.0; 16_000], noise, tone] {
        let frames = stepping(&sound);
        let sizes = Vec::from_iter(frames.iter().map(|it| it.payload.len()));
        assert_eq!(sizes, Vec::from_iter((0..50).map(bitrate_level)));
        assert!(frames.iter().all(Reel::takes));
    }
}

#[test]
fn no_step_leaves_a_hole_live_or_in_a_replay() {
    let (mut ears, mut clip, mut live) = (Ears::default(), Clip::default(), Vec::new());
    for frame in stepping(&vowel(2)) {
        assert!(clip.add(&frame));
        ears.handle_frame(ANN, frame);
        live.extend([ears.play(), ears.play()].concat());
    }
    for heard in [live, Arc::new(clip).samples().collect()] {
        let quietest = heard.chunks(FRAME).skip(3).map(level).fold(1.0, f32::min);
        assert!(quietest > 0.02, "{quietest}");
    }
}
