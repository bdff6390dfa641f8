//! Our own uplink: what has been sent through it, and how fast bulk may follow.
//!
//! Nobody tells us of a cap. With none seen, everything leaves at once. Pulses are marked with how
//! much went before them, and their reports say how long they were queued, from which
//! [`Capacity`] infers a cap. From then on, bulk waits here, where media can pass it, and not in
//! the radio's queue, where media can't.

mod capacity;
mod gauge;
mod steering;
mod train;

use std::collections::VecDeque;
use std::time::Duration;

use self::capacity::{Capacity, Sample};
pub(crate) use self::gauge::Gauge;
use crate::bucket::Bucket;
use crate::datagram::IP_OVERHEAD;
use crate::loss::Loss;
use crate::{THIN, Time, ms};

/// Bulk leaves only while the uplink's queue is thought to be shorter than this.
const TARGET_QUEUE: Duration = ms(10);
/// The share of the capacity that pacing uses, in percent, because the estimate may be high.
const USE: u64 = 92;
/// Signals may make the queue this long. Their bursts are what keeps the estimate honest.
const SIGNAL_QUEUE: Duration = ms(45);
/// Control gets one part in this many of the capacity, however much media there is.
const CONTROL_PARTS: u32 = 5;
/// Media that takes more than one part in this many makes the uplink busy.
const BUSY_PARTS: u32 = 4;
/// No radio is thought to queue more than this.
const MAX_BACKLOG: Duration = ms(300);
/// With fewer bytes than this ahead of it, a datagram is not queued. With more than the second, a
/// queue would be worth measuring. More than the third are not counted.
const LIGHT: u64 = 600;
const LOADED: u64 = 1_800;
const MAX_AHEAD: u64 = 14_000;
/// Under load, media asks for a report once in this many bytes.
const GAUGE_SPACING: u64 = 700;
/// The history has an entry for each step in which anything was sent.
const STEP: Duration = ms(4);
const HISTORY: Duration = ms(1_000);

#[derive(Default)]
pub(crate) struct Uplink {
    /// How many links share it.
    pub links: usize,
    /// When there was last only one link that could measure it.
    pub lone_gauge_at: Option<Time>,
    /// Over all links.
    pub inward_loss: Loss,
    /// Over all links.
    shortest_trip: Option<Duration>,
    capacity: Capacity,
    /// Bytes sent so far, with IP and UDP headers.
    total: u64,
    /// Moments, and `total` just before each.
    history: VecDeque<(Time, u64)>,
    /// When the uplink will have sent all that it was given.
    idle_at: Time,
    /// The same without the margin that pacing keeps: what the cap itself predicts.
    drained_at: Time,
    /// When control will have used less than its guaranteed part.
    control_at: Time,
    /// When media will have used less than makes the uplink busy.
    media_at: Time,
    /// The bytes that may still have been in its queue, at worst, and when.
    ahead: (u64, Time),
    gauged_total: u64,
    gauges: Bucket<16, 3>,
    control_gauges: Bucket<16, 1>,
}

/// A datagram's place in all that was sent.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    at: Time,
    total: u64,
    light: bool,
    /// Whether there were too few links to tell a slow uplink from a slow peer.
    lone: bool,
    /// The wait that the cap of the time predicted.
    expected: Duration,
}

/// What waits for the uplink.
#[derive(Clone, Copy)]
pub(crate) enum Class {
    Signal,
    Bulk,
}

impl Uplink {
    /// In bits a second, once it has been seen to be a limit.
    pub fn capacity(&self) -> Option<u32> {
        self.capacity.get()
    }

    pub fn suspect(&mut self, now: Time, capacity: u32) {
        self.capacity.suspect(now, capacity);
    }

    pub fn handle_flood(&mut self, now: Time) {
        if self.capacity.handle_flood(now) {
            self.recount_backlog(now);
        }
    }

    pub fn is_thin(&self) -> bool {
        self.capacity().is_some_and(|capacity| capacity < THIN)
    }

    /// Whether the queue is longer than pacing ever makes it.
    pub fn is_congested(&self, now: Time) -> bool {
        self.backlog(now) > SIGNAL_QUEUE + TARGET_QUEUE
    }

