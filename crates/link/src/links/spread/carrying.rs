//! Sending shards on their way: our own, and those that we pass on.

use muster_base::{Time, wire};

use super::trees::LEAST_AIR;
use crate::frame::{LinkFrame, Shard};
use crate::links::transmit::Item;
use crate::table::Slot;
use crate::{Cargo, Links};

/// So few are reached without another hop.
pub(super) const FEW: usize = 8;
/// The most peers that one member is asked to reach.
const MAX_SHARE: usize = 128;

impl Links {
    /// Brings a shard to those whom it names. Only members may put us to work.
    pub(super) fn carry(&mut self, now: Time, from: Slot, shard: Shard) {
        self.carry_in_circle(now, from, shard);
        self.port(now, from, shard);
        if shard.share.len() < 2 || !self.table[from].is_member() || self.outgoing.shards.is_full()
        {
            return;
        }
        let mut share = Vec::new();
        for name in shard.share.chunks_exact(2).take(MAX_SHARE) {
            let named = |slot: &Slot| {
                self.table.get(*slot).is_some_and(|link| shard.name_of(&link.peer) == name)
            };
            let named: Vec<_> = (0..self.table.bound()).filter(named).collect();
            share
                .extend(named.into_iter().filter(|slot| !share.contains(slot)).collect::<Vec<_>>());
        }
        if !self.take_listeners(now, &mut share).is_empty() {
            self.queue_multicast(now, shard);
        }
        self.fan_out(now, shard, share);
    }

    /// Sends a shard to a few, or to the first of many who can bring it to the rest.
    pub(super) fn fan_out(&mut self, now: Time, shard: Shard, mut share: Vec<Slot>) {
        let able = share.iter().copied().filter(|&slot| self.table[slot].can_carry(now));
        let crew = if share.len() > FEW + 1 { share.len().isqrt() } else { 0 };
        let carriers: Vec<_> = able.take(crew).collect();
        share.retain(|slot| !carriers.contains(slot));
        for (place, &carrier) in carriers.iter().enumerate() {
            let part: Vec<_> = share.iter().copied().skip(place).step_by(carriers.len()).collect();
            self.queue_shard(now, carrier, shard, &part);
        }
        if carriers.is_empty() {
            let turn = self.common.random.below(share.len() + 1);
            share.rotate_left(turn);
            share.into_iter().for_each(|slot| self.queue_shard(now, slot, shard, &[]));
        }
    }

    /// Queues a shard for `to`, who is to bring it to its `share`.
    pub(super) fn queue_shard(&mut self, now: Time, to: Slot, shard: Shard, share: &[Slot]) {
        let rank = usize::from(share.len() <= FEW + 1) + usize::from(share.is_empty());
        let names = share.iter().flat_map(|&slot| shard.name_of(&self.table[slot].peer));
        let shard = Shard { share: &names.copied().collect::<Vec<_>>(), ..shard };
        self.enqueue(now, Item::Shard { rank, to: Some(self.table[to].peer), shard });
    }

    /// A multicast waits only for a cap of our own. To hold it back on a crowded radio would make
    /// each listener ask for it.
    pub(super) fn queue_multicast(&mut self, now: Time, shard: Shard) {
        let shard = Shard { share: &[], ..shard };
        match self.pressure(now).cap.is_some_and(|cap| cap.rate <= LEAST_AIR) {
            true => self.enqueue(now, Item::Shard { rank: 0, to: None, shard }),
            false => {
                self.send_multicast(now, shard.cut.id, &wire::encode(&LinkFrame::Shard(shard)))
            }
        }
    }

    pub(in crate::links) fn send_multicast(&mut self, now: Time, id: [u8; 8], frame: &[u8]) {
        match self.is_for_circle(id) {
            true => self.multicast_in_circle(now, frame),
            false => self.multicast(now, Cargo::Frames, frame),
        }
    }
}
