//! A queue anywhere on our paths, from round trips that are longer than they have lately been.
//!
//! Stamps show the queue of a camp's wireless network, and timing probes that of our own uplink. Neither shows a
//! backhaul's, or any to a device that has just started, has moved or gets no multicast. Round trips
//! do, but cannot tell it from a longer route. So this queue is soon put down to the route, only ever
//! makes us send less, and neither holds a talker back nor drops a frame.

use std::time::Duration;

use muster_base::{Time, ms};

use super::strain::Strain;
use crate::timers::{DETOUR, FULL_QUEUE, PASSING_QUEUE, SIGNAL_QUEUE};

/// A round trip that is this much longer than the quickest has met a queue. Under a cap, the second
/// allows for what pacing itself lets stand, at both ends.
const QUEUED: [Duration; 2] = [ms(70), SIGNAL_QUEUE.saturating_add(ms(55))];
/// One that is this much longer has crossed a pause.
const PAUSED: Duration = ms(600);
/// What is usual over this long is the weather, and a queue must be three times that.
const WEATHER: Duration = ms(10_000);
/// The first round trip may have met a queue. So a device's is expected to take no longer than this.
const FIRST: Duration = ms(200);
/// And a link's no more than this beyond the device's quickest.
const FURTHER: Duration = ms(60);
/// Searches and repairs stop for no longer than this. After that they are only paced.
const YOUNG: Duration = ms(700);
/// A prompt reply this soon after a late one only shows that the queue is on another path.
const ELSEWHERE: Duration = ms(100);
/// Late replies that come closer together may all be of one stall.
const APART: Duration = ms(50);
/// Among many members, so many may be late at once for reasons of their own.
const BY_CHANCE: usize = 2;

#[derive(Default)]
pub(super) struct Trips {
    quickest: Quickest,
    queue: Strain,
    /// By how much round trips exceed the quickest on average, and when the last came.
    jitter: (Duration, Time),
    /// When the first and the latest wait of the queue were seen.
    seen: (Time, Time),
    /// How many links have been late since the first.
    late_links: usize,
    /// Whether that is more than stalls at their far ends explain.
    is_borne_out: bool,
}

/// What else than a queue may make a reply late.
#[derive(Clone, Copy, Default)]
pub(super) struct Excuses {
    /// Our own pacing, under a cap.
    pub capped: bool,
    /// Our own processor, for so long.
    pub stalled: Duration,
    /// The member's processor, if so many reply to us that a queue of ours would make others late too.
    pub among_many: bool,
}

/// What is kept of the round trips of one link, or of all.
#[derive(Default)]
pub(crate) struct Quickest {
    /// The least of the window before and of this one, and when this one began.
    least: Option<([Duration; 2], Time)>,
    /// The last queue that it was late in, by when that was first seen.
    late_in: Option<Time>,
}

impl Trips {
    /// It must have been seen at more than one moment: whoever wakes from a stall reads and answers
    /// all that has waited at once.
    pub fn queue(&self, now: Time) -> Duration {
        let is_seen = self.is_borne_out && self.seen.1 - self.seen.0 >= APART;
        if is_seen { self.queue.queue(now) } else { Duration::ZERO }
    }

    /// The same, unless it has stood for so long that a link which is really cut must be tried again.
    pub fn young_queue(&self, now: Time) -> Duration {
        if self.queue.stood(now) < YOUNG { self.queue(now) } else { Duration::ZERO }
    }

    /// Whether there has been time to measure the queue. More of that would only keep it full.
    pub fn is_known(&self, now: Time) -> bool {
        self.queue.stood(now) > PASSING_QUEUE
    }

    /// Takes a round trip, however surprising, on the link whose quickest is `link`. Gives its excess.
    pub fn add(
        &mut self,
        now: Time,
        trip: Duration,
        link: &mut Quickest,
        Excuses { capped, stalled, among_many }: Excuses,
    ) -> Duration {
        // A settled call has no round trips, and its route may have changed meanwhile.
        self.quickest.least.take_if(|(_, began)| now - *began >= 2 * DETOUR);
        let usual = self.quickest.add(now, trip, FIRST);
        let excess = trip.saturating_sub(link.add(now, trip, usual + FURTHER).max(usual));
        if excess > PAUSED {
            return excess;
        }
        let (jitter, at) = self.jitter;
        let weight = (now - at).min(FULL_QUEUE).div_duration_f32(WEATHER);
        self.jitter = (jitter.mul_f32(1.0 - weight) + excess.mul_f32(weight), now);
        if excess <= QUEUED[usize::from(capped)].max(3 * jitter) + stalled {
            if self.queue.seen_at.is_none_or(|at| now - at > ELSEWHERE) {
                self.queue.add(now, Duration::ZERO);
            }
        } else {
            self.extend(now, excess);
            self.late_links += usize::from(link.late_in.replace(self.seen.0) != Some(self.seen.0));
            self.is_borne_out |= !among_many || self.late_links > BY_CHANCE;
        }
        excess
    }

