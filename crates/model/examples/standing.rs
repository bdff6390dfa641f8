//! Searches the design of standing: `standing MEMBERS DEVICES CARDS KINDS LENGTH [FIRST_SEED SEEDS]`.
//!
//! With no seeds it plays every history of that length. `KINDS` are the letters of `Act::kind`, or `all`.

use std::process::ExitCode;

use muster_model::standing::{Rule, Start};

fn main() -> ExitCode {
    let args = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize| args.get(at).and_then(|it| it.parse::<u64>().ok());
    let cast = [0, 1, 2].map(|at| number(at).filter(|it| *it <= 8).map(|it| it as u8));
    let ([Some(members), Some(devices), Some(cards)], Some(length)) = (cast, number(4)) else {
        eprintln!("usage: standing MEMBERS DEVICES CARDS KINDS LENGTH [FIRST_SEED SEEDS]");
        return ExitCode::from(2);
    };
    let start = Start { rule: Rule::Designed, members, devices, cards };
    let kinds = if args[3] == "all" { Start::EVERY_KIND } else { &args[3] };
    let found = match number(5).zip(number(6)) {
        Some((first, seeds)) => start.search(kinds, length as usize, first..first + seeds),
        None => start.search_all(kinds, length as usize),
    };
    println!("{} states, {} breaches", found.states, found.breaches.len());
    found.breaches.iter().for_each(|(breach, history)| println!("{breach:?}: {history:?}"));
    u8::from(!found.breaches.is_empty()).into()
}
