//! What one call has on the disk, and how the disk serves it.

use std::sync::Arc;

use muster_base::Time;

use crate::View;
use crate::message::Message;
use crate::record::Record;
use crate::tuning::{BEAT, HUNG_WRITE, WRITE_RETRY};

#[derive(Default)]
pub(crate) struct Disk {
    /// `None` until a view lists this device: a newcomer who never gets in leaves nothing there.
    record: Option<Record>,
    saved: Option<Arc<View>>,
    /// A relative has found so, or a trial write.
    has_failed: bool,
    /// When the last of those was last under way.
    tried_at: Option<Time>,
    /// When it began, if it has not ended.
    trying_since: Option<Time>,
    /// It is the first, and nothing is done unasked that rests on the disk.
    is_untried: bool,
    /// The owner has asked for it, and nothing at all is.
    is_doubted: bool,
    lacked_majority: bool,
    /// The person has last been told that it fails.
    pub is_said_to_fail: bool,
}

impl Disk {
    pub fn begin_record(&mut self) {
        self.record.get_or_insert_default();
    }

    pub fn has_record(&self) -> bool {
        self.record.is_some()
    }

    pub fn record(&mut self) -> Option<&mut Record> {
        self.record.as_mut()
    }

    /// The newest view that is on it.
    pub fn saved(&self) -> Option<&Arc<View>> {
        self.saved.as_ref()
    }

    pub fn handle_saved(&mut self, view: Arc<View>) {
        debug_assert!(self.has_record(), "a view is saved with no record");
        debug_assert!(self.saved().is_none_or(|it| it.number <= view.number), "the disk goes back");
        self.saved = Some(view);
    }

    /// Whether none of this call's writes has just failed.
    pub fn is_writable(&self) -> bool {
        self.record.as_ref().is_none_or(Record::is_writable)
    }

    /// The opposite, but until a view is saved it goes by what a relative or a trial has found.
    pub fn seems_full(&self) -> bool {
        !self.is_writable() || self.has_failed && self.saved.is_none()
    }

    /// Whether the first write of a new call would fail. A record has room to spare, so its own may not.
    pub fn lacks_room(&self) -> bool {
        !self.is_writable() || self.has_failed
    }

    pub fn learn_from(&mut self, relative: &Self) {
        self.has_failed = relative.lacks_room();
    }

    /// Whether the first trial write is awaited, which may yet fail or never end.
    pub fn is_untried(&self) -> bool {
        self.is_untried
    }

    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    /// Whether the disk has had time to fill since the last trial ended.
    pub fn is_trial_stale(&self, now: Time) -> bool {
        self.tried_at.is_none_or(|at| now - at > 2 * BEAT)
    }

    /// Has a write tried afresh.
    pub fn doubt(&mut self) {
        (self.is_doubted, self.tried_at) = (true, None);
    }

    /// Whether to try a write: once as a newcomer, when the disk is doubted, when the call `lacks_majority`,
    /// since its person may then found another, and again for as long as that fails.
    pub fn poll_trial(&mut self, now: Time, lacks_majority: bool) -> bool {
        self.is_untried |= !self.has_record() && self.tried_at.is_none();
        let loses_majority =
            !std::mem::replace(&mut self.lacked_majority, lacks_majority) && lacks_majority;
        let retries = self.has_failed && self.is_writable();
        let is_due = match self.tried_at {
            None => self.is_untried || self.is_doubted || loses_majority || retries,
            Some(at) => {
                self.trying_since.is_none()
                    && (loses_majority || retries && now - at >= WRITE_RETRY)
            }
        };
        if is_due || self.trying_since.is_some() {
            self.tried_at = Some(now);
            self.has_failed |= now - *self.trying_since.get_or_insert(now) >= HUNG_WRITE;
        }
        is_due
    }

    /// Returns whether the result is news.
    pub fn handle_trial(&mut self, written: bool) -> bool {
        let is_news = self.is_untried || self.is_doubted || self.has_failed == written;
        self.has_failed = !written;
        (self.is_untried, self.is_doubted, self.trying_since) = Default::default();
        is_news
    }

    pub fn is_troubled(&self, now: Time) -> bool {
        self.record.as_ref().is_some_and(|record| record.is_troubled(now))
    }

    pub fn is_hanging(&self) -> bool {
        self.record.as_ref().is_some_and(Record::is_hanging)
    }

    /// Whether an answer to a ballot waits for a write, and passes `test`.
    pub fn holds_answer(&self, test: impl Fn(&Message) -> bool) -> bool {
        self.record.as_ref().is_some_and(|record| record.holds_answer(test))
    }

    /// Whether a new life is worth waiting for. A bad disk must not keep anybody off the air.
    pub fn is_saving_lives(&self, now: Time) -> bool {
        self.record.as_ref().is_some_and(Record::holds_lives) && !self.is_troubled(now)
    }
}
