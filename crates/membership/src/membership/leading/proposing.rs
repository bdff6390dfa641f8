//! The second phase: sending a proposal, counting its votes, and announcing the result.

use std::sync::Arc;

use muster_consensus::{Attempt, Proposal, Step, Warrant};
use muster_link::{Time, wire};

use crate::campaign::{Campaign, Count, Effort, Tally};
use crate::history::{Certified, Chain};
use crate::membership::Membership;
use crate::message::{Message, Paxos};
use crate::tuning::THIN_FOLLOWERS;
use crate::{Ballot, Sabotage, Trace, View, Vote};

impl Membership {
    pub(super) fn propose(
        &mut self,
        now: Time,
        attempt: Attempt,
        warrant: Warrant,
        step: Arc<Step>,
        next: Arc<View>,
    ) {
        self.trace(Trace::Proposed(next.clone()));
        let shelved = self
            .key
            .shelved(&step.keying)
            .map(|shelved| (shelved.keying.clone(), shelved.tree.clone()));
        let proposal = Arc::new(Proposal {
            signature: Proposal::sign(&attempt, &next, &self.who.identity),
            attempt: attempt.clone(),
            warrant,
            keying: shelved.clone().map(|(keying, _)| keying),
            addresses: self.hints(&next, |seat| seat.since == next.number),
            step: step.clone(),
        });
        let message = Message::Paxos(self.number(), Paxos::Propose(proposal.clone()));
        self.broadcast(now, message);
        // The Welcome and the tree are large, so they travel while the members vote.
        let affordable = !self.assign_escorts(now, &next, &step);
        if let Some((keying, tree @ Some(_))) = shelved.filter(|_| affordable) {
            let keys = Message::Keys(next.number, keying, tree);
            step.requests()
                .for_each(|request| self.send(now, request.claim.incarnation, keys.clone()));
        }
        let count = Count { proposal, tally: Tally::new(attempt.ballot, step, next) };
        self.round.campaign = Campaign::Proposing(Effort::new(now, attempt), count);
    }

    pub(in crate::membership) fn count_vote(
        &mut self,
        now: Time,
        view: &View,
        ballot: Ballot,
        vote: Vote,
    ) {
        let skips_vote = self.who.probe.breaks(Sabotage::SkipVote);
        let (tally, ours) = match &mut self.round.campaign {
            Campaign::Proposing(effort, count) if effort.attempt.ballot == ballot => {
                (Some(&mut count.tally), true)
            }
            _ => (self.recount(view, ballot), false),
        };
        let Some(Tally { step, next, certificate }) = tally else { return };
        let Err(at) = certificate.votes.binary_search_by_key(&vote.seat, |counted| counted.seat)
        else {
            return;
        };
        if !vote.is_signed(&view.seats[usize::from(vote.seat)].device, next, ballot) {
            return;
        }
        certificate.votes.insert(at, vote);
        if certificate.is_quorum(view, next) || skips_vote {
            let certified = Certified { step: step.clone(), certificate: certificate.clone() };
            let next = next.clone();
            if !ours {
                self.trace(Trace::Rare("recount"));
            }
            self.announce(now, view, next, Arc::new(certified));
        }
    }

    fn announce(&mut self, now: Time, view: &View, next: Arc<View>, certified: Arc<Certified>) {
        self.trace(Trace::Chosen(next.clone()));
        self.broadcast_to_others(
            now,
            &Message::Paxos(
                view.number,
                Paxos::Certified(next.hash(), certified.certificate.clone()),
            ),
        );
        // Those who wait for a seat follow the chain, so that nothing is missing when theirs comes.
        let waiting = self.agenda.applications().map(|application| &*application.request);
        let mut followers: Vec<_> = waiting
            .filter(|request| self.is_admitted(view, request))
            .chain(certified.step.requests())
            .map(|request| request.claim.incarnation)
            .collect();
        followers.sort_unstable();
        followers.dedup();
        if self.links.uplink().is_some() {
            followers =
                certified.step.requests().map(|request| request.claim.incarnation).collect();
            let told = followers.split_off(followers.len().min(THIN_FOLLOWERS));
            told.iter().for_each(|entrant| self.links.probe(now, entrant));
        }
        let chain = Chain { after: view.number, base: None, steps: vec![certified.clone()] };
        let chain = wire::encode(&Message::Chain(
            chain,
            self.hints(&next, |seat| seat.since == next.number),
        ));
        followers.iter().for_each(|follower| self.links.send(now, follower, &chain));
        self.install(now, next, certified);
        self.settle(now, &Vec::new());
    }

    /// Sends every member, this one too, something that may be taken from whoever passes it on.
    pub(in crate::membership) fn broadcast(&mut self, now: Time, message: Message) {
        self.broadcast_to_others(now, &message);
        self.send(now, self.me.1, message);
    }

    fn broadcast_to_others(&mut self, now: Time, message: &Message) {
        let others =
            self.presence.seats().iter().map(|seat| seat.voice).filter(|voice| *voice != self.me.1);
        self.links.broadcast(now, &others.collect::<Vec<_>>(), &wire::encode(message));
    }
}
