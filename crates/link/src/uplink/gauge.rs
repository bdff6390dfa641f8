//! Measures, on one link, how long our pulses were queued on their way out.
//!
//! A report tells when a pulse arrived by the peer's clock. The clocks differ by some constant, so
//! the least difference ever seen stands for no queue. Round trips would not do: they also grow
//! with the queue on the peer's uplink.

use std::collections::VecDeque;
use std::time::Duration;

use super::{HISTORY, Mark, Sample, Uplink};
use crate::frame::{Report, Stamp};
use crate::seal::Tag;
use crate::{Time, ms};

/// The base rises by a millisecond this often, which is faster than two clocks drift apart.
const DRIFT: Duration = ms(4_000);
const LONGER_ROUTE: Duration = ms(25);
/// A round trip within this much of the shortest on any link was probably not queued.
const SAME_TRIP: Duration = ms(15);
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
}

impl Gauge {
    /// Notes a pulse that is about to be sent with this counter.
    pub fn mark(&mut self, now: Time, counter: u64, uplink: &Uplink) {
        // When a queue fills, the first pulses tell the most.
        while self.marks.pop_front_if(|(_, mark)| now - mark.at > HISTORY).is_some() {}
        if self.marks.len() < MAX_MARKS {
            self.marks.push_back((counter as u8, uplink.mark(now)));
        }
    }

    /// Takes a report that the peer sent at `sent` by its own clock.
    pub fn handle_report(
        &mut self,
        now: Time,
        link: Tag,
        sent: Stamp,
        report: &Report,
        uplink: &mut Uplink,
    ) {
        let reported = |&(counter, mark): &(u8, Mark)| {
            (counter, Stamp::of(mark.at)) == (report.counter, report.stamp)
        };
        let Some(place) = self.marks.iter().position(reported) else { return };
        let (_, mark) = self.marks[place];
        self.marks.drain(..=place);
        let difference = sent.0.wrapping_sub(report.held_ms).wrapping_sub(report.stamp.0);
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
        let (queued, loss) = (ms(queued), f32::from(report.loss) / 255.0);
        let trip = (now - mark.at).saturating_sub(ms(report.held_ms.into()));
        let own = *self.shortest_trip.insert(trip.min(self.shortest_trip.unwrap_or(trip)));
        let shortest = *uplink.shortest_trip.insert(own.min(uplink.shortest_trip.unwrap_or(own)));
        let (calibrated, plausible) =
            (self.calibrated, self.calibrated || own <= shortest + SAME_TRIP);
        let outward = (trip - own).saturating_sub(queued) < queued / 2;
        if tells {
            uplink.handle_sample(
                now,
                Sample { link, mark, queued, loss, calibrated, plausible, outward },
            );
        }
        if mark.light {
            // With no queue to blame, a long delay means that the route itself has become longer.
            self.calibrated = queued < LONGER_ROUTE;
            if !self.calibrated {
                *base = base.wrapping_add(queued.as_millis() as u16 / 2);
            }
        }
    }
}
