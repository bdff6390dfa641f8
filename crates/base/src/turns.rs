//! A bound on each loop that runs until nothing changes, so that a fault in one call cannot hang the others.
//!
//! `journal/bounded-loops.md` has the designs that lost.

use std::cell::Cell;
use std::time::Duration;

use crate::{Time, ms};

/// No sound loop comes near so many turns in a row.
const MANY: u32 = 20_000;
/// One that has gone past its bound gets only so many at a time, until it has kept to that for [`PROBATION`].
const FEW: u32 = 16;
const PROBATION: Duration = ms(10_000);

thread_local!(static OVERRUN: Cell<Option<&'static str>> = const { Cell::new(None) });

/// The turns of one loop. Those that it is refused stay refused until the clock moves, so the bounds of
/// nested loops add up, and do not multiply.
#[derive(Default)]
pub struct Turns {
    taken: u32,
    refused_at: Option<Time>,
}

impl Turns {
    /// Whether the loop called `name` may go round once more.
    pub fn take(&mut self, now: Time, name: &'static str) -> bool {
        let is_suspect = self.refused_at.is_some_and(|at| now - at < PROBATION);
        if self.refused_at != Some(now) && self.taken < if is_suspect { FEW } else { MANY } {
            self.taken += 1;
            return true;
        }
        if !is_suspect {
            OVERRUN.set(Some(name));
        }
        (self.taken, self.refused_at) = (0, Some(now));
        false
    }

    /// The loop has ended.
    pub fn settle(&mut self) {
        self.taken = 0;
    }

    /// The loop of this thread that has last begun to overrun, once. That is a bug, which a driver reports.
    pub fn poll_overrun() -> Option<&'static str> {
        OVERRUN.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spin(turns: &mut Turns, millis: u64) -> u32 {
        let now = Time::default() + ms(millis);
        let count = std::iter::from_fn(|| turns.take(now, "it").then_some(1)).sum();
        turns.settle();
        count
    }

    #[test]
    fn a_loop_that_spins_is_reported_once_and_then_costs_little() {
        let mut turns = Turns::default();
        assert_eq!((spin(&mut turns, 0), Turns::poll_overrun()), (MANY, Some("it")));
        assert_eq!([0, 1, 9_000, 18_000].map(|at| spin(&mut turns, at)), [0, FEW, FEW, FEW]);
        assert_eq!(Turns::poll_overrun(), None);
        assert_eq!((spin(&mut turns, 28_000), Turns::poll_overrun()), (MANY, Some("it")));
    }

    #[test]
    fn a_loop_that_ends_may_run_any_number_of_times_in_one_instant() {
        let mut turns = Turns::default();
        for _ in 0..3 {
            assert!((0..MANY).all(|_| turns.take(Time::default(), "it")));
            turns.settle();
        }
    }
}
