//! Puts shards together, and asks for those that do not come.
//!
//! Anybody with a link can send shards, a former member too. So each is kept with its sender. If
//! all together make the wrong message, only those of one sender are joined, and the senders are
//! asked in turn for the rest. Whoever sends the most has its own thrown out first.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{Incarnation, Time, ms};
use muster_net::{LinkEvent, Past};

use super::id_of;
use crate::Links;
use crate::coding::Pieces;
use crate::frame::{Cut, LinkFrame, Shard};
use crate::table::Slot;

/// How long shards and whole messages are kept.
const LIFETIME: Duration = ms(3_000);
const MAX_HELD: usize = 384;
const MAX_WHOLE: usize = 32;
/// Each shard that may still come is given a quarter of a round trip, and at least this.
const PACE: Duration = ms(15);
/// More than so many lengthen the wait no further.
const MAX_LEFT: u8 = 12;
/// How often one message is asked for, and given to one peer.
const MAX_ASKS: usize = 3;

#[derive(Default)]
pub(super) struct Reassembly {
    /// Oldest first.
    held: VecDeque<HeldShard>,
    /// One for each cut of which shards are held.
    partial: Vec<PartialSpread>,
    /// Oldest first.
    whole: VecDeque<Whole>,
}

struct HeldShard {
    cut: Cut,
    from: Incarnation,
    index: u8,
    bytes: Vec<u8>,
}

struct PartialSpread {
    cut: Cut,
    began_at: Time,
    /// The fewest that were said to follow.
    left: u8,
    asks: usize,
    /// When to ask next, or to give it up.
    due_at: Time,
    /// Some shard is false.
    spoiled: bool,
}

/// A message that we sent or have delivered.
struct Whole {
    cut: Cut,
    /// Who completed it, unless it is ours.
    from: Option<Incarnation>,
    message: Arc<[u8]>,
    at: Time,
    served: Vec<(Incarnation, Time)>,
    /// How many of its shards we have multicast, and when we did so a second time.
    aired: (usize, Option<Time>),
}

impl Reassembly {
    pub fn timeout(&self) -> Option<Time> {
        self.partial.iter().map(|partial| partial.due_at).min()
    }

    pub fn is_hopeful(&self) -> bool {
        self.partial.iter().any(|partial| partial.asks < 2 && !partial.spoiled)
    }

    /// Asks no more for what has been asked for in vain.
    pub fn lose_hope(&mut self) {
        for partial in self.partial.iter_mut().filter(|partial| partial.asks > 0) {
            (partial.asks, partial.due_at) = (MAX_ASKS, partial.began_at + LIFETIME);
        }
    }

    /// Keeps a message for those who may ask, and takes no more shards of it.
    pub fn keep(&mut self, now: Time, cut: Cut, from: Option<Incarnation>, message: Arc<[u8]>) {
        self.held.retain(|held| held.cut.broadcast() != cut.broadcast());
        self.partial.retain(|partial| partial.cut.broadcast() != cut.broadcast());
        self.whole.retain(|it| now - it.at < LIFETIME && it.cut.broadcast() != cut.broadcast());
        make_room(&mut self.whole, MAX_WHOLE, |whole| whole.from);
        self.whole.push_back(Whole {
            cut,
            from,
            message,
            at: now,
            served: Vec::new(),
            aired: (0, None),
        });
    }

    /// Notes that we have multicast the first so many `shards` of our own message.
    pub fn note_aired(&mut self, cut: Cut, shards: usize) {
        self.whole.iter_mut().filter(|it| it.cut == cut).for_each(|it| it.aired.0 = shards);
    }

