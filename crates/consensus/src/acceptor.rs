//! What one member has promised and voted for, while the next view is undecided.

use std::sync::Arc;

use muster_base::{DeviceId, Digest};
use serde::{Deserialize, Serialize};

use crate::step::Step;
use crate::{Ballot, Vote};

/// The acceptor of single-decree Paxos. It must be on disk before its answer is sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Acceptor {
    promised: Option<Ballot>,
    /// Its ballot is never above `promised`.
    accepted: Option<Accepted>,
}

/// A vote that was cast.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accepted {
    /// Its ballot.
    pub ballot: Ballot,
    /// The hash of the view voted for.
    pub view: Digest,
    /// What makes that view.
    pub step: Arc<Step>,
    /// The vote itself, to be shown again.
    pub vote: Vote,
}

impl Acceptor {
    /// The highest ballot that it has answered.
    pub fn promised(&self) -> Option<Ballot> {
        self.promised
    }

    /// Its last vote.
    pub fn accepted(&self) -> Option<&Accepted> {
        self.accepted.as_ref()
    }

    /// Those whom our last vote would expel. That vote may have won, so their word is not taken.
    pub fn doubted(&self) -> Vec<DeviceId> {
        self.accepted.iter().flat_map(|accepted| accepted.step.expelled()).collect()
    }

    /// The higher ballot that rules this one out, if any.
    pub fn outbids(&self, ballot: Ballot) -> Option<Ballot> {
        self.promised.filter(|promised| *promised > ballot)
    }

    /// Promises `ballot`, unless it is outbid.
    pub(crate) fn promise(&mut self, ballot: Ballot) -> bool {
        self.promised = self.promised.max(Some(ballot));
        self.promised == Some(ballot)
    }

    /// Votes, unless the ballot is outbid or we have voted for another view in its round 0 or in it.
    pub(crate) fn accept(&mut self, vote: Accepted) -> bool {
        let same_ballot = |old: &Accepted| {
            old.ballot == vote.ballot || (old.ballot.round, vote.ballot.round) == (0, 0)
        };
        let conflicts =
            self.accepted.as_ref().is_some_and(|old| same_ballot(old) && old.view != vote.view);
        let accepts = !conflicts && self.promise(vote.ballot);
        if accepts {
            self.accepted = Some(vote);
        }
        accepts
    }
}
