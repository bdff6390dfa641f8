//! Chooses the ways of a broadcast, and its parity.
//!
//! | Receivers | Way |
//! | --- | --- |
//! | in earshot | Multicast |
//! | beyond one shared link | Each shard crosses to one of them, who multicasts it or passes it on |
//! | a crowd, or too many for our uplink | Each shard goes down a tree of its own, so every uplink carries about one copy |
//! | a handful in all | A reliable message |
//! | the rest | Shards, straight to each |

use std::sync::Arc;
use std::time::Duration;

use muster_base::{Incarnation, Time, ms};
use muster_net::{Jam, Past};

use super::carrying::{FEW, MAX_SHARE};
use super::crowd::MAP_NAMES;
use super::{CARRIED_SHARD, MAX_SHARD, MIN_LISTENERS, id_of};
use crate::Links;
use crate::coding::{RISK_ON_WIRELESS, Shape};
use crate::frame::Cut;
use crate::link::Link;
use crate::table::Slot;

const MIN_CARRIERS: usize = 3;
/// So many bytes of copies may cross a shared link, to save a hop. That is half of a thin one's queue.
const MAX_COPIES: usize = 6_000;
/// A lone shard is sent up to so many times, where many are lost.
const LONE_COPIES: usize = 5;
/// More loss beyond a shared link is most likely its queue's, which more parity would only fill.
const QUEUE_LOSS: f32 = 0.05;
/// The best carriers there have had their links for the first, and have been heard within the second.
const SETTLED: Duration = ms(1_200);
const ALIVE: Duration = ms(100);
/// To spare a crowd one hop, we send so many bytes at most: on a link of our own, and on a shared one.
const MAX_BURST: [usize; 2] = [250_000, 15_000];
/// The share of shards that dead and slow carriers are assumed to cost.
const CARRIER_LOSS: f32 = 0.03;
/// A tree's shards may come late and in any order, so whoever lacks one waits long to ask, and a
/// newcomer waits for it. That weighs so many times as much as a loss of multicast.
const STRAGGLERS: usize = 16;
/// Loss is taken to be at least this by unicast, and by multicast, which no wireless network retries.
const LEAST_LOSS: [f32; 2] = [0.01, 0.05];
/// One who is short of shards asks for them. That costs about as much as four more would by unicast,
/// or one and a half that all share.
const WORTH_A_SPARE: [f32; 2] = [0.25, 0.7];
/// One who gets none cannot ask. That may happen to somebody in this share of broadcasts.
const UNNOTICED: f32 = 0.02;
/// The same for a short multicast to more than so many listeners, where one more copy costs each little.
const ALL_MISSED: f32 = 0.002;
const CROWD: usize = 24;
/// A broadcast whose way proves wrong within this long is routed again.
const RECENT: Duration = ms(600);
/// So many are remembered, to know a repeat.
const REMEMBERED: usize = 8;

pub(super) struct Broadcast {
    id: [u8; 8],
    /// Tells it from its repeats, which must be delivered again.
    round: u8,
    repeats: u32,
    to: Vec<Incarnation>,
    message: Arc<[u8]>,
    at: Time,
    /// `None` until it is routed.
    relies_on: Option<Reliance>,
}

#[derive(Clone, Copy, Default)]
struct Reliance {
    multicast: bool,
    /// The bytes that went straight to their receivers while no cap was known, and how many those were.
    wide_uplink: Option<(usize, usize)>,
}

impl Links {
    pub(super) fn add_broadcast(&mut self, now: Time, to: Vec<Incarnation>, message: &[u8]) {
        let (id, spreading) = (id_of(message), &mut self.spreading);
        let earlier = spreading.broadcasts.iter().rfind(|it| it.id == id);
        if earlier.is_some_and(|it| self.outgoing.shards.holds((id, it.round))) {
            return;
        }
        let (round, repeats) = match earlier {
            Some(earlier) => (earlier.round.wrapping_add(1), earlier.repeats + 1),
            None => (self.common.random.bytes::<1>()[0], 0),
        };
        let message = message.into();
        let broadcast = Broadcast { id, round, repeats, to, message, at: now, relies_on: None };
        spreading.broadcasts.push_back(broadcast);
    }

