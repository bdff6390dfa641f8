//! Those whom a view has parted from us, and with whom we go on under the keys that we shared.
//!
//! A view parts two members when it takes the seat of either, and neither is gone for good. Mostly
//! one of them is out of reach, and that is the end of it. But the people of a minority hear each
//! other while the majority drops some or all of them, and they get their new seats one by one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use muster_link::{DeviceId, Incarnation, Links, Time, ms};
use muster_membership::{View, ViewNumber};

/// How long a member keeps old keys for its companions.
const KEEP: Duration = ms(10_000);
/// One who is on our side is never this silent, and was heard this long before we were parted.
const SAME_SIDE: Duration = ms(1_000);
/// Word that it hears us takes a heartbeat longer.
const HEARS_US: Duration = ms(1_500);
/// What the majority decided without us is known this soon after we reach it again.
const CATCHING_UP: Duration = ms(3_000);
/// The most partings that are remembered.
const MAX_PARTINGS: usize = 8;

/// All our companions.
#[derive(Default)]
pub struct Companions {
    /// Oldest first.
    partings: Vec<Parting>,
    /// We have reached a quorum. Until then we are joining, and of no minority.
    arrived: bool,
    /// We reach none now.
    cut_off: bool,
    /// When that last changed.
    changed_at: Option<Time>,
}

/// Whom one view parted from us.
struct Parting {
    /// This only shrinks: whoever has left and joined again is no companion.
    peers: BTreeMap<Incarnation, DeviceId>,
    /// The keys that any of them may be using. The two ends of a pair need not have caught up alike.
    shared: RangeInclusive<ViewNumber>,
    /// When we learned of it.
    at: Time,
    /// `None` while we have no seat.
    ends_at: Option<Time>,
}

impl Companions {
    /// Notes whether we reach a quorum, and returns whether that is news.
    pub fn set_quorate(&mut self, now: Time, quorate: bool) -> bool {
        self.arrived |= quorate;
        let news = self.arrived && std::mem::replace(&mut self.cut_off, !quorate) == quorate;
        if news {
            self.changed_at = Some(now);
            self.partings.iter_mut().for_each(|it| it.ends_at = it.ends_at.map(|_| now + KEEP));
        }
        news
    }

    /// Whether we have lost our quorum.
    pub fn is_cut_off(&self) -> bool {
        self.cut_off
    }

    /// Takes the certified view `next`, which is the first that we know of after `last`. `oldest` is
    /// the oldest of our keys that is still in use among members.
    pub fn handle_view(
        &mut self,
        now: Time,
        links: &Links,
        me: (DeviceId, Incarnation),
        (last, next): (&View, &View),
        oldest: Option<ViewNumber>,
    ) {
        let kept = |holder| next.seat_of(holder).is_some_and(|seat| seat.since <= last.number);
        // Two who were seated together again, and are parted anew, do not go back to older keys.
        let again = |holder| {
            [me, holder].iter().all(|it| last.seat_of(*it).is_some()) && !(kept(me) && kept(holder))
        };
        for parting in &mut self.partings {
            parting.peers.retain(|peer, device| !again((*device, *peer)));
        }
        if let Some(oldest) = oldest.filter(|_| last.seat_of(me).is_some()) {
            let holders = last.seats.iter().map(|seat| (seat.device, seat.incarnation));
            // A member of the majority keeps nothing for those whom it drops.
            let of_minority =
                self.cut_off || self.changed_at.is_some_and(|at| now - at < CATCHING_UP);
            let with_us = |peer: &Incarnation| of_minority && is_on_our_side(now, now, links, peer);
            let parted = holders.filter(|&holder| {
                holder != me && (!kept(me) || (!kept(holder) && with_us(&holder.1)))
            });
            self.partings.push(Parting {
                peers: parted.map(|(device, peer)| (peer, device)).collect(),
                shared: oldest..=last.number,
                at: now,
                ends_at: Some(now + KEEP),
            });
        }
        let belongs =
            |holder: (DeviceId, _)| next.seat_of(holder).is_some() || next.dropped(&holder.0);
        for parting in &mut self.partings {
            parting.peers.retain(|peer, device| belongs(me) && belongs((*device, *peer)));
            if !kept(me) {
                parting.ends_at = next.seat_of(me).map(|_| now + KEEP);
            }
        }
        self.partings.retain(|parting| !parting.peers.is_empty());
        self.partings.drain(..self.partings.len().saturating_sub(MAX_PARTINGS));
    }

    /// Ends the partings whose time is up.
    pub fn expire(&mut self, now: Time) {
        self.partings.retain(|it| self.cut_off || it.ends_at.is_none_or(|at| now < at));
    }

    /// When [`Self::expire`] next has work to do. Without a quorum nobody gets a seat, so none ends.
    pub fn next_expiry(&self) -> Option<Time> {
        self.partings.iter().filter_map(|parting| parting.ends_at).min().filter(|_| !self.cut_off)
    }

    /// Whether the key of `view` is kept for a companion.
    pub fn need(&self, view: ViewNumber) -> bool {
        self.partings.iter().any(|parting| parting.shared.contains(&view))
    }

    /// Whether we keep the key of `view` for `peer`.
    pub fn share(&self, view: ViewNumber, peer: &Incarnation) -> bool {
        self.with(peer).any(|parting| parting.shared.contains(&view))
    }

    /// Whether `peer` is a companion.
    pub fn include(&self, peer: &Incarnation) -> bool {
        self.with(peer).next().is_some()
    }

    /// Whether `peer` may get our frames under the key of `view`. Whoever has left holds that key
    /// too, so its link must have worked all along, unless we are both still `out_with` such a key.
    pub fn may_get(
        &self,
        now: Time,
        links: &Links,
        peer: &Incarnation,
        view: ViewNumber,
        out_with: Option<ViewNumber>,
    ) -> bool {
        self.with(peer).filter(|parting| parting.shared.contains(&view)).any(|parting| {
            out_with.is_some_and(|key| parting.shared.contains(&key))
                || is_on_our_side(now, parting.at, links, peer)
        })
    }

    /// Every companion, in order.
    pub fn all(&self) -> Vec<Incarnation> {
        let mut all: Vec<_> =
            self.partings.iter().flat_map(|it| it.peers.keys().copied()).collect();
        all.sort_unstable();
        all.dedup();
        all
    }

    fn with(&self, peer: &Incarnation) -> impl Iterator<Item = &Parting> {
        self.partings.iter().filter(move |parting| parting.peers.contains_key(peer))
    }
}

fn is_on_our_side(now: Time, parted_at: Time, links: &Links, peer: &Incarnation) -> bool {
    links.health(peer).is_some_and(|link| {
        link.unbroken_since + SAME_SIDE <= parted_at
            && link.heard_at.is_some_and(|at| now - at < SAME_SIDE)
            && link.in_touch_at.is_some_and(|at| now - at < HEARS_US)
    })
}
