//! The schedule of a link that owes us a reply: ask again a few times, then look for a relay.

use std::time::Duration;

use super::vitals::RoundTrip;
use crate::{Time, ms};

const RETRY: Duration = ms(25);
/// How long past the timeout we ask again, before the route counts as failing.
const GRACE: Duration = ms(40);
/// A peer learns of a new link up to a view later than we do, so a new link gets this much more.
const OPENING_GRACE: Duration = ms(150);
/// A new link is challenged for this long. After that only heartbeats and probes do it.
const OPENING: Duration = ms(3_000);
const MAX_SEARCH_GAP: Duration = ms(1_000);

pub(crate) struct Doubt {
    pub since: Time,
    failing_at: Time,
    retry_until: Time,
    retry_at: Time,
    search_at: Time,
}

impl Doubt {
    pub fn new(now: Time, round_trip: RoundTrip, proven: bool) -> Self {
        let late_at = now + round_trip.timeout() + GRACE;
        let (retry_at, failing_at, retry_until) = if proven {
            (now + round_trip.mean + RETRY / 2, late_at, late_at)
        } else {
            (now + (round_trip.mean / 2).max(RETRY), late_at + OPENING_GRACE, now + OPENING)
        };
        Self { since: now, failing_at, retry_until, retry_at, search_at: failing_at }
    }

    pub fn is_failing(&self, now: Time) -> bool {
        now >= self.failing_at
    }

    /// Whether to ask again now.
    pub fn poll_retry(&mut self, now: Time) -> bool {
        let due = self.next_retry().is_some_and(|at| now >= at);
        if due {
            self.retry_at = now + RETRY.max((now - self.since) / 4);
        }
        due
    }

    /// Whether to try another relay now. Most silent peers are dead, so the gaps soon grow.
    pub fn poll_search(&mut self, now: Time) -> bool {
        let due = now >= self.search_at;
        if due {
            self.search_at = now + (now - self.failing_at).clamp(2 * RETRY, MAX_SEARCH_GAP);
        }
        due
    }

    pub fn timeout(&self, searching: bool) -> Option<Time> {
        self.next_retry().into_iter().chain(searching.then_some(self.search_at)).min()
    }

    fn next_retry(&self) -> Option<Time> {
        Some(self.retry_at).filter(|&at| at < self.retry_until)
    }
}
