//! One download for many entrants, whom its sender has [convened](super::circle).
//!
//! Those of one camp share a multicast under the circle's key. At another site they make it
//! themselves: each shard crosses once, to a *porter* among them. They all take turns, so that each
//! gets no more than an address may be sent that has yet to be proven.

use std::collections::BTreeMap;

use muster_base::{Incarnation, Time, wire};

use super::routing::enough;
use super::{MAX_SHARD, MIN_LISTENERS, id_of};
use crate::Links;
use crate::frame::{Cut, LinkFrame, Shard};
use crate::links::transmit::Item;
use crate::table::Slot;

/// In the place of a shard's names: it is to be multicast in the circle.
const ALOUD: &[u8] = &[1];
/// The share of shards that the parity is to make up for. Everybody waits for one who has to ask.
const LOSS: f32 = 0.1;

impl Links {
    /// Sends each of `to` a download. Those who share no multicast each get it reliably.
    pub(crate) fn send_convoy(&mut self, to: &[Incarnation], message: &[u8]) {
        self.spreading.convoys.push((to.to_vec(), message.to_vec()));
    }

    pub(super) fn route_convoy(&mut self, now: Time, to: &[Slot], message: &[u8]) {
        let mut camps = BTreeMap::<_, Vec<_>>::new();
        for &slot in to {
            let reception = &self.table[slot].reception;
            let camp = reception.site.filter(|_| reception.in_camp != Some(false));
            camps.entry(camp).or_default().push(slot);
        }
        let cut = Cut::new(
            id_of(message),
            self.common.random.bytes::<1>()[0],
            message.len(),
            MAX_SHARD,
            1,
        );
        for (camp, slots) in camps {
            // A shared link is dearer than the air.
            let least = if camp == self.site() { MIN_LISTENERS } else { 2 };
            match cut.filter(|_| camp.is_some() && slots.len() >= least) {
                Some(cut) => self.air_convoy(now, cut, message, slots, camp == self.site()),
                None => self.send_reliably(now, &slots, message),
            }
        }
    }

    fn air_convoy(&mut self, now: Time, cut: Cut, message: &[u8], mut to: Vec<Slot>, near: bool) {
        let Some(body) = cut.body(message) else { return };
        self.keep_for_circle(cut.id);
        self.spreading.gathering.keep(now, cut, None, message.into());
        let shards = (enough(body.shape, LOSS, to.len(), to.len()) + 1).min(body.shape.total);
        to.sort_by_key(|&slot| self.table[slot].paths.proven().is_none());
        for (index, &porter) in (0..shards).zip(to.iter().cycle()) {
            let shard = cut.shard(&body, index, shards - 1 - index);
            match near {
                true => self.queue_multicast(now, shard),
                false => self.queue_for_porter(now, porter, shard),
            }
        }
    }

    pub(super) fn queue_for_porter(&mut self, now: Time, porter: Slot, shard: Shard) {
        let (to, shard) = (Some(self.table[porter].peer), Shard { share: ALOUD, ..shard });
        self.enqueue(now, Item::Shard { rank: 2, to, shard });
    }

    /// Multicasts a shard that our convener has sent us for that.
    pub(super) fn port(&mut self, now: Time, from: Slot, shard: Shard) {
        if shard.share == ALOUD && self.is_convener(from) {
            let shard = LinkFrame::Shard(Shard { share: &[], ..shard });
            self.multicast_in_circle(now, &wire::encode(&shard));
        }
    }

    /// The others in the camp of `asker`, if that is abroad and `cut` is of our convoy. What the link
    /// there has lost, they all lack.
    pub(super) fn fellow_travellers(&self, asker: Slot, cut: Cut) -> Vec<Slot> {
        let reception = &self.table[asker].reception;
        let camp = reception.site.filter(|_| reception.in_camp != Some(false));
        let is_abroad = self.is_for_circle(cut.id) && camp.is_some() && camp != self.site();
        let is_there =
            |slot: &Slot| self.table.get(*slot).is_some_and(|it| it.reception.site == camp);
        self.table.slots().filter(|it| is_abroad && *it != asker).filter(is_there).collect()
    }
}