    /// Takes a shard that fits its cut, and returns the message that it completes. One shard of a
    /// repeat is enough if we have had the message.
    fn add(
        &mut self,
        now: Time,
        from: Incarnation,
        shard: &Shard,
        pace: Duration,
    ) -> Option<Vec<u8>> {
        let Shard { cut, index, left, .. } = *shard;
        let is_whole = |it: &Whole| it.cut.broadcast() == cut.broadcast() && now - it.at < LIFETIME;
        if self.whole.iter().any(is_whole) || self.indexes(cut, Some(from)) >> index & 1 == 1 {
            return None;
        }
        if let Some(earlier) = self.whole.iter().rfind(|it| it.cut.id == cut.id) {
            let message = earlier.message.clone();
            self.keep(now, cut, Some(from), message.clone());
            return Some(message.to_vec());
        }
        if let Some(HeldShard { cut, .. }) = make_room(&mut self.held, MAX_HELD, |held| held.from)
            && self.indexes(cut, None) == 0
        {
            self.partial.retain(|partial| partial.cut != cut);
        }
        self.held.push_back(HeldShard { cut, from, index, bytes: shard.bytes.to_vec() });
        let at = self.partial.iter().position(|it| it.cut == cut).unwrap_or(self.partial.len());
        if at == self.partial.len() {
            let (began_at, due_at, left) = (now, now, MAX_LEFT);
            self.partial.push(PartialSpread {
                cut,
                began_at,
                left,
                asks: 0,
                due_at,
                spoiled: false,
            });
        }
        let alone = self.rebuild(cut, Some(from));
        let pooled =
            (alone.is_none() && !self.partial[at].spoiled).then(|| self.rebuild(cut, None));
        let held = self.indexes(cut, None).count_ones().max(1);
        let partial = &mut self.partial[at];
        match alone.or(pooled.flatten()) {
            Some(message) if id_of(&message) == cut.id => {
                self.keep(now, cut, Some(from), message.as_slice().into());
                return Some(message);
            }
            Some(_) => partial.spoiled = true,
            None => {}
        }
        partial.left = partial.left.min(left);
        // Shards that trickle in are behind a queue, and so are the rest.
        let (left, so_far) = (u32::from(partial.left), now - partial.began_at);
        let due_at = now + pace * (1 + left) + (so_far / 2).min(so_far * (left + 2) / held);
        partial.due_at = if partial.asks == 0 { due_at } else { due_at.max(partial.due_at) };
        None
    }

    /// The shards of `cut` that came `from` one sender, or from any.
    fn shards(&self, cut: Cut, from: Option<Incarnation>) -> impl Iterator<Item = &HeldShard> {
        self.held.iter().filter(move |it| it.cut == cut && from.is_none_or(|from| it.from == from))
    }

    fn indexes(&self, cut: Cut, from: Option<Incarnation>) -> u128 {
        self.shards(cut, from).fold(0, |indexes, held| indexes | 1 << held.index)
    }

    /// What those shards make, if they are just enough. So each sender costs one try.
    fn rebuild(&self, cut: Cut, from: Option<Incarnation>) -> Option<Vec<u8>> {
        let enough = self.indexes(cut, from).count_ones() == u32::from(cut.count);
        let mut pieces = Pieces::new(cut.shape().filter(|_| enough)?);
        self.shards(cut, from).for_each(|held| _ = pieces.add(held.index.into(), &held.bytes));
        Some(pieces.rebuild())
    }

    /// The next question that is due: whom to ask, and which shards we have.
    fn poll_ask(&mut self, now: Time, patience: Duration) -> Option<(Incarnation, Cut, u128)> {
        let is_over = |it: &mut PartialSpread| now >= it.due_at && now - it.began_at >= LIFETIME;
        for over in self.partial.extract_if(.., is_over) {
            self.held.retain(|held| held.cut != over.cut);
        }
        let partial = self.partial.iter_mut().find(|partial| now >= partial.due_at)?;
        let PartialSpread { cut, asks, spoiled, began_at, .. } = *partial;
        partial.asks += 1;
        partial.due_at = match partial.asks < MAX_ASKS {
            true => now + patience * 3u32.pow(asks as u32),
            false => began_at + LIFETIME,
        };
        let mut senders = Vec::new();
        for held in self.shards(cut, None) {
            senders.extend(Some(held.from).filter(|from| !senders.contains(from)));
        }
        let sender = senders[asks % senders.len()];
        Some((sender, cut, self.indexes(cut, spoiled.then_some(sender))))
    }
}

/// Takes out of a full queue the oldest item of the owner who has most.
fn make_room<T, O: Ord>(queue: &mut VecDeque<T>, max: usize, owner: fn(&T) -> O) -> Option<T> {
    let mut counts = BTreeMap::<O, usize>::new();
    let full = queue.iter().filter(|_| queue.len() >= max);
    full.for_each(|item| *counts.entry(owner(item)).or_default() += 1);
    let (greediest, _) = counts.into_iter().max_by_key(|(_, count)| *count)?;
    queue.remove(queue.iter().position(|item| owner(item) == greediest)?)
}

