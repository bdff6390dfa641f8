//! The fault search: invents a scenario from each seed, simulates it, and checks every promise.

pub(crate) mod cli;
mod faults;
mod invent;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic;
use std::sync::Mutex;
use std::thread;

pub use self::invent::invent;
use crate::report::Report;
use crate::scenario::Scenario;
use crate::sim::{Options, Sim};

/// Which seeds to try, and how.
#[derive(Clone, Debug)]
pub struct Search {
    /// The seeds.
    pub seeds: Range<u64>,
    /// Seeds whose scenarios have more peers are passed over.
    pub max_peers: usize,
    /// How many run at once.
    pub threads: usize,
    /// No more are started once this many have failed.
    pub max_failures: usize,
    /// How each is simulated.
    pub options: Options,
}

/// What a search did and found.
#[derive(Clone, Debug, Default)]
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
    pub failures: BTreeMap<u64, String>,
}

impl Search {
    /// Plays the seeds, and shows `progress` the findings after each.
    pub fn run(&self, progress: impl Fn(u64, &Findings) + Sync) -> Findings {
        let shared = Mutex::new((self.seeds.clone(), Findings::default()));
        let lock = || shared.lock().expect("a run panics only while the lock is free");
        let next = || {
            let (seeds, findings) = &mut *lock();
            seeds.next().filter(|_| findings.failures.len() < self.max_failures)
        };
        let work = || {
            while let Some(seed) = next() {
                cli::PLAYING.set(Some(seed));
                let scenario = scenario(seed);
                if scenario.peers > self.max_peers {
                    continue;
                }
                let result = panic::catch_unwind(|| play(scenario, self.options));
                let findings = &mut lock().1;
                findings.add(seed, result);
                progress(seed, findings);
            }
        };
        thread::scope(|scope| (0..self.threads).for_each(|_| drop(scope.spawn(work))));
        std::mem::take(&mut lock().1)
    }
}

fn scenario(seed: u64) -> Scenario {
    Scenario::parse(&invent(seed), None).expect("an invented scenario is valid")
}

/// Gives the report, and how many seconds were simulated.
fn play(scenario: Scenario, options: Options) -> (Report, f64) {
    let outcome = Sim::new(scenario, options).run();
    (outcome.check(), outcome.log.finished.as_micros() as f64 / 1e6)
}

impl Findings {
    fn add(&mut self, seed: u64, result: thread::Result<(Report, f64)>) {
        self.seeds += 1;
        let (report, seconds) = match result {
            Ok(played) => played,
            Err(panic) => {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref().copied()).unwrap_or_default();
                self.failures.insert(seed, format!("panic: {text}"));
                return;
            }
        };
        self.views += report.views;
        self.seconds += seconds;
        for (path, times) in report.rare {
            let (all_times, seeds) = self.rare.entry(path).or_default();
            (*all_times, *seeds) = (*all_times + times, *seeds + 1);
        }
        let violations = report.violations.iter();
        let violations = violations.map(|found| format!("{}: {}", found.promise, found.detail));
        if let Some(first) = violations.chain(report.failures).next() {
            self.failures.insert(seed, first);
        }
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
            let words = failure.split_whitespace().filter(|word| !word.contains(char::is_numeric));
            kinds.entry(words.collect::<Vec<_>>()).or_insert((0, seed, failure)).0 += 1;
        }
        let mut kinds: Vec<(u64, _, _)> = kinds.into_values().collect();
        kinds.sort_by_key(|&(count, seed, _)| (std::cmp::Reverse(count), seed));
        writeln!(f, "{} failed", self.failures.len())?;
        for (count, seed, failure) in kinds {
            writeln!(f, "  {count:>6} like seed {seed}: {failure}")?;
        }
        Ok(())
    }
}
