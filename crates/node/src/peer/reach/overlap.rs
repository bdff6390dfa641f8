//! While people move between related calls, one frame can come through both. It is played once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use muster_link::{CallId, DeviceId, Time, ms};
use muster_media::Frame;

/// Longer than a copy can wait for its key.
const REMEMBER_FOR: Duration = ms(3_000);
/// A copy can also wait for as long as we are suspended, or its speaker is. So a longer break
/// between two frames of a speaker ages what is remembered of it by only this much.
const LONGEST_STEP: Duration = ms(500);
/// A new move forgets the speakers who have been silent this long.
const GONE_AFTER: Duration = ms(3_600_000);

/// The original call, and the speaker's device.
type SpeakerId = (CallId, DeviceId);
/// A frame's sequence number and a hash of its sound, since a speaker that restarts counts anew.
type FrameId = (u32, u64);

/// The frames lately played during a move.
#[derive(Default)]
pub(in crate::peer) struct Overlap {
    speakers: BTreeMap<SpeakerId, PlayedFrames>,
    /// Frames that came before a move ended may be played after.
    watch_until: Time,
}

/// Those of one speaker.
#[derive(Default)]
struct PlayedFrames {
    ids: BTreeSet<FrameId>,
    /// The same, oldest first, with the time played until then.
    by_age: VecDeque<(Duration, FrameId)>,
    /// How long its frames have been played, and when the last was.
    clock: (Duration, Time),
}

impl Overlap {
    /// Notes that a move is under way.
    pub fn watch(&mut self, now: Time) {
        if now >= self.watch_until {
            self.speakers.retain(|_, played| now - played.clock.1 < GONE_AFTER);
        }
        self.watch_until = now + REMEMBER_FOR;
    }

    pub fn is_idle(&self, now: Time) -> bool {
        now >= self.watch_until && self.speakers.is_empty()
    }

    /// Whether `frame` has been played. If not, it now counts as played.
    pub fn repeats(&mut self, now: Time, speaker: SpeakerId, frame: &Frame) -> bool {
        let watching = now < self.watch_until;
        if !watching && !self.speakers.contains_key(&speaker) {
            return false;
        }
        let played = self.speakers.entry(speaker).or_default();
        played.age(now);
        let sound = BuildHasherDefault::<DefaultHasher>::new().hash_one(&frame.payload);
        let id = (frame.sequence, sound);
        let repeats = played.ids.contains(&id);
        if watching && !repeats {
            played.ids.insert(id);
            played.by_age.push_back((played.clock.0, id));
        } else if played.ids.is_empty() {
            self.speakers.remove(&speaker);
        }
        repeats
    }
}

impl PlayedFrames {
    fn age(&mut self, now: Time) {
        let clock = self.clock.0 + (now - self.clock.1).min(LONGEST_STEP);
        self.clock = (clock, now);
        while let Some((_, old)) = self.by_age.pop_front_if(|(at, _)| clock - *at > REMEMBER_FOR) {
            self.ids.remove(&old);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a frame that comes after `millis` is a repeat.
    fn repeats(overlap: &mut Overlap, millis: u64, speaker: u8, sequence: u32, sound: u8) -> bool {
        let speaker = (CallId([0; 16]), DeviceId([speaker; 32]));
        let frame = Frame { sequence, payload: vec![sound] };
        overlap.repeats(Time::default() + ms(millis), speaker, &frame)
    }

    /// A move in which frame 1 of speaker 0 has been played.
    fn moving() -> Overlap {
        let mut overlap = Overlap::default();
        overlap.watch(Time::default());
        assert!(!repeats(&mut overlap, 0, 0, 1, 0));
        overlap
    }

    #[test]
    fn a_copy_that_outwaits_a_suspension_is_still_a_repeat() {
        let mut overlap = moving();
        assert!(repeats(&mut overlap, 60_000, 0, 1, 0));
        (0..200).for_each(|n| _ = repeats(&mut overlap, 60_000 + 20 * n, 0, 2, 0));
        assert!(overlap.is_idle(Time::default() + ms(64_000)));
    }

    #[test]
    fn a_copy_from_a_speaker_that_was_suspended_while_others_talked_is_a_repeat() {
        let mut overlap = moving();
        (0..500).for_each(|n| assert!(!repeats(&mut overlap, 20 * u64::from(n), 1, n, 0)));
        assert!(repeats(&mut overlap, 10_000, 0, 1, 0));
    }

    #[test]
    fn a_speaker_that_restarts_and_counts_anew_is_heard() {
        assert!(!repeats(&mut moving(), 10_000, 0, 1, 7));
    }
}
