//! One incarnation's part in the vote. It alone holds the seat key, so these are all the rules for
//! what that key signs.

#[cfg(feature = "sabotage")]
mod forging;

use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Digest, Random};
use serde::Serialize;

use crate::ballot::BallotAnswer;
use crate::canvass::promise_topic;
use crate::certificate::vote_topic;
use crate::seat_key::{Form, SeatSecret};
use crate::{
    Accepted, Acceptor, Ahead, Ballot, BallotPromise, Handover, MAX_AHEAD, Proposal, Query,
    SeatIndex, SeatKey, Seats, Step, Testimony, View, ViewNumber, Vote, VotesAhead, Warrant,
    Warranted,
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
    ahead: VotesAhead,
    /// The highest ballot that it has proposed in, or given away.
    spent: Option<Ballot>,
    /// The last view that it has left after signing in it.
    left: Option<(BranchId, ViewNumber)>,
}

impl Voter {
    /// Draws a seat key for a new incarnation of a device.
    pub fn new(device: DeviceId, random: &mut Random) -> Self {
        let (view, acceptor, ahead, spent, left) = Default::default();
        Self { device, secret: SeatSecret::new(random), view, acceptor, ahead, spent, left }
    }

    /// What its seat will list.
    pub fn key(&self) -> &SeatKey {
        &self.secret.key
    }

    /// What it has promised and voted for in this view.
    pub fn acceptor(&self) -> &Acceptor {
        &self.acceptor
    }

    /// What it has voted for beyond that.
    pub fn ahead(&self) -> &VotesAhead {
        &self.ahead
    }

    /// Whether its last vote here and all its votes ahead are for the views with these hashes, in order.
    pub fn has_voted_for(&self, views: impl IntoIterator<Item = Digest>) -> bool {
        self.acceptor.accepted().into_iter().chain(self.ahead.iter()).map(|it| it.view).eq(views)
    }

    /// Moves on to the vote that `view` holds.
    pub fn enter(&mut self, view: &Arc<View>) {
        let Some(old) = self.view.replace(view.clone()).filter(|old| old.hash() != view.hash())
        else {
            return;
        };
        let ahead = self.ahead.0.len() as u32;
        let before = std::mem::replace(&mut self.acceptor, self.ahead.enter(view));
        if self.spent.take().or(before.promised()).is_some() {
            // Unless we take our votes ahead along, or have seen their views lose, we never vote in those.
            let is_settled = view.previous == old.hash() || self.acceptor.accepted().is_some();
            let last =
                if is_settled { view.number.0 - 1 } else { old.number.0.saturating_add(ahead) };
            let same_call = self.left.filter(|(branch_id, _)| *branch_id == old.branch_id());
            self.left = same_call.max(Some((old.branch_id(), ViewNumber(last))));
        }
        // A vote that we take along may be for a proposal of our own.
        let is_ours = |ballot: &Ballot| view.index(&self.device) == Some(ballot.proposer);
        self.spent = self.acceptor.promised().filter(is_ours);
    }

    /// Starts in `view` with what an earlier incarnation saved there. Its last vote can then be
    /// shown again, but is never reported as this one's.
    pub fn recall(&mut self, view: &Arc<View>, saved: Acceptor, ahead: VotesAhead) {
        if self.view.is_none() {
            (self.view, self.acceptor, self.ahead) = (Some(view.clone()), saved, ahead);
        }
    }

    /// The view, and the seat in it that lists our key.
    fn place(&self) -> Option<(&Arc<View>, SeatIndex)> {
        let is_past = |view: &View| {
            self.left.is_some_and(|(branch_id, number)| {
                branch_id == view.branch_id() && view.number <= number
            })
        };
        let view = self.view.as_ref().filter(|view| !is_past(view))?;
        let seat = view.index(&self.device)?;
        (view.seats[usize::from(seat)].key == self.secret.key).then_some((view, seat))
    }

    fn answer<T: Serialize>(
        &self,
        form: Form,
        seat: SeatIndex,
        topic: Digest,
        says: T,
    ) -> BallotAnswer<T> {
        BallotAnswer { seat, share: self.secret.share(form, (topic, &says)), says }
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
        let topic = promise_topic(view, ballot);
        let promise = BallotPromise(self.answer(Form::usual(view), seat, topic, report));
        self.acceptor.promise(ballot).then_some(promise)
    }

    /// Votes for a proposal, if it may.
    pub fn vote(&mut self, Warranted { ballot, step, next, form }: &Warranted) -> Option<Vote> {
        let (_, seat) = self.place().filter(|(view, _)| view.hash() == next.previous)?;
        let vote = Vote(self.answer(*form, seat, vote_topic(next, *ballot), ()));
        let accepted = Accepted { ballot: *ballot, view: next.hash(), step: step.clone(), vote };
        self.acceptor.accept(accepted).then_some(vote)
    }

    /// Votes in `within`, which our last vote is for, before that is known to be chosen.
    pub fn vote_ahead(&mut self, within: &View, Ahead { proposal, open }: &Ahead) -> Option<Vote> {
        let Warranted { ballot, step, next, form } = proposal;
        let follows = next.previous == within.hash()
            && open.last() == Some(&within.hash())
            && open.len() <= MAX_AHEAD
            && self.has_voted_for(open.iter().copied());
        let seat = self.place().and(within.index(&self.device)).filter(|_| follows)?;
        (within.seats[usize::from(seat)].key == self.secret.key).then_some(())?;
        let vote = Vote(self.answer(*form, seat, vote_topic(next, *ballot), ()));
        let accepted = Accepted { ballot: *ballot, view: next.hash(), step: step.clone(), vote };
        self.ahead.0.push((within.hash(), accepted));
        Some(vote)
    }

    /// Makes the one proposal of round 0 in the last of the `open` views, which we lead. Our vote for
    /// it is what keeps us from making another.
    pub fn propose_ahead(
        &mut self,
        open: &[(&View, &Step)],
        warrant: Warrant,
        step: Arc<Step>,
    ) -> Option<(Proposal, Vote)> {
        let (within, _) = open.last().filter(|(view, _)| view.leader == self.device)?;
        let (ballot, next) = (Ballot::zero(within.index(&self.device)?), step.apply(within)?);
        let form = warrant.form(within);
        let proposal = Proposal::new(&self.secret, (ballot, warrant), step.clone(), &next);
        let ahead = Ahead::new(open, Warranted { ballot, step, next: Arc::new(next), form })?;
        Some((proposal, self.vote_ahead(within, &ahead)?))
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
        let share = self.secret.share(Form::usual(view), (query.topic(view), &silent));
        Some(Testimony { silent, share })
    }
}
