//! How much of the vote is done at one go, so that voice is served in between.
//!
//! Work is counted by its [price](Work::price), so a run still repeats. What is put off is only what
//! might have come later anyway: messages, and the leader's next move.

use std::time::Duration;

use muster_base::Work;

/// With more messages waiting none is put off, so that a flood cannot fill the memory.
const MAX_WAITING: usize = 256;

/// By default there is no limit.
#[derive(Default)]
pub struct Stint {
    length: Option<Duration>,
    /// The tally at its first piece of work.
    began: Option<Duration>,
    is_held: bool,
}

impl Stint {
    /// Begins one of this `length`.
    pub fn renew(&mut self, length: Duration) {
        (self.length, self.began) = (Some(length), None);
    }

    /// While it is held, nothing is done at all.
    pub fn hold(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    pub(crate) fn is_held(&self) -> bool {
        self.is_held
    }

    /// Whether to begin another piece of work, with so many messages `waiting`.
    pub(crate) fn has_room(&mut self, waiting: usize) -> bool {
        self.length.is_none_or(|length| {
            Work::tally() - *self.began.get_or_insert_with(Work::tally) < length
                || waiting > MAX_WAITING
        })
    }
}
