//! Sound from a pipe, between its arrival and its turn.
//!
//! A pipe does not say when its sound was captured. But a source cannot capture faster than real
//! time, so each block is no older than the last one that came on time, plus the blocks in between.
//! That holds through a stall at either end, and for what a source kept back while it paused.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use muster_link::{Time, ms};

use crate::{BLOCK_TIME, Backlog, Block};

/// How far a recording is read ahead, in blocks: a minute. A live source is never held back.
const CAPACITY: usize = 6_000;
/// With less room than this, it is the reader that sets the pace, and arrivals mean nothing.
const HEADROOM: usize = 100;
/// A block came on time if no more than twice this much sound follows it within this time.
const SETTLE: Duration = ms(50);
/// Blocks that arrive closer together than this are one lump.
const LUMP: Duration = ms(5);
/// What is allowed for a block that came on time: its own length, the resampler and the writer.
const LATENCY: Duration = ms(30);
/// A source that gets so far ahead of real time is a recording, or a message written at once.
const AHEAD: Duration = ms(500);

/// Takes a pipe's blocks as fast as they come, and gives them out with their age.
pub struct Intake {
    /// Each with a time before which none of it was captured, and that of its arrival.
    waiting: VecDeque<(Range<Time>, Block)>,
    /// The first of those for the next block to arrive, but for [`LATENCY`].
    clock: Time,
    /// The arrivals that are not yet known to be on time.
    unsettled: VecDeque<Time>,
    backlog: Backlog,
    /// So many of the first blocks are no delay, however long they wait.
    recorded: usize,
}

impl Intake {
    /// For a source that started at `now`.
    pub fn new(now: Time) -> Self {
        let (waiting, unsettled, backlog) = Default::default();
        Self { waiting, clock: now, unsettled, backlog, recorded: 0 }
    }

    /// Whether to read on.
    pub fn has_room(&self) -> bool {
        self.waiting.len() < CAPACITY
    }

    /// Takes a block that has just been read.
    pub fn push(&mut self, now: Time, block: Block) {
        self.push_older(now, Duration::ZERO, block);
    }

    /// The same, for one whose source may have started `by` this much sooner than we were told.
    pub fn push_older(&mut self, now: Time, by: Duration, block: Block) {
        if self.waiting.len() + HEADROOM >= CAPACITY {
            self.unsettled.clear();
            self.backlog = Backlog::default();
        } else {
            self.note_arrival(now);
        }
        self.waiting.push_back((earlier(self.clock, by + LATENCY)..now, block));
        self.clock = self.clock + BLOCK_TIME;
        if self.clock > now + AHEAD {
            self.recorded = self.waiting.len();
        }
    }

    fn note_arrival(&mut self, now: Time) {
        if self.unsettled.back().is_none_or(|last| now - *last >= LUMP) {
            self.backlog.look(now, self.waiting.len());
        }
        let settled = std::iter::from_fn(|| self.unsettled.pop_front_if(|at| now - *at >= SETTLE));
        let (settled, since) = (settled.last(), BLOCK_TIME * self.unsettled.len() as u32);
        if let Some(at) = settled.filter(|_| since <= 2 * SETTLE) {
            self.clock = now.min(at + since);
        }
        self.unsettled.push_back(now);
    }

    /// The block whose turn it is, and the span in which it was captured. That ends with its arrival.
    pub fn pop(&mut self) -> Option<(Range<Time>, Block)> {
        if self.recorded > 0 {
            self.recorded -= 1;
            return self.waiting.pop_front();
        }
        std::iter::from_fn(|| self.waiting.pop_front()).find(|(_, it)| !self.backlog.drops(it))
    }
}

/// The time that was `by` before `time`.
pub fn earlier(time: Time, by: Duration) -> Time {
    Time::default() + (time - Time::default()).saturating_sub(by)
}
