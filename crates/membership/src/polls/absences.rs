//! Who has lately dropped out. A question that is put now is put to them too, or an outage of a few seconds
//! would make fewer yeses do. Each device times that by itself, and its answers name those whom it awaits.
//! A drop that it did not see may be as new as its own news of it, so that counts too until somebody has timed it.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::{DeviceId, Time};
use muster_book::Whereabouts;
use muster_consensus::Question;

use crate::View;
use crate::tuning::{AWAITED_FOR, CAUGHT_UP_WITHIN};

#[derive(Default)]
pub(super) struct Absences {
    /// When we saw each lose its seat beside ours. After a restart, that is the restart.
    began_at: BTreeMap<DeviceId, Time>,
    /// Those of them whom a question in the newest view awaits.
    awaited: Vec<DeviceId>,
    /// Those of them whose drop we read only as we caught up on our own, so that it may be of any age.
    unseen: BTreeSet<DeviceId>,
    /// When a view first showed us each as missing.
    found_at: BTreeMap<DeviceId, Time>,
    /// Whom we know from the branch that we come from, with no doubt of when they went.
    brought: BTreeSet<DeviceId>,
    /// Those who were found and not brought, if a question in the newest view would await them had they just gone.
    untimed: Vec<DeviceId>,
}

impl Absences {
    /// Notes that these `devices` have had a seat until `now`.
    pub fn begin(&mut self, now: Time, devices: impl Iterator<Item = DeviceId>) {
        for device in devices {
            self.began_at.insert(device, now);
            self.unseen.remove(&device);
        }
    }

    /// Notes that we have lost our seat by `view`. The drops that came with that news are as old as it is.
    /// Only those that the view lists are doubted, since only those can be timed by others.
    pub fn catch_up(&mut self, now: Time, view: &View) {
        let just_read = self.began_at.iter().filter(|(_, at)| now - **at < CAUGHT_UP_WITHIN);
        self.unseen.extend(just_read.map(|it| *it.0).filter(|it| sat_in(view, it)));
    }

    /// Notes whom `view` misses, and our `last` one did not.
    pub fn find(&mut self, now: Time, last: Option<&View>, view: &View) {
        let (absent, elsewhere) = last.map(|it| (&*it.absent, &*it.elsewhere)).unwrap_or_default();
        let dropped = added(absent, &view.absent, |it| (it.device, it.since));
        let elsewhere = added(elsewhere, &view.elsewhere, |it| it.stay.device);
        let dropped = dropped.filter(|it| it.dropped).map(|it| it.device);
        self.found_at.extend(dropped.chain(elsewhere.map(|it| it.stay.device)).map(|it| (it, now)));
    }

    /// Takes over those of the branch that we leave at `view`: whom that awaits, and whoever else `is_ours`.
    pub fn inherit(&mut self, earlier: &Self, view: &View, is_ours: impl Fn(&DeviceId) -> bool) {
        let roll =
            view.missing().map(|it| it.stay.device).filter(|it| !earlier.is_untimed(view, it));
        self.brought.extend(roll.chain(view.seats.iter().map(|it| it.device)));
        let comes = |it: &DeviceId| earlier.awaited.contains(it) || is_ours(it);
        for (device, at) in earlier.began_at.iter().filter(|it| comes(it.0)) {
            self.began_at.entry(*device).and_modify(|it| *it = (*it).max(*at)).or_insert(*at);
        }
    }

    /// A rump does not await those whom it has left behind, since what it decides does not bind them.
    pub fn follow(&mut self, view: &View) {
        self.began_at.retain(|it, _| whereabouts(view, it) == Whereabouts::Away);
        self.unseen.retain(|it| self.began_at.contains_key(it));
        self.found_at.retain(|it, _| !self.began_at.contains_key(it) && view.seat(it).is_none());
        let counts = |it: &&DeviceId| view.course.rump.lacks == 0 || sat_in(view, it);
        self.awaited = self.began_at.keys().filter(counts).copied().collect();
        let untimed = self.found_at.keys().filter(counts).filter(|it| self.is_untimed(view, it));
        self.untimed = untimed.copied().collect();
    }

    fn is_untimed(&self, view: &View, device: &DeviceId) -> bool {
        self.found_at.contains_key(device)
            && (!self.brought.contains(device) || sat_in(view, device))
    }

    pub fn expire(&mut self, now: Time, view: &View) {
        let before = self.began_at.len() + self.found_at.len();
        self.began_at.retain(|_, at| now - *at < AWAITED_FOR);
        self.found_at.retain(|_, at| now - *at < AWAITED_FOR);
        if self.began_at.len() + self.found_at.len() < before {
            self.follow(view);
        }
    }

    /// Whom `question` awaits for good. One that upholds a bar has no untimed, so it awaits the unseen too.
    pub fn awaited(&self, question: &Question) -> impl Iterator<Item = DeviceId> + use<'_> {
        let upholds = question.upholds();
        self.awaited.iter().copied().filter(move |it| upholds || !self.unseen.contains(it))
    }

    /// Whom a question of the people awaits until somebody has timed them.
    pub fn untimed(&self) -> impl Iterator<Item = &DeviceId> {
        self.untimed.iter().chain(self.awaited.iter().filter(|it| self.unseen.contains(it)))
    }

    /// Whether any are untimed, besides those whom a record names.
    pub fn has_untimed(&self) -> bool {
        !self.untimed.is_empty()
    }

    /// All whom we know to have lately dropped out. A record keeps them.
    pub fn timed(&self) -> Vec<DeviceId> {
        self.began_at.keys().copied().collect()
    }
}

/// What a `new` list has that an `old` one lacks. Lists keep their order, and grow at the end.
fn added<'a, T, K: PartialEq>(
    old: &'a [T],
    new: &'a [T],
    key: fn(&T) -> K,
) -> impl Iterator<Item = &'a T> {
    let mut old = old.iter().map(key);
    new.iter().skip_while(move |it| old.any(|old| old == key(it)))
}

/// Whether `device` has lost a seat in this very branch.
fn sat_in(view: &View, device: &DeviceId) -> bool {
    view.absentee(device).is_some_and(|it| it.since.0 > 0)
}

pub(super) fn whereabouts(view: &View, device: &DeviceId) -> Whereabouts {
    if view.seat(device).is_some() {
        return Whereabouts::Seated;
    }
    match view.absentee(device) {
        Some(gone) if !gone.dropped => Whereabouts::Left,
        None if view.barred.contains(device) => Whereabouts::Barred,
        _ => Whereabouts::Away,
    }
}
