//! An exhaustive check of voting ahead: three members, over a few views.
//!
//! The leader proposes in every view, ahead and again once it is there. A rival starts round 1 in one of
//! them. Each member may promise, vote, vote ahead, step or jump to a view that is
//! chosen, and restart from its disk. All of that is done by the real [`Voter`].

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_base::{Digest, wire};
use muster_consensus::{
    Ahead, Ballot, BallotPromise, Canvass, MAX_AHEAD, Step, Tally, View, Vote, Voter, Warrant,
    Warranted,
};

use crate::Wish;
use crate::cast::{Id, Shelf, first_view, new_voter, step};

const RIVAL: Ballot = Ballot { round: 1, proposer: 1 };
/// The member who may restart.
const FRAIL: u8 = 2;
/// The kinds of things that are said.
const PROPOSALS: usize = 0;
const VOTES: usize = 1;
const PROMISES: usize = 2;

/// What to check.
#[derive(Clone, Copy, Debug)]
pub struct Pipeline {
    /// How many views may be proposed after the first.
    pub views: u32,
    /// How many views after the first the rival starts its round.
    pub rival_at: u32,
    /// A weakening: members leave their votes ahead behind when they enter a view.
    pub forgets: bool,
}

/// What must not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// Two views of one number are chosen.
    Fork,
    /// There is a vote in a view, though the one [`MAX_AHEAD`] before it is not chosen. Jumps rely on that.
    TooFarAhead,
    /// A member is in a view, and does not know that it or its last life has voted there. Recoveries rely on that.
    ForgottenVote,
}

#[derive(Clone)]
struct Member {
    seat: u8,
    has_restarted: bool,
    view: Id,
    voter: Voter,
    /// The proposals that it has made, those that it has voted for, and its promises.
    said: [BTreeSet<Id>; 3],
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Move {
    Enter(Id),
    Restart,
    Promise,
    /// With these promises, or in round 0 without.
    Propose(Vec<Id>),
    ProposeAhead,
    Vote(Id),
}

struct Proposed {
    within: Id,
    next: Id,
    ballot: Ballot,
    step: Arc<Step>,
    warranted: Warranted,
}

struct World {
    model: Pipeline,
    views: Shelf<Arc<View>>,
    members: Shelf<Member>,
    proposals: Shelf<Proposed>,
    promises: Shelf<(BallotPromise, Option<Arc<Step>>)>,
    votes: HashMap<(Id, u8), Vote>,
    moves: HashMap<(Id, Move), Option<Id>>,
    counted: HashMap<(Id, Vec<u8>), bool>,
}

/// What a search found.
#[derive(Debug, Default)]
pub struct Findings {
    /// Distinct states seen, up to the first fork.
    pub states: usize,
    /// The most views that were chosen while all members were still in the first.
    pub deepest: usize,
    /// All that went wrong.
    pub flaws: BTreeSet<Flaw>,
}

impl Pipeline {
    /// Visits every reachable state, or stops at the first fork.
    pub fn check(self) -> Findings {
        let (votes, moves, counted) = Default::default();
        let (views, members) = (Shelf::new(), Shelf::new());
        let (proposals, promises) = (Shelf::new(), Shelf::new());
        let mut world =
            World { model: self, views, members, proposals, promises, votes, moves, counted };
        let start = [0, 1, 2].map(|seat| world.start(seat));
        let (mut seen, mut frontier) = (HashSet::from_iter([start]), vec![start]);
        let mut findings = Findings::default();
        while let Some(state) = frontier.pop().filter(|_| !findings.flaws.contains(&Flaw::Fork)) {
            let chosen = world.chosen(state);
            findings.flaws.extend(world.flaws(state, &chosen));
            if state.iter().all(|it| world.members.get(*it).view == 0) {
                findings.deepest = findings.deepest.max(chosen.len() - 1);
            }
            for (seat, act) in world.possible(state, &chosen) {
                let Some(after) = world.after(state[seat], act) else { continue };
                let mut next = state;
                next[seat] = after;
                frontier.extend(seen.insert(next).then_some(next));
            }
        }
        Findings { states: seen.len(), ..findings }
    }
}

impl World {
    fn start(&mut self, seat: u8) -> Id {
        let (first, mut voter) = (Arc::new(first_view(3)), new_voter(seat, 0));
        voter.enter(&first);
        let view = self.views.put(wire::encode(&first.hash()), first);
        self.keep(Member { seat, has_restarted: false, view, voter, said: Default::default() })
    }

