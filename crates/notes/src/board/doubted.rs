//! Others may not doubt whom an alert's author doubts, so each copy names those. That holds only until a
//! member lets them in, which every holder sees for itself: the author may be gone by then.

use muster_base::{DeviceId, Time};
use muster_consensus::View;

use super::{Board, Held};
use crate::note::{Devices, NoteId};

impl Board {
    /// Notes that an alert's author doubts these members.
    pub(crate) fn keep_from(&mut self, now: Time, id: NoteId, members: &Devices) {
        if !members.is_empty() && self.mark(now, id, |marks| marks.doubted.extend(members)) {
            self.save_by(now, id);
        }
    }
}

impl Held {
    /// Whether its author has named `device` as shut out or doubted.
    pub(crate) fn keeps_from(&self, device: &DeviceId) -> bool {
        self.marks.more.struck.contains(device) || self.marks.doubted.contains(device)
    }

    /// Whether its author's word keeps it from `device`, though an alert is for whoever comes.
    pub(crate) fn is_kept_from(&self, view: &View, device: &DeviceId) -> bool {
        let has_let_in = |host: &DeviceId| {
            let mut further = view.lines.rows().iter().filter(|it| it.0 == device.into()).skip(1);
            let host = Some(host.into());
            further.any(|(_, line)| line.links().first().is_some_and(|it| it.host == host))
        };
        let seated = view.seats.iter().map(|it| &it.device);
        let mut hosts = seated.chain(self.note.readers()).chain([&self.note.author]);
        self.marks.more.struck.contains(device)
            || self.keeps_from(device) && !hosts.any(|it| !self.keeps_from(it) && has_let_in(it))
    }
}
