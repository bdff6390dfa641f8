//! What presence is made of: beats, and single questions.

use std::time::Duration;

use muster_base::{Incarnation, Time};

use super::Links;
use crate::link::Link;

impl Links {
    /// Sends `peer` our status at once, and then this often. Another datagram may carry it sooner.
    pub fn set_beat(&mut self, now: Time, peer: &Incarnation, period: Option<Duration>) {
        self.with_link(now, peer, |link| link.set_beat(now, period));
    }

    /// Sends `peer` our status once.
    pub fn send_status(&mut self, now: Time, peer: &Incarnation) {
        self.with_link(now, peer, Link::owe_pulse);
    }

    /// Like [`Self::probe`], but sends one datagram, and thinks nothing of it if no reply comes,
    /// unless another link is known to be cut.
    pub fn ask(&mut self, now: Time, peer: &Incarnation) {
        let is_cut = self.common.bridge(now).is_some() && self.common.has_room(now);
        let is_beyond = self.table.find(peer).is_some_and(|slot| self.may_be_beyond(now, slot));
        if is_cut || is_beyond || self.is_bridged(now) {
            return self.seek(now, peer);
        }
        self.with_link(now, peer, |link| link.ask_everywhere(now));
    }

    /// Says whether some member is behind a NAT. Every link is then tried ahead of need, and those
    /// that pass one are kept open.
    pub fn set_nat_about(&mut self, now: Time, about: bool) {
        if about != self.common.nat_since.is_some() {
            self.common.nat_since = about.then_some(now);
            self.wake_by(Some(now));
        }
    }

    fn with_link(&mut self, now: Time, peer: &Incarnation, act: impl FnOnce(&mut Link)) {
        if let Some(slot) = self.table.find(peer) {
            act(&mut self.table[slot]);
            self.settle(now, slot);
        }
    }
}
