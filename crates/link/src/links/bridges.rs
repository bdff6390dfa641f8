//! The device's one search for *bridges*: members who reach those whom it has lost.
//!
//! A round names all who are lost in one datagram, which is multicast where it can be. Only those who
//! hear one of them make an [offer](offers), so the dead draw no replies. A round asks everybody only
//! on a sign that many paths are cut, since otherwise nearly anybody is a bridge.

mod offers;
mod sites;

use std::time::Duration;

use muster_base::{Bucket, Incarnation, Time, ms, wire};
use muster_net::{Past, Pressure};

use super::Links;
use crate::frame::{LinkFrame, Lost, Prefix};
use crate::link::{FAR, FEW, Link, Need, SLOW, STALL, Search};
use crate::table::Slot;

/// So many names share a datagram.
const NAMES: usize = 16;
/// So many who are lost at once have not died.
const MANY: usize = 3;
/// A round that is not for everybody is sent to so many, or answered by about the second.
const SOME: [usize; 2] = [2, 8];
/// Those who miss one multicast speak up within this long, few of them early. So a talker's death
/// draws a few rounds from its whole camp, and one who alone misses it first sees if that was chance.
const STAGGER: Duration = ms(110);
/// An older multicast may have been missed by chance, or before a cut healed.
const RECENT: Duration = ms(1_000);
/// With a shorter round trip, a late reply shows only a busy device, and there is time to wait for it.
const LAN: Duration = ms(8);
/// On a link that loses less, one bundle that is missing is already a sign.
const CLEAN: f32 = 0.02;

#[derive(Default)]
pub(super) struct Searching {
    /// Each round begins with other members.
    turn: usize,
    /// Who was asked for a reply with the last round, and when.
    sounded: Option<(Slot, Time)>,
    /// When a multicast last came that we could not open.
    pub unopened_at: Option<Time>,
    /// Whose round we last heard by multicast, and when.
    overheard: Option<(Slot, Time)>,
    /// Who last offered to be a bridge, to whom and when, and for trying others. Where many offer, the
    /// fault is likely our own uplink's.
    offered: Option<(Slot, Slot, Time)>,
    offers: Bucket<6, 12>,
    /// Who has lately told us directly that it misses our unicast, and when it first did.
    complaints: Vec<(Slot, Time)>,
    /// For offers to repeat, which a whole camp may make at once.
    answers: Bucket<4, 1>,
    /// For rounds that ask every member of a large call.
    sweeps: Bucket<4, 1>,
    /// For those of them that seek a site, on which many wait.
    for_sites: Bucket<3, 1>,
    /// The way that another site has lately taken to us.
    ways: Vec<sites::Way>,
    /// For checking every stream where the air has been short.
    partings: Bucket<8, 1>,
    /// For members whom nobody is known to reach. Most of those are gone.
    long_shots: Bucket<4, 6>,
}

impl Links {
    /// A bundle of the peer's is overdue, which came by `multicast` or not.
    pub fn miss_talk(&mut self, now: Time, peer: &Incarnation, multicast: bool) {
        let Some(slot) = self.table.find(peer) else { return };
        let missed =
            self.links().filter(|(_, it)| it.missed.is_some_and(|it| it.round == 0)).count();
        let (link, size) = (&self.table[slot], self.table.len());
        let is_likely = link.paths.relay().is_some()
            || missed >= (size / 4).max(MANY)
            || (size <= FEW && link.loss() < CLEAN);
        let wait = if multicast {
            let ranks = self.table.len() + 1;
            let rank = 1 + self.common.random.below(ranks);
            STAGGER.mul_f32((rank as f32).log(ranks as f32))
        } else if (link.paths.relay().is_some() && self.crosses(slot))
            || (self.common.round_trip().mean > SLOW && self.common.has_room(now) && is_likely)
        {
            // There is no time to see first whether a complaint helps.
            Duration::ZERO
        } else {
            STALL
        };
        self.table[slot].miss(if multicast { Need::Multicast } else { Need::Talk }, now + wait);
        self.settle(now, slot);
        if multicast && self.has_multicast_stopped(now) {
            self.group.iter_mut().for_each(|group| group.trial.doubt(now));
        }
    }

