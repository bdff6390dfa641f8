//! The shards that wait for the uplink.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Incarnation, Time, ms, wire};
use muster_net::CROWD;

use crate::datagram::MAX_FRAMES;
use crate::frame::{LinkFrame, Shard};
use crate::link::{FEW, SMALL};
use crate::{Links, Transmit};

/// A shard that has waited this long for the uplink is of no more use.
const LIFETIME: Duration = ms(1_500);
/// With more links, short shards are not timed: on a slow wireless network the replies cost as much again.
const MANY: usize = 20;
/// Nothing is passed on for others behind so many.
const MAX_WAITING: usize = 256;

/// Those with the most hops to go leave first, and a multicast before all.
#[derive(Default)]
pub(in crate::links) struct Waiting([VecDeque<Queued>; 3]);

struct Queued {
    /// `None` is the group.
    to: Option<Incarnation>,
    broadcast: ([u8; 8], u8),
    at: Time,
    frame: Vec<u8>,
}

impl Waiting {
    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    /// Of the shards that start here on a long way.
    pub(super) fn own_bytes(&self) -> usize {
        self.0[0].iter().map(|queued| queued.frame.len()).sum()
    }

    /// The receiver and the length of each that is for one peer.
    pub(super) fn unicast(&self) -> impl Iterator<Item = (Incarnation, usize)> {
        self.0.iter().flatten().filter_map(|queued| Some((queued.to?, queued.frame.len())))
    }

    pub fn holds(&self, broadcast: ([u8; 8], u8)) -> bool {
        self.0.iter().flatten().any(|queued| queued.broadcast == broadcast)
    }

    pub fn withdraw(&mut self, broadcast: ([u8; 8], u8)) {
        self.0.iter_mut().for_each(|queue| queue.retain(|queued| queued.broadcast != broadcast));
    }

    /// With more `links` than a crowd's, messages are longer too.
    pub fn is_full(&self, links: usize) -> bool {
        self.0.iter().map(VecDeque::len).sum::<usize>() >= MAX_WAITING * links.div_ceil(CROWD)
    }

    pub(super) fn push(&mut self, now: Time, rank: usize, to: Option<Incarnation>, shard: Shard) {
        let (broadcast, frame) = (shard.cut.broadcast(), wire::encode(&LinkFrame::Shard(shard)));
        self.0[rank].push_back(Queued { to, broadcast, at: now, frame });
    }
}

impl Links {
    /// Call only when nothing is ready.
    pub(super) fn next_shard(&mut self, now: Time) -> Option<Transmit> {
        while self.outgoing.ready.is_empty() {
            let mut queued = self.take_shard(now)?;
            match queued.to.map(|to| self.table.find(&to)) {
                _ if now - queued.at > LIFETIME => {}
                None => self.send_multicast(now, queued.broadcast.0, &queued.frame),
                Some(None) => {}
                Some(Some(slot)) => {
                    let is_timed = queued.frame.len() > SMALL || self.table.len() <= MANY;
                    let timing = self.poll_timing(slot).filter(|_| is_timed);
                    timing.map(|it| it.append(&mut queued.frame, MAX_FRAMES));
                    self.send_encoded(now, slot, &queued.frame);
                    if let Some(sent) = self.outgoing.ready.front() {
                        self.enter_strait(now, slot, sent.bytes.len(), timing);
                    }
                }
            }
        }
        self.outgoing.ready.pop_front()
    }

    /// The first that is short, or whose strait has room.
    fn take_shard(&mut self, now: Time) -> Option<Queued> {
        let opens_at = |it: &Queued| {
            let to = it.to.filter(|_| it.frame.len() > SMALL)?;
            // A backhaul that carries so many talks is wide. Its queue is theirs, and stands until they have the view.
            let is_wide = |slot| self.common.talkers > FEW && self.crosses(slot);
            self.strait_opens_at(now, self.table.find(&to).filter(|slot| !is_wide(*slot))?)
        };
        let ranks = &self.outgoing.shards.0;
        let free =
            |rank: usize| Some((rank, ranks[rank].iter().position(|it| opens_at(it).is_none())?));
        let Some((rank, place)) = (0..ranks.len()).find_map(free) else {
            self.outgoing.wake_by(now, ranks.iter().flatten().filter_map(opens_at).min());
            return None;
        };
        self.outgoing.shards.0[rank].remove(place)
    }
}
