//! When a newcomer's vote may be counted on to seat the rest of its crowd.
//!
//! A crowd may die of what a seat brings: the download, or the audio on its shared uplink. A newcomer
//! shows its seat before that, so it must also be heard some time later.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_base::{IdMap, Incarnation, Time, ms};

use crate::presence::Reach;

/// For how long a newcomer must have lived in its seat: see `journal/crowds-that-vanish.md`.
const PROBATION: Duration = ms(100);

/// When each member was first seen to have taken its seat.
#[derive(Default)]
pub(crate) struct Probation(IdMap<Incarnation, Time>);

impl Probation {
    pub fn watch(&mut self, now: Time, seats: &[Reach]) {
        if self.0.len() > seats.len() {
            let voices = BTreeSet::from_iter(seats.iter().map(|seat| seat.voice));
            self.0.retain(|voice, _| voices.contains(voice));
        }
        for seat in seats.iter().filter(|seat| seat.has_taken_seat) {
            let taken_at = self.0.entry(seat.voice).or_insert(now);
            // A returner is the same incarnation in a new seat.
            if Some(*taken_at) < seat.seated_at {
                *taken_at = now;
            }
        }
    }

    pub fn is_over(&self, seat: &Reach) -> bool {
        self.0.get(&seat.voice).is_some_and(|taken_at| seat.heard_at >= Some(*taken_at + PROBATION))
    }
}
