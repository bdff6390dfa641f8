//! Offering to be a bridge, and taking such offers.
//!
//! Whoever reads a round sends one small datagram for each name that it hears, one for all the rest, and
//! one to the searcher, at most:
//!
//! | It hears | It tells | Who then |
//! | --- | --- | --- |
//! | the multicast that is missed | the searcher | has it [repeat](crate::links::repeating) all multicast |
//! | anything else | both | take it as their relay, or learn each other's new address |
//! | nothing | the lost peer | writes through it, which proves all four directions |
//!
//! A bridge that is found is tried for all the other links.

use std::time::Duration;

use muster_base::{Time, ms, wire};

use super::{RECENT, SOME, STAGGER};
use crate::frame::{LinkFrame, Lost, Offer};
use crate::link::{BRIDGE_LIFETIME, Link, Need, OFFER_LIFETIME, STALL, Search};
use crate::links::Links;
use crate::links::earshot::FLOWING;
use crate::links::multicast::{Came, LARGE_CAMP};
use crate::table::Slot;

/// So many multicasts in a row are seldom lost by chance.
const BEHIND: u64 = 4;

impl Links {
    /// Answers a round of the member in `from`, which came `aloud` or for us alone.
    pub(in crate::links) fn handle_lost(
        &mut self,
        now: Time,
        from: Slot,
        lost: &[Lost],
        aloud: bool,
    ) {
        let Some(&Lost { everybody, .. }) = lost.first() else { return };
        let me = self.own_prefix();
        // Two who search at once are no chance either.
        let overheard = aloud.then(|| self.search.overheard.replace((from, now))).flatten();
        let is_chosen = !aloud
            || everybody
            || overheard.is_some_and(|(other, at)| other != from && now - at < 2 * STAGGER)
            || self.common.random.below(self.table.len()) < SOME[1];
        let answers = is_chosen
            && !self.common.is_queued(now)
            && (!aloud || self.search.answers.level(now) > 0);
        let (mut unheard, mut has_offered, mut misses_talk) = (Vec::new(), false, false);
        let mut replies = Vec::new();
        for it in lost {
            if it.name == me {
                self.table[from].show_ourselves();
                misses_talk |= !it.blind;
                self.settle(now, from);
            }
            let Some(slot) = self.member_named(&it.name) else { continue };
            let link = &mut self.table[slot];
            link.fellows.add(now, from);
            // Its round stands for ours.
            let is_same = |ours: &&mut Search| {
                aloud && ours.need == Need::Multicast && (ours.round > 0) == everybody
            };
            link.missed.iter_mut().filter(is_same).for_each(|ours| ours.advance(now, &self.common));
            if link.paths.is_far(now) {
                self.seek_shortcut(now, slot);
                continue;
            }
            let link = &self.table[slot];
            let is_direct = link.paths.relay().is_none();
            if !answers
                || (link.is_lost(now) && link.paths.moved_to(now).is_none())
                || !(is_direct || everybody)
            {
                continue;
            }
            let least = if it.blind { 1 } else { BEHIND };
            let is_ahead = link.reception.heard.next() >= it.multicasts.saturating_add(least)
                && now - link.reception.heard_at < if it.blind { RECENT } else { FLOWING };
            let is_newer = |at: Time| now - at < ms(it.silence_ms.into()).min(10 * STALL) * 3 / 4;
            if is_ahead && !it.blind && self.table.len() > LARGE_CAMP && link.reception.has_stopped
            {
                // The talk has only just ended.
            } else if is_ahead && self.is_near(&self.table[from].peer) {
                misses_talk |= !it.blind;
                // One offer is enough, since a bridge repeats everything.
                if !std::mem::replace(&mut has_offered, true) {
                    self.search.answers.take(now, 1);
                    self.introduce(now, from, slot, false);
                }
            } else if aloud
                && !it.blind
                && self.table.len() > LARGE_CAMP
                && self.is_near(&link.peer)
            {
                // The talk is over, and the searcher has only missed its end.
            } else if is_newer(link.seen_at.unwrap_or_default().max(link.reception.first_hand_at)) {
                self.introduce(now, slot, from, true);
                if it.wants_word && (is_direct || it.far) {
                    replies.extend(wire::encode(&self.offer(now, slot, false)));
                }
            } else if link.passed_at.is_some_and(is_newer) && (everybody || !aloud) {
                if !aloud || it.far || self.common.random.below(self.table.len()) < SOME[1] {
                    self.introduce(now, slot, from, true);
                }
            } else if it.blind && is_direct && (!aloud || (everybody && self.is_talking(now, from)))
            {
                unheard.push(slot);
            }
        }
        if !replies.is_empty()
            && self.common.may_guess(now)
            && self.table[from].paths.relay().is_none()
        {
            self.send_encoded(now, from, &replies);
        }
        // One who can say that aloud is in earshot, but its path may pass nothing long.
        if aloud && misses_talk && self.voice.talking {
            self.note_missed(now, from);
        }
        if aloud && !unheard.is_empty() {
            // One multicast reaches them all, and is not tried four times over for the dead.
            self.search.answers.take(now, 1);
            let offer = self.offer(now, from, true);
            self.say_aloud(now, &wire::encode(&offer));
        } else if !unheard.is_empty() {
            let slot = unheard[self.common.random.below(unheard.len())];
            self.introduce(now, slot, from, true);
        }
    }

