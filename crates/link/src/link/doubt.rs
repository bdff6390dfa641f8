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
/// A peer that we still hear is not dead, so there is more hope of a relay.
const MAX_HOPEFUL_GAP: Duration = ms(100);
/// For this long a search tries several relays at a time.
const WIDE_SEARCH: Duration = ms(200);
/// From a stall until the speaker has a challenge through a relay, at most.
const RESCUE_WITHIN: Duration = ms(320);

pub(crate) struct Doubt {
    pub since: Time,
    failing_at: Time,
    retry_until: Time,
    retry_at: Time,
    search_from: Time,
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
        Self {
            since: now,
            failing_at,
            retry_until,
            retry_at,
            search_from: failing_at,
            search_at: failing_at,
        }
    }

    /// Media has stopped. On a slow path, waiting for the reply before trying a relay would leave
    /// too long a gap: the stall took one trip to show, and the challenge takes two more.
    pub fn handle_stall(&mut self, now: Time, round_trip: RoundTrip) {
        let wait = RESCUE_WITHIN.saturating_sub(round_trip.mean * 3 / 2).max(RETRY);
        self.search_at = self.search_at.min(now + wait);
        self.search_from = self.search_from.min(self.search_at);
    }

    /// Searches afresh, since what failed so far says little now.
    pub fn restart_search(&mut self, now: Time) {
        self.search_from = self.failing_at.max(now);
        self.search_at = self.search_from;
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

    /// How many more relays to try now. Most silent peers are dead, so the gaps soon grow.
    pub fn poll_search(&mut self, now: Time, seen_at: Option<Time>) -> usize {
        if now < self.search_at {
            return 0;
        }
        if !self.is_failing(now) && seen_at > Some(self.since) {
            self.restart_search(now);
            return 0;
        }
        let heard = seen_at.is_some_and(|at| at > self.since && now - at < MAX_SEARCH_GAP);
        let (searched, longest) =
            (now - self.search_from, if heard { MAX_HOPEFUL_GAP } else { MAX_SEARCH_GAP });
        self.search_at = now + (searched / 2).clamp(2 * RETRY, longest);
        if searched < WIDE_SEARCH { 4 } else { 1 }
    }

    pub fn timeout(&self, searching: bool) -> Option<Time> {
        self.next_retry().into_iter().chain(searching.then_some(self.search_at)).min()
    }

    fn next_retry(&self) -> Option<Time> {
        Some(self.retry_at).filter(|&at| at < self.retry_until)
    }
}
