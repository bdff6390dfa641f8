//! What lasts of a vote when its signed answers do not.

use muster_base::{BranchId, DeviceId};
use muster_book::Electorate;
use muster_consensus::Question;
use serde::{Deserialize, Serialize};

use crate::{View, ViewNumber};

/// The view in which a question was put. Members who have restarted give a new question the id of a lost
/// one, but never its occasion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Occasion(ViewNumber, [u8; 4]);

impl Occasion {
    pub fn of(view: &View) -> Self {
        Self(view.number, *view.branch_id().0.first_chunk().expect("an id is longer"))
    }

    pub fn is_in(self, branch_id: BranchId) -> bool {
        branch_id.0.starts_with(&self.1)
    }
}

/// One putting of a question. It is saved, and travels with each answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Asking {
    /// The earliest, if several have asked at once.
    pub occasion: Option<Occasion>,
    pub electorate: Electorate<DeviceId>,
}

impl Asking {
    pub fn merge(&mut self, other: Self) {
        self.occasion = self.occasion.into_iter().chain(other.occasion).min();
        self.electorate.merge(other.electorate);
    }
}

/// A person's question about an expulsion, and our answer to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Asked {
    pub question: Question,
    pub asking: Asking,
    pub ours: Option<bool>,
    /// The length of the last list in which that counted.
    pub among: usize,
}

impl Asked {
    /// As it leaves `view`, by a restart or a move. Those who were asked there may not all come along.
    pub fn leaving(mut self, view: &View) -> Self {
        self.asking.electorate.asked.extend(view.seats.iter().map(|it| it.device));
        self.asking.electorate.await_the_untimed();
        self
    }
}
