//! The uplink's rate, from how long our datagrams have waited.
//!
//! Timing probes are too rare to catch a cap as it appears, and a full queue drops them. So a few datagrams of
//! every burst of media are *watched*: their receivers speak up if they come late. While a queue
//! stands, it sends the bytes between two datagrams in the time between their arrivals.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Incarnation, Time};

use super::rate::LEAST_SPREAD;
use crate::frame::Stamp;
use crate::timers::WAITS_LAST;

const MAX_WATCHED: usize = 256;
const MAX_WAITS: usize = 24;
/// Two datagrams tell a rate if the later has waited this many milliseconds longer, beyond jitter. A
/// longer route delays both alike.
const RISE: f32 = 12.0;
/// All such rises must come to so many times that, and more for each pair that is out of order.
const PROOF: [f32; 2] = [2.0, 4.0];

/// A datagram's place in all that the device has sent.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub peer: Incarnation,
    pub at: Time,
    /// The bytes that had ever been sent, with it.
    pub total: u64,
    /// Word of its wait has waited too, so the queue may be the wireless network's.
    pub doubtful: bool,
}

#[derive(Default)]
pub(super) struct Watch {
    /// Oldest first.
    watched: VecDeque<Place>,
    /// Those that came late, in the order sent, with their waits in milliseconds.
    late: Vec<(Place, f32)>,
    /// When the uplink was last seen to have no queue.
    clear_at: Time,
}

impl Watch {
    pub fn add(&mut self, place: Place) {
        self.watched.drain(..(self.watched.len() + 1).saturating_sub(MAX_WATCHED));
        self.watched.push_back(place);
    }

    /// Forgets those sent `since` some time, if they `left_at` one so late that it would pass for a queue.
    pub fn note_handover(&mut self, since: Time, left_at: Time) {
        let is_late = |at: Time| (left_at - at).as_secs_f32() * 1e3 > RISE;
        if is_late(since) {
            self.watched.retain(|place| place.at < since || !is_late(place.at));
        }
    }

    /// Gives each once.
    pub fn take(&mut self, peer: Incarnation, sent: Stamp) -> Option<Place> {
        let found =
            self.watched.iter().rposition(|it| Stamp::of(it.at) == sent && it.peer == peer)?;
        self.watched.remove(found)
    }

    pub fn add_wait(&mut self, place: Place, wait: Duration) {
        self.late.drain(..(self.late.len() + 1).saturating_sub(MAX_WAITS));
        let index = self.late.partition_point(|(it, _)| it.total < place.total);
        self.late.insert(index, (place, wait.as_secs_f32() * 1e3));
        self.late.retain(|(it, _)| it.at >= self.clear_at && place.at - it.at < WAITS_LAST);
    }

    /// What was sent at `at` met no queue, so earlier waits are past, or were their receivers' own.
    pub fn clear(&mut self, at: Time) {
        self.clear_at = self.clear_at.max(at);
    }

    /// Whether more of so many `links` tell of waits than their own troubles explain. A receiver that
    /// has been paused tells of one.
    pub fn is_ours(&self, links: usize) -> bool {
        let several = self.late.windows(2).any(|two| two[0].0.peer != two[1].0.peer);
        self.late.len() > 2 && (several || links <= 1)
    }

    /// In bits a second, by the datagrams sent since `since`, whose jitter has the deviation `noise`.
    pub fn rate(&self, since: Time, noise: f32) -> Option<u32> {
        let (mut rates, mut proof, least) = (Vec::new(), 0.0, RISE + 3.0 * noise);
        for (index, (first, first_wait)) in self.since(since).enumerate() {
            for (second, second_wait) in self.since(since).skip(index + 1) {
                let rise = second_wait - first_wait;
                let apart = (second.at - first.at).as_secs_f32() * 1e3 + rise;
                // A queue keeps the order.
                proof -= PROOF[1] * f32::from(apart < -4.0 * noise);
                // Others' traffic cannot get between the datagrams of one burst.
                let alone = !(first.doubtful || second.doubtful)
                    || (first.at == second.at && rise > LEAST_SPREAD);
                if rise > least && alone {
                    proof += rise / least;
                    rates.push(((second.total - first.total) as f32 * 8_000.0 / apart) as u32);
                }
            }
        }
        rates.sort_unstable();
        // What a full queue has dropped between two makes it seem quicker.
        (proof >= PROOF[0]).then(|| rates[rates.len() / 3])
    }

    fn since(&self, since: Time) -> impl Iterator<Item = &(Place, f32)> {
        self.late.iter().filter(move |(place, _)| place.at >= since)
    }
}

#[cfg(test)]
mod tests {
    use muster_base::ms;

    use super::*;

    #[test]
    fn only_what_a_long_wake_has_held_up_goes_unwatched() {
        let (mut watch, peer) = (Watch::default(), Incarnation([1; 32]));
        let [earlier, woke_at, late_in_it] = [0, 20, 118].map(|it| Time::default() + ms(it));
        let all = [earlier, woke_at, late_in_it];
        all.into_iter().for_each(|at| watch.add(Place { peer, at, total: 0, doubtful: false }));
        watch.note_handover(woke_at, woke_at + ms(100));
        assert_eq!(all.map(|at| watch.take(peer, Stamp::of(at)).is_some()), [true, false, true]);
    }
}
