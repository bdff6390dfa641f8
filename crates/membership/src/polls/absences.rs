//! Who has lately dropped out. A question that is put now is put to them too, or an outage of a few seconds
//! would make fewer yeses do. Each device times that by itself, and its answers name those whom it awaits.
//! A drop that it did not see may be as new as its own news of it, so that counts too until somebody has timed it.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::{DeviceId, Time};
use muster_book::Whereabouts;

use crate::View;
use crate::tuning::AWAITED_FOR;

#[derive(Default)]
pub(super) struct Absences {
    /// When we saw each lose its seat beside ours. After a restart, that is the restart.
    began_at: BTreeMap<DeviceId, Time>,
    /// Those of them whom a question in the newest view awaits.
    awaited: Vec<DeviceId>,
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
        self.began_at.extend(devices.map(|it| (it, now)));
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

    pub fn awaited(&self) -> &[DeviceId] {
        &self.awaited
    }

    pub fn untimed(&self) -> &[DeviceId] {
        &self.untimed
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
