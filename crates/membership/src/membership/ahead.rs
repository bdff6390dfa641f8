//! A member's side of voting [ahead](muster_consensus::Ahead), so that a request for a seat need not
//! wait for the view that is in flight.

use std::collections::VecDeque;
use std::sync::Arc;

use muster_base::{Incarnation, Time};
use muster_consensus::{Ahead, MAX_AHEAD, Step};
use muster_keys::Holder;
use muster_net::{CROWD, Net};

use super::Membership;
use crate::message::{Message, Paxos, Proposed};
use crate::record::{AfterWrite, RecordItem};
use crate::{View, ViewNumber, Vote};

/// The most votes that wait: one of each seat for each view.
const MAX_VOTES: usize = (1 + MAX_AHEAD) * CROWD;

/// What concerns the views after the next.
#[derive(Default)]
pub(super) struct Pipeline {
    /// Those that are proposed, in order.
    pub later: VecDeque<Later>,
    /// Messages that have overtaken a proposal or a certificate. Unlike others that are early, they do
    /// not show that their sender has a later view.
    waiting: VecDeque<(Incarnation, Message)>,
    /// How many views in a row were proposed ahead.
    pub run: usize,
}

/// A view that is proposed ahead.
pub(super) struct Later {
    pub view: Arc<View>,
    pub step: Arc<Step>,
    /// The proposal if it is ours, and when it left.
    pub ours: Option<(Arc<Proposed>, Time)>,
}

/// Undecided views with their steps, each on top of the one before.
pub(super) struct Open(pub Vec<(Arc<View>, Arc<Step>)>);

impl Open {
    pub fn borrowed(&self) -> Vec<(&View, &Step)> {
        self.0.iter().map(|(view, step)| (&**view, &**step)).collect()
    }

    pub fn last(&self) -> Option<&Arc<View>> {
        self.0.last().map(|(view, _)| view)
    }
}

impl Membership {
    /// The newest proposal for the next view, and those on top of it.
    pub(super) fn open_views(&self) -> Open {
        let Some(first) = self.round.proposals.first() else { return Open(Vec::new()) };
        let later = &self.pipeline.later;
        let follows = later.front().is_some_and(|it| it.view.previous == first.0.hash());
        let later = later.iter().filter(|_| follows).map(|it| (it.view.clone(), it.step.clone()));
        Open([first.clone()].into_iter().chain(later).collect())
    }

    /// Whether we have no seat, and the last of those has one for us.
    pub(super) fn is_being_seated(&self) -> bool {
        self.view().is_some_and(|it| it.seat_of(self.me).is_none())
            && self.open_views().last().is_some_and(|it| it.seat_of(self.me).is_some())
    }

    /// Takes part of the vote in a view that we lack.
    pub(super) fn handle_early(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        sender: Holder,
        number: ViewNumber,
        paxos: Paxos,
    ) {
        let (open, depth) = (self.open_views(), (number.0 - self.number().0) as usize);
        match &paxos {
            // Its proposer may have had certificates that are still on their way to us.
            Paxos::Propose(proposed)
                if proposed.proposal.step().is_ahead() && depth <= 2 * MAX_AHEAD + 1 =>
            {
                self.handle_sign(sender.1, ViewNumber(number.0.saturating_sub(MAX_AHEAD as u32)));
                let follows = depth == open.0.len() && depth <= MAX_AHEAD;
                if !(follows && self.handle_proposal_ahead(now, net, &open, proposed).is_some()) {
                    let is_rival = |it: &Message| matches!(it, Message::Paxos(its, Paxos::Propose(_)) if *its == number);
                    self.pipeline.waiting.retain(|(_, message)| !is_rival(message));
                    self.keep_waiting(sender, Message::Paxos(number, paxos))
                }
            }
            Paxos::Vote(..) if depth < open.0.len() => {
                self.keep_waiting(sender, Message::Paxos(number, paxos))
            }
            _ => self.park(now, sender, number, Message::Paxos(number, paxos)),
        }
    }

    /// Keeps a message until there is a new proposal or view.
    pub(super) fn keep_waiting(&mut self, sender: Holder, message: Message) {
        if self.may_know_better(&sender.0) {
            let waiting = &mut self.pipeline.waiting;
            waiting.drain(..waiting.len().saturating_sub(MAX_VOTES));
            waiting.push_back((sender.1, message));
        }
    }

    pub(super) fn retry_waiting(&mut self) {
        self.stirred |= !self.pipeline.waiting.is_empty();
        self.inbox.append(&mut self.pipeline.waiting);
    }

    /// `None` if it does not follow from the `open` views, or not yet.
    fn handle_proposal_ahead(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        open: &Open,
        proposed: &Proposed,
    ) -> Option<()> {
        let fits = Ahead::allows(&open.borrowed(), &proposed.proposal.step().changes);
        let within = open.last().filter(|_| fits)?;
        let warranted = proposed.proposal.check(within)?;
        let (next, step) = (warranted.next().clone(), proposed.proposal.step().clone());
        let ahead = Ahead::new(&open.borrowed(), warranted)?;
        self.prepare_for(now, net, within, &next, proposed);
        self.pipeline.later.truncate(open.0.len() - 1);
        self.pipeline.later.push_back(Later { view: next.clone(), step, ours: None });
        self.retry_waiting();
        if self.may_vote()
            && let Some(vote) = self.voter.vote_ahead(within, &ahead)
        {
            self.answer_ahead(now, net, (within, &next), proposed, vote);
        }
        Some(())
    }

    /// Save, then speak.
    pub(super) fn answer_ahead(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (within, next): (&View, &Arc<View>),
        proposed: &Proposed,
        vote: Vote,
    ) {
        let ballot = proposed.proposal.ballot();
        let proposer = within.seats[usize::from(ballot.proposer)].incarnation;
        let vote = Message::Paxos(within.number, Paxos::Vote(ballot, vote));
        let held = [AfterWrite::Voted(next.clone(), ballot), AfterWrite::Send(proposer, vote)];
        self.save(RecordItem::Ahead(self.voter.ahead().clone()), held);
        self.copy_votes(now, net, next, proposed);
    }

    /// Takes up what was proposed on top of `view`, which we have just entered, and forgets the rest.
    pub(super) fn advance_pipeline(&mut self, now: Time, view: &Arc<View>) {
        let later = &mut self.pipeline.later;
        let next =
            std::iter::from_fn(|| later.pop_front()).find(|it| it.view.previous == view.hash());
        self.pipeline.run = next.as_ref().map_or(0, |_| self.pipeline.run + 1);
        if let Some(Later { view: next, step, ours }) = next {
            self.note_proposal(&next, &step);
            self.round.unstaged = Some(now);
            ours.into_iter().for_each(|(proposed, at)| self.resume_ballot(view, proposed, at));
        }
        self.retry_waiting();
    }
}
