//! A bridge between two parts of a camp repeats all multicast, on a lease.
//!
//! A repeat is the sender's own datagram under another first byte, so it proves its sender, opens to
//! nobody new, and needs no view of the bridge's. Each bridge repeats each datagram once at most,
//! whoever brought it, and a few bridges at most are in earshot of each other.
//!
//! A repeat does not prove who made it. So a bridge also says, signed, that it repeats. Whoever hears
//! a member only second hand takes such a bridge as its relay there, with no search.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Bucket, Time, ms, wire};

use super::Links;
use super::transmit::Item;
use crate::Transmit;
use crate::datagram::DatagramKind;
use crate::frame::LinkFrame;
use crate::link::{Path, STALL};
use crate::table::Slot;
use crate::timers::STANDING_QUEUE;

/// How long a first lease lasts, which may be a mistake, and one that is renewed.
const LEASE: [Duration; 2] = [ms(1_200), ms(4_500)];
/// A bridge asks for that when less than this is left.
const NOTICE: Duration = ms(1_800);
/// How often it says that it repeats.
const ANNOUNCE: Duration = ms(500);
/// A new lease also brings what has been missed of this long.
const CATCH_UP: Duration = ms(200);
/// So many multicasts in a row that come only second hand are no chance.
const STREAK: u8 = 3;
/// Nobody begins to repeat beside so many others. One in the middle of a chain hears two.
const RIVALS: usize = 2;

#[derive(Default)]
pub(super) struct Repeating {
    /// Since when and until when we repeat, and when we last said so.
    since: Time,
    until: Time,
    announced_at: Time,
    /// The latest multicasts, and whose they are.
    recent: VecDeque<(Time, Slot, Vec<u8>)>,
    /// For those that we have no key for yet.
    unopened: Bucket<32, 16>,
    /// When we last took or renewed a lease.
    leased_at: Option<Time>,
    /// The bridges that have since asked for that.
    expiring: Vec<Slot>,
}

impl Links {
    /// Has the member in `bridge` repeat, since we miss the multicast of the one in `sender`.
    pub(super) fn lease(&mut self, now: Time, bridge: Slot, sender: Slot) {
        // The first offer is taken, and given time to show.
        let trip = self.common.round_trip().timeout();
        if self.repeating.leased_at.is_none_or(|at| now - at > trip) {
            self.repeating.leased_at = Some(now);
            self.send_frame(now, bridge, LinkFrame::Lease(self.table[sender].prefix()));
            let link = &mut self.table[sender];
            if link.paths.relay() != Some(bridge) {
                link.take_relay(now, bridge, &self.common);
                link.add_errand(Path::Relay(bridge), None);
            }
        }
    }

    /// Repeats for a while, beginning with the latest of the member in `sender`.
    pub(super) fn handle_lease(&mut self, now: Time, sender: Option<Slot>) {
        if !self.may_repeat(now) {
            return;
        }
        let begins = now >= self.repeating.until;
        // Several may take the first at once.
        self.repeating.since = if begins { now } else { self.repeating.since };
        let is_renewed = now - self.repeating.since > self.common.round_trip().mean;
        self.repeating.until = now + LEASE[usize::from(is_renewed)];
        let recent = std::mem::take(&mut self.repeating.recent);
        for (at, slot, datagram) in recent {
            if begins && Some(slot) == sender && now - at < CATCH_UP {
                self.repeat(now, datagram);
            }
        }
        self.announce_repeating(now, begins);
    }

    /// Whether we repeat, or would if asked.
    pub(super) fn may_repeat(&self, now: Time) -> bool {
        now < self.repeating.until || self.repeaters(now).count() <= RIVALS
    }

    /// Says that we repeat, if we do, and if it is time or there is `news`.
    pub(super) fn announce_repeating(&mut self, now: Time, news: bool) {
        let Repeating { until, announced_at, .. } = self.repeating;
        if now < until && (news || now - announced_at > ANNOUNCE) {
            self.repeating.announced_at = now;
            self.say_aloud(now, &wire::encode(&LinkFrame::Repeats(until - now < NOTICE)));
        }
    }

    /// The member in `slot` says at first hand that it repeats, and whether that soon `ends`.
    pub(super) fn handle_repeats(&mut self, now: Time, slot: Slot, ends: bool) {
        self.repeating.expiring.retain(|it| *it != slot);
        self.repeating.expiring.extend(ends.then_some(slot));
        self.table[slot].reception.repeats_until = now + 3 * ANNOUNCE;
        let best =
            self.repeaters(now).reduce(|best, it| self.better_bridge(best, it)).unwrap_or(slot);
        self.common.repeater = Some((best, now + 3 * ANNOUNCE));
        self.common.bridge = Some((best, now + crate::link::BRIDGE_LIFETIME));
        let through = self.table.links_mut().filter(|link| link.paths.relay() == Some(slot));
        through.for_each(|link| link.paths.repeated_until = now + 3 * ANNOUNCE);
        let me = self.incarnation();
        if self.repeaters(now).filter(|&it| self.table[it].peer < me).count() > RIVALS {
            self.repeating.until = now;
        }
    }

