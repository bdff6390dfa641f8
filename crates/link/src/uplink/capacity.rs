//! Infers a cap on the uplink from how long datagrams were queued.
//!
//! Each sample implies a rate: the bytes ahead of the datagram over the time that they took. Delay
//! has other causes, such as jitter or a busy host, and a false cap is costly. So a cap needs
//! samples whose delay *grows* with the bytes ahead, at *one* rate, which no other sample belies
//! and no prompt datagram has lately exceeded.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Mark, Uplink};
use crate::seal::Tag;
use crate::{Time, ms};

/// A datagram queued for less than this was prompt. Its true wait may be longer by as much again.
const PROMPT: Duration = ms(14);
/// One queued for this much longer than noise explains was held up.
const HELD_UP: Duration = ms(18);
/// The least delay ever seen on a link, from which waits are counted, had about this much jitter.
const BASE_ERROR: Duration = ms(4);
/// Three samples show a growing queue if each waited this much longer than the last...
const GROWTH: Duration = ms(8);
/// ...and two do if the second waited this much longer.
const STEEP_GROWTH: Duration = ms(60);
/// A queue is overflowing if it is this long and loses this share, for either pair.
const OVERFLOW: [(Duration, f32); 2] = [(ms(40), 0.4), (ms(160), 0.06)];
/// How much the wait in a full queue varies.
const OVERFLOW_SPREAD: Duration = ms(30);
/// How long a prompt datagram's rate rules out a lower cap.
const FLOOR_LIFETIME: Duration = ms(1_500);
/// A cap that nothing has run into for this long is forgotten.
const CAP_LIFETIME: Duration = ms(60_000);
/// Samples are compared only with those sent this shortly before or after.
const TRAIN: Duration = ms(400);
const MAX_TRAIN: usize = 16;
/// The same evidence in a row that lowers a cap, or shows an overflow.
const RUN: usize = 6;
/// The least bytes between the first and last samples of a growing queue.
const MIN_SPAN: u64 = 2_000;
const SLOWEST: u32 = 240_000;
pub(super) const MIN_CAPACITY: u32 = 64_000;

/// What became of one marked datagram.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub link: Tag,
    pub mark: Mark,
    pub queued: Duration,
    /// On its link, lately.
    pub loss: f32,
    /// If not, `queued` may be too short.
    pub calibrated: bool,
}

#[derive(Default)]
pub(super) struct Capacity {
    cap: Option<u32>,
    found_at: Time,
    held_up_at: Time,
    /// A rate that the uplink certainly reached, and when.
    floor: (u32, Time),
    /// The mean delay of datagrams that had nothing ahead of them.
    noise: Duration,
    /// Recent samples that had something ahead of them, in the order sent.
    train: VecDeque<Reading>,
}

struct Reading {
    sample: Sample,
    rate: u32,
    held_up: bool,
    /// Whether the rate depends on the wait, and is not just that at which we were sending.
    telling: bool,
}

impl Capacity {
    pub fn get(&self) -> Option<u32> {
        self.cap
    }

    /// A rate that the uplink is unlikely to be slower than.
    pub fn pessimistic(&self) -> u32 {
        self.cap.map_or((self.floor.0 / 4).max(SLOWEST), |cap| cap / 4 * 3)
    }

    pub fn handle_sample(&mut self, now: Time, sample: Sample, uplink: &Uplink) {
        if now - self.floor.1 > FLOOR_LIFETIME {
            self.floor.0 = 0;
        }
        if sample.mark.light {
            // Quick to rise, so that a change of weather is seen here before it is misread.
            let memory = if sample.queued > self.noise + HELD_UP { 4 } else { 16 };
            self.noise =
                (self.noise * (memory - 1) + sample.queued.min(self.noise + ms(100))) / memory;
        } else if self.record(sample, uplink) {
            self.held_up_at = now;
            self.review(now, uplink.links);
        } else if sample.queued < PROMPT && sample.calibrated {
            // A short span, because what was sent earlier may have been dropped and not carried.
            let rate = uplink.rate(sample.mark, 2 * PROMPT, sample.queued + PROMPT);
            self.floor = self.floor.max(((rate as f32 * (1.0 - sample.loss)) as u32, now));
        }
        let expired = now - self.held_up_at > CAP_LIFETIME;
        self.cap.take_if(|cap| expired || self.floor.0 / 4 * 3 > *cap);
    }

    /// Returns whether the sample was held up.
    fn record(&mut self, sample: Sample, uplink: &Uplink) -> bool {
        let held_up = sample.queued >= HELD_UP + 2 * self.noise;
        let wait =
            if held_up { sample.queued + BASE_ERROR - self.noise } else { sample.queued + PROMPT };
        let rate = uplink.rate(sample.mark, TRAIN, wait);
        let telling = held_up && uplink.rate(sample.mark, TRAIN, wait / 2) / 5 * 4 > rate;
        self.train.retain(|other| sample.mark.at - other.sample.mark.at <= TRAIN);
        if self.train.len() == MAX_TRAIN {
            self.train.pop_front();
        }
        if held_up || sample.calibrated {
            let place = self.train.partition_point(|r| r.sample.mark.total <= sample.mark.total);
            self.train.insert(place, Reading { sample, rate, held_up, telling });
        }
        held_up
    }

