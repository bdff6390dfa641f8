use muster_base::{BranchId, Time};
use muster_voice::{BLOCK, FRAME, FRAME_BYTES, Intake, Microphone, Mouth, Talk};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::signal::*;

#[test]
fn every_period_makes_a_frame_of_the_same_size() {
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    let noise = (0..50 * FRAME).map(|_| dice.random_range(-2.0..2.0)).collect();
    let broken = [f32::NAN, f32::INFINITY, f32::MIN, 1e-40].repeat(10 * FRAME);
    let samples = [vowel(1), vec![0.0; 100 * FRAME], noise, broken, vowel(1)].concat();
    let frames = encode(&samples);
    assert!(frames.iter().map(|frame| frame.sequence).eq(0..(samples.len() / FRAME) as u32));
    assert!(frames.iter().all(|frame| frame.payload.len() == FRAME_BYTES));
}

#[test]
fn nothing_said_while_muted_or_to_another_call_shapes_a_frame() {
    // Ten blocks to the medics, a mute, then the operations call, each changing in mid-frame.
    let frames = |medics: f32, muted: f32| {
        let mut mouth = Mouth::default();
        let mut frames = Vec::new();
        for (n, block) in vowel(1).chunks(BLOCK).enumerate() {
            let (branch_id, gain) = match n {
                ..11 | 41..51 => (Some(MEDICS), medics),
                11..21 | 31..41 | 61.. => (None, muted),
                _ => (Some(OPS), 1.0),
            };
            let block: Vec<_> = block.iter().map(|sample| sample * gain).collect();
            frames.extend(mouth.capture(at(n * 10), at(n * 10), &block, branch_id));
        }
        frames
    };
    assert_eq!(frames(1.0, 1.0), frames(1.0, 0.0));
    let to_ops = |medics| frames(medics, 1.0).into_iter().filter(|it| it.branch_id == OPS);
    assert!(to_ops(1.0).eq(to_ops(0.0)));
    let sequences: Vec<_> = to_ops(1.0).map(|it| it.frame.sequence).collect();
    assert_eq!(sequences, [10, 11, 12, 13, 14, 15, 16, 25, 26, 27, 28, 29, 30, 31]);
}

#[test]
fn a_source_that_pauses_has_the_silent_periods_counted() {
    let mut mouth = Mouth::default();
    mouth.capture(at(0), at(0), &[0.1; FRAME], Some(OPS));
    let spoken = mouth.capture(at(5_000), at(0), &[0.1; FRAME], Some(OPS));
    assert_eq!(spoken[0].frame.sequence / 10, 25);
}

#[test]
fn nothing_captured_before_a_mark_shapes_a_frame_that_begins_after_it() {
    // Sound takes 70 ms to reach the mouth, which learns of the mark in mid-frame.
    let frames = |before: f32| {
        let (mut mouth, mut frames) = (Mouth::default(), Vec::new());
        for (n, block) in vowel(1).chunks(BLOCK).enumerate() {
            if n == 47 {
                mouth.cut(at(500));
            }
            let gain = if n < 50 { before } else { 1.0 };
            let block: Vec<_> = block.iter().map(|sample| sample * gain).collect();
            frames.extend(mouth.capture(at(n * 10 + 70), at(n * 10), &block, Some(OPS)));
        }
        frames.retain(|it| it.began >= at(500));
        frames
    };
    assert_eq!(frames(1.0), frames(0.0));
    assert!(frames(1.0).iter().map(|it| it.frame.sequence).eq(25..50));
}

fn in_both_calls() -> Talk {
    let mut talk = Talk::default();
    talk.set_calls(&[OPS, MEDICS]);
    talk
}

#[test]
fn a_stuck_button_lets_go_after_a_minute_however_often_it_repeats() {
    let mut talk = in_both_calls();
    assert_eq!(talk.target(), None);
    for second in 0..70 {
        talk.press(at(second * 1_000));
        assert_eq!(talk.target(), (second < 60).then_some(OPS), "after {second} s");
    }
    talk.release();
    talk.press(at(70_000));
    assert_eq!(talk.target(), Some(OPS));
    talk.release();
    assert_eq!(talk.target(), None);
}

