//! A broadcast to peers who share no group key, and have links to few but its sender.
//!
//! The sender *convenes* them: it draws a key for the occasion, which its owner hands to each. Those
//! who show by their camp that they hear it get one multicast under that key. If its uplink is too
//! thin for the rest, each shard runs down a tree that they have formed, as it arrives.

use std::time::Duration;

use muster_base::{Incarnation, Time, ms, wire};
use muster_net::{BRANCHES, CROWD};
use zeroize::Zeroizing;

use super::routing::enough;
use crate::frame::{Cut, LinkFrame, Shard};
use crate::group::{claims_circle, open_under};
use crate::links::transmit::Item;
use crate::table::Slot;
use crate::{Aead, Links, Transmit};

/// In the place of a shard's names: it is for all who are below its receiver.
const ONWARD: &[u8] = &[0];
/// The share of shards that are lost on the way to the furthest. A crowd's tree is deeper.
const TREE_LOSS: f32 = 0.04;
/// So many of our own messages are known to be the circle's. A long one comes in several.
const REMEMBERED: usize = 12;
/// The least time between two multicasts that only show who hears them.
const BEACON_GAP: Duration = ms(40);

pub(super) struct Circle {
    key: Zeroizing<[u8; 16]>,
    aead: Aead,
    /// `None` if we have convened it.
    convener: Option<Incarnation>,
    above: Option<Incarnation>,
    /// Our own broadcasts to it.
    ids: Vec<[u8; 8]>,
    beacon_at: Time,
}

impl Circle {
    fn new(key: [u8; 16], convener: Option<Incarnation>) -> Box<Self> {
        let (above, ids, beacon_at) = Default::default();
        let aead = Aead::new(&key);
        Box::new(Self { key: Zeroizing::new(key), aead, convener, above, ids, beacon_at })
    }
}

impl Links {
    /// Convenes a circle unless we have, and gives its key for one more who is to join it.
    pub(crate) fn convene(&mut self, now: Time) -> [u8; 16] {
        let ours = self.spreading.circle.take().filter(|circle| circle.convener.is_none());
        let ours = ours.unwrap_or_else(|| Circle::new(self.common.random.bytes(), None));
        let circle = self.spreading.circle.insert(ours);
        let (key, due) = (*circle.key, now >= circle.beacon_at);
        if due {
            circle.beacon_at = now + BEACON_GAP;
            self.multicast_in_circle(now, &[]);
        }
        key
    }

    /// Ends the circle that we have convened, if any.
    pub(crate) fn adjourn(&mut self) {
        self.spreading.circle.take_if(|circle| circle.convener.is_none());
    }

    pub(super) fn is_convener(&self, slot: Slot) -> bool {
        self.spreading.circle.as_ref().is_some_and(|it| it.convener == Some(self.table[slot].peer))
    }

    /// Takes the multicasts that `convener` seals under `key`, in the place of any other circle's. The last
    /// to be convened gets them together with the key, and maybe first.
    pub(crate) fn join_circle(&mut self, now: Time, convener: Incarnation, key: [u8; 16]) {
        if self.spreading.circle.as_ref().is_none_or(|circle| *circle.key != key) {
            self.spreading.circle = Some(Circle::new(key, Some(convener)));
            let early = self.group.as_mut().map(|group| group.take_for_circle(now));
            early.iter().flatten().for_each(|(_, datagram)| _ = self.open_in_circle(now, datagram));
        }
    }

    /// Says from whom the circle's shards will come.
    pub(crate) fn set_above(&mut self, peer: Incarnation) {
        self.spreading.circle.iter_mut().for_each(|circle| circle.above = Some(peer));
    }

    /// Passes the circle's shards on to `peer`, among the last few who have asked for that.
    pub(crate) fn add_below(&mut self, peer: Incarnation) {
        let below = &mut self.spreading.below;
        below.retain(|other| *other != peer && self.table.find(other).is_some());
        below.insert(0, peer);
        below.truncate(BRANCHES + 1);
    }

