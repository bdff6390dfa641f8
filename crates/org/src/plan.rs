//! All the deeds that a device holds. `journal/deputies.md` and `journal/what-a-period-did.md` have the rules, and why.
//!
//! Any two plans merge into one, and only [`Reading`] says what follows from it. So the order of news cannot matter.

mod desk;
mod moves;
mod out;
mod place;
mod reading;
mod scope;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;

use muster_base::{DeviceId, Digest};
use serde::Serialize;

pub use self::desk::{Desk, DeskError, Newcomer, Placing, PlanEdit};
use self::moves::{ById, Filed, Moves};
pub use self::out::{Issuer, Out};
pub use self::reading::{Grounds, Reading};
pub use self::scope::Scope;
use crate::{Act, Channel, Deed, DeedId, Notices, OrgId, PaperError, Period, armour};

const KIND: &str = "plan";

/// Deeds of one organisation, whose signatures have been checked. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan(Arc<Deeds>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Deeds {
    lasting: Arc<Lasting>,
    moves: Moves,
    signed: BTreeMap<(DeviceId, Allowance), usize>,
}

/// All that is no move. Everybody holds these, for good.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Lasting {
    all: ById,
    /// The rest follow from that.
    by_topic: BTreeSet<(Topic, DeedId)>,
    /// See [`moves::KeptByPeriod`]. The current period is the first that no closing names.
    kept: Vec<BTreeSet<Channel>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Device(DeviceId),
    /// Its revocations, which are asked for far more often.
    Lost(DeviceId),
    Period(Period),
}

/// What a deputy can sign only so many of. Nothing that is over takes the room of what is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Allowance {
    /// The moves and enrolments of one period.
    Moves(Period),
    /// Revocations. There is one for each row of the largest roster.
    Revocations,
    /// The closings of one period. Only a deputy that has lost its disk signs a second.
    Closings(Period),
    /// One will do.
    Stands,
    /// Reinstatements.
    Reinstatements,
}

impl Plan {
    /// Whether it has no deed.
    pub fn is_empty(&self) -> bool {
        self.0.signed.is_empty()
    }

    /// The current period.
    pub fn period(&self) -> Period {
        self.0.lasting.kept.len() as Period
    }

    /// One deed.
    pub fn get(&self, id: &DeedId) -> Option<&Deed> {
        self.0.lasting.all.get(id).or_else(|| self.0.moves.get(id)).map(|deed| &**deed)
    }

    /// Every deed of every period. [`Self::live`] is far shorter.
    pub fn deeds(&self) -> impl Iterator<Item = &Deed> {
        let moves = self.0.moves.periods.values().flat_map(|it| it.deeds.values());
        self.0.lasting.all.values().chain(moves).map(|deed| &**deed)
    }

    /// All but the moves that are over.
    pub fn live(&self) -> impl Iterator<Item = &Deed> {
        self.0.lasting.all.values().chain(self.0.moves.live.values()).map(|deed| &**deed)
    }

