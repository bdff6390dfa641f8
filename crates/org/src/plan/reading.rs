//! What follows from a plan. It remembers nothing.

use std::collections::BTreeSet;

use muster_base::DeviceId;

use super::{Allowance, Issuer, Plan, Topic, alias};
use crate::{Act, Channel, Deed, DeedId, MAX_CHANNELS, Notices, Period};

/// A plan, and the office's notices.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub(super) plan: &'a Plan,
    pub(crate) notices: &'a Notices,
}

/// A deputy's word on which a pass, a card or a seat rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grounds {
    /// Whether the office has revoked that deputy.
    pub is_void: bool,
    /// For which it was given.
    pub period: Period,
}

impl<'a> Reading<'a> {
    pub(super) fn new(plan: &'a Plan, notices: &'a Notices) -> Self {
        Self { plan, notices }
    }

    /// The current period.
    pub fn period(self) -> Period {
        self.plan.0.period
    }

    /// The plan as it is now.
    pub fn to_plan(self) -> Plan {
        self.plan.clone()
    }

    /// Every deed, void or not.
    pub fn deeds(self) -> impl Iterator<Item = &'a Deed> {
        self.plan.range(..).map(|(_, deed)| deed)
    }

    /// Whether the office has revoked whoever signed `deed`.
    pub fn is_void(self, deed: &Deed) -> bool {
        self.notices.revokes(&deed.by.deputy)
    }

    /// Whether `device` has shown everybody that it is a deputy.
    pub fn has_stood(self, device: &DeviceId) -> bool {
        self.plan.count(*device, Allowance::Stands) > 0
    }

    /// The [`Grounds`] of what `deputy` has signed for `period`.
    pub fn grounds(self, (deputy, period): (DeviceId, Period)) -> Grounds {
        Grounds { is_void: self.notices.revokes(&deputy), period }
    }

    /// Whether `device` is to be kept out of a call, which may be of a `channel`. If it has come on a deputy's word,
    /// that is its `grounds`. Gives an id that stands for the device while the cause is the same.
    pub fn excludes(
        self,
        (device, issuer): (&DeviceId, Issuer),
        channel: Option<&Channel>,
        grounds: Option<Grounds>,
    ) -> Option<DeviceId> {
        let out = self.out_in_the_field(device, issuer).map(|it| alias(device, it));
        let withdrawal = || Some(alias(device, self.withdrawals(device, channel?).next()?));
        let ended = || grounds.filter(|it| self.has_ended(*it, channel)).map(|it| it.period);
        out.or_else(withdrawal).or_else(|| Some(alias(device, ended()?)))
    }

    /// The channels that `device` is on, if its card has `own`, each with the deed that assigns it unless the card does.
    pub fn channels_of(
        self,
        device: &DeviceId,
        own: &'a [Channel],
    ) -> Vec<(&'a Channel, Option<&'a Deed>)> {
        let mut assigned = Vec::from_iter(self.valid(device).filter_map(|(_, deed)| {
            let (_, on) = deed.act.assignment()?;
            let grounds = Grounds { is_void: false, period: on.period };
            let counts = !(own.contains(&on.channel) || self.has_ended(grounds, Some(&on.channel)));
            counts.then_some((on, deed))
        }));
        // Of several for one channel, that which lasts longest.
        assigned.sort_by_key(|(on, _)| (&on.channel, std::cmp::Reverse(on.period)));
        assigned.dedup_by_key(|(on, _)| &on.channel);
        let assigned = assigned.into_iter().map(|(on, deed)| (&on.channel, Some(deed)));
        let all = own.iter().map(|channel| (channel, None)).chain(assigned);
        // Only the office writes channels on a card.
        let issuer = if own.is_empty() { Issuer::Unknown } else { Issuer::Office };
        let mut all = Vec::from_iter(
            all.filter(|(it, _)| self.excludes((device, issuer), Some(it), None).is_none())
                .take(MAX_CHANNELS),
        );
        all.sort_by_key(|(channel, _)| *channel);
        all
    }

    /// Whether `act`, which is yet to be signed, takes its subject off `channel` though they are not on it.
    pub fn is_idle(self, act: &Act, channel: &Channel) -> bool {
        act.carded().all(|it| it != channel)
            && act.subject().is_some_and(|it| !self.assigns(&it.device, channel))
    }

    /// Whether a deed that counts puts `device` on `channel`, whatever its card says.
    pub(super) fn assigns(self, device: &DeviceId, channel: &Channel) -> bool {
        self.channels_of(device, &[]).iter().any(|(it, _)| *it == channel)
    }

    /// Whether a move keeps `device` off `channel`.
    pub fn is_off(self, device: &DeviceId, channel: &Channel) -> bool {
        self.withdrawals(device, channel).next().is_some()
    }

    /// Those moves.
    pub(super) fn withdrawals(
        self,
        device: &DeviceId,
        channel: &Channel,
    ) -> impl Iterator<Item = DeedId> {
        let assignments = self.valid(device).filter_map(|(_, deed)| deed.act.assignment());
        let lifts = assignments.filter(|(_, on)| on.channel == *channel);
        let lifted = BTreeSet::from_iter(lifts.flat_map(|(_, on)| &on.despite));
        let off = self.valid(device).filter(move |(_, deed)| deed.act.off().contains(channel));
        off.map(|(id, _)| id).filter(move |id| !lifted.contains(id))
    }

    /// A void closing ends grants too, or yesterday's people would be back. But only as the end of a period that
    /// has begun, so that its signer has not ended all that are to come.
    pub(super) fn has_ended(self, grounds: Grounds, channel: Option<&Channel>) -> bool {
        let ends = |(_, deed): (_, &Deed)| match &deed.act {
            Act::Closing { period, keeps } => {
                (*period < self.period() || !self.is_void(deed))
                    && channel.is_none_or(|it| !keeps.contains(it))
            }
            _ => false,
        };
        grounds.is_void || self.plan.closings_from(grounds.period).any(ends)
    }

    fn valid(self, device: &DeviceId) -> impl Iterator<Item = (DeedId, &'a Deed)> + use<'a> {
        self.plan.about(Topic::Device(*device)).filter(move |(_, deed)| !self.is_void(deed))
    }
}
