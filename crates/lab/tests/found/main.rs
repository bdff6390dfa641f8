//! Scenarios that once showed a fault. Each is the file of its test's name, and must keep every
//! promise and bound on its own seed and in a thorough run on eight others, since a change of
//! timing deals new luck.

use std::collections::BTreeSet;
use std::path::Path;

use muster_lab::report::RunReport;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};
use rayon::prelude::*;

use crate::marks::Mark;

/// One test for each name. After a colon come its [`marks`].
macro_rules! found {
    ($($name:ident $(: $($kind:ident($title:expr, [$($symptom:ident),+], $during:expr) $(up to $ms:literal)? $(on seed $seed:literal)?),+)?;)*) => {$(
        #[test]
        fn $name() {
            crate::holds_on_nine_seeds(stringify!($name), &[$($(
                crate::marks::$kind($title, &[$(crate::marks::Symptom::$symptom),+], $during)$(.up_to($ms))?$(.on_seed($seed))?
            ),+)?]);
        }
    )*};
}

mod apart;
#[path = "../seeds/asked.rs"]
mod asked;
mod crowds;
mod gaps;
mod lab;
mod late_peers;
mod marks;
mod radios;
mod starved;
mod stuck;
mod thin;
mod told;
mod waiting;

fn holds_on_nine_seeds(name: &str, marks: &[Mark]) {
    let titles = muster_known::titles();
    for Mark { title, .. } in marks {
        assert!(titles.iter().any(|it| it == title), "no known issue is titled {title:?}");
    }
    let others = (1..=8).filter(|_| cfg!(feature = "thorough"));
    let usual = others.chain([load(name, None).seed]).collect();
    let seeds: BTreeSet<_> = asked::seeds().map_or(usual, Iterator::collect);
    let faults: Vec<_> = (seeds.into_par_iter())
        .filter_map(|seed| {
            let report = play(load(name, Some(seed)));
            let marks = marks.iter().filter(|it| it.seed.is_none_or(|it| it == seed));
            let marks = Vec::from_iter(marks.cloned());
            Some(format!("seed {seed}: {}\n{report}", fault(&report, &marks)?))
        })
        .collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

fn load(name: &str, seed: Option<u64>) -> Scenario {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/found/{name}.toml"));
    Scenario::load(&file, seed).unwrap()
}

fn play(scenario: Scenario) -> RunReport {
    Sim::new(scenario, Options::default()).run().check()
}

fn fault(report: &RunReport, marks: &[Mark]) -> Option<String> {
    let violations = &report.violations;
    if let Some(it) = violations.iter().find(|it| !marks.iter().any(|mark| mark.excuses(it))) {
        return Some(format!("no mark excuses {:?}: {}", it.promise, it.detail));
    }
    if !report.failures.is_empty() || !report.missed.is_empty() {
        return Some("it ends unchecked, or misses a bound".into());
    }
    let is_shown = |mark: &Mark| violations.iter().any(|it| mark.excuses(it));
    let mended = marks.iter().find(|mark| mark.is_directed && !is_shown(mark))?;
    Some(format!("{:?} does not show. If that is so on every seed, remove the mark", mended.title))
}