    /// Takes a wait that was seen on one way alone.
    pub fn add_wait(&mut self, now: Time, wait: Duration) {
        self.extend(now, wait);
        self.is_borne_out = true;
    }

    fn extend(&mut self, now: Time, wait: Duration) {
        if self.queue.queue(now).is_zero() {
            (self.seen.0, self.late_links, self.is_borne_out) = (now, 0, false);
        }
        self.seen.1 = now;
        self.queue.add(now, wait.min(FULL_QUEUE));
    }
}

impl Quickest {
    pub fn get(&self) -> Option<Duration> {
        self.least.map(|(least, _)| least[0].min(least[1]))
    }

    /// Takes a round trip, and gives the least. Before any, there has been one of `first`.
    fn add(&mut self, now: Time, trip: Duration, first: Duration) -> Duration {
        let (least, began) = self.least.get_or_insert(([first; 2], now));
        if now - *began >= DETOUR {
            (*least, *began) = ([least[1], trip], now);
        }
        least[1] = least[1].min(trip);
        least[0].min(least[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The queue in milliseconds after each of `spans`, in which one link has a trip every 50 ms.
    fn queues<const N: usize>(spans: [(u64, u64); N]) -> [u128; N] {
        let (mut trips, mut link, mut now) =
            (Trips::default(), Quickest::default(), Time::default());
        spans.map(|(span, trip)| {
            for _ in 0..span / 50 {
                now = now + ms(50);
                trips.add(now, ms(trip), &mut link, Excuses::default());
            }
            trips.queue(now).as_millis()
        })
    }

    #[test]
    fn longer_round_trips_are_a_queue_until_they_end_or_have_lasted() {
        assert_eq!(queues([(1_000, 40), (500, 100), (500, 240), (200, 40)]), [0, 0, 200, 0]);
        assert_eq!(queues([(1_000, 40), (1_000, 240), (1_500, 240)]), [0, 200, 0]);
    }

    #[test]
    fn late_replies_that_all_come_at_once_do_not_make_the_air_short() {
        let counts = |second| {
            let (mut device, at) =
                (crate::uplink::Device::default(), |it| Time::default() + ms(it));
            for (now, trip) in [(0, 40), (900, 400), (second, 500)] {
                device.heard_trip(at(now), ms(trip), &mut Quickest::default(), false);
            }
            device.past(at(1_000))
        };
        assert_eq!([901, 960].map(counts), [muster_net::Past::Calm, muster_net::Past::Short]);
    }

    #[test]
    fn replies_that_our_own_stalls_explain_are_no_queue() {
        let past = |stall| {
            let (mut device, mut link) = (crate::uplink::Device::default(), Quickest::default());
            for (now, trip) in [(0, 60), (900, 150), (960, 150)] {
                let now = Time::default() + ms(now);
                device.processor.note_stall(now, ms(stall));
                device.heard_trip(now, ms(trip), &mut link, false);
            }
            device.past(Time::default() + ms(1_000))
        };
        assert_eq!([55, 0].map(past), [muster_net::Past::Calm, muster_net::Past::Queued]);
    }

    #[test]
    fn the_hub_of_many_takes_two_late_members_for_stalled_and_three_for_a_queue() {
        use muster_net::Past::{Calm, Short};
        let past = |(links, late): (usize, usize)| {
            let mut uplink = crate::uplink::Uplink::default();
            (uplink.is_hub, uplink.links) = (true, links);
            let mut members: [Quickest; 3] = Default::default();
            let at = |millis| Time::default() + ms(millis);
            members.iter_mut().for_each(|it| _ = uplink.heard_trip(at(0), ms(60), it));
            for turn in 0..6 {
                uplink.heard_trip(at(900 + 20 * turn as u64), ms(360), &mut members[turn % late]);
            }
            uplink.pressure(at(2_000)).past
        };
        assert_eq!([(59, 1), (59, 2), (59, 3), (3, 1)].map(past), [Calm, Calm, Short, Short]);
    }

    #[test]
    fn lasting_jitter_is_no_queue() {
        let spans: [_; 300] = std::array::from_fn(|at| (50, [40, 300, 170, 400][at % 4]));
        assert_eq!(queues(spans)[280..], [0; 20]);
    }

    #[test]
    fn a_device_that_starts_behind_a_queue_sees_it_and_a_pause_is_none() {
        assert_eq!(queues([(100, 500)]), [230]);
        assert_eq!(queues([(1_000, 40), (100, 900)]), [0, 0]);
    }
}
