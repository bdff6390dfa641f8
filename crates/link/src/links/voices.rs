//! What presence and media tell each other of each member. The links only keep it for them.

use std::collections::BTreeSet;

use muster_base::{Incarnation, Time};
use muster_net::Voice;

use super::Links;

/// The few links that stand out, so that nobody need look at them all.
#[derive(Default)]
pub(super) struct Voices {
    pub talking: BTreeSet<Incarnation>,
    companions: Vec<Incarnation>,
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
            match voice.talking {
                true => self.voices.talking.insert(*peer),
                false => self.voices.talking.remove(peer),
            };
        }
    }

    /// Whether `peer` is in touch, and said to talk.
    pub fn is_said_to_talk(&self, peer: &Incarnation) -> bool {
        self.voices.talking.contains(peer) && self.is_present(peer)
    }

    /// Says with whom audio still passes, though a view has parted us.
    pub fn set_companions(&mut self, peers: Vec<Incarnation>) {
        let before = std::mem::replace(&mut self.voices.companions, peers);
        for (peers, is_companion) in [(&before, false), (&self.voices.companions, true)] {
            for slot in self.slots(peers) {
                self.table[slot].is_companion = is_companion;
            }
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
            if before.is_none() && present {
                self.table[slot].welcome_back(now, &self.common);
            }
            if before.is_some() != present {
                self.wake_by(Some(now));
            }
        }
    }
}
