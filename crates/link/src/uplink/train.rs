//! Measures the uplink from one burst, with one link and no knowledge of its delay.
//!
//! A founder's first view fills its queue before any link has seen that empty. But pulses that
//! leave together, with bulk between them, arrive as far apart as that bulk took.

use std::time::Duration;

use super::capacity::Sample;
use crate::ms;

const PULSES: usize = 5;
/// Pulses sent this close together are one burst.
const BURST: Duration = ms(10);
/// Less spread than this could be jitter.
const MIN_SPREAD: Duration = ms(45);

/// The samples of one burst on one link, each of which waited longer than the last.
#[derive(Default)]
pub(super) struct Train(Vec<Sample>);

impl Train {
    /// Returns the uplink's bits a second, once both halves of the burst agree on them.
    pub fn handle_sample(&mut self, sample: Sample) -> Option<u32> {
        let follows = |last: &Sample| {
            last.link == sample.link
                && sample.mark.at - last.mark.at <= BURST
                && sample.mark.total > last.mark.total
        };
        if !self.0.last().is_some_and(follows) {
            self.0.clear();
        }
        self.0.retain(|earlier| earlier.queued < sample.queued);
        self.0.drain(..self.0.len().saturating_sub(2 * PULSES));
        self.0.push(sample);
        let (first, middle) = (self.0[0], self.0[self.0.len() / 2]);
        if self.0.len() < PULSES || sample.queued - first.queued < MIN_SPREAD {
            return None;
        }
        let (early, late) = (rate(first, middle), rate(middle, sample));
        (early.max(late) / 2 < early.min(late)).then(|| rate(first, sample))
    }
}

fn rate(first: Sample, last: Sample) -> u32 {
    let took = (last.mark.at - first.mark.at) + (last.queued - first.queued);
    ((last.mark.total - first.mark.total) as f64 * 8.0 / took.as_secs_f64()) as u32
}