    fn review(&mut self, now: Time, links: usize) {
        // One slow peer must not pass for a slow uplink.
        let mut held_up = self.train.iter().filter(|r| r.held_up).map(|r| r.sample.link);
        if links > 2 && held_up.next().is_none_or(|first| held_up.all(|link| link == first)) {
            return;
        }

        let found = self.growing().or_else(|| self.overflowing()).or_else(|| self.lower());
        if let Some(rate) = found.filter(|&rate| rate >= (self.floor.0 / 5 * 4).max(MIN_CAPACITY)) {
            if self.cap.is_none() {
                self.found_at = now;
            }
            self.cap = Some(match self.cap {
                // Drops inflate a rate. If the cap has really risen so far, the floor will show it.
                Some(cap) if rate / 3 * 2 > cap => cap,
                // The longest waits of the first queue are reported last, and are the best measure.
                Some(_) if now - self.found_at < TRAIN => rate,

                Some(cap) if rate > cap => cap + (rate - cap) / 8,
                Some(cap) => cap - (cap - rate) / 3,
                None => rate,
            });
        }
    }

    /// The rate of some samples that show one queue growing.
    fn growing(&self) -> Option<u32> {
        let telling: Vec<_> = self.train.iter().filter(|reading| reading.telling).collect();
        let grows = |a: &Reading, b: &Reading, step: Duration| {
            b.sample.queued >= a.sample.queued + step.max(self.noise)
        };
        for (start, &first) in telling.iter().enumerate() {
            for (end, &last) in telling.iter().enumerate().skip(start + 1).rev() {
                let apart = last.sample.mark.total - first.sample.mark.total >= MIN_SPAN;
                let steep = grows(first, last, STEEP_GROWTH) && first.agrees(last, 10);
                let between = |r: &&Reading| {
                    grows(first, r, GROWTH)
                        && grows(r, last, GROWTH)
                        && r.agrees(first, 4)
                        && r.agrees(last, 4)
                };
                let steady =
                    || first.agrees(last, 4) && telling[start + 1..end].iter().any(between);
                if apart && (steep || steady()) && !self.train.iter().any(|r| r.belies(last)) {
                    // The longer the wait, the less of it is jitter.
                    let long = telling[..=end]
                        .iter()
                        .filter(|r| 2 * r.sample.queued >= last.sample.queued);
                    let mut rates: Vec<_> = long.map(|reading| reading.rate).collect();
                    rates.sort();
                    return Some(rates[(rates.len() - 1) / 2]);
                }
            }
        }
        None
    }

    /// If the queue filled unseen, what gets through is what was sent less what was lost.
    fn overflowing(&self) -> Option<u32> {
        let last = self.train.back()?.sample.queued;
        self.run(|&Reading { sample: Sample { queued, loss, .. }, rate, .. }| {
            let full = OVERFLOW.iter().any(|&(long, lossy)| queued >= long && loss >= lossy);
            let steady = queued.abs_diff(last) <= OVERFLOW_SPREAD;
            (full && steady).then_some((rate as f32 * (1.0 - loss)) as u32)
        })
    }

    /// A known cap is too high if datagrams keep waiting longer than it explains.
    fn lower(&self) -> Option<u32> {
        let cap = self.cap?;
        self.run(|reading| (reading.rate < cap - cap / 8).then_some(reading.rate.max(cap / 2)))
    }

    /// The highest rate that `judge` gives the latest samples, if all were held up and get one.
    fn run(&self, judge: impl Fn(&Reading) -> Option<u32>) -> Option<u32> {
        let mut latest = self.train.range(self.train.len().checked_sub(RUN)?..);
        latest.try_fold(0, |highest, r| Some(judge(r).filter(|_| r.held_up)?.max(highest)))
    }
}

impl Reading {
    /// Whether the two rates are within one part in `parts`.
    fn agrees(&self, other: &Self, parts: u32) -> bool {
        self.rate.abs_diff(other.rate) <= self.rate.min(other.rate) / parts
    }

    /// Only a queue that was full, and dropping, seems to let more through than its rate.
    fn belies(&self, other: &Self) -> bool {
        let left_at = |reading: &Self| reading.sample.mark.at + reading.sample.queued;
        let behind = self.sample.mark.total > other.sample.mark.total
            && left_at(self) + PROMPT >= left_at(other);
        self.rate / 3 * 2 > other.rate && !(self.held_up && behind)
    }
}
