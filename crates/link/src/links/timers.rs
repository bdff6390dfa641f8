//! One timer for the whole table.
//!
//! `wake_at` is never later than any link's timeout. Events only pull it forward; a sweep over all
//! links sets it afresh. While media flows, sweeps happen in passing and cost no wake-up.

use std::time::Duration;

use super::Links;
use crate::{Time, ms};

const PASSING_SWEEP: Duration = ms(30);

impl Links {
    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.tend_group(now);
        self.paced_until.take_if(|at| now >= *at);
        let stalled = self.stall_at.take_if(|at| now >= *at).is_some();
        if stalled || self.wake_at.is_some_and(|at| now >= at) {
            self.sweep(now);
        }
    }

    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        [self.wake_at, self.stall_at, self.paced_until, self.group_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(super) fn wake_by(&mut self, timeout: Option<Time>) {
        self.wake_at = self.wake_at.into_iter().chain(timeout).min();
    }

    pub(super) fn sweep_in_passing(&mut self, now: Time) {
        if self.stall_at.is_some() && now >= self.swept_at + PASSING_SWEEP {
            self.sweep(now);
        }
    }

    fn sweep(&mut self, now: Time) {
        (self.swept_at, self.wake_at) = (now, None);
        self.table.warm_all();
        self.strays.expire(now);
        self.knocks.expire(now);
        self.spreading.expire(now);
        self.survey_whereabouts(now);
        // Each link in turn goes first, and so now and then finds the uplink's queue empty.
        let first = self.common.random.below(self.table.bound() + 1);
        for slot in (first..self.table.bound()).chain(0..first) {
            let Some(link) = self.table.get_mut(slot) else { continue };
            let relays = link.handle_timeout(now, &mut self.common);
            if relays > 0 {
                self.search(now, slot, relays);
            }
            self.settle(now, slot);
        }
    }
}
