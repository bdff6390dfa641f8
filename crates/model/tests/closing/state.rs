//! Every order in which a small call can vote on two views, restart, and close the first.
//!
//! That one step at most wins a view is checked in `forks.rs`, so there is only the winner here. A
//! ballot names every restarted device that runs when it opens, and may be given up for another.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use muster_consensus::{Say, Signer, Standing, is_quorum};

use crate::papers::{Change, Line, Lines, Lives, MOST, Papers};

/// What a restart can do to a device's disk, at worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk {
    Intact,
    Empty,
    Old,
}

/// A way for all signers to break a rule, which shows that the rule is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    VotesOn,
    HidesItsVote,
    ClaimsARecord,
    SignsAStaleEntry,
    InheritsTwice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// There is a successor, and the original has decided a view beyond the unfinished one.
    BothLive,
    BarLost,
}

pub struct Model {
    /// One for each member of the first view. A newcomer's is as bad as the best of those, but not old.
    pub disks: Vec<Disk>,
    /// The most of each device.
    pub restarts: u8,
    pub lapse: Option<Lapse>,
    /// Whether a sure member may claim only a record, as it does when it sees that others have
    /// retired. Here it may at any time, and need not say the same when it signs.
    pub modest: bool,
    /// The call is the successor of a closing, and its last so many members restarted before they
    /// heard the end of that. They start with only the closed call's record, which may outlast this
    /// call's.
    pub unheard: usize,
}

#[derive(Debug, Default)]
pub struct Report {
    pub faults: BTreeSet<Fault>,
    pub closes: bool,
    pub goes_on: bool,
}

/// How far a device has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    First,
    Voted,
    Second,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Device {
    stage: Stage,
    /// Whether that is on disk.
    has_record: bool,
    /// It has the closed call's record, and that does not say that it ever had one of this call.
    may_inherit: bool,
    signer: Signer,
    has_signed: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    devices: [Device; MOST],
    lives: Lives,
    /// The lives that the second view seats, once it is proposed.
    proposed: Option<Lives>,
    /// The lives that the open ballot of each view names, and its votes.
    named: [Option<Lives>; 2],
    votes: [[Option<Standing>; MOST]; 2],
    lines: Lines,
}

impl Model {
    pub fn check(&self, papers: &mut Papers) -> Report {
        let mut start = State::default();
        start.devices[..papers.members].iter_mut().for_each(|device| device.has_record = true);
        for who in self.unheard() {
            start.lives[who] = 1;
            start.devices[who] = Device { may_inherit: true, ..Device::default() };
        }
        let (mut seen, mut open) = (HashSet::from([start.clone()]), vec![start]);
        let (mut report, mut judged) = (Report::default(), HashSet::new());
        while let Some(state) = open.pop() {
            let chosen = [0, 1].map(|view| state.has_chosen(papers, view));
            report.goes_on |= chosen[1];
            if state.is_closed() {
                report.closes = true;
                report.faults.extend(chosen[1].then_some(Fault::BothLive));
                let roll = (state.proposed.unwrap_or_default(), state.lines);
                let expels = chosen[0] && papers.change == Change::Expel;
                if judged.insert((roll, expels)) && !papers.successor_bars(roll.0, roll.1) && expels
                {
                    report.faults.insert(Fault::BarLost);
                }
            }
            for view in (0..2).filter(|view| !chosen[*view]) {
                let mut next = state.clone();
                (next.named[view], next.votes[view]) = Default::default();
                open.extend(seen.insert(next.clone()).then_some(next));
            }
            for who in 0..papers.devices() {
                let mut next = self.restarts(&state, who);
                if state.devices[who].may_inherit && !state.devices[who].has_record {
                    next.push(self.inherit(&state, who));
                    open.extend(next.into_iter().filter(|next| seen.insert(next.clone())));
                    continue;
                }
                next.extend(self.vote(papers, &state, who));
                for modest in [false].into_iter().chain(self.modest.then_some(true)) {
                    next.extend(self.close(papers, &state, who, modest));
                }
                next.extend(chosen[0].then(|| state.learn(papers, who)));
                open.extend(next.into_iter().filter(|next| seen.insert(next.clone())));
            }
        }
        println!("{} states", seen.len());
        report
    }

    fn unheard(&self) -> Range<usize> {
        self.disks.len() - self.unheard..self.disks.len()
    }

