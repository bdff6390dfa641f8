//! The board on disk: a list of changes, which is written afresh once most of it is outdated.
//!
//! A note, and what a person has done, are written at once. So is a receipt before it is counted, since its
//! sender may never be met again. The rest can be learnt again, and waits a moment for company.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{BranchId, CallId, DeviceId, Time, ms, wire};
use serde::{Deserialize, Serialize};

use super::{Board, Doubts, Fact, Held, Marks, Memory, MoreMarks, News};
use crate::note::{Devices, Note, NoteId, Position};

/// How long marks wait.
const LAZE: Duration = ms(2_000);
/// How long a receipt waits for the next, while more are due.
const GATHERING: Duration = ms(50);
/// How long a disk that has failed is let be, unless there is a new note.
const RETRY: Duration = ms(2_000);
/// A write counts as failed once it has been looked at so often, a second apart. The time for which the
/// whole process sleeps is not the disk's fault.
const HUNG: u32 = 10;
const LOOK: Duration = ms(1_000);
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
    /// It follows the note's [`Self::Marks`].
    MoreMarks(NoteId, MoreMarks),
    Title(BranchId, String),
    /// It follows the note's [`Self::Marks`].
    Memory(NoteId, Memory),
    Fact(CallId, Fact),
    /// It follows the note's [`Self::Marks`].
    LastSeen(NoteId, (Position, i64)),
    /// It follows the note's [`Self::Marks`].
    Doubts(NoteId, Doubts),
    /// It follows the note's [`Self::Marks`].
    Doubted(NoteId, Devices),
}

#[derive(Default)]
pub(super) struct Saving {
    changed: BTreeSet<NoteId>,
    /// Those of them that somebody waits for.
    awaited: BTreeSet<NoteId>,
    gone: Vec<NoteId>,
    facts: Vec<Change>,
    due_at: Option<Time>,
    /// What is awaited of the write that is under way.
    writing: Option<BTreeSet<NoteId>>,
    /// How often that write has been looked at, and when it next is.
    looks: (u32, Time),
    /// Whether the last write has failed, or hangs.
    has_failed: bool,
    /// How many more bytes may be appended. None, to a file that may not be whole.
    room: usize,
}

impl Saving {
    pub fn note_gone(&mut self, id: NoteId) {
        self.gone.push(id);
    }

    pub fn note_fact(&mut self, call_id: CallId, fact: Fact) {
        self.facts.push(Change::Fact(call_id, fact));
        self.due_at = Some(Time::default());
    }

    /// The next page holds the whole board.
    pub fn start_afresh(&mut self) {
        self.room = 0;
    }
}

impl Board {
    /// Takes back the entries of earlier pages. False if one makes no sense: the rest are taken.
    /// What is readable need not be on the disk, so they count as saved only if they `are_synced`.
    pub fn restore(&mut self, now: Time, entries: &[Vec<u8>], are_synced: bool) -> bool {
        let pages = Vec::from_iter(entries.iter().filter_map(|it| wire::decode::<Vec<Change>>(it)));
        let is_whole = pages.len() == entries.len();
        for change in pages.into_iter().flatten() {
            match change {
                Change::Note(note) => self.take_back(now, &note),
                Change::Marks(id, marks) => {
                    self.get_mut(id).into_iter().for_each(|it| it.marks.clone_from(&marks))
                }
                Change::MoreMarks(id, more) => {
                    self.get_mut(id).into_iter().for_each(|it| it.marks.more.clone_from(&more))
                }
                Change::Memory(id, memory) => {
                    self.get_mut(id).into_iter().for_each(|it| it.marks.memory.clone_from(&memory))
                }
                Change::LastSeen(id, seen) => {
                    self.get_mut(id).into_iter().for_each(|it| it.marks.last_seen = Some(seen))
                }
                Change::Doubts(id, doubts) => {
                    self.get_mut(id).into_iter().for_each(|it| it.marks.doubts.clone_from(&doubts))
                }
                Change::Doubted(id, all) => {
                    self.get_mut(id).into_iter().for_each(|it| it.marks.doubted.clone_from(&all))
                }
                Change::Fact(call_id, fact) => {
                    *self.revisions.entry(call_id).or_default() += 1;
                    self.lore.insert(call_id, fact);
                }
                Change::Gone(id) => self.remove(id),
                Change::Title(branch_id, title) => self.set_title(branch_id, title),
            }
        }
        for note in
            Vec::from_iter(self.all().filter(|it| it.marks.more.untold).map(|it| it.note.clone()))
        {
            self.mark_told(now, note.id());
            self.tell(note.call_id, News::Recalled(note));
        }
        self.settle_restored(now, are_synced && is_whole);
        is_whole
    }

