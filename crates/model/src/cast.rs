//! The real voters and messages, each kept once under a number.
//!
//! Signing is deterministic, so each call into `muster_consensus` is made once and its result
//! remembered. A state is then a few numbers, and a search of millions takes thousands of signatures.

use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation, Random, wire};
use muster_consensus::{
    Ballot, BallotPromise, Canvass, Change, Charter, Content, Mandate, Proposal, Question, Seat,
    Step, Tally, View, ViewNumber, Vote, Voter, Warrant, Warranted,
};

use crate::{Model, Rule, Wish};

/// The number of a voter in one state, of a promise, of a checked proposal, or of a vote.
pub(crate) type Id = u16;

/// The life of the incarnation that a thief makes of a disk.
pub(crate) const THIEF: u8 = u8::MAX;

pub(crate) struct Cast {
    view: Arc<View>,
    rule: Rule,
    /// What each round wishes for, then what a nominee does, and last what the hostile do.
    wishes: Vec<Arc<Step>>,
    /// With its seat and life.
    voters: Shelf<(u8, u8, Voter)>,
    promises: Shelf<(BallotPromise, Option<Arc<Step>>)>,
    proposals: Shelf<(Ballot, Arc<Step>, Warranted)>,
    votes: Shelf<Vote>,
    known: HashMap<Call, Rc<[(Id, Id)]>>,
    counted: HashMap<(Id, Vec<Id>), bool>,
}

/// Something that a voter is asked to do. It gives pairs of the voter afterwards and what it made.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Call {
    /// Start this life, with what that voter had saved, if anything.
    Start {
        seat: u8,
        life: u8,
        disk: Option<Id>,
    },
    Promise(Id, Ballot),
    Vote(Id, Id),
    /// Propose in this ballot, with any of these promises, or with this leader's handover.
    Propose(Id, Ballot, Vec<Id>, Option<Id>),
    HandOver(Id, u8),
    ForgePromises(Id, Ballot),
    ForgeVotes(Id, Id),
    ForgeProposals(Id, Ballot, Vec<Id>, Option<Id>),
}

pub(crate) struct Shelf<T> {
    items: Vec<T>,
    ids: HashMap<Vec<u8>, Id>,
}

impl<T> Shelf<T> {
    pub(crate) fn new() -> Self {
        Self { items: Vec::new(), ids: HashMap::default() }
    }

    pub(crate) fn put(&mut self, name: Vec<u8>, item: T) -> Id {
        *self.ids.entry(name).or_insert_with(|| {
            self.items.push(item);
            (self.items.len() - 1).try_into().expect("the model is small")
        })
    }

    pub(crate) fn get(&self, id: Id) -> &T {
        &self.items[usize::from(id)]
    }
}

fn identity(seat: u8) -> Identity {
    Identity::from_seed(&[seat; 32])
}

pub(crate) fn new_voter(seat: u8, life: u8) -> Voter {
    Voter::new(identity(seat).device(), &mut Random::from_seed(Digest::of("life", &(seat, life)).0))
}

pub(crate) fn first_view(members: u8) -> View {
    let name = || "model".parse().expect("a name");
    let seat = |seat| Seat {
        stay: Default::default(),
        device: identity(seat).device(),
        incarnation: Incarnation([seat; 32]),
        key: new_voter(seat, 0).key().clone(),
        name: name(),
        kind: Default::default(),
        since: ViewNumber(1),
    };
    let (branch_id, ancestors) = (BranchId([0; 16]), Vec::new());
    let charter =
        Charter { branch_id, name: name(), ask: false, rung: false, channel: None, ancestors };
    let mut first = Content::first(charter, (0..members).map(seat).map(Arc::new).collect());
    first.open_ticket(DeviceId([0; 32]));
    View::check(first).expect("a sound view")
}

