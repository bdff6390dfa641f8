//! The one way to save and then answer. A command gets its reply, a count is shown and the session ends
//! only once the disk has answered for what they rest on.

use std::io;
use std::time::Duration;

use muster_node::{Awaited, BranchId, Context, NoteId, OrderId, Time};

use super::{Farewell, Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::report::Report;

/// How often it looks whether a call's record is written. No event tells of that.
const LOOK: Duration = Duration::from_millis(10);
const REFUSED: &str = "its disk refuses the call's record";

/// A command that waits for the disk. None ends without an answer.
pub(super) struct Reply {
    what: Awaited,
    /// What it is told once the disk has that. `None` once it has had an answer.
    reports: Option<Vec<Report>>,
    then: Then,
    sink: Subscriber,
}

/// What a command waits for once the peer has saved its part.
#[derive(Clone, Copy)]
pub(super) enum Then {
    Nothing,
    /// The driver's lists of whom to keep out, and the records that it is to delete.
    Stored,
    /// Those, and the settings.
    Kept,
    /// The first receipts of this text.
    Receipts(BranchId, NoteId),
    /// The first answers to this order, until then.
    Answers(OrderId, Time),
}

/// What the person has been told of the disk.
#[derive(Default)]
pub(super) struct DiskWatch {
    /// Why it last refused the notes or the orders.
    refusal: String,
    /// Whether it refuses those, and whether it refuses what the driver keeps.
    is_refusing: bool,
    is_behind: bool,
}

impl Reply {
    pub fn new(what: Awaited, reports: Vec<Report>, sink: &Subscriber) -> Self {
        Self { what, reports: Some(reports), then: Then::Nothing, sink: sink.clone() }
    }

    /// One that waits only for what the driver has been given.
    pub fn once_kept(sink: &Subscriber) -> Self {
        Self::new(Awaited::Lists, Vec::new(), sink).then(Then::Kept)
    }

    pub fn then(mut self, then: Then) -> Self {
        self.then = then;
        self
    }

    /// Gives the way to the command, unless it has failed.
    fn answer(mut self, failure: Option<Failure>) -> Option<Subscriber> {
        let (reports, is_saved) = (self.reports.take().unwrap_or_default(), failure.is_none());
        for report in failure.map_or(reports, |it| vec![Report::Error(it)]) {
            self.sink.send(report);
        }
        is_saved.then(|| self.sink.clone())
    }
}

impl Drop for Reply {
    /// A command that is let go in silence takes that for success.
    fn drop(&mut self) {
        if self.reports.is_some() {
            let problem = "the peer has stopped before its disk took that";
            self.sink.send(Report::Error(Reason::BadHome.because(problem)));
        }
    }
}

impl Session {
    /// Answers the commands for which the disk has answered. Gives when that is next due.
    pub(super) fn review_replies(&mut self, cx: &mut Context) -> Option<Time> {
        self.review_disk(cx);
        for reply in std::mem::take(&mut self.audience.replies) {
            match cx.peer.has_saved(reply.what) {
                None => self.audience.replies.push(reply),
                Some(true) => self.go_on(cx, reply),
                Some(false) => {
                    let is_record = matches!(reply.what, Awaited::Decisions(_));
                    let cause = if is_record { REFUSED.into() } else { self.refusal(cx) };
                    reply.answer(Some(unsaved(cause)));
                }
            }
        }
        let mut replies = self.audience.replies.iter();
        replies.any(|it| matches!(it.what, Awaited::Decisions(_))).then(|| cx.now + LOOK)
    }

    fn go_on(&mut self, cx: &mut Context, reply: Reply) {
        let receipt = |reply: Reply| {
            move |result: &io::Result<()>| _ = reply.answer(result.as_ref().err().map(unsaved))
        };
        match reply.then {
            Then::Stored => cx.once_stored(receipt(reply)),
            Then::Kept => cx.once_kept(receipt(reply)),
            then => match (then, reply.answer(None)) {
                (Then::Receipts(branch_id, id), Some(sink)) => {
                    self.await_receipts(cx, branch_id, id, sink)
                }
                (Then::Answers(id, until), Some(sink)) => self.await_answers(id, until, sink),
                _ => {}
            },
        }
    }

    /// Ends the session, if the disk has answered for everything. Otherwise gives when to try again.
    pub(super) fn stop_once_saved(&mut self, cx: &mut Context) -> Option<Time> {
        if cx.peer.flush() || !self.audience.replies.is_empty() || self.has_unsaved_counts() {
            return Some(cx.now + LOOK);
        }
        let is_unwritable = cx.peer.status(cx.now).iter().any(|it| !it.writable);
        let failure = self.failure.take().or_else(|| is_unwritable.then(|| unsaved(REFUSED)));
        let last_glance = self.glance(cx);
        let (_audience, finished) = (std::mem::take(&mut self.audience), self.finished.clone());
        // A record that could not be deleted would bring its call back.
        cx.once_stored(move |result| {
            let failure = failure.or_else(|| result.as_ref().err().map(unsaved));
            _ = finished.send(Farewell { failure, last_glance, _audience });
        });
        cx.stop();
        None
    }

    /// Takes the result of a write of the notes or the orders, just before the peer does.
    pub(super) fn handle_written(&mut self, result: &io::Result<()>) {
        result.as_ref().err().inspect(|cause| self.disk.refusal = cause.to_string());
    }

    /// See [`muster_node::App::handle_kept`].
    pub(super) fn handle_behind(&mut self, result: &io::Result<()>) {
        self.disk.is_behind = result.is_err();
        if !self.disk.is_refusing {
            let cause = result.as_ref().err().map(ToString::to_string);
            self.tell_once_begun(Report::Unsaved { cause });
        }
    }

    /// Tells the person when the disk stops taking the notes or the orders, and when it takes them again.
    fn review_disk(&mut self, cx: &Context) {
        let is_refusing = !(cx.peer.board().is_writable() && cx.peer.orders().is_writable());
        if std::mem::replace(&mut self.disk.is_refusing, is_refusing) != is_refusing
            && !self.disk.is_behind
        {
            self.audience
                .announce(Report::Unsaved { cause: is_refusing.then(|| self.refusal(cx)) });
        }
    }

    fn refusal(&self, cx: &Context) -> String {
        match cx.peer.board().is_hung() {
            true => "the disk does not answer".into(),
            false => self.disk.refusal.clone(),
        }
    }
}

fn unsaved(cause: impl std::fmt::Display) -> Failure {
    Reason::BadHome.because(format!(
        "the running peer has done that, but cannot save it yet, and a restart would undo it: {cause}"
    ))
}
