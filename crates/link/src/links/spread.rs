//! Broadcasts, which on a thin uplink are spread by members.
//!
//! Sending 6 KB to 59 peers takes 3 s at 1 Mbit/s. So the message is cut into shards, with parity,
//! and each shard goes down its own tree: to one member, from it to about seven, and from those to
//! the rest. Every uplink then carries about one copy. Nothing is acknowledged: a shard that meets
//! a dead or slow member is made up for by the others.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use super::Links;
use crate::coding::{Body, Pieces, Shape};
use crate::frame::{Frame, Shard};
use crate::link::SMALL;
use crate::table::Slot;
use crate::{Digest, Incarnation, LinkEvent, MAX_MESSAGE, Time, Transmit, ms, wire};

/// A broadcast that the sender can finish by itself within this long is not spread. Among many,
/// where parity does make up for a dead carrier, a third of it is enough.
const SPREAD_ABOVE: Duration = ms(150);
/// So few are reached without another hop.
const FEW: usize = 9;
const MIN_CARRIERS: usize = 3;
/// The most peers that one member is asked to reach.
const MAX_SHARE: usize = 128;
/// The share of shards that dead and slow carriers are assumed to cost.
const CARRIER_LOSS: f32 = 0.03;
/// A shard that has waited this long for the uplink is of no more use.
const SHARD_LIFETIME: Duration = ms(1_500);
/// The queue of the shards that start here.
const OWN: usize = 0;
const MAX_UNSPREAD: usize = 4;
const MAX_WAITING: usize = 256;
const MAX_ASSEMBLIES: usize = 16;
const ASSEMBLY_LIFETIME: Duration = ms(3_000);

/// The shards that pass through here.
#[derive(Default)]
pub(super) struct Spreading {
    /// Encoded frames that wait for the uplink. Those with the most hops to go leave first.
    waiting: [VecDeque<(Incarnation, Time, Vec<u8>)>; 3],
    /// Oldest first.
    assemblies: VecDeque<Assembly>,
    /// The latest broadcasts that were sent whole with no cap known, while any link still has them.
    unspread: VecDeque<Weak<Body>>,
    /// Until when shards are taken from peers that are not yet fellow members.
    expects_until: Time,
}

struct Assembly {
    id: [u8; 8],
    began_at: Time,
    /// `None` once the message is whole.
    pieces: Option<Pieces>,
}

impl Spreading {
    pub fn is_waiting(&self) -> bool {
        self.waiting.iter().any(|queue| !queue.is_empty())
    }

    pub fn own_bytes(&self) -> usize {
        self.waiting[OWN].iter().map(|(.., frame)| frame.len()).sum()
    }

    pub fn expire(&mut self, now: Time) {
        while self.assemblies.pop_front_if(|old| now - old.began_at > ASSEMBLY_LIFETIME).is_some() {
        }
    }

    /// Returns the message that this shard completes.
    fn assemble(&mut self, now: Time, shape: Shape, shard: &Shard) -> Option<Vec<u8>> {
        self.expire(now);
        if self.assemblies.iter().all(|assembly| assembly.id != shard.id) {
            if self.assemblies.len() == MAX_ASSEMBLIES {
                self.assemblies.pop_front();
            }
            let pieces = Some(Pieces::new(shape));
            self.assemblies.push_back(Assembly { id: shard.id, began_at: now, pieces });
        }
        let assembly = self.assemblies.iter_mut().find(|assembly| assembly.id == shard.id)?;
        let pieces = assembly.pieces.take_if(|pieces| {
            pieces.shape == shape && pieces.add(usize::from(shard.index), shard.bytes)
        });
        Some(pieces?.rebuild()).filter(|message| id_of(message) == shard.id)
    }
}

impl Links {
    /// Delivers `message`, or gives up after a few seconds. Does nothing if the link is not open,
    /// or the same bytes are still on their way to that peer.
    pub fn send(&mut self, now: Time, to: &Incarnation, message: &[u8]) {
        self.fan_out(now, self.table.find(to).as_slice(), message);
    }

