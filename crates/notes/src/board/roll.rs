//! Who must not be forgotten: those who had dropped out when a note was written, and everybody whom a
//! roll call has ever been for. A view forgets people at a hang-up. A note's roll only grows.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{BranchId, CallId, DeviceId, Name, Time};
use muster_consensus::{Listing, View, ViewNumber};
use serde::{Deserialize, Serialize};

use super::{Board, Held, News};
use crate::note::{Body, Devices, Note, NoteId, Position};

pub(crate) type Roll = BTreeMap<DeviceId, RollLine>;

/// Somebody on the roll of our own note.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RollLine {
    /// What they call themselves.
    pub name: Name,
    /// They have hung up, or been expelled.
    pub has_left: bool,
    /// What the application knows of them.
    pub sighting: Sighting,
}

/// What helps to find a missing person. Its times are seconds since 1970, and are only ever shown.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// As verified.
    pub callsign: Option<Name>,
    /// When they were last in touch, if they no longer are.
    pub contact: Option<i64>,
    /// Where they last were, and when.
    pub position: Option<(Position, i64)>,
}

/// The people of one call, through all its moves.
pub(super) struct Company {
    pub view: Arc<View>,
    /// Those of an earlier branch whose names it has yet to learn.
    left_behind: Vec<Listing>,
}

