//! The device's one search for *bridges*: members who reach those whom it has lost.
//!
//! A round names all who are lost in one datagram, which is multicast where it can be. Only those who
//! hear one of them make an [offer](offers), so the dead draw no replies. A round asks everybody only
//! on a sign that many paths are cut, since otherwise nearly anybody is a bridge.

mod offers;
mod rounds;

use std::time::Duration;

use muster_base::{Bucket, Incarnation, Time, ms};
use muster_net::Past;

use super::Links;
use crate::frame::Prefix;
use crate::link::{FAR, FEW, Link, Need, SLOW, STALL, Search};
use crate::table::Slot;

/// So many names share a datagram.
pub(super) const NAMES: usize = 16;
/// So many who are lost at once have not died.
const MANY: usize = 3;
/// A round that is not for everybody is sent to so many, or answered by about the second.
const SOME: [usize; 2] = [2, 8];
/// Those who miss one multicast speak up within this long, few of them early. So a talker's death
/// draws a few rounds from its whole camp, and one who alone misses it first sees if that was chance.
const STAGGER: Duration = ms(110);
/// A bridge is found in time if its search begins this late, less a round trip.
const TO_SPARE: Duration = ms(120);
/// An older multicast may have been missed by chance, or before a cut healed.
const RECENT: Duration = ms(1_000);

#[derive(Default)]
pub(super) struct Searching {
    /// Who was asked for a reply with the last round, and when.
    sounded: Option<([Slot; 2], Time)>,
    /// When a multicast last came that we could not open.
    pub unopened_at: Option<Time>,
    /// Whose round we last heard by multicast, and when.
    overheard: Option<(Slot, Time)>,
    /// Who last offered to be a bridge, to whom and when.
    offered: Option<(Slot, Slot, Time)>,
    /// Who has lately told us directly that it misses our unicast, and when it first did.
    complaints: Vec<(Slot, Time)>,
    /// For offers to repeat, which a whole camp may make at once.
    answers: Bucket<4, 1>,
    /// For rounds that ask every member of a large call.
    sweeps: Bucket<5, 1>,
    /// For members whom nobody is known to reach. Most of those are gone.
    long_shots: Bucket<4, 6>,
    /// For word that a datagram would need a third relay.
    pub refusals: Bucket<4, 10>,
}

impl Links {
    /// A bundle of the peer's is overdue, which came by `multicast` or not. Unless that is so
    /// `twice` in a row, it may well be chance.
    pub fn miss_talk(&mut self, now: Time, peer: &Incarnation, multicast: bool, twice: bool) {
        let Some(slot) = self.table.find(peer) else { return };
        let (trip, has_room) = (self.trip_to(slot), self.common.has_room(now));
        let is_likely = (twice && trip > FAR)
            || (has_room && trip > SLOW)
                && (self.table[slot].paths.relay().is_some() || self.misses_many(now));
        // Where packets are dear, a quick path has time to see first whether it is only a queue.
        let spare = if (has_room && !self.has_site_mates()) || self.searches_for_site(now, slot) {
            Duration::ZERO
        } else {
            TO_SPARE.saturating_sub(trip)
        };
        let wait = spare
            + 2 * self.pressure(now).lag
            + if multicast {
                let ranks = self.table.len() + 1;
                let rank = 1 + self.common.random.below(ranks);
                STAGGER.mul_f32((rank as f32).log(ranks as f32))
            } else {
                STALL * u32::from(!is_likely)
            };
        self.table[slot].miss(if multicast { Need::Multicast } else { Need::Talk }, now + wait);
        self.settle(now, slot);
        if multicast && self.has_multicast_stopped(now) {
            self.group.iter_mut().for_each(|group| group.trial.doubt(now));
        }
    }

    /// A round trip to `slot` with no queue on the way. Those within a site say nothing of the others.
    fn trip_to(&self, slot: Slot) -> Duration {
        match self.crosses(slot) {
            true => self.table[slot].round_trip(&self.common).mean,
            false => self.usual_trip(),
        }
    }

    /// Whether we had the last bundle of the member in `slot` as our site's envoy, and so search for all.
    /// Only a cut comes with no warning, so that is not if it or the wireless network had begun to queue.
    fn searches_for_site(&self, now: Time, slot: Slot) -> bool {
        let Link { passed_at, audio_came_at, .. } = self.table[slot];
        passed_at.is_some_and(|at| now - at < RECENT)
            && audio_came_at > passed_at
            && self.pressure(now).wait.likely.max(self.table[slot].waits.latest() / 2) < STALL / 4
            && self.crosses(slot)
    }

    fn misses_many(&self, now: Time) -> bool {
        let is_missed =
            |link: &Link| link.is_sought() && (link.missed.is_some() || link.is_failing(now));
        self.links().filter(|it| is_missed(it.1)).count() >= MANY.max(self.table.len() / 6)
    }

