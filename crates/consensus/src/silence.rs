//! The evidence for a drop: a majority's word that they cannot reach somebody.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Digest};
use serde::{Deserialize, Serialize};

use crate::joint::{Joint, Pool};
use crate::limits::{MAX_MEMBERS, SILENCE_VIEWS};
use crate::seat_key::{Form, Share, SingleKey};
use crate::{Seats, View, ViewNumber};

/// The leader asks: which of these can you not reach?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Random, so that the answers are fresh.
    pub nonce: u64,
    /// The query is about the seats of this view, and outlives it by a few.
    pub basis: ViewNumber,
    /// Who is asked about.
    pub suspects: Vec<DeviceId>,
}

/// One member's answer to a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// Who is silent, by their places among the suspects.
    pub(crate) silent: Seats,
    pub(crate) share: Share,
}

/// A query and its answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    query: Query,
    witnesses: Joint<Seats>,
}

/// The answers so far. They outlive the view, in which seats have their numbers.
pub struct SilenceAnswers {
    query: Query,
    answers: BTreeMap<SingleKey, Testimony>,
    /// What they prove in the view with this hash.
    finding: Option<(Digest, Option<Silence>)>,
    /// Some have come since.
    news: bool,
}

impl Query {
    pub(crate) fn topic(&self, view: &View) -> Digest {
        Digest::of("muster silence", &(view.branch_id(), self))
    }

    /// The seated suspects whom a majority of `view` found silent, given each witness's answer.
    fn dropped(&self, view: &View, answers: impl Iterator<Item = Seats>) -> Vec<DeviceId> {
        let answers: Vec<_> = answers.collect();
        let fresh = view.number.0.checked_sub(self.basis.0).is_some_and(|age| age <= SILENCE_VIEWS);
        let dropped = self.suspects.iter().take(MAX_MEMBERS).zip(0..).filter(|(suspect, at)| {
            let agree = answers.iter().filter(|silent| silent.contains(*at));
            let seated = view.seat(suspect).is_some_and(|seat| seat.since <= self.basis);
            fresh && seated && agree.count() >= view.majority()
        });
        dropped.map(|(suspect, _)| *suspect).collect()
    }
}

impl Silence {
    /// Whom it drops from `view`.
    pub fn dropped(&self, view: &View) -> Vec<DeviceId> {
        let groups = self.witnesses.groups.iter().take(view.seats.len());
        self.query.dropped(view, groups.flat_map(|(silent, seats)| seats.iter().map(|_| *silent)))
    }

    pub(crate) fn is_signed(&self, view: &View) -> bool {
        self.witnesses.is_signed(view, self.query.topic(view))
    }
}

impl SilenceAnswers {
    /// No answers yet.
    pub fn new(query: Query) -> Self {
        Self { query, answers: BTreeMap::new(), finding: None, news: false }
    }

    /// The query.
    pub fn query(&self) -> &Query {
        &self.query
    }

    /// How many have answered.
    pub fn answers(&self) -> usize {
        self.answers.len()
    }

    /// Takes the answer of a member of `view`. It is checked when it comes to count.
    pub fn add(&mut self, view: &View, witness: &DeviceId, testimony: Testimony) {
        if let Some(seat) = view.seat(witness) {
            self.news |= self.answers.insert(seat.key.single, testimony) != Some(testimony);
        }
    }

    /// Whom the answers so far would drop, if they are genuine. That costs no check.
    pub fn claimed(&self, view: &View) -> Vec<DeviceId> {
        self.query.dropped(view, self.answers.values().map(|it| it.silent))
    }

    /// The least evidence that drops all whom the answers so far can drop.
    pub fn finding(&mut self, view: &View) -> Option<Silence> {
        let known = self.finding.take().filter(|(hash, _)| *hash == view.hash());
        let finding = match (known, std::mem::take(&mut self.news)) {
            (Some((_, finding)), false) => finding,
            (known, _) => self.conclude(view, known.and_then(|(_, finding)| finding)),
        };
        self.finding = Some((view.hash(), finding.clone()));
        finding
    }

    fn conclude(&mut self, view: &View, known: Option<Silence>) -> Option<Silence> {
        let (query, claimed) = (&self.query, self.claimed(view));
        if claimed == known.as_ref().map_or(Vec::new(), |known| known.dropped(view)) {
            return known;
        }
        let mut pool = Pool::new(query.topic(view), Form::usual(view));
        for (seat, index) in view.seats.iter().zip(0..) {
            if let Some(Testimony { silent, share }) = self.answers.get(&seat.key.single) {
                pool.add(view, index, *silent, *share);
            }
        }
        let witnesses = pool.seal(view, |pool| {
            let first = |count| pool.sayings().take(count);
            let by_first = |count| query.dropped(view, first(count).map(|(_, silent)| *silent));
            let all = Some(by_first(usize::MAX)).filter(|dropped| !dropped.is_empty())?;
            let count = if by_first(view.majority()) == all { view.majority() } else { usize::MAX };
            Some(first(count).map(|(seat, _)| seat).collect())
        });
        let kept: Vec<_> = pool.seats().of(view).map(|(_, seat)| seat.key.single).collect();
        self.answers.retain(|key, _| kept.contains(key));
        Some(Silence { query: query.clone(), witnesses: witnesses? })
    }
}
