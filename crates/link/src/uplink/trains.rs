//! The timing probes that were lately sent, and what became of them. Delays are in milliseconds.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::timers::STANDING_QUEUE;

const MAX_TRAINS: usize = 40;
/// So many late trains in a row seldom lose their last timing probe by chance.
const OVERFLOWS: usize = 2;
/// With no word of a wait it takes so many, each of which has had the second to be answered.
const BEHEADED: usize = 3;
const OVERDUE: Duration = ms(300);
/// The paths are lossy if the first so many of the second lose their heads.
const LOSSY: (usize, usize) = (5, 16);
/// The weather is rough if, in so many trains, a timing probe overtakes another by so many milliseconds.
const ROUGH: (usize, f32) = (24, 25.0);
/// A burst was shuffled if its last timing probe overtakes its head by so many, and their replies differ by fewer.
const SHUFFLED: (f32, f32) = (12.0, 4.0);
/// The jitter of one datagram, as a deviation: at first, and at least.
const USUAL_NOISE: f32 = 4.0;
const LEAST_NOISE: f32 = 2.5;

/// A token bucket is remembered for this long.
const BUCKET_LASTS: Duration = ms(900_000);

pub(crate) type TimingProbeId = u16;

/// A timing probe's way to its receiver, and the reply's way back.
#[derive(Clone, Copy)]
pub(crate) struct Delays {
    pub out: f32,
    pub back: f32,
}

/// What a reply tells.
#[derive(Clone, Copy)]
pub(crate) struct TrainSample {
    /// Each is off by a constant of the link's, since clocks differ.
    pub delays: Delays,
    /// The same, less the least that the link has had.
    pub waits: Delays,
    /// Whether the reply may have waited for its sender's own uplink.
    pub loaded: bool,
}

/// The timing probes that went to one link among the datagrams of one burst. The first is its *head*.
pub(super) struct Train {
    pub at: Time,
    /// How long the head would wait if the cap were right.
    foreseen: f32,
    /// How long its burst took to hand to the system.
    handover: f32,
    first_id: TimingProbeId,
    /// The bytes of the burst ahead of each timing probe, and its reply.
    pub timing_probes: Vec<(f32, Option<TrainSample>)>,
}

pub(super) struct Trains {
    /// Oldest first.
    all: VecDeque<Train>,
    next_id: TimingProbeId,
    /// Of one datagram's delay.
    variance: f32,
    /// The bytes that the uplink passes at once after a rest, and when that was last seen.
    bucket: (f32, Time),
    /// Earlier trains met another rate.
    pub fit_from: Time,
    /// The waits of earlier trains have been acted on.
    pub queue_from: Time,
}

impl Train {
    pub fn new(at: Time, foreseen: Duration, offsets: &[usize]) -> Self {
        let timing_probes = offsets.iter().map(|&offset| (offset as f32, None)).collect();
        Self {
            at,
            foreseen: foreseen.as_secs_f32() * 1e3,
            handover: 0.0,
            first_id: 0,
            timing_probes,
        }
    }

    pub fn head(&self) -> Option<TrainSample> {
        self.timing_probes[0].1
    }

    pub fn met_queue(&self) -> bool {
        self.head().is_some_and(|head| head.waits.out > super::queue::LATE / 2.0)
    }

    /// The bytes ahead of its last timing probe.
    pub fn length(&self) -> f32 {
        self.timing_probes.last().map_or(0.0, |(bytes, _)| *bytes)
    }

    /// How much longer that timing probe took than the head.
    pub fn spread(&self) -> Option<f32> {
        Some(self.timing_probes.last()?.1?.delays.out - self.head()?.delays.out)
    }

    /// Whether our own processor has spread it, and by more than a cap that takes this `pace` for each byte.
    pub fn was_held(&self, pace: f32) -> bool {
        let delays =
            self.timing_probes.iter().filter_map(|(_, sample)| Some(sample.as_ref()?.delays.out));
        let spread = delays.clone().fold(f32::MIN, f32::max) - delays.fold(f32::MAX, f32::min);
        self.handover > LEAST_NOISE.max(spread / 2.0).max(pace * self.length())
    }

    fn spread_of_replies(&self) -> f32 {
        let delays =
            self.timing_probes.iter().filter_map(|(_, sample)| Some(sample.as_ref()?.delays.back));
        delays.clone().fold(f32::MIN, f32::max) - delays.fold(f32::MAX, f32::min)
    }

