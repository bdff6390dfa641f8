//! How many talkers a crowded channel carries. Only trying tells: fewer while its queue stands, and
//! more, slowly at first, once it has gone.
//!
//! A full channel loses questions and answers alike, so each talker judges it by the streams that it
//! hears anyway. One bad radio shows its owner the same signs, so it takes most talkers to agree.

use std::time::Duration;

use muster_link::{Time, ms};

/// Talkers are shed each time that the queue has stood for this long. A first limit takes the second,
/// which outlasts the finding of a thin uplink.
const SHED: [Duration; 2] = [ms(200), ms(600)];
/// One more is let in after this long with no queue, or the second if so many last filled it.
const ADMIT: [Duration; 2] = [ms(1_300), ms(8_000)];
/// After so many such steps the channel has evidently grown, and each step is half as many again.
const CAUTIOUS: u32 = 7;
/// So many talkers fit if there was no queue for this long. Up to that many, the limit doubles at the
/// pace of the second, since the queue may have been a passing storm of control.
const PROVEN: [Duration; 2] = [ms(2_500), ms(250)];
/// Nobody is held back for fewer: two must be able to answer each other.
const LEAST: usize = 2;

#[derive(Default)]
pub struct Limit {
    talkers: Option<usize>,
    crowded: bool,
    /// When that, or the limit, last changed.
    since: Time,
    /// How often it has been raised since the channel was crowded.
    steps: u32,
    cleared_at: Time,
    /// How many were talking when it last became so.
    too_many: usize,
    /// How many are known to fit; and the fewest that have talked since some time, with no queue.
    carried: usize,
    trial: (usize, Time),
}

impl Limit {
    pub fn get(&self) -> Option<usize> {
        self.talkers
    }

    /// Follows the state of a channel on which `talkers` are heard.
    pub fn follow(&mut self, now: Time, crowded: bool, talkers: usize) {
        if self.crowded != crowded {
            // A queue that has only paused says nothing new.
            if crowded && now - self.cleared_at > ADMIT[0] {
                self.too_many = talkers;
                if self.talkers.is_some() && talkers <= self.carried {
                    self.carried = (self.carried * 3 / 4).min(2 * talkers);
                }
            }
            (self.crowded, self.since, self.cleared_at, self.steps) = (crowded, now, now, 0);
        }
        self.trial =
            if crowded { (usize::MAX, now) } else { (self.trial.0.min(talkers), self.trial.1) };
        if now - self.trial.1 >= PROVEN[0] {
            (self.carried, self.trial) = (self.carried.max(self.trial.0), (talkers, now));
        }
        let regains = self.talkers.filter(|limit| !crowded && *limit < self.carried);
        if let Some(limit) = regains {
            if now - self.since >= PROVEN[1] {
                (self.talkers, self.since) = (Some(self.carried.min(2 * limit)), now);
            }
            return;
        }
        let near =
            self.talkers.is_some_and(|it| (it + 1..=it + 2).contains(&self.too_many) && it < 12);
        let admit = ADMIT[usize::from(near && self.talkers <= Some(talkers))];
        if now - self.since
            < if crowded { SHED[usize::from(self.talkers.is_none())] } else { admit }
        {
            return;
        }
        self.talkers = match (crowded, self.talkers) {
            // Two who talk, and a third who takes over, are no crowd.
            (true, None) if talkers <= LEAST + 1 => None,
            (true, limit) => {
                let talkers = talkers.min(limit.unwrap_or(talkers));
                Some((talkers * 3 / if talkers > 12 { 6 } else { 4 }).max(LEAST))
            }
            (false, limit) => {
                let more = limit.map(|it| it + 1 + it / if self.steps >= CAUTIOUS { 2 } else { 8 });
                more.filter(|more| *more < 2 * talkers + LEAST)
            }
        };
        (self.since, self.steps) = (now, if crowded { 0 } else { self.steps + 1 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_shed_within_two_seconds_and_the_limit_ends_with_the_need() {
        let mut limit = Limit::default();
        let mut run = |span: std::ops::Range<u64>, crowded, talkers| {
            span.step_by(20)
                .for_each(|at| limit.follow(Time::default() + ms(at), crowded, talkers));
            limit.get()
        };
        assert_eq!(run(0..1_000, false, 60), None);
        assert_eq!(run(1_000..3_000, true, 60), Some(2));
        assert_eq!(run(3_000..4_000, false, 2), Some(2));
        assert_eq!(run(4_000..12_000, false, 2), None);
    }
}
