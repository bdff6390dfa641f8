//! What somebody can sign who keeps no rule. Only tests have it.

use std::sync::Arc;

use super::Voter;
use crate::canvass::promise_topic;
use crate::certificate::vote_topic;
use crate::seat_key::Form;
use crate::{Ballot, BallotPromise, Proposal, SeatIndex, Step, View, Vote, Warrant, Warranted};

impl Voter {
    /// A copy that has forgotten all that it said: what somebody has who took the seat key out of a
    /// running member.
    pub fn stolen(&self) -> Self {
        let (view, acceptor, ahead, spent, left) = Default::default();
        Self { view, acceptor, ahead, spent, left, ..self.clone() }
    }

    /// The highest ballot that it has used. With its acceptor, that is all that it remembers.
    pub fn spent(&self) -> Option<Ballot> {
        self.spent
    }

    /// Votes for `next` as though the seat were ours.
    pub fn forge_vote(
        &self,
        view: &View,
        Warranted { ballot, next, form, .. }: &Warranted,
    ) -> Vote {
        Vote(self.answer(*form, self.seat_in(view), vote_topic(next, *ballot), ()))
    }

    /// Promises as though the seat were ours, and claims to have voted for any view in any ballot.
    pub fn forge_promise(
        &self,
        view: &View,
        ballot: Ballot,
        vote: Option<(Ballot, &View)>,
    ) -> BallotPromise {
        let report = vote.map(|(ballot, next)| (ballot, next.hash()));
        BallotPromise(self.answer(
            Form::usual(view),
            self.seat_in(view),
            promise_topic(view, ballot),
            report,
        ))
    }

    /// Proposes in any ballot.
    pub fn forge_proposal(
        &self,
        view: &View,
        right: (Ballot, Warrant),
        step: Arc<Step>,
    ) -> Proposal {
        let next = step.apply(view).expect("the step fits");
        Proposal::new(&self.secret, right, step, &next)
    }

    fn seat_in(&self, view: &View) -> SeatIndex {
        view.index(&self.device).expect("its device is listed")
    }
}
