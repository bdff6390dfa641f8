//! The chain across branches: the ends of those that have led to this one.
//!
//! Whoever still knocks at one of them checks its end from their own view on, a message at a time, and
//! then follows unasked, as they would have returned.

mod stretch;
mod tracker;

use std::borrow::Cow;
use std::cmp::Reverse;

use muster_base::{BranchId, DeviceId, wire};
use muster_consensus::{Legacy, MAX_ANCESTORS};
use serde::{Deserialize, Serialize};

pub(crate) use self::stretch::{Stage, Stretch};
pub(crate) use self::tracker::{Progress, Tracker};
use crate::archive::Archive;
use crate::limits::BATCH_BYTES;
use crate::{View, ViewNumber};

/// A trail keeps more stretches than a view has ancestors, up to so many and so many bytes in all.
/// In a call of two each restart is a recovery.
const MAX_STRETCHES: usize = 32;
const TRAIL_BYTES: usize = 56 * 1024;

/// Recoveries, oldest first, and one merge at most.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    stretches: Vec<Stretch>,
    /// Whom the merged branch listed at its end. Calls that were opened apart do not list each other's people.
    #[serde(skip)]
    merged: Vec<DeviceId>,
}

impl Trail {
    pub fn recoveries(&self) -> impl Iterator<Item = &Stretch> {
        self.stretches.iter().filter(|it| it.deed().is_some())
    }

    /// Whether one of those is of `branch`.
    pub fn closes(&self, branch: BranchId) -> bool {
        self.recoveries().any(|it| it.charter().branch_id == branch)
    }

    /// The branches for which knocks are answered, newest first.
    pub fn gates(&self) -> impl Iterator<Item = BranchId> {
        self.stretches.iter().rev().map(|it| it.charter().branch_id)
    }

    /// The trail of the successor that one more `recovery` makes. No vote to merge has named that.
    pub fn followed_by(&self, recovery: Stretch) -> Self {
        let stretches = self.recoveries().cloned().chain([recovery]).collect();
        let mut trail = Self { stretches, merged: Vec::new() };
        trail.trim();
        trail
    }

    pub fn set_merge(&mut self, merged: Stretch, last: &View) {
        self.merged = Legacy::of(last).members.into_iter().map(|it| it.stay.device).collect();
        self.stretches.retain(|it| it.deed().is_some());
        self.stretches.push(merged);
    }

    /// Takes a `recovery` from before `view` that another member hands on. False if it is no news.
    pub fn keep(&mut self, view: &View, recovery: Stretch) -> bool {
        if recovery.deed().is_none()
            || self.stretches.iter().any(|it| it.charter() == recovery.charter())
        {
            return false;
        }
        self.stretches.push(recovery);
        self.stretches.sort_by_key(|it| {
            let mut ancestors = view.charter.ancestors.iter();
            let age = ancestors.position(|(branch_id, _)| *branch_id == it.charter().branch_id);
            Reverse(age.unwrap_or(MAX_ANCESTORS))
        });
        self.trim();
        true
    }

    /// The end of `branch`, if `asker` may see it. One who has no place in our `view` sees only a
    /// recovery that it signed, the merge of a branch that listed it, or the way to its own expulsion.
    pub fn end_of(
        &self,
        archive: &Archive,
        branch: BranchId,
        asker: &DeviceId,
        view: &View,
    ) -> Option<Cow<'_, Stretch>> {
        let stretch = self.stretches.iter().find(|it| it.charter().branch_id == branch)?;
        let mut roll = stretch.deed().into_iter().flat_map(|deed| &deed.recovery.roll);
        let belongs = view.seat(asker).is_some() || view.dropped(asker);
        let is_unknown = view.absentee(asker).is_none() && !view.barred.contains(asker);
        let is_behind = stretch.deed().is_none() && is_unknown && self.merged.contains(asker);
        if belongs || is_behind || roll.any(|entry| entry.seat.device == *asker) {
            return Some(Cow::Borrowed(stretch));
        }
        let mut onward = self.recoveries().skip_while(|it| it.charter().branch_id != branch);
        let end = onward.find(|it| it.removes(asker))?.until_bar_of(archive, asker)?;
        Some(if end.charter().branch_id == branch {
            Cow::Owned(end)
        } else {
            Cow::Borrowed(stretch)
        })
    }

    /// The way on from view `have` of `branch`, through as many recoveries as `asker` may see and one
    /// message holds.
    pub fn way_from(
        &self,
        archive: &Archive,
        (branch, have): (BranchId, ViewNumber),
        asker: &DeviceId,
        view: &View,
    ) -> Option<Vec<Stage>> {
        let stretch = self.end_of(archive, branch, asker, view)?;
        let first = stretch.from(have).or_else(|| stretch.approach(archive, have))?;
        let mut bytes = wire::encode(&first).len();
        let later = self.recoveries().skip_while(|it| it.charter().branch_id != branch).skip(1);
        let later = later.filter(|_| first.deed.is_some()).map_while(|it| {
            let stage =
                self.end_of(archive, it.charter().branch_id, asker, view)?.from(ViewNumber(1))?;
            bytes += wire::encode(&stage).len();
            (bytes < 2 * BATCH_BYTES).then_some(stage)
        });
        let later = Vec::from_iter(later);
        Some([vec![first], later].concat())
    }

    fn trim(&mut self) {
        while self.stretches.len() > MAX_STRETCHES
            || self.stretches.len() > MAX_ANCESTORS && wire::encode(self).len() > TRAIL_BYTES
        {
            self.stretches.remove(0);
        }
    }
}
