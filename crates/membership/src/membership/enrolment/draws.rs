//! Leaders who draw ticket after ticket, and cannot say that any is kept from a device that we shut out.
//!
//! Such a leader has not been told, or will not listen. Each is judged by its own tickets alone, so an heir has
//! its chance to draw one. See `journal/bugs/leader-without-the-plan.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{DeviceId, Time, ms};

/// One is from before the news, and one or two may be drawn while that reaches the leader.
const PATIENCE: u32 = 4;
/// Each further ticket makes its leader unfit for so long. A minority cannot depose it, and must go on being served.
const UNFIT_FOR: Duration = ms(2_000);

/// The tickets that have had to be cancelled, since all were last safe.
#[derive(Default)]
pub(in crate::membership) struct VainDraws {
    counts: BTreeMap<DeviceId, u32>,
    last: Option<DeviceId>,
    /// Who is unfit, and until when.
    unfit: Option<(DeviceId, Time)>,
}

impl VainDraws {
    /// Notes that the newest `ticket` is not safe, while `leader` leads.
    pub fn note(&mut self, now: Time, leader: DeviceId, ticket: DeviceId) {
        if self.last.replace(ticket) != Some(ticket) {
            let count = self.counts.entry(leader).or_default();
            *count = count.saturating_add(1);
            self.unfit = (*count >= PATIENCE).then_some((leader, now + UNFIT_FOR));
        }
    }

    /// Ends a verdict whose time is up, or gives when that will be.
    pub fn expire(&mut self, now: Time) -> Option<Time> {
        self.unfit.take_if(|(_, until)| now >= *until);
        self.unfit.map(|(_, until)| until)
    }

    pub fn unfit_leader(&self) -> Option<DeviceId> {
        self.unfit.map(|(leader, _)| leader)
    }
}
