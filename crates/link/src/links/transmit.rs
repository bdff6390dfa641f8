//! The order in which datagrams leave: media and all else that is ready, then signals, then bulk.

use super::Links;
use crate::datagram::Kind;
use crate::frame::Frame;
use crate::link::Path;
use crate::table::Slot;
use crate::{Time, Transmit};

const SIGNALS: usize = 0;
const BULK: usize = 1;

impl Links {
    /// The next datagram that may leave at `now`.
    pub fn poll_transmit(&mut self, now: Time) -> Option<Transmit> {
        self.ready.pop_front().or_else(|| self.next_signal(now)).or_else(|| self.next_bulk(now))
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
        while !self.queues[BULK].is_empty() {
            self.paced_until = self.common.uplink.blocked_until(now);
            if self.paced_until.is_some() {
                return None;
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
        None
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