    /// Another member has passed on a bundle of the peer's, so its talk goes on.
    pub fn hear_talk(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer) else { return };
        let link = &mut self.table[slot];
        link.passed_at = Some(now);
        link.missed.take_if(|search| matches!(search.need, Need::Talk | Need::Multicast));
    }

    /// The multicast that has just come from `peer` ends its talk.
    pub fn hear_end(&mut self, peer: &Incarnation) {
        if let Some(slot) = self.table.find(peer) {
            self.table[slot].reception.has_stopped = true;
        }
    }

    /// Our talk's envoys to the site of `peer` have all fallen silent.
    pub fn miss_site(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer) else { return };
        // One search stands for the whole site.
        let mates = self.beside(slot);
        if mates.iter().filter(|it| self.table[**it].seeks_site(now)).count() > 1 {
            return;
        }
        self.table[slot].miss(Need::Site, now);
        self.settle(now, slot);
    }

    /// `peer` says that a bundle of ours is overdue.
    pub fn note_stall(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer) else { return };
        let is_direct = self.table[slot].paths.relay().is_none() && !self.is_camp_mate(slot);
        let complaints = &mut self.search.complaints;
        complaints.retain(|(_, at)| now - *at < RECENT);
        if is_direct && complaints.iter().all(|(other, _)| *other != slot) {
            complaints.push((slot, now));
        }
    }

    /// `peer` says again that nothing of ours comes, as in a one-way cut. Its own packets would end a
    /// search before it began, so each such word gets one round. That is for a small call on links of
    /// its own, whose other searches a past queue has made sparing.
    pub fn seek_listener(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer) else { return };
        let (link, pressure) = (&self.table[slot], self.pressure(now));
        let is_cheap = self.common.may_guess(now) && self.size(now) <= FEW && !pressure.shared;
        let is_needed = pressure.past == Past::Short && link.paths.relay().is_none();
        let is_futile = link.is_search_futile(now, &self.common) || self.is_blamed(now);
        if is_cheap && is_needed && !is_futile && now >= self.common.round_at {
            self.table[slot].stuck_at = Some(now);
            self.search(now, vec![(slot, Search::new(Need::Receipt, now))]);
        }
    }

    /// Whether many who still reach us have just begun to miss us. That is the first sign of a queue on
    /// our own uplink, which copies through a bridge would only lengthen.
    pub fn is_blamed(&self, now: Time) -> bool {
        let fresh = self.search.complaints.iter().filter(|(_, at)| now - *at < 3 * STALL);
        fresh.count() >= MANY.max(self.table.len() / 4)
    }

    /// Notes a frame of our own. If it `resumes` after a pause, no listener has noticed a cut meanwhile.
    pub fn note_frame(&mut self, now: Time, resumes: bool, talkers: usize) {
        self.review_hearsay(now, talkers);
        self.common.talkers = talkers;
        self.common.talked_at = now;
        self.common.resumed_at = if resumes { now } else { self.common.resumed_at };
    }

    /// The next peer whose audio has just begun to take a relay. What went before was most likely lost.
    pub fn poll_detour(&mut self, now: Time) -> Option<Incarnation> {
        let mut detours = std::iter::from_fn(|| self.common.detours.pop());
        detours.find(|(_, at)| now - *at < STALL).map(|(peer, _)| peer)
    }

    /// Like [`Self::ask`], and seeks a bridge if no reply comes. A member who seems absent may only be
    /// out of our own reach, so that is looked for too, once for each question at most.
    pub(crate) fn seek(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer) else { return };
        let is_worth_a_try =
            self.common.has_room(now) || self.is_bridged(now) || self.may_be_beyond(now, slot);
        let link = &mut self.table[slot];
        // The hub is asked only once it is late.
        if is_worth_a_try && (link.is_in_doubt() || link.beats()) {
            link.try_bridge(now, &self.common);
        }
        link.ask_everywhere(now);
        link.expect_reply(now, &self.common);
        let is_absent = link.is_member() && !link.is_sought() && link.is_failing(now);
        if is_absent
            && !link.is_search_futile(now, &self.common)
            && self.search.long_shots.take(now, 1)
        {
            self.search(now, vec![(slot, Search::new(Need::Reply, now))]);
        }
        self.settle(now, slot);
    }

    /// `peer` has just written through `bridge`, which becomes the way there unless another works.
    pub(super) fn reach_through(&mut self, now: Time, peer: &Incarnation, bridge: &Incarnation) {
        let Some((slot, bridge)) = self.table.find(peer).zip(self.table.find(bridge)) else {
            return;
        };
        let relay = self.table[bridge].paths.relay().unwrap_or(bridge);
        if relay != slot && self.table[relay].is_member() {
            self.table[slot].handle_introduction(now, relay, &self.common);
            self.settle(now, slot);
        }
    }

    /// Whether `slot` is at another site, while some link is behind a bridge.
    pub(super) fn may_be_beyond(&self, now: Time, slot: Slot) -> bool {
        self.common.bridge(now).is_some() && self.crosses(slot) && !self.pressure(now).filled
    }

    /// A guess rests on its relay's word, and ends when that stops answering. Otherwise a talk would be lost
    /// there, with the direct way open. Where packets are dear, a late reply is more likely in a queue.
    pub(super) fn drop_guesses(&mut self, now: Time, relay: Slot) {
        if !self.table[relay].is_failing(now) || !self.common.has_room(now) {
            return;
        }
        let rests_on_it =
            |link: &Link| link.paths.is_guessing() && link.paths.relay() == Some(relay);
        for slot in Vec::from_iter(self.links().filter(|it| rests_on_it(it.1)).map(|it| it.0)) {
            self.table[slot].paths.forget_relay(relay);
            self.common.note_detour(now, self.table[slot].peer);
        }
    }

    /// The link in `slot` is closing, so no other should take it as its relay.
    pub(super) fn forget_bridge(&mut self, slot: Slot) {
        for known in [&mut self.common.bridge, &mut self.common.repeater] {
            known.take_if(|it| it.0 == slot);
        }
    }

    /// The size of the call, for a search. Guests and past lives relay nothing, but take a shared wireless network's air.
    pub(super) fn size(&self, now: Time) -> usize {
        let shared = self.pressure(now).shared;
        self.links().filter(|(_, link)| shared || link.is_member()).count()
    }

    pub(super) fn links(&self) -> impl Iterator<Item = (Slot, &Link)> {
        self.table.iter()
    }

    pub(super) fn own_prefix(&self) -> Prefix {
        *self.incarnation().0.first_chunk().expect("a prefix is shorter")
    }
}
