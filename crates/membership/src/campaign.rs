//! A proposer's state: how far its ballot has come, and what it has collected.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_base::{DeviceId, Incarnation, Retry, Time};
use muster_consensus::{Canvass, Tally, Warrant};

use crate::message::Proposed;
use crate::{Ballot, SeatIndex, Seats};

/// How far our own ballot has come.
pub(crate) enum Campaign {
    /// We have no ballot, and start none before this time.
    Idle {
        until: Time,
    },
    Preparing(Effort, Canvass),
    /// We may propose whatever we like, once.
    Ready(Ballot, Warrant),
    Proposing(Effort, Arc<Proposed>, Tally),
    /// We gave round 0 to this nominee, and start no ballot before this time.
    HandedOver(Incarnation, Time),
}

/// What both phases keep.
pub(crate) struct Effort {
    pub ballot: Ballot,
    pub began_at: Time,
    pub sent_at: Time,
    /// Who had answered when we last looked.
    pub answered: Seats,
    pub retry: Retry,
    pub outbid_at: Option<Time>,
    /// Those who have promised a higher ballot.
    pub refusers: BTreeSet<DeviceId>,
    /// We have made our own promise.
    pub asked_ourselves: bool,
}

impl Campaign {
    pub fn by_right(seat: SeatIndex) -> Self {
        Campaign::Ready(Ballot::zero(seat), Warrant::Leader)
    }

    /// Our ballot, and the phase that it is in, if any.
    pub fn ballot(&self) -> Option<(Ballot, Option<&Effort>)> {
        match self {
            Campaign::Idle { .. } | Campaign::HandedOver(..) => None,
            Campaign::Ready(ballot, _) => Some((*ballot, None)),
            Campaign::Preparing(effort, _) | Campaign::Proposing(effort, ..) => {
                Some((effort.ballot, Some(effort)))
            }
        }
    }

    /// Whether we have a ballot that needs a first phase.
    pub fn is_takeover(&self) -> bool {
        self.ballot().is_some_and(|(ballot, _)| ballot.round > 0)
    }

    pub fn is_under_way(&self) -> bool {
        !matches!(self, Campaign::Idle { .. } | Campaign::Ready(..))
    }

    /// Whether the next view is ours to compose.
    pub fn is_ours(&self) -> bool {
        self.ballot().is_some()
    }
}

impl Effort {
    pub fn new(now: Time, ballot: Ballot) -> Self {
        let (retry, outbid_at, refusers, asked_ourselves) = Default::default();
        Self {
            ballot,
            began_at: now,
            sent_at: now,
            answered: Seats::NONE,
            retry,
            outbid_at,
            refusers,
            asked_ourselves,
        }
    }
}