    /// Routes the new broadcasts, and again those that a cap or a failure of multicast has caught.
    pub(super) fn route_broadcasts(&mut self, now: Time) {
        let is_over = |it: &Broadcast| it.relies_on.is_some() && now - it.at >= RECENT;
        if self.spreading.broadcasts.back().is_none_or(is_over) {
            return;
        }
        let mut broadcasts = std::mem::take(&mut self.spreading.broadcasts);
        for broadcast in &mut broadcasts {
            let has_failed = |Reliance { multicast, wide_uplink }| {
                now - broadcast.at < RECENT
                    && (multicast && self.group.as_ref().is_some_and(|it| !it.trial.works())
                        || wide_uplink.is_some_and(|(bytes, to)| self.needs_trees(now, bytes, to)))
            };
            if broadcast.relies_on.is_none_or(has_failed) {
                self.outgoing.shards.withdraw((broadcast.id, broadcast.round));
                broadcast.relies_on = Some(self.route(now, broadcast));
            }
        }
        broadcasts.drain(..broadcasts.len().saturating_sub(REMEMBERED));
        self.spreading.broadcasts = broadcasts;
    }

    fn route(&mut self, now: Time, broadcast: &Broadcast) -> Reliance {
        let Broadcast { id, round, repeats, ref message, .. } = *broadcast;
        let is_crowd = self.is_crowd();
        let cut = |size, names| {
            Cut::new(
                id,
                round,
                message.len(),
                size,
                if is_crowd { MAP_NAMES } else { MAX_SHARE.min(names) },
            )
        };
        let (mut rest, mut reliance) = (self.slots(&broadcast.to), Reliance::default());
        let few = rest.len() <= FEW;
        let Some(plain) = cut(MAX_SHARD, 0).filter(|_| cut(MAX_SHARD, rest.len()).is_some()) else {
            self.send_reliably(now, &rest, message);
            return reliance;
        };
        self.spreading.gathering.keep(now, plain, None, message.clone());
        if self.is_for_circle(id) && !few {
            return self.route_in_circle(now, plain, broadcast, rest);
        }
        let listeners = match few && repeats > 0 {
            true => Vec::new(),
            false => self.take_listeners(now, &mut rest),
        };
        // The wireless network tries four times over to reach the dead.
        rest.retain(|&slot| few || self.table[slot].present_since.is_some());
        // Trees have further to go than a multicast, and so start first.
        let crowd = self.take_crowd(now, &mut rest);
        if !self.hand_to_crowd(now, plain, message, &crowd, repeats > 0) {
            rest.extend(crowd);
        }
        if let Some(group) = self.group.as_mut().filter(|_| !listeners.is_empty()) {
            if repeats > 0 {
                group.trial.handle_use(now, true, false);
            }
            reliance.multicast = true;
            self.multicast_shards(now, plain, message, listeners.len());
        }
        let mut is_dear = false;
        for set in self.crossings(&rest) {
            let copies = set.len() * if plain.count == 1 { LONE_COPIES } else { 1 };
            let is_camp = set.len() > MIN_LISTENERS && self.is_one_site(&set);
            let is_much = (message.len() + 100) * copies > MAX_COPIES;
            let cut = cut(MAX_SHARD, set.len()).expect("it fits with all the names");
            let reminds = is_much && (1..3).contains(&repeats);
            if (is_camp || is_much && repeats < 3)
                && self.cross_once(now, cut, message, &set, reminds)
            {
                rest.retain(|slot| !set.contains(slot));
            }
            is_dear |= reminds;
        }
        let bytes = (message.len() + 100) * rest.len() * if plain.count == 1 { 2 } else { 1 };
        let have_names = !is_crowd && rest.len() <= MAX_SHARE;
        let short = cut(CARRIED_SHARD, rest.len())
            .filter(|_| have_names && self.needs_trees(now, bytes, rest.len()));
        if short.is_some_and(|cut| {
            self.hand_out(now, cut, message, &rest, 1 + (rest.len() - 1).isqrt())
        }) {
            return reliance;
        }
        // Only a reliable message finds out why it fails, as on a narrow path.
        if (few && !is_dear)
            || (repeats > 2
                && self.pressure(now).jam == Jam::Clear
                && !reliance.multicast
                && self.pressure(now).wait.likely.is_zero())
        {
            self.send_reliably(now, &rest, message);
        } else if let Some(body) = plain.body(message).filter(|_| repeats > 0) {
            // The first may only be behind a queue. One shard reminds those who have it, and lets
            // the rest ask.
            rest.iter()
                .for_each(|&slot| self.queue_shard(now, slot, plain.shard(&body, 0, 0), &[]));
        } else {
            reliance.wide_uplink = self.pressure(now).cap.is_none().then_some((bytes, rest.len()));
            self.unicast_shards(now, plain, message, &rest);
        }
        reliance
    }