    fn repeaters(&self, now: Time) -> impl Iterator<Item = Slot> {
        self.links().filter(move |(_, link)| now < link.reception.repeats_until).map(|it| it.0)
    }

    /// Of two who both serve, all choose the same, so that the other's lease runs out.
    fn better_bridge(&self, one: Slot, other: Slot) -> Slot {
        let latest = |slot: Slot| self.table[slot].reception.repeated_at;
        let rank = |&it: &Slot| {
            (latest(it) + CATCH_UP < latest(one).max(latest(other)), self.table[it].peer)
        };
        std::cmp::min_by_key(one, other, rank)
    }

    /// Whose repeat has just come `from` this address, as far as that shows.
    pub(super) fn note_repeat(&mut self, now: Time, from: SocketAddr) -> Option<Slot> {
        let slot = self.repeaters(now).find(|&it| self.table[it].paths.address() == Some(from))?;
        self.table[slot].reception.repeated_at = now;
        Some(slot)
    }

    /// Whether we or a neighbour repeat, so that multicast reaches those whom we reach by a relay.
    pub(super) fn is_bridged(&self, now: Time) -> bool {
        now < self.repeating.until || self.common.repeater(now).is_some()
    }

    /// Repeats a fresh multicast of the member in `sender`, or keeps it in case we are asked to.
    pub(super) fn pass_on(&mut self, now: Time, sender: Slot, datagram: &[u8]) {
        if self.reads_backlog {
            return;
        }
        if now < self.repeating.until {
            self.repeat(now, datagram.to_vec());
            return self.announce_repeating(now, false);
        }
        let recent = &mut self.repeating.recent;
        while recent.pop_front_if(|(at, ..)| now - *at > CATCH_UP).is_some() {}
        recent.push_back((now, sender, datagram.to_vec()));
    }

    /// Repeats a little of what we have no view's key for, if it comes `from` a member's address.
    pub(super) fn pass_on_unopened(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        let repeats = now < self.repeating.until && !self.reads_backlog && self.is_in_camp(from);
        if repeats && self.repeating.unopened.take(now, 1) {
            self.repeat(now, datagram.to_vec());
        }
    }

    fn repeat(&mut self, now: Time, mut bytes: Vec<u8>) {
        bytes[0] = DatagramKind::Repeat as u8;
        // Repeats double the air, and one that has passed a wireless network's queue twice comes too late.
        let is_full = self.common.uplink.device().shared_queue(now) >= STANDING_QUEUE;
        if let Some(to) = self.group_address().filter(|_| !self.is_behind(now) && !is_full) {
            self.enqueue(now, Item::Sealed(Transmit { to, bytes }));
        }
    }

    /// A multicast of the member in `sender` has come only as a repeat, `from` this address.
    pub(super) fn note_second_hand(&mut self, now: Time, sender: Slot, from: SocketAddr) {
        let ours = self.table[sender]
            .paths
            .relay()
            .filter(|&it| self.repeaters(now).any(|slot| slot == it));
        let bridge =
            self.note_repeat(now, from).map(|it| self.better_bridge(it, ours.unwrap_or(it)));
        let (leased_at, link) = (self.repeating.leased_at, &mut self.table[sender]);
        link.reception.second_hand = link.reception.second_hand.saturating_add(1);
        // Where a cut is known, one who has not been heard lately is likely beyond it.
        let is_cut = link.reception.second_hand >= STREAK || link.paths.relay().is_some();
        let is_beyond = leased_at.is_some_and(|at| now - at < LEASE[1])
            && now - link.reception.first_hand_at.max(link.seen_directly_at) > 4 * STALL;
        let Some(bridge) = bridge.filter(|it| *it != sender && (is_cut || is_beyond)) else {
            return;
        };
        if link.paths.relay() != Some(bridge) {
            link.take_relay(now, bridge, &self.common);
            self.settle(now, sender);
        }
        // A relay is no proof, since a lease that was a mistake leads to some.
        let reception = &self.table[sender].reception;
        let is_needed =
            reception.second_hand >= STREAK && now - reception.first_hand_at > LEASE[0] / 2;
        let is_settled = now - self.table[sender].paths.relayed_since > ANNOUNCE;
        if is_needed
            && is_settled
            && self.repeating.expiring.extract_if(.., |it| *it == bridge).count() > 0
        {
            self.repeating.leased_at = None;
            self.lease(now, bridge, sender);
        }
    }
}
