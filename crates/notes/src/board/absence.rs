//! When the person had hung up. If nobody who stayed can date a text from a dead spot, its reader still
//! knows that it was not there.

use std::time::Duration;

use muster_base::{CallId, Origin, Time, ms};
use muster_consensus::{View, ViewNumber};

use super::{Board, MAX_HELD};

/// By how much a text may be older than its givers say, for its time on the network.
const UNDER_WAY: Duration = ms(2_500);

/// The time since the last hang-up in a call, until the person asked for it again.
pub(super) struct Absence {
    /// The view that recorded it.
    since: (CallId, ViewNumber),
    from: Time,
    until: Option<Time>,
}

impl Board {
    /// Takes the newest `view` of a call that the person has hung up.
    pub fn note_out(&mut self, now: Time, view: &View) {
        let Some(own) = view.absentee(&self.me).filter(|it| !it.dropped) else { return };
        let (origin, since) = (view.call().origin(), (view.call(), own.since));
        if self.absences.get(&origin).is_none_or(|it| it.since != since) {
            if self.absences.len() >= MAX_HELD {
                self.absences.pop_first();
            }
            self.absences.insert(origin, Absence { since, from: now, until: None });
        }
    }

    /// The person is in that call, or has asked to be.
    pub fn note_in(&mut self, now: Time, origin: Origin) {
        if let Some(absence) = self.absences.get_mut(&origin) {
            absence.until.get_or_insert(now);
        }
    }

    /// Whether the person was out of that call when a note of this `age` was written.
    pub(crate) fn was_out(&self, now: Time, origin: Origin, age: Duration) -> bool {
        self.absences.get(&origin).is_some_and(|it| {
            now - it.from >= age.saturating_add(UNDER_WAY)
                && it.until.is_none_or(|at| now - at <= age)
        })
    }
}