impl Links {
    /// Passes on a shard, and keeps it.
    pub(in crate::links) fn handle_shard(&mut self, now: Time, from: Slot, shard: Shard) {
        if shard.cut.shape().is_some_and(|shape| shape.fits(shard.index.into(), shard.bytes)) {
            self.carry(now, from, shard);
            let pace =
                PACE.max(self.common.round_trip().mean / 4) + self.pressure(now).wait.likely / 4;
            // A crowd's shards come in any order. To ask too soon for the last two costs little.
            let nearly = |held: u128| held.count_ones() + 3 >= shard.cut.count.max(6).into();
            let is_near =
                self.is_crowd() && nearly(self.spreading.gathering.indexes(shard.cut, None));
            let shard =
                Shard { left: if is_near { shard.left.min(2) } else { shard.left }, ..shard };
            let peer = self.table[from].peer;
            let message = self.spreading.gathering.add(now, peer, &shard, pace);
            self.common.events.extend(message.map(|message| LinkEvent::Spread(peer, message)));
        }
    }

    /// Asks for the shards that are late. One who lacks only one asks twice, since it is waited for.
    /// To lack more is the sign of a full queue, when all ask at once.
    pub(in crate::links) fn ask_for_shards(&mut self, now: Time) {
        let patience = self.common.round_trip().timeout();
        while let Some((sender, cut, held)) = self.spreading.gathering.poll_ask(now, patience) {
            // Whoever has had the message can stand in for a sender that has died.
            let heard_at = |slot: &Slot| self.table.get(*slot)?.heard_at();
            let sender = self.table.find(&sender);
            let again =
                self.spreading.gathering.partial.iter().any(|it| it.cut == cut && it.asks > 1);
            let lull = if again { patience / 2 } else { patience };
            // What has not crossed a backhaul, nobody on this side has.
            let senders = self.spreading.gathering.shards(cut, None);
            let origin =
                senders.filter_map(|it| self.table.find(&it.from)).find(|it| self.crosses(*it));
            let is_sound = held == self.spreading.gathering.indexes(cut, None);
            let origin = origin.filter(|_| is_sound);
            let silent = sender.as_ref().and_then(heard_at).is_some_and(|at| now - at > lull);
            let others = self.table.slots().filter(|it| {
                silent
                    && Some(*it) != sender
                    && self.table.get(*it).is_some_and(|it| it.can_relay(now))
            });
            // In a crowd even that one has only passed it on.
            let is_hub = |slot: &Slot| self.table.get(*slot).is_some_and(|it| it.beats());
            let asks_hub = again && is_sound && self.is_crowd() && self.has_site_mates();
            let hub = asks_hub.then(|| self.table.slots().find(is_hub)).flatten();
            if let Some(slot) = hub.or(origin).or(others.max_by_key(heard_at)).or(sender) {
                let copies = 1 + u32::from(held.count_ones() + 1 == cut.count.into());
                (0..copies)
                    .for_each(|_| self.send_frame(now, slot, LinkFrame::WantShards { cut, held }));
            }
        }
    }

    /// What a full queue has dropped of a multicast, every listener lacks. So the first to lack several
    /// shards has new ones multicast. Returns whether those will do for this asker.
    fn air_again(&mut self, now: Time, slot: Slot, cut: Cut, held: u128) -> bool {
        let lacking = u32::from(cut.count).saturating_sub(held.count_ones()) as usize;
        let trip = self.common.round_trip().mean.max(2 * self.pressure(now).wait.likely);
        let listens = held.count_ones() > 1 || self.in_earshot(now, &self.table[slot].peer);
        let may = listens && self.is_camp_mate(slot) && self.pressure(now).past == Past::Short;
        let mut whole = self.spreading.gathering.whole.iter_mut();
        let Some(whole) = whole.find(|it| may && it.cut == cut && it.aired.0 > 0) else {
            return false;
        };
        let (first, None) = whole.aired else {
            return whole.aired.1.is_some_and(|at| now - at < trip);
        };
        let Some(body) = cut.body(&whole.message).filter(|_| lacking > 1) else { return false };
        whole.aired.1 = Some(now);
        for (index, left) in (first..).zip((0..=lacking).rev()) {
            self.queue_multicast(now, cut.shard(&body, index % body.shape.total, left));
        }
        true
    }

