//! Sound that waits in a pipe for no reason.
//!
//! A pipe whose other end works in lumps is nearly empty before each lump. One that has stalled, or
//! whose other end has another clock, never is: the least that waits in it is pure delay.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::{AUDIBLE, BLOCK_TIME, Block, power};

/// How long a backlog must stand before it is given up.
const WINDOW: Duration = ms(1_000);
/// The fewest looks that show it, however far apart the lumps are.
const LOOKS: usize = 3;
/// Blocks that are kept in hand against a late lump.
const SLACK: usize = 2;
/// Up to this many blocks, a backlog waits for a silence in which to be dropped.
const TOLERATED: usize = 5;

/// Says which blocks to drop, so that a pipe's delay returns to normal.
#[derive(Default)]
pub struct Backlog {
    /// How many blocks waited at each look, less those dropped since. Oldest first.
    looks: VecDeque<(Time, usize)>,
    /// The blocks that all those looks found, if they show a steady flow.
    standing: usize,
}

impl Backlog {
    /// Notes that `waiting` blocks are in the pipe, just before more are put in.
    pub fn look(&mut self, now: Time, waiting: usize) {
        self.looks.push_back((now, waiting));
        while self.looks.len() > LOOKS && now - self.looks[1].0 >= WINDOW {
            self.looks.pop_front();
        }
        let (since, first) = self.looks[0];
        // While one end has stalled or is catching up, it is not known how much will be left.
        let steady = BLOCK_TIME * waiting.abs_diff(first) as u32 <= (now - since) / 4;
        let shown = steady && now - since >= WINDOW && self.looks.len() >= LOOKS;
        let least = self.looks.iter().map(|(_, waiting)| *waiting).min();
        self.standing = least.filter(|_| shown).unwrap_or(0);
    }

    /// Whether to drop `block`, whose turn has come.
    pub fn drops(&mut self, block: &Block) -> bool {
        let drops = self.standing > if power(block) > AUDIBLE { TOLERATED } else { SLACK };
        if drops {
            self.standing -= 1;
            self.looks.iter_mut().for_each(|(_, waiting)| *waiting -= 1);
        }
        drops
    }
}