    /// Keeps [`crate::link::Common::is_chorus`] current.
    pub(super) fn count_streams(&mut self, now: Time) {
        if now - self.common.counted_at > 2 * STALL {
            self.common.counted_at = now;
            if self.links().filter(|(_, link)| link.brings_audio(now)).count() > FEW {
                self.common.chorus_at = Some(now);
            }
        }
    }

    /// Another member has passed on a bundle of the peer's, so its talk goes on.
    pub fn hear_talk(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer) else { return };
        let link = &mut self.table[slot];
        link.passed_at = Some(now);
        link.missed.take_if(|search| search.need == Need::Talk);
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

    /// Whether many who still reach us have just begun to miss us. That is the first sign of a queue on
    /// our own uplink, which copies through a bridge would only lengthen.
    pub fn is_blamed(&self, now: Time) -> bool {
        let fresh = self.search.complaints.iter().filter(|(_, at)| now - *at < 3 * STALL);
        fresh.count() >= MANY.max(self.table.len() / 4)
    }

    /// Whether the listener in `slot` has only just told us of a stall itself, so that one lost packet
    /// explains its search. If it is cut off it will search again.
    fn has_just_complained(&self, now: Time, slot: Slot) -> bool {
        let trip = self.common.round_trip().mean;
        self.search.complaints.iter().any(|&(other, at)| other == slot && now - at < trip)
    }