pub(crate) fn step(view: &View, wish: Wish, mark: u8) -> Arc<Step> {
    let (mut changes, mut leader) = (Vec::new(), view.leader);
    if let Wish::Expel(out) = wish {
        let subject = &view.seats[usize::from(out)];
        let question = Question::expel(subject.device, subject.name.clone(), 0);
        let others = (0..view.seats.len() as u8).filter(|seat| *seat != out);
        let yeses = others
            .map(|seat| (seat.into(), question.answer(view.branch_id(), true, &identity(seat))));
        changes.push(Change::Expel(Mandate { yeses: yeses.collect(), question }));
        leader = identity(u8::from(out == 0)).device();
    }
    Arc::new(Step { changes, leader, ticket: Some(DeviceId([1; 32])), keying: Digest([mark; 32]) })
}

impl Cast {
    pub fn new(model: &Model) -> Self {
        let view = Arc::new(first_view(model.members));
        let wishes = model.rounds.iter().map(|(_, wish)| *wish).chain([Wish::Rekey; 2]);
        Self {
            wishes: wishes.zip(0..).map(|(wish, mark)| step(&view, wish, mark)).collect(),
            view,
            rule: model.rule,
            voters: Shelf::new(),
            promises: Shelf::new(),
            proposals: Shelf::new(),
            votes: Shelf::new(),
            known: HashMap::default(),
            counted: HashMap::default(),
        }
    }

    pub fn call(&mut self, call: Call) -> Rc<[(Id, Id)]> {
        if let Some(known) = self.known.get(&call) {
            return known.clone();
        }
        let mut results = self.run(&call);
        results.sort_unstable();
        results.dedup();
        self.known.entry(call).or_insert(results.into()).clone()
    }

    pub fn start(&mut self, seat: u8, life: u8, disk: Option<Id>) -> Id {
        self.call(Call::Start { seat, life, disk })[0].0
    }

    pub fn life(&self, voter: Id) -> u8 {
        self.voters.get(voter).1
    }

    pub fn next_view(&self, proposal: Id) -> &View {
        self.proposals.get(proposal).2.next()
    }

    pub fn expels(&self, proposal: Id) -> Option<u8> {
        self.view.index(self.next_view(proposal).barred.first()?).map(|seat| seat as u8)
    }

    /// Whether `votes` make a certificate that a peer would install.
    pub fn is_chosen(&mut self, proposal: Id, votes: Vec<Id>) -> bool {
        *self.counted.entry((proposal, votes)).or_insert_with_key(|(_, votes)| {
            let (ballot, step, _) = self.proposals.get(proposal);
            let mut tally = Tally::new(self.view.clone(), *ballot, step.clone()).expect("it fits");
            let chosen = votes.iter().find_map(|vote| tally.add(*self.votes.get(*vote)));
            chosen.inspect(|it| assert!(it.certified().check(&self.view).is_some())).is_some()
        })
    }

