//! A page that stands in for the microphone and the loudspeaker.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use muster_node::Time;
use muster_voice::{BLOCK, Block, Microphone, Tone};

use super::{LEASE, Sound, lock};
use crate::report::{Condition, SoundState};

/// A page's microphone and loudspeaker. They take the place of the system's, but not of a file.
pub struct Headset {
    sound: Arc<Sound>,
    number: u64,
}

impl Sound {
    /// For a page. Of several that exchange sound, the newest has it.
    pub fn headset(self: &Arc<Self>) -> Headset {
        Headset { sound: self.clone(), number: self.headsets.fetch_add(1, Ordering::Relaxed) }
    }

    /// A page that has hung cannot say that its button was let go.
    pub(super) fn end_press_of_hung_page(&self, now: Time) {
        let lapsed_at = lock(&self.page_heard_at).map(|at| at + LEASE).filter(|at| *at <= now);
        let mut talk = self.talk();
        if matches!(talk.microphone(), Microphone::Pressed(since) if Some(since) < lapsed_at) {
            talk.mute();
            self.sound(Tone::Unheard);
        }
    }
}

impl Headset {
    /// Takes a block from the page's microphone, with a time before which none of it was captured,
    /// and returns one for its loudspeaker. None while a newer page has the sound, or this one has
    /// no microphone and the system's devices work.
    pub fn exchange(&self, microphone: Option<(Time, &Block)>) -> Option<Block> {
        let (sound, now) = (&self.sound, muster_node::now());
        *lock(&sound.page_heard_at) = Some(now);
        let works = |state: &&SoundState| state.condition == Condition::Working;
        if microphone.is_none() && lock(&sound.states).iter().filter(works).count() == 2 {
            return None;
        }
        {
            let mut lease = lock(&sound.lease);
            if lease.is_some_and(|(holder, at)| holder > self.number && now < at + LEASE) {
                return None;
            }
            *lease = Some((self.number, now));
        }
        sound.page_microphone.store(microphone.is_some(), Ordering::Relaxed);
        if let Some((captured, block)) = microphone.filter(|_| sound.options.mic.is_none()) {
            sound.capture(captured, block);
        }
        Some(if sound.options.speaker.is_none() { sound.play() } else { [0.0; BLOCK] })
    }
}

impl Drop for Headset {
    /// A page that is closed must not leave the system's microphone live in its place.
    fn drop(&mut self) {
        *lock(&self.sound.page_heard_at) = None;
        if lock(&self.sound.lease).take_if(|(holder, _)| *holder == self.number).is_some() {
            let mut talk = self.sound.talk();
            talk.mute();
            talk.release();
        }
    }
}

#[cfg(test)]
mod tests {
    use muster_node::{CallId, now};

    use super::*;

    #[test]
    fn a_press_ends_when_its_page_hangs_and_a_later_one_does_not() {
        let options = crate::sound::SoundOptions { mic: None, speaker: None, rate: 48_000 };
        let (sound, call) = (Sound::new(options), CallId([1; 16]));
        let page = sound.headset();
        sound.talk().set_calls(&[call]);
        sound.talk().press(now());
        let before = now();
        page.exchange(Some((before, &[0.0; BLOCK])));
        sound.end_press_of_hung_page(before + LEASE / 2);
        assert_eq!(sound.talk().target(), Some(call));
        let later = now() + LEASE;
        sound.end_press_of_hung_page(later);
        assert_eq!(sound.talk().target(), None);
        sound.talk().release();
        sound.talk().press(later);
        sound.end_press_of_hung_page(later + LEASE);
        assert_eq!(sound.talk().target(), Some(call));
    }
}
