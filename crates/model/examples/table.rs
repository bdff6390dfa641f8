//! Checks every mix of disks at the given bounds, and prints one line for each.
//!
//! ```sh
//! cargo run --release -p muster-model --example table -- 3 4    # 3 members; one view, 4 ballots
//! cargo run --release -p muster-model --example table -- 3 2 2  # two views, 2 ballots each
//! ```
//!
//! It fails unless the shipped rule forks exactly where it says that it can, and its first kind of
//! quorum never does.

use std::process::ExitCode;

use muster_model::{Disk, Model, Rule};

fn main() -> ExitCode {
    let mut args = std::env::args().skip(1).peekable();
    let shortcuts = args.next_if_eq("--no-shortcuts").is_none();
    let numbers: Result<Vec<usize>, _> = args.map(|arg| arg.parse()).collect();
    let Ok([members @ 2..=4, ballots @ ..]) = numbers.as_deref() else { return usage() };
    if !(1..=2).contains(&ballots.len())
        || ballots.iter().any(|count| !(2..=6 / ballots.len()).contains(count))
    {
        return usage();
    }
    let shipped = Disk::mixes(*members).map(|disks| Model::new(Rule::Shipped, &disks, ballots));
    let first_kind = Model::new(Rule::FirstKindOnly, &vec![Disk::Old; *members], ballots);
    let mut exit = ExitCode::SUCCESS;
    for model in shipped.chain([first_kind]) {
        let report = Model { shortcuts, ..model.clone() }.check();
        let verdict =
            report.fork.as_ref().map_or("safe".into(), |f| format!("fork in {} steps", f.len()));
        println!("{:?} {:?}: {verdict}, {} states", model.rule, model.disks, report.states);
        if report.fork.is_none() != (model.rule == Rule::FirstKindOnly || model.is_claimed_safe()) {
            println!("  NOT AS CLAIMED: {report:?}");
            exit = ExitCode::FAILURE;
        }
    }
    exit
}

fn usage() -> ExitCode {
    eprintln!("usage: table [--no-shortcuts] MEMBERS BALLOTS [BALLOTS]");
    eprintln!("2 to 4 members, and 2 to 6 ballots in one view or 2 to 3 in each of two");
    ExitCode::FAILURE
}
