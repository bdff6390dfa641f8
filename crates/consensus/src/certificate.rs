//! Votes, the certificate that a quorum of them makes, and the view that it shows to be chosen.

use std::sync::Arc;

use muster_base::{DeviceId, Digest};
use serde::{Deserialize, Serialize};

use crate::ballot::{Answers, BallotAnswer, Quorum};
use crate::seat_key::Form;
use crate::{Ballot, SeatIndex, Seats, Step, View};

/// A view that a quorum of the view before it voted for. Only a checked certificate makes one.
#[derive(Clone, Debug)]
pub struct Chosen {
    view: Arc<View>,
    certified: Arc<Certified>,
}

/// A step and the votes that are said to have chosen it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certified {
    /// The step.
    pub step: Arc<Step>,
    /// The votes.
    pub certificate: Certificate,
}

/// A quorum's votes in one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    ballot: Ballot,
    votes: Box<Quorum<()>>,
}

/// A member's vote for a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote(pub(crate) BallotAnswer<()>);

/// The votes so far for one step in one ballot. Anybody who is shown them can count them.
#[derive(Clone, Debug)]
pub struct Tally {
    view: Arc<View>,
    step: Arc<Step>,
    next: Arc<View>,
    /// Whoever counts a ballot again has not seen its proposal, and so takes either form.
    listed: Answers<()>,
    summed: Answers<()>,
}

/// The new view's hash covers that of the view which decides.
pub(crate) fn vote_topic(next: &View, ballot: Ballot) -> Digest {
    Digest::of("muster vote", &(next.hash(), ballot))
}

/// The seats whose votes for `next` count for nothing, because it expels them.
pub(crate) fn expelled(view: &View, next: &View) -> Seats {
    let new_bars = next.barred.iter().skip(view.barred.len());
    Seats::from_iter(new_bars.filter_map(|device| view.index(device)))
}

fn devices(view: &View, seats: Seats) -> impl Iterator<Item = DeviceId> {
    seats.of(view).map(|(_, seat)| seat.device)
}

impl Chosen {
    /// The view.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// What shows others that it was chosen.
    pub fn certified(&self) -> &Arc<Certified> {
        &self.certified
    }

    /// Takes `certified` at its word, so that tests can see the checks catch a peer that does.
    #[cfg(feature = "sabotage")]
    pub fn unchecked(view: &View, certified: Arc<Certified>) -> Option<Self> {
        Some(Self { view: Arc::new(certified.step.apply(view)?), certified })
    }
}

impl Certified {
    /// The view after `view`, if the step fits and the certificate holds.
    pub fn check(self: &Arc<Self>, view: &View) -> Option<Chosen> {
        let next =
            self.step.apply_once(view).filter(|next| self.certificate.certifies(view, next))?;
        Some(Chosen { view: next, certified: self.clone() })
    }
}

impl Certificate {
    /// Whether this shows that the members of `view` chose `next`.
    pub fn certifies(&self, view: &View, next: &View) -> bool {
        next.previous == view.hash()
            && self.votes.holds(view, vote_topic(next, self.ballot), expelled(view, next))
    }

    /// The ballot.
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// How many voted.
    pub fn votes(&self) -> u32 {
        self.votes.seats().len() as u32
    }

    /// The members of `view` who voted.
    pub fn voters(&self, view: &View) -> impl Iterator<Item = DeviceId> {
        devices(view, self.votes.seats())
    }

    /// The seats of `own` whose very keys are among these votes of `view`. Anybody can make up a
    /// view that lists their devices, so only the keys show that they have built on it.
    pub fn endorsers(&self, view: &View, own: &View) -> Seats {
        let voters = self.votes.seats().of(view);
        Seats::from_iter(voters.filter_map(|(_, voter)| {
            own.index(&voter.device).filter(|at| own.seats[usize::from(*at)].key == voter.key)
        }))
    }

    /// The members of `view` whose seat keys signed both this and `other`.
    pub fn signers_in_common(&self, other: &Self, view: &View) -> Vec<DeviceId> {
        devices(view, self.votes.seats() & other.votes.seats()).collect()
    }
}

impl Vote {
    /// The voter's seat in the deciding view.
    pub fn seat(&self) -> SeatIndex {
        self.0.seat
    }
}

impl Tally {
    /// `None` if the step does not fit `view`.
    pub fn new(view: Arc<View>, ballot: Ballot, step: Arc<Step>) -> Option<Self> {
        let next = step.apply_once(&view)?;
        let topic = vote_topic(&next, ballot);
        let [listed, summed] =
            [Form::Listed, Form::Summed].map(|it| Answers::new(ballot, topic, it));
        Some(Self { view, step, next, listed, summed })
    }

    /// The ballot.
    pub fn ballot(&self) -> Ballot {
        self.listed.ballot
    }

    /// Who has voted.
    pub fn answered(&self) -> Seats {
        self.listed.seats() | self.summed.seats()
    }

    /// Counts a vote, and gives the view if the votes now choose it.
    pub fn add(&mut self, vote: Vote) -> Option<Chosen> {
        let expelled = expelled(&self.view, &self.next);
        let (view, alike) = self.alike(&vote)?;
        alike.add(view, vote.0).then_some(())?;
        let votes = alike.seal(view, |_| expelled)?;
        Some(self.choose(votes))
    }

    /// Takes one vote for a quorum, so that tests can see the checks catch a peer that does.
    #[cfg(feature = "sabotage")]
    pub fn skip(&mut self, vote: Vote) -> Option<Chosen> {
        let (view, alike) = self.alike(&vote)?;
        alike.add(view, vote.0);
        let votes = alike.seal_too_few(view)?;
        Some(self.choose(votes))
    }

    /// The deciding view, and the votes that have the form of this one.
    fn alike(&mut self, vote: &Vote) -> Option<(&View, &mut Answers<()>)> {
        match Some(vote.0.share.form()).filter(|form| form.suits(&self.view))? {
            Form::Listed => Some((&self.view, &mut self.listed)),
            Form::Summed => Some((&self.view, &mut self.summed)),
        }
    }

    fn choose(&self, votes: Quorum<()>) -> Chosen {
        let certificate = Certificate { ballot: self.ballot(), votes: Box::new(votes) };
        let certified = Arc::new(Certified { step: self.step.clone(), certificate });
        Chosen { view: self.next.clone(), certified }
    }
}
