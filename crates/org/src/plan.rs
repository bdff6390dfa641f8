//! All the deeds that a device holds. `journal/deputies.md` has the rules, and why.
//!
//! Any two plans merge into one, and only [`Reading`] says what follows from it. So the order of news cannot matter.

mod desk;
mod out;
mod reading;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;

use muster_base::{DeviceId, Digest};
use serde::{Deserialize, Serialize};

pub use self::desk::{Desk, DeskError, Newcomer, Placing, PlanEdit};
pub use self::out::{Issuer, Out};
pub use self::reading::{Grounds, Reading};
use crate::{Act, Channel, Deed, DeedId, Notices, OrgId, PaperError, Period, armour};

const KIND: &str = "plan";

/// Deeds of one organisation, whose signatures have been checked. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan(Arc<Deeds>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Deeds {
    all: BTreeMap<DeedId, Arc<Deed>>,
    /// The rest follow from that.
    by_topic: BTreeSet<(Topic, DeedId)>,
    signed: BTreeMap<(DeviceId, Allowance), usize>,
    /// The first that no closing names.
    period: Period,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Device(DeviceId),
    /// Its revocations, which are asked for far more often.
    Lost(DeviceId),
    Period(Period),
}

/// What a deputy can sign only so many of, for as long as it has its card.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Allowance {
    /// Moves, and enrolments.
    Moves,
    /// Revocations.
    Revocations,
    /// Closings.
    Closings,
    /// One will do.
    Stands,
}

/// Which deeds a device is to hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// As a deputy does.
    All,
    /// Those about this device or about everybody, and those that say who is off these channels.
    Of(DeviceId, Vec<Channel>),
}

impl Plan {
    /// Whether it has no deed.
    pub fn is_empty(&self) -> bool {
        self.0.all.is_empty()
    }

    /// One deed.
    pub fn get(&self, id: &DeedId) -> Option<&Deed> {
        self.0.all.get(id).map(|deed| &**deed)
    }

    /// The deeds whose ids are in `range`, in that order.
    pub fn range(&self, range: impl RangeBounds<DeedId>) -> impl Iterator<Item = (DeedId, &Deed)> {
        self.0.all.range(range).map(|(id, deed)| (*id, &**deed))
    }

    /// What follows from it, for a device that holds the office's `notices`.
    pub fn read<'a>(&'a self, notices: &'a Notices) -> Reading<'a> {
        Reading::new(self, notices)
    }

    /// Adds a deed that the caller has checked. False if it is held, or is past its deputy's allowance.
    /// None makes room for another, or a thief could push out what the deputy has signed.
    pub fn insert(&mut self, deed: Deed) -> bool {
        let (id, allowance) = (deed.id(), Allowance::of(&deed.act));
        if self.0.all.contains_key(&id)
            || self.count(deed.by.deputy, allowance) >= allowance.limit()
        {
            return false;
        }
        let Deeds { all, by_topic, signed, period } = Arc::make_mut(&mut self.0);
        *signed.entry((deed.by.deputy, allowance)).or_default() += 1;
        by_topic.insert((Topic::of(&deed), id));
        all.insert(id, Arc::new(deed));
        let is_open = |it: &Period| by_topic.range(Topic::Period(*it).span()).next().is_none();
        *period = (*period..Period::MAX).find(is_open).unwrap_or(Period::MAX);
        true
    }

    /// What it was just before `period` was closed.
    pub fn during(&self, period: Period) -> Self {
        let deeds = self.range(..).map(|(_, deed)| deed).filter(|deed| match deed.act {
            Act::Move { during, .. } | Act::Enrolment { period: during, .. } => during <= period,
            Act::Closing { period: closed, .. } => closed < period,
            Act::Revocation(_) | Act::Stand => true,
        });
        deeds.cloned().collect()
    }

    /// All its deeds as one word of text.
    pub fn text(&self) -> String {
        armour::write(KIND, &Vec::from_iter(self.range(..).map(|(_, deed)| deed))).to_string()
    }

    /// All the plans in `text` as one, if deputies of `organisation` have signed every deed.
    pub fn find_in(text: &str, organisation: OrgId) -> Result<Self, PaperError> {
        let plans = armour::Letters::of(text).read_all::<Vec<Deed>>(KIND);
        let plans = Some(plans).filter(|it| !it.is_empty()).ok_or(PaperError::Missing(KIND))?;
        let deeds = plans.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        let is_signed = deeds.iter().all(|deed| deed.is_from(organisation));
        is_signed.then(|| deeds.into_iter().collect()).ok_or(PaperError::Forged(KIND))
    }

    fn about(&self, topic: Topic) -> impl Iterator<Item = (DeedId, &Deed)> {
        self.0.by_topic.range(topic.span()).map(|(_, id)| (*id, &*self.0.all[id]))
    }

    /// Those of `period` and of all later ones, in order.
    fn closings_from(&self, period: Period) -> impl Iterator<Item = (DeedId, &Deed)> {
        let from = (Topic::Period(period), DeedId::default());
        self.0.by_topic.range(from..).map(|(_, id)| (*id, &*self.0.all[id]))
    }

    fn count(&self, deputy: DeviceId, allowance: Allowance) -> usize {
        self.0.signed.get(&(deputy, allowance)).copied().unwrap_or_default()
    }
}

impl FromIterator<Deed> for Plan {
    fn from_iter<I: IntoIterator<Item = Deed>>(checked: I) -> Self {
        let mut plan = Self::default();
        checked.into_iter().for_each(|deed| _ = plan.insert(deed));
        plan
    }
}

impl Topic {
    fn of(deed: &Deed) -> Self {
        match &deed.act {
            Act::Closing { period, .. } => Self::Period(*period),
            Act::Revocation(lost) => Self::Lost(lost.device),
            act => Self::Device(act.subject().map_or(deed.by.deputy, |it| it.device)),
        }
    }

    fn span(self) -> impl RangeBounds<(Self, DeedId)> {
        (self, DeedId::default())..=(self, DeedId([u8::MAX; 12]))
    }
}

impl Allowance {
    /// How many.
    pub fn limit(self) -> usize {
        match self {
            Self::Moves => 32_768,
            Self::Revocations => 1_024,
            Self::Closings => 512,
            Self::Stands => 1,
        }
    }

    fn of(act: &Act) -> Self {
        match act {
            Act::Move { .. } | Act::Enrolment { .. } => Self::Moves,
            Act::Revocation(_) => Self::Revocations,
            Act::Closing { .. } => Self::Closings,
            Act::Stand => Self::Stands,
        }
    }
}

impl Scope {
    /// Whether `deed` is among them.
    pub fn has(&self, deed: &Deed) -> bool {
        let Self::Of(device, channels) = self else { return true };
        match &deed.act {
            Act::Move { subject, off, on, .. } => {
                let lifted = on.iter().filter(|it| !it.despite.is_empty()).map(|it| &it.channel);
                subject.device == *device
                    || off.iter().chain(lifted).any(|it| channels.contains(it))
            }
            // Any channel's door may have to tell a walk-in, whose moves end with its card.
            Act::Enrolment { subject, .. } => subject.device == *device || !channels.is_empty(),
            Act::Revocation(_) | Act::Closing { .. } | Act::Stand => true,
        }
    }
}

/// Stands in for `device`, as long as one cause shuts it out. Whatever is noted of that does not outlast the cause.
fn alias(device: &DeviceId, cause: impl Serialize) -> DeviceId {
    DeviceId(Digest::of("muster excluded", &(device, cause)).0)
}
