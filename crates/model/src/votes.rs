//! An exhaustive check that no outage, regroup or merge makes fewer yeses do.
//!
//! One question about device 0 is put, perhaps just after an outage. Devices drop out, return, hang up, regroup and
//! move between branches one at a time, as in a merge that stops half way. Each branch counts with the product's
//! [`Electorate`], and knows only what its own members have brought. A person answers as soon as they are asked.

pub mod witnesses;

use foldhash::HashSet;
use muster_book::{Count, Electorate, Whereabouts};

const SUBJECT: u8 = 0;
const MAX_BRANCHES: usize = 3;

/// The rule as it is built, and ways of weakening it that show what each part is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// As built.
    Built,
    /// A question is put only to those who have a seat.
    ForgetsTheDropped,
    /// A mover brings its answer, and no names.
    MoversBringNoNames,
    /// A mover names all who were asked, but not the subject.
    MoversOmitTheSubject,
    /// A no ends with its giver's hang-up.
    NoesHangUp,
}

/// What must not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// It carries with no majority of the first list and of the newcomers who have said yes. A hang-up
    /// takes somebody off that, unless they have said no.
    TooFew,
    /// It is lost in one branch and carries in another, though nobody has come or hung up.
    LostAndCarried,
}

/// One step of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// The question is put in the first branch.
    Ask,
    /// The device is dropped.
    Drop(u8),
    /// It hangs up.
    Leave(u8),
    /// It founds a branch.
    Regroup(u8),
    /// It takes a seat in this branch: by a return, a move, or as a newcomer.
    Enter(u8, usize),
}

/// What a search has found.
#[derive(Debug, Default)]
pub struct Findings {
    /// Distinct states, up to the first breach.
    pub states: usize,
    /// That, with what each person would answer and a shortest history.
    pub breach: Option<(Breach, Vec<Option<bool>>, Vec<Act>)>,
    /// Whether a vote ever carries in a regroup: a rule by which none does is safe in vain.
    pub carries_in_a_regroup: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Branch {
    seated: Vec<bool>,
    left: Vec<bool>,
    /// Whose signed answers it holds.
    answered: Vec<bool>,
    /// `None` until the question is known here.
    electorate: Option<Electorate<u8>>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    branches: Vec<Branch>,
    /// The branch that each device was last in.
    places: Vec<Option<usize>>,
    was_lost: bool,
}

/// The people, and the rule that their devices follow.
struct Cast {
    rule: Rule,
    /// So many are on the first list. The next is a newcomer.
    members: u8,
    minds: Vec<Option<bool>>,
}

/// Plays every history of so many `acts` in a call of `members`, with one newcomer, whatever each would answer.
pub fn search(rule: Rule, members: u8, acts: usize) -> Findings {
    let mut findings = Findings::default();
    for (yeses, noes) in (1..members).flat_map(|yes| (0..members - yes).map(move |no| (yes, no))) {
        let mind = |it| (it != SUBJECT && it <= yeses + noes).then_some(it <= yeses);
        let minds = (0..members).map(mind).chain([Some(true)]).collect();
        Cast { rule, members, minds }.search(acts, &mut findings);
        if findings.breach.is_some() {
            break;
        }
    }
    findings
}

impl Cast {
    fn devices(&self) -> impl Iterator<Item = u8> + Clone + use<> {
        0..=self.members
    }

    fn search(&self, acts: usize, findings: &mut Findings) {
        let seated = Vec::from_iter(self.devices().map(|it| it < self.members));
        let places = seated.iter().map(|it| it.then_some(0)).collect();
        let start = World { branches: vec![Branch::of(seated)], places, was_lost: false };
        let mut seen = HashSet::default();
        let mut frontier = vec![(start, Vec::new())];
        for _ in 0..acts {
            for (world, history) in std::mem::take(&mut frontier) {
                for act in self.acts(&world) {
                    let next = self.play(&world, act);
                    if !seen.insert(next.clone()) {
                        continue;
                    }
                    let history = [&history[..], &[act]].concat();
                    findings.states += 1;
                    let Some(at) = next.branches.iter().position(|it| self.carries(it)) else {
                        frontier.push((next, history));
                        continue;
                    };
                    findings.carries_in_a_regroup |= at > 0;
                    if let Some(breach) = self.judge(&next) {
                        findings.breach = Some((breach, self.minds.clone(), history));
                        return;
                    }
                }
            }
        }
    }

    /// What a regroup asks of itself binds nobody else, so only outages come before the question.
    fn acts(&self, world: &World) -> Vec<Act> {
        let is_asked = world.branches[0].electorate.is_some();
        let mut acts = Vec::from_iter((!is_asked).then_some(Act::Ask));
        for device in self.devices() {
            let own = world.places[usize::from(device)].map(|it| &world.branches[it]);
            let is_seated = own.is_some_and(|it| it.find(&device) == Whereabouts::Seated);
            acts.extend(is_seated.then_some(Act::Drop(device)));
            if !is_asked || world.has_left(device) {
                continue;
            }
            acts.extend(is_seated.then_some(Act::Leave(device)));
            let may_found = own.is_some() && world.branches.len() < MAX_BRANCHES;
            acts.extend(may_found.then_some(Act::Regroup(device)));
            let is_new = |at: &usize| !is_seated || world.places[usize::from(device)] != Some(*at);
            acts.extend((0..world.branches.len()).filter(is_new).map(|it| Act::Enter(device, it)));
        }
        acts
    }

