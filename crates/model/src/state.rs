//! The protocol, cut down to what bears on a fork.
//!
//! Incarnations need no numbers. All that matters is whether a ballot, a proposal or a view names a
//! device's *current* one, so each is a bit that a restart clears. That keeps the states finite
//! however often devices restart.
//!
//! Proposers need no identity. A ballot belongs to one incarnation, by its nonce or by the view's
//! choice of leader, so it has one proposal at most; a proposer that dies is a ballot that stalls.
//! Messages need no queue: a step that is always open to a device is a message delayed at will.

use std::array::from_fn;
use std::hash::BuildHasher;
use std::iter::successors;

use foldhash::quality::FixedState;
use muster_membership::{Standing, Voice, is_quorum};

use crate::{Disk, Model, Rule};

const DEVICES: usize = 4;
const VIEWS: usize = 2;
const BALLOTS: usize = 6;

/// Ballots are numbered in their order, on through the views. They can be opened in any order.
type Ballot = u8;
/// A proposed view, known by the ballot that first proposed it. No two are alike.
type Value = u8;

/// The devices, the ballots, and what has been certified.
#[derive(Clone, Copy)]
pub(crate) struct State {
    devices: [Device; DEVICES],
    phases: [Phase; BALLOTS],
    successors: [Option<Value>; VIEWS],
    /// A view has two certified successors.
    pub forked: bool,
}

/// A device, counted from 0, and what it does.
pub type Step = (u8, Act);

/// What a device can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// Promise this ballot, and report the last vote. The first promise finds it just created.
    Promise(u8),
    /// Vote in this ballot. The first vote finds the proposal just made; a quorum certifies it.
    Vote(u8),
    /// Save the certified successor of the saved view.
    Learn,
    /// Restart, and find this on disk.
    Restart(Record),
}

/// What a device has on disk. The default is what the first view's members start with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// At least ballot 0 of the saved view, so it tells that view too.
    promised: Ballot,
    voted: Option<Ballot>,
    blank: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Device {
    /// Its disk and the views that list it. Devices that agree in this are interchangeable.
    part: (Option<Disk>, [bool; VIEWS]),
    record: Record,
    /// Every record that it has saved, as bits, if its disk can be old.
    backups: u128,
    /// Which views seat, which ballots name and which values would seat this incarnation.
    seated: [bool; VIEWS],
    named: [bool; BALLOTS],
    offered: [bool; BALLOTS],
    /// Its answer in each ballot's current phase, with the vote that a promise reports.
    answers: [Option<(Standing, Option<Ballot>)>; BALLOTS],
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Unopened,
    Promising,
    Voting(Value),
}

impl State {
    pub fn new(model: &Model) -> Self {
        let ballots = model.views.iter().map(|view| view.ballots).sum::<usize>();
        assert!(model.disks.len() <= DEVICES && model.views.len() <= VIEWS && ballots <= BALLOTS);
        let devices = from_fn(|place| {
            let listed =
                from_fn(|v| model.views.get(v).is_some_and(|v| v.members.contains(&place)));
            let part = (model.disks.get(place).copied(), listed);
            let mut device = Device { part, seated: [listed[0], false], ..Device::default() };
            device.save(model, Record { blank: !listed[0], ..Record::default() });
            device
        });
        Self {
            devices,
            phases: [Phase::Unopened; BALLOTS],
            successors: [None; VIEWS],
            forked: false,
        }
    }

    pub fn is_decided(&self, view: usize) -> bool {
        self.successors[view].is_some()
    }

    /// A 64-bit hash that the order of the devices does not change.
    pub fn fingerprint(&self) -> u64 {
        let hasher = FixedState::default();
        let mut devices = self.devices.each_ref().map(|device| hasher.hash_one(device));
        devices.sort_unstable();
        hasher.hash_one((devices, self.phases, self.successors, self.forked))
    }

