//! Who must not be forgotten: those who had dropped out when a note was written, and everybody whom a
//! roll call has ever been for. A view forgets people at a merge, a restart or a hang-up. A roll only grows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{CallId, DeviceId, Name, Origin, Time, ms};
use muster_consensus::{Absentee, View, ViewNumber};
use serde::{Deserialize, Serialize};

use super::order::moves_since;
use super::{Board, Held, News};
use crate::note::{Body, Devices, Note, NoteId, Position};

/// Whoever has not followed a move in this time is told of as missing.
const FOLLOWING: Duration = ms(10_000);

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
    /// Those of an earlier branch, whom this one has never listed.
    left_behind: BTreeMap<DeviceId, Name>,
    /// When those of them who may yet follow are told of.
    tells_at: Option<Time>,
    /// Those who are missing by the call's lore.
    said_missing: BTreeMap<DeviceId, Name>,
    /// Recorders and gateways. A view does not say what its dropped were.
    machines: Devices,
    /// Of the dropped: those whose last seats we have seen, so that no hearsay counts.
    seen: Devices,
}

impl Board {
    /// Takes the newest view of a call that the person is in.
    pub fn follow(&mut self, now: Time, view: &Arc<View>) {
        let origin = view.call().origin();
        if let Some(same) = self.companies.get_mut(&origin).filter(|it| Arc::ptr_eq(&it.view, view))
        {
            if same.tells_at.take_if(|at| *at <= now).is_some() {
                for (device, name) in same.left_behind.clone() {
                    self.note_missing(view.call(), device, name);
                }
            }
            return;
        }
        self.vouch(view);
        let before = self.companies.remove(&origin);
        for id in Vec::from_iter(self.standing(origin, &Body::ALERT).map(|it| it.note.id())) {
            let people = before.iter().flat_map(Company::people);
            let gone = people.filter(|(device, _)| view.seat(device).is_none());
            self.mark(now, id, |marks| {
                let was_meant = |it: &DeviceId| marks.owed.contains(it) || marks.got.contains(it);
                for (device, line) in gone.filter(|(it, _)| was_meant(it)) {
                    marks.more.roll.entry(device).or_insert(line);
                }
            });
        }
        let last = before.as_ref().map(|it| it.view.clone()).filter(|it| it.call() != view.call());
        let mut company = Company::after(before, view);
        for (last, (device, name)) in last.iter().cycle().zip(&company.left_behind) {
            match last.seat(device) {
                Some(_) => company.tells_at = Some(now + FOLLOWING),
                None => self.note_missing(view.call(), *device, name.clone()),
            }
        }
        for gone in view.absent.iter().filter(|it| company.machines.contains(&it.device)) {
            self.note_machine(view.call(), gone);
        }
        self.companies.insert(origin, company);
        self.heed_lore(now, origin);
        self.carry_cancels();
    }

    /// Brings the rolls of our standing notes into line with the newest view, and with the call's lore.
    pub(crate) fn heed_lore(&mut self, now: Time, origin: Origin) {
        self.strike_machines(now, origin);
        let Some(mut company) = self.companies.remove(&origin) else { return };
        company.said_missing = self.review_missing(&company.view).into_iter().collect();
        company.said_missing.retain(|it, _| company.view.seat(it).is_none());
        for id in Vec::from_iter(self.standing(origin, &Body::ALERT).map(|it| it.note.id())) {
            self.mark(now, id, |marks| company.note_leavers(&mut marks.more.roll));
        }
        for note in Vec::from_iter(self.standing(origin, &Body::RollCall).map(|it| it.note.clone()))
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
        self.companies.insert(origin, company);
    }

    /// Whether the person is in some branch of that call.
    pub(crate) fn is_in(&self, origin: Origin) -> bool {
        self.companies.contains_key(&origin)
    }

