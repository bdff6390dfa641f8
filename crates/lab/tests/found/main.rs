//! Scenarios that once showed a fault. Each is the file of its test's name, and must keep every
//! promise and bound on its own seed and on eight others, since a change of timing deals new luck.

use std::path::Path;

use muster_lab::report::Promise;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

/// One test for each name. After a colon come the title and reason of its [`muster_known::issue`].
macro_rules! found {
    ($($name:ident $(: $title:expr, $reason:expr)?;)*) => {$(
        #[test]
        fn $name() {
            found!(@play $name $(, $title, $reason)?);
        }
    )*};
    (@play $name:ident) => { crate::holds_on_nine_seeds(stringify!($name)) };
    (@play $name:ident, $title:expr, $reason:expr) => {
        muster_known::issue($title, $reason, || found!(@play $name))
    };
}

mod apart;
mod gaps;
mod lab;
mod radios;
mod stuck;
mod thin;
mod told;
mod waiting;

fn holds_on_nine_seeds(name: &str) {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/found/{name}.toml"));
    // A mark must not hide a worse fault on a later seed, but large calls take too long for that.
    let mut failures = Vec::new();
    for seed in [None].into_iter().chain((1..=8).map(Some)) {
        let scenario = Scenario::load(&file, seed).unwrap();
        let (seed, is_large) = (scenario.seed, scenario.peers > 12);
        let report = Sim::new(scenario, Options::default()).run().check();
        // The worst comes first, so that no mark for a lesser fault hides it.
        let is_slow = |promise| matches!(promise, Promise::Time | Promise::Progress);
        let is_safe = report.violations.iter().all(|it| is_slow(it.promise));
        if !is_safe {
            // A mark could find its words in the report.
            eprintln!("{report}");
            panic!("seed {seed} is unsafe");
        }
        let faults = [
            (report.broke(Promise::Progress), "breaks progress"),
            (report.broke(Promise::Time) && !report.broke(Promise::Progress), "breaks time"),
            (!report.failures.is_empty(), "ends unchecked"),
            (!report.missed.is_empty(), "misses a bound"),
        ];
        let Some(rank) = faults.iter().position(|it| it.0) else { continue };
        let faults: Vec<_> = faults.iter().filter(|it| it.0).map(|it| it.1).collect();
        failures.push((rank, format!("seed {seed} {}: {report}", faults.join(" and "))));
        if is_large {
            break;
        }
    }
    if let Some((_, worst)) = failures.iter().min_by_key(|(rank, _)| *rank) {
        panic!("{worst}");
    }
}
