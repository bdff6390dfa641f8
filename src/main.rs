//! The `muster` command.

mod args;
mod control;
mod destination;
mod doctor;
mod failure;
mod log;
mod names;
mod network;
mod org;
mod output;
mod plan;
mod process;
mod qr;
mod report;
mod ring_news;
mod screen;
mod session;
mod shell;
mod side;
mod sound;
mod wording;

use std::process::ExitCode;

use clap::Parser;

use crate::args::{Cli, Command};
use crate::output::Output;

fn main() -> ExitCode {
    match Cli::parse().command {
        Command::Peer(command) => Output::new(command.common().json, command.stdout_is_sound())
            .finish(|output| {
                let result = command.run(output);
                screen::terminal::close();
                result
            }),
        Command::Enrolment(command) => command.run(),
        Command::Doctor(doctor) => {
            Output::new(doctor.common.json, false).finish(|output| doctor.run(output))
        }
        Command::Log(log) => Output::new(log.common.json, false).finish(|_| log.run()),
        Command::Shell(shell) => Output::new(false, false).finish(|_| Ok(shell.run()?)),
        Command::Demo => muster_lab::cli::demo(),
        Command::Lab(lab) => lab.run(),
    }
}
