//! Who is in earshot of our multicast: see [`crate::group::Trial`].

use std::time::Duration;

use muster_base::{Incarnation, Time, ms, wire};
use muster_net::{Jam, Past, Pressure};

use super::Links;
use super::multicast::LARGE_CAMP;
use crate::frame::{LinkFrame, Prefix};
use crate::group::{Cargo, Group, PAUSE};
use crate::link::{FAR, FEW, Link, Need};
use crate::table::Slot;

/// Others' multicast that is this fresh shows that the wireless network carries it.
pub(super) const JUST_NOW: Duration = ms(60);
/// A talk that goes on brings a multicast within this time.
pub(super) const FLOWING: Duration = ms(120);
/// So many get unicast on their word alone, unless the air has been short, or on another talker's.
const MAX_SPARED: usize = 3;
/// If more talk, one no that was chance must not cost a stream from each.
const CHORUS: usize = 4;
/// Another's talk is mentioned in ours from when it has lasted the first, until the second.
const MENTIONED: std::ops::Range<Duration> = ms(100)..ms(500);
/// So many of those whose receipts are overdue are asked at first. If they are more, most are beyond a cut.
const FIRST_ASKED: usize = 3;

impl Links {
    /// Whether what we multicast now is believed to reach `peer` promptly, if it has our view's key.
    pub fn in_earshot(&self, now: Time, peer: &Incarnation) -> bool {
        let works =
            |it: &Group| it.trial.works() && it.seat().is_some() && !it.camping.is_unproven();
        self.group.as_deref().is_some_and(works)
            && self.table.find(peer).is_some_and(|slot| self.is_within_earshot(now, slot))
    }

    fn is_within_earshot(&self, now: Time, slot: Slot) -> bool {
        let link = &self.table[slot];
        self.is_camp_mate(slot)
            && !link.reception.is_deaf(now)
            && link.paths.relay().is_none_or(|it| self.is_bridged(now) && self.is_camp_mate(it))
    }

    /// What goes with our next multicast of media: the talks that have begun beside ours, and a call
    /// for receipts.
    pub(super) fn notes(&mut self, now: Time) -> Vec<u8> {
        let (me, trip) = (self.incarnation(), self.common.round_trip());
        let patience = trip.timeout() + trip.mean * u32::from(self.is_bridged(now));
        if self.group.as_ref().is_some_and(|group| !group.is_in_talk(now)) {
            self.begin_multicast_talk(now);
        }
        let Some(group) = &mut self.group else { return Vec::new() };
        let (began, table) = (group.trial.talk_began, &self.table);
        let links = table.links();
        let talkers: Vec<_> = links.filter(|it| now - it.reception.media_at < FLOWING).collect();
        let is_before = |it: &&Link| !it.reception.is_undecided || it.peer < me;
        // In a small call, receipts cost too little to rely on one other talker's mention.
        let is_covered = talkers.len() > 1 || table.len() > FEW;
        let is_beside = (is_covered && talkers.iter().any(is_before)) || group.may_miss_talk(now);
        let call = group.trial.poll_call(now, is_beside, patience);
        let is_new =
            |it: &&&Link| MENTIONED.contains(&(it.reception.media_at - it.reception.talk_began));
        let begins = (now - began < PAUSE).then_some(LinkFrame::Begins);
        let talks = talkers.iter().filter(is_new).map(|it| LinkFrame::Talks(it.prefix()));
        let notes = call.map(LinkFrame::Call).or(begins).into_iter().chain(talks.take(CHORUS));
        notes.flat_map(|note| wire::encode(&note)).collect()
    }

    /// One who has talked alone has had no multicast to miss, so it is asked for ours.
    fn begin_multicast_talk(&mut self, now: Time) {
        let talkers = self.camp_mates().into_iter().filter(|&slot| self.is_talking(now, slot));
        let talkers = Vec::from_iter(talkers);
        let Some(group) = &mut self.group else { return };
        group.trial.begin_talk(now);
        if let [alone] = talkers[..] {
            self.table[alone].reception.urgent = true;
            group.trial.ask(now + JUST_NOW, 0);
        }
    }

