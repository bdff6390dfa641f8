//! Back-off with jitter, for whatever is repeated until it is answered.

use std::time::Duration;

use crate::{Random, Time};

/// When to try again. Each wait is half as long again as the last, so trouble makes us send less.
/// Up to a quarter is added at random, so those whom one fault has hit drift apart.
///
/// The default is due at once, and so is one that has been [`Self::reset`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retry {
    due_at: Time,
    tries: u32,
}

impl Retry {
    /// Whether a try is due. If so, it is counted as made: see [`Self::tried`].
    pub fn poll(
        &mut self,
        now: Time,
        first: Duration,
        most: Duration,
        random: &mut Random,
    ) -> bool {
        let due = now >= self.due_at;
        if due {
            self.tried(now, first, most, random);
        }
        due
    }

    /// Counts a try. The next is due after `first` at first, and after about `most` in the end.
    pub fn tried(&mut self, now: Time, first: Duration, most: Duration, random: &mut Random) {
        let wait = Self::wait(first, self.tries).min(most.max(first));
        self.due_at = now + wait + wait * random.below(64) as u32 / 256;
        self.tries = self.tries.saturating_add(1);
    }

    /// The wait after so many earlier tries, with no limit or jitter.
    pub fn wait(first: Duration, tries: u32) -> Duration {
        first.mul_f32(1.5f32.powi(tries.min(24) as i32))
    }

    /// When the next try is due.
    pub fn due_at(&self) -> Time {
        self.due_at
    }

    /// How many tries have been made.
    pub fn tries(&self) -> u32 {
        self.tries
    }

    /// Starts afresh, as after an answer.
    pub fn reset(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn waits_grow_to_their_limit_and_differ_between_peers() {
        let tries = |seed| {
            let (mut retry, mut random) = (Retry::default(), Random::from_seed([seed; 32]));
            let due =
                |at: &u64| retry.poll(Time::default() + ms(*at), ms(100), ms(800), &mut random);
            (0..10_000).filter(due).collect::<Vec<_>>()
        };
        let waits: Vec<_> = tries(1).windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert!((100..=125).contains(&waits[0]) && (150..=188).contains(&waits[1]), "{waits:?}");
        assert!(waits[6..].iter().all(|wait| (800..=1_000).contains(wait)), "{waits:?}");
        assert_ne!(tries(1), tries(2));
    }
}
