//! A text names the readers of its author's newest view. That may have been out of date, and a view with no
//! majority records no hang-up at all. So it is only for the stays that those readers had there. Whoever has
//! since begun another may have hung up before it was written, so its author names them, and can send it again.
//!
//! Only a reader who was present as it was written keeps its claim through a hang-up, once a majority has
//! answered. One that is not recorded takes longer than a member passes for present.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Time};
use muster_consensus::{Stay, StayId, View, ViewNumber};
use serde::{Deserialize, Serialize};

use super::{Board, Held};
use crate::note::{Devices, NoteId};

/// How long a member who has just moved has to mend a seat that names a stale stay. Only then is it given up.
const MENDING: Duration = Duration::from_secs(4);

/// The stay of each device. `None` if nothing says which it was.
pub(crate) type Stays = BTreeMap<DeviceId, Option<StayId>>;

/// For each device that a release without stays listed in a branch: the view that gave its last seat.
pub(super) type OldSeats = BTreeMap<(BranchId, DeviceId), ViewNumber>;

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
    /// The readers who were present as it was written. A holder has that from its giver.
    pub present: Devices,
    /// Those who are present in another stay than the text's, and since when.
    astray: BTreeMap<DeviceId, Time>,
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
    /// Takes the last seat of a member of a call that is being upgraded. It must come before [`Self::restore`].
    pub fn note_old_seat(&mut self, branch_id: BranchId, member: DeviceId, since: ViewNumber) {
        self.old_seats.insert((branch_id, member), since);
    }

    /// Notes which readers of the text that we have just written are present.
    pub fn note_presence(&mut self, id: NoteId, is_present: impl Fn(&DeviceId) -> bool) {
        if let Some(held) = self.get_mut(id) {
            held.inquiry.present =
                held.marks.doubts.stays.keys().copied().filter(is_present).collect();
        }
    }

    /// Takes the readers off our text whose stays have ended. Its count goes on naming them.
    ///
    /// Stays have no order, and a relative may list an earlier one. So only the branch that it was written
    /// in, a hang-up, or the reader itself can show that.
    pub(crate) fn strike_leavers(
        &mut self,
        now: Time,
        id: NoteId,
        view: &View,
        has_ended: &dyn Fn(Stay) -> bool,
        is_present: &dyn Fn(&DeviceId) -> bool,
    ) {
        let Some(held) = self.get_mut(id) else { return };
        let others = held.marks.doubts.stays.iter().filter(|it| !seats(view, it.0, *it.1));
        let since = |it: &DeviceId| (*it, held.inquiry.astray.get(it).copied().unwrap_or(now));
        held.inquiry.astray =
            others.map(|it| it.0).filter(|it| is_present(it)).map(since).collect();
        let is_astray =
            |it: &DeviceId| held.inquiry.astray.get(it).is_some_and(|at| now - *at >= MENDING);
        let has_left = |&(&device, &stay): &(&DeviceId, &Option<StayId>)| {
            let (listed, gone) = (view.stay_of(&device), view.absentee(&device).map(|it| it.stay));
            let Some(id) = stay else { return listed.or(gone).is_some() };
            let is_home = held.inquiry.written_in == Some(view.branch_id());
            // An old disk can bring an ended stay back. And one whom the view has forgotten could not be named.
            let is_back = listed == stay && held.inquiry.present.contains(&device);
            has_ended(Stay { device, id }) && !is_back && listed.or(gone).is_some()
                || match listed {
                    Some(listed) => listed != id && (is_home || is_astray(&device)),
                    None => gone.is_some_and(|gone| gone == id || is_home),
                }
        };
        let owed = held.marks.doubts.stays.iter().filter(|it| held.owed().contains(it.0));
        let left = Devices::from_iter(owed.filter(has_left).map(|it| *it.0));
        self.name_as_lacking(now, id, view, &left);
    }

    /// Takes these readers off a text. The count of our own names them.
    pub(crate) fn name_as_lacking(
        &mut self,
        now: Time,
        id: NoteId,
        view: &View,
        readers: &Devices,
    ) {
        if !readers.is_empty() {
            self.strike(now, id, readers);
            if self.get(id).is_some_and(|it| it.note.author == self.me) {
                self.count_in(now, id, view, readers);
            }
        }
    }

    /// A majority of `view` had no later one after our text was written. So those whom it seats in the
    /// same stays had no hang-up recorded here by then, and those who were present had made no other.
    pub(crate) fn settle(&mut self, now: Time, id: NoteId, view: &View) {
        let is_home = |it: &&Held| it.inquiry.written_in == Some(view.branch_id());
        let sure = self.get(id).filter(is_home).map(|it| &it.inquiry.present & it.owed());
        let sure = sure.unwrap_or_default();
        self.mark(now, id, |marks| {
            marks.doubts.is_open = false;
            marks.doubts.stays.retain(|it, stay| !(sure.contains(it) && seats(view, it, *stay)));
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

    /// A text of release 0.6 or 0.7 names only the view that it was written in. A reader whose seat was older
    /// than that, and lasted until the upgrade, had not hung up.
    pub(super) fn doubt_by_seats(&mut self, written_in: (BranchId, ViewNumber), seats: &OldSeats) {
        self.doubt_all();
        for (reader, stay) in &mut self.marks.doubts.stays {
            let since = seats.get(&(written_in.0, *reader)).filter(|it| **it <= written_in.1);
            *stay = since.map(|since| stay_of_old_seat(written_in.0, *since));
        }
    }

    /// The readers who get it only in their stays, and were not present as it was written.
    pub(crate) fn unseen(&self) -> Devices {
        let doubted = self.marks.doubts.stays.keys();
        doubted.filter(|it| !self.inquiry.present.contains(it)).copied().collect()
    }

    /// Whether a reader of it may yet mend its seat.
    pub(crate) fn awaits_mending(&self) -> bool {
        self.inquiry.astray.keys().any(|it| self.owed().contains(it))
    }

    /// Whether it is meant for the stay that `device` has in `view`.
    pub(crate) fn may_go_to(&self, view: &View, device: &DeviceId) -> bool {
        self.marks.doubts.stays.get(device).is_none_or(|stay| seats(view, device, *stay))
    }
}

/// The stay in which an upgrade leaves a device, whose last seat in `branch_id` dated from view `since`.
pub fn stay_of_old_seat(branch_id: BranchId, since: ViewNumber) -> StayId {
    StayId::of(&(branch_id, since))
}

fn seats(view: &View, device: &DeviceId, stay: Option<StayId>) -> bool {
    view.seat(device).is_some_and(|it| Some(it.stay) == stay)
}

#[cfg(test)]
mod tests {
    use muster_base::{Identity, Incarnation};
    use muster_consensus::{Charter, Content, Seat};

    use super::*;
    use crate::board::room::tests::note;
    use crate::{Body, Writer};

    #[test]
    fn an_old_text_is_for_the_seats_that_had_lasted_since_it_was_written() {
        let (note, now) = (note(0, Body::Text("road".into()), &[2, 3, 4]), Time::default());
        let (branch_id, [stayer, rejoiner, unknown]) =
            (BranchId([3; 16]), [2, 3, 4].map(|it| DeviceId([it; 32])));
        let [mut old, mut new, mut next] = [note.author; 3].map(Board::new);
        old.add(now, note.clone(), false);
        old.mark(now, note.id(), |it| it.memory.written_in = Some((branch_id, ViewNumber(5))));
        new.note_old_seat(branch_id, stayer, ViewNumber(5));
        new.note_old_seat(branch_id, rejoiner, ViewNumber(7));
        assert!(new.restore(now, &[old.poll_page(now).unwrap().entry], true));
        assert!(next.restore(now, &[new.poll_page(now).unwrap().entry], true));
        let stay = Some(stay_of_old_seat(branch_id, ViewNumber(5)));
        let stays = Stays::from([(stayer, stay), (rejoiner, None), (unknown, None)]);
        assert_eq!(next.get(note.id()).unwrap().marks.doubts.stays, stays);
    }

    #[test]
    fn a_reader_whose_seat_names_another_stay_has_time_to_mend_that() {
        let (note, start) = (note(0, Body::Text("road".into()), &[2]), Time::default());
        let (id, device, name) = (note.id(), DeviceId([2; 32]), note.name.clone());
        let (key, kind, ask, rung, channel, ancestors) = Default::default();
        let (stay, incarnation, since) = (StayId([1; 4]), Incarnation([2; 32]), ViewNumber(1));
        let seat = Seat { device, stay, incarnation, key, name: name.clone(), kind, since };
        let charter = Charter { branch_id: BranchId([3; 16]), name, ask, rung, channel, ancestors };
        let first = Content::first(charter, vec![seat.into()]);
        let view = View::check(Content { tickets: vec![device], ..first }).unwrap();
        let mut board = Board::new(note.author);
        board.add(start, note, false);
        board.mark(start, id, |it| it.doubts.stays = [(device, Some(StayId([9; 4])))].into());
        for (after, is_owed) in [(Duration::ZERO, true), (MENDING / 2, true), (MENDING, false)] {
            board.strike_leavers(start + after, id, &view, &|_| false, &|_| true);
            let held = board.get(id).unwrap();
            assert_eq!((held.awaits_mending(), held.absent().count() == 0), (is_owed, is_owed));
        }
    }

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
