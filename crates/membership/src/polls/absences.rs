//! Who has lately dropped out. A question that is put now is put to them too, or an outage of a few seconds
//! would make fewer yeses do. Each device times that by itself, and its answers name those whom it awaits.

use std::collections::BTreeMap;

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
    /// So many of that view's absentees, from the newest, include all of them. A record keeps this.
    pub newest: usize,
}

impl Absences {
    /// Notes that these `devices` have had a seat until `now`.
    pub fn begin(&mut self, now: Time, devices: impl Iterator<Item = DeviceId>) {
        self.began_at.extend(devices.map(|it| (it, now)));
    }

    /// Takes over those of the branch that we come from: whom that awaits, and whoever else `is_ours`.
    pub fn inherit(&mut self, earlier: &Self, is_ours: impl Fn(&DeviceId) -> bool) {
        let comes = |it: &DeviceId| earlier.awaited.contains(it) || is_ours(it);
        for (device, at) in earlier.began_at.iter().filter(|it| comes(it.0)) {
            self.began_at.entry(*device).and_modify(|it| *it = (*it).max(*at)).or_insert(*at);
        }
    }

    /// A rump does not await those whom it has left behind, since what it decides does not bind them.
    pub fn follow(&mut self, view: &View) {
        self.began_at.retain(|it, _| whereabouts(view, it) == Whereabouts::Away);
        let sat_here = |it: &DeviceId| view.absentee(it).is_some_and(|it| it.since.0 > 0);
        let awaited = self.began_at.keys().filter(|it| view.course.rump.lacks == 0 || sat_here(it));
        self.awaited = awaited.copied().collect();
        let is_old = |device| !self.began_at.contains_key(device);
        self.newest = view.absent.iter().skip_while(|it| is_old(&it.device)).count();
    }

    pub fn expire(&mut self, now: Time, view: &View) {
        let before = self.began_at.len();
        self.began_at.retain(|_, at| now - *at < AWAITED_FOR);
        if self.began_at.len() < before {
            self.follow(view);
        }
    }

    pub fn awaited(&self) -> &[DeviceId] {
        &self.awaited
    }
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
