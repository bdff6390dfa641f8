//! When one link takes a relay, and leaves it.
//!
//! A talk cannot wait for proof, so it takes a relay on a third member's word: a *guess*. Audio never goes
//! both ways. Only a challenge goes the direct way, whose echo undoes a wrong guess. Any other link changes
//! its route for what has come from the peer itself, or for the answer to its own search.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::Time;
use muster_net::Alias;

use super::{Common, FEW, LAGGING, Link, OFFER_LIFETIME, Path, STALL};
use crate::table::Slot;

impl Link {
    pub fn take_relay(&mut self, now: Time, relay: Slot, common: &Common) {
        self.paths.take_relay(now, relay);
        if let Some((_, until)) = common.repeater {
            self.paths.repeated_until = until;
        }
        self.ventured_at = Default::default();
        let answered_by = now + self.round_trip(common).timeout();
        self.doubt.iter_mut().for_each(|doubt| doubt.restart_search(answered_by));
        // What we last told it has likely not arrived.
        self.reception.receipted = None;
        if self.beats() {
            self.ask();
        }
        self.try_alternatives(now);
    }

    /// Whether the peer still reaches us, and has just said again that we do not reach it.
    pub(super) fn awaits_bridge(&self, now: Time) -> bool {
        self.paths.relay().is_none() && self.stuck_at.is_some_and(|at| now - at < 8 * STALL)
    }

    /// Whether its relay repeats multicast.
    pub fn is_repeated(&self, now: Time) -> bool {
        self.paths.relay().is_some() && now < self.paths.repeated_until
    }