    /// Takes those off our rolls whom others have known to be no people.
    fn strike_machines(&mut self, now: Time, origin: Origin) -> Option<()> {
        let Company { view, machines, seen, .. } = self.companies.get(&origin)?;
        let is_unknown = |it: &DeviceId| !machines.contains(it) && !seen.contains(it);
        let unknown = view.absent.iter().filter(|it| it.dropped && is_unknown(&it.device));
        let new = unknown.filter(|it| self.is_machine(view.call(), it)).map(|it| it.device);
        let new = Some(Devices::from_iter(new)).filter(|it| !it.is_empty())?;
        self.companies.get_mut(&origin)?.machines.extend(&new);
        let notes = self.all().filter(|it| it.note.origin == origin);
        for id in Vec::from_iter(notes.map(|it| it.note.id())) {
            if self.mark(now, id, |marks| marks.more.roll.retain(|it, _| !new.contains(it))) {
                self.tell_roll(id);
                self.tell_count(id);
            }
        }
        Some(())
    }

    /// What we hold of somebody whom `view` bars is from before that, if we have kept our seat.
    fn vouch(&mut self, view: &View) {
        let origin = view.call().origin();
        let Some(Company { view: before, .. }) = self.companies.get(&origin) else { return };
        let seat = tenure(view, &self.me);
        if before.barred != view.barred && tenure(before, &self.me) == seat {
            let is_new = |it: &DeviceId| view.barred.contains(it) && !before.barred.contains(it);
            let theirs = self
                .held
                .values_mut()
                .filter(|it| it.note.origin == origin && is_new(&it.note.author));
            theirs.for_each(|held| held.vouched_in = seat);
        }
    }

