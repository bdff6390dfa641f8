//! A text names the readers of its author's newest view, and that may have been out of date. So until a
//! majority has answered, it is only for the stays that those readers had there. Whoever has since begun
//! another may have hung up before it was written, so its author names them, and can send it again.

use std::collections::BTreeMap;

use muster_base::{BranchId, DeviceId, Time};
use muster_consensus::{Stay, StayId, View};
use serde::{Deserialize, Serialize};

use super::{Board, Held};
use crate::note::{Devices, NoteId};

/// The stay of each device. `None` if nothing says which it was.
pub(crate) type Stays = BTreeMap<DeviceId, Option<StayId>>;

/// What is not known of who had a seat when a text was written.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// The readers who get it only in these stays.
    pub stays: Stays,
    /// Of our own: no majority has answered yet, so whoever has a seat now may have had one then.
    pub is_open: bool,
}

/// What the process that has written a text is finding out about the members whom that does not name.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// The branch in which this process wrote it.
    pub written_in: Option<BranchId>,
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
        let stays = readers.map(|device| (*device, view.and_then(|it| it.stay_of(device))));
        Self { stays: stays.collect(), is_open: true }
    }
}

impl Board {
    /// Takes the readers off our text who have hung up, or may have. Its count goes on naming them.
    pub(crate) fn strike_leavers(
        &mut self,
        now: Time,
        id: NoteId,
        view: &View,
        has_ended: &dyn Fn(Stay) -> bool,
    ) {
        let Some(held) = self.get(id) else { return };
        let has_left = |&(&device, &stay): &(&DeviceId, &Option<StayId>)| {
            let has_ended = |id| has_ended(Stay { device, id });
            let (present, gone) = (view.stay_of(&device), view.absentee(&device).map(|it| it.stay));
            // A relative may know only of the stay before the text's.
            let is_behind =
                present.or(gone).is_some_and(has_ended) && stay.is_some_and(|it| !has_ended(it));
            !is_behind && present.map_or(gone.is_some(), |it| Some(it) != stay)
        };
        let owed = held.marks.doubts.stays.iter().filter(|it| held.owed().contains(it.0));
        let left = Devices::from_iter(owed.filter(has_left).map(|it| *it.0));
        if !left.is_empty() {
            self.strike(now, id, &left);
            self.count_in(now, id, view, &left);
        }
    }

    /// A majority of `view` had no later one after our text was written. So those whom it seats in the
    /// same stays had not hung up by then.
    pub(crate) fn settle(&mut self, now: Time, id: NoteId, view: &View) {
        self.mark(now, id, |marks| {
            marks.doubts.is_open = false;
            let owed = &marks.owed;
            marks.doubts.stays.retain(|it, stay| !(owed.contains(it) && seats(view, it, *stay)));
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
    /// Nothing says which stays its readers had. So if it is a text, it goes to none of them unasked.
    pub(super) fn doubt_all(&mut self) {
        if self.note.body.length() > 0 {
            self.marks.doubts = Doubts::new(None, self.owed().iter());
        }
    }

    /// Whether it is meant for the stay that `device` has in `view`.
    pub(crate) fn may_go_to(&self, view: &View, device: &DeviceId) -> bool {
        self.marks.doubts.stays.get(device).is_none_or(|stay| seats(view, device, *stay))
    }
}

fn seats(view: &View, device: &DeviceId, stay: Option<StayId>) -> bool {
    view.seat(device).is_some_and(|it| Some(it.stay) == stay)
}

#[cfg(test)]
mod tests {
    use muster_base::{Identity, Incarnation};

    use super::*;
    use crate::{Body, Writer};

    /// Another holder may find that reader in its old stay, where a relative still lists that.
    #[test]
    fn a_struck_reader_who_has_the_text_after_all_is_counted() {
        let (identity, name) = (&Identity::from_seed(&[1; 32]), &"Ann".parse().unwrap());
        let (reader, now, call_id) =
            (DeviceId([2; 32]), Time::default(), BranchId([3; 16]).call_id());
        let (incarnation, readers, withheld) = (Incarnation([4; 32]), [reader].into(), [].into());
        let writer = Writer {
            identity,
            name,
            incarnation,
            call_id,
            view: None,
            readers,
            withheld,
            stamp: 0,
        };
        let mut board = Board::new(identity.device());
        let id = board.write(now, writer, Body::Text("road".into())).unwrap().id();
        board.strike(now, id, &[reader].into());
        [reader, DeviceId([5; 32])].into_iter().for_each(|it| board.credit(now, id, it));
        assert_eq!(*board.get(id).unwrap().got(), [reader].into());
    }
}
