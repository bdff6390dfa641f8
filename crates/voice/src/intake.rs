//! Live sound from a pipe, between its arrival and its turn.
//!
//! A pipe does not say when its sound was captured, but no source captures faster than real time.
//! So a block is dated twice: on from the last one that came on time, and back from the arrival of
//! each that follows it. The older date counts. That holds through a stall at either end, for what
//! a source kept back while it paused, for a backlog with which it began, and for its [`Lag`].

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::lag::Lag;
use crate::{AUDIBLE, BLOCK_TIME, Backlog, Block, power};

/// The most blocks that wait: a minute.
const CAPACITY: usize = 6_000;
/// With less room than this, it is the reader that sets the pace, and arrivals mean nothing.
const HEADROOM: usize = 100;
/// A block came on time if no more than twice this much sound follows it within this time.
const SETTLE: Duration = ms(50);
/// Blocks that arrive closer together than this are one lump.
const LUMP: Duration = ms(5);
/// What is allowed for a block that came on time: its own length, the resampler and the writer.
const LATENCY: Duration = ms(30);
/// No drift or buffer of a sound card puts a source this far ahead of real time.
const AHEAD: Duration = ms(1_000);
/// So many blocks of sound are more than a join costs a source that keeps its lumps short.
const LOST: u8 = 100;

/// Takes a pipe's blocks as fast as they come, and gives them out with their age.
pub struct Intake {
    waiting: VecDeque<Waiting>,
    /// The date of the next block, counted on from the last that came on time.
    clock: Time,
    /// The arrivals that are not yet known to be on time.
    unsettled: VecDeque<Time>,
    backlog: Backlog,
    /// All the sound that has come.
    taken: Duration,
    lag: Lag,
    /// Sound from before this does not reach everybody.
    cutoff: Time,
    loss: Loss,
}

/// The audible blocks that have not reached everybody, less the blocks that have since.
#[derive(Default)]
struct Loss {
    count: u8,
    /// From when the count is [`LOST`] until it is nothing again.
    stands: bool,
}

struct Waiting {
    counted: Time,
    arrived: Time,
    block: Block,
}

impl Intake {
    /// For a source that `started` to write then.
    pub fn new(started: Time) -> Self {
        let (waiting, unsettled, backlog, taken, lag, cutoff, loss) = Default::default();
        Self { waiting, clock: started, unsettled, backlog, taken, lag, cutoff, loss }
    }

    /// Whether to read on.
    pub fn has_room(&self) -> bool {
        self.waiting.len() < CAPACITY
    }

    /// Whether more has come than a live source could have captured.
    pub fn is_ahead(&self, now: Time) -> bool {
        self.clock > now + AHEAD
    }

    /// Whether a second of sound has lately been dropped, or been too old for some listener.
    pub fn is_losing(&self) -> bool {
        self.loss.stands
    }

    /// Says when the listeners last changed, for [`Self::is_losing`].
    pub fn set_cutoff(&mut self, cutoff: Time) {
        self.cutoff = cutoff;
    }

    /// Takes a block that has just been read.
    pub fn push(&mut self, now: Time, block: Block) {
        let arrived = if self.waiting.len() + HEADROOM >= CAPACITY {
            self.unsettled.clear();
            self.backlog = Backlog::default();
            // The source is being held back, so it may have had this block all along.
            self.waiting.back().map_or(now, |last| last.arrived)
        } else {
            self.note_arrival(now);
            now
        };
        self.waiting.push_back(Waiting { counted: self.clock, arrived, block });
        self.clock = self.clock + BLOCK_TIME;
        self.taken += BLOCK_TIME;
    }

    fn note_arrival(&mut self, now: Time) {
        if self.unsettled.back().is_none_or(|last| now - *last >= LUMP) {
            self.backlog.look(now, self.waiting.len());
        }
        let settled = std::iter::from_fn(|| self.unsettled.pop_front_if(|at| now - *at >= SETTLE));
        let (settled, since) = (settled.last(), BLOCK_TIME * self.unsettled.len() as u32);
        if let Some(at) = settled.filter(|_| since <= 2 * SETTLE) {
            self.clock = self.lag.note(now.min(at + since), self.taken);
        }
        self.unsettled.push_back(now);
    }

    /// The block whose turn it is, and a time before which none of it was captured.
    pub fn pop(&mut self) -> Option<(Time, Block)> {
        while let Some(dropped) = self.waiting.pop_front_if(|it| self.backlog.drops(&it.block)) {
            self.loss.note(true, &dropped.block);
        }
        let later = self.waiting.iter().zip(0..);
        let latest = later.map(|(it, between)| earlier(it.arrived, BLOCK_TIME * between)).min()?;
        let Waiting { counted, block, .. } = self.waiting.pop_front()?;
        let captured = earlier(counted.min(latest), LATENCY);
        self.loss.note(captured < self.cutoff, &block);
        Some((captured, block))
    }
}

impl Loss {
    fn note(&mut self, is_lost: bool, block: &Block) {
        self.count = match is_lost {
            true => LOST.min(self.count + u8::from(power(block) > AUDIBLE)),
            false => self.count.saturating_sub(1),
        };
        self.stands = self.count == LOST || self.stands && self.count > 0;
    }
}

/// The time that was `by` before `time`.
pub fn earlier(time: Time, by: Duration) -> Time {
    Time::default() + (time - Time::default()).saturating_sub(by)
}
