//! How often a thread has done each thing, by name, for the lab's census.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Display;

// Shows what a change saves, where times drift. Off, because naming everything slows a run. The lab's
// `--census` turns it on. See journal/counting-a-heal.md.
thread_local!(static COUNTS: RefCell<Option<Counts>> = const { RefCell::new(None) });

/// How often each thing was done.
pub type Counts = BTreeMap<String, u64>;

/// Counts `what`, if this thread [counts](begin_counting). Only then is it formatted.
pub fn count(what: impl Display, times: u64) {
    COUNTS.with_borrow_mut(|counts| {
        if let Some(counts) = counts {
            *counts.entry(what.to_string()).or_default() += times;
        }
    });
}

/// Has this thread count, from nothing.
pub fn begin_counting() {
    COUNTS.set(Some(Counts::new()));
}

/// What this thread has counted since it was last asked.
pub fn take_counts() -> Counts {
    COUNTS.with_borrow_mut(|counts| counts.as_mut().map(std::mem::take).unwrap_or_default())
}
