//! Proposing seats on top of the views that are in flight.

use std::sync::Arc;

use muster_base::{Time, wire};
use muster_consensus::{Ahead, Change, Step, Tally};
use muster_net::{Delivery, Net};

use crate::agenda::Draft;
use crate::campaign::{Campaign, Effort};
use crate::membership::Membership;
use crate::membership::ahead::Later;
use crate::membership::election::Election;
use crate::message::{Message, Paxos, Proposed};
use crate::presence::Reach;
use crate::{Trace, View};

/// After so many views in a row that were proposed ahead, one is not, and can take what those cannot.
const LONGEST_RUN: usize = 12;

impl Membership {
    /// Proposes the seats that are asked for, if all goes well with the views that are in flight.
    pub(super) fn propose_ahead(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        election: &Election,
    ) -> Option<()> {
        let Campaign::Proposing(effort, ..) = &self.round.campaign else { return None };
        let goes_well = effort.outbid_at.is_none()
            && effort.sent_at == effort.began_at
            && self.presence.reach(election.candidates[0]).device == self.me.0
            && self.pipeline.run < LONGEST_RUN
            && self.may_vote();
        let open = goes_well.then(|| self.open_views())?;
        let within = open.last().filter(|it| it.leader == self.me.0 && self.key.is_staged(it))?;
        let is_asked = self.agenda.applications().any(|it| it.request.judge(within).is_ok());
        (is_asked
            && self.all_have_room(now, net)
            && self.voter.has_voted_for(open.0.iter().map(|it| it.0.hash())))
        .then_some(())?;

        let seats = self.reaches_in(within);
        let draft = self.draft_ahead(now, net, within, &seats);
        if draft.entrants.is_empty() || !Ahead::allows(&open.borrowed(), &draft.changes) {
            return None;
        }
        let staying = within.seats.iter().filter(|seat| !draft.changes_seat_of(&seat.device));
        let stay = Vec::from_iter(staying.map(|seat| (seat.device, seat.incarnation)));
        let Draft { mut changes, entrants, .. } = draft;
        changes.push(Change::Ahead);
        (self.companions_due(now, net, within, &entrants) <= now).then_some(())?;
        let (epoch, keying) = self.key.commit(within, &stay, &entrants)?;
        let step =
            Arc::new(Step { changes, leader: self.me.0, ticket: None, keying: keying.digest() });
        let next = Arc::new(step.apply(within)?);
        let warrant = self.leaders_warrant(now, net);
        let (proposal, vote) = self.voter.propose_ahead(&open.borrowed(), warrant, step.clone())?;
        self.key.stage(now, &next, epoch, Arc::new(keying));
        self.trace(Trace::Proposed(next.clone()));
        self.trace(Trace::Rare("ahead"));
        let proposed = Arc::new(self.dress(now, net, proposal, &next));
        self.send_ahead(now, net, within, &proposed);
        self.answer_ahead(now, net, (within, &next), &proposed, vote);
        self.pipeline.later.truncate(open.0.len() - 1);
        self.pipeline.later.push_back(Later { view: next, step, ours: Some((proposed, now)) });
        (self.round.unstaged, self.stirred) = (Some(now), true);
        Some(())
    }

    /// How the seats of the proposed view `within` are reached. Its entrants are not, as yet.
    fn reaches_in(&self, within: &View) -> Vec<Reach> {
        let known = self.presence.seats();
        Vec::from_iter(within.seats.iter().map(|seat| {
            let mut reach = *known.iter().find(|it| it.device == seat.device).unwrap_or(&known[0]);
            if seat.since > self.number() {
                (reach.device, reach.in_touch, reach.has_taken_seat) = (seat.device, false, false);
            }
            reach
        }))
    }

    /// Sends a proposal to the members of `within`. Those whom that seats can take only a plain message.
    fn send_ahead(&self, now: Time, net: &mut dyn Net, within: &View, proposed: &Arc<Proposed>) {
        let bytes = wire::encode(&Message::Paxos(within.number, Paxos::Propose(proposed.clone())));
        let members = self.reaches_in(within).into_iter().filter(|it| it.in_touch);
        let members = Vec::from_iter(members.map(|it| it.voice).filter(|it| *it != self.me.1));
        let entrants = within.seats.iter().filter(|seat| seat.since > self.number());
        let entrants = Vec::from_iter(entrants.map(|seat| seat.incarnation));
        net.send(now, &members, Delivery::Spread, &bytes);
        self.keep_level(now, net, &bytes);
        net.send(now, &entrants, Delivery::Reliable, &bytes);
    }

    /// Goes on with what we `proposed` ahead `at` some time, now that we have entered its `view`.
    pub(in crate::membership) fn resume_ballot(
        &mut self,
        view: &Arc<View>,
        proposed: Arc<Proposed>,
        at: Time,
    ) {
        let (ballot, step) = (proposed.proposal.ballot(), proposed.proposal.step().clone());
        if let Some(tally) = Tally::new(view.clone(), ballot, step) {
            self.round.campaign = Campaign::Proposing(Effort::new(at, ballot), proposed, tally);
        }
    }
}
