//! What the checks of one call add up to.

use std::collections::BTreeMap;

use super::Micros;
use super::entrance::Entrance;
use super::holes::Holes;
use crate::record::PeerIndex;
use crate::report::{Checked, Promise};

/// Nothing excuses a failure, so the first few will do.
const KEPT_FAILURES: usize = 10;

#[derive(Default)]
pub struct Findings {
    pub violations: Vec<(Promise, String)>,
    pub failures: Vec<String>,
    pub samples: Vec<Timing>,
    /// How many played frames had each delay, in the record's units.
    pub delays: Vec<u64>,
    /// The waits for a new seat, each with its kind.
    pub entrances: Vec<(&'static str, Entrance)>,
    pub by_kind: BTreeMap<&'static str, Vec<Micros>>,
    pub frames_due: u64,
    pub frames_played: u64,
    pub frames_captured: u64,
    pub frames_held: u64,
    pub last_held: Option<Micros>,
    /// Frames between people in reach on a channel, and those of them that `mute_ms` counts.
    pub frames_in_reach: u64,
    pub frames_mute: u64,
    pub holes: Holes,
    pub views: u64,
    pub refused: u64,
    pub notes_refused: u64,
    pub evicted: Vec<String>,
    pub dropped_late: Vec<String>,
    pub checked: Checked,
}

/// One sample of a timed figure.
pub struct Timing {
    pub field: Measure,
    pub micros: Micros,
    pub peer: Option<PeerIndex>,
    pub at: Micros,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Join,
    Merge,
    Remove,
    Drop,
    Rekey,
    Gap,
    Silence,
    Frozen,
    Mute,
    /// A wait that the peer's leave or the end of the run cut short.
    Unfinished,
    /// Any wait to be on the air, with no time left out.
    WholeWait,
    Alert,
    LateAlert,
    Text,
    Order,
    LateOrder,
    OrderCount,
}

impl Findings {
    pub fn violate(&mut self, promise: Promise, detail: String) {
        self.violations.push((promise, detail));
    }

    pub fn fail(&mut self, detail: String) {
        if self.failures.len() < KEPT_FAILURES {
            self.failures.push(detail);
        }
    }
}
