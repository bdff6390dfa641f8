//! How calls form, and who talks, where there are radios or muted arrivals.

use std::ops::Range;

use muster_lab::record::{Deed, PeerIndex, capture_time};
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Outcome, Sim};
use muster_node::Time;

fn play(text: &str) -> Outcome {
    let scenario = Scenario::parse(&format!("network.delay_ms = 10\n{text}"), None).unwrap();
    let outcome = Sim::new(scenario, Options::default()).run();
    let report = outcome.check();
    assert_eq!(report.exit_status(), 0, "{report}");
    outcome
}

/// In milliseconds after the first call was founded.
fn joins(outcome: &Outcome) -> Vec<(PeerIndex, u128)> {
    let mut steps = outcome.log.steps.iter();
    let founded = steps.find(|step| matches!(step.deed, Deed::Found(..))).unwrap().at;
    let joins = steps.filter_map(|step| match step.deed {
        Deed::Join(peer, _) => Some((peer, (step.at - founded).as_millis())),
        _ => None,
    });
    joins.collect()
}

/// Each unbroken run of frames that anybody heard, with its speaker, in order of time.
fn turns(outcome: &Outcome) -> Vec<(PeerIndex, Range<Time>)> {
    let mut turns = Vec::new();
    for (speaker, device) in outcome.log.devices.iter().enumerate() {
        let heard = outcome.records.iter().flat_map(|record| record.arrivals(device));
        let mut frames: Vec<_> = heard.map(|(sequence, _)| sequence).collect();
        frames.sort_unstable();
        for run in frames.chunk_by(|a, b| b - a <= 1) {
            turns.push((
                speaker,
                capture_time(device, run[0])..capture_time(device, run[run.len() - 1]),
            ));
        }
    }
    turns.sort_by_key(|(_, span)| span.start);
    turns
}

#[test]
fn calls_form_at_four_joins_a_second_for_each_radio() {
    let outcome = play(
        "duration_s = 0.1\npeers = 7\nmedia.talkers = 0\n\
         call = [{ name = 'a', members = '0-2' }, { name = 'b', members = '3-6' }]\n\
         radio = [{ name = 'north', members = '0-4' }, { name = 'south', members = '5-6' }]",
    );
    let mut joins = joins(&outcome);
    joins.sort();
    // The second call is founded 2 ms after the first.
    assert_eq!(joins, [(1, 250), (2, 500), (4, 750), (5, 252), (6, 502)]);
}

#[test]
fn with_muted_arrivals_and_no_radio_the_pace_is_each_calls_own() {
    let outcome = play(
        "duration_s = 0.1\npeers = 6\nmedia.arrivals = 'listen'\n\
         call = [{ name = 'a', members = '0-2' }, { name = 'b', members = '3-5' }]",
    );
    assert_eq!(joins(&outcome), [(1, 250), (4, 252), (2, 500), (5, 502)]);
}

#[test]
fn roll_calls_have_one_speaker_at_a_time_and_lie_outside_the_duration() {
    for talkers in [0, 2] {
        let outcome = play(&format!(
            "duration_s = 1\npeers = 4\nmedia = {{ talk = 'all', talkers = {talkers} }}\n\
             call = [{{ name = 'a', members = '0-3' }}]\nradio = [{{ name = 'r', members = '0-3' }}]"
        ));
        let (log, turns) = (&outcome.log, turns(&outcome));
        // The first speaker at the end may simply go on talking.
        let ends_last =
            turns.iter().filter(|(_, span)| span.end > log.ended + (log.ended - log.started) / 25);
        let first = turns.iter().filter(|(_, span)| span.start < log.started);
        for roll in [first.collect::<Vec<_>>(), ends_last.collect()] {
            assert_eq!(roll.len(), 4, "{turns:?}");
            assert!(roll.windows(2).all(|two| two[0].1.end < two[1].1.start), "{turns:?}");
        }
        assert_eq!(outcome.check().frames_due, if talkers == 0 { 0 } else { 4 * 3 * 50 });
    }
}

#[test]
fn a_muted_arrival_is_silent_until_it_is_on_the_air_and_gets_the_next_turn() {
    for seed in 1..=4 {
        let outcome = play(&format!(
            "seed = {seed}\nduration_s = 6\npeers = 7\ncall = [{{ name = 'a', members = '0-5' }}]\n\
             media = {{ talk = 'turns', talkers = 1, spurt_s = 0.7, arrivals = 'listen' }}\n\
             step = [{{ at_s = 1, do = 'join', who = 6 }}]"
        ));
        let waited = outcome.check().timed.join_ms.max.unwrap();
        let after =
            |ms: f64| outcome.log.started + std::time::Duration::from_secs_f64(1.0 + ms / 1e3);
        let turns = turns(&outcome);
        let own = turns.iter().position(|(speaker, _)| *speaker == 6).unwrap();
        assert!(turns[own].1.start >= after(waited), "seed {seed}");
        // The turn before it began no later than the lab can have known, give or take a frame.
        assert!(turns[own - 1].1.start < after(waited + 40.0), "seed {seed}: {turns:?}");
    }
}
