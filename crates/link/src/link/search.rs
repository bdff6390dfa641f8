//! When a peer who is lost is named in the device's [search](crate::links) for a bridge.
//!
//! After the first few, every gap is twice the last, and the schedule ends by itself.

use std::time::Duration;

use muster_base::{Time, ms};

use super::{Common, FEW, Link, STALL};

/// For how long after somebody last waited for a peer it is looked for.
pub(super) const PERSIST: Duration = ms(1_500);
/// The least and the longest time between two rounds.
const GAP: [Duration; 2] = [ms(60), ms(1_000)];
/// Rounds that fall due this close together are one.
const TOGETHER: Duration = ms(15);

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
}

impl Search {
    pub fn new(need: Need, at: Time) -> Self {
        Self { need, round: 0, at, until: at + PERSIST }
    }

    /// Somebody still waits.
    pub fn renew(&mut self, now: Time) {
        self.until = self.until.max(now + PERSIST);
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

impl Link {
    /// Has the peer looked for from `at` on, until it is heard.
    pub fn miss(&mut self, need: Need, at: Time) {
        if self.missed.is_none_or(|search| search.timeout().is_none()) {
            self.missed = Some(Search::new(need, at));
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
        let is_futile = self.search_timeout(common).is_some() && self.is_search_futile(now, common);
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
