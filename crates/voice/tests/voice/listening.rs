use muster_base::DeviceId;
use muster_media::Frame;
use muster_voice::file::Reader;
use muster_voice::{
    BLOCK, Block, Ears, EchoCanceller, FRAME, Intake, Mouth, Reception, Resampler, Tone,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::signal::*;

struct Heard {
    samples: Vec<f32>,
    reception: Reception,
    /// From the last arrival to the last sound, in milliseconds.
    last_wait: usize,
}

/// Plays frames, each of which arrives at the millisecond that `arrival` gives for its index.
fn hear(frames: &[Frame], mut arrival: impl FnMut(usize) -> Option<usize>) -> Heard {
    let mut due: Vec<_> = (0..frames.len()).filter_map(|n| Some((arrival(n)?, n))).collect();
    due.sort();
    let last = due.last().unwrap().0;
    let (mut ears, mut samples, mut due) = (Ears::default(), vec![], due.into_iter().peekable());
    let mut played_at = 0;
    for now in (0..last + 1_000).step_by(10) {
        while let Some((_, n)) = due.next_if(|(at, _)| *at <= now) {
            ears.handle_frame(ANN, frames[n].clone());
        }
        let before = ears.reception(&ANN);
        samples.extend(ears.play());
        if ears.reception(&ANN) != before {
            played_at = now;
        }
    }
    let last_wait = played_at.saturating_sub(last);
    Heard { samples, reception: ears.reception(&ANN).unwrap(), last_wait }
}

fn steady(n: usize) -> Option<usize> {
    Some(n * 20)
}

/// How many 10 ms blocks are silent between the first sound and the last.
fn holes(samples: &[f32]) -> usize {
    let marks: String =
        samples.chunks(BLOCK).map(|block| if level(block) > 0.01 { '#' } else { ' ' }).collect();
    marks.trim().matches(' ').count()
}

#[test]
fn a_steady_stream_settles_one_block_after_it_arrives() {
    let heard = hear(&encode(&vowel(2)), steady);
    assert_eq!(heard.reception, Reception { played: 100, stretched: 1, ..Reception::default() });
    assert_eq!((holes(&heard.samples), heard.last_wait), (0, 10));
    assert!((level(&heard.samples[FRAME..101 * FRAME]) / level(&vowel(2)) - 1.0).abs() < 0.2);
    assert_eq!(level(&heard.samples[106 * FRAME..]), 0.0, "concealment ends in silence");
}

/// A tone at 8 kHz must be heard with no hole, wherever in a frame it begins.
fn sudden_tone_is_whole(hertz: f32) {
    let wave = |n: usize| 0.4 * (std::f32::consts::TAU * hertz * n as f32 / 8_000.0).sin();
    let loud = |block: &[f32]| if level(block) > 0.05 { '#' } else { ' ' };
    for begins in (4_000..4_160).step_by(2) {
        let narrow: Vec<_> = (0..6_400_usize).map(|n| wave(n.saturating_sub(begins))).collect();
        let heard = hear(&encode(&Resampler::new(8_000, 16_000).convert(&narrow)), steady).samples;
        let marks: String = heard.chunks(BLOCK).take(75).map(loud).collect();
        assert!(marks.contains('#'), "it is not heard");
        assert!(!marks.trim().contains(' '), "a hole in {hertz} Hz from {begins}: {marks}");
    }
}

#[test]
fn a_sudden_low_tone_from_a_radio_is_heard_with_no_hole() {
    [300.0, 500.0].into_iter().for_each(sudden_tone_is_whole);
}

#[test]
fn a_sudden_high_tone_from_a_radio_is_heard_with_no_hole() {
    [700.0, 1_000.0, 1_500.0, 1_750.0].into_iter().for_each(sudden_tone_is_whole);
}

/// A receiver writes 3 s of silence at 8 kHz, nothing for 2 s, a tone of 6 s that is `late` by so many
/// samples, and silence. A filter passes that on in lumps of 4,096. Marks each 10 ms that is heard loud.
fn heard_through_a_squelch(hertz: f64, late: usize) -> String {
    let wave = |n: usize| 13_106.0 * (std::f64::consts::TAU * hertz * n as f64 / 8_000.0).sin();
    let tone = 24_000 + late..72_000 + late;
    let sample = |n| if tone.contains(&n) { wave(n - tone.start) as i16 } else { 0 };
    let pcm = Vec::from_iter((0..100_000).map(sample).flat_map(i16::to_le_bytes));
    let mut reader = Reader::pipe(std::io::Cursor::new(pcm), 8_000).unwrap();
    let (mut intake, mut mouth, mut ears) = (Intake::new(at(0)), Mouth::default(), Ears::default());
    let (mut read, mut marks) = (0, String::new());
    for now in (0..14_000_usize).step_by(10) {
        let written = 8 * (now.min(3_000) + now.saturating_sub(5_000));
        while (read + 1) * 80 <= written / 4_096 * 4_096 {
            intake.push(at(now), reader.read().unwrap().unwrap());
            read += 1;
        }
        if let Some((captured, block)) = intake.pop() {
            let spoken = mouth.capture(at(now), captured, &block, Some(OPS));
            spoken.into_iter().for_each(|it| ears.handle_frame(ANN, it.frame));
        }
        marks.push(if level(&ears.play()) > 0.05 { '#' } else { ' ' });
    }
    marks
}

/// Requires that of that tone, wherever in a frame it begins.
fn is_whole_through_a_squelch(hertz: f64) {
    for late in (0..160).step_by(14) {
        let marks = heard_through_a_squelch(hertz, late);
        let tone = marks.trim();
        assert!(tone.len() > 585, "only {}0 ms are heard", tone.len());
        assert!(!tone.contains(' '), "a hole in the tone from {late}: {tone}");
    }
}

#[test]
fn a_tone_that_comes_through_a_pipe_in_lumps_after_a_pause_is_heard_whole() {
    is_whole_through_a_squelch(440.0);
}

#[test]
fn so_is_one_of_500_hz_which_repeats_itself_exactly_in_each_frame() {
    is_whole_through_a_squelch(500.0);
}

#[test]
fn so_are_the_tones_of_a_keypad_and_of_a_repeater() {
    [697.0, 1_750.0].into_iter().for_each(is_whole_through_a_squelch);
}

#[test]
fn a_radio_s_narrow_sound_is_not_taken_for_a_tone_and_keeps_its_copies() {
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    let hiss = Vec::from_iter((0..8_000).map(|_| dice.random_range(-0.3..0.3)));
    let frames = encode(&Resampler::new(8_000, 16_000).convert(&hiss));
    let is_speech_mode = |frame: &Frame| frame.payload[0] >> 3 == 9;
    assert!(frames.len() > 40 && frames.iter().all(is_speech_mode));
}

#[test]
fn a_lost_frame_is_played_from_its_copy_which_beats_a_guess() {
    // Opus takes a sound that has always been there for background, and makes no copy of it.
    let frames = encode(&[vec![0.0; 50 * FRAME], vowel(3)].concat());
    // With no loss it is played a block sooner.
    let whole = [vec![0.0; BLOCK], hear(&frames, steady).samples].concat();
    let error = |heard: &Heard| -> f32 {
        let lost = (5..200).step_by(10).map(|n| (n + 1) * FRAME..(n + 2) * FRAME);
        lost.map(|span| difference(&heard.samples[span.clone()], &whole[span])).sum()
    };
    let copied = hear(&frames, |n| steady(n).filter(|_| n % 10 != 5));
    let guessed = hear(&frames, |n| steady(n).filter(|_| n % 10 != 5 && n % 10 != 6));
    assert_eq!(copied.reception, Reception { played: 180, recovered: 20, ..Reception::default() });
    assert_eq!((guessed.reception.concealed, guessed.reception.recovered), (20, 20));
    assert!(error(&copied) < error(&guessed) / 1.5, "{} {}", error(&copied), error(&guessed));
    assert_eq!((holes(&copied.samples), holes(&guessed.samples)), (0, 0));
}

#[test]
fn a_rare_loss_is_made_up_and_holds_no_other_frame_back() {
    let heard = hear(&encode(&vowel(8)), |n| steady(n).filter(|_| n % 100 != 50));
    assert_eq!(
        heard.reception,
        Reception { played: 396, recovered: 0, concealed: 4, stretched: 1 }
    );
    assert_eq!((holes(&heard.samples[..400 * FRAME]), heard.last_wait), (0, 10));
}

#[test]
fn reordering_is_absorbed_and_the_delay_given_back_when_it_ends() {
    let (frames, mut dice) = (encode(&vowel(20)), ChaCha8Rng::seed_from_u64(1));
    let heard =
        hear(&frames, |n| Some(n * 20 + dice.random_range(0..if n < 600 { 120 } else { 1 })));
    assert!(heard.reception.played >= 985, "{:?}", heard.reception);
    assert!(heard.last_wait <= 30, "{}", heard.last_wait);
}

#[test]
fn frames_sent_again_are_not_waited_for_when_their_copies_serve() {
    let heard = hear(&encode(&vowel(8)), |n| Some(n * 20 + if n % 10 == 2 { 110 } else { 0 }));
    assert_eq!(heard.reception, Reception { played: 360, recovered: 40, ..Reception::default() });
}

#[test]
fn a_speaker_whose_clock_is_fast_or_slow_is_followed() {
    let frames = encode(&vowel(30));
    // Half a percent, which is 150 ms here: fifty times a poor sound card's drift.
    for period_us in [19_900, 20_100] {
        let heard = hear(&frames, |n| Some(n * period_us / 1_000));
        assert_eq!((heard.reception.played, heard.reception.concealed), (1_500, 0));
        // The fade after the last frame can pass the threshold of silence more than once.
        let end = 1_499 * period_us / 1_000 + heard.last_wait + 20;
        assert_eq!(holes(&heard.samples[..end * FRAME / 20]), 0);
        assert!(level(&heard.samples[(end - 10) * FRAME / 20..end * FRAME / 20]) > 0.01);
        assert!(heard.last_wait <= 50, "{}", heard.last_wait);
    }
}

#[test]
fn frames_held_up_by_a_change_of_key_are_played_and_not_lost() {
    let held = |n: usize| Some(if (100..104).contains(&n) { 104 * 20 } else { n * 20 });
    let heard = hear(&encode(&vowel(8)), held);
    assert_eq!((heard.reception.played, holes(&heard.samples)), (400, 0));
    assert!(heard.last_wait <= 30, "{}", heard.last_wait);
}

#[test]
fn the_backlog_of_a_long_stall_leaves_no_lasting_delay() {
    for stall in [10, 25, 45, 90] {
        let held = |n: usize| Some(n.max(if n >= 100 { 100 + stall } else { 0 }) * 20);
        let heard = hear(&encode(&vowel(10)), held);
        assert!(heard.reception.played >= 500 - stall as u64, "{stall}: {:?}", heard.reception);
        assert!(heard.last_wait <= 30, "{stall}: {}", heard.last_wait);
    }
}

#[test]
fn a_pause_or_a_restart_costs_no_frame() {
    let first = encode(&vowel(2));
    for (pause, next_sequence) in [(60, 103), (400, 120), (60, 0), (3_000, 0), (60, u32::MAX - 99)]
    {
        let again =
            |frame: &Frame| Frame { sequence: frame.sequence + next_sequence, ..frame.clone() };
        let frames: Vec<_> = first.iter().cloned().chain(first.iter().map(again)).collect();
        let heard = hear(&frames, |n| Some(n * 20 + if n < 100 { 0 } else { pause }));
        assert_eq!(heard.reception.played, 200, "{pause} ms, then {next_sequence}");
    }
}

#[test]
fn bytes_that_are_not_voice_play_as_silence() {
    let mut dice = ChaCha8Rng::seed_from_u64(2);
    let filled = |sequence: u32| Frame { sequence, payload: vec![sequence as u8; 80] };
    let random = |sequence| Frame { sequence, payload: (0..80).map(|_| dice.random()).collect() };
    let odd = |sequence| Frame { sequence, payload: vec![72; sequence as usize] };
    let streams: [Vec<_>; 3] = [
        (72..1_000).map(filled).collect(),
        (0..2_000).map(random).collect(),
        (0..200).map(odd).collect(),
    ];
    for frames in streams {
        assert_eq!(level(&hear(&frames, steady).samples), 0.0);
    }
}

#[test]
fn forged_voice_in_any_order_neither_panics_nor_clips() {
    let (mut ears, mut dice) = (Ears::default(), ChaCha8Rng::seed_from_u64(3));
    for n in 0..20_000_u32 {
        let mut payload: Vec<u8> = (0..80).map(|_| dice.random()).collect();
        payload[0] = 72;
        let near = n / 2 + dice.random_range(0..12);
        let sequence = if dice.random_ratio(1, 300) { dice.random() } else { near };
        ears.handle_frame(ANN, Frame { sequence, payload });
        assert!(ears.play().iter().all(|sample| sample.abs() < 0.9));
    }
    assert!(ears.reception(&ANN).unwrap().played > 1_000);
}

#[test]
fn sixty_in_unison_do_not_clip() {
    let (mut ears, mut mix) = (Ears::default(), Vec::new());
    for frame in encode(&vowel(1)) {
        (0..60).for_each(|n| ears.handle_frame(DeviceId([n; 32]), frame.clone()));
        mix.extend([ears.play(), ears.play()].concat());
    }
    assert_eq!(ears.speaking().count(), 60);
    let peak = mix.iter().fold(0.0, |peak, sample| sample.abs().max(peak));
    assert!((0.8..0.9).contains(&peak), "{peak}");
    let flat = mix.iter().filter(|sample| sample.abs() > 0.99 * peak).count();
    assert!(flat < mix.len() / 25, "{flat} samples sit at the ceiling");
}

#[test]
fn a_silent_microphone_is_not_speaking_and_a_tone_is_heard() {
    let mut ears = Ears::default();
    for frame in encode(&[0.0; 10 * FRAME]) {
        ears.handle_frame(ANN, frame);
        assert!(level(&[ears.play(), ears.play()].concat()) < 0.001);
    }
    assert_eq!(ears.speaking().count(), 0);
    ears.sound(Tone::OnAir);
    assert!(level(&ears.play()) > 0.05);
}

#[test]
fn the_loudspeakers_echo_is_removed_and_the_person_is_not() {
    let mut dice = ChaCha8Rng::seed_from_u64(4);
    let mut far: Vec<f32> = (0..500 * BLOCK).map(|_| dice.random_range(-0.3..0.3)).collect();
    far.resize(800 * BLOCK, 0.0);
    let near = [vec![0.0; 600 * BLOCK], vowel(2)].concat();
    let echo = |at: usize, delay| at.checked_sub(delay).map_or(0.0, |then: usize| far[then]);
    let room = |at| near[at] + 0.5 * echo(at, 960) + 0.2 * echo(at, 1_100);
    let (mut canceller, mut sent) = (EchoCanceller::default(), Vec::new());
    for (n, played) in far.as_chunks().0.iter().enumerate() {
        canceller.handle_played(played);
        let captured: Block = std::array::from_fn(|at| room(n * BLOCK + at));
        sent.extend(canceller.cancel(&captured));
    }
    assert!(level(&sent[300 * BLOCK..500 * BLOCK]) < 0.003, "30 dB below the echo");
    assert!(level(&sent[620 * BLOCK..]) > 0.7 * level(&vowel(2)));
}

/// When frame `n` arrives, if the first comes alone and the others `size` at a time.
fn bundled(n: usize, size: usize) -> usize {
    n.div_ceil(size) * size * 20
}

#[test]
fn the_first_word_of_bundled_talk_is_whole_and_the_delay_stays_put() {
    for size in 2..=4 {
        let heard = hear(&encode(&vowel(5))[..241], |n| Some(bundled(n, size)));
        assert_eq!(heard.reception, Reception { played: 241, ..Reception::default() }, "{size}");
        assert!(heard.last_wait <= size * 20, "{size}: {}", heard.last_wait);
    }
}

#[test]
fn a_bundle_that_is_repeated_with_the_next_is_played_and_leaves_no_delay() {
    for (size, lost) in (2..=4).flat_map(|size| [(size, 0), (size, 1), (size, 20)]) {
        let wait = |n: usize| if n.div_ceil(size) == lost { size * 20 } else { 0 };
        let heard = hear(&encode(&vowel(8))[..385], |n| Some(bundled(n, size) + wait(n)));
        assert_eq!((heard.reception.played, holes(&heard.samples)), (385, 0), "{size} {lost}");
        assert!(heard.last_wait <= size * 20 + 10, "{size} {lost}: {}", heard.last_wait);
    }
}

#[test]
fn a_new_encoder_for_a_newcomer_leaves_the_others_no_hole() {
    let (mut mouth, mut frames) = (Mouth::default(), Vec::new());
    for (n, block) in vowel(4).chunks(BLOCK).enumerate() {
        // Seven joins a second, each of which finds 60 ms of sound on its way.
        mouth.cut(at((n * 10 + 60) / 140 * 140));
        frames.extend(mouth.capture(at(n * 10 + 60), at(n * 10), block, Some(OPS)));
    }
    let heard = hear(&Vec::from_iter(frames.into_iter().map(|it| it.frame)), steady);
    assert_eq!((heard.reception.played, holes(&heard.samples)), (200, 0));
}

#[test]
fn a_burst_is_reported_only_if_a_word_of_it_is_given_up() {
    let frames = encode(&vowel(2));
    for (burst, is_lost) in [(30, false), (40, false), (50, true)] {
        let mut ears = Ears::default();
        for (at, frame) in frames.iter().enumerate() {
            ears.handle_frame(ANN, frame.clone());
            (0..2).filter(|_| !(20..20 + burst).contains(&at)).for_each(|_| _ = ears.play());
        }
        let lost = ears.take_lost_words();
        assert_eq!(lost.len(), usize::from(is_lost), "{burst}");
        assert!(lost.iter().all(|(_, it)| it.abs_diff(frames[20].sequence) < 5), "{lost:?}");
    }
}
