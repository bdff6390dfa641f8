//! While people move between related calls, one frame can come through both. It is played once.
//!
//! A speaker marks such frames with its [`Life`], in which no two have one number. So a window of
//! numbers tells a copy, however late it comes, and the frames of a restarted speaker are not taken for any.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use muster_base::{CallId, DeviceId, Time, Window};
use muster_media::Life;

use crate::Peer;

/// The most lives that are remembered, of which the longest unheard goes.
const MAX_LIVES: usize = 512;

/// A family of calls, and one life of a speaker there.
type Voice = (CallId, DeviceId, Life);

/// The frames that have been played. Clones are the same, and each call has one.
#[derive(Clone, Default)]
pub(in crate::peer) struct Overlap {
    marked: Arc<Mutex<BTreeMap<Voice, (Time, Window)>>>,
}

impl Overlap {
    /// Whether the frame of this number has been played. If not, it now counts as played.
    pub fn repeats(&self, now: Time, voice: Voice, sequence: u32) -> bool {
        let mut voices = self.marked.lock().expect("only one thread has it");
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

impl Peer {
    /// Marks the next frame of each call whose relative may carry it too.
    pub(in crate::peer) fn mark_overlaps(&mut self, now: Time) {
        let family = |it: &super::Call| it.membership.view().map(|_| it.membership.family());
        for at in 0..self.calls.len() {
            let own = family(&self.calls[at]);
            if own.is_some() && self.calls.iter().filter(|it| family(it) == own).count() > 1 {
                // Any one of our incarnations is new at each start.
                let [a, b, c, d, ..] = self.calls[at].links.incarnation().0;
                self.calls[at].media.speak_twice(now, *self.life.get_or_insert(Life([a, b, c, d])));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use muster_base::ms;

    use super::*;

    /// Whether a frame that comes after `millis` is a repeat.
    fn repeats(overlap: &Overlap, millis: u64, speaker: u8, life: u8, sequence: u32) -> bool {
        let voice = (CallId([0; 16]), DeviceId([speaker; 32]), Life([life; 4]));
        overlap.repeats(Time::default() + ms(millis), voice, sequence)
    }

    /// A move in which frame 1 of speaker 0 has been played.
    fn moving() -> Overlap {
        let overlap = Overlap::default();
        assert!(!repeats(&overlap, 0, 0, 0, 1));
        overlap
    }

    #[test]
    fn a_copy_is_a_repeat_however_long_it_has_waited_and_whoever_has_talked() {
        let overlap = moving();
        for (speaker, sequence) in (2..2_000).flat_map(|it| [(0, it), (1, it)]) {
            assert!(!repeats(&overlap, 20 * u64::from(sequence), speaker, 0, sequence));
            assert!(repeats(&overlap, 20 * u64::from(sequence), 0, 0, 1));
        }
        assert!(repeats(&overlap, 86_400_000, 0, 0, 1));
    }

    #[test]
    fn a_speaker_that_restarts_and_counts_anew_is_heard() {
        let overlap = moving();
        assert!(!repeats(&overlap, 1_000, 0, 1, 1) && repeats(&overlap, 1_000, 0, 0, 1));
    }

    #[test]
    fn the_longest_unheard_are_forgotten() {
        let overlap = moving();
        for at in 1..1_000 {
            assert!(!repeats(&overlap, at, 1 + (at / 256) as u8, at as u8, 1));
        }
        assert_eq!(overlap.marked.lock().unwrap().len(), MAX_LIVES);
        assert!(repeats(&overlap, 1_000, 4, 999_u64 as u8, 1));
    }
}
