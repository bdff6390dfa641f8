//! Whether what a screen reads may have waited through a sleep. Neither a key nor a tap bears a date.

use muster_node::Time;
use muster_session::failure::{Failure, Reason};
use muster_voice::ASLEEP;

use super::Gesture;

/// Keys that were typed one by one come in a bunch after a stall of this length.
const STALL: std::time::Duration = std::time::Duration::from_millis(400);

/// Follows one reader of input, which must look for more at least once a second.
pub struct Backlog {
    looked_at: Time,
    is_old: bool,
    is_bunched: bool,
}

impl Backlog {
    pub fn new(now: Time) -> Self {
        Self { looked_at: now, is_old: false, is_bunched: false }
    }

    /// After a sleep all input is old, until a look that began since then has found none.
    pub fn note_look(&mut self, now: Time, has_found: bool) {
        self.is_old = now - self.looked_at > ASLEEP || self.is_old && has_found;
        self.is_bunched = now - self.looked_at > STALL || self.is_bunched && has_found;
        self.looked_at = now;
    }

    /// Whether it may have waited long enough to look like a paste.
    pub fn is_bunched(&self) -> bool {
        self.is_bunched
    }

    /// Refuses an old act that would put the room on the air with nobody holding a button.
    pub fn admit(&self, act: &Gesture) -> Result<(), Failure> {
        match self.is_old && act.lapses() {
            true => Err(Reason::NotPossible.because("that came too late, and was not done")),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_look_that_the_sleep_cut_short_does_not_end_the_backlog() {
        let mut backlog = Backlog::new(Time::default());
        let looks = [(100, true), (9_000, false), (9_001, true), (9_101, false), (9_150, true)];
        let opens = looks.map(|(at, has_found)| {
            backlog.note_look(Time::default() + Duration::from_millis(at), has_found);
            assert!(backlog.admit(&Gesture::Mute).is_ok());
            backlog.admit(&Gesture::Open).is_ok()
        });
        assert_eq!(opens, [true, false, false, true, true]);
    }
}
