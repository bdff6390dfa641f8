//! For how long those whom a question awaits have been away. Each device times that by itself.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Time};

use crate::tuning::AWAITED_FOR;
use crate::{View, ViewNumber};

/// An absence that has not been timed has only just begun, so no restart or missed view shortens one.
#[derive(Default)]
pub(super) struct Absences {
    /// When we learnt of each. It is named by the device and the view that gave its last seat.
    began_at: BTreeMap<(DeviceId, ViewNumber), Time>,
    timed_at: Time,
}

impl Absences {
    /// Times the absences of these devices from `view`, and forgets all others.
    pub fn time(&mut self, now: Time, view: &View, devices: impl Iterator<Item = DeviceId>) {
        let absences = devices.filter_map(|it| Some((it, view.absentee(&it)?.since)));
        let timed = absences.map(|it| (it, self.began_at.get(&it).copied().unwrap_or(now)));
        *self = Self { began_at: timed.collect(), timed_at: now };
    }

    /// Whether `device` has been away for so long that the rest may decide without it.
    pub fn is_long(&self, view: &View, device: &DeviceId) -> bool {
        let began_at = view.absentee(device).and_then(|it| self.began_at.get(&(*device, it.since)));
        began_at.is_some_and(|at| self.timed_at - *at >= AWAITED_FOR)
    }
}
