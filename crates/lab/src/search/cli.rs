//! `muster lab search`.

use std::fs;
use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use clap::Args;

use super::{Search, SearchResults, deputies, invent, scenario, watchdog};
use crate::say::{remark, say};
use crate::sim::{Options, Sim};

const PROGRESS_EVERY: u64 = 5_000;

/// The options of `search`.
#[derive(Debug, Args)]
pub struct SearchArgs {
    /// How many seeds to try
    #[arg(long, value_name = "N", default_value_t = 1_000)]
    seeds: u64,
    /// The first seed
    #[arg(long, value_name = "N", default_value_t = 0)]
    from: u64,
    /// Try only this share of those seeds, such as 3/16 on the third of 16 machines
    #[arg(long, value_name = "K/N", value_parser = share, conflicts_with_all = ["seed", "sum"])]
    share: Option<(u64, u64)>,
    /// Replay this one seed, and print its report
    #[arg(long, value_name = "N", conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    // Gains a scenario to edit or keep as a test. Off, because nothing is played. Turn it on for a
    // seed that fails. The gain was not measured. See journal/simulator-and-search.md.
    /// Print the seed's scenario instead of playing it
    #[arg(long, requires = "seed")]
    toml: bool,
    /// Pass over seeds with more peers than this, which take longer
    #[arg(long, value_name = "N")]
    max_peers: Option<usize>,
    /// Pass over seeds with fewer peers than this
    #[arg(long, value_name = "N")]
    min_peers: Option<usize>,
    /// How many seeds run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// Stop after this many seeds have failed [default: 20, and no limit with --json]
    #[arg(long, value_name = "N")]
    max_failures: Option<NonZero<usize>>,
    /// Report a seed as hung once it has used this much processor time, or a crowd ten times as much
    #[arg(long, value_name = "SECONDS", default_value_t = NonZero::new(120).unwrap())]
    hang_after: NonZero<u32>,
    /// Also write the findings, with every failing seed, to this file
    #[arg(long, value_name = "FILE", conflicts_with = "seed")]
    json: Option<PathBuf>,
    /// Play nothing, but add up the --json files of searches over different seeds
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["seed", "seeds", "from"])]
    sum: Vec<PathBuf>,
    // Gains a test of the plan. Off, because such a run is judged only by who hears whom. Turn it on
    // after a change to deeds, doors or drops. See journal/deputies.md.
    /// Play shifts in which deputies change the plan, instead of scenarios
    #[arg(long, conflicts_with_all = ["toml", "min_peers", "max_peers"])]
    deputies: bool,
    // Keeps a seed that aborts or hangs from ending the search. Off, because only the search turns
    // it on, for each seed that it starts. The gain was not measured. See
    // journal/simulator-and-search.md.
    /// One seed of a search, which starts it
    #[arg(long, hide = true, requires = "seed")]
    confined: bool,
    #[command(flatten)]
    options: Options,
}

impl SearchArgs {
    /// Gives the exit status.
    pub fn run(self) -> anyhow::Result<u8> {
        if let Some(seed) = self.seed {
            return self.replay(seed);
        }
        anyhow::ensure!(self.options.timeline.is_none(), "--timeline needs --seed");
        let findings = if self.sum.is_empty() { self.search()? } else { sum(&self.sum)? };
        say!("{}", findings.to_string().trim_end());
        self.save(&findings)?;
        Ok(u8::from(!findings.failures.is_empty()))
    }

    fn replay(&self, seed: u64) -> anyhow::Result<u8> {
        if self.toml {
            say!("{}", invent(seed).to_string().trim_end());
        } else if self.confined {
            let play = if self.deputies { deputies::play } else { super::play };
            watchdog::confine(seed, || play(seed, self.options), self.hang_after.get().into())?;
        } else if self.deputies {
            let findings = deputies::play(seed, self.options);
            say!(
                "{}",
                findings.failures.get(&seed).map_or("all is well".into(), ToString::to_string)
            );
            return Ok(u8::from(!findings.failures.is_empty()));
        } else {
            let report = Sim::new(scenario(seed), self.options).run().check();
            say!("{report}");
            return Ok(report.exit_status());
        }
        Ok(0)
    }

    fn search(&self) -> anyhow::Result<SearchResults> {
        // A file that cannot be written should not come to light after hours.
        self.save(&SearchResults::default())?;
        let cores = std::thread::available_parallelism()?.get();
        let (share, shares) = self.share.unwrap_or((1, 1));
        let edge = |share: u64| {
            let seeds = u128::from(self.seeds) * u128::from(share) / u128::from(shares);
            self.from.saturating_add(seeds as u64)
        };
        let usual_limit = if self.json.is_some() { usize::MAX } else { 20 };
        let search = Search {
            seeds: edge(share - 1)..edge(share),
            threads: self.threads.map_or(cores, |threads| threads.get().into()),
            peers: self.min_peers.unwrap_or(0)..=self.max_peers.unwrap_or(usize::MAX),
            max_failures: self.max_failures.map_or(usual_limit, NonZero::get),
        };
        let sabotage = self.options.sabotage.map(|name| format!("--sabotage={name:?}"));
        let limit = format!("--hang-after={}", self.hang_after);
        let screens = self.options.screens.then(|| "--screens".into());
        let screens = screens.into_iter().chain(self.deputies.then(|| "--deputies".into()));
        let given =
            Vec::from_iter(sabotage.into_iter().chain(screens).chain(self.options.aids.flags()));
        let flags: Vec<_> = given.iter().cloned().chain([limit]).collect();
        let for_replay = given.iter().map(|flag| format!(" {flag}")).collect();
        let began = Instant::now();
        let play = |seed| watchdog::play_apart(seed, &flags);
        let findings = search.run(play, |seed, SearchResults { seeds, views, failures, .. }| {
            if let Some(failure) = failures.get(&seed) {
                say!("seed {seed}: {failure}");
            }
            if seeds.is_multiple_of(PROGRESS_EVERY) {
                remark!("{seeds} seeds, {views} views, {} failed", failures.len());
            }
        });
        say!("took {:.0} s on {} threads", began.elapsed().as_secs_f64(), search.threads);
        Ok(SearchResults { flags: for_replay, ..findings })
    }

    fn save(&self, findings: &SearchResults) -> anyhow::Result<()> {
        let Some(file) = &self.json else { return Ok(()) };
        fs::write(file, serde_json::to_string_pretty(findings)? + "\n")
            .with_context(|| format!("cannot write {}", file.display()))
    }
}

fn share(text: &str) -> Result<(u64, u64), &'static str> {
    let numbers = text.split_once('/').and_then(|(k, n)| Some((k.parse().ok()?, n.parse().ok()?)));
    numbers.filter(|(k, n)| (1..=*n).contains(k)).ok_or("must be K/N, with K from 1 to N")
}

fn sum(files: &[PathBuf]) -> anyhow::Result<SearchResults> {
    let read = |file: &Path| anyhow::Ok(serde_json::from_slice::<SearchResults>(&fs::read(file)?)?);
    let mut sum = SearchResults::default();
    for file in files {
        let part = read(file).with_context(|| format!("cannot read {}", file.display()))?;
        let name = file.display();
        anyhow::ensure!(!part.ranges.is_empty(), "{name} is of a search that did not finish");
        let is_repeat = |new: &Range<u64>| {
            sum.ranges.iter().any(|old| new.start < old.end && old.start < new.end)
        };
        anyhow::ensure!(
            !part.ranges.iter().any(is_repeat),
            "{name} repeats seeds of an earlier file"
        );
        sum.flags.clone_from(&part.flags);
        sum += part;
    }
    Ok(sum)
}
