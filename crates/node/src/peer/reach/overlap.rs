//! While people move between related calls, one frame can come through both. It is played once.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use muster_link::{CallId, DeviceId, Time, ms};

/// Longer than a copy can wait for its key.
const REMEMBER_FOR: Duration = ms(3_000);

/// The original call, the speaker, and the frame's sequence number.
type FrameId = (CallId, DeviceId, u32);

/// The frames lately played during a move.
#[derive(Default)]
pub(in crate::peer) struct Overlap {
    played: BTreeSet<FrameId>,
    /// The same, oldest first.
    by_age: VecDeque<(Time, FrameId)>,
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
        while let Some((_, old)) = self.by_age.pop_front_if(|(at, _)| now - *at > REMEMBER_FOR) {
            self.played.remove(&old);
        }
        let repeats = self.played.contains(&frame);
        if now < self.watch_until && !repeats {
            self.played.insert(frame);
            self.by_age.push_back((now, frame));
        }
        repeats
    }
}
