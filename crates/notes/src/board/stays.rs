//! A text names the readers of its author's newest view, and that may have been out of date. So until a
//! majority has answered, each copy says which seat each reader had there. A reader takes it only if it knows
//! that it has not hung up since that seat. Otherwise it declines, and the author can send it again.

use std::collections::BTreeMap;

use muster_base::{CallId, DeviceId, Origin, Time};
use muster_consensus::{View, ViewNumber};
use serde::{Deserialize, Serialize};

use super::{Board, Held, tenure};
use crate::note::{Devices, NoteId};

/// A seat, by its branch and the view that gave it. `None` if nothing says which.
pub(crate) type Tenure = Option<(CallId, ViewNumber)>;
pub(crate) type Stays = BTreeMap<DeviceId, Tenure>;

/// What is not known of who had a seat when a text was written.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// The readers who take it only if they have stayed in the call since these seats.
    pub stays: Stays,
    /// Of our own: no majority has answered yet, so whoever has a seat now may have had one then.
    pub is_open: bool,
}

/// What the process that has written a text is finding out about the members whom that does not name.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// The branch in which this process wrote it.
    pub written_in: Option<CallId>,
    /// Those who are asked how long they have had their seats.
    pub asked: Devices,
    pub answered: Devices,
}

impl Doubts {
    /// Those of a text for these `readers`, which is written in `view`.
    pub(super) fn new<'a>(
        view: Option<&View>,
        readers: impl Iterator<Item = &'a DeviceId>,
    ) -> Self {
        let stays = readers.map(|device| (*device, view.and_then(|it| tenure(it, device))));
        Self { stays: stays.collect(), is_open: true }
    }
}

impl Board {
    /// Takes a view of a branch that the person is in or is trying, or that the disk has held for them.
    pub fn note_stay(&mut self, view: &View) {
        if !self.own_seats.contains_key(&view.call()) {
            let dropped = || view.absentee(&self.me).filter(|it| it.dropped).map(|it| it.since);
            let since = view.seat(&self.me).map(|it| it.since).or_else(dropped);
            self.own_seats.extend(since.map(|since| (view.call(), since)));
        }
    }

    /// The person has hung up in this branch.
    pub fn end_stay(&mut self, call: CallId) {
        if self.own_seats.contains_key(&call) {
            self.own_seats.retain(|it, _| it.origin() != call.origin());
        }
    }

    /// Whether the person is known not to have hung up since they had this seat.
    pub(crate) fn has_stayed_since(&self, seat: Tenure) -> bool {
        seat.is_some_and(|(call, since)| self.own_seats.get(&call).is_some_and(|it| *it <= since))
    }

    /// This reader may have hung up before a text was written. The count of our own goes on naming it.
    pub(crate) fn take_decline(
        &mut self,
        now: Time,
        (origin, view): (Origin, &View),
        id: NoteId,
        reader: DeviceId,
    ) {
        let is_doubted =
            |it: &&Held| it.note.origin == origin && it.marks.doubts.stays.contains_key(&reader);
        let Some(held) = self.get(id).filter(is_doubted) else { return };
        if held.note.author == self.me {
            self.strike(now, id, &[reader].into());
            self.count_in(now, id, view, &[reader].into());
        } else {
            // Its author may know better, so this must not be passed on as its word.
            self.mark(now, id, |marks| _ = marks.owed.remove(&reader));
        }
    }

    /// A majority of `view` had no later one after our text was written. So those whom it gives the same
    /// seats had not hung up by then.
    pub(crate) fn settle(&mut self, now: Time, id: NoteId, view: &View) {
        let is_sure =
            |device: &DeviceId, seat: &Tenure| seat.is_some() && *seat == tenure(view, device);
        self.mark(now, id, |marks| {
            marks.doubts.is_open = false;
            let owed = &marks.owed;
            marks.doubts.stays.retain(|it, seat| !(owed.contains(it) && is_sure(it, seat)));
        });
    }

    /// Our text is for these members after all, whenever they came.
    pub(crate) fn add_readers(&mut self, now: Time, id: NoteId, readers: &[DeviceId]) {
        self.mark(now, id, |marks| {
            marks.owed.extend(readers);
            marks.doubts.stays.retain(|it, _| !readers.contains(it));
        });
        self.tell_count(id);
    }
}

impl Held {
    /// Nothing says which seats its readers had. So if it is a text, it goes to none of them unasked.
    pub(super) fn doubt_all(&mut self) {
        if self.note.body.length() > 0 {
            self.marks.doubts = Doubts::new(None, self.owed().iter());
        }
    }
}
