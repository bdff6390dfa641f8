//! A hang-up gives the notes that are still leaving a moment, and says which have not gone.

use std::time::Duration;

use muster_node::{CallId, Context, Time};

use crate::report::{Report, Unsent};
use crate::session::Session;

/// This much of the time that a hang-up may take.
const LINGER: Duration = Duration::from_millis(1_500);

impl Session {
    /// When the person asked to hang up, unless that waits for a note that nobody has yet.
    pub(in crate::session) fn part(&mut self, cx: &Context, id: CallId) -> Option<Time> {
        let origin = id.origin();
        if !self.calls.get(&id).is_some_and(|call| call.is_shown()) {
            return Some(cx.now);
        }
        let since = self.notes.partings.remove(&origin).unwrap_or(cx.now);
        let people = self.notes.people.get(&origin);
        let mut readers = cx.peer.board().first_readers(origin);
        if cx.now - since < LINGER
            && readers.any(|it| people.is_some_and(|people| people.is_in_touch(it)))
        {
            self.notes.partings.insert(origin, since);
            self.mute(id);
            return None;
        }
        if let Some(report) = self.left_unsent(cx, id) {
            self.audience.tell(id, report);
        }
        Some(since)
    }

    /// What a hang-up leaves behind, unless it still waits for that.
    pub(in crate::session) fn left_unsent(&self, cx: &Context, id: CallId) -> Option<Report> {
        let notes = Unsent::of(cx.peer.board().unsent().filter(|it| it.note.origin == id.origin()));
        (notes != Unsent::default() && !self.notes.partings.contains_key(&id.origin()))
            .then(|| Report::Unsent { notes, call: id.to_string() })
    }

    /// The person has asked for the call again.
    pub(in crate::session) fn stay(&mut self, id: CallId) {
        if self.notes.partings.remove(&id.origin()).is_some() {
            self.audience.fail_leavers(id);
        }
    }

    /// Goes on with each hang-up that waits. Gives when that is next due.
    pub(super) fn review_partings(&mut self, cx: &mut Context) -> Option<Time> {
        for origin in Vec::from_iter(self.notes.partings.keys().copied()) {
            match self.shown_call(origin) {
                Some(id) => self.hang_up(cx, id),
                None => _ = self.notes.partings.remove(&origin),
            }
        }
        (!self.notes.partings.is_empty()).then(|| cx.now + LINGER / 50)
    }
}