    fn run(&mut self, call: &Call) -> Vec<(Id, Id)> {
        let view = self.view.clone();
        let hostile = self.wishes.last().expect("never empty").clone();
        match *call {
            Call::Start { seat, life, disk } => {
                let saved = disk.map(|disk| self.voters.get(disk).2.acceptor().clone());
                let mut voter =
                    new_voter(seat, if self.rule == Rule::SeatKeyOnDisk { 0 } else { life });
                voter.recall(&view, saved.unwrap_or_default(), Default::default());
                vec![(self.keep((seat, life, voter)), 0)]
            }
            Call::Promise(id, ballot) => self.act(id, |cast, voter| {
                let promise = voter.promise(ballot)?;
                let step = voter.acceptor().accepted().map(|it| it.step.clone());
                Some(cast.promises.put(wire::encode(&promise), (promise, step)))
            }),
            Call::Vote(id, proposal) => self.act(id, |cast, voter| {
                let vote = voter.vote(&cast.proposals.get(proposal).2)?;
                Some(cast.votes.put(wire::encode(&vote), vote))
            }),
            Call::HandOver(id, nominee) => {
                self.act(id, |_, voter| voter.hand_over(nominee.into()).map(|_| 0))
            }
            Call::Propose(id, ballot, ref promises, leader) => {
                let own =
                    if leader.is_some() { self.wishes.len() - 2 } else { ballot.round as usize };
                let own = self.wishes[own].clone();
                let mut results = Vec::new();
                for (warrant, bound) in self.warrants(ballot, promises, leader) {
                    let step = bound.unwrap_or(own.clone());
                    results.extend(
                        self.act(id, |cast, it| cast.admit(&it.propose(ballot, warrant, step)?)),
                    );
                }
                results
            }
            Call::ForgePromises(id, ballot) => {
                let next = hostile.apply(&view).expect("it fits");
                let claims = [None, Some((Ballot::zero(0), &next)), Some((ballot, &next))];
                let forged =
                    claims.map(|it| self.voters.get(id).2.forge_promise(&view, ballot, it));
                // What no canvass takes would only multiply the subsets to try.
                let step = Some(hostile);
                let taken =
                    |it: &BallotPromise| Canvass::new(view.clone(), ballot).add(*it, step.clone());
                let keep = |it| (id, self.promises.put(wire::encode(&it), (it, step.clone())));
                forged.into_iter().filter(taken).map(keep).collect()
            }
            Call::ForgeVotes(id, proposal) => {
                let vote = self.voters.get(id).2.forge_vote(&view, &self.proposals.get(proposal).2);
                vec![(id, self.votes.put(wire::encode(&vote), vote))]
            }
            Call::ForgeProposals(id, ballot, ref promises, leader) => {
                let warrants = self.warrants(ballot, promises, leader).into_iter().map(|it| it.0);
                let forger = self.voters.get(id).2.clone();
                let forge = |it| forger.forge_proposal(&view, (ballot, it), hostile.clone());
                let forged = warrants.chain([Warrant::Leader]).map(forge);
                forged.filter_map(|proposal| Some((id, self.admit(&proposal)?))).collect()
            }
        }
    }

    /// Every warrant to be had, with the step that it binds its holder to.
    fn warrants(
        &self,
        ballot: Ballot,
        promises: &[Id],
        leader: Option<Id>,
    ) -> Vec<(Warrant, Option<Arc<Step>>)> {
        if let Some(leader) = leader {
            let mut leader = self.voters.get(leader).2.stolen();
            leader.enter(&self.view);
            return Vec::from_iter(
                leader.hand_over(ballot.proposer).map(|it| (Warrant::Handover(it), None)),
            );
        } else if ballot.round == 0 {
            return vec![(Warrant::Leader, None)];
        }
        let conclude = |subset: usize| {
            let mut canvass = Canvass::new(self.view.clone(), ballot);
            for (_, id) in promises.iter().enumerate().filter(|(bit, _)| subset >> bit & 1 == 1) {
                let (promise, step) = self.promises.get(*id).clone();
                canvass.add(promise, step);
            }
            canvass.conclude(&[]).map(|(promises, step)| (Warrant::Promises(promises), step))
        };
        let enough = |subset: &usize| subset.count_ones() as usize >= self.view.majority();
        (0..1 << promises.len()).filter(enough).filter_map(conclude).collect()
    }

    /// The proposal's number, if a voter would consider it.
    fn admit(&mut self, proposal: &Proposal) -> Option<Id> {
        let warranted = proposal.check(&self.view)?;
        let name = wire::encode(&(proposal.ballot(), warranted.next().hash()));
        Some(self.proposals.put(name, (proposal.ballot(), proposal.step().clone(), warranted)))
    }

    fn act(
        &mut self,
        id: Id,
        act: impl FnOnce(&mut Self, &mut Voter) -> Option<Id>,
    ) -> Vec<(Id, Id)> {
        let (seat, life, mut voter) = self.voters.get(id).clone();
        Vec::from_iter(act(self, &mut voter).map(|made| (self.keep((seat, life, voter)), made)))
    }

    fn keep(&mut self, (seat, life, voter): (u8, u8, Voter)) -> Id {
        self.voters
            .put(wire::encode(&(seat, life, voter.acceptor(), voter.spent())), (seat, life, voter))
    }
}
