//! The order in which datagrams leave: media and all else that is ready, then signals, then shards,
//! then bulk.

use super::Links;
use crate::datagram::{IP_OVERHEAD, Kind};
use crate::frame::Frame;
use crate::link::{Link, Path};
use crate::table::Slot;
use crate::uplink::Class;
use crate::{Time, Transmit, is_media};

const SIGNALS: usize = 0;
const BULK: usize = 1;
/// Bulk gets a turn after this many bytes of signals. Members who wait for a view probe and ask,
/// and the replies alone can fill a thin uplink.
const MAX_OVERTAKEN: usize = 700;
/// How many links take turns to measure the uplink.
const GAUGES: usize = 4;

impl Links {
    /// The next datagram that may leave at `now`.
    pub fn poll_transmit(&mut self, now: Time) -> Option<Transmit> {
        self.spread(now);
        let transmit = self.ready.pop_front().or_else(|| {
            let transmit = self.next_control(now)?;
            self.common.uplink.sent_control(now, transmit.bytes.len());
            Some(transmit)
        })?;
        if !is_media(&transmit.bytes) && self.common.uplink.poll_control_gauge(now) {
            self.gauge(now);
        }
        Some(transmit)
    }

    /// Like [`Self::uplink`], but not a cap that is only suspected.
    pub fn measured_uplink(&self) -> Option<u32> {
        self.common.uplink.measured()
    }

    /// Takes back [`Self::suspect_uplink`], unless that has been borne out.
    pub fn trust_uplink(&mut self) {
        self.common.uplink.forget_hearsay();
    }

    /// The bits a second at which a burst sent since `since` is known to have left, or 0.
    pub fn proven_uplink(&self, since: Time) -> u32 {
        self.common.uplink.proven(since)
    }

    /// How long our own messages that are due will keep a capped uplink busy. Others' shards don't
    /// count: every member has as many.
    pub fn congestion(&self) -> std::time::Duration {
        let links = self.queues[BULK].iter().filter_map(|&slot| self.table.get(slot));
        let bytes = links.map(|link| link.due_bytes()).sum::<usize>();
        self.common.uplink.time_to_send(bytes + self.spreading.own_bytes())
    }

    /// Asks for a report on one of the oldest links that work, in turn.
    fn gauge(&mut self, now: Time) {
        let usable = |&slot: &Slot| self.table.get(slot).is_some_and(|link| link.can_gauge(now));
        let slots: Vec<_> = (0..self.table.bound()).filter(usable).take(GAUGES).collect();
        self.gauge_turn += 1;
        if let Some(&slot) = slots.get(self.gauge_turn % slots.len().max(1)) {
            self.table[slot].ask();
            self.settle(now, slot);
        }
    }

    fn next_control(&mut self, now: Time) -> Option<Transmit> {
        let bulk_waits = !self.queues[BULK].is_empty() || self.spreading.is_waiting();
        if !self.queues[SIGNALS].is_empty() {
            self.wait_for_room(now, Class::Signal)?;
            if self.overtaken >= MAX_OVERTAKEN
                && let Some(transmit) = self.next_shard_or_bulk(now)
            {
                return Some(transmit);
            }
            if let Some(transmit) = self.next_signal(now) {
                if bulk_waits && self.uplink().is_some() {
                    self.overtaken += transmit.bytes.len() + IP_OVERHEAD;
                }
                return Some(transmit);
            }
        }
        if !bulk_waits {
            return None;
        }
        self.wait_for_room(now, Class::Bulk)?;
        self.next_shard_or_bulk(now)
    }

    fn next_shard_or_bulk(&mut self, now: Time) -> Option<Transmit> {
        self.overtaken = 0;
        self.next_shard(now).or_else(|| self.next_bulk(now))
    }

    /// `None` if the uplink has no room yet. A timer then runs until it has.
    fn wait_for_room(&mut self, now: Time, class: Class) -> Option<()> {
        self.paced_until = self.common.uplink.blocked_until(now, class);
        self.paced_until.is_none().then_some(())
    }

    /// Call after anything that may have changed what a link owes, or its timers.
    pub(super) fn settle(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        for (queue, owed) in [(SIGNALS, link.has_signal(now)), (BULK, link.has_fragment(now, true))]
        {
            if owed && !std::mem::replace(&mut link.queued[queue], true) {
                self.queues[queue].push_back(slot);
            }
        }
        let timeout = link.timeout(&self.common);
        self.wake_by(timeout);
    }

    /// Addresses a datagram that the link in `slot` has sealed, wrapping it if it takes a relay.
    pub(super) fn address(
        &mut self,
        now: Time,
        slot: Slot,
        path: Path,
        bytes: Vec<u8>,
    ) -> Option<Transmit> {
        match path {
            Path::Direct(to) => Some(Transmit { to, bytes }),
            Path::Relay(relay) => {
                let to = self.table[slot].prefix();
                let frame = Frame::Forward { to, datagram: &bytes };
                self.table.get_mut(relay)?.compose_relayed(
                    now,
                    frame,
                    Kind::of(&bytes)?,
                    &mut self.common,
                )
            }
        }
    }

    fn next_signal(&mut self, now: Time) -> Option<Transmit> {
        loop {
            let slot = self.dequeue(SIGNALS)?;
            let link = &mut self.table[slot];
            if link.has_signal(now) {
                let composed = link.compose_signal(now, &mut self.common);
                self.settle(now, slot);
                if let Some(transmit) =
                    composed.and_then(|(path, b)| self.address(now, slot, path, b))
                {
                    return Some(transmit);
                }
            }
        }
    }

    fn next_bulk(&mut self, now: Time) -> Option<Transmit> {
        loop {
            // On a capped uplink, guests wait for members.
            let is_member = |&slot: &Slot| self.table.get(slot).is_some_and(Link::is_member);
            let queue = &mut self.queues[BULK];
            let member =
                self.common.uplink.capacity().and_then(|_| queue.iter().position(is_member));
            if let Some(slot) = member.and_then(|place| queue.remove(place)) {
                queue.push_front(slot);
            }
            let slot = self.dequeue(BULK)?;
            let link = &mut self.table[slot];
            if link.has_fragment(now, true)
                && let Some((path, bytes, keep_turn)) = link.compose_bulk(now, &mut self.common)
            {
                if keep_turn {
                    link.queued[BULK] = true;
                    self.queues[BULK].push_front(slot);
                }
                self.settle(now, slot);
                if let Some(transmit) = self.address(now, slot, path, bytes) {
                    return Some(transmit);
                }
            }
        }
    }

    fn dequeue(&mut self, queue: usize) -> Option<Slot> {
        loop {
            let slot = self.queues[queue].pop_front()?;
            if let Some(link) = self.table.get_mut(slot) {
                link.queued[queue] = false;
                return Some(slot);
            }
        }
    }
}
