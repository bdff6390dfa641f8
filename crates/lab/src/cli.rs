//! The command line of `muster lab` and `muster demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::bail;
use clap::{Args, Subcommand};

/// Plays scenarios and checks the promises.
#[derive(Debug, Subcommand)]
pub enum LabCommand {
    /// Play a scenario with one real process per peer
    Run(Play),
    /// Play a scenario in one process, on a simulated clock
    Sim(Play),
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
            Self::Run(play) | Self::Sim(play) => unbuilt(&play),
        })
    }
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
