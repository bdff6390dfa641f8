//! Commands that wait for the disk, and then for their receipts. None ends without an answer.

use std::time::Duration;

use muster_node::{Body, BranchId, Context, Note, NoteId, Time};

use super::news::Change;
use crate::failure::Reason;
use crate::report::Report;
use crate::session::{Session, Subscriber};

/// How long `text` waits for its receipts.
const RECEIPTS: Duration = Duration::from_secs(1);

/// A command that ends once its note is saved.
pub(super) struct NoteWaiter {
    id: NoteId,
    sink: Subscriber,
    /// What it is told once that is so.
    reports: Option<Vec<Report>>,
    /// A text's then waits for its receipts, until this time.
    counts: Option<(BranchId, Time)>,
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
        let counts =
            matches!(report, Some(Report::Text(_))).then_some((branch_id, Time::default()));
        let reports = Some(Vec::from_iter(report));
        self.notes.waiters.push(NoteWaiter { id, sink: sink.clone(), reports, counts });
    }

    /// The same with any `report`, or none.
    pub(super) fn once_saved(&mut self, id: NoteId, report: Option<Report>, sink: &Subscriber) {
        let reports = Some(Vec::from_iter(report));
        self.notes.waiters.push(NoteWaiter { id, sink: sink.clone(), reports, counts: None });
    }

    /// Takes why the disk has refused the notes.
    pub(in crate::session) fn handle_notes_refused(&mut self, cause: &std::io::Error) {
        self.notes.refusal = cause.to_string();
    }

    /// Tells the person when the disk stops taking the notes, and when it takes them again.
    pub(super) fn review_disk(&mut self, cx: &Context) {
        let is_unsaved = !cx.peer.board().is_writable();
        if std::mem::replace(&mut self.notes.is_unsaved, is_unsaved) != is_unsaved
            && !self.notes.is_more_unsaved
        {
            self.audience.announce(Report::Unsaved { cause: is_unsaved.then(|| self.refusal(cx)) });
        }
    }

    pub(super) fn handle_note_saved(&mut self, cx: &Context, id: NoteId, saved: bool) {
        let failure = Reason::BadHome.because(format!(
            "the running peer has sent that, but cannot save it yet, and a restart would undo it: {}",
            self.refusal(cx)
        ));
        self.notes.waiters.retain_mut(|waiter| {
            if let Some(reports) = waiter.reports.take_if(|_| waiter.id == id) {
                for report in if saved { reports } else { vec![Report::Error(failure.clone())] } {
                    waiter.sink.send(report);
                }
                waiter.counts = waiter.counts.filter(|_| saved).map(|it| (it.0, cx.now + RECEIPTS));
            }
            waiter.reports.is_some() || waiter.counts.is_some()
        });
        self.next_review = Some(cx.now);
    }

    pub(super) fn handle_count(&mut self, cx: &Context, branch_id: BranchId, id: NoteId) {
        let body = cx.peer.board().get(id).map(|held| &held.note.body);
        if let Some(Body::Text(_) | Body::Alert(_) | Body::RollCall) = body {
            self.audience.announce(self.delivered(cx, branch_id, id));
            self.release_texts(cx);
        }
    }

    /// Tells each `text` its count, once that can rise no more or has been waited for long enough.
    pub(super) fn release_texts(&mut self, cx: &Context) -> Option<Time> {
        let mut waiters = std::mem::take(&mut self.notes.waiters);
        waiters.retain_mut(|waiter| {
            let (None, Some((branch_id, until))) = (&waiter.reports, waiter.counts) else {
                return true;
            };
            let is_done = cx.now >= until
                || cx.peer.board().get(waiter.id).is_none_or(|it| it.waiting().next().is_none());
            if is_done {
                waiter.sink.send(self.delivered(cx, branch_id, waiter.id));
            }
            !is_done
        });
        self.notes.waiters = waiters;
        let saved = self.notes.waiters.iter().filter(|waiter| waiter.reports.is_none());
        saved.filter_map(|waiter| Some(waiter.counts?.1)).min()
    }

    pub(super) fn delivered(&self, cx: &Context, branch_id: BranchId, id: NoteId) -> Report {
        let name = &|device: &_, said: Option<&_>| self.somebody(branch_id.call_id(), device, said);
        let count =
            cx.peer.board().get(id).map(|held| self.count(cx, held, name)).unwrap_or_default();
        Report::Delivered { count, id: id.to_string(), call: branch_id.to_string() }
    }

    fn refusal(&self, cx: &Context) -> String {
        if cx.peer.board().is_hung() {
            "the disk does not answer".into()
        } else {
            self.notes.refusal.clone()
        }
    }
}

impl Drop for NoteWaiter {
    /// A command that is let go in silence takes that for success.
    fn drop(&mut self) {
        if self.reports.is_some() {
            let problem = "the peer has stopped before its disk took that";
            self.sink.send(Report::Error(Reason::BadHome.because(problem)));
        }
    }
}
