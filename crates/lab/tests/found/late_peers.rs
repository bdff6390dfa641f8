//! Peers who are late or have just come back are not searched for, and those behind a cut still are.

use std::collections::BTreeMap;

use muster_lab::report::RunReport;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

const TURNS: &str = "talk = 'turns', talkers = 2, spurt_s = 1.5";

/// The call keeps every promise, so no pair that a member can relay has a gap of over 500 ms.
fn play(members: usize, talk: &str, steps: &str, options: Options) -> RunReport {
    play_seed(None, members, talk, steps, options)
}

fn play_seed(
    seed: Option<u64>,
    members: usize,
    talk: &str,
    steps: &str,
    options: Options,
) -> RunReport {
    let text = format!(
        "duration_s = 12\npeers = {members}\ncall = [{{ name = 'ops', members = '0-{}' }}]
        network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = 1 }}
        media = {{ {talk}, late_ms = 400 }}\nstep = [{steps}]",
        members - 1
    );
    let options = Options { census: true, ..options };
    let report = Sim::new(Scenario::parse(&text, seed).unwrap(), options).run().check();
    assert!(report.violations.is_empty() && report.failures.is_empty(), "{report}");
    report
}

fn sent(work: &BTreeMap<String, i64>, kinds: &[&str]) -> i64 {
    kinds.iter().filter_map(|kind| work.get(&format!("sent {kind}"))).sum()
}

fn apart_until_ten(sides: &str) -> String {
    format!("{{ at_s = 3, do = 'split', sides = {sides} }}, {{ at_s = 10, do = 'heal' }}")
}

#[test]
fn thirty_slow_talkers_heal_with_few_searches_and_few_pulses() {
    let slow = Options { computing: 12.0, ..Options::default() };
    let work = play(30, "talk = 'all'", &apart_until_ten("['0-12', '13-29']"), slow).heal_work;
    // 442 streams begin.
    assert!(sent(&work, &["Lost", "Reaches"]) < 400, "{work:?}");
    assert!(sent(&work, &["Pulse", "Probe", "Challenge", "Echo"]) < 1_800, "{work:?}");
}

#[test]
fn a_returner_gets_one_reply_from_each_listener_and_searches_for_none() {
    let steps = apart_until_ten("['0-20', '21-23']");
    let play = |seed| play_seed(seed, 24, TURNS, &steps, Options::default()).heal_work;
    let works = [None, Some(11), Some(12), Some(13), Some(14), Some(15)].map(play);
    assert!(works.iter().all(|it| sent(it, &["Lost", "Reaches"]) < 100), "{works:?}");
    // 63 streams begin, and the hub beats briskly for a second. Each turn of talk and each lost bulletin
    // adds to that by chance, so the bound is for the mean.
    let pulses = works.each_ref().map(|it| sent(it, &["Pulse", "Probe", "Challenge", "Echo"]));
    assert!(pulses.iter().sum::<i64>() < 320 * pulses.len() as i64, "{pulses:?}");
}

#[test]
fn a_cut_that_begins_at_a_heal_is_bridged_in_time_with_and_without_load() {
    for (late_wakes, at_s) in [(0, 10.1), (0, 10.4), (0, 10.6), (30, 10.4), (30, 10.6)] {
        let cut = format!("{{ at_s = {at_s}, do = 'split', sides = ['0-9', '10-19,21-23'] }}");
        let steps = format!("{}, {cut}", apart_until_ten("['0-20', '21-23']"));
        let report = play(24, TURNS, &steps, Options { late_wakes, ..Options::default() });
        assert!(report.false_evictions == 0 && report.heal_work["sent Reaches"] > 0, "{report}");
    }
}
