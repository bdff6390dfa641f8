//! How a call's notes stand, for the screens and for `status`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_node::{Body, BranchId, CallId, Context, DeviceId, Held, Name, NoteId};

use super::{People, time_of};
use crate::report::{CallNotes, Count, MissedTalk, NotesState, Somebody, StandingState, TextState};
use crate::session::Session;
use crate::wording::MAX_NAMES;

/// How many of a call's latest texts are shown. The log has the rest.
const MAX_TEXTS: usize = 50;
/// For how long after somebody has dropped out the screens say unasked that they lack a text.
const LATELY: Duration = Duration::from_secs(15 * 60);

/// Names a device, given what it has said that it is called.
pub(in crate::session) type Namer<'a> = &'a dyn Fn(&DeviceId, Option<&Name>) -> Somebody;

impl Session {
    pub(in crate::session) fn notes_state(&self, cx: &Context, branch_id: BranchId) -> NotesState {
        let call_id = branch_id.call_id();
        let named = RefCell::new(BTreeMap::new());
        let name = &|device: &DeviceId, said: Option<&Name>| -> Somebody {
            let new = || self.somebody(call_id, device, said);
            named.borrow_mut().entry((*device, said.is_some())).or_insert_with(new).clone()
        };
        let mut state = NotesState {
            transmissions: self.transmissions.latest(branch_id, self.device, name),
            replaying: self.transmissions.replaying(call_id),
            positions: self.standby.positions.reports(call_id, name),
            ..NotesState::default()
        };
        // Its own alert stays, so that it can be cancelled.
        let is_shut = self.is_shut(cx);
        let is_open =
            |it: &&Held| !is_shut || it.is_standing_alert() && it.note.author == self.device;
        if is_shut {
            state = NotesState::default();
        }
        let mut texts = Vec::new();
        for held in cx.peer.board().notes(call_id).rev().filter(is_open) {
            let (note, is_mine) = (&held.note, held.note.author == self.device);
            let is_shown = held.stands() && !(held.is_cleared() && self.has_gone(note));
            match note.body {
                Body::Alert(_) if is_shown => state.alerts.push(self.standing(cx, held, name)),
                Body::RollCall if is_shown => state.roll_calls.push(self.standing(cx, held, name)),
                Body::Text(ref text) => texts.push((held, text)),
                Body::Missed { times, seconds } if !is_mine && !held.is_cleared() => {
                    let (who, id) = (name(&note.author, Some(&note.name)), note.id().to_string());
                    state.missed_talk.push(MissedTalk {
                        who,
                        times,
                        seconds,
                        id,
                        time: time_of(note),
                    });
                }
                _ => {}
            }
        }
        // One that has come late is among the last, wherever it has been put.
        let mut texts = Vec::from_iter(texts.into_iter().rev().enumerate());
        texts.sort_by_key(|(_, (held, _))| held.came_at());
        state.earlier_texts = texts.drain(..texts.len().saturating_sub(MAX_TEXTS)).count();
        texts.sort_by_key(|(place, _)| *place);
        state.texts.extend(texts.into_iter().map(|(_, it)| self.text_state(cx, it.0, it.1, name)));
        state
    }

    /// The calls that the person is no longer in, and of which the device has notes.
    pub(super) fn ended_calls(&self, cx: &Context) -> Vec<BranchId> {
        titled(cx)
            .map(|(branch_id, _)| *branch_id)
            .filter(|branch_id| self.shown_call(branch_id.call_id()).is_none())
            .collect()
    }

    /// What still waits for the person in every call but these, whatever has become of the call.
    pub(in crate::session) fn notes_besides(
        &self,
        cx: &Context,
        listed: &[BranchId],
    ) -> Vec<CallNotes> {
        let has_own_alert = |branch_id: &BranchId| {
            cx.peer
                .board()
                .notes(branch_id.call_id())
                .any(|it| it.is_standing_alert() && it.note.author == self.device)
        };
        let is_carried_on =
            self.calls.iter().any(|(id, call)| call.is_shown() && has_own_alert(id));
        let others = titled(cx)
            .filter(|(branch_id, _)| listed.iter().all(|it| it.call_id() != branch_id.call_id()));
        let notes = |(last, title): &(BranchId, String)| {
            let shown = self.shown_call(last.call_id());
            let (branch_id, has_ended) = (shown.unwrap_or(*last), shown.is_none());
            let unsent_cancel = self.stranded_cancel(cx, last.call_id()).map(|it| it.to_string());
            let waits = |it: &Held| match (it.note.author == self.device, &it.note.body) {
                (false, Body::Text(_)) => !it.is_answered(),
                (true, Body::Text(_)) => it.got().is_empty() && !it.is_cleared(),
                _ => it.stands() && !it.is_cleared(),
            };
            cx.peer
                .board()
                .notes(branch_id.call_id())
                .find(|it| unsent_cancel.is_some() || waits(it))?;
            let NotesState { mut alerts, mut roll_calls, mut texts, .. } =
                self.notes_state(cx, branch_id);
            alerts.retain(|it| !(it.mine && has_ended && is_carried_on));
            roll_calls.retain(|_| !has_ended);
            texts.retain(|it| !it.read || it.is_pressing);
            let is_empty = alerts.is_empty()
                && roll_calls.is_empty()
                && texts.is_empty()
                && unsent_cancel.is_none();
            let notes =
                NotesState { alerts, roll_calls, texts, unsent_cancel, ..NotesState::default() };
            (!is_empty).then(|| CallNotes {
                call: branch_id.to_string(),
                call_name: title.clone(),
                notes,
            })
        };
        others.filter_map(notes).collect()
    }

