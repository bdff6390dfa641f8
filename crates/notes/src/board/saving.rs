//! The board on disk: a list of changes, which is written afresh once most of it is outdated.
//!
//! A note, and what a person has done, are written at once. What others have said of it can be
//! learnt again, so that waits a moment for company.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{Time, ms, wire};
use serde::{Deserialize, Serialize};

use super::{Board, Held, Marks, News};
use crate::note::{Note, NoteId};

/// How long marks wait.
const LAZE: Duration = ms(2_000);
/// How long a disk that has failed is let be, unless there is a new note.
const RETRY: Duration = ms(2_000);
/// The file is written afresh once it has grown by its own length, and by this.
const SLACK: usize = 256 * 1024;

/// One durable write. [`Board::handle_saved`] must follow.
#[derive(Debug)]
pub struct Page {
    /// An entry for [`Board::restore`].
    pub entry: Vec<u8>,
    /// Whether it takes the place of all earlier entries.
    pub replaces: bool,
}

#[derive(Serialize, Deserialize)]
enum Change {
    Note(Arc<Note>),
    Marks(NoteId, Marks),
    Gone(NoteId),
}

#[derive(Default)]
pub(super) struct Saving {
    changed: BTreeSet<NoteId>,
    /// Those of them that somebody waits for.
    awaited: BTreeSet<NoteId>,
    gone: Vec<NoteId>,
    due_at: Option<Time>,
    /// What is awaited of the write that is under way.
    writing: Option<BTreeSet<NoteId>>,
    /// How many more bytes may be appended. None, to a file that may not be whole.
    room: usize,
}

impl Saving {
    pub fn note_gone(&mut self, id: NoteId) {
        self.gone.push(id);
    }
}

impl Board {
    /// Takes back the entries of earlier pages. False if one makes no sense: the rest are taken.
    pub fn restore(&mut self, now: Time, entries: &[Vec<u8>]) -> bool {
        let pages = Vec::from_iter(entries.iter().filter_map(|it| wire::decode::<Vec<Change>>(it)));
        let is_whole = pages.len() == entries.len();
        for change in pages.into_iter().flatten() {
            match change {
                Change::Note(note) if self.get(note.id()).is_some() => {}
                Change::Note(note) => self.insert(Held::saved(now, &note, self.first_marks(&note))),
                Change::Marks(id, marks) => {
                    let held = self.places.get(&id).and_then(|place| self.held.get_mut(place));
                    held.into_iter().for_each(|held| held.marks.clone_from(&marks));
                }
                Change::Gone(id) => self.remove(id),
            }
        }
        is_whole
    }

    /// What to write, if anything is due and no write is under way.
    pub fn poll_page(&mut self, now: Time) -> Option<Page> {
        self.poll_timeout().filter(|due| *due <= now)?;
        let (changed, gone) =
            (std::mem::take(&mut self.saving.changed), std::mem::take(&mut self.saving.gone));
        let some =
            self.page(&gone, |held| changed.contains(&held.note.id()).then_some(!held.saved));
        let replaces = some.len() > self.saving.room;
        let entry = if replaces { self.page(&self.gone, |_| Some(true)) } else { some };
        let saving = &mut self.saving;
        saving.room = if replaces { entry.len() + SLACK } else { saving.room - entry.len() };
        let unsaved = self.held.values().filter(|held| !held.saved).map(|held| held.note.id());
        saving.writing =
            Some(std::mem::take(&mut saving.awaited).into_iter().chain(unsaved).collect());
        saving.due_at = None;
        Some(Page { entry, replaces })
    }

    /// Takes the result of the last page.
    pub fn handle_saved(&mut self, now: Time, saved: bool) {
        let Some(awaited) = self.saving.writing.take() else { return };
        for held in self.held.values_mut().filter(|held| awaited.contains(&held.note.id())) {
            let (origin, id) = (held.note.origin, held.note.id());
            (held.saved, held.is_refused) = (held.saved || saved, !saved);
            *self.revisions.entry(origin).or_default() += 1;
            // A full disk must not keep a text from its reader. It only is not counted.
            if !std::mem::replace(&mut held.is_told, true) {
                self.news.push_back((origin, News::Came(held.note.clone())));
            }
            if (held.note.author == self.me || held.marks.answered)
                && !self.saving.awaited.contains(&id)
            {
                self.news.push_back((origin, News::Saved(id, saved)));
            }
        }
        if !saved {
            self.saving.room = 0;
            self.saving.due_at.get_or_insert(now + RETRY);
        }
    }

    /// When [`Self::poll_page`] next gives one.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.saving.due_at.filter(|_| self.saving.writing.is_none())
    }

    pub(super) fn save_now(&mut self, id: NoteId) {
        self.saving.awaited.insert(id);
        self.save_by(Time::default(), id);
    }

    pub(super) fn save_soon(&mut self, now: Time, id: NoteId) {
        self.save_by(now + LAZE, id);
    }

    fn save_by(&mut self, due: Time, id: NoteId) {
        self.saving.changed.insert(id);
        self.saving.due_at = Some(self.saving.due_at.map_or(due, |other| other.min(due)));
    }

    /// `part` says of each note whether it has a part in the page, and whether that is all of it.
    fn page<'a>(
        &self,
        gone: impl IntoIterator<Item = &'a NoteId>,
        part: impl Fn(&Held) -> Option<bool>,
    ) -> Vec<u8> {
        let mut changes = Vec::from_iter(gone.into_iter().copied().map(Change::Gone));
        for held in self.held.values() {
            let Some(is_whole) = part(held) else { continue };
            changes.extend(is_whole.then(|| Change::Note(held.note.clone())));
            if !is_whole || held.marks != self.first_marks(&held.note) {
                changes.push(Change::Marks(held.note.id(), held.marks.clone()));
            }
        }
        wire::encode(&changes)
    }
}