    fn play(&self, world: &World, act: Act) -> World {
        let mut next = world.clone();
        match act {
            Act::Ask => {
                let lately = (0..self.members).filter(|_| self.rule != Rule::ForgetsTheDropped);
                let electorate = Electorate { asked: lately.collect(), ..Electorate::default() };
                next.branches[0].electorate = Some(electorate);
            }
            Act::Drop(device) | Act::Leave(device) => {
                let device = usize::from(device);
                let own = &mut next.branches[world.places[device].expect("it has a seat")];
                (own.seated[device], own.left[device]) = (false, matches!(act, Act::Leave(_)));
            }
            Act::Regroup(device) => {
                next.branches.push(Branch::of(vec![false; self.minds.len()]));
                self.enter(&mut next, device, world.branches.len());
            }
            Act::Enter(device, at) => self.enter(&mut next, device, at),
        }
        next.branches.iter_mut().for_each(|it| self.answer(it));
        let is_lost = |it| self.count(it).is_some_and(|count| count.is_lost);
        next.was_lost |= next.branches.iter().any(is_lost);
        next
    }

    /// The branch that it comes from goes on seating it, as a frozen one does.
    fn enter(&self, world: &mut World, device: u8, at: usize) {
        let from = world.places[usize::from(device)].replace(at);
        let brought = from.and_then(|it| world.branches[it].electorate.as_ref()).map(|all| {
            all.only(|it| match self.rule {
                Rule::MoversBringNoNames => false,
                Rule::MoversOmitTheSubject => *it != SUBJECT,
                _ => true,
            })
        });
        let branch = &mut world.branches[at];
        branch.seated[usize::from(device)] = true;
        brought.into_iter().for_each(|it| branch.electorate.get_or_insert_default().merge(it));
    }

    fn answer(&self, branch: &mut Branch) {
        let Some(mut electorate) = branch.electorate.take() else { return };
        electorate.follow(branch.seats().into_iter(), |it| branch.find(it));
        for device in branch.seats() {
            branch.answered[usize::from(device)] = true;
            electorate
                .noes
                .extend((self.answer_in(branch, device) == Some(false)).then_some(device));
        }
        if self.rule == Rule::NoesHangUp {
            electorate.noes.retain(|it| branch.find(it) != Whereabouts::Left);
        }
        branch.electorate = Some(electorate);
    }

    fn answer_in(&self, branch: &Branch, device: u8) -> Option<bool> {
        self.minds[usize::from(device)].filter(|_| branch.answered[usize::from(device)])
    }

    fn count(&self, branch: &Branch) -> Option<Count<u8>> {
        let (seats, answer) = (branch.seats().into_iter(), |it: &u8| self.answer_in(branch, *it));
        Some(branch.electorate.as_ref()?.count(&SUBJECT, seats, |it| branch.find(it), answer))
    }

    fn carries(&self, branch: &Branch) -> bool {
        let yeses =
            branch.seats().into_iter().filter(|it| self.answer_in(branch, *it) == Some(true));
        self.count(branch).is_some_and(|count| yeses.count() >= count.needed)
    }

    /// Judges a `world` in which it has carried, by what the people have really done.
    fn judge(&self, world: &World) -> Option<Breach> {
        let said = |it: u8| world.branches.iter().find_map(|branch| self.answer_in(branch, it));
        let counts = |it: &u8| match said(*it) {
            Some(_) => true,
            None => *it < self.members && !world.has_left(*it),
        };
        let yeses = self.devices().filter(|it| said(*it) == Some(true)).count();
        let has_changed =
            said(self.members).is_some() || self.devices().any(|it| world.has_left(it));
        if 2 * yeses <= self.devices().filter(counts).count() {
            Some(Breach::TooFew)
        } else {
            (world.was_lost && !has_changed).then_some(Breach::LostAndCarried)
        }
    }
}

impl World {
    fn has_left(&self, device: u8) -> bool {
        self.branches.iter().any(|it| it.left[usize::from(device)])
    }
}

impl Branch {
    fn of(seated: Vec<bool>) -> Self {
        let nobody = vec![false; seated.len()];
        Self { seated, left: nobody.clone(), answered: nobody, electorate: None }
    }

    fn seats(&self) -> Vec<u8> {
        (0..).zip(&self.seated).filter(|it| *it.1).map(|it| it.0).collect()
    }

    fn find(&self, device: &u8) -> Whereabouts {
        match (self.seated[usize::from(*device)], self.left[usize::from(*device)]) {
            (true, _) => Whereabouts::Seated,
            (_, true) => Whereabouts::Left,
            _ => Whereabouts::Away,
        }
    }
}
