//! An exhaustive check of three branches that merge. Whether a vote counts, and what its view then says,
//! is decided by the shipped code.
//!
//! Members learn of views late, or not at all. An act that was once signed can be put to the vote at any
//! later time. Seats and quorums are plain sets: the other models check the vote itself.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use muster_base::{BranchId, Digest, Identity, Incarnation};
use muster_consensus::{
    Act, Change, Charter, Content, Heading, Mandate, Question, Seat, SignedAct, Step, View,
    ViewNumber,
};

/// In order of rank: the first goes before all.
const BRANCHES: usize = 3;
/// The most views of one branch that set or withdraw a heading, or expel.
const MOST_VIEWS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    /// An act does not say by which view's bars it was judged.
    Undated,
    /// The guide shows nobody where it has gone on to.
    NoOnwardWord,
    /// Nobody enters a branch that has voted to go and lost its quorum.
    NoPassage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// A view sends its members where somebody is welcome whom it bars.
    BarLost,
    /// Nothing but a person's act can bring all together any more.
    Wedged,
}

struct Model {
    /// The branch in which each member starts.
    homes: &'static [usize],
    /// Whether the last branch may expel a former member. A heading may then be withdrawn too, which
    /// can leave those who had not gone yet without a quorum.
    expels: bool,
    lapse: Option<Lapse>,
    devices: Vec<Identity>,
    views: Vec<View>,
    steps: HashMap<(usize, Motion), Option<usize>>,
}

