//! What keeps notes out of voice's way.
//!
//! A note for many draws a receipt from each, and those cost more than the note. So each flight
//! takes a spell of the call's time, in which the seats answer in turn. Everybody who gets it
//! reckons the same spell, after those before it, and sends no text of its own until they are over.
//! That bounds the packets of all authors together. An alert waits for nothing: only its receipts
//! and its repeats keep to the spells of their own lane.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::{Jam, Past, Pressure};

/// The lanes, none of which waits for another.
pub(super) const URGENT: usize = 0;
pub(super) const ORDINARY: usize = 1;
pub(super) const REPORTS: usize = 2;

/// Each seat answers this long after the one before.
const TURNS: [Duration; 3] = [ms(1), ms(3), ms(2)];
/// What each byte of text adds to a spell: 64 kbit/s.
const PER_BYTE: Duration = Duration::from_micros(125);
/// For a minute after any queue, the last spread's bytes are waited for so many times more, up to a
/// limit. With its parity, a spread puts about three times its length on a link that it crosses.
const THRIFT: u32 = 15;
const LONGEST_THRIFT: Duration = ms(2_000);
/// A device that wakes to a backlog must not go on waiting for it.
const LONGEST_BACKLOG: Duration = ms(12_000);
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
    /// The part of the last spell of texts that was for bytes which were spread.
    last_spread: Duration,
    yields_since: Option<Time>,
}

impl Pace {
    /// Takes a flight of our own to so many, with the bytes that were spread and those sent to each.
    /// After a spread, any other author goes first.
    pub fn note_sent(
        &mut self,
        now: Time,
        lane: usize,
        readers: usize,
        [spread, each]: [usize; 2],
    ) {
        let start = self.add(now, lane, readers, spread + each);
        if lane == ORDINARY {
            let pause = (self.ends[lane] - start) * u32::from(spread > 0) / 2;
            self.last_spread = PER_BYTE * spread as u32;
            (self.free_at, self.yields_since) = (self.ends[lane] + pause, None);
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
            // Those who wait set out at moments that lie far apart, and the rest hear of the first.
            let pause = (self.ends[lane] - start) * (seat * 79 % 128) / 256;
            self.last_spread = PER_BYTE * bytes as u32;
            self.free_at = self.free_at.max(self.ends[lane] + pause);
        }
        start + TURNS[lane] * (seat % readers.max(1) as u32)
    }

    /// Until when the receipts of this lane may only be waiting for their turns.
    pub fn end(&self, lane: usize) -> Time {
        self.ends[lane]
    }

    /// When to ask again, unless a flight of texts may leave now.
    pub fn hold(&mut self, now: Time, pressure: Pressure) -> Option<Time> {
        let thrift = self.last_spread * THRIFT * u32::from(pressure.past > Past::Calm);
        let free_at = self.free_at + thrift.min(LONGEST_THRIFT);
        if now < free_at {
            return Some(free_at);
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
