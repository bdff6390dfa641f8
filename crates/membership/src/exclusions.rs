//! Whom the deputies' plan keeps out of one call.
//!
//! That is an opinion, as a notice is, but it leaves no bar. The excluded get no sound and no seat, and count as
//! silent, so a majority that knows drops them. See `journal/deputies.md`.

mod tips;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{DeviceId, Digest, Time, ms};
use muster_org::{Channel, Credential, Grounds, Issuer, Notices, OrgId, Out, Pass, Plan, Summary};

use self::tips::{Assignment, Telling, Tips};
pub(crate) use self::tips::{Pair, Tip, TipList};
use crate::View;

/// How long an excluded member has to hang up, or to show a new pass, before a leader asks for its drop.
const GRACE: Duration = ms(2_000);

#[derive(Default)]
pub(crate) struct Exclusions {
    plan: Plan,
    pub telling: Telling,
    pub tips: Tips,
    /// Since when each seat has been known to be excluded.
    since: BTreeMap<DeviceId, Time>,
    /// What [`Self::has`] has found of members, and with which view and notices. Each frame asks about every listener.
    found: RefCell<(Option<Basis>, BTreeMap<DeviceId, bool>)>,
}

/// A view's hash, and the notices.
type Basis = (Digest, Summary);

/// What the plan is read with.
#[derive(Clone, Copy)]
pub(crate) struct Setting<'a> {
    pub notices: &'a Notices,
    /// That of the call, if it is one of our organisation's.
    pub channel: Option<&'a Channel>,
    pub view: Option<&'a View>,
    /// Our own card, and those that members have shown.
    pub cards: (&'a Credential, &'a BTreeMap<DeviceId, Credential>),
}

impl Setting<'_> {
    pub fn issuer(self, device: &DeviceId) -> Issuer {
        let (own, shown) = self.cards;
        let card = if own.device == *device { Some(own) } else { shown.get(device) };
        card.map_or(Issuer::Unknown, Credential::issuer)
    }
}

impl Exclusions {
    pub fn set_plan(&mut self, plan: &Plan) {
        (self.plan, self.found) = (plan.clone(), RefCell::default());
    }

    /// Whether the plan has anything to say.
    pub fn are_possible(&self, notices: &Notices) -> bool {
        !self.plan.is_empty() || notices.summary().count > 0
    }

    /// Whether `device` is excluded. A member is judged by its line too.
    pub fn has(&self, it: Setting, device: &DeviceId) -> bool {
        let Some(view) = it.view.filter(|view| view.seat(device).is_some() || view.dropped(device))
        else {
            return self
                .plan
                .read(it.notices)
                .excludes((device, it.issuer(device)), it.channel, None)
                .is_some();
        };
        let (basis, found) = &mut *self.found.borrow_mut();
        let now = (view.hash(), it.notices.summary());
        if basis.replace(now) != Some(now) {
            found.clear();
        }
        *found.entry(*device).or_insert_with(|| self.of_listed(it, device).is_some())
    }

    /// Why anybody whom the view remembers is excluded, as [`muster_org::Reading::excludes`] gives it.
    pub fn of_listed(&self, it: Setting, device: &DeviceId) -> Option<DeviceId> {
        self.plan.read(it.notices).excludes(
            (device, it.issuer(device)),
            it.channel,
            Self::line(it, device),
        )
    }

    /// Whether `device` is refused a seat. A `pass` would replace its line.
    pub fn refuses(&self, it: Setting, device: &DeviceId, pass: Option<&Pass>) -> bool {
        let Some(pass) = pass.filter(|_| it.channel.is_some()) else {
            return self.has(it, device);
        };
        let reading = self.plan.read(it.notices);
        let grounds = pass.given_by().map(|by| reading.grounds(by));
        // An assignment does not say whose card it goes with.
        let issuer = grounds.map_or(Issuer::Office, |_| it.issuer(device));
        reading.excludes((device, issuer), it.channel, grounds).is_some()
    }

    pub fn out(&self, it: Setting, device: &DeviceId) -> Option<Out> {
        self.plan.read(it.notices).out(device, it.issuer(device))
    }

    /// Whether a device whose id begins so is out.
    pub fn is_out_by_start(&self, it: Setting, start: impl AsRef<[u8]>) -> bool {
        self.plan.read(it.notices).is_out_by_start(start.as_ref())
    }

    /// What a guest is to be told of `view`.
    pub fn tips_for(&self, it: Setting, organisation: OrgId, view: &View) -> Vec<Tip> {
        let seated = view.seats.iter().map(|seat| seat.device);
        let gone = view.absent.iter().map(|gone| gone.device);
        // Guests are warned of a notice with the notice itself.
        let out = |device| self.out(it, &device).filter(|why| *why != Out::Noticed);
        let tip = |device, assignment, alias| Tip {
            device,
            organisation,
            assignment,
            alias,
            out: out(device),
        };
        let by_line = |device| {
            Some(tip(
                device,
                view.lines.assignment_of((&device).into()),
                self.of_listed(it, &device)?,
            ))
        };
        let mut tips = Vec::from_iter(seated.chain(gone).filter_map(by_line));
        let moved = tips.iter().filter(|tip| tip.out.is_none());
        let moved = Vec::from_iter(moved.map(|tip| (tip.device, Some(tip.alias))));
        let asked = self.telling.list.judged.iter();
        let unlisted = asked.filter(|it| view.seat(it).is_none() && view.absentee(it).is_none());
        for (device, known) in unlisted.map(|it| (*it, None)).chain(moved) {
            for (assignment, alias) in self.refused_passes(it, &device) {
                let tip = tip(device, assignment, known.unwrap_or(alias));
                tips.extend((!tips.contains(&tip)).then_some(tip));
            }
        }
        tips
    }

    /// Which of the card and the assignments of `device` we would refuse, and why.
    fn refused_passes(
        &self,
        it: Setting,
        device: &DeviceId,
    ) -> Vec<(Option<Assignment>, DeviceId)> {
        let (reading, who) = (self.plan.read(it.notices), (device, it.issuer(device)));
        let assigners = it.channel.into_iter().flat_map(|it| reading.assigners(device, it));
        let refuse = |by: Option<_>| {
            let alias = reading.excludes(who, it.channel, by.map(|by| reading.grounds(by)))?;
            Some((by.map(|(deputy, period)| ((&deputy).into(), period)), alias))
        };
        assigners.map(Some).chain([None]).filter_map(refuse).collect()
    }

    /// See [`muster_org::Reading::pass_back`].
    pub fn pass_back(&self, it: Setting, device: &DeviceId) -> Option<Pass> {
        self.plan.read(it.notices).pass_back(device, it.channel?)
    }

    /// `device` has shown its card.
    pub fn judge_again(&mut self, device: &DeviceId) {
        self.found.get_mut().1.remove(device);
    }

    /// Notes which seats are excluded `now`.
    pub fn review(&mut self, now: Time, excluded: Vec<DeviceId>) {
        let since = |device| (device, self.since.get(&device).copied().unwrap_or(now));
        self.since = excluded.into_iter().map(since).collect();
    }

    /// Whether `device` has had time to go by itself.
    pub fn is_overdue(&self, now: Time, device: &DeviceId) -> bool {
        self.since.get(device).is_some_and(|since| now - *since >= GRACE)
    }

    fn line(it: Setting, device: &DeviceId) -> Option<Grounds> {
        let (deputy, period) = it.channel.and(it.view)?.lines.assignment_of(device.into())?;
        Some(Grounds { is_void: it.notices.revokes_start(deputy.as_ref()), period })
    }
}
