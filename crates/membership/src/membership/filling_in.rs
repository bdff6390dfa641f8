//! The steps that a returner has jumped over, which its log needs.
//!
//! The jump comes first, since the key must not wait. Once the call is calm the returner fetches the
//! pages as a [keeper](super::keeping) would, only slower, and tells of their views in order.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::{Net, Past};

use super::Membership;
use super::leaving::Intent;
use crate::tuning::BUSY_TICK;
use crate::{Event, Passage, View, ViewNumber};

/// How long a returner waits before it asks, and how much longer for each seat before its own.
const WAIT: [Duration; 2] = [ms(2_000), ms(200)];
/// The same while room has lately been short.
const WAIT_IF_SHORT: [Duration; 2] = [ms(30_000), ms(1_000)];
/// How long one who hangs up first stays for it.
const LEAVER_STAYS: Duration = ms(1_000);
/// The most views that are told of at once. Audio waits while they are read.
const TOLD_AT_ONCE: u32 = 32;

impl Membership {
    /// The last views with their steps, oldest first. After a restart, those are what the record has.
    pub fn recent_passages(&self) -> Vec<Passage> {
        self.history.iter().flat_map(|it| it.passages()).collect()
    }

    /// Notes that the views after `from`, up to `to`, may not have been told of with their steps.
    pub(super) fn note_skipped(&mut self, from: ViewNumber, to: ViewNumber) {
        self.keeper.skipped = Some((self.keeper.skipped.map_or(from, |it| it.0), to));
    }

    /// Notes the views up to `last`, the one before our seat, if we come back to a call of which we have
    /// no record: after a hang-up, or from the call that it succeeds.
    pub(super) fn note_absence(&mut self, last: &View) {
        if let Some(gone) = last.absentee(&self.me.0).filter(|_| !self.disk.has_record())
            && gone.since.max(ViewNumber(1)) < last.number
        {
            self.note_skipped(gone.since.max(ViewNumber(1)), last.number);
        }
    }

    pub(super) fn tell_skipped(&mut self, now: Time) {
        let Some((from, to)) = self.keeper.skipped.filter(|_| !self.lacks_skipped()) else {
            return;
        };
        let from = from.max(self.keeper.archive.first().unwrap_or(to));
        let count = to.0.saturating_sub(from.0).min(TOLD_AT_ONCE);
        let stretch = self.keeper.archive.read(from, count);
        let passages = stretch.map_or(Vec::new(), |it| it.passages().collect());
        let reached = passages.last().map(|it: &Passage| it.view.number);
        self.keeper.skipped = reached.filter(|it| *it < to).zip(Some(to));
        if reached.is_some() {
            self.emit(Event::FilledIn(passages));
            self.wake_by(now + BUSY_TICK);
        }
    }

    /// Whether it is time to ask for a page of them.
    pub(super) fn wants_skipped(&self, now: Time, net: &dyn Net, view: &View) -> bool {
        let wait = if net.pressure(now).past == Past::Short { WAIT_IF_SHORT } else { WAIT };
        let wait = wait[0] + wait[1] * view.index(&self.me.0).map_or(0, u32::from);
        self.lacks_skipped() && self.presence.quorate_for(now) > wait
    }

    /// Whether we have hung up without them, on links where they are quickly had.
    pub(super) fn stays_for_skipped(&self, now: Time, net: &dyn Net) -> bool {
        matches!(self.intent, Intent::Leaving { since } if now - since < LEAVER_STAYS)
            && self.keeper.skipped.is_some()
            && self.has_room_for_pages(now, net)
    }

    fn lacks_skipped(&self) -> bool {
        let both = self.keeper.skipped.and_then(|it| Some((it, self.keeper.archive.gap()?)));
        both.is_some_and(|((from, _), (_, last))| from < last)
    }
}
