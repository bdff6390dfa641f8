//! Broadcasts, which on a thin uplink are spread along a tree of members.
//!
//! Sending 5 KB to 59 peers takes 2.4 s at 1 Mbit/s. So the sender gives each of a few members the
//! message and a share of the list, and they do likewise. Every hop is a reliable message, and a
//! member that doesn't acknowledge its share has it taken back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Links;
use crate::coding::Body;
use crate::frame::Prefix;
use crate::table::Slot;
use crate::{Incarnation, LinkEvent, MAX_MESSAGE, Time, ms, wire};

/// A broadcast that the sender can finish by itself within this long is not spread.
const SPREAD_ABOVE: Duration = ms(150);

/// The most peers that one member is asked to reach.
const MAX_SHARE: usize = 128;
const MAX_RECENT: usize = 8;

/// A message, and those to whom its receiver should pass it on.
#[derive(Serialize, Deserialize)]
struct Parcel<'a> {
    share: Vec<Prefix>,
    /// Of the sender's uplink.
    capacity: u32,
    #[serde(with = "serde_bytes")]
    message: &'a [u8],
}

/// Our broadcasts that others are probably still spreading, oldest first.
#[derive(Default)]
pub(super) struct Spreading(VecDeque<Broadcast>);

struct Broadcast {
    message: Vec<u8>,
    to: Vec<Incarnation>,
    until: Time,
}

impl Links {
    /// Delivers `message`, or gives up after a few seconds. Does nothing if the link is not open,
    /// or the same bytes are still on their way to that peer.
    pub fn send(&mut self, now: Time, to: &Incarnation, message: &[u8]) {
        self.broadcast(now, std::slice::from_ref(to), message);
    }

    /// Like [`Self::send`] to each, for a message that proves its own origin: it may be spread by
    /// other members, and then appears to come from one of them.
    pub fn broadcast(&mut self, now: Time, to: &[Incarnation], message: &[u8]) {
        if message.len() > MAX_MESSAGE {
            return;
        }
        let recent = &mut self.spreading.0;
        recent.retain(|broadcast| now < broadcast.until);
        let same: Vec<_> = recent.iter().filter(|other| other.message == message).collect();
        let new = to.iter().filter(|peer| !same.iter().any(|other| other.to.contains(peer)));
        let slots: Vec<_> = new.filter_map(|peer| self.table.find(peer)).collect();

        let copy = self.copy_time(message);
        let spread = self.common.uplink.is_thin()
            && slots.len() > 3
            && copy * slots.len() as u32 > SPREAD_ABOVE
            && message.len() <= MAX_MESSAGE / 2;
        if !spread {
            return self.fan_out(now, &slots, Body::new(message, false));
        }
        // Other members may have no link yet to a newcomer.
        let (mut known, new): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|&slot| self.table[slot].is_established(now));
        let levels = known.len().max(1).ilog2() + 1;
        let until = now + (copy + self.common.round_trip().mean / 2) * levels * 5 / 4;
        let to = known.iter().map(|&slot| self.table[slot].peer).collect();
        if self.spreading.0.len() == MAX_RECENT {
            self.spreading.0.pop_front();
        }
        self.spreading.0.push_back(Broadcast { message: message.to_vec(), to, until });
        // So that the same few members don't always carry the most.
        let turn = self.common.random.below(known.len() + 1);
        known.rotate_left(turn);
        self.spread(now, known, &new, message);
    }

    /// Passes on the parcels that came to us, and those that our chosen members did not take.
    pub(super) fn handle_parcels(&mut self, now: Time) {
        while let Some((from, bytes)) = self.common.parcels.pop() {
            let Some(Parcel { share, capacity, message }) = wire::decode(&bytes) else { continue };
            self.common.uplink.borrow_capacity(now, capacity);
            let slots = share.iter().take(MAX_SHARE).flat_map(|to| self.table.with_prefix(to));
            let members = slots.filter(|&slot| self.table[slot].is_member()).collect();
            self.spread(now, members, &[], message);
            self.common.events.extend(from.map(|peer| LinkEvent::Message(peer, message.to_vec())));
        }
    }

    /// Reaches `slots` along a tree, and `direct` by ourselves.
    fn spread(&mut self, now: Time, slots: Vec<Slot>, direct: &[Slot], message: &[u8]) {
        let (mut rest, doubtful): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|&slot| self.table[slot].is_responsive(now));
        // A member starts one hop later than we go on, so it takes less than half of what is left.
        let (copy, hop) = (self.copy_time(message), self.common.round_trip().mean / 2);
        let fraction = copy.div_duration_f32(copy + hop).sqrt() / 2.0;
        // The doubtful are dealt out too, because each costs a copy, but they carry nothing.
        let mut doubtful = doubtful.into_iter();
        let mut leaves = direct.to_vec();
        while let Some(member) = rest.pop() {
            let count = ((rest.len() + 1) as f32 * fraction).round() as usize;
            let mut share = rest.split_off((rest.len() + 1).saturating_sub(count.max(1)));
            let count = (doubtful.len() as f32 * fraction).ceil() as usize;
            share.extend(doubtful.by_ref().take(count));
            if share.is_empty() {
                leaves.push(member);
                continue;
            }
            let share = share.into_iter().map(|slot| self.table[slot].prefix()).collect();
            self.fan_out(
                now,
                &[member],
                Body::new(&wire::encode(&Parcel { share, capacity: self.pace(), message }), true),
            );
        }
        leaves.extend(doubtful);
        self.fan_out(now, &leaves, Body::new(message, false));
    }

    fn fan_out(&mut self, now: Time, slots: &[Slot], body: Body) {
        let body = Arc::new(body);
        for &slot in slots {
            self.table[slot].send(now, &body, &self.common);
            self.settle(now, slot);
        }
    }

    fn pace(&self) -> u32 {
        self.common.uplink.pace().unwrap_or(u32::MAX)
    }

    /// How long one copy of `message` occupies a thin uplink, headers included.
    fn copy_time(&self, message: &[u8]) -> Duration {
        let bytes = (message.len() + message.len() / 12 + 80) as u64;
        Duration::from_micros(bytes * 8_000_000 / u64::from(self.pace()) + 1)
    }
}
