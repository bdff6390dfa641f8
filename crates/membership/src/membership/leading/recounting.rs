//! Counting a ballot again when its proposer has gone.
//!
//! A certificate is only a quorum's signed votes, so anybody who is shown them can make it. That
//! takes no promise and no write, and not even a quorum: a vote outlives the key that signed it.

use std::sync::Arc;

use muster_consensus::Tally;
use muster_link::{Incarnation, Time};

use crate::membership::Membership;
use crate::membership::election::Election;
use crate::message::{Message, Paxos};
use crate::{Ballot, View};

impl Membership {
    /// Sends `to` our last vote again, if it is on disk. Returns whether it was sent.
    pub(in crate::membership) fn show_vote(
        &mut self,
        now: Time,
        view: &View,
        to: Incarnation,
    ) -> bool {
        let is_vote = |held: &Message| matches!(held, Message::Paxos(_, Paxos::Vote(..)));
        let saved = self.record.as_ref().is_some_and(|record| !record.holds_answer(is_vote));
        let Some(accepted) = self.voter.acceptor().accepted().filter(|_| saved) else {
            return false;
        };
        let vote = Paxos::Vote(accepted.ballot, accepted.vote);
        self.send(now, to, Message::Paxos(view.number, vote));
        true
    }

    /// Shows our vote to whoever should take over, who may lack the quorum to ask for it.
    pub(super) fn volunteer_vote(&mut self, now: Time, view: &View, election: &Election) {
        // The votes are best counted by the time that a late leader is suspected.
        let passed_over = usize::from(election.overdue && !election.contested);
        let Some(&seat) = election.candidates.get(passed_over) else { return };
        let heir = self.presence.reach(seat).voice;
        let proposer = self.voter.acceptor().accepted().map(|accepted| accepted.ballot.proposer);
        let has_it = proposer == Some(seat) && view.seats[usize::from(seat)].incarnation == heir;
        if !(election.contested || election.overdue) {
            self.round.shown_to = None;
        } else if !has_it && self.round.shown_to != Some(heir) && self.show_vote(now, view, heir) {
            self.round.shown_to = Some(heir);
        }
    }

    /// The tally of `ballot`, if we last voted in it ourselves, and so know its step.
    pub(super) fn recount(&mut self, view: &Arc<View>, ballot: Ballot) -> Option<&mut Tally> {
        let accepted =
            self.voter.acceptor().accepted().filter(|accepted| accepted.ballot == ballot)?;
        if self.round.recount.as_ref().is_none_or(|tally| tally.ballot() != ballot) {
            self.round.recount = Tally::new(view.clone(), ballot, accepted.step.clone());
        }
        self.round.recount.as_mut()
    }
}
