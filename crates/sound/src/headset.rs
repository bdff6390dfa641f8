//! A page that stands in for the microphone and the loudspeaker.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use muster_node::Time;
use muster_session::ports::SoundPort;
use muster_session::report::{Condition, SoundState};
use muster_voice::{Block, Microphone, Mix, Tone};

use super::{LEASE, Sound, lock};

/// How long the blocks of a page may take to be read, after a stall that was our own.
const CATCH_UP: Duration = Duration::from_millis(100);

/// When a page last offered to exchange sound, and when it was first found silent since.
pub(super) struct Pulse {
    heard_at: Time,
    missed_at: Option<Time>,
}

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

    /// A page that has hung cannot say that its button was let go. Whatever takes its place calls this.
    pub(super) fn end_press_of_hung_page(&self, now: Time) {
        let mut pages = lock(&self.pages);
        let silent = pages.values_mut().filter(|page| page.heard_at + LEASE <= now);
        let hung = silent.filter_map(|page| {
            (*page.missed_at.get_or_insert(now) + CATCH_UP <= now).then_some(page.heard_at + LEASE)
        });
        let lapsed_at = hung.max();
        drop(pages);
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
    pub fn exchange(&self, microphone: Option<(Time, &Block)>) -> Option<Mix> {
        self.hold(microphone.is_some()).then(|| {
            microphone.inspect(|(captured, block)| self.capture(*captured, block));
            self.play()
        })
    }

    /// Offers to stand in for the devices for a moment, and returns whether it does.
    pub fn hold(&self, has_microphone: bool) -> bool {
        let (sound, now) = (&self.sound, muster_node::now());
        lock(&sound.pages).insert(self.number, Pulse { heard_at: now, missed_at: None });
        let works = |state: &&SoundState| state.condition == Condition::Working;
        if !has_microphone && lock(&sound.states).iter().filter(works).count() == 2 {
            return false;
        }
        {
            let mut lease = lock(&sound.lease);
            if lease.is_some_and(|(holder, at)| holder > self.number && now < at + LEASE) {
                return false;
            }
            *lease = Some((self.number, now));
        }
        sound.end_press_of_hung_page(now);
        sound.page_microphone.store(has_microphone, Ordering::Relaxed);
        true
    }

    /// Takes a block from its microphone, if it was the last to hold the sound.
    pub fn capture(&self, captured: Time, block: &Block) {
        let holds = lock(&self.sound.lease).is_some_and(|(holder, _)| holder == self.number);
        if holds && self.sound.options.has_button() {
            self.sound.capture(captured, block);
        }
    }

    /// What it has been given `since` then may not have reached it.
    pub fn doubt(&self, since: Time) {
        if self.sound.options.plays_aloud() {
            self.sound.doubt_output(since);
        }
    }

    /// The next block for its loudspeaker. It must [`Self::hold`] the sound.
    pub fn play(&self) -> Mix {
        if self.sound.options.plays_aloud() { self.sound.play_mix() } else { Mix::SILENT }
    }
}

impl Drop for Headset {
    /// A page that is closed must not leave the system's microphone live in its place.
    fn drop(&mut self) {
        lock(&self.sound.pages).remove(&self.number);
        if lock(&self.sound.lease).take_if(|(holder, _)| *holder == self.number).is_some() {
            let mut talk = self.sound.talk();
            talk.mute();
            talk.release();
        }
    }
}

#[cfg(test)]
mod tests {
    use muster_node::{BranchId, now};
    use muster_voice::BLOCK;

    use super::*;

    /// Sound whose button is down, and two pages that have just exchanged some.
    fn pressed() -> (Arc<Sound>, [Headset; 2]) {
        let sound = Sound::new(Arc::new(muster_node::System), Default::default()).unwrap();
        let pages = [sound.headset(), sound.headset()];
        sound.talk().set_calls(&[BranchId([1; 16])]);
        sound.talk().press(now());
        pages.iter().for_each(speak);
        (sound, pages)
    }

    fn speak(page: &Headset) {
        page.exchange(Some((now(), &[0.0; BLOCK])));
    }

    #[test]
    fn a_press_ends_when_its_page_hangs_and_a_later_one_does_not() {
        let (sound, _pages) = pressed();
        let later = now() + LEASE;
        sound.end_press_of_hung_page(later);
        assert!(sound.talk().target().is_some(), "the stall may have been our own");
        sound.end_press_of_hung_page(later + CATCH_UP);
        assert_eq!(sound.talk().target(), None);
        sound.talk().release();
        sound.talk().press(later);
        sound.end_press_of_hung_page(later + LEASE);
        assert!(sound.talk().target().is_some());
    }

    #[test]
    fn another_window_does_not_carry_on_the_press_of_one_that_has_hung() {
        let (sound, [older, _hung]) = pressed();
        for _ in 0..100 {
            std::thread::sleep(Duration::from_millis(10));
            speak(&older);
        }
        assert_eq!(sound.talk().target(), None);
    }
}