    fn route_in_circle(
        &mut self,
        now: Time,
        cut: Cut,
        broadcast: &Broadcast,
        to: Vec<Slot>,
    ) -> Reliance {
        let Broadcast { repeats, ref message, .. } = *broadcast;
        // We may go by a label that we have overheard. Whoever has opened our multicast bears that one's.
        let labels = [self.site(), self.group.as_ref().map(|group| group.camping.proven())];
        let listens = |it: &Slot| {
            let reception = &self.table[*it].reception;
            labels.contains(&reception.site) && reception.in_camp == Some(true) && repeats < 2
        };
        let (listeners, rest): (Vec<_>, Vec<_>) = to.iter().copied().partition(listens);
        let rest = if listeners.len() < MIN_LISTENERS {
            to
        } else {
            self.multicast_shards(now, cut, message, listeners.len());
            // Where most are known to listen, the rest have likely only not said so. They can ask.
            if let Some(body) = cut.body(message).filter(|_| listeners.len() > rest.len()) {
                let shard = cut.shard(&body, 0, body.shape.count);
                rest.iter().for_each(|&slot| self.queue_shard(now, slot, shard, &[]));
                return Reliance::default();
            }
            rest
        };
        let bytes = message.len() * rest.len();
        let is_too_much = repeats < 2
            && rest.len() > MIN_LISTENERS
            && (rest.len() > muster_net::CROWD || self.needs_trees(now, bytes, rest.len()));
        if is_too_much && self.cascade(now, cut, message, rest.len()) {
            return Reliance::default();
        }
        self.unicast_shards(now, cut, message, &rest);
        let wide_uplink = self.pressure(now).cap.is_none().then_some((bytes, rest.len()));
        Reliance { multicast: false, wide_uplink }
    }

    fn multicast_shards(&mut self, now: Time, cut: Cut, message: &[u8], listeners: usize) {
        let Some(body) = cut.body(message) else { return };
        let loss = self.group.as_ref().map_or(0.0, |group| group.loss.share()).max(LEAST_LOSS[1]);
        let shards = enough(body.shape, loss, listeners, listeners);
        // An entrant waits for the last listener, and one who misses a certificate finds that out late.
        let is_risky = cut.count == 1 && loss.powi(shards as i32) * listeners as f32 > ALL_MISSED;
        let has_room = !self.pressure(now).filled && shards < body.shape.total;
        let shards = shards + usize::from(is_risky && has_room && listeners > CROWD);
        self.spreading.gathering.note_aired(cut, shards);
        for index in 0..shards {
            self.queue_multicast(now, cut.shard(&body, index, shards - 1 - index));
        }
    }

