//! Infers a cap on the uplink from how long datagrams were queued.
//!
//! Each sample implies a rate: the bytes ahead of the datagram over the time that they took. Delay
//! has other causes, such as jitter or a busy host, and a false cap is costly. So a cap needs
//! samples whose delay *grows* with the bytes ahead, at *one* rate, which no other sample belies
//! and no prompt datagram has lately exceeded.

use std::collections::VecDeque;
use std::time::Duration;

use super::steering::{Steering, Verdict};
use super::train::Train;
use super::{MAX_BACKLOG, Mark, Uplink};
use crate::seal::Tag;
use crate::{THIN, Time, ms};

/// A datagram queued for less than this was prompt. Its true wait may be longer by as much again.
const PROMPT: Duration = ms(14);
/// One queued for this much longer than noise explains was held up.
const HELD_UP: Duration = ms(18);
/// The least delay ever seen on a link, from which waits are counted, had about this much jitter.
const BASE_ERROR: Duration = ms(4);
/// A datagram with nothing ahead of it that is this late shows that routes have changed, or that a
/// host is stalling. Links then disagree about their delay for a while, which can look like a queue.
const UNEXPLAINED: Duration = ms(50);
const SETTLING: Duration = ms(2_000);
/// Samples show a growing queue if each waited this much longer than the last...
const GROWTH: Duration = ms(8);
/// ...or the last this much longer than the first.
const STEEP_GROWTH: Duration = ms(60);
/// Until the noise has been sampled this often and lately, or if it is above the second, it takes more of them.
const KNOWN_NOISE: u32 = 12;
const CALM: Duration = ms(8);
/// It then also takes a wait this long.
const BEYOND_JITTER: Duration = ms(80);
/// A queue may be overflowing if this much more is lost on the way out than on the way in, or
/// far less if the wait is long too.
const OVERFLOW: f32 = 0.2;
/// The cap that is then tried first, unless less is getting through.
const GUESS: u32 = 1_200_000;
/// A cap that is taken from another member lasts this long untested, and is not taken again for as
/// long once it is found false.
const SUSPICION: Duration = ms(20_000);
/// No lower cap is taken on another member's word: its own may come from a lossy radio.
const LEAST_SUSPICION: u32 = 800_000;
/// A cap that had to be raised because nothing waited for it lasts this long, unless something does.
const UNTESTED: Duration = ms(1_500);
/// How long a prompt datagram's rate rules out a lower cap.
const FLOOR_LIFETIME: Duration = ms(1_500);
/// A cap that nothing has run into for this long is forgotten.
const CAP_LIFETIME: Duration = ms(60_000);
/// Samples are compared only with those sent this shortly before or after.
const TRAIN: Duration = ms(400);
const MAX_TRAIN: usize = 16;
/// The same evidence in a row that shows an overflow.
const RUN: usize = 8;
/// The least bytes between the first and last samples of a growing queue.
const MIN_SPAN: u64 = 2_000;
const SLOWEST: u32 = 240_000;
const MIN_CAPACITY: u32 = 64_000;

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
    /// Whether `queued` is at least unlikely to be too short.
    pub plausible: bool,
    /// Whether the way back was not held up as well.
    pub outward: bool,
}

#[derive(Default)]
pub(super) struct Capacity {
    cap: Option<u32>,
    found_at: Time,
    /// What was sent before this may have left before the uplink shrank.
    flooded_at: Time,
    /// The cap before it was first lowered, and when to try that again: the queue that lowered it
    /// may have been left over from before it was found.
    retry: Option<(u32, Time)>,
    expires_at: Time,
    /// No cap is taken from another member before this.
    trusts_at: Time,
    /// Until then, waits are no evidence of a cap.
    unsettled_until: Time,
    steering: Steering,
    train: Train,
    /// When, and on which link, a wait began that no sample since has been spared.
    standing: Option<(Time, Tag)>,
    /// The links of the latest samples, while all show an overflow.
    dropping: Vec<Tag>,
    /// A rate that the uplink certainly reached, and when.
    floor: (u32, Time),
    /// The mean delay of datagrams that had nothing ahead of them.
    noise: Duration,
    noise_samples: u32,
    noise_at: Time,
    /// Recent samples that had something ahead of them, in the order sent.
    readings: VecDeque<Reading>,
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

    /// A rate that the uplink is unlikely to be slower than, even if a cap has just appeared.
    pub fn pessimistic(&self) -> u32 {
        (self.floor.0 / 4).max(self.cap.unwrap_or(0) / 2).clamp(SLOWEST, 2 * SLOWEST)
    }

    pub fn suspect(&mut self, now: Time, cap: u32) {
        let cap = cap.max(LEAST_SUSPICION);
        if self.cap.is_none() && now >= self.trusts_at && self.floor.0 / 4 * 3 <= cap {
            (self.cap, self.expires_at) = (Some(cap), now + SUSPICION);
            self.steering.restart(now);
        }
    }

