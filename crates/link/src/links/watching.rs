//! Asking listeners to say if our media comes late, and saying so to others.

use std::time::Duration;

use muster_base::{Time, ms};

use super::Links;
use super::transmit::Item;
use crate::frame::{Late, LinkFrame, Stamp};
use crate::link::Path;
use crate::table::Slot;
use crate::uplink::Place;

/// A shorter payload holds no audio.
pub(super) const LEAST_PAYLOAD: usize = 24;

/// With no cap these places in a burst are watched too, so that the first burst to meet one shows it.
const SEEKING: [usize; 6] = [6, 10, 12, 20, 24, 28];

/// By how much a round trip may exceed the least with no queue on its way.
const JITTER: Duration = ms(20);

impl Links {
    /// The patience to send with the next datagram of this burst. The start of a burst is watched
    /// most closely, since a full queue passes nothing else.
    pub(super) fn watch(&mut self, now: Time, slot: Slot, path: Path, payload: usize) -> u8 {
        let link = &self.table[slot];
        let place = self.outgoing.next_place();
        let watched = (place.is_power_of_two()
            || (SEEKING.contains(&place) && self.pressure(now).cap.is_none()))
            && payload >= LEAST_PAYLOAD
            && link.is_member()
            && link.paths.address().map(Path::Direct) == Some(path);
        if watched { self.common.uplink.device().watch(now, link.peer, payload) } else { 0 }
    }

    pub(super) fn tell_late(&mut self, now: Time, slot: Slot, sent: Stamp) {
        let (peer, wait) = (self.table[slot].peer, self.table[slot].waits.latest());
        // What has waited while we were stopped says nothing of its sender's uplink.
        if !self.reads_backlog && self.common.uplink.device().may_tell(now) {
            let late = Late { sent, wait_ms: wait.as_millis() as u16 };
            if let Some(transmit) = self.seal_alone(now, &peer, LinkFrame::Late(late)) {
                self.enqueue(now, Item::Sealed(transmit));
            }
        }
    }

    pub(super) fn handle_late(&mut self, now: Time, slot: Slot, late: Late) {
        let (link, mut device) = (&self.table[slot], self.common.uplink.device());
        let found = device.take_watched(link.peer, late.sent);
        let Some(place @ Place { at, .. }) = found else { return };
        let wait = ms(late.wait_ms.into()).min(now - at);
        if self.crosses(slot) && !self.common.is_crowd {
            device.heard_of_wait(now, wait);
        }
        if self.uplink_site().is_some_and(|camp| link.reception.site != Some(camp)) {
            return;
        }
        // A link's own estimate may have been made behind a queue.
        let trip = link
            .round_trip(&self.common)
            .mean
            .min(self.witnesses.least_trip().saturating_add(JITTER));
        // If the answer has waited too, the queue is the wireless network's, or both uplinks have one.
        let doubtful = (now - at).saturating_sub(wait + trip) >= wait * 2 / 3;
        device.handle_wait(now, Place { doubtful, ..place }, wait, self.common.uplink.links);
    }
}
