//! The shards that wait for the uplink: our own, and those that we pass on.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Incarnation, Time, ms, wire};

use super::routing::WIDEST_FOR_TREES;
use crate::frame::{LinkFrame, Shard};
use crate::table::Slot;
use crate::{Cargo, Links, Transmit};

/// So few are reached without another hop.
pub(super) const FEW: usize = 8;
/// The most peers that one member is asked to reach.
const MAX_SHARE: usize = 128;
/// A shard that has waited this long for the uplink is of no more use.
const LIFETIME: Duration = ms(1_500);
/// Nothing is passed on for others behind so many.
const MAX_WAITING: usize = 256;

/// Those with the most hops to go leave first, and a multicast before all.
#[derive(Default)]
pub(super) struct Waiting([VecDeque<Queued>; 3]);

struct Queued {
    /// `None` is the group.
    to: Option<Incarnation>,
    broadcast: ([u8; 8], u8),
    at: Time,
    frame: Vec<u8>,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    /// Of the shards that start here on a long way.
    pub fn own_bytes(&self) -> usize {
        self.0[0].iter().map(|queued| queued.frame.len()).sum()
    }

    pub fn holds(&self, broadcast: ([u8; 8], u8)) -> bool {
        self.0.iter().flatten().any(|queued| queued.broadcast == broadcast)
    }

    pub fn withdraw(&mut self, broadcast: ([u8; 8], u8)) {
        self.0.iter_mut().for_each(|queue| queue.retain(|queued| queued.broadcast != broadcast));
    }

    pub fn is_full(&self) -> bool {
        self.0.iter().map(VecDeque::len).sum::<usize>() >= MAX_WAITING
    }

    pub fn push(&mut self, now: Time, queue: usize, to: Option<Incarnation>, shard: Shard) {
        let (broadcast, frame) = (shard.cut.broadcast(), wire::encode(&LinkFrame::Shard(shard)));
        self.0[queue].push_back(Queued { to, broadcast, at: now, frame });
    }
}

impl Links {
    /// Brings a shard to those whom it names. Only members may put us to work.
    pub(super) fn carry(&mut self, now: Time, from: Slot, shard: Shard) {
        self.carry_in_circle(now, from, shard);
        if shard.share.len() < 2
            || !self.table[from].is_member()
            || self.spreading.waiting.is_full()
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
        let queue = usize::from(share.len() <= FEW + 1) + usize::from(share.is_empty());
        let names = share.iter().flat_map(|&slot| shard.name_of(&self.table[slot].peer));
        let shard = Shard { share: &names.copied().collect::<Vec<_>>(), ..shard };
        self.spreading.waiting.push(now, queue, Some(self.table[to].peer), shard);
    }

    /// A multicast waits only for a cap of our own. To hold it back on a crowded radio would make
    /// each listener ask for it.
    pub(super) fn queue_multicast(&mut self, now: Time, shard: Shard) {
        let shard = Shard { share: &[], ..shard };
        match self.uplink().is_some_and(|bits| bits <= WIDEST_FOR_TREES) {
            true => self.spreading.waiting.push(now, 0, None, shard),
            false => {
                self.send_multicast(now, shard.cut.id, &wire::encode(&LinkFrame::Shard(shard)))
            }
        }
    }

    fn send_multicast(&mut self, now: Time, id: [u8; 8], frame: &[u8]) {
        match self.is_for_circle(id) {
            true => self.multicast_in_circle(frame),
            false => self.multicast(now, Cargo::Frames, frame),
        }
    }

    /// Call only when nothing is ready.
    pub(in crate::links) fn next_shard(&mut self, now: Time) -> Option<Transmit> {
        while self.ready.is_empty() {
            let queued = self.spreading.waiting.0.iter_mut().find_map(VecDeque::pop_front)?;
            match queued.to.map(|to| self.table.find(&to)) {
                _ if now - queued.at > LIFETIME => {}
                None => self.send_multicast(now, queued.broadcast.0, &queued.frame),
                Some(None) => {}
                Some(Some(slot)) => {
                    if self.crosses(slot) {
                        self.backhaul.sent(now, queued.frame.len());
                    }
                    self.send_encoded(now, slot, &queued.frame)
                }
            }
        }
        self.ready.pop_front()
    }
}
