//! A gateway's radio, on a virtual clock. Time is counted in blocks.

use std::collections::VecDeque;
use std::ops::Range;

use muster_base::ms;
use muster_voice::RadioEvent::{self, *};
use muster_voice::{BLOCK, Block, Duplex};

use crate::signal::*;

/// A loud block that says its number.
fn word(number: usize) -> Block {
    std::array::from_fn(|at| if at % 2 == 0 { 0.1 + number as f32 / 1e5 } else { -0.1 })
}

fn number(block: &Block) -> Option<usize> {
    (block[0] != 0.0).then(|| ((block[0] - 0.1) * 1e5).round() as usize)
}

#[derive(Default)]
struct Outcome {
    keyed: Vec<usize>,
    /// When each word was aired, and which.
    aired: Vec<(usize, usize)>,
    sent: Vec<usize>,
    events: Vec<RadioEvent>,
}

impl Outcome {
    fn words(&self) -> Vec<usize> {
        self.aired.iter().map(|(_, word)| *word).collect()
    }
}

/// The call talks and the radio receives in these spans. The rig takes 150 ms to obey, if it `works`.
/// With `is_wired`, its squelch is known 50 ms late, and it hisses while that is closed.
fn run(
    talk: &[Range<usize>],
    radio: &[Range<usize>],
    works: Range<usize>,
    is_wired: bool,
) -> Outcome {
    let (mut duplex, mut outcome) = (Duplex::new(ms(300), ms(10_000)), Outcome::default());
    let mut orders = VecDeque::from([false; 15]);
    let during = |spans: &[Range<usize>], now: usize| spans.iter().any(|it| it.contains(&now));
    for now in 0..6_000 {
        let (time, is_keyed) = (at(now * 10), orders.pop_front().unwrap() && works.contains(&now));
        let block = |is_loud| if is_loud { word(now) } else { [0.0; BLOCK] };
        let aired = duplex.air(time, &block(during(talk, now)), is_keyed);
        orders.push_back(duplex.wants_key());
        outcome.keyed.extend(is_keyed.then_some(now));
        outcome.aired.extend(number(&aired).map(|word| (now, word)));
        // It hears its own transmitter too.
        let heard = block(during(radio, now) || is_keyed || is_wired);
        let is_open = is_wired.then(|| during(radio, now.saturating_sub(5)) || is_keyed);
        let (_, sent, is_sent) = duplex.hear(time, (time, &heard), is_open);
        outcome.sent.extend(number(&sent).filter(|_| is_sent));
        outcome.events.extend(std::iter::from_fn(|| duplex.poll_event()));
    }
    assert!(outcome.aired.iter().all(|(now, _)| outcome.keyed.binary_search(now).is_ok()));
    outcome
}

#[test]
fn every_word_is_aired_after_the_lead_and_none_comes_back() {
    let outcome = run(&[100..300, 340..400], &[], 0..6_000, false);
    assert_eq!(outcome.words(), Vec::from_iter((100..300).chain(340..400)));
    assert!((30..45).contains(&(outcome.aired[0].0 - outcome.keyed[0])));
    assert!((30..110).contains(&(outcome.keyed.last().unwrap() - outcome.aired.last().unwrap().0)));
    assert_eq!((outcome.sent, outcome.events), (vec![], vec![Transmitting, Idle]));
}

#[test]
fn talk_waits_for_a_busy_frequency_and_neither_side_loses_a_word() {
    for is_wired in [false, true] {
        let outcome = run(&[200..400, 0..0], &[100..500, 0..0], 0..6_000, is_wired);
        assert!(outcome.keyed[0] >= 550);
        assert_eq!(outcome.words(), Vec::from_iter(200..400));
        assert!((100..500).all(|it| outcome.sent.contains(&it)));
        assert!(outcome.sent.iter().all(|it| (90..510).contains(it)));
        assert_eq!(outcome.events, [Receiving, Idle, Transmitting, Idle]);
    }
}

#[test]
fn endless_talk_times_out_until_it_has_paused() {
    let outcome = run(&[100..3_000, 3_100..3_200], &[], 0..6_000, false);
    let first = outcome.keyed.iter().filter(|it| **it < 3_000).count();
    assert!((1_000..1_020).contains(&first), "{first}");
    assert!(outcome.words().ends_with(&Vec::from_iter(3_100..3_200)));
    assert_eq!(outcome.events, [Transmitting, TimedOut, Idle, Transmitting, Idle]);
}

