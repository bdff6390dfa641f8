//! Our own uplink: what has been sent through it, and how fast bulk may follow.
//!
//! Nobody tells us of a cap. With none seen, everything leaves at once. Pulses are marked with how
//! much went before them, and their reports say how long they were queued, from which
//! [`Capacity`] infers a cap. From then on, bulk waits here, where media can pass it, and not in
//! the radio's queue, where media can't.

mod capacity;
mod gauge;
mod ledger;
mod overflow;

use std::time::Duration;

use self::capacity::{Capacity, Sample};
pub(crate) use self::gauge::Gauge;
use self::ledger::{Departure, Ledger, Place};
use crate::bucket::Bucket;
use crate::datagram::IP_OVERHEAD;
use crate::loss::Loss;
use crate::seal::Tag;
use crate::{THIN, Time, ms};

/// Bulk leaves only while the uplink's queue is thought to be shorter than this.
const TARGET_QUEUE: Duration = ms(10);
/// The share of the capacity that pacing uses, in percent, because the estimate may be high.
const USE: u64 = 92;
/// Signals may make the queue this long. Their bursts are what keeps the estimate honest.
const SIGNAL_QUEUE: Duration = ms(45);
/// Control gets one part in this many of the capacity, however much media there is.
const CONTROL_PARTS: u32 = 5;
/// Media that takes more than this share, in percent, makes the uplink busy.
const BUSY_SHARE: u32 = 42;
/// A radio is not thought to queue more than this, unless a datagram has waited longer.
const MAX_BACKLOG: Duration = ms(250);
/// With fewer bytes than this ahead of it, a datagram is not queued. With more than the second, a
/// queue would be worth measuring. More than the third are not counted.
const LIGHT: u64 = 600;
const LOADED: u64 = 1_800;
const MAX_AHEAD: u64 = 14_000;
/// While a cap could go unseen, this many links are a crowd if half are guests who are being served.
const CROWD: usize = 8;
/// Under load, media asks for a report once in this many bytes.
const GAUGE_SPACING: u64 = 700;
/// Listeners complain of what was sent in about this long.
const FLOOD_SPAN: Duration = ms(120);
/// An uplink is unlikely to be slower than this, even if a cap has just appeared.
const PESSIMISTIC: u64 = 360_000;

#[derive(Default)]
pub(crate) struct Uplink {
    /// How many links share it.
    pub links: usize,
    /// Over all links.
    pub inward_loss: Loss,
    /// Over all links.
    shortest_trip: Option<Duration>,
    capacity: Capacity,
    ledger: Ledger,
    /// The latest departure that is known, and on which link.
    newest: Option<(Tag, Departure)>,
    /// When a cap was last found.
    recounted_at: Time,
    /// When the uplink will have sent all that it was given.
    idle_at: Time,
    /// When control will have used less than its guaranteed part.
    control_at: Time,
    /// When media will have used less than makes the uplink busy.
    media_at: Time,
    /// The bytes that may still have been in its queue, at worst, and when.
    ahead: (u64, Time),
    /// The guests who have just been sent a message, and when, while a cap could go unseen.
    served: Vec<(Tag, Time)>,
    /// The bytes sent since a report was last asked for.
    ungauged: u64,
    gauges: Bucket<16, 3>,
    control_gauges: Bucket<16, 1>,
}

