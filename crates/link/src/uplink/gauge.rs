//! Measures, on one link, how long our pulses were queued on their way out.
//!
//! A report tells when a pulse arrived by the peer's clock. The clocks differ by some constant, so
//! the least difference ever seen stands for no queue. Round trips would not do: they also grow
//! with the queue on the peer's uplink.

use std::time::Duration;

use super::{Mark, Sample, Uplink};
use crate::frame::{Report, Stamp};
use crate::seal::Tag;
use crate::{Time, ms};

/// The base rises by a millisecond this often, which is faster than two clocks drift apart.
const DRIFT: Duration = ms(4_000);
const LONGER_ROUTE: Duration = ms(25);

#[derive(Default)]
pub(crate) struct Gauge {
    /// The last few pulses that we sent, newest first: a report may come after more have left.
    marks: [Option<(u8, Mark)>; 5],
    /// The least difference between the clocks, and when it last rose.
    base: Option<(u16, Time)>,
    /// Whether the base has seen a pulse that can't have been queued.
    calibrated: bool,
}

impl Gauge {
    /// Notes a pulse that is about to be sent with this counter.
    pub fn mark(&mut self, now: Time, counter: u64, uplink: &Uplink) {
        self.marks.rotate_right(1);
        self.marks[0] = Some((counter as u8, uplink.mark(now)));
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
        let reported = |&mut (counter, mark): &mut (u8, Mark)| {
            (counter, Stamp::of(mark.at)) == (report.counter, report.stamp)
        };
        let Some((_, mark)) = self.marks.iter_mut().find_map(|mark| mark.take_if(reported)) else {
            return;
        };
        let difference = sent.0.wrapping_sub(report.held_ms).wrapping_sub(report.stamp.0);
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
        uplink.handle_sample(now, Sample { link, mark, queued, loss, calibrated: self.calibrated });
        if mark.light {
            // With no queue to blame, a long delay means that the route itself has become longer.
            self.calibrated = queued < LONGER_ROUTE;
            if !self.calibrated {
                *base = base.wrapping_add(queued.as_millis() as u16 / 2);
            }
        }
    }
}