    /// The member in `slot` has answered for the first time, long after we came. It had missed the view
    /// that seats us, so the hub may have lost it, and we may be the only way there.
    pub(in crate::links) fn handle_late_answer(&mut self, now: Time, slot: Slot) {
        let hub = self.links().find(|(hub, link)| link.beats() && *hub != slot).map(|it| it.0);
        if let Some(hub) = hub.filter(|_| self.table[slot].is_member())
            && self.search.long_shots.take(now, 1)
        {
            self.introduce(now, hub, slot, true);
        }
    }

    /// Tells the member in `to` that we are a way to the one in `other`.
    fn introduce(&mut self, now: Time, to: Slot, other: Slot, seeks: bool) {
        if self.table[to].paths.relay().is_none() {
            self.send_frame(now, to, self.offer(now, other, seeks));
        }
    }

    pub(in crate::links) fn is_talking(&self, now: Time, slot: Slot) -> bool {
        now - self.table[slot].reception.media_at < FLOWING
    }

    fn offer(&self, now: Time, slot: Slot, seeks: bool) -> LinkFrame<'static> {
        let link = &self.table[slot];
        let is_fresh = now - link.reception.heard_at < RECENT && self.may_repeat(now);
        let multicasts = is_fresh.then(|| link.reception.heard.next());
        let has_moved = link.paths.moved_at.is_some_and(|at| now - at < 2 * RECENT);
        let moved_to = link.paths.moved_to(now).or(link.paths.address().filter(|_| has_moved));
        LinkFrame::Reaches(Offer { name: link.prefix(), seeks, multicasts, moved_to })
    }

    /// Takes an offer of the member in `bridge`.
    pub(in crate::links) fn handle_reaches(
        &mut self,
        now: Time,
        bridge: Slot,
        came: Came,
        offer: Offer,
    ) {
        let Offer { name, seeks, multicasts, moved_to } = offer;
        let Some(slot) = self.member_named(&name).filter(|slot| *slot != bridge) else { return };
        // Two who have moved together lack only an address, unless a NAT is in the way.
        if moved_to.is_some_and(|it| self.table[slot].try_address(now, it, &mut self.common))
            && self.common.nat_since.is_none()
            && (self.common.has_sites || !self.common.has_room(now))
        {
            return self.settle(now, slot);
        }
        let is_near = self.is_near(&self.table[slot].peer);
        // What came while we were away, or had no key, was not missed for want of a bridge.
        let misses_talk = self.table[slot].missed.is_some_and(|it| it.need == Need::Multicast);
        let lately = if misses_talk { FLOWING } else { RECENT };
        let is_locked_out = self.is_locked_out(now, &self.table[slot].peer)
            || self.search.unopened_at.is_some_and(|at| now - at < lately)
            || self
                .group
                .as_ref()
                .and_then(|it| it.trial.returned_at)
                .is_some_and(|at| now - at < RECENT)
            || self.is_outside();
        let is_jammed = self.common.is_queued(now);
        // A relay that we have lost too is no reason to turn another down, however new it is.
        let is_broken = |it: &Link| it.is_lost(now) || it.paths.relay().is_some();
        let broken =
            self.table[slot].paths.relay().filter(|it| self.table.get(*it).is_some_and(is_broken));
        let is_few = self.table.len() <= LARGE_CAMP;
        let link = &mut self.table[slot];
        let behind = multicasts.unwrap_or(0).saturating_sub(link.reception.heard.next());
        if is_near
            && came != Came::SecondHand
            && !is_locked_out
            && behind >= if link.is_failing(now) && is_few { 1 } else { BEHIND }
        {
            self.lease(now, bridge, slot);
        } else if came == Came::Sealed
            && !is_jammed
            && (link.missed.is_none_or(|it| it.need != Need::Multicast)
                || multicasts.is_none()
                || !is_near)
        {
            broken.filter(|it| *it != bridge).inspect(|it| link.paths.forget_relay(*it));
            if seeks {
                link.handle_offer(now, bridge, &mut self.common);
                // Two listeners who come by one bridge are no chance, and the rest have yet to find it.
                let last = self.search.offered.replace((bridge, slot, now));
                if last.is_some_and(|(by, other, at)| {
                    by == bridge && other != slot && now - at < 4 * STALL
                }) {
                    self.try_for_all(now, bridge, OFFER_LIFETIME);
                }
            } else if link.is_lost(now) && self.common.may_guess(now) {
                link.handle_answer(now, bridge, &mut self.common);
                self.try_for_all(now, bridge, OFFER_LIFETIME);
            }
        }
        self.settle(now, slot);
    }

    /// If the link in `slot` has just found a new bridge, every link that is lost tries it at once.
    pub(in crate::links) fn note_relay(&mut self, now: Time, slot: Slot) {
        let Some(relay) = self.table[slot].paths.new_relay.take() else { return };
        self.try_for_all(now, relay, BRIDGE_LIFETIME);
        // It is better than a guess. And if the last has fallen silent, so have all who are behind that.
        let old = self.table[slot].paths.replaced.take();
        let is_silent =
            |old: &Slot| self.table.get(*old).is_some_and(|it| now - it.last_heard() > 2 * STALL);
        let old = old.filter(is_silent);
        let is_astray = |(slot, link): &(Slot, &Link)| {
            link.paths
                .relay()
                .is_some_and(|it| it != relay && (Some(it) == old || link.paths.is_guessing()))
                && *slot != relay
        };
        for slot in Vec::from_iter(self.links().filter(is_astray).map(|it| it.0)) {
            self.table[slot].paths.take_relay(now, relay);
            self.common.note_detour(now, self.table[slot].peer);
        }
    }

    /// The member in `bridge` spans a cut. If that is news, it is tried for all who are lost.
    fn try_for_all(&mut self, now: Time, bridge: Slot, lasts: Duration) {
        if !self.common.note_cut(now, bridge, lasts) {
            return;
        }
        let is_lost = |link: &Link| link.is_sought() && link.is_lost(now);
        for slot in
            Vec::from_iter(self.links().filter(|it| is_lost(it.1) && it.0 != bridge).map(|it| it.0))
        {
            self.table[slot].handle_offer(now, bridge, &mut self.common);
            self.settle(now, slot);
        }
        // A hub at another site would be missed only later, and our whole site given up with it.
        let hub = self.links().find(|(_, it)| it.beats() && it.paths.relay().is_none());
        if let Some(hub) = hub.map(|it| it.0).filter(|it| *it != bridge && self.crosses(*it)) {
            self.table[hub].probe(now, &self.common);
            self.table[hub].try_bridge(now, &self.common);
            self.settle(now, hub);
        }
    }
}
