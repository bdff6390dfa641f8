//! Carries datagrams between two members who can't reach each other, and finds who will do so.
//!
//! A search is just a challenge sent through some member. That member drops it unless it reaches
//! the target, so looking for a dead peer costs one small datagram a try, and no replies.

use super::Links;
use crate::bucket::Bucket;
use crate::datagram::Kind;
use crate::frame::Frame;
use crate::link::{FEW, Link, Path};
use crate::slices::NARROW;
use crate::table::Slot;
use crate::{Time, is_media, ms};

const THIN_OPENING: std::time::Duration = ms(1_000);
const CROWDED: std::time::Duration = ms(60);
const GUESS_EVERY: std::time::Duration = ms(80);
/// Whoever has heard nobody for this long looks for no relay.
const ALONE: std::time::Duration = ms(250);
/// A relay passes on this many datagrams to a member whom it does not hear, and then one this often.
const BLIND: (u8, std::time::Duration) = (6, ms(100));

/// The search for relays, over all links.
#[derive(Default)]
pub(super) struct Search {
    /// The relay that was found last. Whoever bridges one broken link likely bridges the rest.
    favourite: Option<Slot>,
    /// Links that fail together try different members.
    turn: usize,
    guessed_at: Time,
    /// In a large call, where everybody may be searching at once. One that succeeds is free.
    tries: Bucket<48, 4>,
}

impl Links {
    /// Passes on, or unwraps, what the member in `from` sent for that purpose.
    pub(super) fn handle_relayed(&mut self, now: Time, from: Slot, frames: &[u8]) {
        if !self.table[from].is_member() {
            return;
        }
        for frame in Frame::parse(frames) {
            match frame {
                Frame::Forward { to, datagram } => {
                    // Media is for a route in use, which our own doubts must not break.
                    let will_do = |link: &Link| {
                        link.can_relay(now) || (link.is_member() && is_media(datagram))
                    };
                    let target = self.table.with_prefix(&to).find(|&s| will_do(&self.table[s]));
                    if let (Some(target), Some(kind)) = (target, Kind::of(datagram)) {
                        let (link, frame) = (&mut self.table[target], Frame::Forwarded(datagram));
                        let (count, at) = link.passed_blindly;
                        let lately = link.heard_at().is_some_and(|at| now - at < 2 * ALONE);
                        if !lately && kind != Kind::Media && datagram.len() < NARROW / 4 {
                            if count >= BLIND.0 && now - at < BLIND.1 {
                                continue;
                            }
                            link.passed_blindly = (count.saturating_add(1), now);
                        }
                        let passed = link.compose_relayed(now, frame, kind, &mut self.common);
                        // No ack comes to a relay, so it cannot wait to find itself stuck.
                        if let Some(long) = passed.as_ref().filter(|it| it.bytes.len() > NARROW)
                            && !std::mem::replace(&mut link.relayed_long, true)
                        {
                            self.common.suspect(Some(Path::Direct(long.to)));
                        }
                        self.ready.extend(passed);
                    }
                }
                Frame::Forwarded(datagram) => {
                    self.handle_sealed(now, Path::Relay(from), datagram);
                }
                _ => {}
            }
        }
    }

    /// Challenges the peer in `slot` through the favourite, or else whom we heard last, and through
    /// the next `count` members.
    pub(super) fn search(&mut self, now: Time, slot: Slot, count: usize) {
        // On thin uplinks the other end of a new link is often opened much later.
        let health = self.table[slot].health(&self.common);
        let opening = health.heard_at.is_none() && now - health.opened_at < THIN_OPENING;
        // On a full channel a relay is no way round anything.
        let full = self.common.uplink.is_congested(now) || self.crowding(now) > CROWDED;
        if full || (opening && self.common.uplink.is_thin()) {
            return;
        }
        let usable = |&relay: &Slot| {
            relay != slot && self.table.get(relay).is_some_and(|link| link.can_relay(now))
        };
        let relays: Vec<_> = (0..self.table.bound()).filter(usable).collect();
        let latest = relays.iter().copied().max_by_key(|&relay| self.table[relay].heard_at());
        // Of links that fail together, one tries that guess, and the rest spread out.
        let guess = latest.filter(|_| now - self.search.guessed_at >= GUESS_EVERY);
        let favourite = self.search.favourite.filter(usable).or(guess);
        let count = count.max(usize::from(favourite.is_none()));
        // When many links fail at once, each gets a little of what is left.
        let least = usize::from(favourite != self.search.favourite);
        let few = self.table.len() <= FEW;
        // Hearing nobody, we are most likely cut off, and a radio tries each packet four times.
        let heard_at = self.table.peers().filter_map(|it| self.health(&it)?.heard_at).max();
        if !few && heard_at.is_none_or(|at| now - at > ALONE) {
            return self.table[slot].postpone_search(now);
        }
        let most = if few { count } else { self.search.tries.level(now) / 6 };
        let count = count.min(relays.len()).min(most);
        if relays.is_empty() || !(few || self.search.tries.take(now, count.max(least))) {
            return;
        }
        let first = self.search.turn + usize::from(self.incarnation().0[0]);
        let drawn = relays.iter().cycle().skip(first % relays.len()).take(count);
        self.search.turn += count;
        if guess.is_some() {
            self.search.guessed_at = now;
        }
        let link = &mut self.table[slot];
        for &relay in favourite.iter().chain(drawn) {
            link.add_errand(Path::Relay(relay), None);
        }
    }

    /// If the link in `slot` has just found a new relay, every failing link tries it at once.
    pub(super) fn note_relay(&mut self, now: Time, slot: Slot) {
        let Some(relay) = self.table[slot].paths.new_relay.take() else { return };
        self.search.tries.refund(now, 1);
        if self.search.favourite.replace(relay) == Some(relay) {
            return;
        }
        let crowded = self.crowding(now) > CROWDED;
        for other in 0..self.table.bound() {
            if let Some(link) = self.table.get_mut(other)
                && link.is_member()
                && link.present_since.is_some()
                && link.is_failing(now)
                && !link.is_no_worse_than_others(now, &self.common)
                && !crowded
            {
                link.add_errand(Path::Relay(relay), None);
                self.settle(now, other);
            }
        }
    }
}
