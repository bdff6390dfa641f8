//! The few notes that pass a test, out of thousands that are only history.

use std::collections::BTreeSet;

use crate::board::Bookmark;
use crate::{Board, Held};

/// A note that has failed the test is not tested again until it changes.
#[derive(Default)]
pub(super) struct Shortlist {
    places: BTreeSet<u64>,
    /// `None` until the first review.
    bookmark: Option<Bookmark>,
}

impl Shortlist {
    /// The test has become easier for the notes at these `places`.
    pub fn reopen(&mut self, places: impl IntoIterator<Item = u64>) {
        self.places.extend(places);
    }

    /// The places of the notes that pass the `test`.
    pub fn review(&mut self, board: &Board, test: impl Fn(&Held) -> bool) -> &BTreeSet<u64> {
        let all = || board.placed().filter(|(_, held)| test(held)).map(|(place, _)| place);
        match self.bookmark.and_then(|it| board.changes().since(it)) {
            Some(changed) => {
                self.places.extend(changed.filter_map(|id| board.place_of(id)));
                self.places.retain(|place| board.at(*place).is_some_and(&test));
            }
            None => self.places = all().collect(),
        }
        debug_assert!(all().eq(self.places.iter().copied()), "a note has changed unnoticed");
        self.bookmark = Some(board.changes().bookmark());
        &self.places
    }
}
