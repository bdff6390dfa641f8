//! When one link takes a relay, and leaves it.
//!
//! A third member's word only ever has a relay tried. The route changes for what has come from the
//! peer itself: through a relay while it was lost, or second hand again and again.

use muster_base::Time;
use muster_net::{Jam, Pressure};

use super::{Common, FEW, Link, Path, STALL};
use crate::table::Slot;

impl Link {
    pub fn take_relay(&mut self, now: Time, relay: Slot, common: &Common) {
        self.paths.take_relay(now, relay);
        if let Some((_, until)) = common.repeater {
            self.paths.repeated_until = until;
        }
        // What we last told it has likely not arrived.
        self.reception.receipted = None;
        if self.beats() {
            self.ask();
        }
        self.try_alternatives(now);
    }

    /// Whether its relay repeats multicast.
    pub fn is_repeated(&self, now: Time) -> bool {
        self.paths.relay().is_some() && now < self.paths.repeated_until
    }

    /// Whether a relay has lately been its route, and nothing has come directly.
    pub fn was_relayed(&self, now: Time) -> bool {
        self.relayed_at.is_some_and(|at| now - at < 4 * STALL)
            && now - self.seen_directly_at > 8 * STALL
    }

    /// Challenges the peer through whoever bridges another link.
    pub fn try_bridge(&mut self, now: Time, common: &Common) {
        if let Some(bridge) = common.bridge(now).filter(|_| self.is_member()) {
            self.add_errand(Path::Relay(bridge), None);
        }
    }

    /// Races a carrier against the route, which stays if it answers first.
    pub(super) fn try_carrier(&mut self, now: Time, common: &Common) {
        if let Some(path) = self.paths.spare_carriage() {
            self.probe(now, common);
            self.add_errand(path, None);
        }
    }

    /// Sends our audio through `relay` as well, until it is clear which way works.
    pub(super) fn copy_through(&mut self, now: Time, relay: Slot, common: &mut Common) {
        let Pressure { jam, thin, .. } = common.uplink.pressure(now);
        // Round trips seem erratic for long after a slow spell, and a small call's copies are few.
        let is_poor = common.is_lossy() || (common.is_poor() && common.uplink.links > FEW);
        if !is_poor && jam == Jam::Clear && !thin && self.paths.add_spare(now, relay) {
            common.note_detour(now, self.peer);
        }
    }

    /// Has `relay` become the route, unless the route answers first. Audio takes both until then.
    pub fn race(&mut self, now: Time, relay: Slot, common: &Common) {
        self.raced_at = now;
        self.paths.spare = None;
        self.paths.add_spare(now, relay);
        self.add_errand(Path::Relay(relay), None);
        self.ask();
        self.expect_reply(now, common);
    }

    /// The member in `bridge` says that the peer has lost us, and that it reaches both.
    pub fn handle_offer(&mut self, now: Time, bridge: Slot, common: &mut Common) {
        self.add_errand(Path::Relay(bridge), None);
        let trip = self.round_trip(common).mean;
        // One that was taken just before a parting may be on the wrong side of it.
        let is_new = self.paths.relay().is_some()
            && now - self.paths.relayed_since < 2 * trip
            && common.parted_at.is_none_or(|at| now - at > STALL);
        // An envoy gets only some of our bundles.
        let is_envoy =
            !common.is_chorus(now) && self.streamed_at.is_some_and(|at| now - at < 4 * STALL);
        let is_due = is_envoy || self.is_streaming(now);
        if is_due && !is_new && self.paths.relay() != Some(bridge) {
            self.copy_through(now, bridge, common);
            match self.paths.spare {
                Some(_) => self.ask(),
                None => self.probe(now, common),
            }
        }
    }

    /// The peer was lost, and has written through `relay`. The first to bring word is kept.
    pub(super) fn handle_bridged(&mut self, now: Time, relay: Slot, common: &mut Common) {
        let trip = 2 * self.round_trip(common).timeout();
        let is_new = self.paths.relay().is_some() && now - self.paths.relayed_since < trip;
        if is_new || self.paths.relay() == Some(relay) {
            return;
        }
        self.take_relay(now, relay, common);
        self.paths.new_relay = self.is_cut(now).then_some(relay);
        // It may still hear us directly, so our challenges must tell it to come this way.
        self.lack_route(now, common);
        self.doubt.iter_mut().for_each(|doubt| doubt.restart_search(now + trip));
        self.ask();
    }

    /// The peer's route to us goes through `relay`. So ours is most likely cut too, which nothing else
    /// would show. If both have a relay, only one end may follow the other.
    pub fn follow_relay(&mut self, now: Time, relay: Slot, common: &mut Common) {
        let trip = 2 * self.round_trip(common).timeout();
        let has_just_left = self.paths.left_relay_at.is_some_and(|at| now - at < trip);
        // We still hear a listener who is behind a one-way cut.
        let is_urgent = self.is_streaming(now) && !common.is_queued(now) && !common.is_chorus(now);
        let follows = match self.paths.relay() {
            None => (self.is_cut(now) || is_urgent) && !common.is_poor() && !has_just_left,
            Some(ours) => ours != relay && common.repeater(now) == Some(relay),
        };
        if follows && self.is_member() {
            self.take_relay(now, relay, common);
            self.paths.new_relay = Some(relay);
        }
    }

    /// Something has come by this direct `path`, so it may soon work both ways.
    pub(super) fn try_way_back(&mut self, now: Time, path: Path) {
        let gap = ((now - self.paths.relayed_since) / 8).clamp(STALL, 8 * STALL);
        if self.paths.relay().is_some() && now - self.tried_aside_at >= gap {
            self.tried_aside_at = now;
            self.add_errand(path, None);
        }
    }

    /// The peer's site is back, so what it has left unanswered says nothing of its route.
    pub fn forgive(&mut self, now: Time, common: &Common) {
        let is_awaited = self.search_timeout().is_some() || self.paths.relay().is_some();
        (self.missed, self.ventured_at) = Default::default();
        if self.doubt.take().is_some() {
            self.outbox.resume(self.conditions(common));
        }
        if is_awaited {
            self.probe(now, common);
        }
    }

    /// The peer says aloud that it has lost us. Both of us may have moved.
    pub fn show_ourselves(&mut self) {
        self.owe_pulse();
        for path in self.paths.addresses().collect::<Vec<_>>() {
            self.add_errand(path, None);
        }
    }
}
