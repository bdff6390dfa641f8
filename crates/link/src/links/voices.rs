//! What presence and media tell each other of each member. The links only keep it for them.

use muster_base::{Incarnation, Time};
use serde::{Deserialize, Serialize};

use super::Links;

/// A member's part in the audio.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voice {
    /// It sends frames, so a listener that gets none should say so.
    pub talking: bool,
    /// Nobody there listens: it has no page, loudspeaker or recorder.
    pub deaf: bool,
}

impl Links {
    /// Ours, which every member must be told.
    pub fn voice(&self) -> Voice {
        self.voice
    }

    /// Sets ours.
    pub fn set_voice(&mut self, voice: Voice) {
        self.voice = voice;
    }

    /// Takes what `peer`, or a bulletin, says of its voice.
    pub fn set_voice_of(&mut self, peer: &Incarnation, voice: Voice) {
        if let Some(slot) = self.table.find(peer) {
            self.table[slot].voice = voice;
        }
    }

    /// Says with whom audio still passes, though a view has parted us.
    pub fn set_companions(&mut self, test: impl Fn(&Incarnation) -> bool) {
        for slot in 0..self.table.bound() {
            self.table.get_mut(slot).into_iter().for_each(|it| it.is_companion = test(&it.peer));
        }
    }

    /// What [`Self::set_companions`] last said of `peer`.
    pub fn is_companion(&self, peer: &Incarnation) -> bool {
        self.table.find(peer).is_some_and(|slot| self.table[slot].is_companion)
    }

    /// Takes every link off the relay `peer`, which will pass on nothing more of ours.
    pub fn forget_relay(&mut self, peer: &Incarnation) {
        if let Some(slot) = self.table.find(peer) {
            self.table.forget_relay(slot);
        }
    }

    /// Says whether `peer` is in touch, with us or with our hub. A new link's peer is.
    pub fn set_present(&mut self, now: Time, peer: &Incarnation, present: bool) {
        if let Some(slot) = self.table.find(peer) {
            let since = &mut self.table[slot].present_since;
            let before = std::mem::replace(since, present.then(|| since.unwrap_or(now)));
            if before.is_some() && !present {
                self.table.forget_relay(slot);
            }
            if before.is_some() != present {
                self.wake_by(Some(now));
            }
        }
    }
}
