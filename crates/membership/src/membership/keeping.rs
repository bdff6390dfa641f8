//! Keeping the long chain alive while members come and go.
//!
//! A *keeper* is a member whose archive has no gap, and its status says so. Those who were there
//! from the start are keepers for nothing. Only when too few are left do the most senior of the
//! others fetch what they lack, a page at a time, while the uplink has nothing else to send.
//! In a small call three often go at once, so there all fetch the last few pages, if that is cheap.

use std::time::Duration;

use muster_keys::Holder;
use muster_link::{Incarnation, Time};

use super::Membership;
use crate::archive::Archive;
use crate::history::{Chain, History};
use crate::message::{Flag, Message};
use crate::presence::Reach;
use crate::tuning::{BUSY_FOR, BUSY_TICK, CONGESTED, PAGE_PATIENCE, PROBE_EVERY};
use crate::{Output, Trace, View, ViewNumber};

/// How many members should hold the whole chain.
const KEEPERS: usize = 3;
/// In a call of up to so many, everybody should hold the last so many views.
const ALL_KEEP: (usize, u32) = (12, 128);

#[derive(Default)]
pub(super) struct Keeper {
    pub archive: Archive,
    /// Whom we have asked for a page, and when to ask next.
    asking: (Option<Incarnation>, Time),
    /// Who has said that it lacks the page that we need next.
    lacking: Vec<Incarnation>,
    reads_after: Time,
}

impl Keeper {
    /// Whether `rest` has passed since this last held.
    pub fn may_read(&mut self, now: Time, rest: Duration) -> bool {
        let due = now >= self.reads_after;
        if due {
            self.reads_after = now + rest;
        }
        due
    }
}

impl Membership {
    /// Takes back the file of [`Output::Archive`], as far as it has survived.
    pub fn restore_archive(&mut self, file: &[u8]) {
        self.keeper.archive.restore(file);
    }

    pub(super) fn keep_chain(&mut self, now: Time, view: &View) {
        let Some(history) = self.history.as_ref().filter(|_| self.record.is_some()) else { return };
        self.keeper.archive.trim(view, history.first());
        self.outputs.extend(self.keeper.archive.poll_write().map(Output::Archive));
        let idle = now >= self.keeper.asking.1
            && (self.links.congestion() + self.links.crowding(now)).is_zero();
        if !(idle && self.has_key() && self.intent.is_in() && self.presence.is_quorate()) {
            return;
        }
        self.keeper.asking.1 = now + PROBE_EVERY;
        let wanted = |(_, last): &(_, ViewNumber)| {
            self.is_called_to_keep() || self.may_keep_cheaply(now, view, *last)
        };
        let Some((first, last)) = self.keeper.archive.gap().filter(wanted) else { return };
        let others =
            self.presence.seats().iter().filter(|it| it.in_touch && it.device != self.me.0);
        let untried = others.filter(|seat| !self.keeper.lacking.contains(&seat.voice));
        let silent = self.keeper.asking.0;
        let rank = |seat: &&Reach| {
            (Some(seat.voice) == silent, !seat.status.is(Flag::Keeper), seat.device == view.leader)
        };
        match untried.min_by_key(rank).map(|seat| seat.voice) {
            Some(source) => {
                self.keeper.asking = (Some(source), now + PAGE_PATIENCE);
                self.send(now, source, Message::WantPage(first, last));
            }
            None => (self.keeper.archive.floor, self.keeper.lacking) = (last, Vec::new()),
        }
    }

    /// Whether we are among the most senior who could make up the number of keepers.
    fn is_called_to_keep(&self) -> bool {
        let staying = |seat: &&Reach| seat.in_touch && !seat.status.is(Flag::Leaving);
        let staying = || self.presence.seats().iter().filter(staying);
        // One who has yet to be heard from may be a keeper.
        let keeps =
            |seat: &&Reach| seat.status.is(Flag::Keeper) || seat.status == Default::default();
        let wanted = KEEPERS.saturating_sub(staying().filter(keeps).count());
        staying().filter(|seat| !keeps(seat)).take(wanted).any(|seat| seat.device == self.me.0)
    }

    /// Whether the page that ends at view `last` is worth having, though there are keepers enough.
    fn may_keep_cheaply(&self, now: Time, view: &View, last: ViewNumber) -> bool {
        let on_radio = |seat: &Reach| self.links.in_earshot(now, &seat.voice);
        view.seats.len() <= ALL_KEEP.0
            && view.number.0.saturating_sub(last.0) < ALL_KEEP.1
            && self.presence.quorate_for(now) > BUSY_FOR
            && self.links.uplink().is_none()
            && self.links.crowding(now).is_zero()
            && !self.presence.seats().iter().any(on_radio)
    }

    pub(super) fn give_page(
        &mut self,
        now: Time,
        asker: Holder,
        first: ViewNumber,
        last: ViewNumber,
    ) {
        if self.links.congestion() < CONGESTED / 4 {
            let page = self.keeper.archive.read_back(first, last);
            self.send(now, asker.1, Message::Page(last, page));
        }
    }

    /// Keeps a page whose last view is the one that our archive goes on from.
    pub(super) fn handle_page(
        &mut self,
        now: Time,
        sender: Holder,
        last: ViewNumber,
        page: Option<Chain>,
    ) {
        let wanted = self.keeper.archive.gap().is_some_and(|gap| gap.1 == last);
        if !wanted || self.keeper.asking.0.take_if(|source| *source == sender.1).is_none() {
            return;
        }
        let recent = self.history.as_ref().and_then(|history| history.at(last)).cloned();
        let ours = recent.or_else(|| Some(self.keeper.archive.read(last, 0)?.view().clone()));
        let stretch = page.and_then(|page| History::replay(&page, page.after, last));
        match stretch.filter(|it| it.first() < last && Some(it.view()) == ours.as_ref()) {
            Some(stretch) => {
                self.keeper.archive.add(&stretch.whole());
                self.keeper.lacking.clear();
                self.trace(Trace::Rare("chain handed on"));
            }
            None => self.keeper.lacking.push(sender.1),
        }
        // A page keeps the path busy for about as long as it took to come, so we rest as long again.
        let took = PAGE_PATIENCE.saturating_sub(self.keeper.asking.1 - now);
        self.keeper.asking.1 = now + took.max(BUSY_TICK);
    }
}
