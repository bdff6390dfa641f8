//! A proposal, and the warrant that gives its proposer the right to make it.
//!
//! Plain Paxos trusts a proposer to have run the first phase. Here the proposer may be a member
//! whose expulsion is chosen but not yet announced, so voters check the first phase themselves.

use std::sync::Arc;

use muster_base::{DeviceId, Digest, Signature};
use serde::{Deserialize, Serialize};

use crate::seat_key::{Form, SeatSecret};
use crate::{Ballot, Promises, SeatIndex, Step, View};

/// The second phase's request. It proves its own origin, so any member may pass it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    ballot: Ballot,
    warrant: Warrant,
    step: Arc<Step>,
    signature: Signature,
}

/// Why a proposer may propose.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Warrant {
    /// Round 0, by the leader that the view names.
    Leader,
    /// Round 0, which the leader gave away unused.
    Handover(Handover),
    /// A later round.
    Promises(Promises),
    /// As [`Self::Leader`], asking for votes that are quick to make and check, though their certificate is long.
    HurriedLeader,
}

/// The leader's word that one seat may use round 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Handover(Signature);

/// A proposal that has passed every check, and so can be voted for.
#[derive(Clone, Debug)]
pub struct Warranted {
    pub(crate) ballot: Ballot,
    pub(crate) step: Arc<Step>,
    pub(crate) next: Arc<View>,
    /// Of the votes that it asks for.
    pub(crate) form: Form,
}

impl Proposal {
    pub(crate) fn new(
        secret: &SeatSecret,
        (ballot, warrant): (Ballot, Warrant),
        step: Arc<Step>,
        next: &View,
    ) -> Self {
        let signature = secret.sign((warrant.topic(next), &ballot));
        Self { ballot, warrant, step, signature }
    }

    /// Its ballot.
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// What it proposes.
    pub fn step(&self) -> &Arc<Step> {
        &self.step
    }

    /// Checks that the step fits `view`, that a seat's key signed it, that the warrant covers it,
    /// and that its changes have their evidence.
    pub fn check(&self, view: &View) -> Option<Warranted> {
        let (ballot, proposer) = (self.ballot, view.at(self.ballot.proposer)?);
        let next = self.step.apply_once(view).filter(|next| {
            proposer.key.single.signed((self.warrant.topic(next), &ballot), &self.signature)
                && self.is_warranted(view, next)
                && self.step.is_signed(view)
        })?;
        Some(Warranted { ballot, step: self.step.clone(), next, form: self.warrant.form(view) })
    }

    fn is_warranted(&self, view: &View, next: &View) -> bool {
        let Ballot { round, proposer, .. } = self.ballot;
        // Round 0 is safe only while its owner is honest, so it cannot expel its owner.
        let zero = self.ballot == Ballot::zero(proposer) && !next.barred.contains(&view.leader);
        match &self.warrant {
            Warrant::Leader | Warrant::HurriedLeader => {
                zero && view.index(&view.leader) == Some(proposer)
            }
            Warrant::Handover(handover) => zero && handover.names(view, proposer),
            Warrant::Promises(promises) => round > 0 && promises.allow(view, self.ballot, next),
        }
    }
}

impl Warrant {
    /// Covers the form, or whoever passes a proposal on could split its votes between the two.
    fn topic(&self, next: &View) -> Digest {
        match self {
            Warrant::HurriedLeader => Digest::of("muster hurried proposal", &next.hash()),
            _ => Digest::of("muster proposal", &next.hash()),
        }
    }

    pub(crate) fn form(&self, view: &View) -> Form {
        match self {
            Warrant::HurriedLeader if Form::Listed.suits(view) => Form::Listed,
            _ => Form::usual(view),
        }
    }

    /// Whether it can cover a view that expels `device`.
    pub fn may_expel(&self, view: &View, device: &DeviceId) -> bool {
        match self {
            Warrant::Leader | Warrant::HurriedLeader | Warrant::Handover(_) => {
                *device != view.leader
            }
            Warrant::Promises(promises) => promises.suffice_without(view, device),
        }
    }
}

impl Handover {
    pub(crate) fn new(secret: &SeatSecret, view: &View, nominee: SeatIndex) -> Self {
        Self(secret.sign((Self::topic(view), &nominee)))
    }

    fn topic(view: &View) -> Digest {
        Digest::of("muster handover", &view.hash())
    }

    /// Whether the leader of `view` gave round 0 to `nominee`.
    pub fn names(&self, view: &View, nominee: SeatIndex) -> bool {
        let leader = view.seat(&view.leader);
        leader.is_some_and(|it| it.key.single.signed((Self::topic(view), &nominee), &self.0))
    }
}

impl Warranted {
    /// The proposed view.
    pub fn next(&self) -> &Arc<View> {
        &self.next
    }
}
