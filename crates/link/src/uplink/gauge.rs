//! Measures, on one link, how long our pulses were queued on their way out.
//!
//! A report tells when a pulse arrived by the peer's clock. The clocks differ by some constant, so
//! the least difference ever seen stands for no queue. Round trips would not do: they also grow
//! with the queue on the peer's uplink.

use std::collections::VecDeque;
use std::time::Duration;

use super::ledger::MEMORY;
use super::{Mark, Sample, Uplink};
use crate::frame::{Pulse, Report, Stamp};
use crate::seal::Tag;
use crate::{Time, ms};

/// The base rises by a millisecond this often, which is faster than two clocks drift apart.
const DRIFT: Duration = ms(4_000);
const LONGER_ROUTE: Duration = ms(25);
/// The jitter of one pulse that was not queued.
const JITTER: Duration = ms(5);
/// A route has become longer if this many reports in a row are late both ways, by this much.
const LASTING: u8 = 4;
const BOTH_WAYS: Duration = ms(10);
const MAX_MARKS: usize = 16;

#[derive(Default)]
pub(crate) struct Gauge {
    /// The pulses that may yet be reported, oldest first.
    marks: VecDeque<(u8, Mark)>,
    /// The least difference between the clocks, and when it last rose.
    base: Option<(u16, Time)>,
    /// Whether the base has seen a pulse that can't have been queued.
    calibrated: bool,
    shortest_trip: Option<Duration>,
    /// How many reports in a row were late both ways, and by how much at least.
    detour: Option<(u8, Duration)>,
}

impl Gauge {
    /// Notes a pulse that was just sent with this counter.
    pub fn mark(&mut self, now: Time, counter: u64, uplink: &Uplink) {
        // When a queue fills, the first pulses tell the most.
        while self.marks.pop_front_if(|(_, mark)| now - mark.place.at > MEMORY).is_some() {}
        if self.marks.len() < MAX_MARKS {
            self.marks.push_back((counter as u8, uplink.mark(now)));
        }
    }

    /// Takes the report that came in `pulse`.
    pub fn handle_report(
        &mut self,
        now: Time,
        link: Tag,
        pulse: &Pulse,
        report: &Report,
        uplink: &mut Uplink,
    ) {
        let reported = |&(counter, mark): &(u8, Mark)| {
            (counter, Stamp::of(mark.place.at)) == (report.counter, report.stamp)
        };
        let Some(place) = self.marks.iter().position(reported) else { return };
        let (_, mark) = self.marks[place];
        self.marks.drain(..=place);
        let difference = pulse.stamp.0.wrapping_sub(report.held_ms).wrapping_sub(report.stamp.0);
        // The first sample only sets the base, and must not pass for a lack of noise.
        let tells = self.base.is_some() || !mark.light;
        let (base, rose_at) = self.base.get_or_insert((difference, now));
        if now - *rose_at >= DRIFT {
            (*base, *rose_at) = (base.wrapping_add(1), now);
        }
        let queued =
            u64::try_from(difference.wrapping_sub(*base).cast_signed()).unwrap_or_else(|_| {
                *base = difference;
                0
            });
        let queued = ms(queued);
        let trip = (now - mark.place.at).saturating_sub(ms(report.held_ms.into()));
        let own = *self.shortest_trip.insert(trip.min(self.shortest_trip.unwrap_or(trip)));
        let shortest = *uplink.shortest_trip.insert(own.min(uplink.shortest_trip.unwrap_or(own)));
        // A link that was opened behind a queue takes that queue for its base, and seems longer.
        let doubt = if self.calibrated { JITTER.min(own - shortest) } else { own - shortest };
        let back = match pulse.flags & Pulse::QUEUED {
            0 => (trip - own).saturating_sub(queued),
            _ => Duration::ZERO,
        };
        if tells {
            let outward = queued < BOTH_WAYS || back < queued / 2;
            let sample = Sample { mark, queued, doubt, seen_at_rest: self.calibrated, outward };
            uplink.handle_sample(now, link, sample);
        }
        self.calibrated |= mark.light;
        self.follow_route(mark, queued, back);
    }

    /// Takes for the route's own a delay that lasts both ways, or that has no queue to blame.
    fn follow_route(&mut self, mark: Mark, out: Duration, back: Duration) {
        let (count, least) = self.detour.unwrap_or((0, Duration::MAX));
        let least = least.min(out).min(back);
        self.detour = (least >= BOTH_WAYS).then_some((count + 1, least));
        let (out, back) = match self.detour.take_if(|(count, _)| *count == LASTING) {
            Some(_) => (least, least),
            None if mark.light && out >= LONGER_ROUTE => (out / 2, back.min(out) / 2),
            None => return,
        };
        if let (Some((base, _)), Some(trip)) = (&mut self.base, &mut self.shortest_trip) {
            *base = base.wrapping_add(out.as_millis() as u16);
            *trip += out + back;
            self.calibrated = true;
            self.detour = None;
        }
    }
}
