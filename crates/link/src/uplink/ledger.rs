//! What was lately sent, and when some of it is known to have left the uplink.
//!
//! The uplink is one queue for all links, first in and first out. So a report on any link says when
//! everything before its datagram had left.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Time, ms};

/// There is an entry for each step in which anything was sent.
const STEP: Duration = ms(4);
/// How long entries are kept. A heartbeat is reported by the next one that comes back.
pub(super) const MEMORY: Duration = ms(1_500);
/// A rate is measured from a departure at least this much earlier, so that jitter matters little...
const BASELINE: Duration = ms(80);
/// ...or else from a queue that is taken to have been empty this much earlier.
const HORIZON: Duration = ms(600);

#[derive(Default)]
pub(super) struct Ledger {
    /// Bytes sent so far, with IP and UDP headers.
    total: u64,
    steps: VecDeque<Step>,
}

struct Step {
    /// Where it begins.
    start: Place,
    /// The latest that was reported.
    departure: Option<Departure>,
}

/// A moment, and the bytes sent until then.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    pub at: Time,
    pub total: u64,
}

/// How long the datagram that ends at a place was queued.
#[derive(Clone, Copy, Default)]
pub(super) struct Departure {
    pub place: Place,
    pub wait: Duration,
}

impl Ledger {
    pub fn add(&mut self, now: Time, bytes: u64) {
        if self.steps.back().is_none_or(|step| now - step.start.at >= STEP) {
            while self.steps.pop_front_if(|step| now - step.start.at > MEMORY + HORIZON).is_some() {
            }
            self.steps.push_back(Step { start: self.place(now), departure: None });
        }
        self.total += bytes;
    }

    pub fn place(&self, now: Time) -> Place {
        Place { at: now, total: self.total }
    }

    /// The bytes that were sent together with the last.
    pub fn burst(&self) -> u64 {
        self.steps.back().map_or(0, |step| self.total - step.start.total)
    }

    pub fn note(&mut self, departure: Departure) {
        if let Some(step) = self.count_before(departure.place).checked_sub(1) {
            self.steps[step].departure = Some(departure);
        }
    }

    /// The departure from which to measure `later`.
    pub fn anchor(&self, later: Departure) -> Option<Departure> {
        let departures = self.back_from(later.place).filter_map(|step| step.departure);
        departures
            .filter(|it| it.place.total < later.place.total)
            .find(|it| it.left_at() + BASELINE <= later.left_at())
    }

    /// The least rate, in bits a second, at which all that was sent after `anchor` could have left
    /// by `departure`.
    pub fn rate(&self, anchor: Option<Departure>, departure: Departure) -> u32 {
        let after = anchor.map_or(0, |anchor| anchor.place.total);
        let starts = self.back_from(departure.place).map(|step| step.start);
        let starts = starts.take_while(|start| start.total >= after).chain(anchor.map(Place::from));
        let rate = |start: Place| {
            bit_rate(departure.place.total - start.total, departure.left_at() - start.at)
        };
        starts.map(rate).max().unwrap_or(0)
    }

    /// When all that was sent after `departure` will have left, if none of it was dropped.
    pub fn drained_at(&self, departure: Departure, takes: impl Fn(u64) -> Duration) -> Time {
        let starts = self.steps.range(self.count_before(departure.place)..).map(|step| step.start);
        let ends = starts.map(|start| start.at + takes(self.total - start.total));
        ends.fold(departure.left_at() + takes(self.total - departure.place.total), Time::max)
    }

    /// Where the steps of the last `span` begin.
    pub fn start_of(&self, now: Time, span: Duration) -> Place {
        let first = self.steps.iter().find(|step| now - step.start.at <= span);
        first.map_or(self.place(now), |step| step.start)
    }

    fn count_before(&self, place: Place) -> usize {
        self.steps.partition_point(|step| step.start.total < place.total)
    }

    fn back_from(&self, place: Place) -> impl Iterator<Item = &Step> {
        let before = self.steps.range(..self.count_before(place)).rev();
        before.take_while(move |step| place.at - step.start.at <= HORIZON)
    }
}

/// In bits a second.
pub(super) fn bit_rate(bytes: u64, took: Duration) -> u32 {
    (bytes * 8_000_000 / took.as_micros().max(1) as u64).try_into().unwrap_or(u32::MAX)
}

impl Departure {
    pub fn left_at(&self) -> Time {
        self.place.at + self.wait
    }
}

impl From<Departure> for Place {
    fn from(departure: Departure) -> Self {
        Self { at: departure.left_at(), total: departure.place.total }
    }
}
