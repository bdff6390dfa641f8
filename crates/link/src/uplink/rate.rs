//! The uplink's rate, from how far apart the timing probes of a train arrive.
//!
//! Timing probes that left together come out of a queue spaced by the bytes between them. Jitter spaces them
//! too, but not in proportion. A longer route, a pause and others' traffic delay them all alike, and
//! no clock or resting delay need be known. So one line is fitted through the latest trains, and one
//! test finds a cap, corrects it and drops it: is the slope too far from what we believe to be chance?
//!
//! A token bucket is the exception. After a rest it passes the start of a burst at once, so only a
//! train that meets a queue shows its rate. The others would drop the cap as soon as it is kept to.

use std::time::Duration;

use muster_base::{Time, ms};

use super::trains::{Train, Trains};

/// A higher rate, in bits a second, is no limit.
const WIDE: f32 = 25e6;
const SLOWEST: f32 = 32e3;
/// No lower rate is believed on the word of one train whose head met no queue.
const LEAST_LONE: f32 = super::LEAST_CAP as f32 * 0.75;
/// A burst that leaves in fewer milliseconds shows no cap. A wireless network spreads every burst a little.
pub(super) const LEAST_SPREAD: f32 = 30.0;
/// Nor does one of fewer bytes, by itself.
pub(super) const LEAST_TELLING: usize = 700;
/// The standard errors by which a slope must differ to overturn what we believe, and more for few
/// trains, which may be the first of rough weather.
const SURE: f32 = 4.5;
const HASTY: f32 = 12.0;
/// A slope that is fewer standard errors from zero is none.
const LIKELY: f32 = 2.5;
/// What has been seen of jitter counts as this many timing probes.
const PRIOR: f32 = 3.0;
/// Any jitter gives a short burst a steep slope. So it takes this many spacings, enough to show their
/// own jitter, and a rate that a wireless network could have, to find a cap from such bursts alone.
const MANY: f32 = 6.0;

/// Trains that are further apart than this may have met different caps.
const SAME_CAP: Duration = ms(20_000);
/// The standard errors by which their slopes must differ to show a token bucket. Few trains meet a
/// queue, and a bucket that is not there only delays the lifting of a cap.
const BUCKET_PROOF: f32 = 3.0;
/// A train on an idle uplink must be so many times as long as a token bucket to tell of the cap.
const BUCKETS: f32 = 4.0;

pub(super) struct CapEstimate {
    /// In bits a second.
    pub cap: Option<u32>,
    /// It holds for the trains from this one on.
    pub since: Time,
}

/// Least squares of delay on bytes, with a slope in common and an intercept for each train.
#[derive(Clone, Copy, Default)]
struct LeastSquares {
    xx: f32,
    xy: f32,
    yy: f32,
    freedom: f32,
    /// The trains, with a late head counted as one more.
    witnesses: f32,
    longest: f32,
    late: bool,
    since: Time,
}