    /// Takes every note that is whole in a damaged `file`. Each bears its author's signature, so
    /// nothing else need be trusted. Their marks are lost.
    pub fn salvage(&mut self, now: Time, file: &[u8]) {
        let notes = Vec::from_iter((0..file.len()).filter_map(|at| Note::from_signed(&file[at..])));
        for note in notes.into_iter().map(Arc::new) {
            let is_new = self.get(note.id()).is_none();
            self.take_back(now, &note);
            self.get_mut(note.id()).filter(|_| is_new).into_iter().for_each(Held::doubt_all);
        }
        let ends = self.all().flat_map(|it| it.note.ends.iter().map(|id| (it.note.author, *id)));
        let ended = BTreeSet::from_iter(ends);
        for held in self.held.values_mut() {
            held.marks.over |= ended.contains(&(held.note.author, held.note.id()));
        }
        self.settle_restored(now, false);
    }

    fn take_back(&mut self, now: Time, note: &Arc<Note>) {
        if self.get(note.id()).is_none() {
            self.insert(Held::new(now, note, self.first_marks(note)));
        }
    }

    fn settle_restored(&mut self, now: Time, saved: bool) {
        self.fill_lost_rolls(now);
        self.order_old_texts();
        for held in self.held.values_mut() {
            held.saved = saved;
            self.unsaved.add(held.note.id());
            if let Some(view) =
                held.marks.memory.written_in.take().filter(|_| held.got().is_empty())
            {
                held.doubt_by_seats(view, &self.old_seats);
                // The old seats are not known a second time.
                self.saving.changed.insert(held.note.id());
                self.saving.due_at = Some(now);
            }
        }
        self.changes.add_all();
        if !saved && !self.held.is_empty() {
            self.saving.due_at = Some(now);
        }
    }

    /// What to write, if anything is due and no write is under way.
    pub fn poll_page(&mut self, now: Time) -> Option<Page> {
        self.poll_timeout().filter(|due| *due <= now)?;
        if self.saving.writing.is_some() {
            self.watch(now);
            return None;
        }
        let (changed, gone) =
            (std::mem::take(&mut self.saving.changed), std::mem::take(&mut self.saving.gone));
        let facts = std::mem::take(&mut self.saving.facts);
        let some = self.page(facts, &gone, self.in_order(&changed).map(|it| (it, !it.saved)));
        let replaces = some.len() > self.saving.room;
        let all = || self.all().map(|it| (it, true));
        let entry = if replaces { self.page(self.lore(), &self.gone, all()) } else { some };
        let unsaved = self.sift(|it| &mut it.unsaved);
        let saving = &mut self.saving;
        saving.room = if replaces { entry.len() + SLACK } else { saving.room - entry.len() };
        saving.writing =
            Some(std::mem::take(&mut saving.awaited).into_iter().chain(unsaved).collect());
        (saving.due_at, saving.looks) = (None, (0, now + LOOK));
        for id in self.sift(|it| &mut it.uncounted) {
            self.receipts_of(id).values_mut().for_each(|it| *it = true);
        }
        Some(Page { entry, replaces })
    }

    /// Takes the result of the last page.
    pub fn handle_saved(&mut self, now: Time, saved: bool) {
        let Some(awaited) = self.saving.writing.take() else { return };
        self.take_verdict(now, &awaited, saved);
        if !saved {
            self.saving.start_afresh();
            self.saving.due_at.get_or_insert(now + RETRY);
        }
    }

    /// When [`Self::poll_page`] is next due.
    pub fn poll_timeout(&self) -> Option<Time> {
        match self.saving.writing {
            None => self.saving.due_at,
            Some(_) if !self.is_hung() => Some(self.saving.looks.1),
            Some(_) => (!self.saving.awaited.is_empty()).then(Time::default),
        }
    }

    /// Whether it has taken this note with its marks, or refused them. `None` while a write may yet put them there.
    pub fn has_saved(&self, id: NoteId) -> Option<bool> {
        let is_writing = self.saving.writing.iter().any(|it| it.contains(&id)) && !self.is_hung();
        (!is_writing && !self.saving.awaited.contains(&id))
            .then(|| self.get(id).map_or(self.is_writable(), |it| !it.is_refused))
    }

    /// Whether the disk took the last page.
    pub fn is_writable(&self) -> bool {
        !self.saving.has_failed
    }

    /// Whether it has long failed to answer.
    pub fn is_hung(&self) -> bool {
        self.saving.writing.is_some() && self.saving.looks.0 >= HUNG
    }

    /// Has all that waits written now, as before an exit. True until the disk has answered for it.
    pub fn flush(&mut self) -> bool {
        let saving = &mut self.saving;
        let is_due = saving.due_at.is_some() && !(saving.has_failed && saving.awaited.is_empty());
        if is_due {
            saving.due_at = Some(Time::default());
        }
        is_due || saving.writing.is_some()
    }

    /// A disk that hangs is one that has failed, until it answers.
    fn watch(&mut self, now: Time) {
        self.saving.looks = (self.saving.looks.0.saturating_add(1), now + LOOK);
        if self.is_hung() {
            let mut refused = std::mem::take(&mut self.saving.awaited);
            refused.extend(self.saving.writing.iter().flatten());
            self.take_verdict(now, &refused, false);
        }
    }

