//! The votes to expel that this device has seen lost. Those who missed that may bring one to another branch, or
//! to members who have restarted, so they outlast the branch and the run.

use muster_base::Time;
use serde::{Deserialize, Serialize};

use super::Occasion;
use crate::PollId;
use crate::limits::MAX_POLLS;

/// What a record keeps for the sake of later votes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bygones {
    /// So many of the newest view's absentees, from the newest, may have only just dropped out.
    pub absentees: usize,
    pub lost: Vec<(PollId, Occasion)>,
}

/// Oldest first, each with its time unless that was in an earlier run.
#[derive(Default)]
pub(super) struct Losses(Vec<((PollId, Occasion), Option<Time>)>);

impl Losses {
    pub fn note(&mut self, vote: (PollId, Occasion), at: Option<Time>) {
        if self.find(vote).is_none() {
            self.0.push((vote, at));
            self.0.drain(..self.0.len().saturating_sub(MAX_POLLS));
        }
    }

    pub fn inherit(&mut self, earlier: &Self) {
        earlier.0.iter().for_each(|(vote, at)| self.note(*vote, *at));
    }

    /// When `vote` was lost, if it was.
    pub fn find(&self, vote: (PollId, Occasion)) -> Option<Option<Time>> {
        self.0.iter().find(|it| it.0 == vote).map(|it| it.1)
    }

    pub fn all(&self) -> Vec<(PollId, Occasion)> {
        self.0.iter().map(|it| it.0).collect()
    }
}
