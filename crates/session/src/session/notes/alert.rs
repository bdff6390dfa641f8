//! This device's own alert. It belongs to the device: it can be raised in any state, and goes to more
//! calls until it is where a person can get it.

use std::sync::Arc;
use std::time::Duration;

use muster_node::{Body, CallId, Context, Held, Note, NoteError, Origin};

use super::stamp;
use crate::session::Session;

/// Stands for the call of an alert that was raised in none.
pub(super) const NOWHERE: CallId = CallId([0; 16]);
/// How long an unacknowledged alert may be out of every person's reach before it goes to all calls.
const STRANDED: Duration = Duration::from_secs(5);

impl Session {
    /// Raises it in `first`, and in every other call too unless a person can get it there.
    pub(in crate::session) fn raise_alert(
        &mut self,
        cx: &mut Context,
        first: impl Into<Option<CallId>>,
        is_pressed: bool,
    ) -> Result<Vec<(CallId, Arc<Note>)>, NoteError> {
        self.notes.has_raised = true;
        let (now, alert) = (cx.now, Body::alert(self.standby.positions.own(cx.now), is_pressed));
        let first = first.into();
        let raise = |call| {
            Some((call, cx.peer.write_note(now, call, (alert.clone(), stamp()), None).ok()?))
        };
        let Some((call, note)) = first.into_iter().chain(self.calls_to_alert()).find_map(raise)
        else {
            cx.peer.board_mut().set_title(NOWHERE, String::new());
            let kept =
                cx.peer.write_outside(NOWHERE, stamp(), |board, by| board.write(now, by, alert));
            return Ok(vec![(NOWHERE, kept?)]);
        };
        let mut raised = vec![(call, note.clone())];
        if first != Some(call)
            || !cx.peer.board().get(note.id()).is_some_and(|it| self.is_in_reach(it))
        {
            raised.extend(self.copy_alert(cx, &note, &[call.origin()]));
        }
        Ok(raised)
    }

    /// Takes the latest alert to every call, if it is stranded.
    pub(super) fn review_alert(&mut self, cx: &mut Context) {
        let mut own = self.own_alerts(cx);
        let latest = own.last().map(|it| it.note.clone());
        own.retain(|it| latest.as_ref().is_some_and(|latest| it.note.is_twin(latest)));
        let has_call = own.iter().any(|it| self.shown_call(it.note.origin).is_some());
        // It was delivered, and its person has since hung up and stopped Muster.
        let is_bygone =
            !has_call && !self.notes.has_raised && own.iter().any(|it| !it.got().is_empty());
        let is_settled =
            is_bygone || own.iter().any(|it| !it.answers().is_empty() || self.is_in_reach(it));
        let Some(latest) = latest.filter(|_| !is_settled) else {
            self.notes.stranded_since = None;
            return;
        };
        if !has_call || cx.now - *self.notes.stranded_since.get_or_insert(cx.now) >= STRANDED {
            let reached = Vec::from_iter(own.iter().map(|it| it.note.origin));
            self.copy_alert(cx, &latest, &reached);
        }
    }

    /// Ends this device's alert or roll call there, even if the call has ended.
    pub(super) fn withdraw_in(
        cx: &mut Context,
        call: CallId,
        like: &Body,
    ) -> Result<Arc<Note>, NoteError> {
        let now = cx.now;
        match cx.peer.withdraw_note(now, call, (like.clone(), stamp())) {
            Err(NoteError::NoSuchCall) => {
                cx.peer.write_outside(call, stamp(), |board, by| board.withdraw(now, by, like))
            }
            result => result,
        }
    }

    fn own_alerts<'a>(&self, cx: &'a Context) -> Vec<&'a Held> {
        let board = cx.peer.board();
        let own = board.all().filter(|it| it.is_standing_alert() && it.note.author == self.device);
        own.filter(|it| board.title(it.note.origin).is_some()).collect()
    }

    fn calls_to_alert(&self) -> impl Iterator<Item = CallId> {
        self.calls.iter().filter(|(_, call)| call.is_shown()).map(|(id, _)| *id)
    }

    /// Raises it in every call but those that it has `reached`, or that have just ended.
    fn copy_alert(
        &self,
        cx: &mut Context,
        alert: &Note,
        reached: &[Origin],
    ) -> Vec<(CallId, Arc<Note>)> {
        let others = self.calls_to_alert().filter(|id| !reached.contains(&id.origin()));
        others
            .filter_map(|call| Some((call, cx.peer.copy_alert(cx.now, call, alert).ok()?)))
            .collect()
    }

    /// Whether it goes to a person who is in touch. A rung call does not count, since it ends by itself.
    fn is_in_reach(&self, alert: &Held) -> bool {
        let origin = alert.note.origin;
        self.shown_call(origin).is_some_and(|id| !self.calls[&id].rung)
            && self.notes.people.get(&origin).is_some_and(|people| {
                let mut persons = people.persons();
                persons.any(|it| people.is_present(it) && alert.is_meant_for(it))
            })
    }
}
