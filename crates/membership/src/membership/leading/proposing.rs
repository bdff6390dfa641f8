//! The second phase: sending a proposal, counting its votes, and announcing the result.

use std::sync::Arc;

use muster_consensus::{Chosen, Step, Tally, Warrant};
use muster_link::{Time, wire};

use crate::campaign::{Campaign, Effort};
use crate::history::Chain;
use crate::membership::Membership;
use crate::message::{Message, Paxos, Proposed};
use crate::tuning::THIN_FOLLOWERS;
use crate::{Ballot, Trace, View, Vote};

impl Membership {
    pub(super) fn propose(
        &mut self,
        now: Time,
        view: &Arc<View>,
        (ballot, warrant): (Ballot, Warrant),
        step: Arc<Step>,
        next: Arc<View>,
    ) {
        let proposal = self.voter.propose(ballot, warrant, step.clone());
        let Some((proposal, tally)) = proposal.zip(Tally::new(view.clone(), ballot, step.clone()))
        else {
            self.round.campaign = Campaign::Idle { until: now };
            return;
        };
        self.trace(Trace::Proposed(next.clone()));
        let shelved = self
            .key
            .shelved(&step.keying)
            .map(|shelved| (shelved.keying.clone(), shelved.tree.clone()));
        let proposed = Arc::new(Proposed {
            proposal,
            keying: shelved.clone().map(|(keying, _)| keying),
            addresses: self.hints(&next, |seat| seat.since == next.number),
        });
        let message = Message::Paxos(self.number(), Paxos::Propose(proposed.clone()));
        self.broadcast(now, message);
        // The Welcome and the tree are large, so they travel while the members vote.
        let affordable = !self.assign_escorts(now, &next, &step);
        if let Some((keying, tree @ Some(_))) = shelved.filter(|_| affordable) {
            let keys = Message::Keys(next.number, keying, tree);
            step.requests()
                .for_each(|request| self.send(now, request.claim.incarnation, keys.clone()));
        }
        self.round.campaign = Campaign::Proposing(Effort::new(now, ballot), proposed, tally);
    }

    pub(in crate::membership) fn count_vote(
        &mut self,
        now: Time,
        view: &Arc<View>,
        ballot: Ballot,
        vote: Vote,
    ) {
        let count = Tally::add;
        #[cfg(feature = "sabotage")]
        let count =
            if self.who.probe.breaks(crate::Sabotage::SkipVote) { Tally::skip } else { count };
        let (tally, ours) = match &mut self.round.campaign {
            Campaign::Proposing(_, _, tally) if tally.ballot() == ballot => (Some(tally), true),
            _ => (self.recount(view, ballot), false),
        };
        if let Some(chosen) = tally.and_then(|tally| count(tally, vote)) {
            if !ours {
                self.trace(Trace::Rare("recount"));
            }
            self.announce(now, view, chosen);
        }
    }

    fn announce(&mut self, now: Time, view: &View, chosen: Chosen) {
        let (next, certified) = (chosen.view(), chosen.certified());
        self.trace(Trace::Chosen(next.clone()));
        self.ask(
            now,
            0,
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
            self.hints(next, |seat| seat.since == next.number),
        ));
        followers.iter().for_each(|follower| self.links.send(now, follower, &chain));
        self.install(now, chosen);
        self.settle(now, &Vec::new());
    }
}
