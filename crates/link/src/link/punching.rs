//! Getting two members behind NATs off their relay or carrier.
//!
//! Everybody asks the others where they reach it, and again after each challenge. While a link is
//! relayed, each end names its addresses through the relay, in turn, and challenges those that the
//! other names. The first challenge opens the sender's NAT, and the second gets in.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Time, ms};

use super::{Common, Link, Path};
use crate::frame::{LinkFrame, Pulse};

/// How many addresses of each sort are named.
const MAX_MAPPED: usize = 2;
const MAX_OWN: usize = 3;
/// While audio takes the link, a whole turn takes less than the 30 s for which a NAT commonly keeps a hole open.
pub(super) const MAX_GAP: Duration = ms(4_000);
/// The second is for where many pairs share a wireless network.
const MIN_GAP: [Duration; 2] = [ms(100), ms(400)];

/// Where this peer is.
#[derive(Default)]
pub(crate) struct Whereabouts {
    own: Vec<SocketAddr>,
    /// Where members reach us, that is no address of our own: the outside of a NAT.
    mapped: Vec<SocketAddr>,
    /// Where a carrier sees us. Members who are carried cannot tell us.
    pub outside: Option<SocketAddr>,
    changed_at: Time,
}

impl Whereabouts {
    pub fn mapped(&self) -> &[SocketAddr] {
        &self.mapped
    }

    /// With no addresses of our own to compare it with, any passes.
    pub fn is_own(&self, address: SocketAddr) -> bool {
        self.own.is_empty() || self.own.contains(&address)
    }

    /// Returns whether the peer has moved.
    pub fn set_own(&mut self, now: Time, own: &[SocketAddr]) -> bool {
        let moved = !self.own.is_empty() && self.own != own;
        if moved {
            self.changed_at = now;
        }
        own.clone_into(&mut self.own);
        moved
    }

    /// Takes the addresses at which members now reach us.
    pub fn survey(&mut self, now: Time, reached_at: impl Iterator<Item = SocketAddr>) {
        let mut mapped = Vec::new();
        for address in reached_at.chain(self.outside).filter(|it| !self.own.contains(it)) {
            if mapped.len() < MAX_MAPPED && !mapped.contains(&address) {
                mapped.push(address);
            }
        }
        if mapped != self.mapped {
            (self.mapped, self.changed_at) = (mapped, now);
        }
    }

    fn name(&self, turn: usize) -> Option<SocketAddr> {
        let all = self.mapped.iter().chain(self.own.iter().take(MAX_OWN));
        all.clone().nth(turn.checked_rem(all.count())?).copied()
    }
}

/// One stretch of being relayed.
pub(super) struct Punching {
    since: Time,
    named_at: Time,
    turn: usize,
}

impl Link {
    /// Where the peer reaches us directly, if it does.
    pub fn reaches_us_at(&self, now: Time) -> Option<SocketAddr> {
        self.known_at.filter(|_| self.can_relay(now) && !self.paths.is_carried())
    }

    /// Without our own addresses to compare it with, the answer would tell us nothing.
    pub(super) fn is_curious(&self, common: &Common) -> bool {
        self.known_at.is_none() && !common.whereabouts.own.is_empty()
    }

    pub(super) fn punching_flags(&self, common: &Common) -> u8 {
        (u8::from(!common.whereabouts.mapped.is_empty()) * Pulse::HIDDEN)
            | (u8::from(self.is_curious(common)) * Pulse::CURIOUS)
    }

    /// The time between the pulses of a relayed link. Most holes open at once or never, so it grows.
    pub(super) fn punching_gap(&self, common: &Common) -> Duration {
        let since = self.punching.as_ref().map_or(self.pulsed_at, |punching| punching.since);
        let least = MIN_GAP[usize::from(common.has_many_pairs())];
        ((self.pulsed_at - since.max(common.whereabouts.changed_at)) / 2).max(least)
    }

    /// Adds to a pulse along the route: the peer's address if it has asked, or one of ours if the
    /// route is roundabout.
    pub(super) fn append_address(&mut self, now: Time, limit: usize, common: &mut Common) {
        if !self.paths.is_roundabout() {
            self.punching = None;
            if let Some(to) =
                self.paths.direct().filter(|_| self.vitals.flags & Pulse::CURIOUS != 0)
            {
                LinkFrame::SentTo(to).append(&mut common.frames, limit);
            }
            return;
        }
        let punching = self.punching.get_or_insert(Punching { since: now, named_at: now, turn: 0 });
        let tried_for = now - punching.since.max(common.whereabouts.changed_at);
        if now - punching.named_at >= (tried_for / 8).min(MAX_GAP)
            && let Some(address) = common.whereabouts.name(punching.turn)
            && LinkFrame::TryAt(address).append(&mut common.frames, limit)
        {
            (punching.named_at, punching.turn) = (now, punching.turn + 1);
        }
    }

    /// The peer says that it may be at `address`.
    pub(super) fn handle_address(&mut self, address: SocketAddr, common: &mut Common) {
        let ip = address.ip().to_canonical();
        let elsewhere = !(ip.is_loopback() || ip.is_unspecified() || ip.is_multicast());
        if elsewhere && self.paths.claim(address, &mut common.random) {
            self.add_errand(Path::Direct(address), None);
        }
    }
}