    /// Everybody has the message itself before anybody has a spare. Where the air has been short, a
    /// clean link gets none.
    fn unicast_shards(&mut self, now: Time, cut: Cut, message: &[u8], to: &[Slot]) {
        let Some(body) = cut.body(message) else { return };
        let (count, usual) = (body.shape.count, self.usual_loss(to));
        let is_short = self.pressure(now).past == Past::Short;
        let is_waited_for = self.spreading.is_awaited && self.pressure(now).is_roomy();
        for spares in [false, true] {
            for &slot in to {
                // One link's short history is believed only where it stands out.
                let loss = usual.max(self.table[slot].loss() - 0.05);
                let is_bare = is_short && loss < RISK_ON_WIRELESS;
                let shards = if is_bare { count } else { enough(body.shape, loss, to.len(), 1) };
                let shards = body.shape.total.min(shards + usize::from(is_waited_for));
                for index in if spares { count..shards } else { 0..count } {
                    self.queue_shard(now, slot, cut.shard(&body, index, shards - 1 - index), &[]);
                }
            }
        }
    }

    /// Gives each shard to one of a `set` beyond a shared link, who brings it to the rest. If it only
    /// `reminds`, the first copy may be behind a queue. One shard then lets those who lack it ask.
    fn cross_once(
        &mut self,
        now: Time,
        cut: Cut,
        message: &[u8],
        set: &[Slot],
        reminds: bool,
    ) -> bool {
        let mut carriers = self.carriers(now, set);
        // A copy for each would cost a bridge more than any other link.
        if carriers.len() < 2 {
            carriers.extend(set.iter().filter(|it| self.table[**it].can_carry_by_relay(now)));
        }
        // One who has only just come may have no links to the rest, and one who is silent may be dead.
        let is_settled = |link: &Link| now - link.opened_at > SETTLED;
        let is_alive = |link: &Link| link.heard_at().is_some_and(|at| now - at < ALIVE);
        for is_better in [&is_settled as &dyn Fn(&Link) -> bool, &is_alive] {
            if carriers.iter().filter(|&&slot| is_better(&self.table[slot])).count() > 1 {
                carriers.retain(|&slot| is_better(&self.table[slot]));
            }
        }
        let Some(body) = cut.body(message).filter(|_| carriers.len() > 1 && set.len() > 2) else {
            return false;
        };
        // What is lost on the way there is lost once, and not by each listener.
        let shards = match self.is_one_site(set) {
            _ if reminds => 2,
            true => enough(body.shape, LEAST_LOSS[1], set.len(), set.len()) + 1,
            false => {
                enough(body.shape, 2.0 * self.usual_loss(set).min(QUEUE_LOSS), set.len(), set.len())
                    + 1
            }
        };
        let shards = shards.min(body.shape.total);
        for (index, &carrier) in (0..shards).zip(carriers.iter().cycle()) {
            let share = Vec::from_iter(set.iter().copied().filter(|slot| *slot != carrier));
            // They come in any order.
            self.queue_shard(now, carrier, cut.shard(&body, index, shards), &share);
        }
        true
    }

    /// Gives each shard to a `crew` of carriers, who bring it to the rest of `to`. Carriers take
    /// turns, so that none has two shards to pass on at once, and a dead one costs only its own.
    /// False if there are too few.
    fn hand_out(&mut self, now: Time, cut: Cut, message: &[u8], to: &[Slot], crew: usize) -> bool {
        let carriers = self.carriers(now, to);
        let Some(body) = cut.body(message).filter(|_| carriers.len() >= MIN_CARRIERS) else {
            return false;
        };
        let loss = 3.0 * self.usual_loss(to) + CARRIER_LOSS;
        let shards = enough(body.shape, loss, to.len(), STRAGGLERS * to.len());
        // If we can serve every crew ourselves in less time than a hop takes, that hop is spared.
        let bytes = shards * crew * (cut.shard(&body, 0, 0).bytes.len() + 100);
        let is_short = self.common.uplink.time_to_send(bytes) < self.usual_trip() / 2;
        let mut turns = carriers.iter().copied().cycle();
        for index in 0..shards {
            let crew: Vec<_> = turns.by_ref().take(crew.min(carriers.len())).collect();
            let rest = to.iter().filter(|slot| !crew.contains(slot));
            let share: Vec<_> = crew[1..].iter().chain(rest).copied().collect();
            // They come in any order.
            let shard = cut.shard(&body, index, shards);
            match is_short {
                true => self.fan_out(now, shard, [&share[..], &crew[..1]].concat()),
                false => self.queue_shard(now, crew[0], shard, &share),
            }
        }
        true
    }