#[test]
fn an_open_microphone_closes_on_wake_join_or_a_change_of_call() {
    let closers: [fn(&mut Talk); 4] = [
        |talk| assert!(talk.tick(at(110_000))),
        |talk| talk.set_calls(&[OPS, MEDICS, muster_base::BranchId([3; 16])]),
        |talk| talk.set_calls(&[MEDICS]),
        |talk| talk.select(MEDICS),
    ];
    for close in closers {
        let mut talk = in_both_calls();
        talk.open(at(0));
        talk.release();
        (0..100).for_each(|second| assert!(!talk.tick(at(second * 1_000))));
        talk.set_calls(&[MEDICS, OPS]);
        assert_eq!(talk.target(), Some(OPS));
        close(&mut talk);
        assert_eq!((talk.target(), talk.microphone()), (None, Microphone::Muted));
    }
}

#[test]
fn holding_the_button_talks_even_if_the_microphone_was_open() {
    let mut talk = in_both_calls();
    talk.open(at(0));
    talk.press(at(10));
    assert_eq!(talk.target(), Some(OPS));
    talk.release();
    assert_eq!(talk.target(), None);
}

#[test]
fn the_button_goes_back_through_all_the_calls_that_were_chosen() {
    let [first, second] = [8, 9].map(|id| BranchId([id; 16]));
    let mut talk = Talk::default();
    talk.set_calls(&[OPS, MEDICS, first, second]);
    [MEDICS, first, second].into_iter().for_each(|branch_id| talk.select(branch_id));
    talk.set_calls(&[OPS, MEDICS, first]);
    assert_eq!(talk.selected(), Some(first));
    talk.set_calls(&[OPS, MEDICS]);
    assert_eq!(talk.selected(), Some(MEDICS));
}

#[test]
fn a_sentence_goes_on_through_a_regroup() {
    let mut talk = Talk::default();
    talk.set_calls(&[OPS]);
    talk.press(at(0));
    talk.follow(OPS, MEDICS);
    talk.set_calls(&[MEDICS]);
    assert_eq!(talk.target(), Some(MEDICS));
}

#[test]
fn a_file_talks_with_no_button_and_no_limit() {
    let mut talk = Talk::unattended();
    talk.set_calls(&[OPS]);
    talk.tick(at(600_000));
    assert_eq!(talk.target(), Some(OPS));
}

#[test]
fn a_file_never_moves_on_to_another_call_by_itself() {
    let (asked, saved) = (BranchId([8; 16]), BranchId([9; 16]));
    let mut talk = Talk::unattended();
    talk.set_calls(&[asked]);
    talk.set_calls(&[asked, saved]);
    for _ in 0..2 {
        talk.set_calls(&[saved]);
        assert_eq!(talk.target(), None);
    }
    talk.select(saved);
    assert_eq!(talk.target(), Some(saved));
}

/// A pipe's estimate of when its sound was captured can step back.
#[test]
fn a_source_whose_clock_steps_back_over_a_mark_is_heard_again() {
    let (mut mouth, branch_id) = (Mouth::default(), Some(BranchId([1; 16])));
    let at = |ms: u64| Time::from_micros(1_000 * ms);
    let began = [980, 1_000, 995, 1_015, 1_035].map(|captured| {
        // The peer gives the same mark with each frame that it refuses.
        mouth.cut(at(1_000));
        mouth.capture(at(1_100), at(captured), &[0.1; FRAME], branch_id).pop().unwrap().began
    });
    assert_eq!(began, [980, 1_000, 995, 1_015, 1_015].map(at));
}

#[test]
fn sound_that_a_gesture_has_overtaken_goes_to_nobody() {
    let mut talk = in_both_calls();
    talk.tick(at(990));
    talk.press(at(1_000));
    talk.tick(at(1_010));
    assert_eq!([990, 1_000].map(|ms| talk.target_of(at(ms))), [None, Some(OPS)]);
    talk.release();
    talk.select(MEDICS);
    talk.press(at(1_100));
    talk.tick(at(1_110));
    assert_eq!([1_090, 1_100].map(|ms| talk.target_of(at(ms))), [None, Some(MEDICS)]);
    talk.follow(MEDICS, OPS);
    talk.tick(at(1_120));
    assert_eq!(talk.target_of(at(1_100)), Some(OPS), "a regroup cuts no word");
}

