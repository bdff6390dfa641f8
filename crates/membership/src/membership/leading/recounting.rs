//! Counting a ballot again when its proposer has gone.
//!
//! A certificate is only a quorum's signed votes, so anybody who is shown them can make it. That
//! takes no promise and no write, and not even a quorum: a vote outlives the key that signed it.

use std::sync::Arc;

use muster_base::{Incarnation, Time};
use muster_consensus::Tally;
use muster_net::Net;

use crate::membership::Membership;
use crate::membership::election::Election;
use crate::message::{Message, Paxos};
use crate::tuning::FEW;
use crate::{Ballot, View};

impl Membership {
    /// Sends `to` our last vote again, if it is on disk. Returns whether it was sent.
    pub(in crate::membership) fn show_vote(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        to: Incarnation,
    ) -> bool {
        self.saved_vote(view).map(|vote| self.send(now, net, to, vote)).is_some()
    }

    fn saved_vote(&self, view: &View) -> Option<Message> {
        let is_vote = |held: &Message| matches!(held, Message::Paxos(_, Paxos::Vote(..)));
        let saved = !self.disk.holds_answer(is_vote);
        let accepted = self.voter.acceptor().accepted().filter(|_| saved)?;
        Some(Message::Paxos(view.number, Paxos::Vote(accepted.ballot, accepted.vote)))
    }

    /// Shows our vote to whoever should take over, who may lack the quorum to ask for it.
    pub(super) fn volunteer_vote(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        election: &Election,
    ) {
        // The votes are best counted by the time that a late leader is suspected.
        let passed_over = usize::from(election.overdue && !election.contested);
        let Some(&seat) = election.candidates.get(passed_over) else { return };
        let nominee = self.presence.reach(seat).voice;
        let proposer = self.voter.acceptor().accepted().map(|accepted| accepted.ballot.proposer);
        let has_it = proposer == Some(seat) && view.seats[usize::from(seat)].incarnation == nominee;
        if !(election.contested || election.overdue) {
            self.round.shown_to = None;
        } else if !has_it
            && self.round.shown_to != Some(nominee)
            && self.show_vote(now, net, view, nominee)
        {
            self.round.shown_to = Some(nominee);
        }
    }

    /// Shows a vote that has got nowhere to those whom it would seat. In a small call one of them may
    /// be the only one who reaches all the voters, and without a seat it is no relay.
    pub(super) fn show_vote_to_entrants(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        election: &Election,
    ) {
        let stuck =
            (election.overdue || election.contested) && self.open_for(now) > self.ballot_patience();
        let due = view.seats.len() <= FEW && !self.round.shown_to_entrants;
        let accepted = self.voter.acceptor().accepted();
        let Some(step) = accepted.filter(|_| due && stuck).map(|it| it.step.clone()) else {
            return;
        };
        self.round.shown_to_entrants = true;
        for claim in
            step.requests().map(|it| &it.claim).filter(|it| view.seat(&it.device).is_none())
        {
            let address = self.notes.addresses.get(&claim.device).copied();
            self.presence.meet(now, net, (claim.device, claim.incarnation), address);
            let seating = Message::Seating(view.number, vec![step.clone()], Vec::new());
            // A vote that overtook its step could not be counted.
            let both = Vec::from_iter([seating].into_iter().chain(self.saved_vote(view)));
            self.send_parcel(now, net, claim.incarnation, &both);
        }
    }

    /// The tally of `ballot`, if we know its step: we last voted in it, or have no seat and were shown it.
    pub(super) fn recount(&mut self, view: &Arc<View>, ballot: Ballot) -> Option<&mut Tally> {
        let step = match view.seat(&self.me.0) {
            Some(_) => &self.voter.acceptor().accepted().filter(|it| it.ballot == ballot)?.step,
            None => &self.round.proposals.first()?.1,
        };
        if self.round.recount.as_ref().is_none_or(|tally| tally.ballot() != ballot) {
            self.round.recount = Tally::new(view.clone(), ballot, step.clone());
        }
        self.round.recount.as_mut()
    }
}