    /// Like [`Self::broadcast`], to those whom we have convened. All of them may get it.
    pub(crate) fn broadcast_in_circle(&mut self, now: Time, to: &[Incarnation], message: &[u8]) {
        self.keep_for_circle(super::id_of(message));
        self.broadcast(now, to, message);
    }

    /// Has the shards of our own message `id` multicast under the circle's key.
    pub(super) fn keep_for_circle(&mut self, id: [u8; 8]) {
        if let Some(circle) = self.spreading.circle.as_mut().filter(|it| it.convener.is_none()) {
            circle.ids.insert(0, id);
            circle.ids.truncate(REMEMBERED);
        }
    }

    pub(super) fn is_for_circle(&self, id: [u8; 8]) -> bool {
        self.spreading.circle.as_ref().is_some_and(|circle| circle.ids.contains(&id))
    }

    /// Sends the shards down the tree. False if there is none.
    pub(super) fn cascade(
        &mut self,
        now: Time,
        cut: Cut,
        message: &[u8],
        receivers: usize,
    ) -> bool {
        let has_tree = !self.spreading.below.is_empty();
        let Some(body) = cut.body(message).filter(|_| has_tree) else { return false };
        let loss = if receivers > CROWD { 2.5 * TREE_LOSS } else { TREE_LOSS };
        let shards = enough(body.shape, loss, receivers, receivers / 4);
        (0..shards)
            .for_each(|index| self.pass_down(now, cut.shard(&body, index, shards - 1 - index)));
        true
    }

    /// Passes on a shard that is running down the tree.
    pub(super) fn carry_in_circle(&mut self, now: Time, from: Slot, shard: Shard) {
        let above = self.spreading.circle.as_ref().and_then(|circle| circle.above);
        if shard.share == ONWARD && above == Some(self.table[from].peer) {
            self.pass_down(now, shard);
        }
    }

    /// Queues a shard that `asker` lacks, if it is below us. All who are below it lack the same.
    pub(super) fn mend_branch(&mut self, now: Time, asker: Incarnation, shard: Shard) -> bool {
        let is_branch =
            self.spreading.cascaded == Some(shard.cut.id) && self.spreading.below.contains(&asker);
        if is_branch {
            self.queue_onward(now, asker, shard);
        }
        is_branch
    }

    fn pass_down(&mut self, now: Time, shard: Shard) {
        self.spreading.cascaded = Some(shard.cut.id);
        for peer in self.spreading.below.clone() {
            if !self.outgoing.shards.is_full(self.table.len()) {
                self.queue_onward(now, peer, shard);
            }
        }
    }

    fn queue_onward(&mut self, now: Time, to: Incarnation, shard: Shard) {
        let shard = Shard { share: ONWARD, ..shard };
        self.enqueue(now, Item::Shard { rank: 0, to: Some(to), shard });
    }

    pub(super) fn multicast_in_circle(&mut self, now: Time, frame: &[u8]) {
        if let (Some(circle), Some(group)) = (&self.spreading.circle, &mut self.group) {
            let (to, bytes) = (group.address, group.seal_under(&circle.aead, frame));
            self.enqueue(now, Item::Sealed(Transmit { to, bytes }));
        }
    }

    /// Takes a multicast if it is our circle's. Any who has the key could have sealed it, so it may
    /// hold only a shard, which is checked like any other. A member passes over another circle's, which
    /// would seem to show that it is behind.
    pub(in crate::links) fn open_in_circle(&mut self, now: Time, datagram: &[u8]) -> bool {
        let circle = self.spreading.circle.as_ref();
        let plain = circle.and_then(|circle| open_under(&circle.aead, datagram));
        let Some((circle, plain)) = circle.zip(plain) else {
            let group = self.group.as_mut().filter(|_| claims_circle(datagram));
            group.into_iter().for_each(|group| group.keep_for_circle(now, datagram));
            return claims_circle(datagram) && !self.is_outside();
        };
        let slot = circle.convener.and_then(|convener| self.table.find(&convener));
        if let Some((slot, LinkFrame::Shard(shard))) = slot.zip(wire::decode(&plain)) {
            self.handle_shard(now, slot, Shard { share: &[], ..shard });
        }
        true
    }
}