impl Board {
    /// Takes the newest view of a call that the person is in, and whom the branches before it have `left_behind`.
    pub fn follow<'a>(
        &mut self,
        now: Time,
        view: &Arc<View>,
        left_behind: impl Iterator<Item = &'a Listing>,
    ) {
        let call_id = view.branch_id().call_id();
        let left_behind = Vec::from_iter(left_behind.filter(|it| view.lacks(it)).cloned());
        let is_same = |it: &Company| Arc::ptr_eq(&it.view, view) && it.left_behind == left_behind;
        if self.companies.get(&call_id).is_some_and(is_same) {
            return;
        }
        self.vouch(view);
        self.show_again(now, view);
        let before = self.companies.remove(&call_id);
        for id in Vec::from_iter(self.standing(call_id, &Body::ALERT).map(|it| it.note.id())) {
            let people = before.iter().flat_map(Company::people);
            let gone = people.filter(|(device, _)| view.seat(device).is_none());
            self.mark(now, id, |marks| {
                let was_meant = |it: &DeviceId| marks.owed.contains(it) || marks.got.contains(it);
                for (device, line) in gone.filter(|(it, _)| was_meant(it)) {
                    marks.more.roll.entry(device).or_insert(line);
                }
            });
        }
        self.companies.insert(call_id, Company { view: view.clone(), left_behind });
        self.heed_lore(now, call_id);
        self.carry_cancels();
    }

    /// Brings the rolls of our standing notes into line with the newest view, and with the call's lore.
    pub(crate) fn heed_lore(&mut self, now: Time, call_id: CallId) {
        let Some(company) = self.companies.remove(&call_id) else { return };
        for id in Vec::from_iter(self.standing(call_id, &Body::ALERT).map(|it| it.note.id())) {
            self.mark(now, id, |marks| company.note_leavers(&mut marks.more.roll));
        }
        for note in
            Vec::from_iter(self.standing(call_id, &Body::RollCall).map(|it| it.note.clone()))
        {
            let (me, id, listed, mut lines) = (self.me, note.id(), self.listed(&note), Roll::new());
            self.mark(now, id, |marks| {
                for (device, name) in listed {
                    marks.more.roll.entry(device).or_insert(RollLine::new(&name));
                }
                company.call_over(&mut marks.more.roll, me);
                lines.clone_from(&marks.more.roll);
            });
            lines.into_iter().for_each(|(device, line)| self.note_listed(&note, device, line.name));
            self.tell_roll(id);
        }
        self.companies.insert(call_id, company);
    }

    /// What our person has put away while its author was gone stays on screen again, once `view` seats that one.
    fn show_again(&mut self, now: Time, view: &View) {
        let is_back = |it: &&Held| {
            it.is_cleared()
                && it.note.call_id == view.branch_id().call_id()
                && view.seat(&it.note.author).is_some()
        };
        for id in Vec::from_iter(self.all_standing().filter(is_back).map(|it| it.note.id())) {
            self.mark(now, id, |marks| marks.cleared = false);
            self.save_by(now, id);
        }
    }

    /// What we hold of somebody whom `view` bars is from before that, if we have kept our seat.
    fn vouch(&mut self, view: &View) {
        let call_id = view.branch_id().call_id();
        let Some(Company { view: before, .. }) = self.companies.get(&call_id) else { return };
        let seat = tenure(view, &self.me);
        if before.barred != view.barred && tenure(before, &self.me) == seat {
            let is_new = |it: &DeviceId| view.barred.contains(it) && !before.barred.contains(it);
            let theirs = self
                .held
                .values_mut()
                .filter(|it| it.note.call_id == call_id && is_new(&it.note.author));
            theirs.for_each(|held| held.vouched_in = seat);
            self.changes.add_all();
        }
    }

    /// A roll call of format 5 has no roll, and nor has a note that our disk has lost and a member has
    /// given back. But each knows whom it was for.
    pub(crate) fn fill_lost_rolls(&mut self, now: Time) {
        let is_lost = |it: &&Held| it.note.author == self.me && it.stands() && it.roll().is_empty();
        let fill = |held: &Held| {
            let (mut roll, company) =
                (self.first_roll(&held.note), self.companies.get(&held.note.call_id));
            for device in held.got().iter().chain(held.owed()).chain(held.note.withheld()) {
                let listed =
                    company.and_then(|it| it.view.absentee(device)).map(|it| it.name.clone());
                if let Some(name) = listed.or(format!("{device:.8}").parse().ok())
                    && company.map_or(held.note.body == Body::RollCall, |it| !it.is_machine(device))
                {
                    roll.entry(*device).or_insert(RollLine::new(&name));
                }
            }
            company.into_iter().for_each(|it| it.note_leavers(&mut roll));
            (held.note.id(), roll)
        };
        for (id, roll) in Vec::from_iter(self.all().filter(is_lost).map(fill)) {
            self.mark(now, id, |marks| marks.more.roll = roll);
        }
    }

    /// The person has hung up there.
    pub fn part(&mut self, branch_id: BranchId) {
        self.companies.retain(|_, it| it.view.branch_id() != branch_id);
    }

    /// The people of that call who have dropped out.
    pub(crate) fn dropped_people(&self, call_id: CallId) -> impl Iterator<Item = DeviceId> {
        self.companies.get(&call_id).into_iter().flat_map(Company::dropped).map(|it| it.0)
    }

    /// No count of our text is whole without these members, though it is not on its way to them.
    pub(crate) fn count_in(&mut self, now: Time, id: NoteId, view: &View, members: &Devices) {
        let is_new =
            |it: &&DeviceId| self.get(id).is_some_and(|held| !held.roll().contains_key(it));
        let line = |device: &DeviceId| {
            let (seat, gone) = (view.seat(device), view.absentee(device));
            let name = seat.map(|it| &it.name).or(gone.map(|it| &it.name));
            let elsewhere = || view.elsewhere.iter().find(|it| it.stay.device == *device);
            Some((*device, RollLine::new(name.or_else(|| elsewhere().map(|it| &it.name))?)))
        };
        let lines = Vec::from_iter(members.iter().filter(is_new).filter_map(line));
        if !lines.is_empty() {
            self.mark(now, id, |marks| marks.more.roll.extend(lines));
            self.save_by(now, id);
            self.tell_count(id);
        }
    }

    /// Puts `people` on the roll of our alert, who are in reach and can get nothing from its call.
    pub fn miss(&mut self, now: Time, call_id: CallId, people: &[(DeviceId, Option<&Name>)]) {
        for &(device, name) in people {
            let Some(name) = name.cloned().or(format!("{device:.8}").parse().ok()) else {
                continue;
            };
            let lacks = |it: &Held| (!it.roll().contains_key(&device)).then(|| it.note.id());
            for id in Vec::from_iter(self.standing(call_id, &Body::ALERT).filter_map(lacks)) {
                self.mark(now, id, |marks| {
                    _ = marks.more.roll.insert(device, RollLine::new(&name))
                });
                self.tell_count(id);
            }
        }
    }

    /// Keeps what is known of somebody on the roll of our note.
    pub fn sight(&mut self, now: Time, id: NoteId, sightings: BTreeMap<DeviceId, Sighting>) {
        self.mark(now, id, |marks| {
            for (device, sighting) in sightings {
                marks.more.roll.entry(device).and_modify(|line| line.sighting = sighting);
            }
        });
    }

    pub(super) fn tell_roll(&mut self, id: NoteId) {
        if let Some(held) = self.get(id).filter(|it| it.note.body == Body::RollCall) {
            self.tell(held.note.call_id, News::Listed(id, held.roll().keys().copied().collect()));
        }
    }

    pub(crate) fn newest_view(&self, call_id: CallId) -> Option<(BranchId, ViewNumber)> {
        self.companies.get(&call_id).map(|it| (it.view.branch_id(), it.view.number))
    }

    /// The roll of a note that we have just signed.
    pub(super) fn first_roll(&self, note: &Note) -> Roll {
        let Some(company) = self.companies.get(&note.call_id) else { return Roll::new() };
        let dropped = company.dropped().filter(|(device, _)| *device != self.me);
        match note.body {
            Body::Text(_) => dropped.collect(),
            Body::Alert(_) => {
                dropped.chain(company.people().filter(|it| note.names(&it.0))).collect()
            }
            Body::RollCall => self.next_roll(note.call_id, &note.ends),
            _ => Roll::new(),
        }
    }

    /// The roll of a roll call that `ends` these. One that is called again keeps its missing.
    pub(super) fn next_roll(&self, call_id: CallId, ends: &[NoteId]) -> Roll {
        let earlier = self.pick(ends).filter(|it| it.stands() || it.note.id() == ends[0]);
        let missing = earlier.flat_map(Held::roll).filter(|it| !it.1.has_left);
        let mut roll = missing.map(|(device, line)| (*device, line.clone())).collect();
        self.companies.get(&call_id).inspect(|it| it.call_over(&mut roll, self.me));
        roll
    }
}

