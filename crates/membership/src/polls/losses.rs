//! The votes to expel that this device has seen lost. Those who missed that may bring one to another branch, or
//! to members who have restarted, so they outlast the branch and the run.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Time};
use serde::{Deserialize, Serialize};

use super::Occasion;
use crate::PollId;
use crate::limits::MAX_POLLS;
use crate::tuning::POLL_LIFE;

/// What a record keeps for the sake of later votes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bygones {
    /// Who has lately dropped out, here or in a branch that we come from.
    pub dropped: Vec<DeviceId>,
    /// Whether others whom the newest view misses may have done so too.
    pub has_untimed: bool,
    pub lost: Vec<(PollId, Occasion)>,
    /// Each subject of a vote that has lately failed, with one who said no.
    pub noes: Vec<(DeviceId, DeviceId)>,
}

#[derive(Default)]
pub(super) struct Losses {
    /// Oldest first, each with its time unless that was in an earlier run.
    votes: Vec<((PollId, Occasion), Option<Time>)>,
    /// See [`Bygones::noes`]. Each has the time of that failure, or of a restart since.
    noes: BTreeMap<(DeviceId, DeviceId), Time>,
}

impl Losses {
    pub fn note(&mut self, vote: (PollId, Occasion), at: Option<Time>) {
        if self.find(vote).is_none() {
            self.votes.push((vote, at));
            self.votes.drain(..self.votes.len().saturating_sub(MAX_POLLS));
        }
    }

    pub fn inherit(&mut self, earlier: &Self) {
        earlier.votes.iter().for_each(|(vote, at)| self.note(*vote, *at));
        earlier.noes.iter().for_each(|(no, at)| self.note_no(*no, *at));
    }

    pub fn note_no(&mut self, no: (DeviceId, DeviceId), at: Time) {
        self.noes.entry(no).and_modify(|it| *it = at.max(*it)).or_insert(at);
    }

    pub fn expire(&mut self, now: Time) {
        self.noes.retain(|_, at| now - *at < POLL_LIFE);
    }

    pub fn noes(&self) -> impl Iterator<Item = &(DeviceId, DeviceId)> {
        self.noes.keys()
    }

    pub fn timed_noes(&self) -> impl Iterator<Item = ((DeviceId, DeviceId), Time)> {
        self.noes.iter().map(|(no, at)| (*no, *at))
    }

    /// When `vote` was lost, if it was.
    pub fn find(&self, vote: (PollId, Occasion)) -> Option<Option<Time>> {
        self.votes.iter().find(|it| it.0 == vote).map(|it| it.1)
    }

    pub fn all(&self) -> Vec<(PollId, Occasion)> {
        self.votes.iter().map(|it| it.0).collect()
    }
}
