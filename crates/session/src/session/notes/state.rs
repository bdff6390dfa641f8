//! How a call's notes stand, for the screens and for `status`.

use std::cell::RefCell;
use std::collections::BTreeMap;

use muster_node::{Body, CallId, Context, DeviceId, Held, Name};

use super::{People, time_of};
use crate::report::{
    Count, MissedTalk, NotesState, Somebody, StandingState, TextState, Unanswered,
};
use crate::session::Session;

/// How many of a call's latest texts are shown. The log has the rest.
const MAX_TEXTS: usize = 50;

/// Names a device, given what it has said that it is called.
pub(in crate::session) type Namer<'a> = &'a dyn Fn(&DeviceId, Option<&Name>) -> Somebody;

impl Session {
    pub(in crate::session) fn notes_state(&self, cx: &Context, call: CallId) -> NotesState {
        let origin = call.origin();
        let named = RefCell::new(BTreeMap::new());
        let name = &|device: &DeviceId, said: Option<&Name>| -> Somebody {
            let new = || self.somebody(origin, device, said);
            named.borrow_mut().entry(*device).or_insert_with(new).clone()
        };
        let mut state = NotesState {
            transmissions: self.transmissions.latest(call, self.device, name),
            replaying: self.transmissions.replaying(origin),
            positions: self.standby.positions.reports(origin, name),
            ..NotesState::default()
        };
        for held in cx.peer.board().notes(origin).rev() {
            let (note, is_mine) = (&held.note, held.note.author == self.device);
            let is_shown = held.stands() && !(held.is_cleared() && self.has_gone(note));
            match note.body {
                Body::Alert(_) if is_shown => state.alerts.push(self.standing(cx, held, name)),
                Body::RollCall if is_shown => state.roll_calls.push(self.standing(cx, held, name)),
                Body::Text(ref text) if state.texts.len() < MAX_TEXTS => {
                    state.texts.push(self.text_state(held, text, name))
                }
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
        state.texts.reverse();
        state
    }

    fn standing(&self, cx: &Context, held: &Held, name: Namer) -> StandingState {
        let (note, mine) = (&held.note, held.note.author == self.device);
        let people =
            self.notes.people.get(&note.origin).filter(|_| mine && note.body == Body::RollCall);
        let (got, of) = held.count();
        let position = match note.body {
            Body::Alert(first) => self.standby.positions.since(note).or(first.position),
            _ => None,
        };
        StandingState {
            id: note.id().to_string(),
            who: name(&note.author, Some(&note.name)),
            time: time_of(note),
            mine,
            position,
            answered: held.is_answered(),
            sender_gone: self.has_gone(note),
            count: mine.then_some(Count { got, of }),
            answered_by: held.answers().iter().map(|(by, said)| name(by, Some(said))).collect(),
            unanswered: people.map(|it| self.unanswered(cx, held, it)).unwrap_or_default(),
        }
    }

    /// Those out of touch come first. Whoever has hung up is not missing, and nor is a recorder.
    fn unanswered(&self, cx: &Context, held: &Held, people: &People) -> Vec<Unanswered> {
        let Some(view) = people.view() else { return Vec::new() };
        let seated = view.seats.iter().filter(|it| it.kind.is_person()).map(|it| it.device);
        let dropped = view.absent.iter().filter(|gone| gone.dropped).map(|gone| gone.device);
        let is_due =
            |it: &DeviceId| *it != self.device && held.answers().iter().all(|(by, _)| by != it);
        let line = |device| Unanswered {
            position: self.standby.positions.of(held.note.origin, &device),
            ..people.unanswered(cx.now, &device)
        };
        let mut lines = Vec::from_iter(seated.chain(dropped).filter(is_due).map(line));
        crate::names::sort(&mut lines, |line| &line.who.name);
        lines.sort_by_key(|line| line.in_touch);
        lines
    }

    fn text_state(&self, held: &Held, text: &str, name: Namer) -> TextState {
        let (note, mine) = (&held.note, held.note.author == self.device);
        let view = self.notes.people.get(&note.origin).and_then(People::view).filter(|_| mine);
        let seated = view.iter().flat_map(|view| &view.seats).map(|seat| &seat.device);
        let away = seated.filter(|it| **it != self.device && !held.is_meant_for(it));
        let (got, of) = held.count();
        TextState {
            id: note.id().to_string(),
            text: text.to_owned(),
            who: name(&note.author, Some(&note.name)),
            time: time_of(note),
            mine,
            read: mine || held.is_answered(),
            count: mine.then_some(Count { got, of }),
            waiting: held.owed().iter().filter(|_| mine).map(|it| name(it, None).subject).collect(),
            away: away.map(|it| name(it, None).subject).collect(),
        }
    }
}
