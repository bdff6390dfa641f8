//! The `muster` command.

mod args;
mod control;
mod failure;
mod output;
mod report;
mod roster;
mod screen;
mod serve;
mod session;
mod sound;
mod wording;

use std::process::ExitCode;

use clap::Parser;

use crate::args::{Cli, Command};
use crate::output::Output;

fn main() -> ExitCode {
    let command = match Cli::parse().command {
        Command::Lab(lab) => return lab.run(),
        Command::Demo => return muster_lab::cli::demo(),
        Command::Peer(command) => command,
    };
    let mut output = Output::new(command.common().json, command.stdout_is_sound());
    let result = command.plan().and_then(|plan| match plan.start {
        Some(start) => serve::serve(&plan.home, start, plan.request, output.clone()),
        None => control::ask(&plan.home, &plan.request, &mut output),
    });
    screen::terminal::close();
    result.map_or_else(|failure| output.fail(failure), |()| ExitCode::SUCCESS)
}
