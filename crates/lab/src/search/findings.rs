//! What a search found, in a form that adds up over seeds and over machines.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::scenario;
use crate::record::Log;
use crate::report::Report;

/// What a search did and found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Seeds played.
    pub seeds: u64,
    /// Views committed.
    pub views: u64,
    /// Simulated seconds.
    pub seconds: f64,
    /// For each rare path, how many times it ran and in how many seeds.
    pub rare: BTreeMap<String, (u64, u64)>,
    /// The first thing that went wrong in each seed that failed.
    pub failures: BTreeMap<u64, Failure>,
}

/// Why one seed failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The promise broken, or `unchecked`, `hang` or `crash`.
    pub kind: String,
    /// How many peers the scenario has.
    pub peers: usize,
    /// Whether anybody regrouped. That is not known of a run that never ended.
    pub regrouped: Option<bool>,
    /// What happened.
    pub detail: String,
}

impl Findings {
    pub(super) fn of_run(seed: u64, log: &Log, report: Report) -> Self {
        let broken = report.violations.into_iter().map(|it| (it.promise.to_string(), it.detail));
        let unchecked = report.failures.into_iter().map(|detail| ("unchecked".into(), detail));
        let (peers, regrouped) = (log.devices.len(), Some(report.rare.contains_key("regroup")));
        let failure = |(kind, detail)| (seed, Failure { kind, peers, regrouped, detail });
        Self {
            seeds: 1,
            views: report.views,
            seconds: log.finished.as_micros() as f64 / 1e6,
            failures: broken.chain(unchecked).take(1).map(failure).collect(),
            rare: report.rare.into_iter().map(|(path, times)| (path, (times, 1))).collect(),
        }
    }

    pub(super) fn of_unfinished(seed: u64, kind: &str, detail: String) -> Self {
        let peers = scenario(seed).peers;
        let failure = Failure { kind: kind.into(), peers, regrouped: None, detail };
        Self { seeds: 1, failures: [(seed, failure)].into(), ..Self::default() }
    }
}

impl AddAssign for Findings {
    fn add_assign(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.views += other.views;
        self.seconds += other.seconds;
        for (path, (times, seeds)) in other.rare {
            let sum = self.rare.entry(path).or_default();
            *sum = (sum.0 + times, sum.1 + seeds);
        }
        self.failures.extend(other.failures);
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seeds, views, hours) = (self.seeds, self.views, self.seconds / 3600.0);
        writeln!(f, "{seeds} seeds, {views} views, {hours:.1} simulated hours")?;
        for (path, (times, seeds)) in &self.rare {
            writeln!(f, "  {times:>9} times in {seeds:>7} seeds  {path}")?;
        }
        // Failures that differ only in their numbers are probably one bug.
        let mut kinds = BTreeMap::new();
        for (seed, failure) in &self.failures {
            let Failure { kind, regrouped, detail, .. } = failure;
            let words = detail.split(", though").take(1).flat_map(str::split_whitespace);
            let words: Vec<_> = words.filter(|word| !word.contains(char::is_numeric)).collect();
            kinds.entry((kind, regrouped, words)).or_insert((0, seed, failure)).0 += 1;
        }
        let mut kinds: Vec<(u64, _, _)> = kinds.into_values().collect();
        kinds.sort_by_key(|&(count, seed, _)| (Reverse(count), seed));
        writeln!(f, "{} failed", self.failures.len())?;
        for (count, seed, failure) in kinds {
            writeln!(f, "  {count:>6} like seed {seed}: {failure}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let regrouped = match self.regrouped {
            Some(true) => ", regrouped",
            Some(false) => ", no regroup",
            None => "",
        };
        write!(f, "{}, {} peers{regrouped}: {}", self.kind, self.peers, self.detail)
    }
}
