//! Which notes have lately changed, so that nobody need go through all of them to find out.

use std::collections::VecDeque;

use crate::NoteId;

/// Whoever is further behind looks at every note.
const MAX_RECENT: usize = 256;

#[derive(Default)]
pub(crate) struct Changes {
    count: u64,
    /// The notes of the last so many, oldest first.
    recent: VecDeque<NoteId>,
}

/// How far somebody has read the [`Changes`].
#[derive(Clone, Copy)]
pub(crate) struct Bookmark(u64);

impl Changes {
    /// This note is new, or may have changed.
    pub(super) fn add(&mut self, id: NoteId) {
        self.count += 1;
        self.recent.drain(..(self.recent.len() + 1).saturating_sub(MAX_RECENT));
        self.recent.push_back(id);
    }

    /// Any note may have.
    pub(super) fn add_all(&mut self) {
        self.count += 1;
        self.recent.clear();
    }

    pub fn bookmark(&self) -> Bookmark {
        Bookmark(self.count)
    }

    /// The notes that may have changed since `bookmark`. `None` if any may have.
    pub fn since(&self, bookmark: Bookmark) -> Option<impl Iterator<Item = NoteId>> {
        let first = self.recent.len().checked_sub((self.count - bookmark.0) as usize)?;
        Some(self.recent.range(first..).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_is_told_of_each_change_or_to_look_at_all() {
        let (mut changes, id) = (Changes::default(), |n: usize| NoteId((n as u64).to_le_bytes()));
        let read = |changes: &Changes, at| changes.since(at).map(Vec::from_iter);
        let start = changes.bookmark();
        (0..MAX_RECENT).for_each(|n| changes.add(id(n)));
        assert_eq!(read(&changes, start), Some(Vec::from_iter((0..MAX_RECENT).map(id))));
        let later = changes.bookmark();
        changes.add(id(7));
        assert_eq!((read(&changes, start), read(&changes, later)), (None, Some(vec![id(7)])));
        changes.add_all();
        assert_eq!(read(&changes, later), None);
        assert_eq!(read(&changes, changes.bookmark()), Some(Vec::new()));
    }
}
