//! Who has said what, and what can happen next.
//!
//! Messages need no queue: one that was sent can be taken at any later time, or never. Nor do
//! forgeries need to be sent: whatever the hostile could sign is there whenever it would count.

use std::collections::BTreeSet;

use muster_consensus::Ballot;

use crate::cast::{Call, Cast, Id, THIEF};
use crate::{Model, Rule};

/// What a member can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// Promise this round.
    Promise(u32),
    /// Propose in this round.
    Propose(u32),
    /// Give round 0 to the nominee.
    HandOver,
    /// Vote in this round.
    Vote(u32),
    /// Restart, with some disk.
    Restart,
    /// Let the device's other running life act.
    Twin,
}

#[derive(Clone, Hash)]
pub(crate) struct State {
    /// The running incarnation of each seat's device.
    voters: Vec<Id>,
    /// The other life of each, which runs beside it.
    twins: Vec<Option<Id>>,
    /// What each had on its disk after its first vote.
    backups: Vec<Option<Id>>,
    restarts: u8,
    handed_over: bool,
    promises: BTreeSet<(u32, Id)>,
    proposals: BTreeSet<(u32, Id)>,
    /// Each with its proposal.
    votes: BTreeSet<(Id, Id)>,
    /// The first proposal to have a certificate.
    chosen: Option<Id>,
}

/// Two successors have certificates.
pub(crate) struct Fork;

type Steps = Vec<((u8, Act), State)>;

impl State {
    pub fn new(model: &Model, cast: &mut Cast) -> Self {
        let (promises, proposals, votes) = Default::default();
        Self {
            voters: (0..model.members).map(|seat| cast.start(seat, 0, None)).collect(),
            twins: vec![None; model.members.into()],
            backups: vec![None; model.members.into()],
            restarts: 0,
            handed_over: false,
            promises,
            proposals,
            votes,
            chosen: None,
        }
    }

    pub fn is_decided(&self) -> bool {
        self.chosen.is_some()
    }

    /// Counts the votes for every proposal, with all that the hostile can add.
    pub fn count(&mut self, model: &Model, cast: &mut Cast) -> Result<(), Fork> {
        let voted: BTreeSet<_> = self.votes.iter().map(|(proposal, _)| *proposal).collect();
        // The first certificate changes who is hostile.
        for &proposal in voted.iter().chain(&voted) {
            let next = cast.next_view(proposal).hash();
            if self.chosen.is_some_and(|chosen| cast.next_view(chosen).hash() == next) {
                continue;
            }
            let mut votes: Vec<_> = of(&self.votes, proposal).collect();
            for (_, forger) in self.hostile(model, cast) {
                votes.extend(cast.call(Call::ForgeVotes(forger, proposal)).iter().map(|it| it.1));
            }
            if cast.is_chosen(proposal, votes) && self.chosen.replace(proposal).is_some() {
                return Err(Fork);
            }
        }
        Ok(())
    }

    /// The keys in hostile hands, each with its seat.
    fn hostile(&self, model: &Model, cast: &mut Cast) -> Vec<(u8, Id)> {
        let Some(chosen) = self.chosen else { return Vec::new() };
        let copied = (model.rule == Rule::SeatKeyCopied).then_some(model.members - 1);
        let running = cast.expels(chosen).or(copied);
        let running = running.map(|seat| (seat, cast.life(self.voters[usize::from(seat)])));
        let disks = (0..model.members).map(|seat| (seat, THIEF));
        disks.chain(running).map(|(seat, life)| (seat, cast.start(seat, life, None))).collect()
    }

