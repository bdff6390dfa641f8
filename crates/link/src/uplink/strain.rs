//! The queue on a shared wireless network, as its users should fear it.
//!
//! A wireless network's queue is short, so it looks the same whether it is a little overfull or tenfold. Every
//! retry waits for a multiple of it, which is enough only in the first case. So the longer it stands,
//! the longer it is taken to be, until all have slowed down by as much as the wireless network needs.

use std::time::Duration;

use muster_base::Time;

use crate::timers::{
    ALARMS, CROWDING_LASTS, FULL_QUEUE, PASSING_QUEUE, STANDING_QUEUE, UTMOST_STRAIN,
};

/// A claim is believed up to this part of the time for which we have gone by claims.
const WAIT_PARTS: u32 = 8;

#[derive(Default)]
pub(super) struct Strain {
    /// The last that was seen, and when.
    queue: Duration,
    pub seen_at: Option<Time>,
    /// For how long it has stood, less the time since in which it has not.
    stood: Duration,
    /// Since when it has only been claimed, as anybody could.
    claimed_since: Option<Time>,
    /// The longest queue that a claim is believed of, and until when.
    bound: (Duration, Time),
}

impl Strain {
    pub fn add(&mut self, now: Time, queue: Duration) {
        let age = now - self.seen_at.unwrap_or(now);
        self.stood = match queue >= STANDING_QUEUE {
            true => (self.stood(now) + age.min(self.memory())).min(PASSING_QUEUE + UTMOST_STRAIN),
            false => self.stood.saturating_sub(age),
        };
        (self.queue, self.seen_at, self.claimed_since) = (queue, Some(now), None);
    }

    /// Takes a queue that was not seen, as far as our own wait bears it out. So a false claim leaves
    /// the first retries as quick as they were.
    pub fn add_claim(&mut self, now: Time, queue: Duration) {
        let (bound, until) = self.bound;
        let is_refuted = now < until && queue > bound;
        let since = self.claimed_since.filter(|_| self.unseen(now) < ALARMS).unwrap_or(now);
        let credible = ((now - since) / WAIT_PARTS).max(self.queue(now));
        self.add(now, if is_refuted { Duration::ZERO } else { queue.min(credible) });
        self.claimed_since = Some(if is_refuted { now } else { since });
    }

    /// Takes a round trip across the wireless network. Claims of a longer queue are false, past and to come.
    pub fn bound_claims(&mut self, now: Time, trip: Duration) {
        self.bound = (trip, now + CROWDING_LASTS);
        if self.claimed_since.is_some() && self.queue > trip {
            (self.queue, self.stood) = Default::default();
        }
    }

    /// The queue itself.
    pub fn queue(&self, now: Time) -> Duration {
        self.faded(now, self.queue)
    }

    /// What to go by.
    pub fn get(&self, now: Time) -> Duration {
        self.queue(now) + self.stood(now).saturating_sub(PASSING_QUEUE) / 2
    }

    pub fn stood(&self, now: Time) -> Duration {
        self.faded(now, self.stood)
    }

    /// What is left of `span` with no news. It is asked for most datagrams, and is mostly zero.
    #[inline]
    fn faded(&self, now: Time, span: Duration) -> Duration {
        if span.is_zero() { span } else { span.saturating_sub(self.unseen(now)) }
    }

    /// For how long the queue may have been gone.
    fn unseen(&self, now: Time) -> Duration {
        (now - self.seen_at.unwrap_or(now)).saturating_sub(self.memory())
    }

    /// How long it is believed with no news. A full queue drops the news too.
    fn memory(&self) -> Duration {
        FULL_QUEUE + self.stood
    }
}

#[cfg(test)]
mod tests {
    use muster_base::ms;

    use super::*;

    #[test]
    fn a_queue_is_feared_more_the_longer_it_stands_and_forgotten_once_it_has_gone() {
        let mut strain = Strain::default();
        let mut see = |span: std::ops::RangeInclusive<u64>, queue| {
            let times = span.step_by(50).map(|at| Time::default() + ms(at));
            let last = times.inspect(|at| strain.add(*at, ms(queue))).last().unwrap();
            strain.get(last).as_millis()
        };
        assert_eq!(see(0..=300, 200), 200);
        assert_eq!(see(350..=700, 200), 400);
        assert_eq!(see(750..=9_000, 200), 600);
        assert_eq!(see(9_050..=9_400, 0), 200);
        assert_eq!(see(9_450..=9_800, 0), 0);
    }
}