    /// Begins a record at the first view, before anything else is done in the call.
    fn inherit(&self, state: &State, who: usize) -> State {
        let mut next = state.clone();
        next.devices[who].has_record = true;
        next.devices[who].may_inherit = self.lapse == Some(Lapse::InheritsTwice);
        next
    }

    fn restarts(&self, state: &State, who: usize) -> Vec<State> {
        let disk = self
            .disks
            .get(who)
            .copied()
            .unwrap_or(self.disks.iter().copied().fold(Disk::Empty, Disk::min));
        let Device { stage, has_record, may_inherit, has_signed, .. } = state.devices[who];
        let kept = (if has_record { stage } else { Stage::First }, has_record);
        let wiped = (disk >= Disk::Empty).then_some((Stage::First, false));
        let old = [Stage::First, Stage::Voted]
            .into_iter()
            .filter(|old| disk == Disk::Old && *old < kept.0);
        let disks = old.map(|old| (old, true)).chain(wiped).chain([kept]);
        let restarted = state.lives[who] - u8::from(self.unheard().contains(&who));
        let disks = disks.filter(|_| restarted < self.restarts);
        let disks =
            disks.flat_map(|it| [(it, may_inherit), (it, may_inherit && disk == Disk::Intact)]);
        let restart = |((stage, has_record), may_inherit)| {
            let mut next = state.clone();
            next.lives[who] += 1;
            next.devices[who] =
                Device { stage, has_record, may_inherit, signer: Signer::default(), has_signed };
            next
        };
        disks.map(restart).collect()
    }

    fn vote(&self, papers: &mut Papers, state: &State, who: usize) -> Option<State> {
        let (mut next, device) = (state.clone(), &state.devices[who]);
        let seated = *next.proposed.get_or_insert(state.lives);
        let (view, at, seats, life) = match device.stage {
            Stage::Second => (papers.step(seated).1, 1, papers.stay(), seated[who]),
            _ => (papers.first.clone(), 0, papers.members, 0),
        };
        let retired = device.signer.is_retired(&view) && self.lapse != Some(Lapse::VotesOn);
        let standing = if state.lives[who] == life { Standing::Sure } else { Standing::Restarted };
        let named = next.named[at].get_or_insert(state.lives)[who] == state.lives[who];
        next.votes[at][who] = Some(standing);
        next.devices[who].stage = device.stage.max(Stage::Voted);
        (who < seats && !retired && (named || standing == Standing::Sure)).then_some(next)
    }

    /// Offers an entry, or else signs the roll of all entries so far. The first signature fixes it.
    fn close(&self, papers: &mut Papers, state: &State, who: usize, modest: bool) -> Option<State> {
        let (mut next, device, life) = (state.clone(), &state.devices[who], state.lives[who]);
        let now = Line {
            life,
            sure: life == 0 && who < papers.members && !modest,
            has_record: device.has_record || self.lapse == Some(Lapse::ClaimsARecord),
            has_voted: device.stage == Stage::Voted && self.lapse != Some(Lapse::HidesItsVote),
        };
        match state.lines[who] {
            _ if device.stage == Stage::Second || device.has_signed => return None,
            None if state.devices.iter().any(|device| device.has_signed) => return None,
            None => next.lines[who] = Some(now),
            Some(offered) => {
                let now = if self.lapse == Some(Lapse::SignsAStaleEntry) { offered } else { now };
                let lives = state.proposed.unwrap_or_default();
                let (signer, _) = papers.sign(lives, state.lines, who, now)?;
                next.devices[who] = Device { signer, has_signed: true, ..device.clone() };
            }
        }
        Some(next)
    }
}

impl State {
    fn has_chosen(&self, papers: &Papers, view: usize) -> bool {
        let doubted = |who| view == 0 && papers.change == Change::Expel && who == papers.stay();
        let votes = self.votes[view].iter().enumerate();
        let voices =
            votes.filter_map(|(who, vote)| Some(Say { standing: (*vote)?, doubted: doubted(who) }));
        is_quorum([papers.members, papers.stay()][view], voices)
    }

    fn is_closed(&self) -> bool {
        let mut all = self.devices.iter().zip(self.lines);
        self.lines[0].is_some() && all.all(|(device, line)| device.has_signed == line.is_some())
    }

    /// A device writes no record until a view seats its present incarnation.
    fn learn(&self, papers: &Papers, who: usize) -> Self {
        let mut next = self.clone();
        let seated =
            who < papers.stay() && self.proposed.is_some_and(|it| it[who] == self.lives[who]);
        next.devices[who].stage = Stage::Second;
        next.devices[who].has_record |= seated;
        next
    }
}
