//! Times one frame's packets to every listener, each of which asks for an answer.
//!
//! A thin uplink spaces the packets out, so that the later ones are answered later than their
//! round trips explain.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use muster_link::{Incarnation, Time, ms};

/// How long answers are waited for, beyond the usual round trip.
const PATIENCE: Duration = ms(250);

/// Packets that left together.
pub struct Train {
    /// The frame's sequence number, which the answers quote.
    pub sequence: u32,
    sent_at: Time,
    deadline: Time,
    /// In the order of sending: each listener's usual round trip, and this one.
    trips: BTreeMap<Incarnation, (Duration, Option<Duration>)>,
}

impl Train {
    /// A train to these listeners, with these usual round trips.
    pub fn new(
        now: Time,
        sequence: u32,
        to: impl Iterator<Item = (Incarnation, Duration)>,
    ) -> Self {
        let trips: BTreeMap<_, _> = to.map(|(peer, usual)| (peer, (usual, None))).collect();
        let slowest = trips.values().map(|(usual, _)| *usual).max().unwrap_or_default();
        Self { sequence, sent_at: now, deadline: now + slowest + PATIENCE, trips }
    }

    pub fn handle_answer(&mut self, now: Time, from: &Incarnation) {
        if let Some((_, trip)) = self.trips.get_mut(from) {
            trip.get_or_insert(now - self.sent_at);
        }
    }

    /// Whether enough have answered, or all who will.
    pub fn is_over(&self, now: Time) -> bool {
        let answers = self.trips.values().filter(|(_, trip)| trip.is_some()).count();
        answers * 5 >= self.trips.len() * 4 || self.deadline <= now
    }

    /// How long the whole train took to leave, from the medians of the first and last thirds of
    /// the answers: jitter and odd links don't move those. `None` if too few answered.
    pub fn duration(&self) -> Option<Duration> {
        let lag = |(place, (usual, trip)): (usize, &(Duration, Option<Duration>))| {
            Some((place, (*trip)?.as_secs_f32() - usual.as_secs_f32()))
        };
        let mut answers: Vec<_> = self.trips.values().enumerate().filter_map(lag).collect();
        let (count, third) = (answers.len(), answers.len() / 3);
        if third == 0 {
            return None;
        }
        let mut median = |part: Range<usize>| {
            let part = &mut answers[part];
            let place = part[third / 2].0;
            (place, part.select_nth_unstable_by(third / 2, |a, b| a.1.total_cmp(&b.1)).1.1)
        };
        let (first, last) = (median(0..third), median(count - third..count));
        let each = (last.1 - first.1).max(0.0) / (last.0 - first.0) as f32;
        Duration::try_from_secs_f32(each * self.trips.len() as f32).ok()
    }
}
