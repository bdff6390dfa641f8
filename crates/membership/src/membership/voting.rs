//! A member's side of the vote: promising, voting, and learning the result.

use std::sync::Arc;

use muster_consensus::{Accepted, Attempt, Promise, Proposal, Step};
use muster_keys::Holder;
use muster_link::Time;

use super::Membership;
use super::election::Election;
use crate::history::Certified;
use crate::message::{Message, Paxos};
use crate::record::{Held, Item};
use crate::tuning::PROBE_EVERY;
use crate::{Certificate, Sabotage, SeatIndex, Standing, View, ViewNumber, Vote};

/// How many different proposals for one view are remembered.
const MAX_PROPOSALS: usize = 8;

impl Membership {
    pub(super) fn handle_paxos(
        &mut self,
        now: Time,
        sender: Holder,
        number: ViewNumber,
        paxos: Paxos,
    ) {
        let view = match self.view() {
            Some(view) if view.number == number => view.clone(),
            Some(view) if view.number > number => {
                return self.handle_late(now, sender, number, paxos);
            }
            _ => return self.park(now, sender, number, Message::Paxos(number, paxos)),
        };
        match (paxos, view.index(&sender.0)) {
            (Paxos::Propose(proposal), _) => {
                self.handle_proposal(now, &view, &proposal, sender == self.me)
            }
            (Paxos::Certified(hash, certificate), _) => {
                self.handle_sign(sender.1, number.next());
                self.round.certificate = Some((hash, certificate));
                self.try_certificate(now, &view);
            }
            (Paxos::Prepare(attempt), Some(seat))
                if attempt.ballot.proposer == seat && attempt.proposer == sender.1 =>
            {
                self.round.highest = self.round.highest.max(attempt.ballot.round);
                self.show_vote(now, &view, sender.1);
                // One that we do not agree to must not hide the leader's, to which we always do.
                if self.round.prepare.as_ref().is_none_or(|(held, _)| {
                    held.ballot.proposer == seat
                        || held.ballot < attempt.ballot
                        || view.leader == sender.0
                }) {
                    self.round.prepare = Some((attempt, now));
                }
            }
            (Paxos::Promise(ballot, promise, accepted), Some(seat)) if promise.seat == seat => {
                self.count_promise(now, &view, ballot, promise, accepted);
            }
            (Paxos::Vote(ballot, vote), Some(seat)) if vote.seat == seat => {
                self.count_vote(now, &view, ballot, vote)
            }
            (Paxos::Busy(ballot), Some(_)) => self.handle_busy(now, sender.0, ballot),
            (Paxos::Overdue(device), Some(_)) => self.handle_overdue(now, &device),
            (Paxos::Handover(signature), Some(_)) => self.handle_handover(&view, signature),
            _ => {}
        }
    }

    /// The sender is behind, or its proposal was overtaken by the certificate.
    fn handle_late(&mut self, now: Time, sender: Holder, number: ViewNumber, paxos: Paxos) {
        match paxos {
            Paxos::Propose(proposal) if self.key.keyed() <= number => {
                self.shelve_keying(now, number, &proposal)
            }
            Paxos::Propose(_) | Paxos::Prepare(_) | Paxos::Busy(_) => {
                self.links.probe(now, &sender.1)
            }
            _ => {}
        }
    }

    /// Promises only if we agree that a takeover is called for. So the first phase is also the
    /// question whether the others agree, and one member with a bad link disturbs nobody.
    pub(super) fn answer_prepare(&mut self, now: Time, view: &View, election: &Election) {
        // A promise costs only the vote in round 0, which these have lost already.
        let costs_nothing = view.seat_of(self.me).is_none()
            || self.acceptor.promised().is_some_and(|ballot| ballot.round > 0);
        let agrees = |(attempt, came_at): &mut (Attempt, Time)| {
            let from_leader = view.index(&view.leader) == Some(attempt.ballot.proposer);
            let bears_out = election.overdue && now - *came_at < PROBE_EVERY;
            costs_nothing || from_leader || election.contested || bears_out
        };
        if let Some((attempt, _)) = self.round.prepare.take_if(agrees) {
            self.promise(now, view, &attempt);
        }
    }

    pub(super) fn promise(&mut self, now: Time, view: &View, attempt: &Attempt) {
        let Some(voter) = self.voter(now, view, attempt) else { return };
        // So a member whose expulsion is chosen never gets a quorum's promises to misreport.
        let doubted = self
            .acceptor
            .doubted()
            .contains(&view.seats[usize::from(attempt.ballot.proposer)].device);
        if doubted || attempt.ballot.round == 0 || !self.acceptor.promise(attempt.ballot) {
            return;
        }
        let accepted = self.acceptor.accepted();
        let report = accepted.map(|accepted| (accepted.ballot, accepted.view));
        let promise = Promise::new(view, attempt.ballot, voter, report, &self.who.identity);
        let keying =
            |step: &Step| self.key.shelved(&step.keying).map(|shelved| shelved.keying.clone());
        let value = accepted.map(|accepted| (accepted.step.clone(), keying(&accepted.step)));
        self.answer(now, view, attempt, Paxos::Promise(attempt.ballot, promise, value), None);
    }

