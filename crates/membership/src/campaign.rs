//! A proposer's state: how far its ballot has come, and what it has collected.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_consensus::{Attempt, Promise, Proposal, Step, Warrant};
use muster_link::{DeviceId, Digest, Incarnation, Time};

use crate::presence::Reach;
use crate::{Ballot, Certificate, SeatIndex, Standing, View};

/// How far our own ballot has come.
pub(crate) enum Campaign {
    /// We have no ballot, and start none before this time.
    Idle {
        until: Time,
    },
    Preparing(Effort, Canvass),
    /// We may propose whatever we like, once.
    Ready(Attempt, Warrant),
    Proposing(Effort, Count),
    /// We gave round 0 to this heir, and start no ballot before this time.
    HandedOver(Incarnation, Time),
}

/// What both phases keep.
pub(crate) struct Effort {
    pub attempt: Attempt,
    pub began_at: Time,
    pub sent_at: Time,
    pub outbid_at: Option<Time>,
    /// Those who have promised a higher ballot.
    pub refusers: BTreeSet<DeviceId>,
}

#[derive(Default)]
pub(crate) struct Canvass {
    pub promises: BTreeMap<SeatIndex, Promise>,
    /// The steps that the promises report, by the hash of their view.
    pub reported: BTreeMap<Digest, Arc<Step>>,
    pub asked_ourselves: bool,
}

pub(crate) struct Count {
    pub proposal: Arc<Proposal>,
    pub tally: Tally,
}

/// The votes so far for one step in one ballot.
pub(crate) struct Tally {
    pub step: Arc<Step>,
    pub next: Arc<View>,
    pub certificate: Certificate,
}

impl Campaign {
    pub fn by_right(seat: SeatIndex, me: Incarnation) -> Self {
        Campaign::Ready(Attempt::zero(seat, me), Warrant::Leader)
    }

    /// Our ballot, and the phase that it is in, if any.
    pub fn attempt(&self) -> Option<(&Attempt, Option<&Effort>)> {
        match self {
            Campaign::Idle { .. } | Campaign::HandedOver(..) => None,
            Campaign::Ready(attempt, _) => Some((attempt, None)),
            Campaign::Preparing(effort, _) | Campaign::Proposing(effort, _) => {
                Some((&effort.attempt, Some(effort)))
            }
        }
    }

    /// Whether we have a ballot that needs a first phase.
    pub fn is_takeover(&self) -> bool {
        self.attempt().is_some_and(|(attempt, _)| attempt.ballot.round > 0)
    }

    pub fn is_under_way(&self) -> bool {
        !matches!(self, Campaign::Idle { .. } | Campaign::Ready(_, Warrant::Leader))
    }

    /// Whether the next view is ours to compose.
    pub fn is_ours(&self) -> bool {
        self.attempt().is_some()
    }
}

impl Reach {
    pub fn may_answer(&self, attempt: &Attempt) -> bool {
        self.standing == Standing::Sure || attempt.roll.contains(&self.voice)
    }
}

impl Canvass {
    /// Those whom a reported step expels. Whoever an earlier step expels casts no doubt itself, so
    /// two members who each voted to expel the other do not cancel out.
    pub fn doubted(&self, view: &View) -> Vec<DeviceId> {
        let mut promises: Vec<_> = self.promises.values().collect();
        promises.sort_by_key(|promise| promise.rank());
        let mut doubted = Vec::new();
        for promise in promises {
            if let Some((_, hash)) =
                promise.accepted.filter(|_| !doubted.contains(&promise.device(view)))
            {
                doubted.extend(self.reported[&hash].expelled());
            }
        }
        doubted.sort_unstable();
        doubted.dedup();
        doubted
    }
}

impl Tally {
    pub fn new(ballot: Ballot, step: Arc<Step>, next: Arc<View>) -> Self {
        Self { step, next, certificate: Certificate { ballot, votes: Vec::new() } }
    }
}

impl Effort {
    pub fn new(now: Time, attempt: Attempt) -> Self {
        Self { attempt, began_at: now, sent_at: now, outbid_at: None, refusers: BTreeSet::new() }
    }
}
