//! An urgent voice over other talk, and a transmission that is played again.

use std::sync::Arc;

use muster_base::DeviceId;
use muster_voice::{Clip, Ears, FRAME, RATE};

use crate::signal::*;

const BOB: DeviceId = DeviceId([2; 32]);
const SECOND: usize = RATE as usize;

/// What is left of Bob's talk, second by second, beside Ann's `urgent` sound.
fn beside(urgent: &[f32], is_urgent: bool) -> Vec<f32> {
    let quiet = Vec::from_iter(vowel(4).iter().map(|sample| sample / 2.0));
    let (ann, bob) = (encode(urgent), encode(&quiet));
    let play = |has_bob: bool| {
        let mut ears = Ears::default();
        let period = |at: usize| {
            is_urgent.then(|| ears.handle_urgent(ANN));
            ears.handle_frame(ANN, ann[at].clone());
            has_bob.then(|| ears.handle_frame(BOB, bob[at].clone()));
            [ears.play(), ears.play()].concat()
        };
        Vec::from_iter((0..ann.len().min(bob.len())).flat_map(period))
    };
    let (both, alone) = (play(true), play(false));
    both.chunks(SECOND)
        .zip(alone.chunks(SECOND))
        .map(|(both, alone)| difference(both, alone))
        .collect()
}

#[test]
fn other_talk_is_lowered_under_an_urgent_voice_and_not_in_its_pauses() {
    let mut urgent = Vec::from_iter(vowel(2).iter().map(|sample| sample / 2.0));
    urgent.resize(4 * SECOND, 0.0);
    let (lowered, usual) = (beside(&urgent, true), beside(&urgent, false));
    let decibels = |second: usize| 20.0 * (lowered[second] / usual[second]).log10();
    assert!(decibels(1) < -12.0 && decibels(3).abs() < 0.5, "{} {}", decibels(1), decibels(3));
}

fn clip(keeps: impl Fn(usize) -> bool) -> Arc<Clip> {
    let mut clip = Clip::default();
    let frames = encode(&vowel(2));
    let order = (0..frames.len()).map(|at| (at ^ 1).min(frames.len() - 1)).filter(|at| keeps(*at));
    order.for_each(|at| _ = clip.add(&frames[at]));
    clip.into()
}

#[test]
fn a_clip_keeps_its_length_through_disorder_and_loss() {
    let whole = Vec::from_iter(clip(|_| true).samples());
    let holed = Vec::from_iter(clip(|at| at % 10 != 5 && !(40..60).contains(&at)).samples());
    assert_eq!(whole.len(), holed.len());
    assert!(level(&holed[70 * FRAME..]) > 0.8 * level(&whole[70 * FRAME..]));
    assert_eq!(level(&holed[50 * FRAME..58 * FRAME]), 0.0);
}

#[test]
fn a_replay_ends_by_itself_or_when_somebody_speaks_but_not_for_a_silent_microphone() {
    let end = |live: &[f32]| {
        let mut ears = Ears::default();
        ears.replay(Some(clip(|_| true)));
        encode(live).into_iter().enumerate().find_map(|(at, frame)| {
            ears.handle_frame(BOB, frame);
            let _ = (ears.play(), ears.play());
            Some((ears.poll_replayed()?, at * 20))
        })
    };
    assert!(matches!(end(&[0.0; 3 * SECOND]), Some((true, 1_900..=2_100))));
    assert!(matches!(end(&[vec![0.0; SECOND], vowel(2)].concat()), Some((false, 1_000..=1_150))));
}

#[test]
fn talk_is_lowered_under_an_order_only_where_somebody_listens() {
    let heard = |lowers_talk: Option<bool>| {
        let (mut ears, silence) = (Ears::default(), Clip::pack(&[0.0; 3 * SECOND]));
        lowers_talk.inspect(|it| ears.announce(Some(Clip::unpack(&silence).into()), *it));
        let period = |frame| {
            ears.handle_frame(BOB, frame);
            [ears.play(), ears.play()].concat()
        };
        level(&Vec::from_iter(encode(&vowel(2)).into_iter().flat_map(period))[SECOND..])
    };
    let [usual, at_a_person, at_a_recorder] = [None, Some(true), Some(false)].map(heard);
    assert!(at_a_person < usual / 4.0 && at_a_recorder > usual * 0.95);
}
