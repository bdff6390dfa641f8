//! Ballots, votes, and the certificate that a quorum of votes makes.

use muster_link::{DeviceId, Identity, Signature};
use serde::{Deserialize, Serialize};

use crate::evidence::each_signed;
use crate::{SeatIndex, Standing, View, Voice, is_quorum};

/// One attempt to decide the next view. Ballots are ordered by their fields, in this order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Round 0 has no first phase.
    pub round: u32,
    /// The proposer's seat in the deciding view.
    pub proposer: SeatIndex,
    /// Random, so that a proposer who lost its disk never uses one ballot twice.
    pub nonce: u64,
}

/// A member's vote for a view.
///
/// The signature is for the purpose `muster vote`, over the tuple of the deciding view's hash, the
/// new view's hash, the ballot and the standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// The voter's seat in the deciding view.
    pub seat: SeatIndex,
    /// How far the voter's memory can be trusted.
    pub standing: Standing,
    /// By the seat's device.
    pub signature: Signature,
}

/// A quorum's votes in one ballot, in order of seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The ballot.
    pub ballot: Ballot,
    /// The votes.
    pub votes: Vec<Vote>,
}

impl Vote {
    pub fn new(
        next: &View,
        ballot: Ballot,
        seat: SeatIndex,
        standing: Standing,
        identity: &Identity,
    ) -> Self {
        let signature =
            identity.sign("muster vote", &(next.previous, next.hash(), ballot, standing));
        Self { seat, standing, signature }
    }

    pub fn is_signed(&self, voter: &DeviceId, next: &View, ballot: Ballot) -> bool {
        voter.signed(
            "muster vote",
            &(next.previous, next.hash(), ballot, self.standing),
            &self.signature,
        )
    }
}

impl Certificate {
    /// Whether this shows that the members of `view` chose `next`.
    pub fn certifies(&self, view: &View, next: &View) -> bool {
        let votes = self.votes.iter().map(|vote| (vote.seat, vote));
        next.previous == view.hash()
            && each_signed(view, votes, |voter, vote| vote.is_signed(voter, next, self.ballot))
            && self.is_quorum(view, next)
    }

    /// Counts votes that are known to be signed, each by a different seat.
    pub fn is_quorum(&self, view: &View, next: &View) -> bool {
        let voices = self.votes.iter().zip(self.voters(view));
        let voice = |(vote, voter): (&Vote, DeviceId)| Voice {
            standing: vote.standing,
            doubted: next.barred.contains(&voter),
        };
        is_quorum(view.seats.len(), voices.map(voice))
    }

    pub fn voters(&self, view: &View) -> impl Iterator<Item = DeviceId> {
        self.votes.iter().filter_map(|vote| Some(view.seats.get(usize::from(vote.seat))?.device))
    }
}
