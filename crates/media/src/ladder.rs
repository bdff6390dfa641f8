//! How many bytes a frame of speech should have. Rough speech that arrives whole is better than fine
//! speech with holes, or a speaker who is held back.
//!
//! Only the network moves it. Sizes that followed the sound would give away what is said.

use std::time::Duration;

use muster_base::{Time, ms};

/// The sizes of a frame of speech, best first.
pub const BITRATE_LEVELS: [usize; 3] = [80, 30, 20];
const LOWEST: usize = BITRATE_LEVELS.len() - 1;
/// Jitter, a burst of our own and a passing view all look like a queue, but not for this long. A lower
/// level has no copy of the frame before, so a needless step costs words.
const STANDS: Duration = ms(400);
/// A step down has this long to end a queue, before the next.
const DRAINS: Duration = ms(1_200);
/// A step up takes this long with no queue. The wait doubles, up to the second, with each relapse.
const CALM: [Duration; 2] = [ms(2_000), ms(64_000)];
/// A queue that follows a step up within this time was most likely made by it.
const RELAPSE: Duration = ms(8_000);

/// What is on the way to the listeners just now.
#[derive(Clone, Copy, PartialEq)]
pub enum Queue {
    None,
    Seen,
    /// Speech is being lost to it, or is about to be.
    Full,
}

#[derive(Default)]
pub struct Ladder {
    /// Since when a queue has been seen at every frame, and until when.
    seen: Option<(Time, Time)>,
    /// How far queues have pushed it down, and when they last moved it.
    pushed: usize,
    moved_at: Time,
    queued_at: Time,
    /// When it went up, if it has not come down since.
    rose_at: Option<Time>,
    /// How many steps up in a row have been taken back.
    relapses: u32,
    /// The last answer. A speaker who has never asked has frames of its own size.
    given: Option<usize>,
}

impl Ladder {
    /// The size of the next frame: one that `fits` what is known of the network, and less while
    /// a `queue` stands or has lately stood.
    pub fn step(&mut self, now: Time, queue: Queue, fits: impl Fn(usize) -> bool) -> usize {
        let fitting = BITRATE_LEVELS.into_iter().position(fits).unwrap_or(LOWEST);
        self.climb(now);
        let since = self.seen.filter(|(_, until)| now - *until < STANDS).map_or(now, |it| it.0);
        self.seen = (queue != Queue::None).then_some((since, now));
        // A level that has only just been tried again gets no benefit of the doubt.
        let is_on_trial = self.rose_at.is_some_and(|at| now - at < CALM[0]);
        if queue == Queue::Full || (queue == Queue::Seen && (is_on_trial || now - since >= STANDS))
        {
            self.descend(now, fitting);
        }
        BITRATE_LEVELS[*self.given.insert(self.pushed.max(fitting))]
    }

    /// Takes the steps that the calm has earned, in a silence too.
    fn climb(&mut self, now: Time) {
        let calm = CALM[0] * (1 << self.relapses);
        while self.pushed > 0 && now >= self.moved_at.max(self.queued_at) + calm {
            self.moved_at = self.moved_at.max(self.queued_at) + calm;
            (self.pushed, self.rose_at) = (self.pushed - 1, Some(self.moved_at));
        }
    }

    fn descend(&mut self, now: Time, fitting: usize) {
        self.queued_at = now;
        if let Some(rose_at) = self.rose_at.take() {
            let most = CALM[1].div_duration_f32(CALM[0]).log2() as u32;
            let is_relapse = now - rose_at < RELAPSE;
            self.relapses = if is_relapse { most.min(self.relapses + 1) } else { 0 };
        } else if self.pushed > 0 && now - self.moved_at < DRAINS {
            return;
        }
        // A cap that has only just been found is what made this queue.
        let tried = self.pushed.max(fitting.min(self.given.unwrap_or(0)));
        (self.pushed, self.moved_at) = (LOWEST.min(tried + 1), now);
    }

    /// Whether a queue keeps it off the top level.
    pub fn is_pushed(&self) -> bool {
        self.pushed > 0
    }

    /// Whether the speaker follows it, and could still ask for less.
    pub fn has_lower(&self) -> bool {
        self.given.is_some_and(|bitrate_level| bitrate_level < LOWEST)
    }

    /// The size that a speaker's frames are about to have, whose last had `bytes`.
    pub fn next_size(&self, bytes: usize) -> usize {
        self.given.map_or(bytes, |bitrate_level| bytes.min(BITRATE_LEVELS[bitrate_level]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each change of size and its time in ms, given the `queue` at a time and size.
    fn changes(
        until: u64,
        most: usize,
        queue: impl Fn(u64, usize) -> Option<Queue>,
    ) -> Vec<(u64, usize)> {
        let (mut ladder, mut size) = (Ladder::default(), BITRATE_LEVELS[0]);
        let mut sizes = Vec::from_iter((0..until).step_by(20).map(|at| {
            let queue = queue(at, size).unwrap_or(Queue::None);
            size = ladder.step(Time::default() + ms(at), queue, |it| it <= most);
            (at, size)
        }));
        sizes.dedup_by_key(|(_, size)| *size);
        sizes
    }

    #[test]
    fn the_longer_a_queue_stands_the_more_levels_it_costs() {
        let during = |span: std::ops::Range<u64>| {
            changes(9_000, 80, |at, _| span.contains(&at).then_some(Queue::Seen))
        };
        assert_eq!(during(600..981), [(0, 80)]);
        assert_eq!(during(600..1_201), [(0, 80), (1_000, 30), (3_200, 80)]);
        assert_eq!(
            during(600..3_001),
            [(0, 80), (1_000, 30), (2_200, 20), (5_000, 30), (7_000, 80)]
        );
    }

    #[test]
    fn a_size_that_is_known_not_to_fit_is_never_tried() {
        assert_eq!(changes(200_000, 50, |_, _| None), [(0, 30)]);
        assert_eq!(changes(200_000, 10, |_, _| None), [(0, 20)]);
    }

    #[test]
    fn a_size_that_always_makes_a_queue_is_tried_ever_more_seldom() {
        let tries = changes(200_000, 80, |_, size| (size == 80).then_some(Queue::Full))
            .into_iter()
            .filter(|it| it.1 == 80);
        assert_eq!(Vec::from_iter(tries.map(|it| it.0 / 1_000)), [2, 6, 14, 30, 62, 126, 190]);
    }
}
