//! Naming those to whom something is to be passed on, in a crowd.
//!
//! Two bytes for each would leave no room for a shard. So a crowd's share is a *map*: the low byte
//! of a view's number, and then a bit for each of its seats, in an even number of bytes. A carrier
//! may get that just ahead of the view, and then keeps it for a moment.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Incarnation, Time, ms, wire};

use crate::Links;
use crate::frame::LinkFrame;
use crate::table::Slot;

/// A map takes the room of so many names, if it has 512 seats.
pub(super) const MAP_NAMES: usize = 33;
/// A carrier reaches so many without another hop. That is the root of 512, and some to spare.
pub(super) const LEAVES: usize = 28;
/// How long, and among how many, a frame waits for the view of its map.
const EARLY: (Duration, usize) = (ms(400), 32);
/// An entrant may still be downloading for so long.
const SETTLING: Duration = ms(1_500);

/// Encoded frames that wait for the view of their map, with when and from whom they came.
#[derive(Default)]
pub(super) struct Unplaced(VecDeque<(Time, Incarnation, Vec<u8>)>);

/// Names come in pairs of bytes, and the marks of a circle are one byte.
pub(super) fn is_map(share: &[u8]) -> bool {
    share.len() > 1 && share.len() % 2 == 1
}

impl Links {
    /// Whether we hold the key of a crowd.
    pub(in crate::links) fn is_crowd(&self) -> bool {
        self.common.uplink.is_crowd
    }

    /// Takes out of `slots` those whom a map can name, if they are a crowd's worth.
    pub(super) fn take_crowd(&self, now: Time, slots: &mut Vec<Slot>) -> Vec<Slot> {
        let is_many = slots.len() > LEAVES && self.is_crowd();
        let named = is_many.then(|| self.read_map(&self.map(now, slots))).flatten();
        let mut sorted = named.clone().unwrap_or_default();
        sorted.sort_unstable();
        slots.retain(|slot| sorted.binary_search(slot).is_err());
        named.unwrap_or_default()
    }

    /// The map of as many of `share` as one view seats. A certificate is for those who lack the newest
    /// view, so the one before is better while it will do.
    pub(super) fn map(&self, now: Time, share: &[Slot]) -> Vec<u8> {
        let lists = self.group.iter().flat_map(|group| group.latest_lists(now, EARLY.0));
        let maps = lists.map(|list| {
            let seats = share.iter().filter_map(|&slot| list.seat_of(&self.table[slot].peer));
            (list.view, Vec::from_iter(seats))
        });
        let best = maps.min_by_key(|(view, seats)| (share.len() - seats.len(), *view));
        let Some((view, seats)) = best else { return Vec::new() };
        let Some(highest) = seats.iter().max() else { return Vec::new() };
        let mut map = vec![0; 1 + 2 * (highest / 16 + 1)];
        map[0] = view as u8;
        seats.iter().for_each(|seat| map[1 + seat / 8] |= 1 << (seat % 8));
        map
    }

    /// Those whom `map` names, from the seat after ours round to the one before. `None` if we lack its view.
    pub(super) fn read_map(&self, map: &[u8]) -> Option<Vec<Slot>> {
        let (view, bits) = map.split_first()?;
        let list = self.group.as_ref()?.lists().find(|list| list.view as u8 == *view)?;
        let own = list.seat_of(&self.incarnation())?;
        let is_named =
            |seat: &usize| bits.get(seat / 8).is_some_and(|it| it >> (seat % 8) & 1 == 1);
        let seats = (own..list.len()).chain(0..own).filter(is_named);
        Some(seats.filter_map(|seat| self.table.find(&list.at(seat)?.1)).collect())
    }

    /// Keeps a member's frame whose map we cannot read yet.
    pub(super) fn keep_unplaced(&mut self, now: Time, from: Slot, frame: LinkFrame) {
        let kept = &mut self.spreading.unplaced.0;
        kept.drain(..kept.len().saturating_sub(EARLY.1 - 1));
        kept.push_back((now, self.table[from].peer, wire::encode(&frame)));
    }

    /// Passes on what has waited for a view that we now have.
    pub(in crate::links) fn pass_on_unplaced(&mut self, now: Time) {
        for (at, peer, encoded) in std::mem::take(&mut self.spreading.unplaced.0) {
            let Some(from) = self.table.find(&peer).filter(|_| now - at < EARLY.0) else {
                continue;
            };
            match wire::decode(&encoded) {
                Some(LinkFrame::Shard(shard)) if self.read_map(shard.share).is_some() => {
                    self.carry(now, from, shard)
                }
                Some(LinkFrame::Onward { map, datagram }) if let Some(to) = self.read_map(map) => {
                    self.retell(now, datagram, to)
                }
                _ => self.spreading.unplaced.0.push_back((at, peer, encoded)),
            }
        }
    }

    /// Takes out of `slots` those of each other site at which several are.
    pub(super) fn take_sites(&self, slots: &mut Vec<Slot>) -> Vec<Vec<Slot>> {
        let mut sites = self.crossings(slots);
        sites.retain(|set| set.len() > 2 && self.is_one_site(set));
        let site_of = |slot: Slot| self.table[slot].reception.site;
        slots.retain(|&slot| sites.iter().all(|set| site_of(set[0]) != site_of(slot)));
        sites
    }

    /// Takes those out of `share`, and gives a carrier at each site with the others who are there.
    pub(super) fn branch_by_site(
        &mut self,
        now: Time,
        share: &mut Vec<Slot>,
    ) -> Vec<(Slot, Vec<Slot>)> {
        let mut branches = Vec::new();
        for mut site in self.take_sites(share) {
            let steady = self.steady(now, &site);
            let Some(&carrier) = steady.get(self.common.random.below(steady.len().max(1))) else {
                share.extend(site);
                continue;
            };
            site.retain(|slot| *slot != carrier);
            branches.push((carrier, site));
        }
        branches
    }

    /// Whether `map`, which we cannot read, names no more than our camp. All of that may be behind with us.
    pub(super) fn is_for_our_camp(&self, map: &[u8]) -> bool {
        let named: usize = map[1..].iter().map(|bits| bits.count_ones() as usize).sum();
        let mates = self.camp().map_or(0, |camp| self.table.members_at(Some(camp)).0);
        (mates / 2..mates + mates / 4).contains(&named)
    }

    /// The half of [`Self::steady`] that we heard last. Those have voted, and so are not behind.
    pub(super) fn roots(&self, now: Time, slots: &[Slot]) -> Vec<Slot> {
        let mut roots = self.steady(now, slots);
        let mut heard = Vec::from_iter(roots.iter().map(|&slot| self.table[slot].heard_at()));
        heard.sort_unstable();
        roots.retain(|&slot| self.table[slot].heard_at() >= heard[heard.len() / 2]);
        roots
    }

    /// Those of a crowd who may be relied on, in the order of `slots`. Each root of a tree takes its crew
    /// from the seats after its own, so roots that are evenly spaced share the work out evenly.
    pub(super) fn steady(&self, now: Time, slots: &[Slot]) -> Vec<Slot> {
        let able = || slots.iter().copied().filter(|&slot| self.table[slot].can_carry(now));
        let is_steady = |slot: &Slot| {
            let link = &self.table[*slot];
            !link.is_busy() && link.present_since.is_some_and(|since| now - since > SETTLING)
        };
        let steady = Vec::from_iter(able().filter(is_steady));
        if 4 * steady.len() > slots.len() { steady } else { able().collect() }
    }
}