impl Held {
    /// Of our own roll call: every person who has had a seat, or been missing, while it stood. Of our
    /// own text or alert: those who had dropped out when it was written. An alert's also keeps its readers.
    pub fn roll(&self) -> &BTreeMap<DeviceId, RollLine> {
        &self.marks.more.roll
    }

    /// Those on its roll to whom it is not on its way.
    pub fn absent(&self) -> impl Iterator<Item = (&DeviceId, &RollLine)> {
        self.roll().iter().filter(|(device, _)| !self.is_meant_for(device))
    }
}

impl Company {
    /// All who have a seat, or may come back to one.
    pub fn listed(&self) -> Devices {
        let elsewhere = self.view.elsewhere.iter().map(|it| &**it).chain(&self.left_behind);
        listed(&self.view).chain(elsewhere.map(|it| it.stay.device)).collect()
    }

    /// Whether the view has `device` as a recorder or a gateway.
    fn is_machine(&self, device: &DeviceId) -> bool {
        self.view.seat(device).is_some_and(|it| !it.kind.is_person())
            || self.view.absentee(device).is_some_and(|it| it.dropped && !it.is_person)
    }

    fn dropped(&self) -> impl Iterator<Item = (DeviceId, RollLine)> {
        let missing = self.view.missing().chain(self.left_behind.iter().cloned());
        missing.filter(|it| it.is_person).map(|it| (it.stay.device, RollLine::new(&it.name)))
    }

    fn people(&self) -> impl Iterator<Item = (DeviceId, RollLine)> {
        let seated = self.view.seats.iter().filter(|seat| seat.kind.is_person());
        seated.map(|seat| (seat.device, RollLine::new(&seat.name))).chain(self.dropped())
    }

    /// Adds whoever is new. Only what proves to be no person is taken off.
    fn call_over(&self, roll: &mut Roll, me: DeviceId) {
        for (device, line) in self.people().filter(|(device, _)| *device != me) {
            roll.entry(device).or_insert(line).has_left = false;
        }
        self.note_leavers(roll);
        roll.retain(|device, _| !self.is_machine(device));
    }

    fn note_leavers(&self, roll: &mut Roll) {
        let Self { view, left_behind } = self;
        for (device, line) in roll {
            line.has_left |=
                view.absentee(device).is_some_and(|it| !it.dropped) || view.barred.contains(device);
            line.has_left &= view.seat(device).is_none()
                && !view.is_elsewhere(device)
                && left_behind.iter().all(|it| it.stay.device != *device);
        }
    }
}

/// The seated and the dropped.
pub(crate) fn listed(view: &View) -> impl Iterator<Item = DeviceId> {
    let dropped = view.absent.iter().filter(|it| it.dropped).map(|it| it.device);
    view.seats.iter().map(|it| it.device).chain(dropped)
}

/// Tells one seat of a device's from any other.
pub(crate) fn tenure(view: &View, device: &DeviceId) -> Option<(BranchId, ViewNumber)> {
    view.seat(device).map(|seat| (view.branch_id(), seat.since))
}

impl RollLine {
    fn new(name: &Name) -> Self {
        Self { name: name.clone(), has_left: false, sighting: Sighting::default() }
    }
}
