//! How much of a talker's media comes. A listener who keeps losing it says so, and the talker then asks
//! for counts, for as long as the controller wants to know.

use std::time::Duration;

use muster_base::{Incarnation, Time, ms};

use super::Links;
use super::transmit::Item;
use crate::frame::LinkFrame;
use crate::table::Slot;
use crate::timers::BUDDING_QUEUE;
use crate::uplink::Tally;

/// How often a link that carries audio is asked.
const ASK_EVERY: Duration = ms(500);
const MAX_EARLY: u16 = 3;
/// An outage is one gap. Loss goes on if it has left so many over so long, with no longer lull than the third.
const STEADY: (u8, Duration, Duration) = (14, ms(2_000), ms(500));
/// Less loss is mended or concealed. Nor does any count that is under so many times our own outward.
const HEAVY: (f32, f32) = (0.12, 4.0);

/// One link's datagrams of media. All counts wrap.
#[derive(Default)]
pub(crate) struct MediaCounts {
    sent: u16,
    received: u16,
    asked_at: Time,
    /// What had been sent and had come, by the last reply, and when that came.
    told: Option<(u16, u16, Time)>,
    /// Those that had overtaken its question. They would pass for lost in the next.
    early: u16,
    /// The gaps in a row in what comes: how many, the first and the last.
    gaps: (u8, Time, Time),
}

impl MediaCounts {
    pub fn note_received(&mut self) {
        self.received = self.received.wrapping_add(1);
    }

    /// Notes any datagram, which has moved the highest counter on by `advance`.
    pub fn note_gap(&mut self, now: Time, advance: u64) {
        let (count, first, last) = self.gaps;
        self.gaps = match advance {
            0 | 1 => return,
            _ if now - last > STEADY.2 => (1, now, now),
            _ => (count.saturating_add(1), first, now),
        };
    }

    /// Whether loss has gone on since this last said so.
    fn take_steady_loss(&mut self) -> bool {
        let (count, first, last) = self.gaps;
        let is_steady = count >= STEADY.0 && last - first >= STEADY.1;
        self.gaps = if is_steady { Default::default() } else { self.gaps };
        is_steady
    }

    fn handle_reply(&mut self, now: Time, peer: Incarnation, told: (u16, u16)) -> Option<Tally> {
        let (sent, received, since) = self.told.replace((told.0, told.1, now))?;
        let sent = told.0.wrapping_sub(sent);
        let came = told.1.wrapping_sub(received).saturating_add(self.early);
        self.early = came.saturating_sub(sent).min(MAX_EARLY);
        // Two replies can pass each other.
        let lost = sent.saturating_sub(came).into();
        (sent.cast_signed() >= 0).then_some(Tally { peer, since, sent: sent.into(), lost })
    }
}

impl Links {
    /// Media has come. Its sender is told of loss that neither a queue nor the weather explains.
    pub(super) fn review_loss(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        let (peer, loss) = (link.peer, link.inward_loss());
        if link.counts.take_steady_loss()
            && loss >= HEAVY.0.max(HEAVY.1 * self.common.uplink.outward_loss)
            && link.waits.latest() < BUDDING_QUEUE
            && link.paths.relay().is_none()
            && let Some(word) = self.seal_alone(now, &peer, LinkFrame::Losing((loss * 255.0) as u8))
        {
            self.enqueue(now, Item::Sealed(word));
        }
    }

    /// Notes a datagram of media that has been queued. A question about those before it goes at the head
    /// of the burst, since a limit drops the tail.
    pub(super) fn count_media(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        let (peer, sent) = (link.peer, link.counts.sent);
        link.counts.sent = sent.wrapping_add(1);
        if now - link.counts.asked_at >= ASK_EVERY && self.common.uplink.device().may_ask_tally(now)
        {
            link.counts.asked_at = now;
            if let Some(question) = self.seal_alone(now, &peer, LinkFrame::Count(sent)) {
                self.enqueue(now, Item::Head(question));
            }
        }
    }

    pub(super) fn handle_count(&mut self, now: Time, slot: Slot, sent: u16) {
        let (peer, received) = (self.table[slot].peer, self.table[slot].counts.received);
        if let Some(reply) = self.seal_alone(now, &peer, LinkFrame::Counted { sent, received }) {
            self.enqueue(now, Item::Sealed(reply));
        }
    }

    pub(super) fn handle_counted(&mut self, now: Time, slot: Slot, told: (u16, u16)) {
        let link = &mut self.table[slot];
        if let Some(tally) = link.counts.handle_reply(now, link.peer, told) {
            self.common.uplink.handle_tally(now, tally);
        }
    }
}