    /// The same for a crowd, where each root picks its own crew. If it only `reminds`, the first copy
    /// may be behind a queue, and two shards let those who lack it ask.
    fn hand_to_crowd(
        &mut self,
        now: Time,
        cut: Cut,
        message: &[u8],
        to: &[Slot],
        reminds: bool,
    ) -> bool {
        let roots = self.roots(now, to);
        let body = (roots.len() >= MIN_CARRIERS).then(|| cut.body(message));
        let Some(body) = body.flatten() else { return false };
        let loss = 3.0 * self.usual_loss(to) + 2.0 * CARRIER_LOSS;
        let sites = self.take_sites(&mut to.to_vec()).len();
        // Each spare is multicast at every site.
        let sharing = to.len().checked_div(sites).unwrap_or(STRAGGLERS * to.len());
        let shards = if reminds { 2 } else { enough(body.shape, loss, to.len(), sharing) };
        let branches = if sites > 0 { sites } else { to.len().isqrt() };
        let bytes = shards * branches * (body.shape.size + 150);
        let is_short = bytes < MAX_BURST[usize::from(self.has_site_mates())]
            && self.common.uplink.time_to_send(bytes) < self.usual_trip() / 2;
        let first = self.common.random.below(roots.len());
        for index in 0..shards {
            let root = roots[(first + index * roots.len() / shards) % roots.len()];
            let at = to.iter().position(|slot| *slot == root).expect("it is one of them");
            let (share, shard) = ([&to[at..], &to[..at]].concat(), cut.shard(&body, index, shards));
            match is_short {
                true => self.fan_out(now, shard, share),
                false => self.queue_shard(now, root, shard, &share[1..]),
            }
        }
        true
    }

    /// Those of `slots` who may be relied on, in a random order. The busy are spared if they can be.
    pub(super) fn carriers(&mut self, now: Time, slots: &[Slot]) -> Vec<Slot> {
        let mut carriers = slots.to_vec();
        carriers.retain(|&slot| self.table[slot].can_carry(now));
        self.common.random.shuffle(&mut carriers);
        carriers.sort_by_key(|&slot| self.table[slot].is_busy());
        let idle = carriers.partition_point(|&slot| !self.table[slot].is_busy());
        carriers.truncate(idle.max(carriers.len().div_ceil(2)).max(MIN_CARRIERS));
        carriers
    }

    fn usual_loss(&self, slots: &[Slot]) -> f32 {
        let losses = slots.iter().map(|&slot| self.table[slot].loss());
        (losses.sum::<f32>() / slots.len().max(1) as f32).max(LEAST_LOSS[0])
    }
}

/// How many shards to send each of `receivers`, if `sharing` of them get every one that is sent.
pub(super) fn enough(shape: Shape, loss: f32, receivers: usize, sharing: usize) -> usize {
    let (loss, count) = (loss.min(0.5), shape.count);
    // `exactly` is the chance that the last shard to be sent is the one that completes the message.
    let mut exactly = (1.0 - loss).powi(count as i32);
    let (mut sent, mut whole) = (count, exactly);
    while sent < shape.total
        && ((1.0 - whole) * sharing as f32 > WORTH_A_SPARE[usize::from(sharing > 1)]
            || loss.powi(sent as i32) * receivers as f32 > UNNOTICED)
    {
        exactly *= loss * sent as f32 / (sent + 1 - count) as f32;
        (sent, whole) = (sent + 1, whole + exactly);
    }
    sent
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_multicast_has_parity_and_a_clean_unicast_only_a_copy_of_a_lone_shard() {
        let shape = |count| Cut::new([0; 8], 0, count * MAX_SHARD, MAX_SHARD, 0)?.shape();
        let sent =
            |loss, sharing| [1, 2, 5].map(|it| enough(shape(it).unwrap(), loss, 55, sharing));
        assert_eq!(sent(0.06, 55), [3, 3, 7]);
        assert_eq!(sent(0.01, 1), [2, 2, 5]);
        assert_eq!(sent(0.2, 1), [5, 5, 7]);
    }
}
