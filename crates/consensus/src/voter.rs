//! One incarnation's part in the vote. It alone holds the seat key, so these are all the rules for
//! what that key signs.

#[cfg(feature = "sabotage")]
mod forging;

use std::sync::Arc;

use muster_base::{CallId, DeviceId, Digest, Random};
use serde::Serialize;

use crate::ballot::BallotAnswer;
use crate::canvass::promise_topic;
use crate::certificate::vote_topic;
use crate::seat_key::SeatSecret;
use crate::{
    Accepted, Acceptor, Ballot, BallotPromise, Handover, Proposal, Query, SeatIndex, SeatKey,
    Seats, Step, Testimony, View, ViewNumber, Vote, Warrant, Warranted,
};

/// Promises, votes and proposes in one view at a time, and never goes back to one that it has left.
///
/// A copy could say two things, so only tests can make one.
#[cfg_attr(feature = "sabotage", derive(Clone))]
pub struct Voter {
    device: DeviceId,
    secret: SeatSecret,
    view: Option<Arc<View>>,
    acceptor: Acceptor,
    /// The highest ballot that it has proposed in, or given away.
    spent: Option<Ballot>,
    /// The last view that it has left after signing in it.
    left: Option<(CallId, ViewNumber)>,
}

impl Voter {
    /// Draws a seat key for a new incarnation of a device.
    pub fn new(device: DeviceId, random: &mut Random) -> Self {
        let (view, acceptor, spent, left) = Default::default();
        Self { device, secret: SeatSecret::new(random), view, acceptor, spent, left }
    }

    /// What its seat will list.
    pub fn key(&self) -> &SeatKey {
        &self.secret.key
    }

    /// What it has promised and voted for in this view.
    pub fn acceptor(&self) -> &Acceptor {
        &self.acceptor
    }

    /// Moves on to the vote that `view` holds.
    pub fn enter(&mut self, view: &Arc<View>) {
        let Some(old) = self.view.replace(view.clone()).filter(|old| old.hash() != view.hash())
        else {
            return;
        };
        if self.spent.take().or(std::mem::take(&mut self.acceptor).promised()).is_some() {
            let same_call = self.left.filter(|(call, _)| *call == old.call());
            self.left = same_call.max(Some((old.call(), old.number)));
        }
    }

    /// Starts in `view` with what an earlier incarnation saved there. Its last vote can then be
    /// shown again, but is never reported as this one's.
    pub fn recall(&mut self, view: &Arc<View>, saved: Acceptor) {
        if self.view.is_none() {
            (self.view, self.acceptor) = (Some(view.clone()), saved);
        }
    }

    /// The view, and the seat in it that lists our key.
    fn place(&self) -> Option<(&Arc<View>, SeatIndex)> {
        let is_past = |view: &View| {
            self.left.is_some_and(|(call, number)| call == view.call() && view.number <= number)
        };
        let view = self.view.as_ref().filter(|view| !is_past(view))?;
        let seat = view.index(&self.device)?;
        (view.seats[usize::from(seat)].key == self.secret.key).then_some((view, seat))
    }

    fn answer<T: Serialize>(
        &self,
        view: &View,
        seat: SeatIndex,
        topic: Digest,
        says: T,
    ) -> BallotAnswer<T> {
        BallotAnswer { seat, share: self.secret.share(view, (topic, &says)), says }
    }

    /// Promises `ballot`, if it may.
    pub fn promise(&mut self, ballot: Ballot) -> Option<BallotPromise> {
        let (view, seat) = self.place()?;
        // So a member whose expulsion is chosen never gets a quorum's promises to misreport.
        if ballot.round == 0 || self.acceptor.doubted().contains(&view.at(ballot.proposer)?.device)
        {
            return None;
        }
        let report = self.acceptor.accepted().map(|accepted| (accepted.ballot, accepted.view));
        let promise = BallotPromise(self.answer(view, seat, promise_topic(view, ballot), report));
        self.acceptor.promise(ballot).then_some(promise)
    }

    /// Votes for a proposal, if it may.
    pub fn vote(&mut self, Warranted { ballot, step, next }: &Warranted) -> Option<Vote> {
        let (view, seat) = self.place().filter(|(view, _)| view.hash() == next.previous)?;
        let vote = Vote(self.answer(view, seat, vote_topic(next, *ballot), ()));
        let accepted = Accepted { ballot: *ballot, view: next.hash(), step: step.clone(), vote };
        self.acceptor.accept(accepted).then_some(vote)
    }

    /// Whether `ballot` is ours, and unused. Only a seated incarnation has any, because only it
    /// knows which it has used.
    pub fn may_use(&self, ballot: Ballot) -> bool {
        self.place().is_some_and(|(_, seat)| seat == ballot.proposer) && self.spent < Some(ballot)
    }

    fn spend(&mut self, ballot: Ballot) -> Option<Arc<View>> {
        self.spent = Some(self.may_use(ballot).then_some(ballot)?);
        self.view.clone()
    }

    /// Makes the one proposal of `ballot`.
    pub fn propose(
        &mut self,
        ballot: Ballot,
        warrant: Warrant,
        step: Arc<Step>,
    ) -> Option<Proposal> {
        let view = self.spend(ballot)?;
        let next = step.apply_once(&view)?;
        Some(Proposal::new(&self.secret, (ballot, warrant), step, &next))
    }

    /// Gives round 0 to `nominee`, if we lead and have not used it.
    pub fn hand_over(&mut self, nominee: SeatIndex) -> Option<Handover> {
        let leader = self.view.as_ref().and_then(|view| view.index(&view.leader))?;
        let view = self.spend(Ballot::zero(leader))?;
        Some(Handover::new(&self.secret, &view, nominee))
    }

    /// Answers a query, if we hold a seat. Bit `i` of `silent` is set if suspect `i` is.
    pub fn testify(&self, query: &Query, silent: Seats) -> Option<Testimony> {
        let (view, _) = self.place()?;
        Some(Testimony { silent, share: self.secret.share(view, (query.topic(view), &silent)) })
    }
}