    /// Calls `visit` with each step that can happen now, and the state after it.
    pub fn explore(&self, model: &Model, mut visit: impl FnMut(Step, Self)) {
        let mut offer = |place: usize, act, mut next: Self| {
            if model.shortcuts {
                next.forget_the_irrelevant(model);
            }
            visit((place as u8, act), next);
        };
        // A ballot or proposal made earlier would only name fewer of those who can answer it, so
        // each is made in the same step as its first answer.
        for ballot in 0..model.first_ballot(model.views.len()) {
            let may = |state: &Self, place: usize| state.devices[place].may_answer(model, ballot);
            let (promising, voting) = (self.promising(model, ballot), self.voting(model, ballot));
            for place in 0..model.disks.len() {
                if let Some(state) = promising.as_ref().filter(|state| may(state, place)) {
                    offer(place, Act::Promise(ballot), state.promise(model, place, ballot));
                }
                if let Some((state, value)) = voting.as_ref().filter(|(state, _)| may(state, place))
                {
                    offer(place, Act::Vote(ballot), state.vote(model, place, ballot, *value));
                }
            }
        }
        for (place, device) in self.devices[..model.disks.len()].iter().enumerate() {
            if let Some(next) = self.learn(model, place) {
                offer(place, Act::Learn, next);
            }
            for record in device.records_after_restart(model) {
                // Restarting into the same record takes rights away and gives none.
                if !(model.shortcuts && record == device.record) {
                    offer(place, Act::Restart(record), self.restart(model, place, record));
                }
            }
        }
    }

    /// This state with `ballot` in its first phase. A new ballot names every running incarnation.
    fn promising(&self, model: &Model, ballot: Ballot) -> Option<Self> {
        if model.is_zero(ballot) || !self.is_due(model, ballot) {
            return (self.phases[ballot as usize] == Phase::Promising).then_some(*self);
        }
        let mut next = *self;
        next.phases[ballot as usize] = Phase::Promising;
        next.members(model, ballot).for_each(|device| device.named[ballot as usize] = true);
        Some(next)
    }

    /// This state with `ballot` in its second phase, and the value that it proposes.
    fn voting(&self, model: &Model, ballot: Ballot) -> Option<(Self, Value)> {
        let slot = ballot as usize;
        match self.phases[slot] {
            Phase::Voting(value) => return Some((*self, value)),
            Phase::Unopened if model.is_zero(ballot) && self.is_due(model, ballot) => {}
            Phase::Promising if self.has_quorum(model, ballot) => {}
            _ => return None,
        }
        let reported = self.devices.iter().filter_map(|device| device.answers[slot]?.1).max();
        let value = match reported.map(|ballot| self.phases[ballot as usize]) {
            Some(Phase::Voting(adopted)) => adopted,
            _ => ballot,
        };
        let mut next = *self;
        next.phases[slot] = Phase::Voting(value);
        for device in &mut next.devices[..model.disks.len()] {
            device.answers[slot] = None;
            device.offered[slot] = value == ballot && model.view_of(ballot) + 1 < model.views.len();
        }
        Some((next, value))
    }

    /// Whether the ballot is unused, and its view exists.
    fn is_due(&self, model: &Model, ballot: Ballot) -> bool {
        let view = model.view_of(ballot);
        self.phases[ballot as usize] == Phase::Unopened && (view == 0 || self.is_decided(view - 1))
    }

    fn promise(mut self, model: &Model, place: usize, ballot: Ballot) -> Self {
        let device = &mut self.devices[place];
        device.answer(model, Record { promised: ballot, ..device.record }, device.record.voted);
        self
    }

    fn vote(mut self, model: &Model, place: usize, ballot: Ballot, value: Value) -> Self {
        let device = &mut self.devices[place];
        device.answer(
            model,
            Record { promised: ballot, voted: Some(ballot), ..device.record },
            None,
        );
        if self.has_quorum(model, ballot) {
            self.certify(model, model.view_of(ballot), value);
        }
        self
    }

    fn certify(&mut self, model: &Model, view: usize, value: Value) {
        match self.successors[view].replace(value) {
            Some(earlier) => self.forked |= earlier != value,
            None if view + 1 < model.views.len() => {
                for device in self.members(model, model.first_ballot(view + 1)) {
                    device.seated[view + 1] = device.offered[value as usize];
                }
            }
            None => {}
        }
    }

    fn learn(&self, model: &Model, place: usize) -> Option<Self> {
        let Device { record, seated, .. } = self.devices[place];
        let view = model.view_of(record.promised);
        (self.is_decided(view) && view + 1 < model.views.len()).then(|| {
            let mut next = *self;
            let (promised, blank) =
                (model.first_ballot(view + 1), record.blank && !seated[view + 1]);
            next.devices[place].save(model, Record { promised, voted: None, blank });
            next
        })
    }

    fn restart(&self, model: &Model, place: usize, record: Record) -> Self {
        let mut next = *self;
        let device = &mut next.devices[place];
        device.save(model, record);
        device.named = [false; BALLOTS];
        device.seated[0] = false;
        if model.rule != Rule::SeatByDevice {
            (device.seated, device.offered) = ([false; VIEWS], [false; BALLOTS]);
        }
        next
    }

