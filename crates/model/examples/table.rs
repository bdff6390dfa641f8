//! Checks every model within the given bounds, and fails if one forks.
//!
//! The arguments are members, rounds and restarts. A device's first restart leaves a twin running.
//!
//! ```sh
//! cargo run --release -p muster-model --features sabotage --example table -- 3 2 1
//! ```

use std::process::ExitCode;

use muster_model::Model;

fn main() -> ExitCode {
    let numbers: Result<Vec<u8>, _> = std::env::args().skip(1).map(|arg| arg.parse()).collect();
    let Ok(&[members @ 2..=5, rounds @ 1..=4, restarts]) = numbers.as_deref() else {
        eprintln!("usage: table MEMBERS ROUNDS RESTARTS, with 2 to 5 members and 1 to 4 rounds");
        return ExitCode::FAILURE;
    };
    let (models, mut states) = (Model::all(members, rounds.into(), restarts), 0);
    for model in &models {
        let report = Model { twins: true, ..model.clone() }.check();
        states += report.states;
        if let Some(fork) = report.fork {
            println!("{model:?} forks: {fork:?}");
            return ExitCode::FAILURE;
        }
    }
    println!("no fork in {} models, {states} states", models.len());
    ExitCode::SUCCESS
}
