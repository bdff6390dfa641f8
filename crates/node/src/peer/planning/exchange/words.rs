//! What two devices say of their plans.

use muster_base::{DeviceId, Digest};
use muster_org::{DeedId, Plan, Scope};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The most ids in a list, and in a request for deeds.
pub const LISTED: usize = 64;
pub const FETCHED: usize = 6;
/// A span is cut into so many parts, and that is done so many times at most.
const PARTS: u32 = 16;
const DEEPEST: u8 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct PlanWord {
    /// What the sender holds, and so wants.
    pub keeps: Keeps,
    pub says: PlanSaying,
}

/// How much of the plan a device holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Keeps {
    /// Its own [`Scope::Of`].
    #[default]
    Own,
    /// [`Scope::Live`], for others who have no other way to it.
    Live,
    /// That, and the record of all periods.
    All,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum PlanSaying {
    /// The sender has deeds up to this edition. With those that are new to the receiver, if it can tell.
    Stir {
        edition: u32,
        news: Option<Vec<DeedId>>,
        relies_on_you: bool,
        sources: Sources,
    },
    /// The sender has had all that it wants of that edition.
    Done(u32, Sources),
    Ask(u32, PlanQuestion),
    Answer(u32, PlanAnswer),
    /// Those whom these move have them.
    Delivered(Vec<DeedId>),
}

/// The introducers with whom a device is in session, and itself if it is one. Only a call's members are told.
pub type Sources = Vec<IdStart>;
pub type IdStart = [u8; 8];

#[derive(Clone, Serialize, Deserialize)]
pub enum PlanQuestion {
    /// How the receiver's deeds differ from the sender's, which have this sum.
    Compare(Scope, Span, Sum),
    Fetch(Vec<DeedId>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum PlanAnswer {
    /// All of the span, or none if the sums agree.
    Ids(Vec<DeedId>),
    /// The sum of each part that has any.
    Parts(Vec<Option<Sum>>),
    /// One for each of the first ids, or no bytes. Each is encoded by itself, so that one of an unknown kind can be skipped.
    Deeds(Vec<ByteBuf>),
}

/// The ids whose first `depth` hex digits are those of `start`.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    start: u32,
    depth: u8,
}

pub type Sum = [u8; 12];

impl Span {
    /// Those of the deeds that are in `scope`.
    pub fn ids(self, plan: &Plan, scope: &Scope) -> Vec<DeedId> {
        let end = self.start | u32::MAX.checked_shr(4 * u32::from(self.depth)).unwrap_or(0);
        let bound = |head: u32, rest| {
            DeedId(std::array::from_fn(|at| head.to_be_bytes().get(at).copied().unwrap_or(rest)))
        };
        plan.ids(scope, bound(self.start, 0)..=bound(end, u8::MAX))
    }

    pub fn can_be_cut(self) -> bool {
        self.depth < DEEPEST
    }

    /// Its parts, each with the sum of those of its `ids` that lie there, if any do.
    pub fn parts(self, mut ids: &[DeedId]) -> impl Iterator<Item = (Self, Option<Sum>)> {
        let (depth, shift) = (self.depth + 1, 28 - 4 * self.depth);
        let digit = move |id: &DeedId| {
            (u32::from_be_bytes(*id.0.first_chunk().expect("an id is longer")) >> shift) % PARTS
        };
        (0..PARTS).map(move |n| {
            let here = ids.split_off(..ids.partition_point(|id| digit(id) <= n));
            let part = Self { start: self.start | n << shift, depth };
            (part, here.filter(|it| !it.is_empty()).map(sum))
        })
    }
}

pub fn sum(ids: &[DeedId]) -> Sum {
    *Digest::of("muster deeds", ids).0.first_chunk().expect("a digest is longer")
}

pub fn start_of(device: &DeviceId) -> IdStart {
    *device.0.first_chunk().expect("an id is longer")
}
