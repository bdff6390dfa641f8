//! The second phase: sending a proposal, counting its votes, and announcing the result.

use std::sync::Arc;

use muster_base::Time;
use muster_consensus::{Chosen, MAX_LISTED, MAX_UNSUMMED, Proposal, Step, Tally, Warrant};
use muster_net::{Fact, Net};

use crate::campaign::{Campaign, Effort};
use crate::membership::Membership;
use crate::message::{Message, Paxos, Proposed};
use crate::{Ballot, Seats, Trace, View, ViewNumber, Vote};

/// The most members whose majority's Ed25519 votes fit one datagram, relayed or multicast.
const LISTED_IN_A_DATAGRAM: usize = 31;

impl Membership {
    pub(super) fn propose(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &Arc<View>,
        (ballot, warrant): (Ballot, Warrant),
        step: Arc<Step>,
        next: Arc<View>,
    ) {
        let warrant = match warrant {
            Warrant::Leader => self.leaders_warrant(now, net),
            other => other,
        };
        let proposal = self.voter.propose(ballot, warrant, step.clone());
        let Some((proposal, tally)) = proposal.zip(Tally::new(view.clone(), ballot, step.clone()))
        else {
            self.round.campaign = Campaign::Idle { until: now };
            return;
        };
        self.trace(Trace::Proposed(next.clone()));
        let proposed = Arc::new(self.dress(now, net, proposal, &next));
        let message = Message::Paxos(self.number(), Paxos::Propose(proposed.clone()));
        self.broadcast(now, net, message);
        self.round.campaign = Campaign::Proposing(Effort::new(now, ballot), proposed, tally);
    }

    /// Ed25519 votes trade bytes for processor time. That pays if all have room for them, and either they
    /// take no second datagram or we are short of time: see `journal/listed-votes.md`.
    pub(super) fn leaders_warrant(&self, now: Time, net: &dyn Net) -> Warrant {
        let pressure = net.pressure(now);
        let is_short = pressure.starved || pressure.slow;
        let most = if is_short { MAX_LISTED } else { LISTED_IN_A_DATAGRAM };
        let seats = self.presence.seats().len();
        let pays = (MAX_UNSUMMED + 1..=most).contains(&seats) && self.links_have_room(now, net);
        if pays { Warrant::HurriedLeader } else { Warrant::Leader }
    }

    /// Adds what members need to act on a `proposal` of `next`.
    pub(super) fn dress(
        &self,
        now: Time,
        net: &mut dyn Net,
        proposal: Proposal,
        next: &View,
    ) -> Proposed {
        let counters = self.counters(now, net, next);
        net.note(
            now,
            Fact::Awaited(counters.len() > 1 || !counters.is_empty() && self.seats_a_side(next)),
        );
        Proposed {
            keying: self.key.keying(proposal.step()),
            addresses: self.hints(net, next, |seat| seat.since == next.number),
            counters,
            ..Proposed::bare(proposal)
        }
    }

    /// Our proposals, while they are being voted on.
    pub(in crate::membership) fn own_proposals(&self) -> Vec<Message> {
        let Campaign::Proposing(_, first, _) = &self.round.campaign else { return Vec::new() };
        let later = self.pipeline.later.iter().map_while(|it| Some(&it.ours.as_ref()?.0));
        let all = [first].into_iter().chain(later).cloned().zip(self.number().0..);
        all.map(|(it, number)| Message::Paxos(ViewNumber(number), Paxos::Propose(it))).collect()
    }

    pub(in crate::membership) fn count_vote(
        &mut self,
        now: Time,
        net: &mut dyn Net,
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
            self.announce(now, net, view, chosen);
        }
    }

    fn announce(&mut self, now: Time, net: &mut dyn Net, view: &View, chosen: Chosen) {
        let (next, certified) = (chosen.view(), chosen.certified());
        self.trace(Trace::Chosen(next.clone()));
        let paxos = Paxos::Certified(next.hash(), certified.certificate.clone());
        let message = Message::Paxos(view.number, paxos);
        // Entrants have had all else from their guides.
        for claim in certified.step.requests().map(|request| &request.claim) {
            if view.seat_of((claim.device, claim.incarnation)).is_none() {
                self.send(now, net, claim.incarnation, message.clone());
            }
        }
        self.ask(now, net, Seats::NONE, &message);
        self.install(now, net, chosen);
        self.settle(now, net, &Vec::new());
    }
}
