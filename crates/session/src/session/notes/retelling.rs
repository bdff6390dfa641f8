//! Alerts that a crash has overtaken. An alert is announced before any disk has it, so no device can
//! announce it exactly once. It does so at least once, and marks each time that may not be the first.

use muster_node::{Body, Context, Held, Note};

use super::news::Change;
use crate::report::Report;
use crate::session::Session;

impl Session {
    /// Whether an earlier life may have announced this change of an alert, and died before it was saved.
    pub(super) fn may_have_told(&self, cx: &Context, alert: &Note, change: Change) -> bool {
        let (Some(since), board) = (self.notes.resumed_at, cx.peer.board()) else { return false };
        let is_older = |it: &Held| it.age(cx.now).is_none_or(|age| age > cx.now - since);
        let mut ends = board
            .all()
            .filter(|it| it.note.body == Body::End && it.note.ends.contains(&alert.id()));
        board.get(alert.id()).is_some_and(is_older)
            && match change {
                Change::Came => true,
                Change::Answered(..) => false,
                Change::Over => ends.next().is_none_or(is_older),
            }
    }

    /// Tells how each alert stands that an earlier life had saved, and not logged. The log is synced
    /// well after the event, so that life may have died before either.
    pub(super) fn retell_alerts(&mut self, cx: &Context) {
        let board = cx.peer.board();
        for id in self.log.as_mut().map(|log| log.poll_unlogged_alerts()).unwrap_or_default() {
            let Some(held) = board.all().find(|it| it.note.id().to_string() == id) else {
                continue;
            };
            let (note, call_id) = (&held.note, held.note.call_id);
            let change = match board.ending(note.id()) {
                _ if held.stands() => Change::Came,
                Some(ending) if ending.last == note.id() => Change::Over,
                _ => continue,
            };
            if let Some(branch_id) = self.call_of(call_id).or(board.title(call_id).map(|it| it.0))
                && let Some(Report::Alert(mut alert)) = self.report_of(branch_id, note, change)
            {
                alert.again = true;
                self.audience.announce(Report::Alert(alert));
            }
        }
    }
}
