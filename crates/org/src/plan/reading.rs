//! What follows from a plan. It remembers nothing.

use muster_base::DeviceId;

use super::place::Place;
use super::{Allowance, Issuer, Plan, alias};
use crate::{Act, Channel, Deed, MAX_CHANNELS, Notices, Pass, Period, Subject};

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
        self.plan.period()
    }

    /// The plan as it is now.
    pub fn to_plan(self) -> Plan {
        self.plan.clone()
    }

    /// Every deed of every period, void or not. [`Self::live`] is far shorter.
    pub fn deeds(self) -> impl Iterator<Item = &'a Deed> {
        self.plan.deeds()
    }

    /// All but the moves that are over.
    pub fn live(self) -> impl Iterator<Item = &'a Deed> {
        self.plan.live()
    }

    /// Those that are no moves.
    pub fn lasting(self) -> impl Iterator<Item = &'a Deed> {
        self.plan.0.lasting.all.values().map(|deed| &**deed)
    }

    /// Those whose moves may still count. Everybody else is where their card says, unless they are out.
    pub fn moved(self) -> impl Iterator<Item = &'a Subject> {
        self.plan.0.moves.people.values().filter_map(|it| it.live().last()?.deed.act.subject())
    }

    /// Whether any move of `device`, in whatever period, is such.
    pub fn has_moved(self, device: &DeviceId, is_such: impl Fn(&Act) -> bool) -> bool {
        self.plan
            .0
            .moves
            .people
            .get(device)
            .is_some_and(|it| it.all.iter().any(|it| is_such(&it.deed.act)))
    }

    /// Whether `deputy` has signed any move or enrolment in `period`.
    pub fn has_moved_anybody(self, deputy: &DeviceId, period: Period) -> bool {
        self.plan.count(*deputy, Allowance::Moves(period)) > 0
    }

    /// Whether any move has ever put somebody on `channel`.
    pub fn has_assigned_to(self, channel: &Channel) -> bool {
        self.plan.0.moves.periods.values().any(|it| it.channels.contains(channel))
    }

    /// Whether the office has revoked any deputy that has signed something.
    pub fn has_void_deeds(self) -> bool {
        self.plan.0.signed.keys().any(|(deputy, _)| self.notices.revokes(deputy))
    }

    /// Whether the office has revoked whoever signed `deed`. That undoes no revocation.
    pub fn is_void(self, deed: &Deed) -> bool {
        self.notices.revokes(&deed.by.deputy) && !matches!(deed.act, Act::Revocation(_))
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
        let withdrawal = || {
            let off = self.place(device).off.remove(channel?)?;
            let binds = grounds.map_or(!off.has_ended, |it| it.period <= off.period);
            binds.then(|| alias(device, off.deeds[0]))
        };
        let ended = || grounds.filter(|it| self.has_ended(*it, channel)).map(|it| it.period);
        out.or_else(withdrawal).or_else(|| Some(alias(device, ended()?)))
    }

    /// The channels that `device` is on, if its card has `own`, each with the deed that assigns it unless the card does.
    pub fn channels_of(
        self,
        device: &DeviceId,
        own: &'a [Channel],
    ) -> Vec<(&'a Channel, Option<&'a Deed>)> {
        // Only the office writes channels on a card.
        let issuer = if own.is_empty() { Issuer::Unknown } else { Issuer::Office };
        if self.out_in_the_field(device, issuer).is_some() {
            return Vec::new();
        }
        let place = self.place(device);
        let carded = own.iter().filter(|it| place.leaves_it_on(it)).map(|it| (it, None));
        let assigned = place.on.iter().filter(|(it, _)| !own.contains(it));
        let assigned = assigned.map(|(channel, deed)| (*channel, Some(*deed)));
        let mut all = Vec::from_iter(carded.chain(assigned).take(MAX_CHANNELS));
        all.sort_by_key(|(channel, _)| *channel);
        all
    }

    /// The pass of the assignment that has put `device` back on `channel`, after a move took it off.
    pub fn pass_back(self, device: &DeviceId, channel: &Channel) -> Option<Pass> {
        let (_, deed) = self.channels_of(device, &[]).into_iter().find(|it| it.0 == channel)?;
        deed?.pass().filter(|_| self.has_moved(device, |it| it.off().contains(channel)))
    }

    /// The deputy and the period of each assignment of `device` to `channel`, whether it counts or not.
    pub fn assigners(self, device: &DeviceId, channel: &Channel) -> Vec<(DeviceId, Period)> {
        let moves = self.plan.0.moves.people.get(device).into_iter().flat_map(|it| &it.all);
        let given_by = |deed: &Deed| {
            let (_, on) = deed.act.assignment().filter(|(_, on)| on.channel == *channel)?;
            Some((deed.by.deputy, on.period))
        };
        moves.filter_map(|it| given_by(&it.deed)).collect()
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

    /// Whether a move that [`Act::is_only`] holds for `device`.
    pub fn is_confined(self, device: &DeviceId) -> bool {
        self.place(device).only.is_some()
    }

    /// Whether a move keeps `device` off `channel`.
    pub fn is_off(self, device: &DeviceId, channel: &Channel) -> bool {
        !self.place(device).withdrawals(channel).is_empty()
    }

    pub(super) fn place(self, device: &DeviceId) -> Place<'a> {
        let moves = self.plan.0.moves.of(device).iter().filter(|it| !self.is_void(&it.deed));
        let moves = Vec::from_iter(moves);
        let closings = moves.first().into_iter().flat_map(|it| self.closings_from(it.period));
        Place::after(&moves, closings)
    }

    /// Whether what was given on these `grounds` has ended. With no `channel`, nothing is kept.
    pub(super) fn has_ended(self, grounds: Grounds, channel: Option<&Channel>) -> bool {
        let ends = |(_, keeps): (_, &[Channel])| channel.is_none_or(|it| !keeps.contains(it));
        grounds.is_void || self.closings_from(grounds.period).any(ends)
    }

    /// Those that count, each with what it keeps. A void one does, or yesterday's people would be back. But only as
    /// the end of a period that has begun, so that its signer has not ended all that are to come.
    fn closings_from(self, first: Period) -> impl Iterator<Item = (Period, &'a [Channel])> {
        self.plan.closings_from(first).filter_map(move |(_, deed)| match &deed.act {
            Act::Closing { period, keeps } if *period < self.period() || !self.is_void(deed) => {
                Some((*period, &keeps[..]))
            }
            _ => None,
        })
    }
}
