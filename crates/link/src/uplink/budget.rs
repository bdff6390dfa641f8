//! The device's one budget for bulk, and for tries: what it sends unasked, or again, to be answered.
//!
//! A try is earned in a fixed part of a round trip. That needs no estimate of a queue or a cap: the
//! fuller a wireless network, the longer every round trip, and the less everybody tries. Whoever decides on a try
//! makes it at once, and then rests until the device's debt is paid. So nothing is dropped that counts
//! as sent, and those who compete for the budget take turns. Shards, and downloads that
//! compete, have a fixed window of bytes for each round trip in the same way.

use std::time::Duration;

use muster_base::{Time, ms};

/// A round trip counts as at least the first, and one over the second has crossed a pause.
const TRIP: [Duration; 2] = [ms(40), ms(600)];
/// It is taken to be the first while none has been seen for the second.
const UNKNOWN: (Duration, Duration) = (ms(100), ms(3_000));
/// A device that has had round trips for this long would have met any queue.
const SETTLED: Duration = ms(3_000);
/// No rest is longer.
const LONGEST_REST: Duration = ms(2_000);

/// What is known of the room on the device's paths.
#[derive(Clone, Copy)]
pub(super) enum Air {
    /// There has lately been a long queue, or any on a shared wireless network.
    Short,
    /// It is shared, or nothing is known yet.
    Unsure,
    Ample,
}

/// How soon a try is needed.
#[derive(Clone, Copy)]
pub(crate) enum Haste {
    /// Somebody waits for it, so it may use what the device has saved.
    Pressing,
    /// It waits until nothing is owed.
    Idle,
}

#[derive(Default)]
pub(super) struct Budget {
    /// The smoothed round trip, and when the latest came.
    trip: Option<(Duration, Time)>,
    first_trip_at: Option<Time>,
    /// The tries that had been made and not yet earned at some time.
    owed: (f32, Time),
    /// When the window will have room for all the bulk that has left.
    bulk_at: Time,
}

struct Terms {
    /// The tries that a round trip earns.
    earned: u32,
    /// Those that may be saved, and those that may be owed beyond that.
    saved: f32,
    beyond: f32,
    /// The bytes of bulk that may leave in a round trip.
    window: f32,
}

impl Air {
    fn terms(self) -> Terms {
        match self {
            Self::Short => Terms { earned: 1, saved: 6.0, beyond: 16.0, window: 11_500.0 },
            Self::Unsure => Terms { earned: 3, saved: 12.0, beyond: 16.0, window: 64_000.0 },
            Self::Ample => Terms { earned: 8, saved: 32.0, beyond: 4.0, window: 256_000.0 },
        }
    }
}

impl Budget {
    pub fn handle_trip(&mut self, now: Time, trip: Duration) {
        let trip = trip.clamp(TRIP[0], TRIP[1]);
        let fresh = self.trip.filter(|(_, at)| now - *at < UNKNOWN.1 / 3);
        self.trip = Some((fresh.map_or(trip, |(old, _)| (old * 3 + trip) / 4), now));
        self.first_trip_at.get_or_insert(now);
    }

    pub fn is_settled(&self, now: Time) -> bool {
        self.first_trip_at.is_some_and(|at| now - at >= SETTLED)
    }

    /// Counts `tries`. A `queue` each way is seen sooner than the round trips that it lengthens.
    pub fn spend(&mut self, now: Time, (air, queue): (Air, Duration), tries: f32) {
        let Terms { saved, beyond, .. } = air.terms();
        let owed = self.owed(now, self.price(now, air, queue));
        self.owed = ((owed + tries).min(saved + beyond), now);
    }

    /// When another try may follow.
    pub fn rests_until(&self, now: Time, (air, queue): (Air, Duration), haste: Haste) -> Time {
        let price = self.price(now, air, queue);
        let allowed = match haste {
            Haste::Pressing => air.terms().saved - 1.0,
            Haste::Idle => 1.0,
        };
        now + price.mul_f32((self.owed(now, price) - allowed).max(0.0)).min(LONGEST_REST)
    }

    pub fn spend_bulk(&mut self, now: Time, air: Air, bytes: usize) {
        let paid_at = self.bulk_at.max(now) + self.time_for_bulk(now, air, bytes);
        self.bulk_at = paid_at.min(now + 2 * self.trip(now));
    }

    /// How long bulk must wait for room in the window.
    pub fn bulk_wait(&self, now: Time) -> Duration {
        (self.bulk_at - now).saturating_sub(self.trip(now))
    }

    pub fn time_for_bulk(&self, now: Time, air: Air, bytes: usize) -> Duration {
        self.trip(now).mul_f32(bytes as f32 / air.terms().window)
    }

    /// The time that earns one try.
    fn price(&self, now: Time, air: Air, queue: Duration) -> Duration {
        self.trip(now).max(2 * queue) / air.terms().earned
    }

    fn trip(&self, now: Time) -> Duration {
        self.trip.filter(|(_, at)| now - *at < UNKNOWN.1).map_or(UNKNOWN.0, |(trip, _)| trip)
    }

    fn owed(&self, now: Time, price: Duration) -> f32 {
        (self.owed.0 - (now - self.owed.1).div_duration_f32(price)).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many tries each of two callers makes in ten seconds, if they never stop.
    fn tries(air: Air, trip: Option<u64>, hastes: [Haste; 2]) -> [u32; 2] {
        let (mut budget, terms) = (Budget::default(), (air, Duration::ZERO));
        let mut callers = hastes.map(|haste| (haste, Time::default(), 0));
        for now in (0..10_000).map(|at| Time::default() + ms(at)) {
            trip.inspect(|trip| budget.handle_trip(now, ms(*trip)));
            for (haste, due, made) in callers.iter_mut().filter(|(_, due, _)| now >= *due) {
                budget.spend(now, terms, 1.0);
                (*due, *made) = (budget.rests_until(now, terms, *haste), *made + 1);
            }
        }
        callers.map(|(.., made)| made)
    }

    #[test]
    fn tries_are_bounded_with_nothing_measured_and_fewer_as_round_trips_grow() {
        let all = |air, trip| tries(air, trip, [Haste::Pressing; 2]).iter().sum::<u32>();
        assert!((300..=315).contains(&all(Air::Unsure, None)));
        assert!((250..=260).contains(&all(Air::Short, Some(10))));
        assert!((25..=35).contains(&all(Air::Short, Some(400))));
    }

    #[test]
    fn a_window_of_bulk_leaves_at_once_and_then_one_in_each_round_trip() {
        let (mut budget, mut sent) = (Budget::default(), Vec::new());
        for now in (0..1_000).map(|at| Time::default() + ms(at)) {
            budget.handle_trip(now, ms(200));
            while budget.bulk_wait(now).is_zero() {
                budget.spend_bulk(now, Air::Short, 1_200);
                sent.push(now);
            }
        }
        assert_eq!((sent.iter().filter(|at| **at == sent[0]).count(), sent.len()), (10, 58));
    }

    #[test]
    fn what_can_wait_gets_fewer_turns_and_is_not_starved() {
        let [pressing, idle] = tries(Air::Short, Some(100), [Haste::Pressing, Haste::Idle]);
        assert!(idle >= 10 && pressing > 2 * idle, "{pressing} and {idle}");
    }
}
