//! Slices of the fault search, one from each range of seeds.

use muster_lab::report::Promise;
use muster_lab::scenario::Scenario;
use muster_lab::search::{self, Search};
use muster_lab::sim::{Options, Sim};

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
        let scenario = Scenario::parse(&search::invent(seed), None).unwrap();
        assert!(is_scarce(&scenario), "seed {seed} has no radio or cap to excuse it");
        let report = Sim::new(scenario, Options::default()).run().check();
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

/// Any change of timing picks other seeds to show the known issues of time, so their share is
/// bounded, and none is named.
fn assert_safe_and_seldom_late(from: u64) {
    assert!(muster_known::titles().contains(&FULL_RADIO.into()));
    let search = Search { seeds: from..from + 250, peers: 0..=12, threads: 4, max_failures: 250 };
    let findings = search.run(|seed| search::play(seed, Options::default()), |_, _| {});
    let mut kinds = findings.failures.values().flat_map(|it| &it.kinds);
    assert!(kinds.all(|it| it == "time" || it == "progress"), "{findings}");
    assert!(findings.seeds > 150 && findings.failures.len() <= 8, "{findings}");
}

#[test]
fn seeds_with_copied_homes_are_safe_and_seldom_late() {
    assert_safe_and_seldom_late(400_000_000);
}

#[test]
fn seeds_with_sites_are_safe_and_seldom_late() {
    assert_safe_and_seldom_late(1_000_000_000);
}

#[test]
fn seeds_with_notes_are_safe_and_seldom_late() {
    assert_safe_and_seldom_late(10_000_000_000);
}

#[test]
fn seeds_with_roll_calls_are_safe_and_seldom_late() {
    assert_safe_and_seldom_late(30_000_000_000_000);
}

/// Time and progress on these seeds are the other slices' matter.
#[test]
fn seeds_with_guests_and_revocations_bar_nobody_without_a_majority_and_leak_nothing() {
    let from = 100_000_001_000_000;
    for seed in from..from + 130 {
        let scenario = Scenario::parse(&search::invent(seed), None).unwrap();
        if scenario.peers <= 12 {
            let report = Sim::new(scenario, Options::default()).run().check();
            let mut broken = report.violations.iter().map(|it| it.promise);
            assert!(
                broken.all(|it| matches!(it, Promise::Time | Promise::Progress)),
                "seed {seed}: {report}"
            );
        }
    }
}

/// Voice on these seeds is the other slice's matter.
#[test]
fn a_slice_of_the_search_with_alerts_and_texts_loses_none() {
    let invent = |seed| Scenario::parse(&search::invent(seed), None).unwrap();
    let (mut notes, mut late) = (0, 0);
    for seed in (10_000_000_000..10_000_000_160).filter(|&seed| invent(seed).peers <= 8) {
        if search::invent(seed).contains("do = 'text'") {
            let report = Sim::new(invent(seed), Options::default()).run().check();
            let names_note =
                |it: &str| ["'s text ", "'s alert ", " note "].iter().any(|word| it.contains(word));
            assert!(
                !report.violations.iter().any(|it| names_note(&it.detail)),
                "seed {seed}: {report}"
            );
            (notes, late) = (notes + report.checked.notes, late + report.late_alert_ms.count);
        }
    }
    assert!(notes > 300 && late > 50, "only {notes} notes, and {late} alerts to latecomers");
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