    /// Like [`Self::send`] to each, for a message that proves its own origin. On a thin uplink it
    /// may be spread by members. It then comes as [`LinkEvent::Spread`], and now and then not at all.
    pub fn broadcast(&mut self, now: Time, to: &[Incarnation], message: &[u8]) {
        let slots: Vec<_> = to.iter().filter_map(|peer| self.table.find(peer)).collect();
        let each = (message.len() + 100) * if message.len() <= SMALL { 2 } else { 1 };
        let above = if slots.len() > 2 * FEW { SPREAD_ABOVE / 3 } else { SPREAD_ABOVE };
        let wanted = self.common.uplink.time_to_send(each * slots.len()) > above;
        let shape = Shape::of_spread(message.len()).filter(|_| wanted && slots.len() <= MAX_SHARE);
        let carriers = shape.map_or(Vec::new(), |_| self.carriers(now, &slots));
        let Some(shape) = shape.filter(|_| carriers.len() >= MIN_CARRIERS) else {
            let body = self.fan_out(now, &slots, message);
            if self.common.uplink.capacity().is_none() {
                self.spreading.unspread.truncate(MAX_UNSPREAD - 1);
                self.spreading.unspread.push_front(body);
            }
            return;
        };
        let losses = carriers.iter().map(|&slot| self.table[slot].health(&self.common).loss);
        let loss = 3.0 * losses.sum::<f32>() / carriers.len() as f32 + CARRIER_LOSS;
        let body = Body::new(message, shape);
        // Carriers take turns, so that none has two shards to pass on at once.
        let mut turns = carriers.iter().copied().cycle();
        let crew = carriers.len().min(1 + (slots.len() - 1).isqrt());
        for index in 0..shape.count + shape.spares(shape.count, loss) {
            let crew: Vec<_> = turns.by_ref().take(crew).collect();
            let rest = slots.iter().filter(|slot| !crew.contains(slot));
            self.queue_shard(
                now,
                crew[0],
                shard(&body, index),
                crew[1..].iter().chain(rest).copied(),
            );
        }
    }

    /// Broadcasts again what a newly found cap has caught on its way to everybody.
    pub(super) fn respread(&mut self, now: Time) {
        while self.common.uplink.capacity().is_some()
            && let Some(body) = self.spreading.unspread.pop_back()
        {
            let Some(body) = body.upgrade() else { continue };
            let lacking = (0..self.table.bound()).filter_map(|slot| {
                let link = self.table.get_mut(slot)?;
                link.withdraw(&body).then_some(link.peer)
            });
            let lacking: Vec<_> = lacking.collect();
            self.broadcast(now, &lacking, body.message());
        }
    }

    /// Sends our part of a message that `senders` members all hold, and all send to each of `to`.
    /// We are number `rank` among them. It comes as [`LinkEvent::Spread`] if enough of them do.
    pub fn contribute(
        &mut self,
        now: Time,
        to: &[Incarnation],
        message: &[u8],
        (rank, senders): (usize, usize),
    ) {
        let Some(shape) = Shape::of_spread(message.len()) else { return };
        let body = Body::new(message, shape);
        let slots: Vec<_> = to.iter().filter_map(|peer| self.table.find(peer)).collect();
        let shards = senders.max(shape.count * 3 / 2 + 1);
        for slot in slots {
            for index in (rank..shards).step_by(senders) {
                self.queue_shard(now, slot, shard(&body, index % shape.total), [].into_iter());
            }
        }
    }

    /// Whether media takes much of the uplink of `peer`, who may be ourselves.
    pub fn is_busy(&self, now: Time, peer: &Incarnation) -> bool {
        match self.table.find(peer) {
            Some(slot) => self.table[slot].is_busy(),
            None => *peer == self.incarnation() && self.common.uplink.is_busy(now),
        }
    }

    /// Whether `peer` has just said that it takes us for a fellow member.
    pub fn is_counted_by(&self, now: Time, peer: &Incarnation) -> bool {
        self.table.find(peer).is_some_and(|slot| self.table[slot].counts_us(now))
    }

    /// Whether `peer` is a member that is reached directly, and has room on its uplink.
    pub fn is_idle(&self, now: Time, peer: &Incarnation) -> bool {
        let link = self.table.find(peer).map(|slot| &self.table[slot]);
        link.is_some_and(|link| link.can_carry(now) && !link.is_busy())
    }

    /// For a few seconds, takes what [`Self::contribute`] sends from guests too.
    pub fn expect_contributions(&mut self, now: Time) {
        self.spreading.expects_until = now + ASSEMBLY_LIFETIME;
    }

    /// Sends a short message that can be done without: twice, and never acknowledged. It spares
    /// the thin uplink of a peer whom all answer at once, and comes as [`LinkEvent::Spread`].
    pub fn post(&mut self, now: Time, to: &Incarnation, message: &[u8]) {
        let (Some(slot), Some(shape)) = (self.table.find(to), Shape::of_spread(message.len()))
        else {
            return;
        };
        let body = Body::new(message, shape);
        for index in 0..=shape.count {
            let frame = wire::encode(&Frame::Shard(shard(&body, index)));
            let composed = self.table[slot].compose_shard(now, &frame, &mut self.common);
            let transmit = composed.and_then(|(path, bytes)| self.address(now, slot, path, bytes));
            self.ready.extend(transmit);
        }
    }