    /// Returns false if a cap that low is known already.
    pub fn handle_flood(&mut self, now: Time) -> bool {
        if self.cap.is_some_and(|cap| cap <= GUESS) {
            return false;
        }
        (self.cap, self.expires_at, self.floor.0) = (Some(GUESS), now + SUSPICION, 0);
        self.steering.restart(now + MAX_BACKLOG / 2);
        self.flooded_at = now;
        true
    }

    /// Returns the length of a queue that this shows and that pacing did not know of.
    pub fn handle_sample(
        &mut self,
        now: Time,
        sample: Sample,
        uplink: &Uplink,
    ) -> Option<Duration> {
        if now - self.floor.1 > FLOOR_LIFETIME {
            self.floor.0 = 0;
        }
        let (before, mut queue) = (self.cap, None);
        if sample.mark.light {
            if sample.queued >= UNEXPLAINED {
                self.unsettled_until = now + SETTLING;
                self.cap.take_if(|_| now - self.found_at < TRAIN);
            }
            // Quick to rise, so that a change of weather is seen here before it is misread.
            let memory = if sample.queued > self.noise + HELD_UP { 4 } else { 16 };
            self.noise_at = now;
            self.noise_samples = (self.noise_samples + 1).min(KNOWN_NOISE);
            let memory = if self.noise_samples < KNOWN_NOISE {
                memory.min(self.noise_samples)
            } else {
                memory
            };
            self.noise =
                (self.noise * (memory - 1) + sample.queued.min(self.noise + ms(100))) / memory;
        } else {
            let (held_up, rate) = self.record(sample, uplink);
            if held_up
                && now >= self.unsettled_until
                && (self.cap.is_none() || now - self.found_at < TRAIN)
            {
                self.review(now, sample.mark.lone);
                // It was found by filling its queue, which has yet to drain.
                queue = self.cap.filter(|_| before.is_none()).map(|_| sample.queued);
            } else if let Some(cap) = self.cap {
                let verdict = self.steering.handle_sample(cap, sample, self.noise, rate);
                queue = verdict.and_then(|verdict| self.steer(now, verdict));
            }
            if self.cap.is_none()
                && sample.mark.lone
                && let Some(rate) = self.train.handle_sample(sample)
                && (self.floor.0..THIN).contains(&rate)
            {
                (self.cap, self.found_at, self.expires_at) = (Some(rate), now, now + CAP_LIFETIME);
                queue = Some(sample.queued);
            }
            if self.cap.is_none() && self.is_standing(sample) && rate > GUESS {
                (self.cap, self.expires_at, self.floor.0) = (Some(GUESS), now + SUSPICION, 0);
                queue = Some(sample.queued);
            }
            if self.cap.is_none_or(|cap| cap > 3 * GUESS)
                && now >= self.trusts_at.max(self.unsettled_until)
                && let Some(guess) = self.overflowing(sample, rate, uplink.inward_loss.share())
            {
                (self.cap, self.expires_at, self.floor.0) = (Some(guess), now + SUSPICION, 0);
                queue = Some(MAX_BACKLOG / 2);
            }
            if sample.queued < PROMPT && sample.calibrated && sample.mark.at >= self.flooded_at {
                // A short span, because what was sent earlier may have been dropped and not carried.
                let rate = uplink.rate(sample.mark, 2 * PROMPT, sample.queued + PROMPT);
                self.floor = self.floor.max(((rate as f32 * (1.0 - sample.loss)) as u32, now));
            }
        }
        // A cap that is already in doubt takes less to refute.
        let beaten = if now < self.trusts_at { self.floor.0 } else { self.floor.0 / 2 };
        if self.cap.take_if(|cap| beaten > *cap).is_some() {
            self.trusts_at = now + SUSPICION;
        }
        let retry = self.retry.take_if(|(_, at)| now >= *at).map_or(0, |(cap, _)| cap / 20 * 19);
        self.cap =
            self.cap.filter(|_| now < self.expires_at).map(|cap| cap.max(retry).max(MIN_CAPACITY));
        if self.cap != before {
            self.steering.restart(now + queue.unwrap_or_default());
        }
        queue
    }

    fn steer(&mut self, now: Time, verdict: Verdict) -> Option<Duration> {
        let before = self.expires_at;
        self.expires_at = now + CAP_LIFETIME;
        match verdict {
            Verdict::Lower(cap, queue) => {
                let early = now - self.found_at < SETTLING && self.retry.is_none();
                self.retry =
                    self.cap.replace(cap).filter(|_| early).map(|old| (old, now + SETTLING / 2));
                return Some(queue);
            }
            Verdict::Raise { cap, tested: false } if cap >= THIN / 2 => {
                (self.cap, self.trusts_at) = (None, now + SUSPICION);
            }
            Verdict::Raise { cap, tested: false } => {
                (self.cap, self.expires_at) = (Some(cap), before.min(now + UNTESTED));
                self.trusts_at = now + SUSPICION;
            }
            Verdict::Raise { cap, tested: true } => self.cap = Some(cap),
            Verdict::Holds => {}
        }
        None
    }