    /// Clears what no later step can read, so that more states coincide.
    fn forget_the_irrelevant(&mut self, model: &Model) {
        for ballot in 0..model.first_ballot(model.views.len()) {
            let (slot, view) = (ballot as usize, model.view_of(ballot));
            let successor = self.successors[view];
            let is_harmless = successor.is_some_and(|v| self.phases[slot] == Phase::Voting(v));
            for device in &mut self.devices {
                let Record { promised, voted, .. } = device.record;
                device.named[slot] &= ballot >= promised && voted != Some(ballot);
                device.offered[slot] &= successor.is_none();
                device.seated[view] &= model.view_of(promised) <= view;
                if is_harmless {
                    device.answers[slot] = None;
                }
            }
        }
    }

    /// Asks the shipped rule. A changed rule is the shipped one with the standings misreported.
    fn has_quorum(&self, model: &Model, ballot: Ballot) -> bool {
        let answers = self.devices.iter().filter_map(|device| device.answers[ballot as usize]);
        let voices = answers.map(|(standing, _)| match (model.rule, standing) {
            (Rule::PlainMajority, _) => Standing::Sure,
            (Rule::FirstKindOnly, Standing::Restarted) => Standing::Blank,
            _ => standing,
        });
        let members = model.views[model.view_of(ballot)].members.len();
        is_quorum(members, voices.map(|standing| Voice { standing, doubted: false }))
    }

    fn members(&mut self, model: &Model, ballot: Ballot) -> impl Iterator<Item = &mut Device> {
        self.devices[model.views[model.view_of(ballot)].members.clone()].iter_mut()
    }
}

impl Device {
    fn may_answer(&self, model: &Model, ballot: Ballot) -> bool {
        let view = model.view_of(ballot);
        let is_named = self.named[ballot as usize] || model.rule == Rule::NoNaming;
        self.part.1[view]
            && view == model.view_of(self.record.promised)
            && ballot >= self.record.promised
            && (self.seated[view] || (is_named && !model.is_zero(ballot)))
    }

    /// Saves `record`, then answers the ballot that it promises.
    fn answer(&mut self, model: &Model, record: Record, reported: Option<Ballot>) {
        self.save(model, record);
        let standing = match (self.seated[model.view_of(record.promised)], record.blank) {
            (true, _) => Standing::Sure,
            (false, false) => Standing::Restarted,
            (false, true) => Standing::Blank,
        };
        self.answers[record.promised as usize] = Some((standing, reported));
    }

    fn save(&mut self, model: &Model, record: Record) {
        self.record = record;
        // An old record does no more harm for holding a later promise, and wiping needs no backup.
        let is_promise = record.voted != Some(record.promised) && !model.is_zero(record.promised);
        let is_tame = is_promise || record == Record::WIPED;
        if self.part.0 == Some(Disk::Old) && !(model.shortcuts && is_tame) {
            self.backups |= 1 << record.index();
        }
    }

    fn records_after_restart(&self, model: &Model) -> impl Iterator<Item = Record> {
        let blank = self.record.blank && model.rule != Rule::UnsavedBlank;
        let rest = successors(Some(self.backups), |&bits| Some(bits & bits.checked_sub(1)?));
        let old =
            rest.filter(|&bits| bits != 0).map(|bits| Record::at(bits.trailing_zeros() as u8));
        let wiped = (self.part.0 >= Some(Disk::Empty)).then_some(Record::WIPED);
        [Record { blank, ..self.record }].into_iter().chain(wiped).chain(old)
    }
}

impl Record {
    /// A wiped device starts from the first view: it may well catch up from a laggard.
    const WIPED: Self = Self { promised: 0, voted: None, blank: true };

    fn index(self) -> u8 {
        self.promised << 4 | self.voted.map_or(0, |ballot| ballot + 1) << 1 | u8::from(self.blank)
    }

    fn at(index: u8) -> Self {
        Self { promised: index >> 4, voted: (index >> 1 & 7).checked_sub(1), blank: index & 1 == 1 }
    }
}

impl Model {
    fn first_ballot(&self, view: usize) -> Ballot {
        self.views[..view].iter().map(|view| view.ballots as Ballot).sum()
    }

    fn view_of(&self, ballot: Ballot) -> usize {
        usize::from(ballot >= self.first_ballot(1))
    }

    fn is_zero(&self, ballot: Ballot) -> bool {
        ballot == self.first_ballot(self.view_of(ballot))
    }
}
