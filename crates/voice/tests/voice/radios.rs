//! A gateway's radio, on a virtual clock. Time is counted in blocks.

use std::collections::VecDeque;
use std::ops::Range;

use muster_base::ms;
use muster_voice::RadioEvent::{self, *};
use muster_voice::{Announcement, BLOCK, Block, Clip, Duplex};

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

/// What a radio airs of an order of 3 s that it is given at block 100, in a transmission of `limit` ms at most.
#[derive(Default)]
struct Airing {
    talk: Range<usize>,
    busy: Range<usize>,
    rig_is_down: Range<usize>,
    cancel_at: Option<usize>,
    is_urgent: bool,
    limit: Option<u64>,
}

impl Airing {
    /// Gives when each block of the order was aired, the call's words that were, and when it was said to be done.
    fn run(self) -> (Vec<usize>, Vec<usize>, Vec<usize>) {
        let voice = Vec::from_iter((0..300 * BLOCK).map(|at| 0.3 * (at as f32 / 3.0).sin()));
        let voice = std::sync::Arc::new(Clip::unpack(&Clip::pack(&voice)));
        let mut duplex = Duplex::new(ms(300), ms(self.limit.unwrap_or(120_000)));
        let (mut order, mut words, mut done) = (Vec::new(), Vec::new(), Vec::new());
        for now in 0..9_000 {
            let time = at(now * 10);
            let is_keyed = duplex.wants_key() && !self.rig_is_down.contains(&now);
            let block = |is_loud| if is_loud { word(now) } else { [0.0; BLOCK] };
            (now == 100).then(|| duplex.announce(Some(Announcement::new(7, Some(voice.clone())))));
            (Some(now) == self.cancel_at).then(|| duplex.announce(None));
            (self.is_urgent && self.talk.contains(&now)).then(|| duplex.handle_urgent());
            let aired = duplex.air(time, &block(self.talk.contains(&now)), is_keyed);
            duplex.hear(time, (time, &block(self.busy.contains(&now))), None);
            match number(&aired).filter(|it| aired == word(*it)) {
                Some(word) => words.push(word),
                None => order.extend(aired.iter().any(|it| it.abs() > 0.1).then_some(now)),
            }
            done.extend(duplex.poll_announced().map(|_| now));
        }
        assert!(!duplex.wants_key());
        (order, words, done)
    }
}

/// The siren and the voice.
const WHOLE: Range<usize> = 330..340;

#[test]
fn an_order_waits_for_a_busy_frequency_or_a_lost_rig_and_counts_once_it_is_aired() {
    let waits = [
        Airing { busy: 0..5_000, ..Airing::default() },
        Airing { rig_is_down: 0..5_000, ..Airing::default() },
    ];
    for (order, _, done) in waits.map(Airing::run) {
        assert!(order[0] > 5_000 && WHOLE.contains(&order.len()));
        assert!(done.len() == 1 && done[0] > order[order.len() - 1]);
    }
    let (order, _, done) = Airing { rig_is_down: 300..1_000, ..Airing::default() }.run();
    assert!(WHOLE.contains(&order.iter().filter(|at| **at > 1_000).count()) && done.len() == 1);
    let (order, _, done) = Airing { limit: Some(2_000), ..Airing::default() }.run();
    assert!(WHOLE.contains(&order.len()) && done.len() == 1);
}

#[test]
fn nothing_of_an_order_is_aired_after_its_cancel() {
    for busy in [0..0, 0..2_000] {
        let (order, _, done) = Airing { busy, cancel_at: Some(300), ..Airing::default() }.run();
        assert!(order.iter().all(|at| *at < 300) && done.is_empty());
    }
}

#[test]
fn an_order_and_talk_take_turns_and_an_urgent_press_goes_first() {
    for (talk, is_urgent) in [(50..400, false), (200..600, false), (200..600, true)] {
        let (order, words, done) =
            Airing { talk: talk.clone(), is_urgent, ..Airing::default() }.run();
        assert_eq!(words, Vec::from_iter(talk.clone()));
        let last_play = order.iter().filter(|at| !is_urgent || **at > talk.end).count();
        assert!(WHOLE.contains(&last_play) && done.len() == 1);
    }
}