/// A datagram's place in all that was sent.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    place: Place,
    /// The bytes that were sent with it and before it.
    burst: u64,
    /// Whether it can't have been queued.
    light: bool,
    /// How long it would wait if the cap were right.
    foreseen: Duration,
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

    pub fn proven(&self, since: Time) -> u32 {
        self.capacity.proven(since)
    }

    pub fn suspect(&mut self, now: Time, capacity: u32) {
        self.capacity.suspect(now, capacity);
    }

    pub fn forget_hearsay(&mut self) {
        self.capacity.forget_hearsay();
    }

    pub fn handle_flood(&mut self, now: Time) {
        let sent = self.ledger.place(now).total - self.ledger.start_of(now, FLOOD_SPAN).total;
        if self.capacity.handle_flood(now, ledger::bit_rate(sent, FLOOD_SPAN)) {
            self.recount_backlog(now);
        }
    }

    /// The same, unless it is only suspected.
    pub fn measured(&self) -> Option<u32> {
        self.capacity().filter(|_| self.capacity.is_measured())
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
        let takes = self.time_to_send(length + 2 * IP_OVERHEAD) * 100 / BUSY_SHARE;
        self.media_at = (self.media_at.max(now) + takes).min(now + MAX_BACKLOG);
    }

    /// Assumes a cap before a crowd's fetches could hide one for good.
    pub fn serve_guest(&mut self, now: Time, to: Tag) {
        self.served.retain(|&(guest, at)| guest != to && now - at < MAX_BACKLOG);
        self.served.extend(self.capacity.is_blind().then_some((to, now)));
        if self.served.len() > CROWD / 2 && self.links >= CROWD {
            self.served.clear();
            self.capacity.take_care(now);
            self.recount_backlog(now);
        }
    }

    pub fn sent_control(&mut self, now: Time, length: usize) {
        self.control_at = now + self.time_to_send(length + IP_OVERHEAD) * CONTROL_PARTS;
    }

    pub fn sent(&mut self, now: Time, length: usize) {
        let bytes = (length + IP_OVERHEAD) as u64;
        self.ledger.add(now, bytes);
        self.ungauged += bytes;
        self.ahead = ((self.ahead(now) + bytes).min(MAX_AHEAD), now);
        let full_at = self.idle_at.max(now + MAX_BACKLOG);
        self.idle_at = full_at.min(self.idle_at.max(now) + self.time_to_send(bytes as usize));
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
        let due =
            self.ungauged >= GAUGE_SPACING && self.ahead(now) > LOADED && self.gauges.take(now, 1);
        if due {
            self.ungauged = 0;
        }
        due
    }

    /// Whether a probe should follow the control traffic so far. A founder's queue can fill with
    /// datagrams to strangers, whose reports show nothing because their links never saw it empty.
    pub fn poll_control_gauge(&mut self, now: Time) -> bool {
        let due = !self.capacity.is_measured()
            && self.links > 2
            && self.ungauged >= 3 * GAUGE_SPACING
            && self.ahead(now) >= LOADED * 5 / 2
            && self.control_gauges.take(now, 1);
        if due {
            self.ungauged = 0;
        }
        due
    }

    fn ahead(&self, now: Time) -> u64 {
        let micros = (now - self.ahead.1).min(ledger::MEMORY).as_micros() as u64;
        self.ahead.0.saturating_sub(micros * PESSIMISTIC / 8_000_000)
    }

    /// Marks the datagram that was just sent.
    fn mark(&self, now: Time) -> Mark {
        Mark {
            place: self.ledger.place(now),
            burst: self.ledger.burst(),
            light: self.ahead(now) < LIGHT,
            foreseen: self.backlog(now),
        }
    }

    fn handle_sample(&mut self, now: Time, link: Tag, sample: Sample) {
        let was_capped = self.capacity().is_some();
        let departure = self.capacity.handle_sample(now, sample, &self.ledger);
        let overflowed = self.capacity.watch_for_overflow(now, sample);
        departure.into_iter().for_each(|departure| self.ledger.note(departure));
        match (self.capacity(), departure) {
            (None, _) => self.idle_at = now,
            _ if !was_capped || overflowed => self.recount_backlog(now),
            (_, Some(departure)) => self.correct_backlog(now, link, departure),
            _ => {}
        }
    }

    /// Runs what was lately sent through the cap that has just been found. The reports that showed
    /// the cap are a round trip old, and the queue has grown since. Sending at the cap would keep
    /// it full, and dropping.
    fn recount_backlog(&mut self, now: Time) {
        self.recounted_at = now;
        let place = self.ledger.start_of(now, 2 * MAX_BACKLOG);
        self.idle_at = self.idle_after(now, Departure { place, wait: Duration::ZERO });
    }

    /// Believes what two links agree on, so a wrong cap never builds a queue for long.
    fn correct_backlog(&mut self, now: Time, link: Tag, departure: Departure) {
        // Much of what followed a datagram from before the cap may have been dropped.
        let flooded = departure.place.at < self.recounted_at && departure.wait < MAX_BACKLOG;
        if flooded || self.newest.is_some_and(|(_, newest)| newest.place.at > departure.place.at) {
            return;
        }
        let other = self.newest.replace((link, departure));
        if let Some((_, other)) = other.filter(|(other, _)| *other != link || self.links <= 2) {
            let [one, other] = [departure, other].map(|it| self.idle_after(now, it));
            self.idle_at = self.idle_at.clamp(one.min(other), one.max(other));
        }
    }

    fn idle_after(&self, now: Time, departure: Departure) -> Time {
        let drained_at =
            self.ledger.drained_at(departure, |bytes| self.time_to_send(bytes as usize));
        drained_at.min(now + MAX_BACKLOG.max(departure.wait))
    }
}