    /// A third member has just seen the peer at `address`. If that is news, a challenge and copies of
    /// our audio go there. Returns whether they have yet to show what they can.
    pub fn try_address(&mut self, now: Time, address: SocketAddr, common: &mut Common) -> bool {
        if self.paths.address() == Some(address) || Alias::at(address).is_some() {
            return false;
        }
        let since = self.paths.tried_since(address).unwrap_or_else(|| {
            self.paths.saw(now, address, self.window.next(), 0, &mut common.random);
            self.ventured_at = Default::default();
            common.note_detour(now, self.peer);
            self.add_errand(Path::Direct(address), None);
            now
        });
        now - since < self.round_trip(common).timeout()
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

    /// Whether the peer cannot yet have shown that our relay reaches it.
    pub(super) fn has_new_relay(&self, now: Time, common: &Common) -> bool {
        let trip = 2 * self.round_trip(common).timeout().min(common.round_trip().timeout());
        self.paths.relay().is_some() && now - self.paths.relayed_since < trip
    }

    /// Sends our talk through `relay` on a guess. If the direct way works, its echo soon undoes that.
    pub(super) fn divert(&mut self, now: Time, relay: Slot, common: &mut Common) -> bool {
        let has_moved = self.paths.moved_to(now).is_some() && common.has_room(now);
        // A listener to whom we are only late says so itself, before it asks anybody else.
        let excused = if self.is_cut(now) { LAGGING } else { Duration::ZERO };
        if !(has_moved || common.may_guess_despite(now, excused)) {
            return false;
        }
        // An earlier guess may be from before the cut.
        let is_stale = self.paths.is_guessing() && now - self.paths.relayed_since > 2 * STALL;
        if self.paths.relay() != Some(relay)
            && (is_stale || !self.has_new_relay(now, common))
            && !self.has_left_relay(now, common)
        {
            self.take_relay(now, relay, common);
            self.paths.add_guess(relay);
            common.note_detour(now, self.peer);
        } else if self.paths.guesses() == 1
            || (self.paths.is_guessing() && self.seen_directly_at + 4 * STALL > now)
        {
            // The first may be wrong. And if the cut is one way, many who hear the peer do not reach it.
            self.paths.add_guess(relay);
        }
        true
    }

    /// Gives up a relay through which nothing has come in all the time that it needed. Every datagram
    /// there is sent twice, and the direct way may be the first to return.
    pub(super) fn drop_vain_relay(&mut self, now: Time, common: &Common) {
        if self.paths.relay().is_some() && !self.paths.is_relay_proven && self.is_failing(now) {
            let patience = OFFER_LIFETIME.max(4 * self.round_trip(common).timeout());
            if now - self.paths.relayed_since.max(self.last_heard()) > patience {
                self.paths.forget_relays();
            }
        }
    }

    fn has_left_relay(&self, now: Time, common: &Common) -> bool {
        self.paths.left_relay_at.is_some_and(|at| now - at < self.round_trip(common).timeout())
    }

    /// The peer seems to have lost us, and the member in `bridge` to reach both.
    pub fn handle_offer(&mut self, now: Time, bridge: Slot, common: &mut Common) {
        let talks =
            now - common.talked_at < 2 * STALL && (self.has_streamed(now) || self.is_cut(now));
        let is_tried = !self.are_offers_blind(now, common)
            && self.tried_relay_at.is_some_and(|at| now - at < STALL / 2);
        let is_diverted = talks && self.divert(now, bridge, common);
        if !is_diverted && !is_tried {
            self.add_errand(Path::Relay(bridge), None);
            if self.has_streamed(now) {
                self.probe(now, common);
            }
        }
    }

    /// Notes an offer. If they keep coming, the cut is likely one way, and most who
    /// offer do not hear us either. The quickest is then the same in every round, so each must be tried.
    fn are_offers_blind(&mut self, now: Time, common: &Common) -> bool {
        let since = self.offered.filter(|it| now - it.1 < 8 * STALL).map_or(now, |it| it.0);
        self.offered = Some((since, now));
        let has_way = self.paths.relay().is_some() && self.paths.is_relay_proven;
        let is_cheap = common.uplink.links <= FEW && common.has_room(now);
        !has_way && is_cheap && now - since > self.round_trip(common).timeout()
    }

    /// We have lost the peer, and the member in `bridge` says that it has heard it since.
    pub fn handle_answer(&mut self, now: Time, bridge: Slot, common: &mut Common) {
        if self.is_cut(now)
            && !self.has_new_relay(now, common)
            && self.paths.relay() != Some(bridge)
        {
            self.handle_bridged(now, bridge, common);
            self.paths.new_relay = None;
            self.paths.add_guess(bridge);
            common.note_detour(now, self.peer);
        }
    }

    /// The owner has had word from the peer by way of `relay`.
    pub fn handle_introduction(&mut self, now: Time, relay: Slot, common: &Common) {
        let is_in_touch = self.vitals.in_touch_at.is_some_and(|at| now - at < 8 * STALL);
        if self.is_member() && !is_in_touch {
            self.take_relay(now, relay, common);
            self.paths.add_guess(relay);
            self.doubt = None;
            self.probe(now, common);
        }
    }

    /// The peer was lost, and has written through `relay`. The first to bring word is kept.
    pub(super) fn handle_bridged(&mut self, now: Time, relay: Slot, common: &mut Common) {
        if (self.has_new_relay(now, common) && !self.paths.is_guessing())
            || self.paths.relay() == Some(relay)
        {
            return;
        }
        // It may still hear us directly, so our challenges must tell it to come this way.
        self.lack_route(now, common);
        self.take_relay(now, relay, common);
        self.paths.new_relay = self.is_cut(now).then_some(relay);
        self.ask();
    }

    /// The peer's route to us goes through `relay`. So ours is most likely cut too, which nothing else
    /// would show. If both have a relay, only one end may follow the other.
    pub fn follow_relay(&mut self, now: Time, relay: Slot, common: &mut Common) {
        let trip = 2 * self.round_trip(common).timeout();
        let has_just_left = self.paths.left_relay_at.is_some_and(|at| now - at < trip);
        let follows = match self.paths.relay() {
            None => self.is_cut(now) && !common.is_poor() && !has_just_left,
            Some(ours) => {
                ours != relay && (self.paths.is_guessing() || common.repeater(now) == Some(relay))
            }
        };
        if follows && self.is_member() {
            self.take_relay(now, relay, common);
            self.paths.new_relay = Some(relay);
        }
    }

    /// Something has come by this direct `path`, so it may soon work both ways.
    pub(super) fn try_way_back(&mut self, now: Time, path: Path) {
        if self.paths.relay().is_some() && now - self.came_back_at >= self.way_back_gap(now) {
            self.came_back_at = now;
            self.add_errand(path, None);
        }
    }

    /// Whether the way back from a relay is tried on the off chance.
    pub(super) fn poll_way_back(&mut self, now: Time) -> bool {
        let is_due = self.tried_aside_at <= self.paths.relayed_since && self.tried_aside_at < now
            || now - self.tried_aside_at >= self.way_back_gap(now);
        self.tried_aside_at = if is_due { now } else { self.tried_aside_at };
        is_due
    }

    fn way_back_gap(&self, now: Time) -> Duration {
        ((now - self.paths.relayed_since) / 8).clamp(STALL, 8 * STALL)
    }

    /// The peer's site is back, so what it has left unanswered says nothing of its route.
    pub fn forgive(&mut self, now: Time, common: &Common) {
        let is_awaited = self.search_timeout(common).is_some() || self.paths.relay().is_some();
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
