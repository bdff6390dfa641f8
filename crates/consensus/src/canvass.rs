//! The first phase: promises, and what they let their proposer do.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{DeviceId, Digest};
use serde::{Deserialize, Serialize};

use crate::ballot::{Answers, BallotAnswer, Quorum};
use crate::certificate::expelled;
use crate::joint::Pool;
use crate::seat_key::Form;
use crate::{Ballot, SeatIndex, Seats, Step, View};

/// A member's last vote: the ballot, and the hash of the view voted for.
pub(crate) type LastVote = Option<(Ballot, Digest)>;

/// A member will vote in no lower ballot, and reports its last vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BallotPromise(pub(crate) BallotAnswer<LastVote>);

/// A quorum's promises.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises(Box<Quorum<LastVote>>);

/// The promises so far in one ballot.
#[derive(Clone, Debug)]
pub struct Canvass {
    view: Arc<View>,
    promises: Answers<LastVote>,
    /// The steps that they report, by the hash of their view.
    reported: BTreeMap<Digest, Arc<Step>>,
}

pub(crate) fn promise_topic(view: &View, ballot: Ballot) -> Digest {
    Digest::of("muster promise", &(view.hash(), ballot))
}

fn value(report: LastVote) -> Option<Digest> {
    report.map(|(_, hash)| hash)
}

impl BallotPromise {
    /// The member's seat in the deciding view.
    pub fn seat(&self) -> SeatIndex {
        self.0.seat
    }

    /// The hash of the view that it last voted for.
    pub fn reported(&self) -> Option<Digest> {
        value(self.0.says)
    }
}

impl Promises {
    /// Whether they are a quorum's, and let `ballot` propose `next`.
    ///
    /// The promise of somebody whom `next` expels counts for nothing. Once it is out it could break
    /// that promise, and complete an older ballot with its vote.
    pub(crate) fn allow(&self, view: &View, ballot: Ballot, next: &View) -> bool {
        self.may_be_chosen().is_none_or(|hash| hash == next.hash())
            && self.0.holds(view, promise_topic(view, ballot), expelled(view, next))
    }

    /// Whether they are a quorum without `device`, and so allow a view that expels it.
    pub fn suffice_without(&self, view: &View, device: &DeviceId) -> bool {
        self.0.suffices(view, Seats::from_iter(view.index(device)))
    }

    fn may_be_chosen(&self) -> Option<Digest> {
        value(self.0.0.groups.iter().map(|(report, _)| *report).max()?)
    }
}

impl Canvass {
    /// No promises yet.
    pub fn new(view: Arc<View>, ballot: Ballot) -> Self {
        let promises = Answers::new(ballot, promise_topic(&view, ballot), Form::usual(&view));
        Self { view, promises, reported: BTreeMap::new() }
    }

    /// Who has promised.
    pub fn answered(&self) -> Seats {
        self.promises.seats()
    }

    /// Whether the proposer's own promise would make a quorum.
    pub fn lacks_only_its_own(&self) -> bool {
        self.view.is_majority(self.answered().with(self.promises.ballot.proposer))
    }

    /// Takes a promise, which must come with the step that it reports. False if it is no news.
    pub fn add(&mut self, promise: BallotPromise, step: Option<Arc<Step>>) -> bool {
        let view = &self.view;
        let Some(hash) = promise.reported().filter(|hash| !self.reported.contains_key(hash)) else {
            return self.promises.add(view, promise.0);
        };
        let step = step.filter(|step| {
            step.apply(view).is_some_and(|next| next.hash() == hash)
                && step.is_signed(view)
                && self.promises.add(view, promise.0)
        });
        step.map(|step| self.reported.insert(hash, step)).is_some()
    }

    /// The step of a view that a promise has reported.
    pub fn reported(&self, hash: &Digest) -> Option<&Arc<Step>> {
        self.reported.get(hash)
    }

    /// A quorum's promises, once there are enough `without` those whom the proposer would expel.
    /// With them comes the step that may have been chosen, if there is one: it must be finished.
    pub fn conclude(&mut self, without: &[DeviceId]) -> Option<(Promises, Option<Arc<Step>>)> {
        let without = Seats::from_iter(without.iter().filter_map(|device| self.view.index(device)));
        let left_out =
            |pool: &Pool<LastVote>| without | unfit(&self.view, pool, without, &self.reported);
        let promises = Promises(Box::new(self.promises.seal(&self.view, left_out)?));
        let step = promises.may_be_chosen().map(|hash| self.reported[&hash].clone());
        Some((promises, step))
    }
}

/// The seats that cannot count: whom the step to be finished expels, and any whose word alone would
/// decide the matter though a reported step expels them.
///
/// Those may be expelled already. Hiding a vote gains them nothing, since no certificate that expels
/// them counts on it. Claiming a higher vote would, so the others must be a quorum without them.
fn unfit(
    view: &View,
    pool: &Pool<LastVote>,
    without: Seats,
    steps: &BTreeMap<Digest, Arc<Step>>,
) -> Seats {
    let expels =
        |hash| Seats::from_iter(steps[&hash].expelled().filter_map(|device| view.index(&device)));
    let heard = pool.sayings().filter(|(seat, _)| !without.contains(*seat));
    let mut reports: Vec<_> = heard.map(|(seat, report)| (*report, seat)).collect();
    reports.sort_unstable();
    // Whoever an earlier step expels casts no doubt itself, so two members who each voted to expel
    // the other do not cancel out.
    let mut doubted = Seats::NONE;
    for (report, seat) in &reports {
        if let Some(hash) = value(*report).filter(|_| !doubted.contains(*seat)) {
            doubted |= expels(hash);
        }
    }
    let trusted = reports.iter().rfind(|(_, seat)| !doubted.contains(*seat)).and_then(|it| it.0);
    let overrules = |report: LastVote| report > trusted && value(report) != value(trusted);
    Seats::from_iter(reports.iter().filter(|(report, _)| overrules(*report)).map(|(_, seat)| *seat))
        | value(trusted).map_or(Seats::NONE, expels)
}