#[test]
fn sound_that_may_have_overtaken_a_gesture_in_a_stall_goes_to_nobody() {
    let mut talk = in_both_calls();
    talk.press(at(0));
    talk.tick(at(10));
    talk.tick(at(1_200));
    assert_eq!([500, 1_200].map(|ms| talk.target_of(at(ms))), [None, Some(OPS)]);
}

#[test]
fn a_pipe_s_backlog_stays_out_of_the_next_call_but_a_slow_clock_does_not_mute_it() {
    let (mut talk, mut intake) = (Talk::unattended(), Intake::new(at(0)));
    talk.set_calls(&[OPS, MEDICS]);
    for now in (0..70_000).step_by(11) {
        talk.select(if now < 60_000 { OPS } else { MEDICS });
        talk.tick(at(now));
        intake.push(at(now), [0.1; BLOCK]);
        let target = talk.target_of(intake.pop().unwrap().0);
        match now {
            ..60_000 => assert_eq!(target, Some(OPS)),
            60_000..60_010 => assert_eq!(target, None),
            60_050.. => assert_eq!(target, Some(MEDICS)),
            _ => {}
        }
    }
}

#[test]
fn none_of_the_backlog_of_a_long_stall_goes_to_a_call_that_was_chosen_meanwhile() {
    let (mut talk, mut intake) = (Talk::unattended(), Intake::new(at(1_000)));
    talk.set_calls(&[OPS, MEDICS]);
    talk.tick(at(1_000));
    talk.tick(at(9_000));
    talk.select(MEDICS);
    (0..800).for_each(|_| intake.push(at(9_005), [0.1; BLOCK]));
    for turn in 0..800 {
        talk.tick(at(9_010 + 10 * turn));
        let (captured, _) = intake.pop().unwrap();
        assert_eq!(talk.target_of(captured), None, "block {turn}");
    }
}

#[test]
fn the_rest_of_what_was_written_at_once_stays_out_of_the_next_call() {
    // The second is too long to be read ahead.
    for blocks in [500, 7_500] {
        let (mut talk, mut intake) = (Talk::unattended(), Intake::new(at(100_000)));
        talk.set_calls(&[OPS, MEDICS]);
        let mut left = blocks;
        for turn in 0..blocks {
            let now = at(100_000 + 10 * turn);
            while left > 0 && intake.has_room() {
                intake.push(now, [0.1; BLOCK]);
                left -= 1;
            }
            talk.select(if turn < 200 { OPS } else { MEDICS });
            talk.tick(now);
            let (captured, _) = intake.pop().unwrap();
            assert_eq!(talk.target_of(captured), (turn < 200).then_some(OPS), "{turn}");
        }
    }
}

#[test]
fn sound_that_came_after_its_call_had_ended_stays_out_of_the_next() {
    let mut talk = Talk::unattended();
    talk.set_calls(&[OPS, MEDICS]);
    talk.tick(at(1_000));
    talk.set_calls(&[MEDICS]);
    for millis in (1_010..1_500).step_by(10) {
        talk.tick(at(millis));
    }
    assert_eq!(talk.target(), None);
    talk.select(MEDICS);
    talk.tick(at(1_500));
    assert_eq!(talk.target_of(at(1_200)), None);
    assert_eq!(talk.target_of(at(1_505)), Some(MEDICS));
}

#[test]
fn a_press_lasts_while_either_the_screen_or_the_pedal_holds_it() {
    for [first, last] in
        [[Talk::release, Talk::release_pedal], [Talk::release_pedal, Talk::release]]
    {
        let mut talk = in_both_calls();
        talk.press(at(0));
        talk.press_pedal(at(10));
        first(&mut talk);
        assert_eq!(talk.target(), Some(OPS));
        last(&mut talk);
        assert_eq!(talk.target(), None);
    }
}

#[test]
fn a_jammed_pedal_neither_blocks_nor_prolongs_the_next_press() {
    let mut talk = in_both_calls();
    talk.press_pedal(at(0));
    talk.mute();
    talk.release();
    talk.press(at(10));
    assert_eq!(talk.target(), Some(OPS));
    talk.release();
    assert_eq!(talk.target(), None);
}
