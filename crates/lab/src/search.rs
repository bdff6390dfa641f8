//! The fault search: invents a scenario from each seed, simulates it, and checks every promise.

pub(crate) mod cli;
pub mod deputies;
mod faults;
mod findings;
mod former;
mod guests;
mod invent;
mod lasting;
mod leavers;
mod notes;
mod orders;
mod setting;
mod sites;
mod watchdog;

use std::ops::{Range, RangeInclusive};
use std::sync::Mutex;
use std::thread;

pub use self::findings::{FailedSeed, SearchResults};
pub use self::invent::invent;
use crate::scenario::Scenario;
use crate::sim::{Options, Sim};

/// Which seeds to try.
#[derive(Clone, Debug)]
pub struct Search {
    /// The seeds.
    pub seeds: Range<u64>,
    /// Seeds whose scenarios have more or fewer peers are passed over.
    pub peers: RangeInclusive<usize>,
    /// How many run at once.
    pub threads: usize,
    /// No more are started once this many have failed.
    pub max_failures: usize,
}

impl Search {
    /// Has `play` try each seed, and shows `progress` the findings after each.
    pub fn run(
        &self,
        play: impl Fn(u64) -> SearchResults + Sync,
        progress: impl Fn(u64, &SearchResults) + Sync,
    ) -> SearchResults {
        let shared = Mutex::new((self.seeds.clone(), SearchResults::default()));
        let lock = || shared.lock().expect("a run panics only while the lock is free");
        let next = || {
            let (seeds, findings) = &mut *lock();
            (findings.failures.len() < self.max_failures).then(|| seeds.next())?
        };
        let work = || {
            while let Some(seed) = next() {
                if self.peers.contains(&scenario(seed).peers) {
                    let found = play(seed);
                    let findings = &mut lock().1;
                    *findings += found;
                    progress(seed, findings);
                }
            }
        };
        thread::scope(|scope| (0..self.threads).for_each(|_| drop(scope.spawn(work))));
        let (left, mut findings) = std::mem::take(&mut *lock());
        findings.ranges.push(self.seeds.start..left.start);
        findings.unplayed = left.end - left.start;
        findings
    }
}

/// Plays one seed in this process.
pub fn play(seed: u64, options: Options) -> SearchResults {
    let outcome = Sim::new(scenario(seed), options).run();
    SearchResults::of_run(seed, &outcome.log, outcome.check())
}

fn scenario(seed: u64) -> Scenario {
    Scenario::parse(&invent(seed), None).expect("an invented scenario is valid")
}
