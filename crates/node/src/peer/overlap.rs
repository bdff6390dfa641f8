//! While people move between related calls, one frame can come through both. It is played once.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use muster_link::{CallId, DeviceId, Time, ms};

/// Longer than a copy can wait for its key.
const REMEMBER_FOR: Duration = ms(3_000);

/// The original call, the speaker, and the frame's sequence number.
pub(super) type FrameId = (CallId, DeviceId, u32);

/// The frames lately played during a move.
#[derive(Default)]
pub(super) struct Overlap {
    played: BTreeSet<FrameId>,
    /// The same, oldest first.
    by_age: VecDeque<(Time, FrameId)>,
}

impl Overlap {
    pub fn is_empty(&self) -> bool {
        self.by_age.is_empty()
    }

    /// Whether `frame` has been played. If not, and we are `moving`, it now counts as played.
    pub fn repeats(&mut self, now: Time, frame: FrameId, moving: bool) -> bool {
        while let Some((_, old)) = self.by_age.pop_front_if(|(at, _)| now - *at > REMEMBER_FOR) {
            self.played.remove(&old);
        }
        let repeats = self.played.contains(&frame);
        if moving && !repeats {
            self.played.insert(frame);
            self.by_age.push_back((now, frame));
        }
        repeats
    }
}