    /// How much longer than foreseen the head waited.
    pub fn excess(&self) -> Option<f32> {
        Some(self.head()?.waits.out - self.foreseen)
    }

    pub fn place_of(&self, id: TimingProbeId) -> Option<usize> {
        let place = usize::from(id.wrapping_sub(self.first_id));
        self.timing_probes.get(place).filter(|(_, sample)| sample.is_none()).map(|_| place)
    }
}

impl Trains {
    pub fn add(&mut self, train: Train) -> TimingProbeId {
        let first_id = self.next_id;
        self.next_id = first_id.wrapping_add(train.timing_probes.len() as TimingProbeId);
        self.all.drain(..(self.all.len() + 1).saturating_sub(MAX_TRAINS));
        self.all.push_back(Train { first_id, ..train });
        first_id
    }

    pub fn note_handover(&mut self, at: Time, took: Duration) {
        let trains = self.all.iter_mut().rev().take_while(|train| train.at >= at);
        trains.for_each(|train| train.handover = took.as_secs_f32() * 1e3);
    }

    /// A burst that only `left_at` a later time is foreseen to come that much later.
    pub fn note_lag(&mut self, since: Time, left_at: Time) {
        let trains = self.all.iter_mut().rev().take_while(|train| train.at >= since);
        trains.for_each(|train| train.foreseen += (left_at - train.at).as_secs_f32() * 1e3);
    }

    pub fn sent_at(&self, id: TimingProbeId) -> Option<Time> {
        self.all.iter().rev().find_map(|train| train.place_of(id).map(|_| train.at))
    }

    /// Returns whether it is a head's.
    pub fn handle_sample(&mut self, id: TimingProbeId, sample: TrainSample) -> bool {
        let found = self.all.iter_mut().rev().find_map(|it| Some((it.place_of(id)?, it)));
        let Some((place, train)) = found else { return false };
        let other = train
            .timing_probes
            .iter()
            .enumerate()
            .find_map(|(at, timing_probe)| Some((at, timing_probe.1?)));
        train.timing_probes[place].1 = Some(sample);
        let Some((other_place, other)) = other else { return place == 0 };
        // No queue of ours explains a timing probe that overtakes another, or the spacing of the replies.
        let later =
            (sample.delays.out - other.delays.out) * if place > other_place { 1.0 } else { -1.0 };
        let of_replies = (sample.delays.back - other.delays.back).powi(2) / 2.0;
        let square = match sample.loaded || other.loaded {
            // Weather would have unsettled the replies too.
            true => later.min(0.0).powi(2).min(9.0 * of_replies),
            false => of_replies,
        };
        // Quick to rise, so that a change of weather is seen here before it is misread.
        let memory = if square > 9.0 * self.variance { 3.0 } else { 12.0 };
        self.variance += (square.min(100.0 * self.variance) - self.variance) / memory;
        self.variance = self.variance.max(LEAST_NOISE.powi(2));
        let at = train.at;
        if train.met_queue()
            && let Some(bytes) = super::rate::find_bucket(self, at)
        {
            self.bucket = (bytes.max(self.bucket(at)), at);
        }
        place == 0
    }

    /// Takes the uplink for a token bucket that passes any of our trains at once.
    pub fn assume_bucket(&mut self, now: Time) {
        self.bucket = (self.all.iter().map(Train::length).fold(self.bucket(now), f32::max), now);
    }

    /// The bytes that the uplink is known to pass at once after a rest.
    pub fn bucket(&self, now: Time) -> f32 {
        if now - self.bucket.1 < BUCKET_LASTS { self.bucket.0 } else { 0.0 }
    }

    /// The jitter of one datagram, as a deviation.
    pub fn noise(&self) -> f32 {
        self.variance.sqrt()
    }

    /// Whether the head of `train` waited longer than the backlog and jitter explain.
    pub fn is_late(&self, train: &Train) -> bool {
        train.excess().is_some_and(|excess| excess > super::queue::LATE + 3.0 * self.noise())
    }

    /// Newest first.
    pub fn since(&self, time: Time) -> impl Iterator<Item = &Train> + Clone {
        self.all.iter().rev().take_while(move |train| train.at >= time)
    }

