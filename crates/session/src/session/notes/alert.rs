//! This device's own alert. It belongs to the device: it can be raised in any state, and goes to more
//! calls until it is where a person can get it.

use std::sync::Arc;
use std::time::Duration;

use muster_node::{Body, CallId, Context, Held, Note, NoteError};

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
        let first = first.into();
        let mut raised = self.raise_in(cx, Vec::from_iter(first), is_pressed);
        if !raised
            .iter()
            .filter_map(|(_, it)| cx.peer.board().get(it.id()))
            .any(|it| self.is_in_reach(it))
        {
            let others = self.calls_to_alert().filter(|id| Some(*id) != first).collect();
            raised.extend(self.raise_in(cx, others, false));
        }
        if raised.is_empty() {
            cx.peer.board_mut().set_title(NOWHERE, String::new());
            let (now, alert) = (cx.now, self.alert(cx, false));
            let kept =
                cx.peer.write_outside(NOWHERE, stamp(), |board, by| board.write(now, by, alert));
            raised.push((NOWHERE, kept?));
        }
        Ok(raised)
    }

    /// Takes an alert that is stranded to every call.
    pub(super) fn review_alert(&mut self, cx: &mut Context) {
        let own = self.own_alerts(cx);
        if own.is_empty() || own.iter().any(|it| !it.answers().is_empty() || self.is_in_reach(it)) {
            self.notes.stranded_since = None;
            return;
        }
        let has_call = own.iter().any(|it| self.shown_call(it.note.origin).is_some());
        if has_call && cx.now - *self.notes.stranded_since.get_or_insert(cx.now) < STRANDED {
            return;
        }
        // The person may since have cancelled it in one call, by name.
        let since = cx
            .peer
            .board()
            .all()
            .rev()
            .take_while(|it| own.iter().all(|own| own.note.id() != it.note.id()));
        let is_alert =
            |id: &_| cx.peer.board().get(*id).is_some_and(|it| it.note.body != Body::RollCall);
        let cancels =
            since.filter(|it| it.note.author == self.device && it.note.ends.iter().any(is_alert));
        let settled = Vec::from_iter(cancels.chain(own.iter().copied()).map(|it| it.note.origin));
        let lacking = self.calls_to_alert().filter(|id| !settled.contains(&id.origin())).collect();
        self.raise_in(cx, lacking, false);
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

    /// A call that has just ended is left out.
    fn raise_in(
        &self,
        cx: &mut Context,
        calls: Vec<CallId>,
        is_pressed: bool,
    ) -> Vec<(CallId, Arc<Note>)> {
        let alert = self.alert(cx, is_pressed);
        let raise = |call| {
            Some((call, cx.peer.write_note(cx.now, call, (alert.clone(), stamp()), None).ok()?))
        };
        calls.into_iter().filter_map(raise).collect()
    }

    fn alert(&self, cx: &Context, is_pressed: bool) -> Body {
        Body::alert(self.standby.positions.own(cx.now), is_pressed)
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
