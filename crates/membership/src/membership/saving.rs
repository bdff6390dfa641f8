//! Save, then speak: what is written, and what each write releases.

use super::Membership;
use crate::record::{AfterWrite, RecordItem, Restored};
use crate::{CommandError, Event, Output, Trace, View};
use muster_base::{Time, ms};
use muster_net::Net;
use std::collections::VecDeque;
use std::sync::Arc;

impl Membership {
    /// The newest view in the entries of a record.
    pub fn saved_view(entries: &[Vec<u8>]) -> Option<Arc<View>> {
        Some(Restored::read(entries)?.history.view().clone())
    }

    /// Whether any view of this call is on disk.
    pub fn has_saved(&self) -> bool {
        self.disk.saved().is_some()
    }

    /// Writes `item`, and lets `held` happen only once it is on disk.
    pub(super) fn save(&mut self, item: RecordItem, held: impl IntoIterator<Item = AfterWrite>) {
        if let Some(record) = self.disk.record() {
            record.push(item);
            held.into_iter().for_each(|held| record.hold(held));
        }
    }

    pub(super) fn save_notes(&mut self) {
        self.save(RecordItem::Notes(self.notes.clone().into()), None);
    }

    /// Saves the notes, in which the person has decided something.
    pub(super) fn save_decision(&mut self) {
        self.save_notes();
        self.disk.record().into_iter().for_each(|record| record.hold_decision());
    }

    /// Whether the person's hang-up and answers are on disk. `None` while a write may yet put them there.
    pub fn has_saved_decisions(&mut self) -> Option<bool> {
        match self.disk.record().filter(|record| record.holds_decision()) {
            Some(record) => (!record.is_writable()).then_some(false),
            None => Some(true),
        }
    }

    /// Whether the microphone must wait for a fresh press. A restart does not change that.
    pub fn awaits_press(&self) -> bool {
        self.notes.awaits_press
    }

    /// Sets [`Self::awaits_press`]. Before there is a record, it goes into the first write.
    pub fn set_awaits_press(&mut self, awaits: bool) {
        if std::mem::replace(&mut self.notes.awaits_press, awaits) != awaits {
            self.save_notes();
            self.stirred = true;
        }
    }

    #[cfg_attr(not(feature = "sabotage"), expect(unused_variables))]
    pub(super) fn write(&mut self, now: Time, net: &mut dyn Net) {
        self.save_expulsions();
        if let Some(changes) = self.book.poll_unsaved() {
            self.save(RecordItem::Book(changes), None);
        }
        let lacks_majority = self.is_stranded(now);
        if !self.retired && self.disk.poll_trial(now, lacks_majority) {
            self.outputs.push_back(Output::TryDisk);
        }
        self.stirred |= self.disk.record().is_some_and(|record| record.watch(now));
        self.tell_of_disk();
        // Not before we are proposed: a small call would see by that write whether our disk hangs.
        let awaits_seat = self.is_being_seated();
        let (Some(record), Some(history)) = (self.disk.record(), &self.history) else { return };
        record.awaits_seat = awaits_seat;
        let write = record.poll_write(now, || {
            Restored::items(history, &self.voter, &self.notes, &self.trail, &self.book)
        });
        #[cfg(feature = "sabotage")]
        let released =
            self.who.probe.breaks(crate::Sabotage::ReportSaveEarly).then(|| record.release_early());
        // A write that hangs is news too.
        if let Some(at) = record.next_write().or(record.is_writing().then(|| now + ms(100))) {
            self.wake_by(at);
        }
        self.outputs.extend(write.map(Output::Write));
        #[cfg(feature = "sabotage")]
        if let Some(released) = released.filter(|released| !released.is_empty()) {
            self.release(now, net, released);
        }
    }

    /// Takes the result of an [`Output::Write`].
    pub fn handle_saved(&mut self, now: Time, net: &mut dyn Net, saved: bool) {
        let Some(record) = self.disk.record() else { return };
        let released = record.handle_saved(now, saved);
        self.tell_of_disk();
        self.release(now, net, released);
    }

    /// Whether the disk does all that the person needs. A hang-up needs only the record.
    pub(super) fn is_writable(&self) -> bool {
        self.disk.is_writable() && !(self.intent.wants_in() && self.disk.lacks_room())
    }

    fn tell_of_disk(&mut self) {
        let writable = self.is_writable();
        let is_due = self.intent.wants_in() || writable != self.disk.lacks_room();
        if is_due && std::mem::replace(&mut self.disk.is_said_to_fail, !writable) == writable {
            self.emit(Event::Writable(writable));
        }
    }

    /// Takes the result of an [`Output::TryDisk`].
    pub fn handle_disk_tried(&mut self, written: bool) {
        self.stirred |= self.disk.handle_trial(written);
    }

    /// Tries a write. Until that has succeeded, [`Self::regroup`] founds no call.
    pub fn try_disk(&mut self) {
        self.disk.doubt();
        self.stirred = true;
    }

    /// Fails unless the disk would save a new call, which would otherwise lack a majority from the start.
    pub(super) fn check_disk(&self) -> Result<(), CommandError> {
        match self.disk.lacks_room() {
            true => Err(CommandError::Unwritable),
            false if self.disk.is_doubted() => Err(CommandError::Untried),
            false => Ok(()),
        }
    }

    fn release(&mut self, now: Time, net: &mut dyn Net, released: VecDeque<AfterWrite>) {
        self.stirred = true;
        for held in released {
            match held {
                AfterWrite::Send(to, message) => self.send(now, net, to, message),
                AfterWrite::Voted(view, ballot) => self.trace(Trace::VoteSaved(view, ballot)),
                AfterWrite::Lives | AfterWrite::Decided => {}
                AfterWrite::Saved(view) => {
                    if view.seat_of(self.me).is_some() {
                        self.emit(Event::View(view.clone()));
                    }
                    self.disk.handle_saved(view);
                }
            }
        }
    }
}
