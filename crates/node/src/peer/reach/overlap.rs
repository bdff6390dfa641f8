//! While people move between related calls, one frame can come through both. It is played once.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use muster_link::{CallId, DeviceId, Time, ms};

/// Longer than a copy can wait for its key.
const REMEMBER_FOR: Duration = ms(3_000);
/// A copy can also wait in the socket for as long as we are suspended. So a longer break between
/// two frames ages the remembered by only this much.
const LONGEST_STEP: Duration = ms(500);

/// The original call, the speaker, and the frame's sequence number.
type FrameId = (CallId, DeviceId, u32);

/// The frames lately played during a move.
#[derive(Default)]
pub(in crate::peer) struct Overlap {
    played: BTreeSet<FrameId>,
    /// The same, oldest first, with the time played until then.
    by_age: VecDeque<(Duration, FrameId)>,
    /// How long frames have been played, and when the last was.
    clock: (Duration, Time),
    /// Frames that came before a move ended may be played after.
    watch_until: Time,
}

impl Overlap {
    /// Notes that a move is under way.
    pub fn watch(&mut self, now: Time) {
        self.watch_until = now + REMEMBER_FOR;
    }

    pub fn is_idle(&self, now: Time) -> bool {
        now >= self.watch_until && self.by_age.is_empty()
    }

    /// Whether `frame` has been played. If not, it now counts as played.
    pub fn repeats(&mut self, now: Time, frame: FrameId) -> bool {
        let clock = self.clock.0 + (now - self.clock.1).min(LONGEST_STEP);
        self.clock = (clock, now);
        while let Some((_, old)) = self.by_age.pop_front_if(|(at, _)| clock - *at > REMEMBER_FOR) {
            self.played.remove(&old);
        }
        let repeats = self.played.contains(&frame);
        if now < self.watch_until && !repeats {
            self.played.insert(frame);
            self.by_age.push_back((clock, frame));
        }
        repeats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_outwaits_a_suspension_is_still_a_repeat() {
        let (mut overlap, start) = (Overlap::default(), Time::default());
        let frame = |sequence| (CallId([0; 16]), DeviceId([0; 32]), sequence);
        overlap.watch(start);
        assert!(!overlap.repeats(start, frame(1)));
        assert!(overlap.repeats(start + ms(60_000), frame(1)));
        (0..200).for_each(|n| _ = overlap.repeats(start + ms(60_000 + 20 * n), frame(2)));
        assert!(overlap.is_idle(start + ms(64_000)));
    }
}
