//! How many talkers a crowded channel carries. Only trying tells: fewer while its queue stands, and
//! more, slowly at first, once it has gone.

use std::time::Duration;

use muster_link::{Time, ms};

/// Talkers are shed each time that the queue has stood for this long.
const SHED: Duration = ms(200);
/// One more is let in after this long with no queue. Each further step is sooner, down to the
/// second, and larger.
const ADMIT: [Duration; 2] = [ms(2_400), ms(400)];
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
}

impl Limit {
    pub fn get(&self) -> Option<usize> {
        self.talkers
    }

    /// Follows the state of a channel on which `talkers` are heard.
    pub fn follow(&mut self, now: Time, crowded: bool, talkers: usize) {
        if self.crowded != crowded {
            (self.crowded, self.since, self.steps) = (crowded, now, 0);
        }
        let admit = (ADMIT[0] / (1 + self.steps)).max(ADMIT[1]);
        if now - self.since < if crowded { SHED } else { admit } {
            return;
        }
        self.talkers = match (crowded, self.talkers) {
            (true, limit) => {
                let talkers = talkers.min(limit.unwrap_or(talkers));
                Some((talkers * 3 / if talkers > 12 { 6 } else { 4 }).max(LEAST))
            }
            (false, limit) => {
                let more = limit.map(|it| it + 1 + it * self.steps as usize / 8);
                more.filter(|more| *more < 2 * talkers + LEAST)
            }
        };
        (self.since, self.steps) = (now, if crowded { 0 } else { (self.steps + 1).min(8) });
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
        assert_eq!(run(3_000..5_000, false, 2), Some(2));
        assert_eq!(run(5_000..12_000, false, 2), None);
    }
}
