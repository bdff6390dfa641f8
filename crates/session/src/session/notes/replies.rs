//! Commands that wait for the disk, and then for their receipts.

use std::time::Duration;

use muster_node::{Awaited, Body, BranchId, Context, Note, NoteId, Time};

use super::news::Change;
use crate::report::Report;
use crate::session::saving::{Reply, Then};
use crate::session::{Session, Subscriber};

/// How long `text` waits for its receipts.
const RECEIPTS: Duration = Duration::from_secs(1);

/// A `text` that is saved, and waits for its receipts.
pub(super) struct TextWaiter {
    id: NoteId,
    branch_id: BranchId,
    until: Time,
    sink: Subscriber,
}

impl Session {
    /// Has `sink` told of a `change` of `note`, once the note of this `id` is saved.
    pub(super) fn wait_for(
        &mut self,
        branch_id: BranchId,
        note: &Note,
        id: NoteId,
        change: Change,
        sink: &Subscriber,
    ) {
        let report = self.report_of(branch_id, note, change);
        let is_text = matches!(report, Some(Report::Text(_)));
        let then = if is_text { Then::Receipts(branch_id, id) } else { Then::Nothing };
        self.audience.reply(Reply::new(Awaited::Note(id), Vec::from_iter(report), sink).then(then));
    }

    /// The same with any `report`, or none.
    pub(super) fn once_saved(&mut self, id: NoteId, report: Option<Report>, sink: &Subscriber) {
        self.audience.reply(Reply::new(Awaited::Note(id), Vec::from_iter(report), sink));
    }

    pub(in crate::session) fn await_receipts(
        &mut self,
        cx: &Context,
        branch_id: BranchId,
        id: NoteId,
        sink: Subscriber,
    ) {
        self.notes.waiters.push(TextWaiter { id, branch_id, until: cx.now + RECEIPTS, sink });
    }

    pub(super) fn handle_count(&mut self, cx: &Context, branch_id: BranchId, id: NoteId) {
        let body = cx.peer.board().get(id).map(|held| &held.note.body);
        if let Some(Body::Text(_) | Body::Alert(_) | Body::RollCall) = body {
            self.audience.announce(self.delivered(cx, branch_id, id));
            self.release_texts(cx);
        }
    }

    /// Tells each `text` its count, once that can rise no more or has been waited for long enough.
    pub(in crate::session) fn release_texts(&mut self, cx: &Context) -> Option<Time> {
        let is_done = |it: &mut TextWaiter| {
            cx.now >= it.until
                || cx.peer.board().get(it.id).is_none_or(|it| it.waiting().next().is_none())
        };
        for mut waiter in Vec::from_iter(self.notes.waiters.extract_if(.., is_done)) {
            waiter.sink.send(self.delivered(cx, waiter.branch_id, waiter.id));
        }
        self.notes.waiters.iter().map(|it| it.until).min()
    }

    pub(super) fn delivered(&self, cx: &Context, branch_id: BranchId, id: NoteId) -> Report {
        let name = &|device: &_, said: Option<&_>| self.somebody(branch_id.call_id(), device, said);
        let count =
            cx.peer.board().get(id).map(|held| self.count(cx, held, name)).unwrap_or_default();
        Report::Delivered { count, id: id.to_string(), call: branch_id.to_string() }
    }
}
