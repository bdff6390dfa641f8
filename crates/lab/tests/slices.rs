//! Slices of the fault search, one from each range of seeds.

use std::ops::Range;

use muster_lab::report::{Promise, RunReport, Violation};
use muster_lab::scenario::Scenario;
use muster_lab::search::{self, Search};
use muster_lab::sim::{Options, Sim};
use rayon::prelude::*;

/// The seeds of the slice that may break `time`, by the known issue [`FULL_RADIO`].
const SLOW_SEEDS: [u64; 2] = [85, 127];
const FULL_RADIO: &str = "A radio can fill itself";

#[test]
fn a_slice_of_the_fault_search_finds_nothing() {
    assert!(muster_known::titles().contains(&FULL_RADIO.into()));
    let search = Search { seeds: 0..160, peers: 0..=10, threads: 2, max_failures: 5 };
    let play = |seed| {
        if !SLOW_SEEDS.contains(&seed) {
            return search::play(seed, Options::default());
        }
        assert!(is_scarce(&invent(seed)), "seed {seed} has no radio or cap to excuse it");
        let report = play(seed);
        assert!(
            report.violations.iter().all(|it| it.promise == Promise::Time),
            "seed {seed}: {report}"
        );
        assert!(report.failures.is_empty(), "seed {seed}: {report}");
        Default::default()
    };
    let findings = search.run(play, |_, _| {});
    assert!(findings.failures.is_empty(), "{findings}");
    for path in ["adoption", "closing", "catch-up"] {
        assert!(findings.rare.contains_key(path), "no seed ran {path}:\n{findings}");
    }
}

/// Any change of timing picks other seeds to show the known issues, so their share is bounded, and
/// none is named. No known issue excuses a lost note. Returns the runs that stopped early.
fn assert_safe_and_seldom_late(seeds: Range<u64>, most_stuck: usize) -> Vec<u64> {
    assert!(muster_known::titles().contains(&FULL_RADIO.into()));
    let wanted = seeds.clone().count() * 3 / 5;
    let small = seeds.into_par_iter().filter(|&seed| invent(seed).peers <= 12);
    let reports: Vec<_> = small.map(|seed| (seed, play(seed))).collect();
    assert!(reports.len() > wanted);
    for (seed, report) in &reports {
        let is_known = |it: &Violation| {
            matches!(it.promise, Promise::Time | Promise::Progress) && !names_note(it)
        };
        assert!(report.violations.iter().all(is_known), "seed {seed}: {report}");
    }
    let those = |test: fn(&RunReport) -> bool| {
        Vec::from_iter(reports.iter().filter(|(_, it)| test(it)).map(|(seed, _)| *seed))
    };
    let failed = those(|it| !it.violations.is_empty() || !it.failures.is_empty());
    let stuck = those(|it| it.broke(Promise::Progress));
    println!("failed: {failed:?}, of which stuck: {stuck:?}");
    assert!(failed.len() <= 8 && stuck.len() <= most_stuck);
    those(|it| !it.failures.is_empty())
}

fn assert_all_are_checked_safe_and_seldom_late(from: u64) {
    assert_eq!(assert_safe_and_seldom_late(from..from + 250, 3), [0; 0]);
}

#[test]
fn seeds_with_copied_homes_are_safe_and_seldom_late() {
    assert_all_are_checked_safe_and_seldom_late(400_000_000);
}

#[test]
fn seeds_with_sites_are_safe_and_seldom_late() {
    assert_all_are_checked_safe_and_seldom_late(1_000_000_000);
}

#[test]
fn seeds_with_notes_are_safe_and_seldom_late() {
    assert_all_are_checked_safe_and_seldom_late(10_000_000_000);
}

#[test]
fn seeds_with_roll_calls_are_safe_and_seldom_late() {
    assert_all_are_checked_safe_and_seldom_late(30_000_000_000_000);
}

/// A run can end just after a device has died, and so before that can be judged.
#[test]
fn seeds_with_guests_and_revocations_bar_nobody_without_a_majority_and_leak_nothing() {
    let from = 100_000_001_000_000;
    let early = assert_safe_and_seldom_late(from..from + 130, 7);
    assert!(early.len() <= 2, "{early:?}");
}

/// Voice on these seeds is the other slice's matter.
#[test]
fn a_slice_of_the_search_with_alerts_and_texts_loses_none() {
    let (mut notes, mut late) = (0, 0);
    for seed in (10_000_000_000..10_000_000_160).filter(|&seed| invent(seed).peers <= 8) {
        if search::invent(seed).contains("do = 'text'") {
            let report = play(seed);
            assert!(!report.violations.iter().any(names_note), "seed {seed}: {report}");
            (notes, late) = (notes + report.checked.notes, late + report.late_alert_ms.count);
        }
    }
    assert!(notes > 300 && late > 50, "only {notes} notes, and {late} alerts to latecomers");
}

/// Voice and seats on such seeds are the other slices' matter.
#[test]
fn a_slice_of_the_search_with_orders_loses_none_and_counts_truly() {
    let seeds =
        (7_000_000_000_000_000..7_000_000_000_000_060).filter(|&seed| invent(seed).peers <= 8);
    let (mut orders, mut late, mut counted) = (0, 0, 0);
    for seed in seeds {
        let report = play(seed);
        assert!(
            !report.violations.iter().any(|it| it.detail.contains(" order ")),
            "seed {seed}: {report}"
        );
        orders += report.checked.orders;
        (late, counted) =
            (late + report.late_order_ms.count, counted + report.order_count_ms.count);
    }
    assert!(orders > 80 && late > 30 && counted > 100, "only {orders}, {late} and {counted}");
}

fn invent(seed: u64) -> Scenario {
    Scenario::parse(&search::invent(seed), None).unwrap()
}

fn play(seed: u64) -> RunReport {
    Sim::new(invent(seed), Options::default()).run().check()
}

fn names_note(violation: &Violation) -> bool {
    ["'s text ", "'s alert ", " note "].iter().any(|word| violation.detail.contains(word))
}

/// Whether it has a radio, or a cap near what its speech needs.
fn is_scarce(scenario: &Scenario) -> bool {
    let caps = scenario.steps.iter().filter_map(|step| match &step.deed {
        muster_lab::scenario::StepAction::Network(patch) if patch.mtu.is_none() => {
            patch.uplink_kbit
        }
        _ => None,
    });
    !scenario.radios.is_empty() || caps.chain([scenario.network.uplink_kbit]).any(|cap| cap > 0.0)
}
