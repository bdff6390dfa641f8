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

/// A flight of so few bytes costs little more than any packet.
pub(super) const SHORT: usize = 400;
/// Each seat answers this long after the one before.
const TURNS: [Duration; 3] = [ms(1), ms(3), ms(2)];
/// What each byte of text adds to a spell: 64 kbit/s.
const PER_BYTE: Duration = Duration::from_micros(125);
/// Across a shared link, and for a minute after any queue, the last flight's bytes are waited for so
/// many times more, up to a limit. An author cannot see a queue on its own way out. With its parity, a spread puts about three times its length on a link that it crosses.
const THRIFT: u32 = 15;
const LONGEST_THRIFT: Duration = ms(2_000);
/// A device that wakes to a backlog must not go on waiting for it.
const LONGEST_BACKLOG: Duration = ms(12_000);
/// Texts give way to a queue of this length, but each flight only for so long.
const QUEUE: Duration = ms(40);
const LONGEST_YIELD: Duration = ms(3_000);
const LOOK: Duration = ms(100);
/// See [`steps`].
const DIAL: u32 = 128;

/// The spells of one call, as this member reckons them.
#[derive(Default)]
pub(super) struct Pace {
    /// When those of each lane end.
    ends: [Time; 3],
    /// The last spell of texts, and its bytes that call for [`THRIFT`].
    last: (Duration, usize),
    /// The seat that last sent any such.
    last_author: u32,
    /// Since when we have had texts to spread.
    ready_since: Option<Time>,
    yields_since: Option<Time>,
}

/// Texts that are ready to leave.
pub(super) struct Load {
    /// Our own.
    pub seat: u32,
    /// The bytes that would be spread.
    pub spread: usize,
    /// Whether any reader is beyond a link that others share.
    pub crosses: bool,
}

impl Pace {
    /// Takes a flight from the seat `author`, which may be ours, to so many readers, with all its
    /// bytes and those that call for [`THRIFT`]. Gives the start of its spell.
    pub fn note(
        &mut self,
        now: Time,
        lane: usize,
        (author, readers): (u32, usize),
        [bytes, dear]: [usize; 2],
    ) -> Time {
        let start = self.ends[lane].clamp(now, now + LONGEST_BACKLOG);
        let mut spell = TURNS[lane] * readers as u32;
        if lane == ORDINARY {
            spell += PER_BYTE * bytes as u32;
            (self.last, self.ready_since, self.yields_since) = ((spell, dear), None, None);
            self.last_author = if dear > 0 { author } else { self.last_author };
        }
        self.ends[lane] = start + spell;
        start
    }

    /// How long after the start of a spell this `seat` answers.
    pub fn turn(lane: usize, seat: u32, readers: usize) -> Duration {
        TURNS[lane] * (seat % readers.max(1) as u32)
    }

    /// Until when the receipts of this lane may only be waiting for their turns.
    pub fn end(&self, lane: usize) -> Time {
        self.ends[lane]
    }

    /// When to ask again, unless this `load` may leave now.
    pub fn hold(&mut self, now: Time, pressure: Pressure, load: Load) -> Option<Time> {
        let is_thrifty = load.crosses || pressure.past > Past::Calm;
        let mut free_at = self.ends[ORDINARY] + thrift(self.last.1) * u32::from(is_thrifty);
        if load.spread > 0 {
            let round = if load.crosses { thrift(load.spread) } else { self.last.0 };
            // Where a few that set out together would fill a queue, even the first waits for its moment.
            if load.crosses && load.spread > SHORT {
                free_at = free_at.max(*self.ready_since.get_or_insert(now));
            }
            free_at = free_at + round / 2 * steps(self.last_author, load.seat) / DIAL;
        }
        if now < free_at {
            return Some(free_at);
        }
        let is_pressed = pressure.jam >= Jam::Sure || pressure.wait.likely >= QUEUE;
        let since = *self.yields_since.get_or_insert(now);
        self.yields_since = is_pressed.then_some(since);
        (is_pressed && now < since + LONGEST_YIELD).then_some(now + LOOK)
    }
}

fn thrift(bytes: usize) -> Duration {
    (PER_BYTE * bytes as u32 * THRIFT).min(LONGEST_THRIFT)
}

/// Those who wait set out in turn, round a dial, and the rest hear of the first. Neighbouring seats lie
/// far apart on it, and the `last` author is a whole round away.
fn steps(last: u32, seat: u32) -> u32 {
    DIAL - last.wrapping_sub(seat).wrapping_mul(79) % DIAL
}
