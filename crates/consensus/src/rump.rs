//! Which of a branch's bars were voted by a few.
//!
//! Anybody can regroup alone, and is then a majority. So a branch is a *rump* until most of the list that
//! it regrouped from have come, and its views say how many were asked about each bar of that time.

use muster_base::DeviceId;
use serde::{Deserialize, Serialize};

use crate::{Step, View, ViewNumber};

/// What a view says of the regroups that it comes of. Successors inherit it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rump {
    /// How many more must follow, for a majority of the list that was left.
    pub lacks: u16,
    /// Whom it has barred meanwhile, each with the length of the list that decided so.
    pub bars: Vec<(DeviceId, u16)>,
}

impl Rump {
    /// Notes that one member of `view` goes on alone.
    pub fn part_from(&mut self, view: &View) {
        self.shrink(view, 1);
        self.lacks = self.lacks.max(view.majority() as u16 - 1);
    }

    /// Notes that a successor of `view` starts with so many `seats`. It lists all the rest alike, so those
    /// who had come must follow once more, and count only then.
    pub(crate) fn shrink(&mut self, view: &View, seats: usize) {
        let dropped = view.absent.iter().filter(|it| it.dropped && it.since > ViewNumber(0));
        if self.lacks > 0 {
            let behind = (view.seats.len() + dropped.count()).saturating_sub(seats);
            self.lacks = self.lacks.saturating_add(behind as u16);
        }
    }

    /// Whether a rump has barred `device`.
    pub fn has_barred(&self, device: &DeviceId) -> bool {
        self.is_outweighed(device, usize::MAX)
    }

    /// Whether a rump of no more than so many `people` has barred `device`.
    pub fn is_outweighed(&self, device: &DeviceId, people: usize) -> bool {
        self.bars.iter().any(|(barred, asked)| barred == device && usize::from(*asked) <= people)
    }

    pub(crate) fn follow(&mut self, view: &View, step: &Step) {
        if self.lacks > 0 {
            self.bars.extend(step.expelled().map(|device| (device, view.seats.len() as u16)));
            let returners = step.requests().filter_map(|it| view.absentee(&it.claim.device));
            let followers = returners.filter(|it| it.since == ViewNumber::default());
            self.lacks = self.lacks.saturating_sub(followers.count() as u16);
        }
    }
}
