//! The chain of views as an auditor reads it, with no part in the call and none of its secrets.

use std::sync::Arc;
use std::time::Duration;

use muster_base::{DeviceId, wire};
use muster_consensus::{Act, Cause, Change, SignedAct};
use serde::{Deserialize, Serialize};

use crate::history::Certified;
use crate::{View, ViewNumber};

/// A committed view, and how it came about.
#[derive(Clone, Debug)]
pub struct Passage {
    /// The view.
    pub view: Arc<View>,
    /// How long ago it was committed. Those of a relative are told only once the peer has moved there.
    pub age: Duration,
    /// This device has caught up on it, so it may have been committed any time before.
    pub is_fetched: bool,
    /// The view before it, and the vote. View 1 has none, and nor has one that was jumped to.
    pub(crate) made_by: Option<(Arc<View>, Arc<Certified>)>,
}

/// One piece of a chain. It holds only what every member was shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainLink(Piece);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Piece {
    Base(Arc<View>),
    Step(Arc<Certified>),
}

/// What a link of the chain shows.
#[derive(Clone, Debug)]
pub struct Finding {
    /// The view that it leads to.
    pub view: Arc<View>,
    /// Whose votes chose that view. Nobody's, if the chain starts again here.
    pub voters: Vec<DeviceId>,
    /// What became of whom, and who signed for it besides the voters.
    pub fates: Vec<(DeviceId, Fate, Vec<DeviceId>)>,
}

/// What a view did with a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It came in as a newcomer.
    Joined,
    /// It got a new seat, after a drop, a restart or the loss of the key.
    Returned,
    /// It hung up.
    Left,
    /// It gave up a seat that it held while its person was in a relative.
    SteppedOut,
    /// A majority could not reach it.
    Dropped,
    /// A majority barred it.
    Expelled(Cause),
}

/// Why a link does not continue a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// It is not a link, or not one that follows the last.
    #[error("what follows view {0} is missing or damaged")]
    Broken(ViewNumber),
    /// The votes are too few, forged, or for something else.
    #[error("view {0} lacks the signed votes of a majority of the view before it")]
    Uncertified(ViewNumber),
    /// The evidence of a change is forged.
    #[error("a change in view {0} lacks the signatures that it needs")]
    Unsigned(ViewNumber),
}

impl Passage {
    pub(crate) fn new(view: Arc<View>, made_by: Option<(Arc<View>, Arc<Certified>)>) -> Self {
        Self { view, age: Duration::ZERO, is_fetched: false, made_by }
    }

    /// The view that this one was made from, if the vote is known.
    pub fn previous(&self) -> Option<&Arc<View>> {
        self.made_by.as_ref().map(|(previous, _)| previous)
    }

    /// Whether the vote is known, and has every signature that it needs.
    pub fn is_signed(&self) -> bool {
        self.made_by.as_ref().is_some_and(|(previous, it)| {
            it.certificate.certifies(previous, &self.view) && it.step.is_signed(previous)
        })
    }

    /// The links that lead here, for a chain that ends at `last`.
    pub fn links(&self, last: Option<&View>) -> Vec<ChainLink> {
        let Some((previous, certified)) = &self.made_by else {
            return vec![ChainLink::base(self.view.clone())];
        };
        let gap = last.is_none_or(|last| last.hash() != previous.hash());
        let base = gap.then(|| ChainLink::base(previous.clone()));
        base.into_iter().chain([ChainLink(Piece::Step(certified.clone()))]).collect()
    }
}

impl ChainLink {
    /// The first byte of a link. Those of earlier formats began with a lower one.
    pub const FORMAT: u8 = 4;

    /// Starts a chain at a view that has to be taken on trust.
    pub fn base(view: Arc<View>) -> Self {
        Self(Piece::Base(view))
    }

    /// As bytes.
    pub fn encode(&self) -> Vec<u8> {
        wire::encode(&(Self::FORMAT, self))
    }

    /// What the link in `bytes` shows after `last`. With `verify`, it checks every signature that
    /// the members checked.
    pub fn follow(last: Option<&View>, bytes: &[u8], verify: bool) -> Result<Finding, Flaw> {
        let broken = Flaw::Broken(last.map(|view| view.number).unwrap_or_default());
        let bytes = bytes.strip_prefix(&[Self::FORMAT]).ok_or(broken)?;
        let Certified { step, certificate } = match wire::decode(bytes).ok_or(broken)? {
            Self(Piece::Base(view)) => {
                return Ok(Finding { view, voters: Vec::new(), fates: Vec::new() });
            }
            Self(Piece::Step(certified)) => Arc::unwrap_or_clone(certified),
        };
        let last = last.ok_or(broken)?;
        let view = Arc::new(step.apply(last).ok_or(broken)?);
        if verify && !certificate.certifies(last, &view) {
            return Err(Flaw::Uncertified(view.number));
        }
        if verify && !step.is_signed(last) {
            return Err(Flaw::Unsigned(view.number));
        }
        let fates = step.changes.iter().flat_map(|change| fates(last, change)).collect();
        Ok(Finding { voters: certificate.voters(last).collect(), fates, view })
    }
}

fn fates(view: &View, change: &Change) -> Vec<(DeviceId, Fate, Vec<DeviceId>)> {
    let known = |device| view.seat(device).is_some() || view.dropped(device);
    let (fate, mandate) = match change {
        Change::Seat(request, _) if known(&request.claim.device) => (Fate::Returned, None),
        Change::Seat(..) => (Fate::Joined, change.mandate()),
        Change::Act(SignedAct { act: Act::Leave { .. }, .. }) => (Fate::Left, None),
        Change::Act(SignedAct { act: Act::StepOut(_), .. }) => (Fate::SteppedOut, None),
        Change::Act(_) | Change::Learn(_) | Change::Ahead => return Vec::new(),
        Change::Drop(_) => (Fate::Dropped, None),
        Change::Expel(mandate) => (Fate::Expelled(mandate.question.cause), Some(mandate)),
    };
    let yeses = mandate.iter().flat_map(|mandate| &mandate.yeses);
    let yeses = yeses.filter_map(|(seat, _)| Some(view.seats.get(usize::from(*seat))?.device));
    let yeses: Vec<_> = yeses.collect();
    change.subjects(view).into_iter().map(|device| (device, fate, yeses.clone())).collect()
}