    /// The moves of `device` that may still count.
    pub fn live_moves(&self, device: &DeviceId) -> impl Iterator<Item = (DeedId, &Deed)> + use<'_> {
        self.0.moves.of(device).iter().map(|it| (it.id, &*it.deed))
    }

    /// Whether a deed that it holds is a move which no longer can.
    pub fn is_over(&self, id: &DeedId) -> bool {
        !(self.0.moves.live.contains_key(id) || self.0.lasting.all.contains_key(id))
    }

    /// What follows from it, for a device that holds the office's `notices`.
    pub fn read<'a>(&'a self, notices: &'a Notices) -> Reading<'a> {
        Reading::new(self, notices)
    }

    /// Adds a deed that the caller has checked. False if it is held, or is past its deputy's allowance.
    /// None makes room for another, or a thief could push out what the deputy has signed.
    pub fn insert(&mut self, deed: Deed) -> bool {
        let (id, allowance) = (deed.id(), Allowance::of(&deed.act));
        if self.get(&id).is_some() || self.count(deed.by.deputy, allowance) >= allowance.limit() {
            return false;
        }
        let Deeds { lasting, moves, signed } = Arc::make_mut(&mut self.0);
        *signed.entry((deed.by.deputy, allowance)).or_default() += 1;
        let deed = Arc::new(deed);
        if let Act::Move { subject, during, .. } = &deed.act {
            let filed = Filed { period: *during, id, deed: deed.clone() };
            moves.insert(subject.device, filed, &lasting.kept);
            return true;
        }
        let lasting = Arc::make_mut(lasting);
        lasting.by_topic.insert((Topic::of(&deed), id));
        lasting.all.insert(id, deed.clone());
        if let Act::Closing { period, .. } = deed.act {
            lasting.count_closings(period);
            moves.settle_all(&lasting.kept);
        }
        true
    }

    /// What it was just before `period` was closed.
    pub fn during(&self, period: Period) -> Self {
        let deeds = self.deeds().filter(|deed| match deed.act {
            Act::Move { during, .. } | Act::Enrolment { period: during, .. } => during <= period,
            Act::Closing { period: closed, .. } => closed < period,
            Act::Revocation(_) | Act::Reinstatement { .. } | Act::Stand => true,
        });
        deeds.cloned().collect()
    }

    /// All its deeds as one word of text.
    pub fn text(&self) -> String {
        armour::write(KIND, &Vec::from_iter(self.deeds())).to_string()
    }

    /// All the plans in `text` as one, if deputies of `organisation` have signed every deed.
    pub fn find_in(text: &str, organisation: OrgId) -> Result<Self, PaperError> {
        let plans = armour::Letters::of(text).read_all::<Vec<Deed>>(KIND);
        let plans = Some(plans).filter(|it| !it.is_empty()).ok_or(PaperError::Missing(KIND))?;
        let plans = plans.into_iter().collect::<Result<Vec<_>, _>>()?;
        // Several deputies' plans are mostly alike, and a signature is checked only once.
        let plan = Self::from_iter(plans.into_iter().flatten());
        let is_signed = plan.deeds().all(|deed| deed.is_from(organisation));
        is_signed.then_some(plan).ok_or(PaperError::Forged(KIND))
    }

    /// Those that are no moves.
    fn about(&self, topic: Topic) -> impl Iterator<Item = (DeedId, &Deed)> {
        self.0.lasting.among(topic.span())
    }

    /// Those of `period` and of all later ones, in order.
    fn closings_from(&self, period: Period) -> impl Iterator<Item = (DeedId, &Deed)> {
        self.0.lasting.among((Topic::Period(period), DeedId::default())..)
    }

    fn count(&self, deputy: DeviceId, allowance: Allowance) -> usize {
        self.0.signed.get(&(deputy, allowance)).copied().unwrap_or_default()
    }
}

impl Lasting {
    fn among(
        &self,
        range: impl RangeBounds<(Topic, DeedId)>,
    ) -> impl Iterator<Item = (DeedId, &Deed)> {
        self.by_topic.range(range).map(|(_, id)| (*id, &*self.all[id]))
    }

    /// Brings [`Self::kept`] up to a new closing of `period`.
    fn count_closings(&mut self, period: Period) {
        let keeps = |it: &Self, period| {
            let all = it.among(Topic::Period(period).span());
            let all = all.map(|(_, deed)| BTreeSet::from_iter(deed.act.channels().cloned()));
            all.reduce(|one, other| &one & &other)
        };
        if usize::from(period) < self.kept.len() {
            self.kept[usize::from(period)] = keeps(self, period).expect("it has a closing");
        }
        while self.kept.len() < usize::from(Period::MAX)
            && let Some(next) = keeps(self, self.kept.len() as Period)
        {
            self.kept.push(next);
        }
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
            Act::Revocation(lost) | Act::Reinstatement { subject: lost, .. } => {
                Self::Lost(lost.device)
            }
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
            Self::Moves(_) => 32_768,
            Self::Revocations | Self::Reinstatements => 131_072,
            Self::Closings(_) => 16,
            Self::Stands => 1,
        }
    }

    fn of(act: &Act) -> Self {
        match act {
            Act::Move { during: period, .. } | Act::Enrolment { period, .. } => {
                Self::Moves(*period)
            }
            Act::Revocation(_) => Self::Revocations,
            Act::Closing { period, .. } => Self::Closings(*period),
            Act::Stand => Self::Stands,
            Act::Reinstatement { .. } => Self::Reinstatements,
        }
    }
}

/// Stands in for `device`, as long as one cause shuts it out. Whatever is noted of that does not outlast the cause.
fn alias(device: &DeviceId, cause: impl Serialize) -> DeviceId {
    DeviceId(Digest::of("muster excluded", &(device, cause)).0)
}
