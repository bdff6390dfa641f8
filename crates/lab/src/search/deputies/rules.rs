//! The rules of the plan, written again in the plainest way. Of the product's own reading it uses nothing.

use std::collections::BTreeSet;

use muster_node::{Act, Channel, Deed, DeviceId, Peer};

/// The deeds that a device holds, and whom it knows the office to have revoked.
#[derive(Default, PartialEq)]
pub struct Knowledge {
    deeds: Vec<Deed>,
    noticed: BTreeSet<DeviceId>,
}

pub struct Person {
    pub device: DeviceId,
    on_card: Vec<Channel>,
    /// The deputy and the period of a walk-in's card.
    given_by: Option<(DeviceId, u16)>,
}

impl Person {
    pub fn of(peer: &Peer) -> Self {
        let credential = peer.card().map(|card| card.credential());
        let on_card = credential.map(|it| it.channels.clone()).unwrap_or_default();
        Self { device: peer.device(), on_card, given_by: credential.and_then(|it| it.given_by()) }
    }
}

impl Knowledge {
    pub fn of(peer: &Peer) -> Self {
        let noticed = peer.notices().iter().map(|it| it.device).collect();
        Self { deeds: peer.plan().deeds().cloned().collect(), noticed }
    }

    pub fn add(&mut self, other: &Self) {
        let new = Vec::from_iter(other.deeds.iter().filter(|it| !self.deeds.contains(it)).cloned());
        self.deeds.extend(new);
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.deeds.iter().all(|it| self.deeds.contains(it))
    }

    pub fn revokes(&self, device: &DeviceId) -> bool {
        self.deeds
            .iter()
            .any(|it| matches!(&it.act, Act::Revocation(lost) if lost.device == *device))
    }

    /// Whether `person` may be on `channel`, for all that is known here. Their assignment may be any that is `signed`.
    pub fn may_be_on(&self, person: &Person, channel: &Channel, signed: &Self) -> bool {
        let assigns = |deed: &Deed| {
            deed.act.assignment().is_some_and(|(device, on)| {
                (device, &on.channel) == (&person.device, channel)
                    && !self.has_ended((deed.by.deputy, on.period), Some(channel))
            })
        };
        let theirs = || {
            self.valid().filter(|it| it.act.subject().is_some_and(|it| it.device == person.device))
        };
        let lifts = |off: &Deed| {
            let mut assignments = theirs().filter_map(|it| it.act.assignment());
            assignments.any(|(_, on)| on.channel == *channel && on.despite.contains(&off.id()))
        };
        let has_stood =
            self.deeds.iter().any(|it| it.act == Act::Stand && it.by.deputy == person.device);
        !self.noticed.contains(&person.device)
            && (has_stood || !theirs().any(|it| matches!(it.act, Act::Revocation(_))))
            && theirs().filter(|it| it.act.off().contains(channel)).all(lifts)
            && (person.on_card.contains(channel) || signed.deeds.iter().any(assigns))
    }

    pub fn has_lapsed(&self, person: &Person) -> bool {
        person.given_by.is_some_and(|by| self.has_ended(by, None))
    }

    fn has_ended(&self, (deputy, period): (DeviceId, u16), channel: Option<&Channel>) -> bool {
        let is_closed = |n| {
            self.deeds.iter().any(|it| matches!(it.act, Act::Closing { period, .. } if period == n))
        };
        let ends = |deed: &Deed| match &deed.act {
            Act::Closing { period: closed, keeps } => {
                *closed >= period
                    && channel.is_none_or(|it| !keeps.contains(it))
                    && (!self.noticed.contains(&deed.by.deputy) || (0..*closed).all(is_closed))
            }
            _ => false,
        };
        self.noticed.contains(&deputy) || self.deeds.iter().any(ends)
    }

    fn valid(&self) -> impl Iterator<Item = &Deed> {
        self.deeds.iter().filter(|it| !self.noticed.contains(&it.by.deputy))
    }
}
