//! Giving up a way through two relays, when another member needs us as a third.
//!
//! A datagram passes two relays at most, and the first sends it along its own route. So a pair that needs
//! two depends on that route being the shortest. Whoever would have been the third relay says that it is
//! not. We then offer that way to nobody, and look for a member who reaches the peer directly.

use muster_base::Time;

use super::Links;
use crate::frame::{LinkFrame, Prefix};
use crate::link::{Path, STALL};
use crate::table::Slot;

/// So many members are tried at a time.
const TRIED: usize = 6;

impl Links {
    /// Tells the relay in `from` that we could not be the last on the way to `target`.
    pub(super) fn refuse_third_relay(&mut self, now: Time, from: Slot, target: Slot) {
        let link = &self.table[target];
        if link.paths.relay().is_some()
            && link.paths.is_relay_proven
            && link.is_cut(now)
            && self.search.refusals.take(now, 1)
        {
            self.send_frame(now, from, LinkFrame::TooFar(link.prefix()));
        }
    }

    /// The member in `relay` needs a relay of its own to reach the one of this `name`.
    pub(super) fn handle_too_far(&mut self, now: Time, relay: Slot, name: Prefix) {
        let is_behind = |it: &Slot| self.table[*it].paths.relay() == Some(relay);
        if let Some(slot) = self.member_named(&name).filter(is_behind) {
            self.table[slot].paths.note_far(now);
            self.seek_shortcut(now, slot);
        }
    }

    /// Challenges the member in `slot` through others. Only one who reaches it directly passes that on.
    pub(super) fn seek_shortcut(&mut self, now: Time, slot: Slot) {
        let gap = self.table[slot].round_trip(&self.common).timeout().max(2 * STALL);
        if self.common.is_queued(now) || !self.table[slot].paths.poll_shortcut(now, gap) {
            return;
        }
        let used = [Some(slot), self.table[slot].paths.relay()];
        let others = self.links().filter(|it| it.1.can_relay(now) && !used.contains(&Some(it.0)));
        let mut others = Vec::from_iter(others.map(|it| it.0));
        self.common.random.shuffle(&mut others);
        for other in others.into_iter().take(TRIED) {
            self.table[slot].add_errand(Path::Relay(other), None);
        }
        self.settle(now, slot);
    }
}
