//! What presence and media tell each other of each member. The links only keep it for them.

use muster_base::{Incarnation, Time};
use muster_net::Voice;

use super::Links;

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

    /// Takes every link off the relay `peer`, which will pass on nothing more of ours.
    pub fn forget_relay(&mut self, now: Time, peer: &Incarnation) {
        if let Some(slot) = self.table.find(peer) {
            let through = self.table.links_mut().filter(|link| link.paths.relay() == Some(slot));
            through.for_each(|link| link.paths.left_relay_at = Some(now));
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