pub(super) fn judge(trains: &Trains, cap: Option<u32>, sending: u32) -> Option<CapEstimate> {
    let believed = cap.map_or(0.0, |cap| 8_000.0 / cap as f32);
    let (mut fit, mut boldest) = (LeastSquares::default(), None::<(f32, LeastSquares)>);
    for train in trains.since(trains.fit_from).filter(|train| !train.was_held(believed)) {
        let fits_bucket = !train.met_queue() && train.length() <= BUCKETS * trains.bucket(train.at);
        if !(cap.is_some() && fits_bucket) && fit.add(train, trains.is_late(train)) {
            let surprise = (fit.slope() - believed).abs() / fit.error(trains.noise());
            // A rate far above what we send does not explain a queue: that one is others' doing.
            let explains = fit.late && fit.slope() * sending as f32 > 8_000.0 / 2.0;
            let matters = cap.is_some() || fit.slope() * fit.longest >= LEAST_SPREAD || explains;
            let sure = surprise > SURE + HASTY / fit.witnesses.powi(2);
            let steady = fit.freedom >= MANY && fit.slope() * SLOWEST < 8_000.0;
            let tells = cap.is_some() || fit.longest >= LEAST_TELLING as f32 || steady;
            // A receiver that is paused between two timing probes spreads them as the thinnest of uplinks would.
            let is_lone = cap.is_none() && fit.witnesses < 2.0;
            let tells = tells && !(is_lone && fit.slope() * LEAST_LONE > 8_000.0);
            if sure && matters && tells && boldest.is_none_or(|(most, _)| surprise > most) {
                boldest = Some((surprise, fit));
            }
        }
    }
    let clear = |fit: &LeastSquares, by: f32| fit.slope() > by * fit.error(trains.noise());
    let fit = boldest
        .map(|(_, fit)| fit)
        .or(Some(fit).filter(|it| cap.is_some() && clear(it, 2.0 * SURE)))?;
    let rate = Some(8_000.0 / fit.slope()).filter(|rate| clear(&fit, LIKELY) && *rate < WIDE);
    let found = rate.map(|rate| rate.max(SLOWEST) as u32);
    // The spacing of shuffled timing probes is too short as often as not, and would lift a cap that stands.
    let is_lower = found.is_some_and(|found| found / 5 * 4 < cap.unwrap_or(u32::MAX));
    found
        .or(cap)
        .filter(|_| is_lower || !trains.is_shuffled())
        .map(|_| CapEstimate { cap: found, since: fit.since })
}

/// The most milliseconds a byte that the trains from some time on leave likely, and when the last of them left.
pub(super) fn slowest_likely(trains: &Trains, since: Time) -> Option<(f32, Time)> {
    let (mut fit, mut last) = (LeastSquares::default(), None);
    for train in trains.since(since.max(trains.fit_from)) {
        last = last.or(fit.add(train, false).then_some(train.at));
    }
    last.map(|at| (fit.slope().max(0.0) + LIKELY * fit.error(trains.noise()), at))
}

/// The bytes that a token bucket passes at once, if the trains before one that met a queue `at` some
/// time show such a bucket: under the same cap, those that met none were spread less.
pub(super) fn find_bucket(trains: &Trains, at: Time) -> Option<f32> {
    let recent = || trains.since(Time::default()).filter(|it| it.at <= at && at - it.at < SAME_CAP);
    let is_spread = |train: &&Train| train.spread().is_some_and(|it| it >= LEAST_SPREAD);
    let capped_from = recent().filter(|it| it.met_queue() || is_spread(it)).last()?.at;
    let [mut rested, mut queued] = [LeastSquares::default(); 2];
    for train in recent().filter(|train| train.at >= capped_from && train.head().is_some()) {
        if train.met_queue() { &mut queued } else { &mut rested }.add(train, false);
    }
    let error = rested.error(trains.noise()).hypot(queued.error(trains.noise()));
    let is_bucket = rested.xx > 0.0
        && queued.xx > 0.0
        && queued.slope() - rested.slope() > BUCKET_PROOF * error;
    is_bucket.then(|| rested.longest * (1.0 - rested.slope().max(0.0) / queued.slope()))
}

/// What the trains of one burst at `at` show by `now`, in bits a second, if that is a limit. A timing probe
/// that has not been answered has taken at least until now.
pub(super) fn first_impression(trains: &Trains, at: Time, now: Time) -> Option<u32> {
    let trains_of_burst = || trains.since(at).filter(|it| it.at == at && !it.was_held(0.0));
    let stops =
        trains_of_burst().filter_map(|train| Some((train.head()?, &train.timing_probes[1..])));
    let stops = stops.flat_map(|(head, stops)| {
        let overdue = (now - at).as_secs_f32() * 1e3 - head.delays.out - head.delays.back;
        stops.iter().map(move |(bytes, sample)| match sample {
            Some(sample) => (*bytes as i32, *bytes, sample.delays.out - head.delays.out),
            None => (-(*bytes as i32), *bytes, overdue),
        })
    });
    // The furthest that was answered, or else the nearest.
    let (_, bytes, spread) = stops.max_by_key(|stop| stop.0)?;
    let timing_probes = trains_of_burst().flat_map(|train| &train.timing_probes);
    let whole = timing_probes.map(|timing_probe| timing_probe.0).fold(bytes, f32::max);
    let tells = spread > 3.0 * trains.noise() && spread * whole / bytes >= LEAST_SPREAD;
    tells.then_some((bytes * 8_000.0 / spread) as u32)
}