    /// The talk of the member in `slot` is young.
    pub(super) fn handle_begins(&mut self, now: Time, slot: Slot, is_undecided: bool) {
        let reception = &mut self.table[slot].reception;
        reception.is_undecided = is_undecided;
        if now - reception.talk_began > MENTIONED.end {
            reception.talk_began = now;
        }
    }

    /// Gives the member in `slot` a receipt, once for each `call`.
    pub(super) fn handle_call(&mut self, now: Time, slot: Slot, call: u8) {
        self.handle_begins(now, slot, false);
        if self.table[slot].reception.receipted.replace(call) != Some(call) {
            self.send_frame(now, slot, LinkFrame::Receipt);
        }
    }

    /// Another talker hears the talk of the member with this `name`.
    pub(super) fn handle_mention(&mut self, now: Time, name: Prefix) {
        let Some(link) = self.member_named(&name).map(|slot| &self.table[slot]) else { return };
        if now - link.last_heard() > PAUSE && !self.is_locked_out(now, &link.peer) {
            let peer = link.peer;
            self.miss_talk(now + JUST_NOW, &peer, true, true);
        }
    }

    /// Answers whether we have had the multicast with this `counter`, which was sealed for `view`.
    pub(super) fn handle_question(&mut self, now: Time, slot: Slot, counter: u64, view: u32) {
        // Anybody can send what we cannot open, so that counts only if we do lack the key.
        let lacks_key = self.group.as_ref().is_some_and(|it| !it.has_key_of(view));
        let link = &self.table[slot];
        let has = link.reception.heard.next() > counter
            || (lacks_key && self.is_locked_out(now, &link.peer));
        self.group.iter_mut().filter(|_| !has).for_each(|it| it.trial.doubt(now));
        self.send_frame(now, slot, LinkFrame::HadMulticast(has));
        self.give_up_if_stopped(now);
    }

    pub(super) fn handle_answer(&mut self, now: Time, slot: Slot, yes: bool) {
        // A full queue drops unicast as well, and more of that would only fill it further.
        let counts = yes || !self.is_queued(now);
        let Some(group) = self.group.as_mut().filter(|_| counts) else { return };
        group.trial.handle_answer(now, &mut self.table[slot].reception, yes);
        if yes {
            return;
        }
        // The other talkers are told, unless that is no news or too dear.
        let works = group.trial.works();
        self.note_missed(now, slot);
        self.give_up_if_stopped(now);
        let sure = 1 + u8::from(self.count_talkers(now) > CHORUS);
        let link = &self.table[slot];
        if works && link.reception.noes == sure && self.count_spared(now) <= MAX_SPARED {
            self.say_aloud(now, &wire::encode(&LinkFrame::Deaf(link.prefix())));
        }
    }

    /// Another talker has found that the member with this `name` gets no multicast.
    pub(super) fn handle_deaf(&mut self, now: Time, name: Prefix) {
        if let Some(slot) = self.member_named(&name).filter(|_| self.count_spared(now) < MAX_SPARED)
        {
            self.table[slot].reception.handle_hearsay(now);
        }
    }

    /// Forgets others' word of who is deaf, if so many `talkers` begin a chorus. It may rest on one no.
    pub(super) fn review_hearsay(&mut self, now: Time, talkers: usize) {
        if talkers > CHORUS
            && (self.common.talkers <= CHORUS || now - self.common.talked_at > PAUSE)
        {
            self.table.links_mut().for_each(|link| link.reception.hearsay_until = now);
        }
    }

