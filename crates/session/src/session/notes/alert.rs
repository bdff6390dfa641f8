//! This device's own alert. It belongs to the device: it can be raised in any state, and goes to more
//! calls until it is where a person can get it.

use std::sync::Arc;
use std::time::Duration;

use muster_node::{Body, BranchId, CallId, Context, DeviceId, Held, Note, NoteError};

use crate::failure::Failure;
pub(super) use crate::ports::NOWHERE;
use crate::session::Session;

/// How long an unacknowledged alert may be out of every person's reach before it goes to all calls.
const STRANDED: Duration = Duration::from_secs(5);

impl Session {
    /// Raises it in `first`, and in every other call too unless a person can get it there. With no `text`
    /// it keeps the words of the one that stands.
    pub(in crate::session) fn raise_alert(
        &mut self,
        cx: &mut Context,
        first: impl Into<Option<BranchId>>,
        (is_pressed, text): (bool, Option<&str>),
    ) -> Result<Vec<(BranchId, Arc<Note>)>, NoteError> {
        self.notes.is_alert_current = true;
        let (now, alert) = (cx.now, Body::alert(self.standby.positions.own(cx.now), is_pressed));
        let first = first.into();
        let earlier = Vec::from_iter(self.own_alerts(cx).iter().map(|it| it.note.clone()));
        // The words of one that was left behind in another call are of another emergency.
        let is_current =
            |it: &&Held| it.got().is_empty() || self.shown_call(it.note.call_id).is_some();
        let current = self.own_alerts(cx).into_iter().rfind(is_current);
        let alert = alert.saying(text.or_else(|| current?.note.body.text()));
        let raise = |branch_id| {
            Some((
                branch_id,
                cx.peer.write_note(now, branch_id, (alert.clone(), self.stamp()), None).ok()?,
            ))
        };
        let Some((branch_id, note)) =
            first.into_iter().chain(self.calls_to_alert()).find_map(raise)
        else {
            cx.peer.board_mut().set_title(NOWHERE, String::new());
            let kept = cx
                .peer
                .write_outside(NOWHERE, self.stamp(), |board, by| board.write(now, by, alert));
            return Ok(vec![(NOWHERE, kept?)]);
        };
        let is_in_reach = first == Some(branch_id)
            && cx.peer.board().get(note.id()).is_some_and(|it| self.in_reach(it).next().is_some());
        // Whoever has acknowledged the one that it replaces must do so afresh, in whichever call.
        let replaced = earlier.iter().filter(|it| note.ends.contains(&it.id()));
        let copies = earlier.iter().filter(|it| replaced.clone().any(|old| old.is_twin(it)));
        let is_due = |call_id| {
            call_id != note.call_id
                && (!is_in_reach || copies.clone().any(|it| it.call_id == call_id))
        };
        Ok([vec![(branch_id, note.clone())], self.copy_alert(cx, &note, is_due)].concat())
    }

    /// An urgent press that is refused is still a call for help.
    pub(in crate::session) fn alert_instead(
        &mut self,
        cx: &mut Context,
        branch_id: Option<BranchId>,
        mut refusal: Failure,
    ) -> Failure {
        if let Some((branch_id, alert)) =
            self.raise_alert(cx, branch_id, (true, None)).iter().flatten().next()
        {
            self.log_own_press(cx, *branch_id, alert);
            refusal.message +=
                ". Nobody hears it, but its alert is raised, and goes out as soon as it can";
        }
        refusal
    }

