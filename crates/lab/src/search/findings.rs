//! What a search found, in a form that adds up over seeds and over machines.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};

use super::scenario;
use crate::record::Log;
use crate::report::{Promise, RunReport};

/// What a search did and found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchResults {
    /// Seeds played.
    pub seeds: u64,
    /// The seeds that each finished search went through, those that it passed over included.
    pub ranges: Vec<Range<u64>>,
    /// Seeds that were not tried, because too many had failed.
    pub unplayed: u64,
    /// What a replay needs besides its seed.
    pub flags: String,
    /// Views committed.
    pub views: u64,
    /// Simulated seconds.
    pub seconds: f64,
    /// For each rare path, how many times it ran and in how many seeds.
    pub rare: BTreeMap<String, (u64, u64)>,
    /// The worst thing that went wrong in each seed that failed.
    pub failures: BTreeMap<u64, FailedSeed>,
}

/// Why one seed failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedSeed {
    /// The promise broken, or `unchecked`, `hang` or `crash`.
    pub kind: String,
    /// Every kind that the seed showed, so that a stall hides no leak.
    pub kinds: BTreeSet<String>,
    /// How many peers the scenario has.
    pub peers: usize,
    /// Whether anybody regrouped. That is not known of a run that never ended.
    pub regrouped: Option<bool>,
    /// What happened.
    pub detail: String,
}

impl SearchResults {
    pub(super) fn of_run(seed: u64, log: &Log, mut report: RunReport) -> Self {
        report.violations.sort_by_key(|it| matches!(it.promise, Promise::Time | Promise::Progress));
        let broken = report.violations.into_iter().map(|it| (it.promise.to_string(), it.detail));
        let unchecked = report.failures.into_iter().map(|detail| ("unchecked".into(), detail));
        let (peers, regrouped) = (log.devices.len(), Some(report.rare.contains_key("regroup")));
        let wrong: Vec<(String, _)> = broken.chain(unchecked).collect();
        let kinds = wrong.iter().map(|(kind, _)| kind.clone()).collect();
        let failure = |(kind, detail)| (seed, FailedSeed { kind, kinds, peers, regrouped, detail });
        Self {
            seeds: 1,
            views: report.views,
            seconds: log.finished.as_micros() as f64 / 1e6,
            failures: wrong.into_iter().next().map(failure).into_iter().collect(),
            rare: report.rare.into_iter().map(|(path, times)| (path, (times, 1))).collect(),
            ..Self::default()
        }
    }

    pub(super) fn of_unfinished(seed: u64, kind: &str, detail: String) -> Self {
        let peers = scenario(seed).peers;
        let failure = FailedSeed {
            kind: kind.into(),
            kinds: [kind.into()].into(),
            peers,
            regrouped: None,
            detail,
        };
        Self { seeds: 1, failures: [(seed, failure)].into(), ..Self::default() }
    }

    /// The command that plays `seed` again.
    pub fn replay(&self, seed: u64) -> String {
        format!("muster lab search --seed {seed}{} --timeline", self.flags)
    }

    /// The ranges in order, with those that touch joined.
    fn covered(&self) -> Vec<Range<u64>> {
        let mut ranges = self.ranges.clone();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let touches = next.start == last.end;
            last.end = if touches { next.end } else { last.end };
            touches
        });
        ranges
    }
}

impl AddAssign for SearchResults {
    fn add_assign(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.ranges.extend(other.ranges);
        self.unplayed += other.unplayed;
        self.views += other.views;
        self.seconds += other.seconds;
        for (path, (times, seeds)) in other.rare {
            let sum = self.rare.entry(path).or_default();
            *sum = (sum.0 + times, sum.1 + seeds);
        }
        self.failures.extend(other.failures);
    }
}

impl fmt::Display for SearchResults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seeds, views, hours) = (self.seeds, self.views, self.seconds / 3600.0);
        writeln!(f, "{seeds} seeds, {views} views, {hours:.1} simulated hours")?;
        for Range { start, end } in self.covered().into_iter().filter(|it| !it.is_empty()) {
            writeln!(f, "  from seed {start} to {}", end - 1)?;
        }
        if self.unplayed > 0 {
            writeln!(f, "  stopped at --max-failures, with {} seeds not tried", self.unplayed)?;
        }
        for (path, (times, seeds)) in &self.rare {
            writeln!(f, "  {times:>9} times in {seeds:>7} seeds  {path}")?;
        }
        // Failures that differ only in their numbers are probably one bug.
        let mut kinds = BTreeMap::new();
        for (seed, failure) in &self.failures {
            let FailedSeed { kind, regrouped, detail, .. } = failure;
            let words = detail.split(", though").take(1).flat_map(str::split_whitespace);
            let words: Vec<_> = words.filter(|word| !word.contains(char::is_numeric)).collect();
            kinds.entry((kind, regrouped, words)).or_insert((0, seed, failure)).0 += 1;
        }
        let mut kinds: Vec<(u64, _, _)> = kinds.into_values().collect();
        kinds.sort_by_key(|&(count, seed, _)| (Reverse(count), seed));
        writeln!(f, "{} failed", self.failures.len())?;
        let promises = Promise::ALL.map(|promise| promise.to_string());
        for kind in promises.iter().map(String::as_str).chain(["unchecked", "hang", "crash"]) {
            let failed = self.failures.values().filter(|failure| failure.kinds.contains(kind));
            writeln!(f, "  {kind:<10} {:>6}", failed.count())?;
        }
        for (count, seed, failure) in kinds {
            writeln!(f, "  {count:>6} like seed {seed}: {failure}")?;
        }
        for (seed, failure) in &self.failures {
            writeln!(f, "{}  # {}", self.replay(*seed), failure.kind)?;
        }
        Ok(())
    }
}

impl fmt::Display for FailedSeed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let regrouped = match self.regrouped {
            Some(true) => ", regrouped",
            Some(false) => ", no regroup",
            None => "",
        };
        write!(f, "{}, {} peers{regrouped}: {}", self.kind, self.peers, self.detail)
    }
}
