//! What keeps notes out of voice's way.
//!
//! A note for many draws a receipt from each, and those cost more than the note. So each flight
//! takes a spell of the call's time, in which the seats answer in turn. Everybody who gets it
//! reckons the same spell, after those before it, and sends no text of its own until they are over.
//! That bounds the packets of all authors together. An alert waits for nothing: only its receipts
//! and its repeats keep to the spells of their own lane.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::{Jam, Pressure};

/// The lanes, none of which waits for another.
pub(super) const URGENT: usize = 0;
pub(super) const ORDINARY: usize = 1;
pub(super) const REPORTS: usize = 2;

/// Each seat answers this long after the one before.
const TURNS: [Duration; 3] = [ms(1), ms(3), ms(2)];
/// What each byte of text adds to a spell: 64 kbit/s.
const PER_BYTE: Duration = Duration::from_micros(125);
/// A device that wakes to a backlog must not go on waiting for it.
const LONGEST_BACKLOG: Duration = ms(12_000);
/// Each seat sets out this long after the one before, so that most hear of another's flight in time.
pub(super) const STAGGER: Duration = ms(10);
/// Texts give way to a queue of this length, but each flight only for so long.
const QUEUE: Duration = ms(40);
const LONGEST_YIELD: Duration = ms(3_000);
const LOOK: Duration = ms(100);

/// The spells of one call, as this member reckons them.
#[derive(Default)]
pub(super) struct Pace {
    /// When those of each lane end.
    ends: [Time; 3],
    /// When our next texts may leave.
    free_at: Time,
    yields_since: Option<Time>,
}

impl Pace {
    /// Takes a flight of our own, to so many.
    pub fn note_sent(&mut self, now: Time, lane: usize, readers: usize, bytes: usize) {
        self.add(now, lane, readers, bytes);
        if lane == ORDINARY {
            (self.free_at, self.yields_since) = (self.ends[lane], None);
        }
    }

    /// Takes another's spread, to so many. Gives the turn of our `seat` to answer it.
    pub fn note_heard(
        &mut self,
        now: Time,
        lane: usize,
        (seat, readers): (u32, usize),
        bytes: usize,
    ) -> Time {
        let start = self.add(now, lane, readers, bytes);
        if lane == ORDINARY {
            self.free_at = self.ends[lane] + STAGGER * seat;
        }
        start + TURNS[lane] * (seat % readers.max(1) as u32)
    }

    /// Until when the receipts of this lane may only be waiting for their turns.
    pub fn end(&self, lane: usize) -> Time {
        self.ends[lane]
    }

    /// When to ask again, unless a flight of texts may leave now.
    pub fn hold(&mut self, now: Time, pressure: Pressure) -> Option<Time> {
        if now < self.free_at {
            return Some(self.free_at);
        }
        let is_pressed = pressure.jam >= Jam::Sure || pressure.wait.likely >= QUEUE;
        let since = *self.yields_since.get_or_insert(now);
        self.yields_since = is_pressed.then_some(since);
        (is_pressed && now < since + LONGEST_YIELD).then_some(now + LOOK)
    }

    /// Gives the start of the new spell.
    fn add(&mut self, now: Time, lane: usize, readers: usize, bytes: usize) -> Time {
        let start = self.ends[lane].clamp(now, now + LONGEST_BACKLOG);
        let bytes = if lane == ORDINARY { bytes as u32 } else { 0 };
        self.ends[lane] = start + TURNS[lane] * readers as u32 + PER_BYTE * bytes;
        start
    }
}
