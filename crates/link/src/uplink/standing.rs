//! A queue that has stood on our wireless network for so long that nothing else shows it.
//!
//! Stamps and round trips are compared with the quickest of the last seconds, and a link that is opened
//! behind a queue has never seen a quicker. So a wireless network that stays full comes to look empty, and all that
//! waits for a queue to pass sets out. But the route between two on one wireless network seldom grows, so here their
//! round trips are compared with the quickest of the last minute.

use std::time::Duration;

use muster_base::{Time, ms};

use crate::timers::{LONG_QUEUE, PASSING_QUEUE, SPARE_FOR};

/// A queue that is overfed drops. With no more loss than the first for as long as the second, the
/// route has grown after all.
const DROPS: (f32, Duration) = (0.075, ms(3_000));
/// With no round trip for this long, nothing is known.
const STALE: Duration = ms(2_000);

#[derive(Default)]
pub(super) struct Standing {
    /// The quickest round trip, and when one last came near it.
    quickest: Option<(Duration, Time)>,
    /// When the first and the latest slow one have come since.
    slow: Option<(Time, Time)>,
    lossy_at: Time,
}

impl Standing {
    /// Takes a round trip, and the `loss` over all links. Only that of a camp `mate` can show the queue,
    /// but any can show that it has gone.
    pub fn add(&mut self, now: Time, trip: Duration, mate: bool, loss: f32) {
        self.lossy_at = if loss > DROPS.0 { now } else { self.lossy_at };
        let is_route =
            self.slow.is_some_and(|(since, _)| now - since.max(self.lossy_at) >= DROPS.1);
        self.quickest.take_if(|(_, at)| mate && (is_route || now - *at >= SPARE_FOR));
        let (least, at) = self.quickest.get_or_insert((trip, now));
        if trip < *least + LONG_QUEUE {
            (*least, *at, self.slow) = (trip.min(*least), now, None);
        } else if mate {
            self.slow = Some((self.slow.map_or(now, |(since, _)| since), now));
        }
    }

    pub fn queue(&self, now: Time) -> Duration {
        let stands = |(since, at): (Time, Time)| at - since > PASSING_QUEUE && now - at < STALE;
        if self.slow.is_some_and(stands) { LONG_QUEUE } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether there is a queue after each of `spans`, in which there is a round trip every 50 ms.
    fn verdicts<const N: usize>(mate: bool, loss: f32, spans: [(u64, u64); N]) -> [bool; N] {
        let (mut standing, mut now) = (Standing::default(), Time::default());
        spans.map(|(span, trip)| {
            for _ in 0..span / 50 {
                now = now + ms(50);
                standing.add(now, ms(trip), mate, loss);
            }
            !standing.queue(now).is_zero()
        })
    }

    #[test]
    fn slow_trips_to_camp_mates_are_a_queue_for_as_long_as_it_drops() {
        let spans = [(200, 40), (200, 400), (2_000, 400), (9_000, 400), (50, 60)];
        assert_eq!(verdicts(true, 0.2, spans), [false, false, true, true, false]);
        assert_eq!(verdicts(true, 0.05, spans), [false, false, true, false, false]);
        assert_eq!(verdicts(false, 0.2, spans), [false; 5]);
    }
}
