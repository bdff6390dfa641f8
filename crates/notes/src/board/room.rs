//! Which notes go when the board is full. A text that somebody in its call still lacks is none of them:
//! its author is refused another instead.

use std::collections::BTreeMap;

use muster_base::{CallId, DeviceId, Time};

use super::{Board, Held};
use crate::note::{Body, Devices, NoteId};

/// The most notes that are kept though nobody needs them.
pub(super) const MAX_HELD: usize = 1_000;
/// The most of our own texts that may wait for the members of one call.
const MAX_WAITING: usize = 1_000;
/// The most notes that are kept for others' sake.
const MAX_RESERVE: usize = 8_000;

#[derive(Clone, Copy, PartialEq)]
enum Need {
    /// It is only history.
    Spare,
    /// It stands, or the log or a reader lacks it, but we cannot refuse more like it: it is another's, or of a call
    /// that we are not in.
    Reserve,
    Kept,
}

impl Board {
    /// Keeps the notes that have come since this time, which the log may still lack.
    pub fn keep_since(&mut self, since: Option<Time>) {
        self.kept_since = since;
    }

    /// Whether as many of our texts as can be kept wait for any of these `readers`.
    pub(super) fn is_backlogged(&self, call_id: CallId, readers: &Devices) -> bool {
        let own = self.all().filter(|it| (it.note.call_id, it.note.author) == (call_id, self.me));
        own.filter(|it| it.awaited_by().any(|it| readers.contains(it))).count() >= MAX_WAITING
    }

    pub(super) fn make_room(&mut self) {
        if self.held.len() <= MAX_HELD {
            return;
        }
        let listed = BTreeMap::from_iter(self.companies.iter().map(|(of, it)| (*of, it.listed())));
        let needs = Vec::from_iter(self.all().map(|it| (self.need_of(it, &listed), it)));
        let with = |need| needs.iter().filter(move |it| it.0 == need).map(|it| it.1);
        let gone = [(Need::Spare, MAX_HELD), (Need::Reserve, MAX_RESERVE)].map(|(need, most)| {
            excess(with(need).collect(), most, |it| self.is_missed(it, &listed))
        });
        for id in gone.concat() {
            self.remove(id);
            self.saving.note_gone(id);
        }
    }

    /// Whether somebody may yet be given it. An alert, a roll call or another's cancel is of no use to
    /// those who have gone: if they come back, the call's lore tells them what is over.
    fn is_missed(&self, held: &Held, listed: &BTreeMap<CallId, Devices>) -> bool {
        let outlasts_a_seat =
            !(held.note.body.can_stand() || held.note.body == Body::End) || self.is_own_end(held);
        match listed.get(&held.note.call_id).filter(|_| !outlasts_a_seat) {
            Some(listed) => !held.owed().is_disjoint(listed),
            None => !held.owed().is_empty(),
        }
    }

    fn need_of(&self, held: &Held, listed: &BTreeMap<CallId, Devices>) -> Need {
        let listed = listed.get(&held.note.call_id);
        let is_awaited = held.awaited_by().any(|it| listed.is_none_or(|all| all.contains(it)));
        if held.stands() && !held.marks.cleared
            || self.is_unsent(held)
            || !held.is_told
            || is_awaited && listed.is_some() && held.note.author == self.me
        {
            Need::Kept
        } else if is_awaited
            || held.stands()
            || self.kept_since.is_some_and(|since| held.came_at >= since)
        {
            Need::Reserve
        } else {
            Need::Spare
        }
    }
}

impl Held {
    /// Of a text: the readers who have not even been shown it.
    fn awaited_by(&self) -> impl Iterator<Item = &DeviceId> {
        let owed = self.owed().iter().filter(|_| self.note.body.length() > 0);
        owed.filter(|it| !self.was_shown_by(it))
    }
}

/// Those of the `notes` that must go, if only the `most` may stay. The call that has most loses its
/// oldest. Of the older half, those go last that somebody still misses.
fn excess(notes: Vec<&Held>, most: usize, is_missed: impl Fn(&Held) -> bool) -> Vec<NoteId> {
    let mut calls = BTreeMap::<CallId, Vec<&Held>>::new();
    notes.iter().for_each(|held| calls.entry(held.note.call_id).or_default().push(held));
    let next = |_| {
        let notes = calls.values_mut().max_by_key(|it| it.len())?;
        let older = &notes[..notes.len().div_ceil(2)];
        let place = older.iter().position(|it| !is_missed(it)).unwrap_or(0);
        Some(notes.remove(place).note.id())
    };
    (most..notes.len()).filter_map(next).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::Arc;

    use muster_base::{BranchId, Identity};

    use super::*;
    use crate::note::{Content, Note};

    fn author() -> Identity {
        Identity::from_seed(&[1; 32])
    }

    pub fn board_of(device: u8) -> Board {
        Board::new(DeviceId([device; 32]))
    }

    /// The `n`th of one author.
    pub fn note(n: u32, body: Body, readers: &[u8]) -> Arc<Note> {
        let (call_id, name) = (BranchId([3; 16]).call_id(), "Ann".parse().unwrap());
        let readers = vec![(None, readers.iter().map(|it| DeviceId([*it; 32])).collect())];
        let (identity, salt, ends) = (author(), ([4; 8], n), Vec::new());
        let author = identity.device();
        let content = Content { call_id, author, name, stamp: 0, salt, readers, ends, body };
        Arc::new(Note::sign(&identity, content))
    }

    #[test]
    fn only_a_text_or_our_own_cancel_is_kept_longer_for_somebody_who_has_gone() {
        let (text, now) = (Body::Text("road".into()), Time::default());
        let notes = [(Body::End, 9), (Body::End, 5), (text.clone(), 9), (text, 2)];
        let notes =
            Vec::from_iter(notes.into_iter().zip(0..).map(|(it, n)| note(n, it.0, &[2, it.1])));
        let listed = [(notes[0].call_id, [2, 5].map(|it| DeviceId([it; 32])).into())].into();
        let first_to_go = |mut board: Board| {
            notes.iter().for_each(|it| board.add(now, it.clone(), false));
            board.credit(now, notes[3].id(), DeviceId([2; 32]));
            let all = Vec::from_iter(board.all().chain(board.all()).chain(board.all()));
            let gone = excess(all, 10, |it| board.is_missed(it, &listed));
            Vec::from_iter(gone.iter().filter_map(|id| board.place_of(*id)))
        };
        assert_eq!(first_to_go(board_of(2)), [0, 3]);
        assert_eq!(first_to_go(Board::new(author().device()))[0], 3);
    }
}
