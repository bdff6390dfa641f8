//! What presence knows of each member, and media needs. The links only keep it for them.

use serde::{Deserialize, Serialize};

use super::Links;
use crate::{Incarnation, Time};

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
