//! The `muster` command.

mod args;
mod control;
mod destination;
mod doctor;
mod failure;
mod log;
mod network;
mod org;
mod output;
mod qr;
mod report;
mod ring_news;
mod roster;
mod screen;
mod serve;
mod session;
mod shell;
mod sound;
mod wording;

use std::process::ExitCode;

use clap::Parser;

use crate::args::{Cli, Command};
use crate::output::Output;
use crate::session::Request;

fn main() -> ExitCode {
    let command = match Cli::parse().command {
        Command::Lab(lab) => return lab.run(),
        Command::Demo => return muster_lab::cli::demo(),
        Command::Doctor(doctor) => {
            let mut output = Output::new(doctor.common.json, false);
            let result = doctor.run(&mut output);
            return result.map_or_else(|failure| output.fail(failure), |()| ExitCode::SUCCESS);
        }
        Command::Log(log) => {
            let mut output = Output::new(log.common.json, false);
            return log.run().map_or_else(|failure| output.fail(failure), |()| ExitCode::SUCCESS);
        }
        Command::Shell(shell) => {
            let mut output = Output::new(false, false);
            return shell
                .run()
                .map_or_else(|error| output.fail(error.into()), |()| ExitCode::SUCCESS);
        }
        Command::Enrolment(command) => return command.run(),
        Command::Peer(command) => command,
    };
    let mut output = Output::new(command.common().json, command.stdout_is_sound());
    let result = command.plan().and_then(|plan| {
        if !plan.via.is_empty() {
            // With no peer running, the one that is about to start takes them.
            let _ = control::converse(&plan.home, &Request::Via(plan.via), |_| Ok(()));
        }
        match plan.start {
            Some(start) => serve::serve(&plan.home, start, plan.request, output.clone()),
            None => control::ask(&plan.home, &plan.request, &mut output),
        }
    });
    screen::terminal::close();
    result.map_or_else(|failure| output.fail(failure), |()| ExitCode::SUCCESS)
}