    /// A multicast between us and `peer` has been missed.
    pub fn doubt_multicast(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer).filter(|_| self.in_earshot(now, peer)) else {
            return;
        };
        self.table[slot].reception.urgent = true;
        self.group.iter_mut().for_each(|group| group.trial.doubt(now));
    }

    /// `peer` says that it misses our media, and chance does not explain that.
    pub fn handle_complaint(&mut self, now: Time, peer: &Incarnation) {
        let Some(slot) = self.table.find(peer) else { return };
        let (relied_on, queued) = (self.in_earshot(now, peer), self.is_queued(now));
        self.give_up_if_stopped(now);
        self.doubt_multicast(now, peer);
        if !queued {
            self.note_missed(now, slot);
        }
        let is_rare = self.count_spared(now) < MAX_SPARED && self.pressure(now).past == Past::Calm;
        let is_chorus = self.count_talkers(now) > CHORUS;
        let must_multicast = self.must_multicast(now);
        let link = &mut self.table[slot];
        // A link's own estimate may have been made behind a queue.
        let is_far = link.round_trip(&self.common).mean.min(self.witnesses.least_trip()) > FAR;
        // A packet for each listener of a chorus would only fill the wireless network again.
        let is_far = is_far && !(is_chorus && self.common.uplink.pressure(now).filled);
        let is_far = is_far && !must_multicast;
        let multicasts = |group: &&mut Box<Group>| group.is_in_talk(now) && relied_on && !queued;
        if let Some(group) = self.group.as_mut().filter(multicasts).filter(|_| is_far || is_rare) {
            group.trial.believe(now, &mut link.reception, is_far);
            if !is_chorus {
                group.trial.confirm(now);
            }
        }
    }

    /// Whether the wireless network carries others' multicast, and a packet for each listener would fill it.
    fn must_multicast(&self, now: Time) -> bool {
        self.hears_multicast(now) && self.site_mates() > LARGE_CAMP
    }

    /// Whether several talks have stopped coming, and all other multicast, on paths too slow to
    /// ask twice.
    pub fn has_multicast_stopped(&self, now: Time) -> bool {
        let heard_at = self.group.as_ref().and_then(|group| group.camping.heard_at);
        let is_missed = |link: &Link| link.missed.is_some_and(|it| it.need == Need::Multicast);
        let is_far = |(_, link): (Slot, &Link)| link.round_trip(&self.common).mean > FAR;
        heard_at.is_some_and(|at| now - at > FLOWING)
            && (self.usual_trip() > FAR
                || (!self.common.knows_round_trip() && self.links().any(is_far)))
            && self.links().filter(|it| is_missed(it.1)).count() > 1
            && !self.is_queued(now)
    }

    /// Call when a member doubts multicast too, which shows that we are not merely out of range.
    /// Our camp is then sent what it has missed.
    fn give_up_if_stopped(&mut self, now: Time) {
        let has_stopped = self.has_multicast_stopped(now);
        let Some(group) = self.group.as_mut().filter(|it| has_stopped && it.trial.works()) else {
            return;
        };
        group.trial.give_up(now);
        for slot in self.camp_mates() {
            if self.table[slot].present_since.is_some() {
                self.common.note_detour(now, self.table[slot].peer);
            }
        }
    }

    /// Those of our camp who multicast a talk, and ourselves.
    fn count_talkers(&self, now: Time) -> usize {
        1 + self.links().filter(|(_, link)| now - link.reception.media_at < PAUSE).count()
    }

    fn count_spared(&self, now: Time) -> usize {
        let is_spared = |slot: &&Slot| self.table[**slot].reception.is_spared(now);
        self.camp_mates().iter().filter(is_spared).count()
    }

    /// `peer` lacks our key, so what is sent to it now goes by unicast.
    pub(crate) fn spare_multicast(&mut self, now: Time, peer: &Incarnation) {
        if let Some(slot) = self.table.find(peer) {
            let spared_until = &mut self.table[slot].reception.spared_until;
            *spared_until = (now + JUST_NOW).max(*spared_until);
        }
    }

    /// Sends the beacons and the questions that are due.
    pub(super) fn tend_group(&mut self, now: Time) {
        let outside = self.is_outside();
        // Behind a queue nobody is asked, so the unicast that keeps it full would never end.
        let is_trapped = self.group.as_ref().is_some_and(|it| !it.trial.works())
            && self.must_multicast(now)
            && self.is_queued(now);
        if let Some(group) = &mut self.group {
            if is_trapped {
                group.trial.resume(now);
            }
            group.expire(now);
            group.camping.check_hearsay(now, outside);
        }
        self.recall_the_deaf(now);
        if self.group_timeout().is_none_or(|at| now < at) {
            return;
        }
        self.count_receipts(now);
        let mut mates = self.camp_mates();
        let Some(group) = &mut self.group else { return };
        group.camping.has_mates = !mates.is_empty();
        let senior = group.seat().is_some_and(|(seat, _)| seat == 0);
        let question = group.trial.poll_question(now);
        let retry = group.trial.poll_beacon(now, !mates.is_empty());
        let beacon = group.camping.poll_beacon(now, senior);
        if beacon || retry {
            self.multicast(now, Cargo::Frames, &[]);
        }
        mates.retain(|&slot| self.table[slot].present_since.is_some());
        // Behind a queue, a no would prove nothing.
        if let Some((counter, sample)) = question.filter(|_| !self.is_queued(now)) {
            self.put_question(now, counter, sample, mates);
        }
    }

    /// Asks those whose receipts are overdue, who may get no multicast, and seeks a bridge to them.
    fn count_receipts(&mut self, now: Time) {
        let (trip, queued) = (self.common.round_trip().timeout(), self.is_queued(now));
        let Some(group) = &mut self.group else { return };
        let Some((since, round)) = group.trial.poll_overdue(now, trip) else { return };
        let lacks = |slot: &Slot| {
            let link = &self.table[*slot];
            link.present_since.is_some_and(|at| at < since)
                && link.reception.answered_at < since
                && self.in_earshot(now, &link.peer)
                && self.group.as_ref().is_some_and(|group| group.seats(&link.peer) && !queued)
        };
        let mut missing: Vec<_> = self.camp_mates().into_iter().filter(lacks).collect();
        missing.sort_by_key(|&slot| self.table[slot].reception.asked_at);
        for (place, &slot) in missing.iter().enumerate() {
            let link = &mut self.table[slot];
            link.reception.urgent |= place < if round == 0 { FIRST_ASKED } else { FEW };
            link.miss(Need::Receipt, now);
            self.settle(now, slot);
        }
        let group = self.group.as_mut().filter(|_| !missing.is_empty());
        group.into_iter().for_each(|group| group.trial.ask(now, 0));
    }

    /// Has those asked again who have said no, if it is time.
    fn recall_the_deaf(&mut self, now: Time) {
        let talking = self.voice.talking;
        if !self.group.as_mut().is_some_and(|group| group.trial.poll_recall(now, talking)) {
            return;
        }
        let (mut deaf, is_chorus) = (self.camp_mates(), self.count_talkers(now) > CHORUS);
        deaf.retain(|&it| {
            let link = &self.table[it];
            let has_complained = link.reception.is_deaf(now) && !is_chorus;
            (link.reception.noes > 0 || has_complained) && link.present_since.is_some()
        });
        deaf.iter().for_each(|&slot| self.table[slot].reception.urgent = true);
        if let Some(group) = self.group.as_mut().filter(|_| !deaf.is_empty()) {
            group.trial.recall(now);
        }
    }

    /// Asks all who are urgent for the multicast with this `counter`, and others up to a `sample`.
    fn put_question(&mut self, now: Time, counter: u64, sample: usize, mut mates: Vec<Slot>) {
        let Some(view) = self.group.as_ref().map(|group| group.newest) else { return };
        self.common.random.shuffle(&mut mates);
        mates.sort_by_key(|&slot| {
            let link = &self.table[slot];
            let it = &link.reception;
            (!it.urgent, it.noes > 0, link.paths.relay().is_some(), it.asked_at)
        });
        for (place, slot) in mates.into_iter().enumerate() {
            if self.table[slot].reception.urgent || place < sample {
                self.table[slot].reception.handle_asked(now);
                self.send_frame(now, slot, LinkFrame::HasMulticast(counter, view));
            }
        }
    }

    /// Whether a multicast may be late, or lost, only because of a queue.
    fn is_queued(&self, now: Time) -> bool {
        let Pressure { jam, wait, .. } = self.pressure(now);
        jam > Jam::Clear || (self.hears_multicast(now) && wait.likely > JUST_NOW / 2)
    }
}
