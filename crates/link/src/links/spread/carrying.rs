//! Sending shards on their way: our own, and those that we pass on.

use muster_base::{Time, wire};

use super::crowd::{LEAVES, is_map};
use super::trees::LEAST_AIR;
use crate::frame::{LinkFrame, Shard};
use crate::links::transmit::Item;
use crate::table::Slot;
use crate::{Cargo, Links};

/// So few are reached without another hop.
pub(super) const FEW: usize = 8;
/// The most peers that one member is asked to reach by name.
pub(super) const MAX_SHARE: usize = 128;

impl Links {
    /// Brings a shard to those whom it names. Only members may put us to work.
    pub(super) fn carry(&mut self, now: Time, from: Slot, shard: Shard) {
        self.carry_in_circle(now, from, shard);
        self.port(now, from, shard);
        if shard.share.len() < 2
            || !self.table[from].is_member()
            || self.outgoing.shards.is_full(self.table.len())
        {
            return;
        }
        let share =
            if is_map(shard.share) { self.read_map(shard.share) } else { Some(self.named(shard)) };
        let Some(mut share) = share else {
            return match self.is_for_our_camp(shard.share) {
                true => self.queue_multicast(now, shard),
                false => self.keep_unplaced(now, from, LinkFrame::Shard(shard)),
            };
        };
        if !self.take_listeners(now, &mut share).is_empty() {
            self.queue_multicast(now, shard);
        }
        self.fan_out(now, shard, share);
    }

    fn named(&self, shard: Shard) -> Vec<Slot> {
        let mut share = Vec::new();
        for name in shard.share.chunks_exact(2).take(MAX_SHARE) {
            let named = |slot: &Slot| {
                self.table.get(*slot).is_some_and(|link| shard.name_of(&link.peer) == name)
            };
            let named: Vec<_> = self.table.slots().filter(named).collect();
            share
                .extend(named.into_iter().filter(|slot| !share.contains(slot)).collect::<Vec<_>>());
        }
        share
    }

    /// Sends a shard to a few, or to the first of many who can bring it to the rest.
    pub(super) fn fan_out(&mut self, now: Time, shard: Shard, share: Vec<Slot>) {
        for (to, part) in self.branches(now, share) {
            self.queue_shard(now, to, shard, &part);
        }
    }

    /// Those of `share` to whom we send ourselves, each with the part that it is to reach.
    pub(super) fn branches(&mut self, now: Time, mut share: Vec<Slot>) -> Vec<(Slot, Vec<Slot>)> {
        let mut branches =
            if self.is_crowd() { self.branch_by_site(now, &mut share) } else { Vec::new() };
        let crew = if share.len() > self.most_leaves() { share.len().isqrt() } else { 0 };
        let able = share.iter().copied().filter(|&slot| self.table[slot].can_carry(now));
        let carriers: Vec<_> = match self.is_crowd() && crew > 0 {
            true => self.steady(now, &share).into_iter().take(crew).collect(),
            false => able.take(crew).collect(),
        };
        share.retain(|slot| !carriers.contains(slot));
        if carriers.is_empty() {
            let turn = self.common.random.below(share.len() + 1);
            share.rotate_left(turn);
            branches.extend(share.iter().map(|&slot| (slot, Vec::new())));
        }
        let part = |place| share.iter().copied().skip(place).step_by(carriers.len()).collect();
        branches
            .extend(carriers.iter().enumerate().map(|(place, &carrier)| (carrier, part(place))));
        branches
    }

    fn most_leaves(&self) -> usize {
        if self.is_crowd() { LEAVES } else { FEW + 1 }
    }

    /// Queues a shard for `to`, who is to bring it to its `share`. In a crowd that waits no more than a multicast.
    pub(super) fn queue_shard(&mut self, now: Time, to: Slot, shard: Shard, share: &[Slot]) {
        let rank = usize::from(share.len() <= self.most_leaves()) + usize::from(share.is_empty());
        let names = share.iter().flat_map(|&slot| shard.name_of(&self.table[slot].peer));
        // In a crowd a certificate must not wait behind the next proposal.
        let (rank, names) = match self.is_crowd() {
            true => (if shard.cut.count == 1 { 0 } else { rank }, self.map(now, share)),
            false => (rank, names.take(2 * MAX_SHARE).copied().collect()),
        };
        let shard = Shard { share: &names, ..shard };
        match self.is_crowd() && !share.is_empty() && !self.is_thin(now) {
            true => self.send_frame(now, to, LinkFrame::Shard(shard)),
            false => self.enqueue(now, Item::Shard { rank, to: Some(self.table[to].peer), shard }),
        }
    }

    /// A multicast waits only for a cap of our own. To hold it back on a crowded wireless network would make
    /// each listener ask for it.
    pub(super) fn queue_multicast(&mut self, now: Time, shard: Shard) {
        let shard = Shard { share: &[], ..shard };
        match self.is_thin(now) {
            true => self.enqueue(now, Item::Shard { rank: 0, to: None, shard }),
            false => {
                self.send_multicast(now, shard.cut.id, &wire::encode(&LinkFrame::Shard(shard)))
            }
        }
    }

    fn is_thin(&self, now: Time) -> bool {
        self.pressure(now).cap.is_some_and(|cap| cap.rate <= LEAST_AIR)
    }

    pub(in crate::links) fn send_multicast(&mut self, now: Time, id: [u8; 8], frame: &[u8]) {
        match self.is_for_circle(id) {
            true => self.multicast_in_circle(now, frame),
            // All of a crowd carry in turn, and leave it to talkers to test the air.
            false if self.is_crowd() && !self.common.uplink.is_hub => self.say_aloud(now, frame),
            false => self.multicast(now, Cargo::Frames, frame),
        }
    }
}
