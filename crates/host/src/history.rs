//! The last of what this process has told `tracing`. It is kept in memory, so it costs no disk and
//! ends with the process.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Mutex;

use muster_session::report::Report;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::lock;

/// About 500 changes of a member list, in 200 kB.
const LINES: usize = 2000;

static KEPT: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

/// Takes one whole event at each write.
struct Keeper;

impl Write for Keeper {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut kept = lock(&KEPT);
        if kept.len() == LINES {
            kept.pop_front();
        }
        kept.push_back(String::from_utf8_lossy(line).trim_end().into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Begins to keep Muster's own events. Those of libraries could hold anything. Call it once.
pub fn keep() {
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Keeper);
    let ours = Targets::new().with_target("muster", Level::INFO);
    tracing_subscriber::registry()
        .with(lines.with_target(false).with_level(false))
        .with(ours)
        .init();
}

pub(crate) fn report() -> Report {
    Report::History {
        release: env!("CARGO_PKG_VERSION").into(),
        system: format!("{} {}", std::env::consts::OS, std::env::consts::ARCH),
        lines: Vec::from(lock(&KEPT).clone()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_of_our_own_events_are_kept() {
        keep();
        (0..LINES + 5).for_each(|n| tracing::info!(n));
        tracing::error!(target: "a_library", "a secret");
        let Report::History { lines, .. } = report() else { panic!() };
        assert_eq!(lines.len(), LINES);
        assert!(lines[0].ends_with(" n=5") && lines[LINES - 1].ends_with(" n=2004"), "{lines:?}");
    }
}
