//! The queue that stands before our bursts, if it is the wireless network's.
//!
//! Heads that come late may have met a queue, or only a longer route. A queue that is overfed either
//! grows, or is full and drops. A route does neither. If the replies come late as well, the queue is
//! the wireless network's. If they do not, it is our own uplink's, which [`super::watch`] measures.

use std::time::Duration;

use super::trains::{Delays, Train, TrainSample, Trains};
use crate::timers::DETOUR;

/// A head is late if it waits this many milliseconds longer than the backlog and jitter explain.
pub(super) const LATE: f32 = 30.0;
/// No more late heads in a row are looked at.
const LONGEST_RUN: usize = 8;
/// So many timing probes must have been lost for a queue to count as full, and a third of them all.
const LOST: usize = 4;
/// With more jitter, in milliseconds, loss is the weather's. A full queue holds all alike.
const STEADY: f32 = 15.0;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum QueueVerdict {
    Clear,
    /// The newest head was late.
    Unsure,
    /// Heads have long been late, with no sign of a queue.
    Detour,
    /// The wireless network has a queue of this length.
    Crowded(Duration),
}

pub(super) fn judge(trains: &Trains) -> QueueVerdict {
    let recent = trains.since(trains.queue_from).skip_while(|train| train.head().is_none());
    let run = recent.take_while(|train| train.head().is_none() || trains.is_late(train));
    let heads: Vec<(&Train, TrainSample)> =
        run.clone().filter_map(|train| Some((train, train.head()?))).collect();
    let (Some(&(newest, last)), Some(&(oldest, _))) = (heads.first(), heads.last()) else {
        return QueueVerdict::Clear;
    };
    let (lasted, noise) = (newest.at - oldest.at, trains.noise());
    let heads = &heads[..heads.len().min(LONGEST_RUN)];
    let (oldest, first) = heads[heads.len() - 1];
    let span = (newest.at - oldest.at).as_secs_f32() * 1e3;
    if span == 0.0 {
        return QueueVerdict::Unsure;
    }

    let rise = last.waits.out - first.waits.out;
    let between = first.waits.out + rise / 5.0..last.waits.out - rise / 5.0;
    let grows = rise > 10.0 + 5.0 * noise
        && heads.iter().any(|(_, head)| between.contains(&head.waits.out))
        && heads.windows(2).all(|two| two[0].1.waits.out > two[1].1.waits.out - 4.0 * noise);
    // Only a timing probe that a later head has passed can be missed.
    let passed = run.filter(|train| (oldest.at..newest.at).contains(&train.at));
    let timing_probes = passed.flat_map(|train| &train.timing_probes);
    let lost = timing_probes.clone().filter(|(_, sample)| sample.is_none()).count();
    let full =
        noise < STEADY && rise > -2.0 * LATE && lost >= LOST && 3 * lost >= timing_probes.count();
    let alike = |waits: Delays| (waits.back - waits.out).abs() < waits.out / 3.0;
    let others = 3 * heads.iter().filter(|(_, it)| alike(it.waits)).count() > 2 * heads.len();
    let wait = last.waits.back.min(newest.excess().unwrap_or(0.0)).max(0.0);
    match grows || full {
        true if others => QueueVerdict::Crowded(Duration::from_secs_f32(wait / 1e3)),
        false if lasted > DETOUR => QueueVerdict::Detour,
        _ => QueueVerdict::Unsure,
    }
}
