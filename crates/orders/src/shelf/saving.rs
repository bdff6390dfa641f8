//! When the shelf is written, and how. It is small, so each write replaces all of it.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{DeviceId, Time, ms, wire};

use super::{HeldOrder, OrderNews, Shelf};
use crate::{OrderId, Tally};

/// How long after one write the next waits, if only a count has changed or if the disk has refused.
const COUNTS_WAIT: Duration = ms(5_000);
const RETRY: Duration = ms(1_000);

/// The device, what is over, and each order with its tally if it is that device's.
type Page = (DeviceId, VecDeque<OrderId>, Vec<(HeldOrder, Option<Tally>)>);

#[derive(Default)]
pub(super) struct Saving {
    is_changed: bool,
    is_counted: bool,
    is_writing: bool,
    has_failed: bool,
    written_at: Time,
}

impl Saving {
    pub fn note_change(&mut self) {
        self.is_changed = true;
    }

    pub fn note_count(&mut self) {
        self.is_counted = true;
    }
}

impl Shelf {
    /// What to write and sync, if anything is due. [`Self::handle_saved`] must follow.
    pub fn poll_page(&mut self, now: Time) -> Option<Vec<u8>> {
        self.page_due().filter(|due| *due <= now)?;
        self.saving = Saving { is_writing: true, written_at: now, ..Saving::default() };
        let own = |it: &HeldOrder| it.order.sender() == self.me;
        let held = Vec::from_iter(self.held.iter().map(|it| (it, own(it).then_some(&it.tally))));
        Some(wire::encode(&(self.me, &self.over, held)))
    }

    /// When [`Self::poll_page`] next gives one.
    pub fn page_due(&self) -> Option<Time> {
        let Saving { is_changed, is_counted, is_writing, has_failed, written_at } = self.saving;
        match () {
            _ if is_writing => None,
            _ if has_failed => Some(written_at + RETRY),
            _ if is_changed => Some(written_at),
            _ => is_counted.then(|| written_at + COUNTS_WAIT),
        }
    }

    /// Takes the result of the last write.
    pub fn handle_saved(&mut self, is_saved: bool) {
        (self.saving.is_writing, self.saving.has_failed) = (false, !is_saved);
        self.news.push_back(OrderNews::Saved(is_saved));
    }

    /// Whether all but the latest counts is on disk.
    pub fn is_saved(&self) -> bool {
        !(self.saving.is_changed || self.saving.is_writing || self.saving.has_failed)
    }

    /// Takes back the last page. If that was another device's, its person has seen nothing. False if it makes no sense.
    pub fn restore(&mut self, page: &[u8]) -> bool {
        let Some((device, over, held)) = wire::decode::<Page>(page) else { return false };
        self.over = over;
        for (held, tally) in held.into_iter().filter(|_| device == self.me) {
            self.held.push(HeldOrder { tally: tally.unwrap_or_default(), ..held });
        }
        true
    }
}
