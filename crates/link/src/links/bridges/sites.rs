//! What one link learns of a bridge to a site is tried on the others.
//!
//! A talk's envoys take turns, so each would otherwise have to fail and be searched for by itself.
//! The bridge only races a link's route, which stays if it answers first.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_net::Site;

use crate::link::{Link, STALL};
use crate::links::Links;
use crate::table::Slot;

/// For how long after its last use a way is tried.
const LASTS: Duration = ms(5_000);

pub(super) struct Way {
    site: Site,
    relay: Slot,
    since: Time,
    used_at: Time,
}

impl Links {
    /// The member in `slot` has written through `relay`, or sought us there.
    pub(in crate::links) fn note_way(&mut self, now: Time, slot: Slot, relay: Slot) {
        let link = &self.table[slot];
        let site = link.reception.site.filter(|_| link.is_cut(now) && link.is_member());
        let Some(site) = site.filter(|site| Some(*site) != self.site()) else { return };
        // Behind a full queue, links seem cut that are not.
        if self.pressure(now).filled {
            return;
        }
        let ways = &mut self.search.ways;
        // Of two bridges, the first is kept while it is in use.
        let lasts = |it: &Way| if it.site == site && it.relay != relay { STALL } else { LASTS };
        ways.retain(|it| now - it.used_at < lasts(it));
        match ways.iter_mut().find(|it| it.site == site) {
            Some(way) if way.relay == relay => way.used_at = now,
            Some(_) => {}
            None => ways.push(Way { site, relay, since: now, used_at: now }),
        }
    }

    /// Whether `slot` is at another site, while some site is behind a bridge.
    pub(in crate::links) fn may_be_beyond(&self, now: Time, slot: Slot) -> bool {
        self.search.ways.iter().any(|way| now - way.used_at < LASTS) && self.crosses(slot)
    }

    /// Audio or a question is about to go to `slot`. Each way to its site is tried for it once.
    pub(in crate::links) fn try_way(&mut self, now: Time, slot: Slot) {
        let is_untried =
            self.table[slot].last_heard() == Time::default() && self.may_be_beyond(now, slot);
        let link = &mut self.table[slot];
        let is_news = |way: &&Way| {
            // It may be our own site that is hidden.
            (Some(way.site) == link.reception.site || is_untried)
                && now - way.used_at < LASTS
                && link.raced_at.max(link.seen_directly_at) < way.since
                && ![Some(slot), link.paths.relay()].contains(&Some(way.relay))
        };
        if let Some(way) = self.search.ways.iter().find(is_news) {
            link.race(now, way.relay, &self.common);
            self.settle(now, slot);
        }
    }

    /// One link has left the `old` relay for the `new`. If that has fallen silent, so will the others.
    pub(super) fn replace_relay(&mut self, now: Time, old: Slot, new: Slot) {
        if self.table.get(old).is_none_or(|it| now - it.last_heard() < 2 * STALL) {
            return;
        }
        let is_stranded = |(slot, it): &(Slot, &Link)| {
            it.paths.relay() == Some(old)
                && it.is_sought()
                && now - it.raced_at > 8 * STALL
                && self.crosses(*slot)
        };
        for slot in Vec::from_iter(self.links().filter(is_stranded).map(|it| it.0)) {
            self.table[slot].race(now, new, &self.common);
            self.settle(now, slot);
        }
    }
}
