//! While people move between branches, one frame can come through both. It is played once.
//!
//! A speaker marks such frames with its [`Life`], in which no two have one number. So a window of
//! numbers tells a copy, however late it comes, and the frames of a restarted speaker are not taken for any.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Time, Window};
use muster_media::Life;

/// The most lives that are remembered, of which the longest unheard goes.
const MAX_LIVES: usize = 512;

/// One life of a speaker.
type Voice = (DeviceId, Life);

/// The frames that have been played.
#[derive(Default)]
pub(in crate::peer) struct Overlap {
    marked: BTreeMap<Voice, (Time, Window)>,
}

impl Overlap {
    /// Whether the frame of this number has been played. If not, it now counts as played.
    pub fn repeats(&mut self, now: Time, voice: Voice, sequence: u32) -> bool {
        let voices = &mut self.marked;
        let (heard_at, played) = voices.entry(voice).or_insert_with(|| (now, Window::new(0)));
        *heard_at = now;
        if played.has_seen(sequence.into()) {
            return true;
        }
        played.insert(sequence.into());
        if voices.len() > MAX_LIVES {
            let oldest = voices.iter().min_by_key(|(_, (at, _))| *at).map(|(voice, _)| *voice);
            oldest.inspect(|voice| _ = voices.remove(voice));
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use muster_base::ms;

    use super::*;

    /// Whether a frame that comes after `millis` is a repeat.
    fn repeats(overlap: &mut Overlap, millis: u64, speaker: u8, life: u8, sequence: u32) -> bool {
        let voice = (DeviceId([speaker; 32]), Life([life; 4]));
        overlap.repeats(Time::default() + ms(millis), voice, sequence)
    }

    /// A move in which frame 1 of speaker 0 has been played.
    fn moving() -> Overlap {
        let mut overlap = Overlap::default();
        assert!(!repeats(&mut overlap, 0, 0, 0, 1));
        overlap
    }

    #[test]
    fn a_copy_is_a_repeat_however_long_it_has_waited_and_whoever_has_talked() {
        let mut overlap = moving();
        for (speaker, sequence) in (2..2_000).flat_map(|it| [(0, it), (1, it)]) {
            assert!(!repeats(&mut overlap, 20 * u64::from(sequence), speaker, 0, sequence));
            assert!(repeats(&mut overlap, 20 * u64::from(sequence), 0, 0, 1));
        }
        assert!(repeats(&mut overlap, 86_400_000, 0, 0, 1));
    }

    #[test]
    fn a_speaker_that_restarts_and_counts_anew_is_heard() {
        let mut overlap = moving();
        assert!(!repeats(&mut overlap, 1_000, 0, 1, 1) && repeats(&mut overlap, 1_000, 0, 0, 1));
    }

    #[test]
    fn the_longest_unheard_are_forgotten() {
        let mut overlap = moving();
        for at in 1..1_000 {
            assert!(!repeats(&mut overlap, at, 1 + (at / 256) as u8, at as u8, 1));
        }
        assert_eq!(overlap.marked.len(), MAX_LIVES);
        assert!(repeats(&mut overlap, 1_000, 4, 999_u64 as u8, 1));
    }
}