    /// Each step that can happen now, and the state after it.
    pub fn steps(&self, model: &Model, cast: &mut Cast) -> Steps {
        let (hostile, mut steps) = (self.hostile(model, cast), Vec::new());
        let mut proposals = self.proposals.clone();
        for (round, (seat, _)) in (0..).zip(&model.rounds) {
            let ballot = Ballot { round, proposer: (*seat).into() };
            self.promise(cast, ballot, &mut steps);
            let mut promises: Vec<_> = of(&self.promises, round).collect();
            for &(_, forger) in hostile.iter().filter(|_| round > 0) {
                for call in [Call::ForgePromises(forger, ballot), Call::Promise(forger, ballot)] {
                    promises.extend(cast.call(call).iter().map(|it| it.1));
                }
            }
            promises.sort_unstable();
            promises.dedup();
            for &(_, forger) in hostile.iter().filter(|(its, _)| its == seat) {
                let forged =
                    cast.call(Call::ForgeProposals(forger, ballot, promises.clone(), None));
                proposals.extend(forged.iter().map(|it| (round, it.1)));
            }
            self.propose(cast, ballot, promises, None, &mut steps);
        }
        if let Some(nominee) = model.nominee {
            self.hand_over(model, cast, nominee, &mut steps);
            let real = self.handed_over.then(|| cast.start(0, 0, None));
            let forged = hostile.iter().filter(|(seat, _)| *seat == 0).map(|it| it.1);
            for leader in forged.chain(real) {
                self.propose(
                    cast,
                    Ballot::zero(nominee.into()),
                    Vec::new(),
                    Some(leader),
                    &mut steps,
                );
                for &(_, forger) in hostile.iter().filter(|(seat, _)| *seat == nominee) {
                    let call = Call::ForgeProposals(
                        forger,
                        Ballot::zero(nominee.into()),
                        vec![],
                        Some(leader),
                    );
                    proposals.extend(cast.call(call).iter().map(|it| (0, it.1)));
                }
            }
        }
        for seat in 0..model.members {
            proposals.iter().for_each(|proposal| self.vote(cast, seat, *proposal, &mut steps));
            self.restart(model, cast, seat, &mut steps);
        }
        steps
    }

    fn after(&self, seat: u8, voter: Id) -> Self {
        let mut next = self.clone();
        next.voters[usize::from(seat)] = voter;
        next
    }

    fn promise(&self, cast: &mut Cast, ballot: Ballot, steps: &mut Steps) {
        for (voter, seat) in self.voters.iter().zip(0..) {
            for &(voter, promise) in cast.call(Call::Promise(*voter, ballot)).iter() {
                let mut next = self.after(seat, voter);
                next.promises.insert((ballot.round, promise));
                steps.push(((seat, Act::Promise(ballot.round)), next));
            }
        }
    }

    fn propose(
        &self,
        cast: &mut Cast,
        ballot: Ballot,
        promises: Vec<Id>,
        leader: Option<Id>,
        steps: &mut Steps,
    ) {
        let proposer = self.voters[usize::from(ballot.proposer)];
        for &(voter, proposal) in
            cast.call(Call::Propose(proposer, ballot, promises, leader)).iter()
        {
            let mut next = self.after(ballot.proposer as u8, voter);
            next.proposals.insert((ballot.round, proposal));
            steps.push(((ballot.proposer as u8, Act::Propose(ballot.round)), next));
        }
    }

    fn hand_over(&self, model: &Model, cast: &mut Cast, nominee: u8, steps: &mut Steps) {
        for &(leader, _) in cast.call(Call::HandOver(self.voters[0], nominee)).iter() {
            let leader = if model.rule == Rule::ZeroTwice { self.voters[0] } else { leader };
            steps.push(((0, Act::HandOver), Self { handed_over: true, ..self.after(0, leader) }));
        }
    }

    fn vote(&self, cast: &mut Cast, seat: u8, (round, proposal): (u32, Id), steps: &mut Steps) {
        for &(voter, vote) in cast.call(Call::Vote(self.voters[usize::from(seat)], proposal)).iter()
        {
            let mut next = self.after(seat, voter);
            next.votes.insert((proposal, vote));
            next.backups[usize::from(seat)].get_or_insert(voter);
            steps.push(((seat, Act::Vote(round)), next));
        }
    }

    fn restart(&self, model: &Model, cast: &mut Cast, seat: u8, steps: &mut Steps) {
        let voter = self.voters[usize::from(seat)];
        let disks = [None, Some(voter), self.backups[usize::from(seat)]];
        for disk in disks.into_iter().filter(|_| self.restarts < model.restarts) {
            let mut next = self.after(seat, cast.start(seat, cast.life(voter) + 1, disk));
            next.restarts += 1;
            if model.twins {
                next.twins[usize::from(seat)].get_or_insert(voter);
            }
            steps.push(((seat, Act::Restart), next));
        }
        if let Some(twin) = self.twins[usize::from(seat)] {
            let mut next = self.after(seat, twin);
            next.twins[usize::from(seat)] = Some(voter);
            steps.push(((seat, Act::Twin), next));
        }
    }
}

/// The second halves of the pairs whose first half is `key`.
fn of<K: Copy + Ord>(pairs: &BTreeSet<(K, Id)>, key: K) -> impl Iterator<Item = Id> {
    pairs.range((key, 0)..=(key, Id::MAX)).map(|(_, id)| *id)
}