/// What a branch may vote on.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Motion {
    Head { guide: usize, basis: u32, to: Option<usize> },
    Expel,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    branches: [Branch; BRANCHES],
    members: Vec<Member>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Branch {
    /// Places in [`Model::views`].
    chain: Vec<usize>,
    seats: u8,
    retired: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Member {
    own: usize,
    /// How much of that branch's chain it has.
    seen: usize,
    /// The last act that it has signed, and where.
    act: Option<(usize, Motion)>,
}

fn id(branch: usize) -> BranchId {
    BranchId([0; 16]).call_id().branch(BranchId([branch as u8 + 1; 16]))
}

impl Branch {
    fn has_quorum(&self) -> bool {
        2 * (self.seats & !self.retired).count_ones() > self.seats.count_ones()
    }

    fn newest(&self) -> usize {
        *self.chain.last().unwrap()
    }
}

impl Model {
    fn new(homes: &'static [usize], expels: bool, lapse: Option<Lapse>) -> Self {
        let devices =
            Vec::from_iter((0..=homes.len()).map(|it| Identity::from_seed(&[it as u8; 32])));
        let seat = |(at, who): (usize, &Identity)| {
            Arc::new(Seat {
                stay: Default::default(),
                device: who.device(),
                incarnation: Incarnation([at as u8; 32]),
                key: Default::default(),
                name: "x".parse().unwrap(),
                kind: Default::default(),
                since: ViewNumber(1),
            })
        };
        let first = |branch| {
            let (name, (ask, rung, channel, ancestors)) =
                ("x".parse().unwrap(), Default::default());
            let charter = Charter { branch_id: id(branch), name, ask, rung, channel, ancestors };
            let mut first = Content::first(charter, devices.iter().enumerate().map(seat).collect());
            first.open_ticket(devices[0].device());
            View::check(first).unwrap()
        };
        let views = (0..BRANCHES).map(first).collect();
        Self { homes, expels, lapse, devices, views, steps: HashMap::new() }
    }

    /// The view that `motion` makes of the one at `before`, if it counts there.
    fn vote(&mut self, before: usize, motion: Motion) -> Option<usize> {
        if let Some(known) = self.steps.get(&(before, motion)) {
            return *known;
        }
        let (view, leader) = (&self.views[before], self.devices[0].device());
        let change = match motion {
            Motion::Head { guide, basis, to } => {
                let basis = if self.lapse == Some(Lapse::Undated) { view.number.0 } else { basis };
                let signer = &self.devices[guide];
                let (guide, incarnation, anchor) =
                    (signer.device(), Incarnation([0; 32]), Default::default());
                let heading = to.map(|to| Heading { to: id(to), guide, incarnation, anchor });
                Change::Act(SignedAct::new(
                    view.branch_id(),
                    Act::Head(ViewNumber(basis), heading),
                    signer,
                ))
            }
            Motion::Expel => {
                let subject = self.devices.last().unwrap().device();
                let question = Question::expel(subject, "x".parse().unwrap(), 0);
                Change::Expel(Mandate { question, yeses: Vec::new() })
            }
        };
        let step =
            Step { changes: vec![change], leader, ticket: Some(leader), keying: Digest([0; 32]) };
        let next = step.apply(view).map(|next| {
            self.views.push(next);
            self.views.len() - 1
        });
        *self.steps.entry((before, motion)).or_insert(next)
    }

    /// Where a view goes, and behind whom.
    fn heading(&self, view: usize) -> Option<(usize, usize)> {
        let Heading { to, guide, .. } = self.views[view].course.heading?;
        (0..BRANCHES)
            .find(|it| id(*it) == to)
            .zip(self.devices.iter().position(|it| it.device() == guide))
    }

    fn lacks_a_bar(&self, winner: &Branch, view: usize) -> bool {
        self.views[winner.newest()].barred.len() < self.views[view].barred.len()
    }

    fn after_vote(&mut self, state: &State, at: usize, motion: Motion) -> Option<State> {
        let branch = &state.branches[at];
        let has_room = branch.chain.len() <= MOST_VIEWS || !self.expels;
        let view =
            self.vote(branch.newest(), motion).filter(|_| branch.has_quorum() && has_room)?;
        let mut next = state.clone();
        next.branches[at].chain.push(view);
        Some(next)
    }

    fn steps_of(&mut self, state: &State, who: usize) -> Vec<State> {
        let (Member { own, seen, act }, bit) = (state.members[who], 1 << who);
        let (chain, mut steps) = (&state.branches[own].chain, Vec::new());
        let mut step = |change: &dyn Fn(&mut State)| {
            steps.push(state.clone());
            change(steps.last_mut().unwrap());
        };
        if seen + 1 < chain.len() {
            step(&|it| it.members[who].seen += 1);
        }
        let (view, mut votes) = (chain[seen], Vec::from_iter(act));
        let sign =
            |to| Some((own, Motion::Head { guide: who, basis: self.views[view].number.0, to }));
        let heading = self.heading(view);
        let onward = heading.map(|(_, guide)| state.members[guide].own);
        let onward = onward.filter(|_| self.lapse != Some(Lapse::NoOnwardWord));
        for (to, other) in state.branches.iter().enumerate().take(own) {
            let is_voted = heading.is_some_and(|it| it.0 == to) || onward == Some(to);
            let is_leaving = self.heading(other.newest()).is_some();
            let is_passable = is_voted && is_leaving && self.lapse != Some(Lapse::NoPassage);
            if other.seats & bit == 0 {
                if other.has_quorum() && (is_voted || state.branches[own].has_quorum()) {
                    step(&|it| it.branches[to].seats |= bit);
                }
            } else if !(other.has_quorum() || is_passable) {
            } else if self.lacks_a_bar(other, view) {
                votes.push((to, Motion::Expel));
            } else if is_voted {
                step(&|it| {
                    it.branches[own].retired |= bit;
                    it.members[who] = Member { own: to, seen: 0, act };
                });
            } else if !is_leaving && heading.is_none_or(|(aim, _)| to < aim) {
                step(&|it| it.members[who].act = sign(Some(to)));
            }
        }
        if self.expels && heading.is_some() {
            step(&|it| it.members[who].act = sign(None));
        }
        votes.extend(self.expels.then_some((BRANCHES - 1, Motion::Expel)));
        steps.extend(votes.into_iter().filter_map(|(at, it)| self.after_vote(state, at, it)));
        steps
    }

    fn check(mut self) -> BTreeSet<Fault> {
        let mut start = State::default();
        for (who, &own) in self.homes.iter().enumerate() {
            start.branches[own].seats |= 1 << who;
            start.members.push(Member { own, seen: 0, act: None });
        }
        (0..BRANCHES).for_each(|at| start.branches[at].chain.push(at));
        let (mut places, mut frontier) =
            (HashMap::from([(start.clone(), 0)]), VecDeque::from([start]));
        let (mut sources, mut merged, mut faults) = (vec![Vec::new()], Vec::new(), BTreeSet::new());
        while let Some(state) = frontier.pop_front() {
            let place = places[&state];
            merged.extend(state.members.iter().all(|it| it.own == 0).then_some(place));
            for view in state.branches.iter().map(Branch::newest) {
                let winner = self.heading(view).map(|(to, _)| &state.branches[to]);
                faults
                    .extend(winner.filter(|it| self.lacks_a_bar(it, view)).map(|_| Fault::BarLost));
            }
            for next in
                Vec::from_iter((0..self.homes.len()).flat_map(|who| self.steps_of(&state, who)))
            {
                let at = *places.entry(next).or_insert_with_key(|next| {
                    frontier.push_back(next.clone());
                    sources.push(Vec::new());
                    sources.len() - 1
                });
                sources[at].push(place);
            }
        }
        assert!(!merged.is_empty(), "safe in vain");
        let mut can_merge = BTreeSet::from_iter(merged.clone());
        while let Some(place) = merged.pop() {
            merged.extend(sources[place].iter().filter(|it| can_merge.insert(**it)));
        }
        println!("{:?} {:?}: {} states", self.homes, self.lapse, places.len());
        faults.extend((can_merge.len() < places.len() && !self.expels).then_some(Fault::Wedged));
        faults
    }
}

#[test]
fn three_branches_can_always_finish_their_merge() {
    for homes in [&[0, 1, 2][..], &[0, 1, 2, 2], &[0, 1, 1, 2]] {
        assert_eq!(Model::new(homes, false, None).check(), [].into());
    }
}

#[test]
fn no_vote_leads_past_a_bar() {
    assert_eq!(Model::new(&[0, 1, 2], true, None).check(), [].into());
}

#[test]
fn each_safeguard_is_needed() {
    assert_eq!(Model::new(&[0, 1, 2], true, Some(Lapse::Undated)).check(), [Fault::BarLost].into());
    for lapse in [Lapse::NoOnwardWord, Lapse::NoPassage] {
        assert_eq!(Model::new(&[0, 1, 2, 2], false, Some(lapse)).check(), [Fault::Wedged].into());
    }
}

#[test]
#[ignore = "takes minutes"]
fn larger_ones_hold_too() {
    assert_eq!(Model::new(&[0, 1, 2, 2], true, None).check(), [].into());
    for homes in [&[0, 1, 1, 2, 2], &[0, 1, 2, 2, 2]] {
        assert_eq!(Model::new(homes, false, None).check(), [].into());
    }
}