    /// Takes the latest alert to every call, if it is stranded.
    pub(super) fn review_alert(&mut self, cx: &mut Context) {
        self.unite_alerts(cx);
        for alert in cx.peer.board().displaced() {
            self.copy_alert(cx, &alert, |call_id| call_id == alert.call_id);
        }
        let mut own = self.own_alerts(cx);
        let latest = own.last().map(|it| it.note.clone());
        own.retain(|it| latest.as_ref().is_some_and(|latest| it.note.is_twin(latest)));
        let has_call = own.iter().any(|it| self.shown_call(it.note.call_id).is_some());
        self.notes.is_alert_current |= has_call;
        // It was delivered, and its person has since hung up and stopped Muster.
        let is_bygone = !self.notes.is_alert_current && own.iter().any(|it| !it.got().is_empty());
        // Somebody can be in touch and yet take no note, as when hanging up.
        let has_arrived = |held: &Held| self.in_reach(held).any(|it| held.got().contains(it));
        let is_settled =
            is_bygone || own.iter().any(|it| !it.answers().is_empty() || has_arrived(it));
        let Some(latest) = latest.filter(|_| !is_settled) else {
            self.notes.stranded_since = None;
            return;
        };
        if !has_call || cx.now - *self.notes.stranded_since.get_or_insert(cx.now) >= STRANDED {
            let reached = Vec::from_iter(own.iter().map(|it| it.note.call_id));
            self.copy_alert(cx, &latest, |call_id| !reached.contains(&call_id));
        }
    }

    /// An old disk can leave two of ours standing in one call, and nothing to tell which is the later. So
    /// one that names both takes their place, and all acknowledge it afresh. Dates only choose what it shows.
    fn unite_alerts(&self, cx: &mut Context) {
        let own = Vec::from_iter(self.own_alerts(cx).iter().map(|it| it.note.clone()));
        for alert in &own {
            let mut others =
                own.iter().filter(|it| it.call_id == alert.call_id && it.id() != alert.id());
            if others.clone().next().is_some() && !others.any(|it| it.follows(alert)) {
                self.copy_alert(cx, alert, |call_id| call_id == alert.call_id);
                return;
            }
        }
    }

    /// Ends this device's alert or roll call there, even if the call has ended.
    pub(super) fn withdraw_in(
        &self,
        cx: &mut Context,
        branch_id: BranchId,
        like: &Body,
    ) -> Result<Arc<Note>, NoteError> {
        let now = cx.now;
        match cx.peer.withdraw_note(now, branch_id, (like.clone(), self.stamp())) {
            Err(NoteError::NoSuchCall) => {
                cx.peer.write_outside(branch_id, self.stamp(), |board, by| {
                    board.withdraw(now, by, like)
                })
            }
            result => result,
        }
    }

    fn own_alerts<'a>(&self, cx: &'a Context) -> Vec<&'a Held> {
        let board = cx.peer.board();
        let own = board
            .all_standing()
            .filter(|it| it.is_standing_alert() && it.note.author == self.device);
        own.filter(|it| board.title(it.note.call_id).is_some()).collect()
    }

    fn calls_to_alert(&self) -> impl Iterator<Item = BranchId> {
        self.calls.iter().filter(|(_, call)| call.is_shown()).map(|(id, _)| *id)
    }

    /// Raises it in every call where it `is_due`, but those that have just ended.
    fn copy_alert(
        &self,
        cx: &mut Context,
        alert: &Note,
        is_due: impl Fn(CallId) -> bool,
    ) -> Vec<(BranchId, Arc<Note>)> {
        let others = self.calls_to_alert().filter(|id| is_due(id.call_id()));
        let is_shared = self.standby.positions.is_on();
        others
            .filter_map(|branch_id| {
                Some((branch_id, cx.peer.copy_alert(cx.now, branch_id, alert, is_shared).ok()?))
            })
            .collect()
    }

    /// The people in touch to whom it goes. A rung call does not count, since it ends by itself.
    fn in_reach<'a>(&'a self, alert: &'a Held) -> impl Iterator<Item = &'a DeviceId> {
        let call_id = alert.note.call_id;
        let branch_id = self.shown_call(call_id).filter(|id| !self.calls[id].rung);
        branch_id.and(self.notes.people.get(&call_id)).into_iter().flat_map(|people| {
            people.persons().filter(|it| people.is_present(it) && alert.is_meant_for(it))
        })
    }
}