    fn take_verdict(&mut self, now: Time, ids: &BTreeSet<NoteId>, saved: bool) {
        self.saving.has_failed = !saved;
        let mut told = Vec::new();
        for place in BTreeSet::from_iter(ids.iter().filter_map(|id| self.place_of(*id))) {
            let Some(held) = self.held.get_mut(&place) else { continue };
            let (call_id, id) = (held.note.call_id, held.note.id());
            (held.saved, held.is_refused) = (held.saved || saved, !saved);
            *self.revisions.entry(call_id).or_default() += 1;
            self.changes.add(id);
            // A full disk must not keep a text from its reader. It only is not counted.
            if !std::mem::replace(&mut held.is_told, true) {
                self.news.push_back((call_id, News::Came(held.note.clone())));
                told.push(id);
            }
            if (held.note.author == self.me || held.marks.answered || held.marks.cleared)
                && !self.saving.awaited.contains(&id)
            {
                self.news.push_back((call_id, News::Saved(id, saved)));
            }
        }
        told.into_iter().for_each(|id| self.mark_told(now, id));
        for id in self.sift(|it| &mut it.uncounted) {
            let counted =
                self.receipts_of(id).extract_if(.., |_, is_written| *is_written || !saved);
            (counted.count() > 0).then(|| self.tell_count(id));
        }
    }

    fn receipts_of(&mut self, id: NoteId) -> &mut BTreeMap<DeviceId, bool> {
        &mut self.held.get_mut(&self.places[&id]).expect("it has a place").uncounted
    }

    /// Counts the receipt of `device`. A disk that fails cannot hold that up, and its person is told of it.
    pub(super) fn count_once_saved(&mut self, now: Time, id: NoteId, device: DeviceId) {
        let is_writable = self.is_writable();
        let waits = |it: &&mut Held| is_writable && it.got().contains(&device);
        let Some(held) = self.get_mut(id).filter(waits) else { return self.tell_count(id) };
        held.uncounted.insert(device, false);
        let wait = if held.owed().is_empty() { Duration::ZERO } else { GATHERING };
        self.uncounted.add(id);
        self.save_by(now + wait, id);
    }

    /// Until that is written, a crash has the text told again.
    fn mark_told(&mut self, now: Time, id: NoteId) {
        self.mark(now, id, |marks| marks.more.untold = false);
        self.save_by(now, id);
    }

    pub(super) fn save_now(&mut self, id: NoteId) {
        self.saving.awaited.insert(id);
        self.save_by(Time::default(), id);
    }

    pub(super) fn save_soon(&mut self, now: Time, id: NoteId) {
        self.save_by(now + LAZE, id);
    }

    pub(crate) fn save_by(&mut self, due: Time, id: NoteId) {
        self.saving.changed.insert(id);
        self.saving.due_at = Some(self.saving.due_at.map_or(due, |other| other.min(due)));
    }

    /// An entry with none of the notes, but with what tells that old ones have been ended, if anything does.
    pub fn page_without_notes(&self) -> Option<Vec<u8>> {
        Some(self.lore()).filter(|it| !it.is_empty()).map(|it| wire::encode(&it))
    }

    fn lore(&self) -> Vec<Change> {
        self.lore.all().map(|(call_id, fact)| Change::Fact(call_id, fact.clone())).collect()
    }

    /// Each of the `notes` comes with whether the page is to have all of it, and not just its marks.
    fn page<'a>(
        &self,
        mut changes: Vec<Change>,
        gone: impl IntoIterator<Item = &'a NoteId>,
        notes: impl Iterator<Item = (&'a Held, bool)>,
    ) -> Vec<u8> {
        changes.extend(gone.into_iter().copied().map(Change::Gone));
        let mut call_ids = BTreeSet::new();
        for (held, is_whole) in notes {
            call_ids.insert(held.note.call_id);
            changes.extend(is_whole.then(|| Change::Note(held.note.clone())));
            if !is_whole || held.marks != self.first_marks(&held.note) {
                changes.push(Change::Marks(held.note.id(), held.marks.clone()));
            }
            if held.marks.more != MoreMarks::default() {
                changes.push(Change::MoreMarks(held.note.id(), held.marks.more.clone()));
            }
            if held.marks.memory != Memory::default() {
                changes.push(Change::Memory(held.note.id(), held.marks.memory.clone()));
            }
            if held.marks.doubts != Doubts::default() {
                changes.push(Change::Doubts(held.note.id(), held.marks.doubts.clone()));
            }
            if !held.marks.doubted.is_empty() {
                changes.push(Change::Doubted(held.note.id(), held.marks.doubted.clone()));
            }
            changes.extend(held.marks.last_seen.map(|it| Change::LastSeen(held.note.id(), it)));
        }
        let titles = call_ids.into_iter().filter_map(|call_id| self.title(call_id).cloned());
        changes.extend(titles.map(|(branch_id, title)| Change::Title(branch_id, title)));
        wire::encode(&changes)
    }
}