impl LeastSquares {
    /// Returns whether the train tells anything.
    fn add(&mut self, train: &Train, late: bool) -> bool {
        let points =
            train.timing_probes.iter().filter_map(|(x, it)| Some((*x, it.as_ref()?.delays.out)));
        let (count, sum_x, sum_y) =
            points.clone().fold((0.0, 0.0, 0.0), |sum, (x, y)| (sum.0 + 1.0, sum.1 + x, sum.2 + y));
        if count < 2.0 {
            return false;
        }
        for (bytes, delay) in points {
            let (x, y) = (bytes - sum_x / count, delay - sum_y / count);
            (self.xx, self.xy, self.yy) = (self.xx + x * x, self.xy + x * y, self.yy + y * y);
            self.longest = self.longest.max(bytes);
        }
        self.freedom += count - 1.0;
        self.witnesses += 1.0 + f32::from(late);
        (self.late, self.since) = (self.late || late, train.at);
        self.xx > 0.0
    }

    /// In milliseconds a byte.
    fn slope(&self) -> f32 {
        self.xy / self.xx
    }

    /// The slope's standard error.
    fn error(&self, noise: f32) -> f32 {
        let unexplained = (self.yy - self.xy * self.slope()).max(0.0);
        let variance = (unexplained + PRIOR * noise.powi(2)) / (self.freedom - 1.0 + PRIOR);
        (variance.max(noise.powi(2)) / self.xx).sqrt()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::uplink::{Delays, TrainSample};

    /// Pairs of timing probes around 1,600 bytes. Each gives how much longer the second took than its head,
    /// and then the same of their replies.
    fn trains(spreads: &[(f32, f32)]) -> Trains {
        let mut trains = Trains::default();
        for (at, (out, back)) in (1..).zip(spreads) {
            let at = Time::default() + ms(100 * at);
            let head = trains.add(Train::new(at, Duration::ZERO, &[0, 1_600]));
            for (id, out, back) in [(head, 0.0, 0.0), (head + 1, *out, *back)] {
                let delays = Delays { out, back };
                trains.handle_sample(id, TrainSample { delays, waits: delays, loaded: false });
            }
        }
        trains
    }

    fn cap(spreads: &[(f32, f32)], believed: Option<u32>) -> Option<u32> {
        judge(&trains(spreads), believed, 0).map_or(believed, |it| it.cap)
    }

    #[test]
    fn a_receiver_that_is_paused_between_two_timing_probes_shows_no_cap() {
        assert_eq!(cap(&[(200.0, 0.0)], None), None);
        assert_eq!(cap(&[(200.0, 0.0); 2], None), Some(64_000));
        assert_eq!(cap(&[(100.0, 0.0)], None), Some(128_000));
    }

    #[test]
    fn a_sender_that_is_paused_between_two_timing_probes_shows_no_cap() {
        let cap = |handover| {
            let mut trains = trains(&[(100.0, 0.0); 2]);
            trains.note_handover(Time::default(), ms(handover));
            judge(&trains, None, 0).and_then(|it| it.cap)
        };
        assert_eq!([cap(100), cap(10)], [None, Some(128_000)]);
    }

    #[test]
    fn jitter_that_lets_a_timing_probe_overtake_its_head_does_not_keep_a_false_cap() {
        let overtaken = [(-20.0, 1.0), (3.0, 2.0), (5.0, -1.0), (1.0, 0.0)];
        assert_eq!(cap(&overtaken, Some(64_000)), Some(64_000), "a queue has shuffled them");
        assert_eq!(cap(&[&[(2.0, 20.0)], &overtaken[..]].concat(), Some(64_000)), None);
    }
}
