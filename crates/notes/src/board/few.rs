//! The few notes of some kind, so that nobody need go through all the others to find them.

use std::collections::BTreeSet;

use super::{Board, Held};
use crate::NoteId;

/// The ids of all that are of its kind, and of some that have ceased to be.
pub(super) struct Few {
    ids: BTreeSet<NoteId>,
    is_of_kind: fn(&Board, &Held) -> bool,
}

impl Few {
    pub fn of_kind(is_of_kind: fn(&Board, &Held) -> bool) -> Self {
        Self { ids: BTreeSet::new(), is_of_kind }
    }

    /// This note may have come to be of the kind.
    pub fn add(&mut self, id: NoteId) {
        self.ids.insert(id);
    }
}

impl Board {
    /// The ids of the notes of one kind, oldest first. It forgets those that have ceased to be.
    pub(super) fn sift(&mut self, kind: fn(&mut Self) -> &mut Few) -> Vec<NoteId> {
        let (mut ids, is_of_kind) = (std::mem::take(&mut kind(self).ids), kind(self).is_of_kind);
        ids.retain(|id| self.get(*id).is_some_and(|it| is_of_kind(self, it)));
        let found = Vec::from_iter(self.in_order(&ids).map(|it| it.note.id()));
        let all = || self.all().filter(|it| is_of_kind(self, it)).map(|it| it.note.id());
        debug_assert!(all().eq(found.iter().copied()), "a note has changed its kind unnoticed");
        kind(self).ids = ids;
        found
    }

    /// Those of these notes that we hold, oldest first.
    pub(super) fn in_order(&self, ids: &BTreeSet<NoteId>) -> impl Iterator<Item = &Held> + use<'_> {
        let places = BTreeSet::from_iter(ids.iter().filter_map(|id| self.place_of(*id)));
        places.into_iter().filter_map(|place| self.at(place))
    }
}

#[cfg(test)]
mod tests {
    use muster_base::Time;

    use super::super::room::tests::{board_of, note};
    use crate::Body;

    #[test]
    fn a_save_looks_only_at_the_notes_that_have_come_since_the_last() {
        let (mut board, now) = (board_of(2), Time::default());
        for n in 0..900 {
            board.add(now, note(n, Body::Text("road".into()), &[2]), false);
            assert!(board.unsaved.ids.len() <= 2 && board.own_ends.ids.is_empty());
            board.poll_page(now).unwrap();
            board.handle_saved(now, true);
        }
        assert!(board.all().all(|it| it.is_saved()));
    }
}