    /// Passes on a shard that a member sent, and keeps it.
    pub(super) fn handle_shard(&mut self, now: Time, from: Slot, shard: Shard) {
        let shape = Shape::of_spread(shard.length as usize);
        let Some(shape) = shape.filter(|shape| shape.fits(shard.index.into(), shard.bytes)) else {
            return;
        };
        // Only members may put us to work.
        if !self.table[from].is_member()
            && (!shard.share.is_empty() || now >= self.spreading.expects_until)
        {
            return;
        }
        let names = shard.share.chunks_exact(2).take(MAX_SHARE);
        let mut share = Vec::new();
        for name in names {
            let named = |&slot: &Slot| {
                self.table.get(slot).is_some_and(|link| shard.name_of(&link.peer) == name)
            };
            share.extend((0..self.table.bound()).filter(named));
        }
        let mut carriers = Vec::new();
        if share.len() > FEW {
            let able = share.iter().filter(|&&slot| self.table[slot].can_carry(now));
            carriers.extend(able.take(share.len().isqrt()));
            share.retain(|slot| !carriers.contains(slot));
        }
        for (place, &carrier) in carriers.iter().enumerate() {
            let part = share.iter().copied().skip(place).step_by(carriers.len());
            self.queue_shard(now, carrier, shard, part);
        }
        if carriers.is_empty() {
            let turn = self.common.random.below(share.len() + 1);
            share.rotate_left(turn);
            share.into_iter().for_each(|slot| self.queue_shard(now, slot, shard, [].into_iter()));
        }
        let message = self.spreading.assemble(now, shape, &shard);
        let peer = self.table[from].peer;
        self.common.events.extend(message.map(|message| LinkEvent::Spread(peer, message)));
    }

    pub(super) fn next_shard(&mut self, now: Time) -> Option<Transmit> {
        loop {
            let (to, at, frame) =
                self.spreading.waiting.iter_mut().find_map(VecDeque::pop_front)?;
            if let Some(slot) = self.table.find(&to).filter(|_| now - at < SHARD_LIFETIME)
                && let Some((path, bytes)) =
                    self.table[slot].compose_shard(now, &frame, &mut self.common)
                && let Some(transmit) = self.address(now, slot, path, bytes)
            {
                return Some(transmit);
            }
        }
    }

    /// Those of `slots` who may be relied on, in a random order. The busy are spared if they can be.
    fn carriers(&mut self, now: Time, slots: &[Slot]) -> Vec<Slot> {
        let mut carriers = slots.to_vec();
        carriers.retain(|&slot| self.table[slot].can_carry(now));
        self.common.random.shuffle(&mut carriers);
        carriers.sort_by_key(|&slot| self.table[slot].is_busy());
        let idle = carriers.partition_point(|&slot| !self.table[slot].is_busy());
        carriers.truncate(idle.max(carriers.len().div_ceil(2)).max(MIN_CARRIERS));
        carriers
    }

    fn queue_shard(
        &mut self,
        now: Time,
        to: Slot,
        shard: Shard,
        share: impl Iterator<Item = Slot>,
    ) {
        let share: Vec<u8> =
            share.flat_map(|slot| shard.name_of(&self.table[slot].peer)).copied().collect();
        let frame = wire::encode(&Frame::Shard(Shard { share: &share, ..shard }));
        let hops = usize::from(share.len() <= 2 * FEW) + usize::from(share.is_empty());
        let queue = &mut self.spreading.waiting[hops];
        if queue.len() < MAX_WAITING {
            queue.push_back((self.table[to].peer, now, frame));
        }
    }

    fn fan_out(&mut self, now: Time, slots: &[Slot], message: &[u8]) -> Weak<Body> {
        if message.len() > MAX_MESSAGE {
            return Weak::new();
        }
        let body = Arc::new(Body::new(message, Shape::of(message.len())));
        for &slot in slots {
            let link = &mut self.table[slot];
            if !link.is_member() && message.len() > SMALL / 2 {
                self.common.uplink.serve_guest(now, link.seal.tag());
            }
            link.send(now, &body, &self.common);
            self.settle(now, slot);
        }
        Arc::downgrade(&body)
    }
}

fn shard(body: &Body, index: usize) -> Shard<'_> {
    let (id, length) = (id_of(body.message()), body.shape.length as u32);
    Shard { id, length, index: index as u8, share: &[], bytes: body.fragment(index) }
}

fn id_of(message: &[u8]) -> [u8; 8] {
    *Digest::of("muster spread", message).0.first_chunk().expect("an id is shorter")
}
