//! The link between two camps, which all their members share.
//!
//! It is often a twentieth as wide as their radios, and one download fills its queue for longer than
//! voice can wait. Nobody sends over it often enough to measure it. So downloads cross at a pace
//! that a thin one bears, which costs a wide one little: most are served within the camp.

use std::time::Duration;

use muster_base::{Incarnation, Time, ms};
use muster_net::Camp;

use super::Links;
use crate::table::Slot;

/// In bits a second.
const PACE: u64 = 600_000;
/// So much of that leaves at once.
const BURST: Duration = ms(70);

#[derive(Default)]
pub(super) struct Backhaul {
    /// When all that we have sent would have crossed at that pace.
    idle_at: Time,
}

impl Backhaul {
    pub fn sent(&mut self, now: Time, bytes: usize) {
        let takes = Duration::from_micros(bytes as u64 * 8_000_000 / PACE);
        self.idle_at = (self.idle_at.max(now) + takes).min(now + 3 * BURST);
    }

    /// When bulk may next cross, if not now.
    pub fn blocked_until(&self, now: Time) -> Option<Time> {
        Some((self.idle_at - now).saturating_sub(BURST))
            .filter(|it| !it.is_zero())
            .map(|it| now + it)
    }
}

impl Links {
    /// Whether `peer` shares our camp, so that what passes between us crosses no backhaul.
    pub fn is_near(&self, peer: &Incarnation) -> bool {
        self.camp_of(peer).is_some_and(|camp| Some(camp) == self.camp())
    }

    /// Whether `peer` shares a camp with other members, and not with us.
    pub fn is_abroad(&self, peer: &Incarnation) -> bool {
        self.table.find(peer).is_some_and(|slot| self.crosses(slot))
    }

    /// Our camp, if there is another. Only its members then tell of our uplink: a backhaul's queue
    /// must not pass for a cap, which would slow all that we say within the camp.
    pub(super) fn uplink_camp(&self) -> Option<Camp> {
        let links = (0..self.table.bound()).filter_map(|slot| self.table.get(slot));
        let camps = links.filter(|link| link.is_member()).filter_map(|link| link.reception.camp);
        let own = self.camp().filter(|own| camps.clone().any(|camp| camp == *own))?;
        let mut others: Vec<_> = camps.filter(|camp| *camp != own).collect();
        others.sort_unstable();
        others.windows(2).any(|two| two[0] == two[1]).then_some(own)
    }

    pub(super) fn crosses(&self, slot: Slot) -> bool {
        self.camp_abroad(slot).next().is_some()
    }

    /// The other members in the camp of `slot`, unless that is ours.
    pub(super) fn camp_abroad(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        let camp = self.table.get(slot).and_then(|link| link.reception.camp);
        let slots = if camp.is_some() && camp != self.camp() { self.table.bound() } else { 0 };
        let shares = move |other: &Slot| {
            self.table.get(*other).is_some_and(|it| it.is_member() && it.reception.camp == camp)
        };
        (0..slots).filter(move |other| *other != slot).filter(shares)
    }
}