    /// Whether the last timing probe of a burst at `at` is still awaited.
    pub fn awaits(&self, at: Time) -> bool {
        let timing_probes =
            self.since(at).filter(|train| train.at == at).flat_map(|train| &train.timing_probes);
        timing_probes
            .max_by_key(|timing_probe| timing_probe.0 as u32)
            .is_some_and(|(_, sample)| sample.is_none())
    }

    /// Whether the latest bursts in `span` have all lost their ends, as in a queue that is full.
    pub fn lose_their_ends(&self, span: Range<Time>) -> bool {
        let trains = self.since(span.start).filter(|it| it.at < span.end);
        let ends = trains.filter_map(|train| train.timing_probes.last());
        let ends = ends.filter(|end| end.0 >= super::LEAST_BURST as f32).take(OVERFLOWS);
        ends.filter(|(_, sample)| sample.is_none()).count() == OVERFLOWS
    }

    /// Whether the heads of the latest bursts have all come, and none of their ends by `now`.
    pub fn pass_only_heads(&self, now: Time) -> bool {
        let is_long = |it: &&Train| it.length() >= super::LEAST_BURST as f32;
        // On a long route an end may only be on its way, until a later head has passed it.
        let passed_at = self.all.iter().rfind(|it| it.head().is_some()).map_or(now, |it| it.at);
        let is_over = |it: &&Train| now - it.at >= OVERDUE && passed_at - it.at >= STANDING_QUEUE;
        let trains = self.since(self.fit_from).filter(is_over);
        let latest = trains.filter(is_long).take(BEHEADED);
        latest.filter(|it| it.head().is_some() && it.spread().is_none()).count() == BEHEADED
    }

    /// Whether many heads have lately been lost too, which is no overflow's doing.
    pub fn lose_their_heads(&self, now: Time) -> bool {
        let latest = self.all.iter().rev().filter(|it| now - it.at >= OVERDUE).take(LOSSY.1);
        latest.filter(|it| it.head().is_none()).count() >= LOSSY.0
    }

    /// Whether a timing probe has lately overtaken another by far, and the replies are unsteady too. If they
    /// are not, a little jitter has shuffled the burst on its way to a queue.
    pub fn is_rough(&self) -> bool {
        self.are_replies_unsteady()
            && self.all.iter().rev().take(ROUGH.0).any(|train| {
                let delays = train
                    .timing_probes
                    .iter()
                    .filter_map(|(_, sample)| Some(sample.as_ref()?.delays.out));
                delays.clone().zip(delays.skip(1)).any(|(first, second)| first - second > ROUGH.1)
            })
    }

    fn are_replies_unsteady(&self) -> bool {
        self.all.iter().rev().take(ROUGH.0).any(|train| train.spread_of_replies() > ROUGH.1 / 2.0)
    }

    /// Whether a queue further on has lately turned a little jitter into a timing probe far ahead of its head.
    /// Jitter that can do so by itself unsettles the replies too.
    pub fn is_shuffled(&self) -> bool {
        let shows = |train: &Train| {
            train.spread().is_some_and(|it| -it > SHUFFLED.0)
                && train.spread_of_replies() < SHUFFLED.1
        };
        self.all.iter().any(shows) && !self.are_replies_unsteady()
    }

    /// The most bits a second that a burst from `time` on has surely been carried at.
    pub fn shown_rate(&self, time: Time) -> u32 {
        let rate = |it: &Train| Some(it.length() / (it.spread()?.max(0.0) + 2.0 * self.noise()));
        (self.since(time).filter_map(rate).fold(0.0, f32::max) * 8_000.0) as u32
    }

    /// That of any timing probe from `time` on.
    pub fn longest_wait(&self, time: Time) -> Duration {
        let samples = self
            .since(time)
            .flat_map(|train| &train.timing_probes)
            .filter_map(|timing_probe| timing_probe.1);
        let wait = samples.map(|sample| sample.waits.out).fold(0.0, f32::max);
        Duration::from_secs_f32(wait.min(1_000.0) / 1e3)
    }

    /// That of the newest head that has been answered.
    pub fn latest_wait(&self) -> Duration {
        let wait = self.all.iter().rev().find_map(Train::head).map_or(0.0, |head| head.waits.out);
        Duration::from_secs_f32(wait.clamp(0.0, 1_000.0) / 1e3)
    }
}

impl Default for Trains {
    fn default() -> Self {
        let (all, next_id, bucket, fit_from, queue_from) = Default::default();
        Self { all, next_id, variance: USUAL_NOISE.powi(2), bucket, fit_from, queue_from }
    }
}
