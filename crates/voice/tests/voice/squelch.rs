//! A source with no button sends its transmissions whole, and not the silence between them.

use muster_voice::{BLOCK, Ears, FRAME, Mouth, RATE, Spoken};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::signal::*;

/// Ten seconds of a line with this hiss and offset. It has speech from 3 to 5 s, which fades in over
/// a tenth of a second.
fn line(hiss: f32, offset: f32, gain: f32) -> Vec<f32> {
    let (mut dice, second) = (ChaCha8Rng::seed_from_u64(1), RATE as usize);
    let swell = |at: usize| (at as f32 / 1_600.0).min(1.0).powi(8);
    let speech = vowel(2).into_iter().enumerate().map(|(at, sample)| gain * swell(at) * sample);
    let clean = [vec![0.0; 3 * second], speech.collect(), vec![0.0; 5 * second]].concat();
    clean.iter().map(|sample| sample + offset + hiss * dice.random_range(-1.0..1.0)).collect()
}

/// What is sent after each block.
fn sent(samples: &[f32]) -> Vec<Vec<Spoken>> {
    let mut mouth = Mouth::default();
    mouth.set_squelch(true);
    let blocks = samples.chunks(BLOCK).enumerate();
    blocks.map(|(n, block)| mouth.capture(at(10 * n), at(10 * n), block, Some(OPS))).collect()
}

#[test]
fn a_transmission_is_sent_from_before_its_first_sound_and_the_silence_around_it_is_not() {
    // Digital silence, a cheap sound card, and a radio that is turned far down.
    for (hiss, offset, gain) in [(0.0, 0.0, 1.0), (0.005, 0.05, 1.0), (0.000_1, 0.0, 0.01)] {
        let spoken = sent(&line(hiss, offset, gain)).concat();
        let (first, last) = (spoken[0].frame.sequence, spoken.last().unwrap().frame.sequence);
        assert!((145..=150).contains(&first) && (290..=300).contains(&last), "{first} to {last}");
        assert!(spoken.iter().map(|it| it.frame.sequence).eq(first..=last));
        // So whoever joined in the silence is sent all of it.
        assert!(spoken.iter().all(|it| it.began == at(20 * first as usize)));
    }
}

#[test]
fn a_listener_plays_every_frame_though_the_first_come_at_once() {
    let (mut ears, mut count) = (Ears::default(), 0);
    for spoken in sent(&line(0.0, 0.0, 1.0).repeat(2)) {
        count += spoken.len() as u64;
        spoken.into_iter().for_each(|it| ears.handle_frame(ANN, it.frame));
        ears.play();
    }
    assert_eq!(ears.reception(&ANN).unwrap().played, count);
}

#[test]
fn a_steady_sound_is_never_taken_for_hiss() {
    let hum = Vec::from_iter((0..1_500 * FRAME).map(|at| 0.01 * (at as f32 * 0.2).sin()));
    assert_eq!(sent(&hum).concat().len(), 1_500);
}

#[test]
fn what_waited_for_the_squelch_to_open_on_one_call_is_not_sent_to_the_next() {
    let mut mouth = Mouth::default();
    mouth.set_squelch(true);
    assert_eq!(mouth.capture(at(0), at(0), &[0.0; 9 * FRAME], Some(MEDICS)), []);
    let spoken = mouth.capture(at(180), at(180), &vowel(1)[..FRAME], Some(OPS));
    assert!(spoken.iter().map(|it| (it.branch_id, it.began)).eq([(OPS, at(180))]));
}
