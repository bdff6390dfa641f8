//! The shards that wait for the uplink.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Incarnation, Time, ms, wire};
use muster_net::CROWD;

use crate::frame::{LinkFrame, Shard};
use crate::{Links, Transmit};

/// A shard that has waited this long for the uplink is of no more use.
const LIFETIME: Duration = ms(1_500);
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
            let queued = self.outgoing.shards.0.iter_mut().find_map(VecDeque::pop_front)?;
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
        self.outgoing.ready.pop_front()
    }
}
