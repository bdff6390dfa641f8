//! The command line of `muster lab` and `muster demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail};
use clap::{Args, Subcommand};

use crate::scenario::Scenario;
use crate::search::cli::SearchArgs;
use crate::sim;

/// Plays scenarios and checks the promises.
#[derive(Debug, Subcommand)]
pub enum LabCommand {
    /// Play a scenario with one real process per peer
    Run(Play),
    /// Play a scenario in one process, on a simulated clock
    Sim {
        /// The scenario.
        #[command(flatten)]
        play: Play,
        /// How to simulate it.
        #[command(flatten)]
        options: sim::Options,
    },
    /// Invent scenarios from seeds, simulate them and check every promise
    Search(SearchArgs),
}

/// What `run` and `sim` share.
#[derive(Debug, Args)]
pub struct Play {
    /// The scenario, a TOML file
    file: PathBuf,
    /// Where the records and report.json go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

impl LabCommand {
    /// Carries out the command. The status is 0 if all held, 1 after a violation, 2 if the run
    /// could not be made, and 3 if only an `[expect]` bound was missed.
    pub fn run(self) -> ExitCode {
        exit(match self {
            Self::Run(play) => unbuilt(&play),
            Self::Sim { play, options } => simulate(&play, options),
            Self::Search(search) => search.run(),
        })
    }
}

fn simulate(play: &Play, options: sim::Options) -> anyhow::Result<u8> {
    let scenario =
        Scenario::load(&play.file, play.seed).with_context(|| play.file.display().to_string())?;
    std::fs::create_dir_all(&play.out)
        .with_context(|| format!("cannot make {}", play.out.display()))?;
    let report = sim::Sim::new(scenario, options).run().check();
    report.write(&play.out).with_context(|| format!("cannot write in {}", play.out.display()))?;
    println!("{report}");
    Ok(report.exit_status())
}

fn unbuilt(play: &Play) -> anyhow::Result<u8> {
    bail!("{} cannot be played yet", play.file.display())
}

/// Tells the whole story with real processes. The status is that of [`LabCommand::run`].
pub fn demo() -> ExitCode {
    exit(Err(anyhow::anyhow!("the demo cannot be played yet")))
}

fn exit(outcome: anyhow::Result<u8>) -> ExitCode {
    ExitCode::from(outcome.unwrap_or_else(|error| {
        eprintln!("muster: {error:#}");
        2
    }))
}
