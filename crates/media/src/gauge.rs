//! Whether the uplink can carry a frame to every listener, found out without flooding it.
//!
//! One frame goes to everybody as a train of packets, each asking for an answer. A thin uplink
//! spaces the packets out, so that the later ones are answered later than their round trips explain.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_link::{Incarnation, Time, ms};

/// A train that takes longer to leave would use more than 60% of the uplink.
const MAX_TRAIN: Duration = ms(12);
/// How long answers are waited for, beyond the round trip.
const PATIENCE: Duration = ms(250);
/// So few listeners cost about what forwarding costs, so they need no test first.
const FEW: usize = 8;
/// The pause between tests, which doubles while they find the uplink thin.
const FIRST_PAUSE: Duration = ms(1_000);
const MAX_DOUBLINGS: u32 = 5;
/// Stalls this close together have one cause.
const TOGETHER: Duration = ms(200);

/// What is known of our uplink.
#[derive(Default)]
pub struct Gauge {
    /// The size of the last train that left fast enough. Zero if the last did not.
    carries: Option<usize>,
    /// How many tests in a row have failed.
    failures: u32,
    rest_until: Time,
    /// Listeners whose direct frames stalled, and when.
    stalls: BTreeMap<Incarnation, Time>,
    train: Option<Train>,
    trains: u8,
}

struct Train {
    sent_at: Time,
    deadline: Time,
    /// In the order of sending: each listener's usual round trip, and this one.
    trips: BTreeMap<Incarnation, (Duration, Option<Duration>)>,
}

impl Gauge {
    /// Whether the uplink carries a mesh of this many listeners, if that is known.
    pub fn carries(&self, listeners: usize) -> Option<bool> {
        match self.carries {
            Some(0) => Some(false),
            tested => (listeners <= FEW.max(tested.unwrap_or(0) * 3 / 2)).then_some(true),
        }
    }

    /// Whether the next frame should be a train.
    pub fn wants_train(&mut self, now: Time, listeners: usize) -> bool {
        if self.train.as_ref().is_some_and(|train| train.deadline <= now) {
            self.conclude(now);
        }
        self.stalls.retain(|_, at| now - *at < TOGETHER);
        let doubtful = self.carries(listeners) != Some(true) || self.stalls.len() > 1;
        doubtful && self.train.is_none() && self.rest_until <= now
    }

    /// Starts a train to these listeners with these round trips. Returns the number to ping with.
    pub fn start(&mut self, now: Time, to: impl Iterator<Item = (Incarnation, Duration)>) -> u8 {
        let trips: BTreeMap<_, _> = to.map(|(peer, usual)| (peer, (usual, None))).collect();
        let slowest = trips.values().map(|(usual, _)| *usual).max().unwrap_or_default();
        self.train = Some(Train { sent_at: now, deadline: now + slowest + PATIENCE, trips });
        self.trains = self.trains.wrapping_add(1);
        self.trains
    }

    pub fn handle_pong(&mut self, now: Time, from: &Incarnation, number: u8) {
        let Some(train) = self.train.as_mut().filter(|_| number == self.trains) else { return };
        if let Some((_, trip)) = train.trips.get_mut(from) {
            trip.get_or_insert(now - train.sent_at);
        }
        let answers = train.trips.values().filter(|(_, trip)| trip.is_some()).count();
        if answers * 5 >= train.trips.len() * 4 {
            self.conclude(now);
        }
    }

    /// A listener that we serve directly hears nothing. If many say so, the uplink has shrunk.
    pub fn handle_stall(&mut self, now: Time, listener: Incarnation, listeners: usize) {
        self.stalls.insert(listener, now);
        if self.stalls.len() >= (listeners / 4).max(3) && self.carries != Some(0) {
            (self.carries, self.rest_until) = (Some(0), now + FIRST_PAUSE);
        }
    }

    fn conclude(&mut self, now: Time) {
        let Some(train) = self.train.take() else { return };
        match train.duration() {
            Some(duration) if duration > MAX_TRAIN.as_secs_f32() => {
                (self.carries, self.failures) = (Some(0), MAX_DOUBLINGS.min(self.failures + 1));
            }
            Some(_) => (self.carries, self.failures) = (Some(train.trips.len()), 0),
            None => {}
        }
        self.rest_until = now + FIRST_PAUSE * (1 << self.failures);
    }
}

impl Train {
    /// The seconds that the whole train took to leave, from the medians of the first and last
    /// thirds of the answers: jitter and odd links don't move those.
    fn duration(&self) -> Option<f32> {
        let lag = |(place, (usual, trip)): (usize, &(Duration, Option<Duration>))| {
            Some((place, (*trip)?.as_secs_f32() - usual.as_secs_f32()))
        };
        let mut answers: Vec<_> = self.trips.values().enumerate().filter_map(lag).collect();
        let (count, third) = (answers.len(), answers.len() / 3);
        if third == 0 {
            return None;
        }
        let mut median = |part: std::ops::Range<usize>| {
            let part = &mut answers[part];
            let place = part[third / 2].0;
            (place, part.select_nth_unstable_by(third / 2, |a, b| a.1.total_cmp(&b.1)).1.1)
        };
        let (first, last) = (median(0..third), median(count - third..count));
        Some((last.1 - first.1) / (last.0 - first.0) as f32 * self.trips.len() as f32)
    }
}
