//! Passing another's bundle on. It proves itself, so we need neither its key nor its view.

use std::time::Duration;

use muster_base::{Signature, ms, wire};
use muster_link::Cargo;
use muster_membership::{Seats, ViewNumber};
use muster_net::CROWD;

use super::Listening;
use crate::frame::KeyId;
use crate::media::{MediaContext, PacketArrival};
use crate::packet::{Bundle, Item, Onward};
use crate::routes::{WORTH_MULTICAST, WORTH_REPEATING};

/// A bundle that waited longer is not passed on: its listeners have asked the speaker by now.
const FORWARD_WITHIN: Duration = ms(60);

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
        let late =
            cx.now - came.at > FORWARD_WITHIN || cx.links.reads_backlog || cx.is_overloaded();
        if onward.seats.is_empty() || late || cx.keys.with(id.view, &came.from).is_none() {
            return;
        }
        let own =
            cx.keys.view(id.view).filter(|it| Seats::index_of(it, &came.from) == Some(id.seat));
        let earlier =
            || onward.earlier.and_then(|(view, seats)| Some((cx.keys.view(view)?, seats)));
        let Some((view, seats)) = own.map(|view| (view, onward.seats)).or_else(earlier) else {
            return;
        };
        let served = came.passed;
        came.passed = served.max(view.number);
        let peers =
            seats.of(view).filter(|(_, seat)| seat.since > served).map(|it| it.1.incarnation);
        let (near, mut far): (Vec<_>, Vec<_>) =
            (peers.filter(|it| cx.keys.may_forward(id.view, it))).partition(|peer| {
                onward.flags & Onward::MAY_MULTICAST != 0 && cx.links.in_earshot(cx.now, peer)
            });
        let packet = wire::encode(&Item::Signed(bundle.clone(), signature, Onward::default()));
        if near.len() < WORTH_MULTICAST {
            far.extend(near);
        } else if cx.links.has_group_key() {
            let twice = cx.links.is_abroad(&came.from)
                && !bundle.talk.repeats
                && cx.keys.members() <= CROWD
                && near.len() >= WORTH_REPEATING
                && !self.is_crowded();
            (0..=u8::from(twice)).for_each(|_| cx.links.multicast(cx.now, Cargo::Media, &packet));
        } else {
            // The key is just behind its certificate, and then the bundle is tried again.
            came.passed = served;
        }
        far.iter().for_each(|peer| cx.links.pass_media(cx.now, peer, &packet));
        if served == ViewNumber::default() && onward.flags & Onward::UNCONFIRMED == 0 {
            cx.send(&came.from, &Item::Passed);
        }
        self.forwarded_at = Some(cx.now);
    }
}
