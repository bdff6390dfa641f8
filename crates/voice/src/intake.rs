//! Sound from a pipe, between its arrival and its turn.
//!
//! A pipe does not say when its sound was captured. But a source cannot capture faster than real
//! time, so each block is no older than the last one that came on time, plus the blocks in between.
//! That holds through a stall at either end, and for what a source kept back while it paused.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::backlog::is_audible;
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
/// The clock is trusted once it has needed no correction of over the first for as long as the second.
const STEADY: (Duration, Duration) = (ms(100), ms(500));
/// So many blocks of a pause are kept before speech that is spared.
const BREATH: usize = 10;
/// About how long it takes to notice that a source has begun or ceased to talk.
const TALK_SHOWS: Duration = ms(500);

/// Takes a pipe's blocks as fast as they come, and gives them out with their age.
pub struct Intake {
    waiting: VecDeque<Waiting>,
    /// The start of the next block's span, but for [`LATENCY`].
    clock: Time,
    /// The arrivals that are not yet known to be on time.
    unsettled: VecDeque<Time>,
    backlog: Backlog,
    /// Since when the source has been held back. All that it gives meanwhile may have waited since.
    full_since: Option<Time>,
    /// From when to when the source has lately kept to real time.
    steady: Option<Range<Time>>,
    /// Whether it has ever fallen behind. It may then be catching up, however steady it seems.
    has_lagged: bool,
    /// The share of the latest time in which the source gave sound, and when that was noted.
    talk: (f32, Time),
}

struct Waiting {
    /// From a time before which none of it was captured, to its arrival.
    span: Range<Time>,
    /// Later than its arrival, if the source was being held back.
    read_at: Time,
    block: Block,
    /// Whether its source had shown that it was not behind.
    is_sure: bool,
}

impl Intake {
    /// For a source that started at `now`.
    pub fn new(now: Time) -> Self {
        let (waiting, unsettled, backlog) = Default::default();
        Self {
            waiting,
            clock: now,
            unsettled,
            backlog,
            full_since: None,
            steady: None,
            has_lagged: false,
            talk: (0.0, now),
        }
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
            self.full_since.get_or_insert(now);
        } else {
            self.full_since = None;
            self.note_arrival(now);
        }
        let weight = (now - self.talk.1).div_duration_f32(TALK_SHOWS).min(0.5);
        self.talk = (self.talk.0 + weight * (f32::from(is_audible(&block)) - self.talk.0), now);
        let span = earlier(self.clock, by + LATENCY)..self.full_since.unwrap_or(now);
        let is_sure = self.steady.as_ref().is_some_and(|it| it.end - it.start >= STEADY.1);
        self.waiting.push_back(Waiting {
            span,
            read_at: now,
            block,
            is_sure: is_sure && !self.has_lagged,
        });
        self.clock = self.clock + BLOCK_TIME;
    }

    fn note_arrival(&mut self, now: Time) {
        if self.unsettled.back().is_none_or(|last| now - *last >= LUMP) {
            self.backlog.look(now, self.waiting.len());
        }
        let settled = std::iter::from_fn(|| self.unsettled.pop_front_if(|at| now - *at >= SETTLE));
        let (settled, since) = (settled.last(), BLOCK_TIME * self.unsettled.len() as u32);
        if let Some(at) = settled.filter(|_| since <= 2 * SETTLE) {
            let clock = now.min(at + since);
            let kept_time = clock.max(self.clock) - clock.min(self.clock) <= STEADY.0;
            self.has_lagged |= self.steady.is_some() && clock > self.clock + STEADY.0;
            let steady = self.steady.take().filter(|_| kept_time);
            (self.clock, self.steady) = (clock, Some(steady.map_or(now, |it| it.start)..now));
        }
        self.unsettled.push_back(now);
    }

    /// The block whose turn it is, and the span in which it was captured. That ends with its arrival.
    pub fn pop(&mut self) -> Option<(Range<Time>, Block)> {
        loop {
            let Waiting { mut span, read_at, block, is_sure } = self.waiting.pop_front()?;
            if !self.backlog.stands() {
                return Some((span, block));
            }
            // A live source's backlog is as old as it is long, whatever its first block suggested.
            span.start = span.start.min(earlier(read_at, LATENCY));
            if !is_sure {
                let behind = BLOCK_TIME * (self.waiting.len() as u32 + 1) + LATENCY;
                span.start = span.start.min(earlier(self.clock, behind));
            }
            // While the source is mostly silent, dropping that silence is enough to catch up.
            let mut soon = [&block].into_iter().chain(self.waiting.iter().map(|it| &it.block));
            let is_spared = self.talk.0 < 0.5 && soon.by_ref().take(BREATH).any(is_audible);
            if is_spared || !self.backlog.drops(&block) {
                return Some((span, block));
            }
        }
    }
}

/// The time that was `by` before `time`.
pub fn earlier(time: Time, by: Duration) -> Time {
    Time::default() + (time - Time::default()).saturating_sub(by)
}