#[test]
fn a_stuck_squelch_holds_neither_the_call_nor_the_key() {
    for is_wired in [false, true] {
        let outcome = run(&[2_000..2_100, 0..0], &[100..4_000, 4_200..4_300], 0..6_000, is_wired);
        assert!(outcome.sent.iter().all(|it| !(1_110..4_190).contains(it)));
        assert!(outcome.sent.contains(&4_200));
        assert_eq!(outcome.words(), Vec::from_iter(2_000..2_100));
        let events = [Receiving, StuckOpen, Idle, Transmitting, Idle, Receiving, Idle];
        assert_eq!(outcome.events, events);
    }
}

#[test]
fn talk_waits_half_a_minute_for_a_rig_that_is_away_and_the_radio_is_heard_meanwhile() {
    let outcome = run(&[100..200, 3_000..3_100], &[1_000..1_100, 0..0], 4_000..6_000, false);
    assert_eq!(outcome.words(), Vec::from_iter(3_000..3_100));
    assert_eq!(outcome.sent, Vec::from_iter(1_000..1_100));
    assert_eq!(outcome.events, [Receiving, Idle, Dropped, Transmitting, Idle]);
}

#[test]
fn short_talks_that_have_waited_together_do_not_time_out_as_one() {
    let talks = [200..600, 800..1_200, 1_400..1_800, 2_000..2_400];
    let outcome = run(&talks, &[100..1_000, 0..0], 0..6_000, false);
    assert!(!outcome.events.contains(&TimedOut), "{:?}", outcome.events);
    assert!(outcome.keyed.chunk_by(|a, b| a + 1 == *b).all(|it| it.len() < 1_020));
    assert_eq!(outcome.words(), Vec::from_iter(talks.into_iter().flatten()));
}

#[test]
fn a_time_out_spares_the_talk_that_waits_behind_the_long_one() {
    let outcome = run(&[200..1_400, 1_600..1_700], &[100..1_000, 0..0], 0..6_000, false);
    assert!(outcome.events.contains(&TimedOut));
    assert!(outcome.words().ends_with(&Vec::from_iter(1_600..1_700)));
}

#[test]
fn pauses_in_talk_that_has_waited_cost_no_second_lead() {
    let talks = [200..300, 400..500, 600..700, 800..900];
    let outcome = run(&talks, &[100..800, 0..0], 0..6_000, false);
    assert_eq!(outcome.events, [Receiving, Idle, Transmitting, Idle]);
    assert_eq!(outcome.words(), Vec::from_iter(talks.into_iter().flatten()));
}

#[test]
fn talk_that_was_on_the_air_as_the_key_came_up_counts_as_unaired() {
    let mut duplex = Duplex::new(ms(0), ms(10_000));
    for now in 100..200 {
        assert!(duplex.take_unaired().is_empty());
        duplex.air(at(now * 10), &word(now), duplex.wants_key() && now < 199);
    }
    assert!(!duplex.take_unaired().is_empty());
}

#[test]
fn a_stall_is_not_taken_for_a_clear_frequency() {
    let mut duplex = Duplex::new(ms(300), ms(10_000));
    for now in (0..100).chain(170..400) {
        let time = at(now * 10);
        duplex.air(time, &if now > 20 { word(now) } else { [0.0; BLOCK] }, false);
        // What has piled up takes a moment to come through.
        let is_received = now < 100 || (175..300).contains(&now);
        duplex.hear(time, (time, &word(now)), Some(is_received));
        assert!(now < 100 || duplex.wants_key() == (now >= 349), "{now}");
    }
}

#[test]
fn the_lead_in_of_sound_that_was_held_back_is_as_old_as_that() {
    let mut duplex = Duplex::new(ms(300), ms(10_000));
    let heard = (500..600).map(|now| {
        let given = if now < 550 { (at(now * 10), [0.0; BLOCK]) } else { (at(now), word(now)) };
        duplex.hear(at(now * 10), (given.0, &given.1), None)
    });
    let dates = Vec::from_iter(heard.filter(|it| it.2).map(|it| it.0));
    assert!(dates.len() == 50 && dates.iter().all(|it| *it < at(1_000)), "{dates:?}");
}