    /// The cancel of our alert in a call that the person has left, if nobody has it, and they have not put it away.
    pub(super) fn stranded_cancel(&self, cx: &Context, call_id: CallId) -> Option<NoteId> {
        self.shown_call(call_id).is_none().then_some(())?;
        let unsent = cx.peer.board().unsent().filter(|it| it.note.call_id == call_id);
        let last = unsent.filter(|it| it.note.body == Body::End).last();
        last.filter(|it| !it.is_cleared()).map(|it| it.note.id())
    }

    /// No count is whole without those who had dropped out, or those from whom an alert is withheld.
    pub(super) fn count(&self, cx: &Context, held: &Held, name: Namer) -> Count {
        let call_id = held.note.call_id;
        let is_withheld =
            held.stands() && self.shown_call(call_id).is_some_and(|it| !cx.peer.has_consent(it));
        let withheld = Vec::from_iter(self.away(held).filter(|_| is_withheld));
        let dropped = held.absent().filter(|(device, _)| !withheld.contains(device));
        let dropped =
            Vec::from_iter(dropped.map(|(device, line)| name(device, Some(&line.name)).subject));
        let (got, of) = held.count();
        Count {
            got,
            of: of + dropped.len() + withheld.len(),
            dropped,
            withheld: withheld.into_iter().map(|it| name(it, None).subject).collect(),
            not_yet: held.waiting().take(MAX_NAMES).map(|it| name(it, None).subject).collect(),
            lacks_carrier: self.shown_call(call_id).is_some_and(|it| self.lacks_carrier(cx, it)),
        }
    }

    /// The members to whom this device's note is not on its way.
    fn away<'a>(&'a self, held: &'a Held) -> impl Iterator<Item = &'a DeviceId> {
        let view = self.notes.people.get(&held.note.call_id).and_then(People::view);
        let seated = view.into_iter().flat_map(|view| &view.seats).map(|seat| &seat.device);
        seated.filter(|it| {
            held.note.author == self.device && **it != self.device && !held.is_meant_for(it)
        })
    }

    fn standing(&self, cx: &Context, held: &Held, name: Namer) -> StandingState {
        let (note, mine) = (&held.note, held.note.author == self.device);
        let position = match note.body {
            Body::Alert(_) => self.standby.positions.of_alert(cx, note, self.stamp()),
            _ => None,
        };
        StandingState {
            id: note.id().to_string(),
            who: name(&note.author, Some(&note.name)),
            time: time_of(note),
            mine,
            position,
            text: note.body.text().map(Into::into),
            saved: held.is_saved(),
            answered: held.is_answered(),
            sender_gone: self.has_gone(note),
            reader_gone: !mine && self.shown_call(note.call_id).is_none(),
            count: mine.then(|| self.count(cx, held, name)),
            answered_by: held.answers().iter().map(|(by, said)| name(by, Some(said))).collect(),
            unanswered: if mine { self.unanswered(cx, held, name) } else { Vec::new() },
        }
    }

    fn text_state(&self, cx: &Context, held: &Held, text: &str, name: Namer) -> TextState {
        let (note, mine) = (&held.note, held.note.author == self.device);
        let people = self.notes.people.get(&note.call_id);
        let is_near = |device: &DeviceId| {
            people.is_some_and(|it| {
                it.is_in_touch(device) || it.lost_at(device).is_some_and(|at| cx.now - at < LATELY)
            })
        };
        let is_lacked = match self.shown_call(note.call_id) {
            Some(_) => held.absent().any(|(device, _)| is_near(device)),
            None => held.got().is_empty() && !held.owed().is_empty(),
        };
        TextState {
            id: note.id().to_string(),
            text: text.to_owned(),
            who: name(&note.author, Some(&note.name)),
            time: time_of(note),
            mine,
            read: mine || held.is_answered(),
            count: mine.then(|| self.count(cx, held, name)),
            waiting: held.waiting().filter(|_| mine).map(|it| name(it, None).subject).collect(),
            away: self.away(held).map(|it| name(it, None).subject).collect(),
            is_pressing: mine && is_lacked && !held.is_cleared(),
        }
    }
}

/// The last id and title of each call that has notes.
fn titled<'a>(cx: &'a Context) -> impl Iterator<Item = &'a (BranchId, String)> {
    let board = cx.peer.board();
    BTreeSet::from_iter(board.all().map(|it| it.note.call_id))
        .into_iter()
        .filter_map(|it| board.title(it))
}
