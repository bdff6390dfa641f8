//! Notices a queue that stands, whatever its rate.
//!
//! A queue that is full when links open passes for the length of their routes. Their waits then
//! disagree with the others', which passes for noise, and so fit no rate. But noise also lets some
//! datagrams through promptly, and a standing queue lets none.

use std::time::Duration;

use super::capacity::Sample;
use super::ledger::{Departure, bit_rate};
use crate::ms;

/// How much longer than foreseen each datagram of a run has waited.
const UNFORESEEN: Duration = ms(80);
/// A run has this many datagrams, and one more for each such amount of noise.
const RUN: u32 = 4;
const NOISE_STEP: Duration = ms(6);
/// Its first and last were sent at least this far apart. Under a cap the queue may be draining,
/// which takes longer to see.
const SPAN: Duration = ms(60);
const CAPPED_SPAN: Duration = ms(180);
/// A wait that shrinks by less than one part in this many of the time that passes is standing.
const DRAIN_PARTS: u32 = 4;

/// The run of long waits so far.
#[derive(Default)]
pub(super) struct Overflow {
    first: Option<Departure>,
    length: u32,
}

impl Overflow {
    /// Returns a rate, in bits a second, that has been shown to be too high.
    pub fn handle_sample(&mut self, sample: Sample, noise: Duration, capped: bool) -> Option<u32> {
        let this = Departure { place: sample.mark.place, wait: sample.queued + sample.doubt };
        if this.wait < sample.mark.foreseen + UNFORESEEN {
            *self = Self::default();
            return None;
        }
        if !sample.outward || sample.mark.light {
            return None;
        }
        self.length += 1;
        let first = *self.first.get_or_insert(this);
        let span = this.place.at - first.place.at;
        if span < if capped { CAPPED_SPAN } else { SPAN }
            || self.length < RUN + noise.div_duration_f32(NOISE_STEP) as u32
        {
            return None;
        }
        if this.wait + span / DRAIN_PARTS < first.wait {
            self.first = Some(this);
            return None;
        }
        *self = Self::default();
        Some(bit_rate(this.place.total - first.place.total, span))
    }
}

#[cfg(test)]
mod tests {
    use super::super::Mark;
    use super::super::ledger::Place;
    use super::*;
    use crate::Time;

    /// The first finding, if any, when 1 Mbit/s is sent and a datagram is reported every 20 ms. Half
    /// of them took links that were opened behind the queue.
    fn finding(wait_ms: impl Fn(u64) -> u64, noise: Duration, capped: bool) -> Option<u32> {
        let mut overflow = Overflow::default();
        (0..40).find_map(|turn| {
            let place = Place { at: Time::default() + ms(20 * turn), total: 2_500 * turn };
            let mark = Mark { place, burst: 2_500, light: false, foreseen: Duration::ZERO };
            let (wait, seen_at_rest) = (ms(wait_ms(turn)), turn % 2 == 0);
            let queued = wait * u32::from(seen_at_rest);
            let sample = Sample { mark, queued, doubt: wait - queued, seen_at_rest, outward: true };
            overflow.handle_sample(sample, noise, capped)
        })
    }

    #[test]
    fn a_full_queue_is_found_though_half_the_links_hide_it_and_it_passes_for_noise() {
        assert_eq!(finding(|_| 200, ms(120), false), Some(1_000_000));
    }

    #[test]
    fn neither_jitter_nor_a_queue_that_drains_is_taken_for_one() {
        assert_eq!(finding(|turn| turn * 97 % 300, ms(60), false), None);
        assert_eq!(finding(|turn| 250u64.saturating_sub(8 * turn), ms(5), true), None);
    }
}
