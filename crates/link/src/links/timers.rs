//! One timer for the whole table.
//!
//! `wake_at` is never later than any link's timeout. Events only pull it forward; a sweep over all
//! links sets it afresh.

use muster_base::{Time, ms};

use super::Links;

impl Links {
    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.tend_group(now);
        self.ask_for_shards(now);
        self.outgoing.handle_timeout(now);
        if self.wake_at.is_some_and(|at| now >= at) {
            self.sweep(now);
        }
    }

    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        [self.wake_at, self.outgoing.timeout(), self.group_timeout(), self.spreading.timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(super) fn wake_by(&mut self, timeout: Option<Time>) {
        self.wake_at = self.wake_at.into_iter().chain(timeout).min();
    }

    /// While media flows, a sweep that is about to be due costs no wake-up of its own.
    pub(super) fn sweep_in_passing(&mut self, now: Time) {
        if self.wake_at.is_some_and(|at| at - now < ms(30)) && now - self.swept_at >= ms(15) {
            self.sweep(now);
        }
    }

    fn sweep(&mut self, now: Time) {
        (self.wake_at, self.swept_at) = (None, now);
        self.strays.expire(now);
        self.knocks.expire(now);
        self.survey_whereabouts(now);
        self.common.is_crowd = self.is_crowd();
        let has_backhaul = self.has_backhaul();
        self.common.has_backhaul = has_backhaul;
        self.common.has_sites = has_backhaul || self.has_site_mates();
        // Each link in turn goes first, and so now and then finds the uplink's queue empty.
        let first = self.common.random.below(self.table.places() + 1);
        let mut lost = Vec::new();
        for place in (first..self.table.places()).chain(0..first) {
            let Some((slot, link)) = self.table.at_place(place) else { continue };
            if link.is_at_rest(&self.common) {
                continue;
            }
            link.handle_timeout(now, &mut self.common);
            lost.extend(link.poll_search(now, &self.common).map(|search| (slot, search)));
            self.settle(now, slot);
        }
        for (slot, _) in &lost {
            self.drop_guesses(now, *slot);
        }
        self.search(now, lost);
    }
}