    fn handle_proposal(&mut self, now: Time, view: &Arc<View>, proposal: &Proposal, ours: bool) {
        let Some(next) = proposal.next_view(view).map(Arc::new) else { return };
        let Proposal { attempt, step, .. } = proposal;
        if !(ours || proposal.is_warranted(view, &next) && step.is_signed(view)) {
            return;
        }
        self.round.highest = self.round.highest.max(attempt.ballot.round);
        if !self.round.proposals.iter().any(|(known, _)| known.hash() == next.hash()) {
            self.round.proposals.truncate(MAX_PROPOSALS - 1);
            self.round.proposals.insert(0, (next.clone(), step.clone()));
        }
        self.vote(now, view, proposal, &next);

        // By the time of the certificate, links to the newcomers are proven and the key is ready.
        self.note_addresses(&next, &proposal.addresses);
        for claim in step.requests().map(|request| &request.claim) {
            let address = self.notes.addresses.get(&claim.device).copied();
            self.presence.meet(now, &mut self.links, (claim.device, claim.incarnation), address);
        }
        self.shelve_keying(now, view.number, proposal);
        self.stage(now, &next, step);
        self.welcome(now, &next, step);
        self.try_certificate(now, view);
    }

    fn vote(&mut self, now: Time, view: &View, proposal: &Proposal, next: &Arc<View>) {
        let Proposal { attempt, step, .. } = proposal;
        let Some((seat, standing)) = self.voter(now, view, attempt) else { return };
        let vote = Vote::new(next, attempt.ballot, seat, standing, &self.who.identity);
        let accepted =
            Accepted { ballot: attempt.ballot, view: next.hash(), step: step.clone(), vote };
        if self.acceptor.accept(accepted) {
            let voted = Held::Voted(next.clone(), attempt.ballot);
            self.answer(now, view, attempt, Paxos::Vote(attempt.ballot, vote), Some(voted));
        }
    }

    /// Our seat and standing, if we may answer `attempt`. Tells its proposer if it is outbid.
    fn voter(
        &mut self,
        now: Time,
        view: &View,
        attempt: &Attempt,
    ) -> Option<(SeatIndex, Standing)> {
        let seat = view.index(&self.me.0).filter(|_| {
            !(self.retired || self.has_closed())
                && self.record.as_ref().is_none_or(|record| record.is_writable())
        })?;
        if let Some(higher) = self.acceptor.outbids(attempt.ballot) {
            self.send(now, attempt.proposer, Message::Paxos(view.number, Paxos::Busy(higher)));
            return None;
        }
        match view.seat_of(self.me) {
            Some(_) => Some((seat, Standing::Sure)),
            None if attempt.ballot.round == 0 || !attempt.roll.contains(&self.me.1) => None,
            None => Some((seat, Standing::Restarted)),
        }
    }

    /// Save, then speak.
    fn answer(
        &mut self,
        now: Time,
        view: &View,
        attempt: &Attempt,
        answer: Paxos,
        also: Option<Held>,
    ) {
        // A request that is repeated while we write must not queue a second write behind the first.
        let same = |held: &Message| match (held, &answer) {
            (Message::Paxos(number, Paxos::Promise(ballot, ..)), Paxos::Promise(..))
            | (Message::Paxos(number, Paxos::Vote(ballot, _)), Paxos::Vote(..)) => {
                (*number, *ballot) == (view.number, attempt.ballot)
            }
            _ => false,
        };
        if self.record.as_ref().is_some_and(|record| record.holds_answer(same)) {
            return;
        }
        self.round.answered_at = Some(now);
        let answer = Held::Send(attempt.proposer, Message::Paxos(view.number, answer));
        let held = also.into_iter().chain([answer]);
        match self.record {
            Some(_) => self.save(Item::Acceptor(self.acceptor.clone()), held),
            // It only breaks a tie, and nothing relies on its memory.
            None => self.release(now, held.collect()),
        }
    }

    fn try_certificate(&mut self, now: Time, view: &View) {
        let Some((hash, _)) = &self.round.certificate else { return };
        let Some((next, step)) =
            self.round.proposals.iter().find(|(next, _)| next.hash() == *hash).cloned()
        else {
            return;
        };
        let (_, certificate) = self.round.certificate.take().expect("just seen");
        if self.believes(&certificate, view, &next) {
            self.install(now, next, Arc::new(Certified { step, certificate }));
            self.settle(now, &Vec::new());
        }
    }

    pub(super) fn believes(&self, certificate: &Certificate, view: &View, next: &View) -> bool {
        certificate.certifies(view, next) || self.who.probe.breaks(Sabotage::SkipVote)
    }
}