    /// Sends what the asker lacks of a message that we have, and one spare.
    pub(in crate::links) fn serve_shards(&mut self, now: Time, slot: Slot, cut: Cut, held: u128) {
        let (peer, trip) = (self.table[slot].peer, self.common.round_trip().mean);
        if self.air_again(now, slot, cut, held) {
            return;
        }
        // What a backhaul has lost, the whole camp lacks. One who asks from there passes it on.
        let fellows = self.fellow_travellers(slot, cut);
        let mut camp = if fellows.is_empty() { self.beside(slot) } else { fellows.clone() };
        let askers: Vec<_> = camp.iter().map(|&slot| self.table[slot].peer).chain([peer]).collect();
        camp.retain(|&other| self.table[other].present_since.is_some());
        let (gathering, waiting) = (&mut self.spreading.gathering, &self.outgoing.shards);
        let mut whole = gathering.whole.iter_mut();
        let Some(whole) = whole.find(|it| it.cut.broadcast() == cut.broadcast()) else { return };
        let served = || whole.served.iter().filter(|(asker, _)| askers.contains(asker));
        if waiting.is_full(self.table.len())
            || served().count() >= MAX_ASKS
            || served().any(|it| now - it.1 < if camp.is_empty() { trip / 2 } else { trip })
        {
            return;
        }
        whole.served.push((peer, now));
        let Some(body) = cut.body(&whole.message) else { return };
        let wanted = (body.shape.count + 1).saturating_sub(held.count_ones() as usize);
        camp.truncate(super::MAX_SHARD.saturating_sub(body.shape.size) / 2);
        let lacking = (0..body.shape.total).filter(|index| held >> index & 1 == 0);
        for index in lacking.take(wanted) {
            let shard = cut.shard(&body, index, 0);
            if !fellows.is_empty() {
                self.queue_for_porter(now, slot, shard);
            } else if !self.mend_branch(now, peer, shard) {
                self.queue_shard(now, slot, shard, &camp);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use muster_base::Random;

    use super::*;

    const LIAR: Incarnation = Incarnation([0; 32]);

    fn message() -> (Cut, Vec<u8>) {
        let mut message = vec![0; 3_000];
        Random::from_seed([1; 32]).fill(&mut message);
        (Cut::new(id_of(&message), 0, message.len(), 600, 0).unwrap(), message)
    }

    /// Gives `gathering` these shards of `message`, each from its `sender`.
    fn feed(
        gathering: &mut Reassembly,
        (cut, message): (Cut, &[u8]),
        indexes: impl Iterator<Item = usize>,
        sender: impl Fn(usize) -> Incarnation,
    ) -> Option<Vec<u8>> {
        let body = cut.body(message).unwrap();
        let add = |it| gathering.add(Time::default(), sender(it), &cut.shard(&body, it, 0), PACE);
        indexes.filter_map(add).last()
    }

    #[test]
    fn neither_false_shards_nor_a_flood_spoil_those_of_another_sender() {
        let ((cut, message), mut gathering) = (message(), Reassembly::default());
        let (honest, junk) = (|_| Incarnation([1; 32]), vec![7; 3_000]);
        feed(&mut gathering, (cut, &junk), 0..13, |_| LIAR);
        feed(&mut gathering, (cut, &message), 0..4, honest);
        for round in 1..200 {
            feed(&mut gathering, (Cut { round, ..cut }, &junk), 0..4, |_| LIAR);
        }
        assert_eq!(feed(&mut gathering, (cut, &message), 6..7, honest), Some(message));
    }

    #[test]
    fn one_shard_of_a_repeat_delivers_the_message_again_and_once() {
        let ((cut, message), mut gathering) = (message(), Reassembly::default());
        let mut feed = |round, shards| {
            feed(&mut gathering, (Cut { round, ..cut }, &message), shards, |_| LIAR)
        };
        let got = [feed(0, 0..5), feed(0, 5..6), feed(1, 0..1), feed(1, 1..9)];
        assert_eq!(got, [Some(message.clone()), None, Some(message.clone()), None]);
    }

    #[test]
    fn a_message_that_a_false_carrier_has_spoiled_is_asked_of_another() {
        let ((cut, message), mut gathering) = (message(), Reassembly::default());
        feed(&mut gathering, (cut, &[7; 3_000]), 0..1, |_| LIAR);
        let carrier = |index| Incarnation([index as u8; 32]);
        assert_eq!(feed(&mut gathering, (cut, &message), 1..8, carrier), None);
        let asks = [100, 300].map(|at| gathering.poll_ask(Time::default() + ms(at), ms(100)));
        assert_eq!(asks, [Some((LIAR, cut, 0b1)), Some((carrier(1), cut, 0b10))]);
        assert_eq!(feed(&mut gathering, (cut, &message), 0..6, |_| carrier(1)), Some(message));
    }
}
