//! Every order in which a small call can vote on two views, restart, and close the first.
//!
//! That one step at most wins a view is checked in `forks.rs`, so there is only the winner here. A
//! ballot may be given up for another. A device's twin runs beside it, in a home of its own.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use muster_consensus::Signer;

use crate::papers::{Change, Line, Lines, Lives, MOST, Papers, TWIN};

/// What a restart can do to a device's disk, at worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk {
    Intact,
    /// Intact, but a spare or a copy runs beside it.
    Twinned,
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
    AnswersForItsTwin,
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
    /// The call is the successor of a recovery, and its last so many members restarted before they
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
struct Home {
    stage: Stage,
    /// Whether that is on disk.
    has_record: bool,
    /// The earlier lives that it knows to have been its own, as bits.
    outlived: u8,
    /// It has the closed call's record, and that does not say that it ever had one of this call.
    may_inherit: bool,
    signer: Signer,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// Those of the devices, and then those of their twins.
    homes: [Home; 2 * MOST],
    lives: Lives,
    /// The lives that the second view seats, once it is proposed.
    proposed: Option<Lives>,
    /// Those in the open ballot of each view.
    votes: [[bool; MOST]; 2],
    lines: Lines,
    signed: [bool; MOST],
}

impl Model {
    pub fn check(&self, papers: &mut Papers) -> Report {
        let mut start = State::default();
        start.homes[..papers.members].iter_mut().for_each(|home| home.has_record = true);
        for who in self.unheard() {
            start.lives[who] = 1;
            start.homes[who] = Home { may_inherit: true, ..Home::default() };
        }
        let homes = Vec::from_iter((0..papers.devices()).chain(self.twinned().map(|it| MOST + it)));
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
            let mut next = self.proposals(&state);
            for view in (0..2).filter(|view| !chosen[*view]) {
                next.push(state.with(|it| it.votes[view] = Default::default()));
            }
            for &at in &homes {
                next.extend(self.restarts(&state, at));
                if state.homes[at].may_inherit {
                    next.push(state.inherit(at));
                    continue;
                }
                next.extend(self.vote(papers, &state, at));
                for modest in [false].into_iter().chain(self.modest.then_some(true)) {
                    next.extend(self.close(papers, &state, at, modest));
                }
                next.extend(chosen[0].then(|| state.learn(papers, at)));
            }
            open.extend(next.into_iter().filter(|next| seen.insert(next.clone())));
        }
        println!("{} states", seen.len());
        report
    }

    fn unheard(&self) -> Range<usize> {
        self.disks.len() - self.unheard..self.disks.len()
    }

    fn twinned(&self) -> impl Iterator<Item = usize> {
        (0..self.disks.len()).filter(|who| self.disks[*who] == Disk::Twinned)
    }

    /// The step seats the lives that run when it is made: of twins, either.
    fn proposals(&self, state: &State) -> Vec<State> {
        let mut lists = Vec::from_iter(state.proposed.is_none().then_some(state.lives));
        for who in self.twinned() {
            for mut lives in lists.clone() {
                lives[who] = TWIN;
                lists.push(lives);
            }
        }
        lists.into_iter().map(|lives| state.with(|it| it.proposed = Some(lives))).collect()
    }

    /// A twin that restarted would be one more stranger, so it does not.
    fn restarts(&self, state: &State, at: usize) -> Vec<State> {
        if at >= MOST || state.lives[at] - u8::from(self.unheard().contains(&at)) >= self.restarts {
            return Vec::new();
        }
        let best = self.disks.iter().copied().fold(Disk::Empty, Disk::min);
        let (disk, was) = (self.disks.get(at).copied().unwrap_or(best), &state.homes[at]);
        let outlived = was.outlived | 1 << state.lives[at];
        let record = |stage| Home { stage, has_record: true, outlived, ..Home::default() };
        let kept = match was.has_record {
            true => record(was.stage),
            false => Home { may_inherit: was.may_inherit, ..Home::default() },
        };
        let wiped = (disk >= Disk::Empty).then(Home::default);
        let old = [Stage::First, Stage::Voted].into_iter();
        let old = old.filter(|old| disk == Disk::Old && *old < kept.stage).map(record);
        let restart =
            |home| state.with(|it| (it.homes[at], it.lives[at]) = (home, it.lives[at] + 1));
        old.chain(wiped).chain([kept.clone()]).map(restart).collect()
    }

    fn vote(&self, papers: &mut Papers, state: &State, at: usize) -> Option<State> {
        let (seated, home, who) = (state.proposed?, &state.homes[at], at % MOST);
        let (view, ballot, seats, life) = match home.stage {
            Stage::Second => (papers.step(seated).1, 1, papers.stay(), seated[who]),
            _ => (papers.first.clone(), 0, papers.members, 0),
        };
        let retired = home.signer.is_retired(&view) && self.lapse != Some(Lapse::VotesOn);
        (who < seats && state.life(at) == life && !retired).then(|| {
            state.with(|it| {
                it.votes[ballot][who] = true;
                it.homes[at].stage = home.stage.max(Stage::Voted);
            })
        })
    }

    /// Offers an entry, or else signs the roll of all entries so far. The first signature fixes it.
    fn close(&self, papers: &mut Papers, state: &State, at: usize, modest: bool) -> Option<State> {
        let (home, who, life) = (&state.homes[at], at % MOST, state.life(at));
        let twin = u8::from(self.lapse == Some(Lapse::AnswersForItsTwin)) << TWIN;
        let now = Line {
            life,
            lives: home.outlived | 1 << life | twin,
            sure: life == 0 && who < papers.members && !modest,
            has_record: home.has_record || self.lapse == Some(Lapse::ClaimsARecord),
            has_voted: home.stage == Stage::Voted && self.lapse != Some(Lapse::HidesItsVote),
        };
        match state.lines[who] {
            _ if home.stage == Stage::Second || state.signed[who] => None,
            None if state.signed.contains(&true) => None,
            None => Some(state.with(|it| it.lines[who] = Some(now))),
            Some(offered) => {
                let now = if self.lapse == Some(Lapse::SignsAStaleEntry) { offered } else { now };
                let lives = state.proposed.unwrap_or_default();
                let (signer, _) = papers.sign(lives, state.lines, who, now)?;
                Some(state.with(|it| (it.homes[at].signer, it.signed[who]) = (signer, true)))
            }
        }
    }
}

impl State {
    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    /// The life that runs in a home.
    fn life(&self, at: usize) -> u8 {
        self.lives.get(at).copied().unwrap_or(TWIN)
    }

    fn has_chosen(&self, papers: &Papers, view: usize) -> bool {
        let doubted = |who| view == 0 && papers.change == Change::Expel && who == papers.stay();
        let votes = (0..MOST).filter(|who| self.votes[view][*who] && !doubted(*who));
        2 * votes.count() > [papers.members, papers.stay()][view]
    }

    fn is_closed(&self) -> bool {
        self.lines[0].is_some() && self.signed == self.lines.map(|line| line.is_some())
    }

    /// Begins a record at the first view, before anything else is done in the call.
    fn inherit(&self, at: usize) -> Self {
        self.with(|it| it.homes[at] = Home { has_record: true, outlived: 1, ..Home::default() })
    }

    /// A device writes no record until a view seats its present incarnation.
    fn learn(&self, papers: &Papers, at: usize) -> Self {
        let (who, life) = (at % MOST, self.life(at));
        let seated = who < papers.stay() && self.proposed.is_some_and(|it| it[who] == life);
        self.with(|it| {
            it.homes[at].stage = Stage::Second;
            it.homes[at].has_record |= seated;
        })
    }
}
