//! The beat of a speaker that has no sound card to give it one.

use std::time::Duration;

use crate::Time;

/// The length of a frame.
pub const FRAME_PERIOD: Duration = Duration::from_millis(20);
/// After a longer stall, the frames that were missed are too late to be worth sending.
const MAX_BACKLOG: u64 = 5;

/// Numbers frames, one every 20 ms, without drift.
pub struct Metronome {
    start: Time,
    next: u64,
}

impl Metronome {
    /// Frame 0 is due at `start`.
    pub fn new(start: Time) -> Self {
        Self { start, next: 0 }
    }

    /// When the next frame is due.
    pub fn due(&self) -> Time {
        self.beat(self.next)
    }

    /// When the frame of the last [tick](Self::tick) was due. After a stall, that is its age.
    pub fn began(&self) -> Time {
        self.beat(self.next.saturating_sub(1))
    }

    fn beat(&self, frame: u64) -> Time {
        self.start + Duration::from_micros(frame * FRAME_PERIOD.as_micros() as u64)
    }

    /// The sequence number of a frame that is due, if any.
    pub fn tick(&mut self, now: Time) -> Option<u32> {
        (self.due() <= now).then(|| {
            let current = ((now - self.start).as_micros() / FRAME_PERIOD.as_micros()) as u64;
            let sequence = self.next.max(current.saturating_sub(MAX_BACKLOG));
            self.next = sequence + 1;
            sequence as u32
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_stall_is_made_up_and_a_long_one_skipped() {
        let mut metronome = Metronome::new(Time::default());
        let mut at = |millis: u64| -> Vec<u32> {
            std::iter::from_fn(|| metronome.tick(Time::from_micros(millis * 1_000))).collect()
        };
        assert_eq!(at(19), [0]);
        assert_eq!(at(60), [1, 2, 3]);
        assert_eq!(at(2_000), [95, 96, 97, 98, 99, 100]);
    }
}