    fn keep(&mut self, it: Member) -> Id {
        let voter = (it.voter.acceptor(), it.voter.ahead(), it.voter.spent());
        let name = (it.seat, it.has_restarted, it.view, &it.said, voter);
        self.members.put(wire::encode(&name), it)
    }

    fn said(&self, state: [Id; 3], kind: usize) -> BTreeSet<Id> {
        state.iter().flat_map(|it| &self.members.get(*it).said[kind]).copied().collect()
    }

    /// The first view, and those that have a certificate of one that is chosen.
    fn chosen(&mut self, state: [Id; 3]) -> BTreeSet<Id> {
        let mut chosen = BTreeSet::from([0]);
        let mut proposals = Vec::from_iter(self.said(state, VOTES));
        proposals.sort_by_key(|it| self.views.get(self.proposals.get(*it).within).number);
        for id in proposals {
            let members = state.iter().map(|it| self.members.get(*it));
            let voters =
                members.filter(|it| it.said[VOTES].contains(&id)).map(|it| it.seat).collect();
            let Proposed { within, next, ballot, step, .. } = self.proposals.get(id);
            let has_won = self.counted.entry((id, voters)).or_insert_with_key(|(_, voters)| {
                let tally = Tally::new(self.views.get(*within).clone(), *ballot, step.clone());
                let mut tally = tally.expect("it fits");
                voters.iter().any(|seat| tally.add(self.votes[&(id, *seat)]).is_some())
            });
            if *has_won && chosen.contains(within) {
                chosen.insert(*next);
            }
        }
        chosen
    }

    fn flaws(&self, state: [Id; 3], chosen: &BTreeSet<Id>) -> impl Iterator<Item = Flaw> {
        let numbers = BTreeSet::from_iter(chosen.iter().map(|it| self.views.get(*it).number));
        let voted =
            Vec::from_iter(self.said(state, VOTES).into_iter().map(|it| self.proposals.get(it)));
        let parent = |view: &Id| voted.iter().find(|it| it.next == *view).map(|it| it.within);
        let is_rooted = |it: &&Proposed| {
            let line = std::iter::successors(Some(it.within), parent);
            line.take(1 + MAX_AHEAD).any(|view| chosen.contains(&view))
        };
        let has_forgotten = |it: &Member| {
            it.said[VOTES].iter().any(|vote| self.proposals.get(*vote).within == it.view)
                && it.voter.acceptor().accepted().is_none()
        };
        let flaws = [
            (Flaw::Fork, numbers.len() < chosen.len()),
            (Flaw::TooFarAhead, !voted.iter().all(is_rooted)),
            (Flaw::ForgottenVote, state.iter().any(|it| has_forgotten(self.members.get(*it)))),
        ];
        flaws.into_iter().filter_map(|(flaw, is_there)| is_there.then_some(flaw))
    }

    fn possible(&self, state: [Id; 3], chosen: &BTreeSet<Id>) -> Vec<(usize, Move)> {
        let mut moves = vec![
            (0, Move::Propose(Vec::new())),
            (0, Move::ProposeAhead),
            (FRAIL.into(), Move::Restart),
        ];
        let promises = self.said(state, PROMISES);
        for &one in &promises {
            let pairs = promises.range(..one).map(|other| Move::Propose(vec![one, *other]));
            moves.extend(pairs.map(|it| (RIVAL.proposer.into(), it)));
        }
        let votes = self.said(state, PROPOSALS).into_iter().map(Move::Vote);
        for act in votes.chain(chosen.iter().copied().map(Move::Enter)).chain([Move::Promise]) {
            moves.extend((0..3).map(|seat| (seat, act.clone())));
        }
        moves
    }

