//! When a peer who is lost is named in the device's [search](crate::links) for a bridge.
//!
//! After the first few, every gap is twice the last, and the schedule ends by itself.

use std::time::Duration;

use muster_base::{Time, ms};

use super::riding::RIDE;
use super::{Common, FEW, Link, STALL};
use crate::table::Slot;

/// For how long after somebody last waited for a peer it is looked for.
pub(super) const PERSIST: Duration = ms(1_500);
/// The least and the longest time between two rounds.
const GAP: [Duration; 2] = [ms(60), ms(1_000)];
/// Rounds that fall due this close together are one.
const TOGETHER: Duration = ms(15);

/// One who misses a peer may have found a way there after this long.
const FELLOWSHIP: Duration = ms(280);

/// What we lack of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// Its multicast. Whoever still hears that knows so without trying.
    Multicast,
    /// Its talk, which came by unicast.
    Talk,
    /// Its receipt for our talk.
    Receipt,
    /// Its word that it passes our talk on, or that of any other envoy to its site.
    Site,
    /// Its reply.
    Reply,
}

#[derive(Clone, Copy)]
pub(crate) struct Search {
    pub need: Need,
    /// How many rounds have named the peer.
    pub round: u32,
    at: Time,
    until: Time,
    /// Whether it has been put off for a stall of our own. That is done once.
    has_waited: bool,
}

impl Search {
    pub fn new(need: Need, at: Time) -> Self {
        Self { need, round: 0, at, until: at + PERSIST, has_waited: false }
    }

    /// Somebody still waits.
    pub fn renew(&mut self, now: Time) {
        self.until = self.until.max(now + PERSIST);
    }

    /// Has the next round wait until `at`.
    pub fn put_off(&mut self, at: Time) {
        self.at = self.at.max(at);
    }

    fn timeout(&self) -> Option<Time> {
        Some(self.at).filter(|at| *at < self.until)
    }

    /// Counts a round. Where rounds are cheap, one more comes while it could still save a talk.
    pub fn advance(&mut self, now: Time, common: &Common) {
        let is_cheap =
            self.need == Need::Talk && common.uplink.links <= FEW && common.has_room(now);
        let doublings = self.round.saturating_sub(1 + u32::from(is_cheap)).min(4);
        let gap = (common.round_trip().mean
            / if self.need == Need::Talk && self.round < 2 { 2 } else { 1 }
            + GAP[0] / 2)
            .max(GAP[0])
            * (1 << doublings);
        (self.at, self.round) = (now + gap.min(GAP[1]), self.round + 1);
    }
}

/// Who else has lately said that it misses a peer, and is therefore no bridge there.
#[derive(Default)]
pub(crate) struct Fellows(Vec<(Slot, Time)>);

impl Fellows {
    pub fn add(&mut self, now: Time, fellow: Slot) {
        self.0.retain(|(other, at)| *other != fellow && now - *at < FELLOWSHIP);
        self.0.push((fellow, now));
    }

    pub fn iter(&self, now: Time) -> impl Iterator<Item = Slot> {
        self.0.iter().filter(move |(_, at)| now - *at < FELLOWSHIP).map(|(fellow, _)| *fellow)
    }
}

impl Link {
    /// Has the peer looked for from `at` on, until it is heard.
    pub fn miss(&mut self, need: Need, at: Time) {
        if self.missed.is_none_or(|search| search.timeout().is_none()) {
            self.missed = Some(Search::new(need, at));
        }
    }

    /// The peer has been away, so what it has left unanswered says nothing of its route. It gets the
    /// time to answer a question before a bridge is sought again.
    pub fn welcome_back(&mut self, now: Time, common: &Common) {
        let patience = self.round_trip(common).timeout() + STALL + 2 * common.uplink.lateness(now);
        self.doubt.iter_mut().for_each(|doubt| doubt.search.put_off(now + patience));
    }

    /// The reply to a stream's question may ride on the peer's audio, and waits for both our processors.
    pub(super) fn allow_for_lateness(&mut self, now: Time, common: &Common) {
        if self.doubt.as_ref().is_some_and(|doubt| doubt.since == self.checked_at) {
            let rides = self.audio_asked.1 && self.brings_audio(now);
            let lateness =
                RIDE * u32::from(rides) + (2 * common.uplink.lateness(now)).saturating_sub(STALL);
            self.doubt.iter_mut().for_each(|doubt| doubt.allow(lateness));
        }
    }

    /// Whether something that we wait for has failed to come.
    pub fn is_lost(&self, now: Time) -> bool {
        self.missed.is_some_and(|search| search.round > 0 && now < search.until)
            || self.is_failing(now)
    }

    /// Whether it is sought as a way into its site.
    pub fn seeks_site(&self, now: Time) -> bool {
        self.missed.is_some_and(|search| search.need == Need::Site && now < search.until)
    }

    /// Behind a queue, or where every path is poor, a bridge is no way round anything.
    pub fn is_search_futile(&self, now: Time, common: &Common) -> bool {
        common.is_queued(now) || self.is_no_worse_than_others(now, common)
    }

    /// The search as it stood, if a round of it is due.
    pub fn poll_search(&mut self, now: Time, common: &Common) -> Option<Search> {
        let is_sought = self.is_sought();
        self.missed.take_if(|search| now >= search.until);
        let is_awaited = self.search_timeout(common).is_some();
        let is_futile = is_awaited && self.is_search_futile(now, common);
        // A small call's rounds cost less than the wait, and every search has allowed for our usual lag.
        let is_dear = is_awaited && common.uplink.links > FEW;
        let stalled = if is_dear { common.uplink.sudden_stall(now) } else { Duration::ZERO };
        let doubted = self.doubt.as_mut().map(|doubt| &mut doubt.search);
        let due = self.missed.iter_mut().chain(doubted).filter_map(|search| {
            let before = *search;
            search
                .timeout()
                .filter(|at| is_sought && (*at).max(common.round_at) <= now + TOGETHER)?;
            if is_futile {
                search.at = now + STALL;
                return None;
            }
            // What we miss may have come meanwhile, and lie unread.
            if stalled > TOGETHER && !std::mem::replace(&mut search.has_waited, true) {
                search.at = now + stalled.min(STALL) + TOGETHER;
                return None;
            }
            search.advance(now, common);
            Some(before)
        });
        due.reduce(|first, _| first).inspect(|_| self.try_carrier(now, common))
    }

    pub(super) fn search_timeout(&self, common: &Common) -> Option<Time> {
        let searches = self.missed.iter().chain(self.doubt.as_ref().map(|doubt| &doubt.search));
        searches
            .filter_map(Search::timeout)
            .min()
            .filter(|_| self.is_sought())
            .map(|at| at.max(common.round_at))
    }
}
