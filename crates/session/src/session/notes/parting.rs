//! A hang-up gives the notes that are still leaving a moment, and says which have not gone.

use std::time::Duration;

use muster_node::{BranchId, Context, Time};

use crate::report::{Report, Unsent};
use crate::session::Session;

/// This much of the time that a hang-up may take.
const LINGER: Duration = Duration::from_millis(1_500);

impl Session {
    /// When the person asked to hang up, unless that waits for a note that nobody has yet.
    pub(in crate::session) fn part(&mut self, cx: &Context, id: BranchId) -> Option<Time> {
        let call_id = id.call_id();
        if !self.calls.get(&id).is_some_and(|call| call.is_shown()) {
            return Some(cx.now);
        }
        let since = self.notes.partings.remove(&call_id).unwrap_or(cx.now);
        let people = self.notes.people.get(&call_id);
        let mut readers = cx.peer.board().first_readers(call_id);
        if cx.now - since < LINGER
            && readers.any(|it| people.is_some_and(|people| people.is_in_touch(it)))
        {
            self.notes.partings.insert(call_id, since);
            self.mute(id);
            return None;
        }
        if let Some(report) = self.left_unsent(cx, id) {
            self.audience.tell(id, report);
        }
        Some(since)
    }

    /// What a hang-up leaves behind, unless it still waits for that.
    pub(in crate::session) fn left_unsent(&self, cx: &Context, id: BranchId) -> Option<Report> {
        let notes =
            Unsent::of(cx.peer.board().unsent().filter(|it| it.note.call_id == id.call_id()));
        // An order goes out through any call.
        let is_last =
            self.is_stopping || !self.calls.iter().any(|(it, call)| *it != id && call.is_shown());
        let notes = if is_last { notes.and_orders(cx.peer.orders(), self.device) } else { notes };
        (notes != Unsent::default() && !self.notes.partings.contains_key(&id.call_id()))
            .then(|| Report::Unsent { notes, call: id.to_string() })
    }

    /// The person has asked for the call again.
    pub(in crate::session) fn stay(&mut self, id: BranchId) {
        if self.notes.partings.remove(&id.call_id()).is_some() {
            self.audience.fail_leavers(id);
        }
    }

    /// Goes on with each hang-up that waits. Gives when that is next due.
    pub(super) fn review_partings(&mut self, cx: &mut Context) -> Option<Time> {
        for call_id in Vec::from_iter(self.notes.partings.keys().copied()) {
            match self.shown_call(call_id) {
                Some(id) => self.hang_up(cx, id),
                None => _ = self.notes.partings.remove(&call_id),
            }
        }
        (!self.notes.partings.is_empty()).then(|| cx.now + LINGER / 50)
    }
}
