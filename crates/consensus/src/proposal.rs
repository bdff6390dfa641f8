//! A proposal, and the warrant that gives its proposer the right to make it.
//!
//! Plain Paxos trusts a proposer to have run the first phase. Here the proposer may be a member
//! whose expulsion is chosen but not yet announced, so voters check the first phase themselves.

use std::net::SocketAddr;
use std::sync::Arc;

use muster_keys::Keying;
use muster_link::{DeviceId, Digest, Identity, Incarnation, Signature};
use serde::{Deserialize, Serialize};

use crate::evidence::each_signed;
use crate::step::Step;
use crate::{Ballot, SeatIndex, Standing, View, Voice, is_quorum};

/// Hints of where seats are. Addresses are no part of a view, so a member can move without one.
pub type Addresses = Vec<(SeatIndex, SocketAddr)>;

/// The second phase's request. It proves its own origin, so any member may pass it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub attempt: Attempt,
    pub warrant: Warrant,
    pub step: Arc<Step>,
    /// Missing only if the step was adopted from members who had restarted.
    pub keying: Option<Arc<Keying>>,
    /// Where the new seats are.
    pub addresses: Addresses,
    /// Over the attempt and the proposed view's hash.
    pub signature: Signature,
}

/// A ballot, and who takes part in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub ballot: Ballot,
    /// Where promises and votes go.
    pub proposer: Incarnation,
    /// The restarted incarnations that may answer. A ballot that names one is younger than it, and
    /// so younger than anything that the restart made it forget.
    pub roll: Vec<Incarnation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Warrant {
    /// Round 0, by the leader that the view names.
    Leader,
    /// Round 0, which the leader gave away unused.
    Handover(Signature),
    /// A later round: a quorum's promises in order of seat, and those whom the steps that
    /// they report would expel.
    Promises(Vec<Promise>, Vec<DeviceId>),
}

/// A member will vote in no lower ballot, and reports its last vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub seat: SeatIndex,
    pub standing: Standing,
    /// The ballot, and the hash of the view voted for.
    pub accepted: Option<(Ballot, Digest)>,
    signature: Signature,
}

/// What a first phase lets its proposer do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Licence {
    Anything,
    /// This view may have been chosen, so it must be finished.
    Only(Digest),
}

impl Proposal {
    pub fn sign(attempt: &Attempt, next: &View, identity: &Identity) -> Signature {
        identity.sign("muster proposal", &(attempt, next.hash()))
    }

    /// The proposed view, if the step fits `view` and a member of it signed the proposal.
    pub fn next_view(&self, view: &View) -> Option<View> {
        let proposer = view.seats.get(usize::from(self.attempt.ballot.proposer))?.device;
        let next = self.step.apply(view)?;
        proposer
            .signed("muster proposal", &(&self.attempt, next.hash()), &self.signature)
            .then_some(next)
    }

    /// Whether the warrant covers `next`.
    pub fn is_warranted(&self, view: &View, next: &View) -> bool {
        let ballot = self.attempt.ballot;
        match &self.warrant {
            // Round 0 is safe only while its owner is honest, so it cannot expel its owner.
            Warrant::Leader | Warrant::Handover(_) if next.barred.contains(&view.leader) => false,
            Warrant::Leader => {
                ballot == Ballot::zero(ballot.proposer)
                    && view.index(&view.leader) == Some(ballot.proposer)
            }
            Warrant::Handover(signature) => {
                ballot == Ballot::zero(ballot.proposer)
                    && is_handed_over(view, ballot.proposer, signature)
            }
            Warrant::Promises(promises, doubted) => {
                let each = promises.iter().map(|promise| (promise.seat, promise));
                ballot.round > 0
                    && each_signed(view, each, |device, promise| {
                        promise.is_signed(device, view, ballot)
                    })
                    && licence(view, promises, doubted).is_some_and(|licence| {
                        licence == Licence::Anything || licence == Licence::Only(next.hash())
                    })
            }
        }
    }
}

impl Attempt {
    pub fn zero(seat: SeatIndex, proposer: Incarnation) -> Self {
        Self { ballot: Ballot::zero(seat), proposer, roll: Vec::new() }
    }
}

impl Ballot {
    pub fn zero(proposer: SeatIndex) -> Self {
        Self { round: 0, proposer, nonce: 0 }
    }
}

pub fn hand_over(view: &View, heir: SeatIndex, leader: &Identity) -> Signature {
    leader.sign("muster handover", &(view.hash(), heir))
}

pub fn is_handed_over(view: &View, heir: SeatIndex, signature: &Signature) -> bool {
    view.leader.signed("muster handover", &(view.hash(), heir), signature)
}

impl Promise {
    pub fn new(
        view: &View,
        ballot: Ballot,
        (seat, standing): (SeatIndex, Standing),
        accepted: Option<(Ballot, Digest)>,
        identity: &Identity,
    ) -> Self {
        let signature = identity.sign("muster promise", &(view.hash(), ballot, standing, accepted));
        Self { seat, standing, accepted, signature }
    }

    pub fn device(&self, view: &View) -> DeviceId {
        view.seats[usize::from(self.seat)].device
    }

    /// The ballot of the vote that it reports.
    pub fn rank(&self) -> Option<Ballot> {
        self.accepted.map(|(ballot, _)| ballot)
    }

    pub fn is_signed(&self, device: &DeviceId, view: &View, ballot: Ballot) -> bool {
        device.signed(
            "muster promise",
            &(view.hash(), ballot, self.standing, self.accepted),
            &self.signature,
        )
    }
}

/// What signed promises from distinct seats allow, or `None` if they are no quorum.
///
/// The `doubted` may have been expelled already. Hiding a vote gains them nothing, since no
/// certificate that expels them counts on it. Claiming a higher vote would, so where one of them
/// alone would decide the matter, the others must be a quorum without it.
pub fn licence(view: &View, promises: &[Promise], doubted: &[DeviceId]) -> Option<Licence> {
    let highest = |heeded: &dyn Fn(&Promise) -> bool| {
        promises.iter().filter(|promise| heeded(promise)).max_by_key(|promise| promise.rank())
    };
    let value = |promise: Option<&Promise>| {
        promise.and_then(|promise| promise.accepted).map(|(_, hash)| hash)
    };
    let trusted = highest(&|promise| !doubted.contains(&promise.device(view)));
    let overrules = |promise: &Promise| {
        Some(promise.rank()) > trusted.map(|trusted| trusted.rank())
            && value(Some(promise)) != value(trusted)
    };
    let voice =
        |promise: &Promise| Voice { standing: promise.standing, doubted: overrules(promise) };
    is_quorum(view.seats.len(), promises.iter().map(voice))
        .then(|| value(trusted).map_or(Licence::Anything, Licence::Only))
}
