//! The rules of the plan, written again in the plainest way. Of the product's own reading it uses nothing.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use muster_node::{Act, Channel, Deed, DeviceId, Peer};

/// The deeds that a device holds, and whom it knows the office to have revoked.
#[derive(Default, PartialEq)]
pub struct Knowledge {
    deeds: Vec<Deed>,
    noticed: BTreeSet<DeviceId>,
}

pub struct Person {
    pub device: DeviceId,
    pub on_card: Vec<Channel>,
    /// The deputy and the period of a walk-in's card.
    given_by: Option<(DeviceId, u16)>,
}

impl Person {
    /// As the office's list has them.
    pub fn listed(device: DeviceId, on_card: Vec<Channel>) -> Self {
        Self { device, on_card, given_by: None }
    }

    /// As one who has only deeds knows them.
    pub fn walk_in(&self) -> Self {
        Self { on_card: Vec::new(), ..*self }
    }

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
        let device = &person.device;
        let offs = self.offs(device, channel, u16::MAX);
        let assigns = |deed: &Deed| {
            deed.act.assignment().is_some_and(|(whom, on)| {
                (whom, &on.channel) == (device, channel)
                    && !self.has_ended((deed.by.deputy, on.period), Some(channel))
                    && offs.iter().all(|period| *period < on.period)
            })
        };
        let goes_on = |since: &u16| {
            let closed = self.closings().map(|it| it.0).filter(|it| it >= since);
            closed.into_iter().all(|closed| self.keeps_off(device, channel, closed))
        };
        let has_stood = self.deeds.iter().any(|it| it.act == Act::Stand && it.by.deputy == *device);
        // An assignment does not say that it is a walk-in's.
        let is_enrolled = self.deeds.iter().any(
            |it| matches!(&it.act, Act::Enrolment { subject, .. } if subject.device == *device),
        );
        let is_out = self.noticed.contains(device)
            || !has_stood && self.revokes(device)
            || is_enrolled && self.has_lapsed(person);
        !is_out
            && (person.on_card.contains(channel) && !offs.iter().any(goes_on)
                || signed.deeds.iter().any(assigns))
    }

    /// The periods, up to `last`, of the moves off `channel` that no assignment up to then names or comes after.
    fn offs(&self, device: &DeviceId, channel: &Channel, last: u16) -> Vec<u16> {
        let ons = || self.about(device).filter_map(|it| Some(it.act.assignment()?.1));
        let ons = || ons().filter(|on| on.channel == *channel && on.period <= last);
        let binds = |deed: &Deed| match &deed.act {
            Act::Move { off, during, .. } if off.contains(channel) && *during <= last => {
                let is_lifted =
                    ons().any(|on| on.period > *during || on.despite.contains(&deed.id()));
                (!is_lifted).then_some(*during)
            }
            _ => None,
        };
        self.about(device).filter_map(binds).collect()
    }

    /// Whether the end of period `closed` leaves `device` off `channel`.
    fn keeps_off(&self, device: &DeviceId, channel: &Channel, closed: u16) -> bool {
        let keeps = |channel, periods: RangeInclusive<u16>| {
            self.closings()
                .all(|(period, keeps)| !periods.contains(&period) || keeps.contains(channel))
        };
        let ons = self.about(device).filter_map(|it| Some(it.act.assignment()?.1));
        let standing = Vec::from_iter(ons.filter(|on| {
            on.period <= closed
                && (on.period == closed || keeps(&on.channel, on.period..=closed - 1))
                && self.offs(device, &on.channel, closed).iter().all(|it| *it < on.period)
        }));
        standing.iter().any(|on| keeps(&on.channel, closed..=closed))
            || standing.is_empty() && keeps(channel, closed..=closed)
    }

    pub fn has_lapsed(&self, person: &Person) -> bool {
        person.given_by.is_some_and(|by| self.has_ended(by, None))
    }

    fn has_ended(&self, (deputy, period): (DeviceId, u16), channel: Option<&Channel>) -> bool {
        let ends = |(closed, keeps): (u16, &Vec<Channel>)| {
            closed >= period && channel.is_none_or(|it| !keeps.contains(it))
        };
        self.noticed.contains(&deputy) || self.closings().any(ends)
    }

    /// Those that count, each with what it keeps.
    fn closings(&self) -> impl Iterator<Item = (u16, &Vec<Channel>)> {
        let is_closed = |n| {
            self.deeds.iter().any(|it| matches!(it.act, Act::Closing { period, .. } if period == n))
        };
        self.deeds.iter().filter_map(move |deed| match &deed.act {
            Act::Closing { period, keeps }
                if !self.noticed.contains(&deed.by.deputy) || (0..*period).all(is_closed) =>
            {
                Some((*period, keeps))
            }
            _ => None,
        })
    }

    /// The valid deeds about `device`.
    fn about(&self, device: &DeviceId) -> impl Iterator<Item = &Deed> {
        self.valid().filter(move |it| it.act.subject().is_some_and(|it| it.device == *device))
    }

    fn valid(&self) -> impl Iterator<Item = &Deed> {
        self.deeds.iter().filter(|it| !self.noticed.contains(&it.by.deputy))
    }
}