    /// A roll call of format 5 has no roll, and nor has a note that our disk has lost and a member has
    /// given back. But each knows whom it was for.
    pub(crate) fn fill_lost_rolls(&mut self, now: Time) {
        let is_lost = |it: &&Held| it.note.author == self.me && it.stands() && it.roll().is_empty();
        let fill = |held: &Held| {
            let (mut roll, company) =
                (self.first_roll(&held.note), self.companies.get(&held.note.origin));
            for device in held.got().iter().chain(held.owed()).chain(held.note.withheld()) {
                let listed =
                    company.and_then(|it| it.view.absentee(device)).map(|it| it.name.clone());
                if let Some(name) = listed.or(format!("{device:.8}").parse().ok())
                    && company.map_or(held.note.body == Body::RollCall, |it| {
                        !it.machines.contains(device)
                    })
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
    pub fn part(&mut self, call: CallId) {
        self.companies.retain(|_, it| it.view.call() != call);
    }

    /// No count of our text is whole without these members, though it is not on its way to them.
    pub(crate) fn count_in(&mut self, now: Time, id: NoteId, view: &View, members: &Devices) {
        let name = |it| view.seat(it).map(|it| &it.name).or(view.absentee(it).map(|it| &it.name));
        let lines = members.iter().filter_map(|it| Some((*it, RollLine::new(name(it)?))));
        self.mark(now, id, |marks| marks.more.roll.extend(lines));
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
            self.tell(held.note.origin, News::Listed(id, held.roll().keys().copied().collect()));
        }
    }

    pub(crate) fn newest_view(&self, origin: Origin) -> Option<(CallId, ViewNumber)> {
        self.companies.get(&origin).map(|it| (it.view.call(), it.view.number))
    }

    /// The roll of a note that we have just signed.
    pub(super) fn first_roll(&self, note: &Note) -> Roll {
        let Some(company) = self.companies.get(&note.origin) else { return Roll::new() };
        let dropped = company.dropped().filter(|(device, _)| *device != self.me);
        match note.body {
            Body::Text(_) => dropped.collect(),
            Body::Alert(_) => {
                dropped.chain(company.people().filter(|it| note.names(&it.0))).collect()
            }
            Body::RollCall => self.next_roll(note.origin, &note.ends),
            _ => Roll::new(),
        }
    }

    /// The roll of a roll call that `ends` these. One that is called again keeps its missing.
    pub(super) fn next_roll(&self, origin: Origin, ends: &[NoteId]) -> Roll {
        let earlier = ends.first().and_then(|id| self.get(*id));
        let missing = earlier.into_iter().flat_map(Held::roll).filter(|it| !it.1.has_left);
        let mut roll = missing.map(|(device, line)| (*device, line.clone())).collect();
        self.companies.get(&origin).inspect(|it| it.call_over(&mut roll, self.me));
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
        listed(&self.view).chain(self.left_behind.keys().copied()).collect()
    }

    fn after(before: Option<Self>, view: &Arc<View>) -> Self {
        let (mut left_behind, mut machines, mut seen) =
            <(BTreeMap<_, _>, Devices, Devices)>::default();
        let tells_at = before.as_ref().and_then(|it| it.tells_at);
        if let Some(before) = before {
            let same = view.absent.iter().filter(|it| it.dropped && before.has_listed(view, it));
            for device in same.map(|it| it.device) {
                let was_seen = before.seen.contains(&device) || before.view.seat(&device).is_some();
                seen.extend(was_seen.then_some(device));
                machines.extend(before.machines.get(&device));
            }
            if before.view.call() != view.call() {
                let people = before.people().filter(|it| !before.is_outdated_by(view, &it.0));
                left_behind.extend(people.map(|(device, line)| (device, line.name)));
            }
            left_behind.extend(before.left_behind);
            left_behind.retain(|it, _| view.seat(it).is_none() && view.absentee(it).is_none());
            left_behind.retain(|it, _| !view.barred.contains(it));
        }
        machines.extend(view.seats.iter().filter(|it| !it.kind.is_person()).map(|it| it.device));
        Self {
            view: view.clone(),
            left_behind,
            tells_at,
            said_missing: BTreeMap::new(),
            machines,
            seen,
        }
    }

    /// Whether another branch's `view` stems from the list that we know somebody from, or from a later
    /// one. If it lacks them, they have then hung up.
    fn is_outdated_by(&self, view: &View, device: &DeviceId) -> bool {
        let is_inherited = self.view.absentee(device).is_some_and(|it| it.since == ViewNumber(0));
        let parent =
            self.view.charter.ancestors.first().filter(|it| is_inherited && it.1.print.is_some());
        let lists = [(self.view.call(), self.view.number)].into_iter();
        let mut lists = lists.chain(parent.map(|(call, parting)| (*call, parting.number)));
        !self.said_missing.contains_key(device)
            && lists.any(|(call, number)| moves_since(view, call, number).is_some())
    }

    /// Whether somebody who is absent from a `later` view has had no seat since the one that we know of.
    fn has_listed(&self, later: &View, gone: &Absentee) -> bool {
        let seat = self.view.seat(&gone.device).map(|it| it.since);
        let known = seat.or(self.view.absentee(&gone.device).map(|it| it.since));
        // A successor lists all alike, so we must know the view from which it went on.
        let mut partings =
            later.charter.ancestors.iter().take(1).filter(|it| it.0 == self.view.call());
        match partings.next().filter(|_| gone.since == ViewNumber(0)).zip(known) {
            Some(((_, parting), since)) => (since..=self.view.number).contains(&parting.number),
            None => later.call() == self.view.call() && known == Some(gone.since),
        }
    }

    fn dropped(&self) -> impl Iterator<Item = (DeviceId, RollLine)> {
        let listed =
            self.view.absent.iter().filter(|it| it.dropped).map(|it| (&it.device, &it.name));
        let all = listed
            .chain(&self.left_behind)
            .chain(&self.said_missing)
            .filter(|it| !self.machines.contains(it.0));
        all.map(|(device, name)| (*device, RollLine::new(name)))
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
        roll.retain(|device, _| !self.machines.contains(device));
    }

    fn note_leavers(&self, roll: &mut Roll) {
        let Self { view, said_missing, .. } = self;
        for (device, line) in roll {
            line.has_left |=
                view.absentee(device).is_some_and(|it| !it.dropped) || view.barred.contains(device);
            line.has_left &= view.seat(device).is_none() && !said_missing.contains_key(device);
        }
    }
}

/// The seated and the dropped.
pub(crate) fn listed(view: &View) -> impl Iterator<Item = DeviceId> {
    let dropped = view.absent.iter().filter(|it| it.dropped).map(|it| it.device);
    view.seats.iter().map(|it| it.device).chain(dropped)
}

/// Tells one seat of a device's from any other.
pub(crate) fn tenure(view: &View, device: &DeviceId) -> Option<(CallId, ViewNumber)> {
    view.seat(device).map(|seat| (view.call(), seat.since))
}

impl RollLine {
    fn new(name: &Name) -> Self {
        Self { name: name.clone(), has_left: false, sighting: Sighting::default() }
    }
}
