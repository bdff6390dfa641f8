//! `muster lab search`.

use std::cell::Cell;
use std::num::NonZero;
use std::panic;
use std::time::Instant;

use clap::Args;

use super::{Findings, Search, invent, play, scenario};
use crate::sim::Options;

const PROGRESS_EVERY: u64 = 5_000;

thread_local! {
    /// The seed that this thread is playing. A release build cannot catch a panic, so the panic
    /// hook must name it.
    pub(super) static PLAYING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The options of `search`.
#[derive(Debug, Args)]
pub struct SearchArgs {
    /// How many seeds to try
    #[arg(long, value_name = "N", default_value_t = 1_000)]
    seeds: u64,
    /// The first seed
    #[arg(long, value_name = "N", default_value_t = 0)]
    from: u64,
    /// Replay this one seed, and print its report
    #[arg(long, value_name = "N", conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Print the seed's scenario instead of playing it
    #[arg(long, requires = "seed")]
    toml: bool,
    /// Pass over seeds with more peers than this, which take longer
    #[arg(long, value_name = "N")]
    max_peers: Option<usize>,
    /// How many seeds run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// Stop after this many seeds have failed
    #[arg(long, value_name = "N", default_value_t = NonZero::new(20).unwrap())]
    max_failures: NonZero<usize>,
    #[command(flatten)]
    options: Options,
}

impl SearchArgs {
    /// Gives the exit status.
    pub fn run(self) -> anyhow::Result<u8> {
        let Some(seed) = self.seed else { return self.search() };
        if self.toml {
            print!("{}", invent(seed));
            return Ok(0);
        }
        let (report, _) = play(scenario(seed), self.options);
        println!("{report}");
        Ok(report.exit_status())
    }

    fn search(self) -> anyhow::Result<u8> {
        anyhow::ensure!(self.options.timeline.is_none(), "--timeline needs --seed");
        let sabotage = self.options.sabotage.map(|name| format!(" --sabotage {name:?}"));
        let flags = sabotage.unwrap_or_default();
        let replay =
            move |seed| format!("  replay: muster lab search --seed {seed}{flags} --timeline");
        let (usual_hook, replay_panic) = (panic::take_hook(), replay.clone());
        panic::set_hook(Box::new(move |panic| {
            usual_hook(panic);
            PLAYING.get().inspect(|&seed| eprintln!("{}", replay_panic(seed)));
        }));

        let cores = std::thread::available_parallelism()?.get();
        let search = Search {
            seeds: self.from..self.from.saturating_add(self.seeds),
            threads: self.threads.map_or(cores, |threads| threads.get().into()),
            max_peers: self.max_peers.unwrap_or(usize::MAX),
            max_failures: self.max_failures.get(),
            options: self.options,
        };
        let began = Instant::now();
        let findings = search.run(|seed, Findings { seeds, views, failures, .. }| {
            if let Some(failure) = failures.get(&seed) {
                println!("seed {seed}: {failure}\n{}", replay(seed));
            }
            if seeds.is_multiple_of(PROGRESS_EVERY) {
                eprintln!("{seeds} seeds, {views} views, {} failed", failures.len());
            }
        });
        println!(
            "{findings}took {:.0} s on {} threads",
            began.elapsed().as_secs_f64(),
            search.threads
        );
        Ok(u8::from(!findings.failures.is_empty()))
    }
}