    /// Our talk goes on after a pause, in which no listener would have noticed a cut.
    pub fn resume_talk(&mut self, now: Time) {
        self.common.resumed_at = now;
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
        self.try_way(now, slot);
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

    /// Makes one round for the links that are `lost`.
    pub(super) fn search(&mut self, now: Time, mut lost: Vec<(Slot, Search)>) {
        // If three rounds have found nobody who has it, the talk is over.
        lost.retain(|(slot, search)| {
            let is_locked_out = self.is_locked_out(now, &self.table[*slot].peer);
            search.need != Need::Multicast || (search.round < 3 && !is_locked_out)
        });
        // In a camp, those who live come by themselves to whom they miss, the hub above all.
        if self.pressure(now).shared && self.size(now) > FEW {
            lost.retain(|&(slot, it)| {
                let link = &self.table[slot];
                link.holds_up_audio(now)
                    || link.beats()
                    || self.is_site_lost(now, slot, it.need)
                    || self.search.long_shots.take(now, 2)
            });
        }
        if lost.is_empty() {
            return;
        }
        self.common.random.shuffle(&mut lost);
        lost.truncate(NAMES);
        let everybody = self.is_for_everybody(now, &lost);
        let is_few = self.size(now) <= FEW;
        let name = |&(slot, search): &(Slot, Search)| {
            let link = &self.table[slot];
            let silence_ms =
                u16::try_from((now - link.last_heard()).as_millis()).unwrap_or(u16::MAX);
            let blind = match search.need {
                Need::Multicast => false,
                Need::Talk => {
                    (is_few && self.common.has_room(now))
                        || (everybody && self.is_site_lost(now, slot, Need::Talk))
                }
                Need::Receipt | Need::Site | Need::Reply => true,
            };
            wire::encode(&LinkFrame::Lost(Lost {
                name: link.prefix(),
                silence_ms,
                multicasts: link.reception.heard.next(),
                blind,
                everybody,
            }))
        };
        let names = lost.iter().flat_map(name).collect::<Vec<_>>();
        // It also shows our address to one who has moved with us.
        let aloud = lost.iter().any(|(slot, search)| {
            search.need == Need::Multicast
                || (self.is_near(&self.table[*slot].peer) && (everybody || is_few))
                || self.table[*slot].beats()
        });
        if aloud {
            self.say_aloud(now, &names);
        }
        // Those who have no way to answer a multicast in time are asked one by one.
        let is_served = |search: &Search| {
            search.need == Need::Multicast && (search.round < 2 || self.is_crowd())
        };
        if lost.iter().all(|(_, search)| is_served(search)) && self.camp_mates().len() > FEW {
            return;
        }
        let mut helpers = self.helpers(now, everybody);
        if aloud && everybody && self.size(now) > FEW {
            helpers.retain(|&slot| !self.in_earshot(now, &self.table[slot].peer));
        }
        let is_urgent = lost.iter().any(|(slot, _)| self.table[*slot].holds_up_audio(now));
        let is_for_site =
            lost.iter().any(|&(slot, search)| self.is_site_lost(now, slot, search.need));
        let count = match everybody {
            true if self.is_crowd() => SOME[1],
            true if is_for_site => helpers.len(),
            // All who share a large site miss a talk at once, and its radio is the likely cause.
            true if self.common.has_room(now) && !self.is_at_large_site() => helpers.len(),
            true => SOME[1],
            false if is_urgent => SOME[0],
            false => 1,
        };
        // Each listener's first is the next by name, so that among them they ask everybody.
        let is_talk = lost.iter().all(|(_, it)| it.need == Need::Talk);
        let is_first = is_talk && lost.iter().all(|(_, it)| it.round == 0);
        // Where a talker checks its own streams, that is enough. Else one death would have hundreds of
        // pairs meet.
        if is_talk && !everybody && !is_few && self.common.has_room(now) {
            let ends = [helpers.first().copied(), helpers.last().copied()];
            helpers.retain(|&it| ends.contains(&Some(it)) || (!is_first && self.table[it].beats()));
        }
        let next = (!helpers.is_empty() && is_first).then(|| helpers.remove(0));
        if let Some(next) = next.filter(|_| !is_few && self.common.has_room(now)) {
            self.table[next].ask();
            self.search.sounded = Some((next, now));
        }
        let turn = self.search.turn % helpers.len().max(1);
        helpers.rotate_left(turn);
        helpers.truncate(count.saturating_sub(next.iter().len()));
        self.search.turn += helpers.len() + usize::from(is_first) * self.common.random.below(64);
        let bridge =
            self.common.bridge(now).filter(|it| !helpers.contains(it) && Some(*it) != next);
        let bridge = bridge.filter(|&it| self.table.get(it).is_some_and(|it| !it.is_lost(now)));
        // An offer and then a relay take two round trips, which a slow path has no time for. So if
        // a relay has failed in a small call, another is guessed.
        let is_far = is_few && self.common.has_room(now) && self.usual_trip() > FAR;
        for &(slot, _) in lost.iter().filter(|it| is_far && it.1.round == 0) {
            let link = &self.table[slot];
            let other = next.iter().chain(&helpers).find(|it| Some(**it) != link.paths.relay());
            if let Some(&other) = other.filter(|_| link.was_relayed(now)) {
                self.table[slot].handle_offer(now, other, &mut self.common);
            }
        }
        for slot in next.into_iter().chain(helpers).chain(bridge) {
            self.send_encoded(now, slot, &names);
        }
        let is_worth_a_try = self.common.has_room(now) || self.is_bridged(now) || is_for_site;
        for (slot, _) in
            lost.into_iter().filter(|it| is_worth_a_try && it.1.need != Need::Multicast)
        {
            self.table[slot].try_bridge(now, &self.common);
            self.settle(now, slot);
        }
    }

    fn is_at_large_site(&self) -> bool {
        self.links().filter(|(_, link)| self.is_near(&link.peer)).count() > 2 * FEW
    }

    /// Whether this round asks every member, since only one may bridge the cut.
    fn is_for_everybody(&mut self, now: Time, lost: &[(Slot, Search)]) -> bool {
        let (has_room, is_few) = (self.common.has_room(now), self.size(now) <= FEW);
        let Pressure { past, shared, .. } = self.pressure(now);
        let is_slow = self.common.round_trip().mean > SLOW;
        let newly_lost = self.links().filter(|(_, it)| it.is_newly_lost()).count();
        let are_many = newly_lost >= MANY.max(self.table.len() / 6);
        // A member who does not answer, just as a talker falls silent, has not died with it.
        let least = if self.usual_trip() < LAN { STALL * 3 / 2 } else { Duration::ZERO };
        let is_parted = self.search.sounded.is_some_and(|(slot, at)| {
            (least..8 * STALL).contains(&(now - at))
                && self.table.get(slot).is_some_and(|it| it.heard_at() < Some(at))
        });
        let calls_for_all = |&(slot, Search { need, round, .. }): &(Slot, Search)| {
            let (is_urgent, is_hub) =
                (self.table[slot].holds_up_audio(now), self.common.uplink.is_hub);
            match need {
                Need::Multicast => round > 0,
                _ if self.is_site_lost(now, slot, need) => round == 0,
                _ if !self.table[slot].is_sought() || round > 3 => false,
                _ if is_few && has_room => round > 0 || is_slow || are_many,
                Need::Talk => are_many || (round > 0 && (is_parted || is_few)),
                _ if has_room => are_many || (round > 0 && (is_urgent || is_hub)),
                _ if shared && !is_few && !is_urgent => round > 0 && self.table[slot].beats(),
                _ => (are_many && round < 2) || (round == 1 && (is_few || past == Past::Calm)),
            }
        };
        let is_free = is_few || lost.iter().all(|(_, it)| it.need == Need::Multicast);
        let is_for_site = lost.iter().any(|&(slot, it)| self.is_site_lost(now, slot, it.need));
        let cost = if has_room || are_many { 1 } else { 3 };
        lost.iter().any(calls_for_all)
            && (is_free
                || (is_for_site && self.search.for_sites.take(now, 1))
                || self.search.sweeps.take(now, cost))
    }

    /// Whether we seek a way to another site, which few may have. Few seek it: a talker, the envoy
    /// whose turn it was, and either end of a relay to the hub.
    fn is_site_lost(&self, now: Time, slot: Slot, need: Need) -> bool {
        // A full radio loses the bundles of every envoy, whose searches would keep it full.
        if self.pressure(now).filled {
            return false;
        }
        let link = &self.table[slot];
        let was_bridged = link.paths.relay().is_some()
            && (need == Need::Talk || link.beats() || self.common.uplink.is_hub);
        let is_envoy = need == Need::Talk && link.passed_at.is_some_and(|at| now - at < RECENT);
        need == Need::Site || ((was_bridged || is_envoy) && self.crosses(slot))
    }

    /// Those who might be bridges, in the order of their names from ours on. One who is itself behind
    /// a relay counts only among `everybody`.
    fn helpers(&self, now: Time, everybody: bool) -> Vec<Slot> {
        let helps = |link: &Link| {
            link.is_sought() && !link.is_lost(now) && (everybody || link.paths.relay().is_none())
        };
        let mut helpers: Vec<_> = self.links().filter(|it| helps(it.1)).map(|it| it.0).collect();
        let me = self.incarnation();
        helpers.sort_by_key(|&it| (self.table[it].peer < me, self.table[it].peer));
        helpers
    }

    /// The size of the call, for a search. Guests and past lives relay nothing, but take a shared radio's air.
    pub(super) fn size(&self, now: Time) -> usize {
        let shared = self.pressure(now).shared;
        self.links().filter(|(_, link)| shared || link.is_member()).count()
    }

    pub(super) fn links(&self) -> impl Iterator<Item = (Slot, &Link)> {
        (0..self.table.bound()).filter_map(|slot| Some((slot, self.table.get(slot)?)))
    }

    pub(super) fn own_prefix(&self) -> Prefix {
        *self.incarnation().0.first_chunk().expect("a prefix is shorter")
    }
}