    /// Whether media leaves little room for others' shards.
    pub fn is_busy(&self, now: Time) -> bool {
        self.media_at - now > MAX_BACKLOG / 3
    }

    /// At the pace that is kept. Zero with no cap.
    pub fn time_to_send(&self, bytes: usize) -> Duration {
        let micros = |capacity| bytes as u64 * 8_000_000 * 100 / USE / u64::from(capacity);
        Duration::from_micros(self.capacity().map_or(0, micros))
    }

    pub fn sent_media(&mut self, now: Time, length: usize) {
        let takes = self.time_to_send(length + 2 * IP_OVERHEAD) * BUSY_PARTS;
        self.media_at = (self.media_at.max(now) + takes).min(now + MAX_BACKLOG);
    }

    pub fn sent_control(&mut self, now: Time, length: usize) {
        self.control_at = now + self.time_to_send(length + IP_OVERHEAD) * CONTROL_PARTS;
    }

    pub fn sent(&mut self, now: Time, length: usize) {
        if self.history.back().is_none_or(|&(at, _)| now - at >= STEP) {
            while self.history.pop_front_if(|(at, _)| now - *at > HISTORY).is_some() {}
            self.history.push_back((now, self.total));
        }
        let bytes = (length + IP_OVERHEAD) as u64;
        self.total += bytes;
        self.ahead = ((self.ahead(now) + bytes).min(MAX_AHEAD), now);
        let takes = self.time_to_send(length + IP_OVERHEAD);
        self.idle_at = (self.idle_at.max(now) + takes).min(now + MAX_BACKLOG);
        self.drained_at = (self.drained_at.max(now) + takes * USE as u32 / 100).min(self.idle_at);
    }

    /// How long what has been sent will keep a capped uplink busy.
    pub fn backlog(&self, now: Time) -> Duration {
        self.idle_at - now
    }

    /// When a datagram of this class may next leave, if not now.
    pub fn blocked_until(&self, now: Time, class: Class) -> Option<Time> {
        let allowed = match class {
            Class::Signal => SIGNAL_QUEUE,
            Class::Bulk => TARGET_QUEUE,
        };
        let wait = self.backlog(now).saturating_sub(allowed).min(self.control_at - now);
        (!wait.is_zero()).then(|| now + wait)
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

    /// Whether a probe should follow the control traffic so far. A founder's queue can fill with
    /// datagrams to strangers, whose reports show nothing because their links never saw it empty.
    pub fn poll_control_gauge(&mut self, now: Time) -> bool {
        let due = self.capacity().is_none()
            && self.links > 2
            && self.total - self.gauged_total >= 3 * GAUGE_SPACING
            && self.ahead(now) >= LOADED * 5 / 2
            && self.control_gauges.take(now, 1);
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
        Mark {
            at: now,
            total: self.total,
            lone: self.links <= 2 || self.lone_gauge_at == Some(now),
            light: self.ahead(now) < LIGHT,
            expected: self.drained_at - now,
        }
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
        let was_thin = self.is_thin();
        let mut capacity = std::mem::take(&mut self.capacity);
        if let Some(queued) = capacity.handle_sample(now, sample, self) {
            self.idle_at = self.idle_at.max(now + queued.min(MAX_BACKLOG));
        }
        if capacity.get().is_none() {
            self.idle_at = now;
        }
        self.capacity = capacity;
        if self.is_thin() && !was_thin {
            self.recount_backlog(now);
        }
    }

    /// Runs what was lately sent through the cap that has just been found. The reports that showed
    /// the cap are a round trip old, and the queue has grown since. Sending at the cap would keep
    /// it full, and dropping.
    fn recount_backlog(&mut self, now: Time) {
        let recent = self.history.iter().filter(|&&(at, _)| now - at <= MAX_BACKLOG * 2);
        let left = recent.map(|&(at, total)| {
            self.time_to_send((self.total - total) as usize).saturating_sub(now - at)
        });
        let backlog = left.max().unwrap_or_default().min(MAX_BACKLOG);
        self.idle_at = self.idle_at.max(now + backlog);
        self.drained_at = self.drained_at.max(now + backlog * 2 / 3);
    }
}