    fn after(&mut self, member: Id, act: Move) -> Option<Id> {
        if let Some(known) = self.moves.get(&(member, act.clone())) {
            return *known;
        }
        let after = self.make(self.members.get(member).clone(), &act).map(|it| self.keep(it));
        *self.moves.entry((member, act)).or_insert(after)
    }

    fn make(&mut self, mut it: Member, act: &Move) -> Option<Member> {
        let view = self.views.get(it.view).clone();
        let votes = it.voter.acceptor().accepted().into_iter().chain(it.voter.ahead().iter());
        let open = Vec::from_iter(votes.map(|vote| vote.view));
        match act {
            Move::Enter(next) => {
                let entered = Some(self.views.get(*next)).filter(|it| it.number > view.number)?;
                if self.model.forgets {
                    it.voter = it.voter.stolen();
                }
                it.voter.enter(entered);
                it.view = *next;
            }
            Move::Restart => {
                (!std::mem::replace(&mut it.has_restarted, true)).then_some(())?;
                let old = std::mem::replace(&mut it.voter, new_voter(it.seat, 1));
                it.voter.recall(&view, old.acceptor().clone(), old.ahead().clone());
            }
            Move::Promise => {
                (view.number.0 == 1 + self.model.rival_at).then_some(())?;
                let promise = it.voter.promise(RIVAL)?;
                let step = it.voter.acceptor().accepted().map(|vote| vote.step.clone());
                it.said[PROMISES]
                    .insert(self.promises.put(wire::encode(&promise), (promise, step)));
            }
            Move::Propose(promises) => {
                let mut canvass = Canvass::new(view.clone(), RIVAL);
                for (promise, step) in promises.iter().map(|it| self.promises.get(*it).clone()) {
                    canvass.add(promise, step);
                }
                let (ballot, warrant, bound) = match promises.is_empty() {
                    true => (Ballot::zero(0), Warrant::Leader, None),
                    false => {
                        canvass.conclude(&[]).map(|it| (RIVAL, Warrant::Promises(it.0), it.1))?
                    }
                };
                let step = bound.unwrap_or(step(&view, Wish::Rekey, it.seat));
                let warranted = it.voter.propose(ballot, warrant, step.clone())?.check(&view)?;
                it.said[PROPOSALS].insert(self.admit(it.view, ballot, step, warranted)?);
            }
            Move::ProposeAhead => {
                let id = self.find(*open.last()?);
                let (within, ballot) = (self.views.get(id).clone(), Ballot::zero(0));
                let step = step(&within, Wish::Rekey, u8::MAX);
                let right = (ballot, Warrant::Leader);
                let warranted =
                    it.voter.forge_proposal(&within, right, step.clone()).check(&within)?;
                // As in `Voter::propose_ahead`, it leaves only if the leader may vote for it.
                let proposal = self.admit(id, ballot, step, warranted)?;
                it.said[PROPOSALS].insert(proposal);
                return self.make(it, &Move::Vote(proposal));
            }
            Move::Vote(proposal) => {
                let Proposed { within, warranted, .. } = self.proposals.get(*proposal);
                let ahead = Ahead::unchecked(open, warranted.clone());
                let vote = it.voter.vote(warranted);
                let vote = vote.or_else(|| it.voter.vote_ahead(self.views.get(*within), &ahead))?;
                self.votes.insert((*proposal, it.seat), vote);
                it.said[VOTES].insert(*proposal);
            }
        }
        Some(it)
    }

    fn find(&self, view: Digest) -> Id {
        (0..).find(|id| self.views.get(*id).hash() == view).expect("it has been proposed")
    }

    /// The number of a proposal, unless it is beyond the views that are searched.
    fn admit(
        &mut self,
        within: Id,
        ballot: Ballot,
        step: Arc<Step>,
        warranted: Warranted,
    ) -> Option<Id> {
        let next =
            Some(warranted.next().clone()).filter(|it| it.number.0 <= 1 + self.model.views)?;
        let next = self.views.put(wire::encode(&next.hash()), next);
        let name = wire::encode(&(next, ballot));
        Some(self.proposals.put(name, Proposed { within, next, ballot, step, warranted }))
    }
}
