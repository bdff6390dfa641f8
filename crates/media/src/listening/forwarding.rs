//! Passing another's bundle on. It proves itself, so we need neither its key nor its view.

use std::time::Duration;

use muster_base::{Signature, ms, wire};
use muster_link::Cargo;
use muster_membership::{Seats, View, ViewNumber};
use muster_net::CROWD;

use super::Listening;
use crate::frame::KeyId;
use crate::load::{self, LINK_BYTES};
use crate::media::{MediaContext, PacketArrival};
use crate::packet::{Bundle, Item, Onward};
use crate::routes::{WORTH_MULTICAST, WORTH_REPEATING};
use crate::tree;

/// A bundle that waited longer is not passed on: its listeners have asked the speaker by now.
const FORWARD_WITHIN: Duration = ms(60);
/// Nor is one that would wait longer in our uplink, though a deep tree hangs on it.
const FULL: Duration = ms(240);
/// With no cap in sight, an uplink that has carried so many times the sender's is tried as a wide one.
const WIDER: u32 = 4;

impl Listening {
    /// Serves each listener once, however often the bundle is tried again.
    pub(super) fn forward(
        &mut self,
        cx: &mut MediaContext,
        came: &mut PacketArrival,
        id: KeyId,
        (bundle, signature): (&Bundle, Signature),
        onward: Onward,
    ) {
        let late = cx.now - came.at > FORWARD_WITHIN || cx.links.reads_backlog;
        if onward.is_empty() || late || cx.keys.with(id.view, &came.from).is_none() {
            return;
        }
        let seats_sender = |view: &View| match Seats::index_of(view, &came.from) {
            Some(seat) => seat == id.seat || onward.has(Onward::DEEP),
            None => false,
        };
        let own = cx.keys.view(id.view).filter(|it| !onward.seats.is_empty() && seats_sender(it));
        let earlier =
            || onward.earlier.and_then(|(view, seats)| Some((cx.keys.view(view)?, seats)));
        let Some((view, seats)) = own.map(|view| (view, onward.seats)).or_else(earlier) else {
            return;
        };
        let (view, served) = (view.clone(), came.passed);
        let seats = seats
            .filter(&view, |it| it.since > served && cx.keys.may_forward(id.view, &it.incarnation));
        let mates = seats.filter(&view, |it| {
            onward.has(Onward::MAY_MULTICAST) && cx.links.in_earshot(cx.now, &it.incarnation)
        });
        let near = if mates.len() < WORTH_MULTICAST { Seats::NONE } else { mates };
        let packet = |onward| wire::encode(&Item::Signed(bundle.clone(), signature, onward));
        let mut last = packet(Onward::default());
        let (far, bytes) = (seats - near, last.len() + LINK_BYTES);
        let (uplink, has_room) = self.own_uplink(cx, onward, (bytes, bundle.talk.next));
        // On one wireless network, another's copies take the same air as ours.
        let uplink = uplink.filter(|_| load::hop_among(cx.links, &view, far).is_some());
        let deep = uplink.filter(|it| {
            onward.has(Onward::DEEP)
                || far.len() > tree::copies_in_burst(bytes, *it, Duration::ZERO)
        });
        let backlog = cx.links.pressure(cx.now).cap.map_or(Duration::ZERO, |cap| cap.backlog);
        if cx.is_overloaded() && (deep.is_none() || backlog > FULL) {
            return;
        }
        came.passed = served.max(view.number);
        if !near.is_empty() && cx.links.has_group_key() {
            let twice = cx.links.is_abroad(&came.from)
                && !bundle.talk.repeats
                && cx.keys.members() <= CROWD
                && near.len() >= WORTH_REPEATING
                && !self.is_crowded();
            (0..=u8::from(twice)).for_each(|_| cx.links.multicast(cx.now, Cargo::Media, &last));
        } else if !near.is_empty() {
            // The key is just behind its certificate, and then the bundle is tried again.
            came.passed = served;
        }

        let flags = u32::from(has_room) * Onward::HAS_ROOM;
        if has_room {
            last = packet(Onward { flags, ..Onward::default() });
        }
        // In a deep tree many work at once, and may be asked again before they are done.
        let copies = deep.map_or(usize::MAX, |it| tree::copies_in_burst(bytes, it, backlog) / 2);
        let ranked = match far.len() > copies {
            true => tree::rank(cx.links, &view, far),
            // A site mate is near, so its copy can wait.
            false => (far - mates).iter().chain((far & mates).iter()).collect(),
        };
        for (seat, seats) in tree::halve(&ranked, copies) {
            let (seats, earlier) = match view.number == id.view {
                _ if seats.is_empty() => (seats, None),
                true => (seats, cx.keys.in_earlier_view(cx.now, &view, (seat, seats))),
                false => (Seats::NONE, Some((view.number, seats))),
            };
            let next = Onward {
                seats,
                flags: flags | Onward::DEEP | Onward::flags_for(onward.uplink()),
                earlier,
            };
            let longer = (!next.is_empty()).then(|| packet(next));
            let peer = &view.seats[usize::from(seat)].incarnation;
            cx.links.pass_media(cx.now, peer, longer.as_ref().unwrap_or(&last));
        }
        if served == ViewNumber::default() && !onward.has(Onward::UNCONFIRMED | Onward::DEEP) {
            cx.send(&came.from, if has_room { &Item::PassedWithRoom } else { &Item::Passed });
        }
        self.forwarded_at = Some(cx.now);
    }

    /// What our uplink is taken to carry, in bits a second, and whether that would do for all the
    /// call's talk, which comes in packets of so many bytes and frames. It matters only in a thin tree.
    fn own_uplink(
        &self,
        cx: &MediaContext,
        onward: Onward,
        (bytes, frames): (usize, u8),
    ) -> (Option<u32>, bool) {
        let Some(theirs) = onward.uplink() else { return (None, false) };
        let pressure = cx.links.pressure(cx.now);
        let streams = cx.keys.members() * self.talkers.max(1);
        let (uplink, is_wide) = match pressure.cap {
            Some(cap) => (cap.rate, load::carries(cap.rate, streams * bytes, frames.into())),
            None => {
                let shown = cx.links.shown_rate(cx.now);
                (shown.max(theirs), shown / WIDER >= theirs)
            }
        };
        (Some(uplink), is_wide && !pressure.shared)
    }
}
