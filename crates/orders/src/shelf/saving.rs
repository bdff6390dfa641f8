//! When the shelf is written. It is small, so each write replaces all of it.

use std::time::Duration;

use muster_base::{Time, ms};

use super::{OrderNews, Shelf};

/// How long after one write the next waits, if only a count has changed or if the disk has refused.
const COUNTS_WAIT: Duration = ms(5_000);
const RETRY: Duration = ms(1_000);

#[derive(Default)]
pub(super) struct Saving {
    is_changed: bool,
    is_counted: bool,
    /// How many changes there have been, and how many the write under way holds.
    edition: u64,
    writing: Option<u64>,
    /// How many the last write held that the disk has answered for, and whether it refused that.
    answered: u64,
    has_failed: bool,
    written_at: Time,
}

impl Saving {
    pub fn note_change(&mut self) {
        (self.is_changed, self.edition) = (true, self.edition + 1);
    }

    pub fn note_count(&mut self) {
        (self.is_counted, self.edition) = (true, self.edition + 1);
    }
}

impl Shelf {
    /// What to write and sync, if anything is due. [`Self::handle_saved`] must follow.
    pub fn poll_page(&mut self, now: Time) -> Option<Vec<u8>> {
        self.page_due().filter(|due| *due <= now)?;
        let saving = &mut self.saving;
        (saving.is_changed, saving.is_counted) = (false, false);
        (saving.writing, saving.written_at) = (Some(saving.edition), now);
        Some(self.page())
    }

    /// When [`Self::poll_page`] next gives one.
    pub fn page_due(&self) -> Option<Time> {
        let Saving { is_changed, is_counted, writing, has_failed, written_at, .. } = self.saving;
        match () {
            _ if writing.is_some() => None,
            _ if has_failed => Some(written_at + RETRY),
            _ if is_changed => Some(written_at),
            _ => is_counted.then(|| written_at + COUNTS_WAIT),
        }
    }

    /// Takes the result of the last write.
    pub fn handle_saved(&mut self, is_saved: bool) {
        let Some(edition) = self.saving.writing.take() else { return };
        (self.saving.answered, self.saving.has_failed) = (edition, !is_saved);
        self.news.push_back(OrderNews::Saved(is_saved));
    }

    /// Has all that waits written now.
    pub fn flush(&mut self) {
        self.saving.is_changed |= self.saving.is_counted;
    }

    /// Names the shelf as it is now, for [`Self::has_saved`].
    pub fn edition(&self) -> u64 {
        self.saving.edition
    }

    /// Whether the disk has taken the shelf as it was then, or refused it. `None` until it has answered.
    pub fn has_saved(&self, edition: u64) -> Option<bool> {
        (self.saving.answered >= edition).then_some(self.is_writable())
    }

    /// Whether the disk took the last page.
    pub fn is_writable(&self) -> bool {
        !self.saving.has_failed
    }

    /// Whether all but the latest counts is on disk.
    pub fn is_saved(&self) -> bool {
        !(self.saving.is_changed || self.saving.writing.is_some() || self.saving.has_failed)
    }
}
