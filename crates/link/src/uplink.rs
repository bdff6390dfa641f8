//! Our own uplink: what has been sent through it, and how fast bulk may follow.
//!
//! Nobody tells us of a cap. With none seen, everything leaves at once. Pulses are marked with how
//! much went before them, and their reports say how long they were queued, from which
//! [`Capacity`] infers a cap. From then on, bulk waits here, where media can pass it, and not in
//! the radio's queue, where media can't.

mod capacity;
mod gauge;

use std::collections::VecDeque;
use std::time::Duration;

use self::capacity::{Capacity, MIN_CAPACITY, Sample};
pub(crate) use self::gauge::Gauge;
use crate::bucket::Bucket;
use crate::datagram::IP_OVERHEAD;
use crate::{Time, ms};

/// Bulk leaves only while the uplink's queue is thought to be shorter than this.
const TARGET_QUEUE: Duration = ms(10);
/// The share of the capacity that pacing uses, in percent, because the estimate may be high.
const USE: u64 = 92;
/// Below this many bits a second, parity costs more time than it saves.
const THIN: u32 = 6_000_000;
const BORROWING: Duration = ms(1_000);
/// No radio is thought to queue more than this.
const MAX_BACKLOG: Duration = ms(300);
/// With fewer bytes than this ahead of it, a datagram is not queued. With more than the second, a
/// queue would be worth measuring. More than the third are not counted.
const LIGHT: u64 = 600;
const LOADED: u64 = 1_800;
const MAX_AHEAD: u64 = 9_000;
/// Under load, media asks for a report once in this many bytes.
const GAUGE_SPACING: u64 = 700;
/// The history has an entry for each step in which anything was sent.
const STEP: Duration = ms(4);
const HISTORY: Duration = ms(1_000);

#[derive(Default)]
pub(crate) struct Uplink {
    /// How many links share it.
    pub links: usize,
    capacity: Capacity,
    /// Another member's capacity, which stands in for ours until then.
    borrowed: Option<(u32, Time)>,
    /// Bytes sent so far, with IP and UDP headers.
    total: u64,
    /// Moments, and `total` just before each.
    history: VecDeque<(Time, u64)>,
    /// When the uplink will have sent all that it was given.
    idle_at: Time,
    /// The bytes that may still have been in its queue, at worst, and when.
    ahead: (u64, Time),
    gauged_total: u64,
    gauges: Bucket<16, 3>,
}

/// A datagram's place in all that was sent.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    at: Time,
    total: u64,
    light: bool,
}

impl Uplink {
    /// In bits a second, once it has been seen to be a limit.
    pub fn capacity(&self) -> Option<u32> {
        self.capacity.get()
    }

    /// The capacity that bulk is paced to.
    pub fn pace(&self) -> Option<u32> {
        self.capacity().or(self.borrowed.map(|(capacity, _)| capacity))
    }

    /// Members' radios tend to be alike: if we know no cap, briefly assume one that another found.
    pub fn borrow_capacity(&mut self, now: Time, capacity: u32) {
        self.borrowed = Some((capacity.max(MIN_CAPACITY), now + BORROWING));
    }

    pub fn is_thin(&self) -> bool {
        self.pace().is_some_and(|capacity| capacity < THIN)
    }

    pub fn sent(&mut self, now: Time, length: usize) {
        if self.history.back().is_none_or(|&(at, _)| now - at >= STEP) {
            self.borrowed.take_if(|(_, until)| now >= *until);
            while self.history.pop_front_if(|(at, _)| now - *at > HISTORY).is_some() {}
            self.history.push_back((now, self.total));
        }
        let bytes = (length + IP_OVERHEAD) as u64;
        self.total += bytes;
        self.ahead = ((self.ahead(now) + bytes).min(MAX_AHEAD), now);
        if let Some(capacity) = self.pace() {
            let takes = Duration::from_micros(bytes * 8_000_000 * 100 / USE / u64::from(capacity));
            self.idle_at = (self.idle_at.max(now) + takes).min(now + MAX_BACKLOG);
        }
    }

    /// How long what has been sent will keep a capped uplink busy.
    pub fn backlog(&self, now: Time) -> Duration {
        self.idle_at - now
    }

    /// When bulk may next leave, if not now.
    pub fn blocked_until(&self, now: Time) -> Option<Time> {
        let queue = self.backlog(now);
        (queue > TARGET_QUEUE).then(|| now + (queue - TARGET_QUEUE))
    }

    /// Whether the next media datagram should ask for a report. Heartbeats would find a cap too,
    /// but only after most of a second of lost speech.
    pub fn poll_gauge(&mut self, now: Time) -> bool {
        let due = self.total - self.gauged_total >= GAUGE_SPACING
            && self.ahead(now) > LOADED
            && self.gauges.take(now, 1);
        if due {
            self.gauged_total = self.total;
        }
        due
    }

    fn ahead(&self, now: Time) -> u64 {
        let micros = (now - self.ahead.1).min(HISTORY).as_micros() as u64;
        self.ahead.0.saturating_sub(micros * u64::from(self.capacity.pessimistic()) / 8_000_000)
    }

    fn mark(&self, now: Time) -> Mark {
        Mark { at: now, total: self.total, light: self.ahead(now) < LIGHT }
    }

    /// The least rate, in bits a second, at which all that was sent in the `span` before `mark`
    /// could have left within `wait` after it.
    fn rate(&self, mark: Mark, span: Duration, wait: Duration) -> u32 {
        let before = self.history.iter().rev().skip_while(|&&(at, _)| at > mark.at);
        let rates = before.take_while(|&&(at, _)| mark.at - at <= span).map(|&(at, total)| {
            let micros = (mark.at + wait - at).as_micros() as u64;
            mark.total.saturating_sub(total) * 8_000_000 / micros
        });
        rates.max().unwrap_or(0).try_into().unwrap_or(u32::MAX)
    }

    fn handle_sample(&mut self, now: Time, sample: Sample) {
        let mut capacity = std::mem::take(&mut self.capacity);
        let unknown = capacity.get().is_none();
        capacity.handle_sample(now, sample, self);
        if unknown && capacity.get().is_some() {
            // It was found by filling its queue, which has yet to drain.
            self.idle_at = now + sample.queued;
        }
        self.capacity = capacity;
    }
}
