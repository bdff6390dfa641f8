//! Ballots, votes, and the certificate that a quorum of votes makes.

use muster_link::Signature;
use serde::{Deserialize, Serialize};

use crate::{SeatIndex, Standing};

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