    /// Returns whether the sample was held up, and the rate that it implies.
    fn record(&mut self, sample: Sample, uplink: &Uplink) -> (bool, u32) {
        let held_up = sample.queued >= HELD_UP + 2 * self.noise;
        let wait =
            if held_up { sample.queued + BASE_ERROR - self.noise } else { sample.queued + PROMPT };
        let rate = uplink.rate(sample.mark, TRAIN, wait);
        let telling = held_up && uplink.rate(sample.mark, TRAIN, wait / 2) / 5 * 4 > rate;
        self.readings.retain(|other| sample.mark.at - other.sample.mark.at <= TRAIN);
        if self.readings.len() == MAX_TRAIN {
            self.readings.pop_front();
        }
        if held_up || sample.calibrated {
            let place = self.readings.partition_point(|r| r.sample.mark.total <= sample.mark.total);
            self.readings.insert(place, Reading { sample, rate, held_up, telling });
        }
        (held_up, rate)
    }

    /// Looks for a cap, or for a better measure of the one just found.
    fn review(&mut self, now: Time, lone: bool) {
        // One slow peer must not pass for a slow uplink.
        let mut held_up = self.readings.iter().filter(|r| r.held_up).map(|r| r.sample.link);
        if !lone && held_up.next().is_none_or(|first| held_up.all(|link| link == first)) {
            return;
        }
        let found = self.growing(now);
        if let Some(rate) = found.filter(|&rate| rate >= (self.floor.0 / 5 * 4).max(MIN_CAPACITY)) {
            if self.cap.is_none() {
                (self.found_at, self.expires_at) = (now, now + CAP_LIFETIME);
            }
            // The longest waits of the first queue are reported last, and are the best measure,
            // until drops inflate them.
            self.cap = self.cap.filter(|&cap| rate / 5 * 4 > cap).or(Some(rate));
        }
    }

    /// The rate of some samples that show one queue growing.
    fn growing(&self, now: Time) -> Option<u32> {
        let telling: Vec<_> = self.readings.iter().filter(|reading| reading.telling).collect();
        let calm = self.noise_samples == KNOWN_NOISE
            && self.noise <= CALM
            && now - self.noise_at < SETTLING;
        let grows = |a: &Reading, b: &Reading, step: Duration| {
            b.sample.queued >= a.sample.queued + step.max(self.noise)
        };
        for (start, &first) in telling.iter().enumerate() {
            for (end, &last) in telling.iter().enumerate().skip(start + 1).rev() {
                let apart = last.sample.mark.total - first.sample.mark.total >= MIN_SPAN;
                let agreeing = telling[start..=end].iter().filter(|r| r.agrees(last, 4));
                let (steps, _) = agreeing.clone().fold((1, first), |(steps, top), &reading| {
                    if grows(top, reading, GROWTH) { (steps + 1, reading) } else { (steps, top) }
                });
                let steep = calm && grows(first, last, STEEP_GROWTH) && first.agrees(last, 10);
                // Among many samples, jitter alone lines up a few.
                let steady = first.agrees(last, 4)
                    && if calm {
                        steps >= 3
                    } else {
                        steps >= 5 && last.sample.queued >= BEYOND_JITTER && last.rate < THIN
                    }
                    && 3 * agreeing.count() >= 2 * (end + 1 - start);
                if apart && (steep || steady) && !self.readings.iter().any(|r| r.belies(last)) {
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

    /// A speaker's full queue passes the same few datagrams of each frame, so the links that report
    /// lose nothing. But they all go on waiting, and only on the way out.
    fn is_standing(&mut self, sample: Sample) -> bool {
        if sample.queued >= BEYOND_JITTER && sample.outward {
            let (since, link) = *self.standing.get_or_insert((sample.mark.at, sample.link));
            let lasted = sample.mark.at - since;
            self.standing.take_if(|_| lasted > TRAIN * 3);
            return (TRAIN / 2..=TRAIN * 3).contains(&lasted) && link != sample.link;
        }
        self.standing.take_if(|(since, _)| sample.plausible && sample.mark.at > *since);
        false
    }

    /// A queue that filled unseen, or is too short to see, shows only by dropping on every link.
    fn overflowing(&mut self, sample: Sample, rate: u32, inward_loss: f32) -> Option<u32> {
        let full = sample.calibrated && sample.queued >= BEYOND_JITTER + 2 * self.noise;
        if sample.loss < 1.5 * inward_loss + if full { OVERFLOW / 8.0 } else { OVERFLOW } {
            self.dropping.clear();
            return None;
        }
        // A lossy radio drops as much, but what it passes has not waited at all.
        if sample.plausible && sample.queued < self.noise + BASE_ERROR {
            self.dropping.pop();
            return None;
        }
        self.dropping.push(sample.link);
        let links = std::mem::take(Some(&mut self.dropping).filter(|links| links.len() == RUN)?);
        let several = links.iter().any(|&link| link != sample.link);
        (several && rate > 2 * SLOWEST)
            .then_some(GUESS.min((rate as f32 * (1.0 - sample.loss)) as u32))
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
