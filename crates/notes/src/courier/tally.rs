//! Who has a note. Whoever learns that from receipts tells the other holders, which spares them giving it.

use std::time::Duration;

use muster_base::{DeviceId, ms};
use muster_consensus::{Seat, Seats, View};
use muster_net::Delivery;

use super::giving::{Members, in_touch};
use super::{Courier, Scope};
use crate::envelope::{Packed, Tally, Word};
use crate::{Held, NoteId};

/// How long an author waits for slow receipts before it tells of the rest, and how long another holder does.
const WAITS: [Duration; 2] = [ms(700), ms(2_100)];

impl Courier {
    /// Whether this incarnation is known to hold a standing alert.
    pub(super) fn is_holder(&self, seat: &Seat, held: &Held) -> bool {
        let contact =
            self.contacts.get(&seat.device).filter(|it| it.incarnation == seat.incarnation);
        let sets = contact.into_iter().flat_map(|it| [&it.shows, &it.holds, &it.said_to_hold]);
        seat.device == self.me.0 || { sets }.any(|it| it.contains(&held.note.id()))
    }

    /// What we know, unless the note is one that we pass to nobody.
    pub(super) fn tally(&self, cx: &Scope, view: &View, id: NoteId) -> Option<Word> {
        let held = cx.board.get(id).filter(|it| cx.board.passes(&it.note))?;
        let (lacking, holders) = (Packed::new(view, held.owed()), self.holders(view, held));
        let doubted = Packed::new(view, &held.marks.doubts.stays.keys().copied().collect());
        Some(Word::Tally(id, Tally { lacking, holders, doubted }))
    }

    /// An author counts only receipts, so it takes none.
    pub(super) fn take_tally(&mut self, cx: &mut Scope, view: &View, id: NoteId, tally: &Tally) {
        let is_anothers = |it: &&Held| it.note.call_id == cx.call_id && it.note.author != self.me.0;
        let Some(held) = cx.board.get(id).filter(is_anothers) else { return };
        let lacking = tally.lacking.unpack(view);
        let mut others = lacking.iter().filter(|it| **it != self.me.0 && held.is_for(it));
        if others.all(|it| held.owed().contains(it))
            && (self.holders(view, held) - tally.holders).is_empty()
        {
            // We know no more than others do.
            self.untallied.remove(&id);
        }
        let is_current = |seat: &Seat| {
            let newest =
                self.newest.as_ref().and_then(|it| it.seat_of((seat.device, seat.incarnation)));
            newest.is_some() && seat.device != self.me.0
        };
        for (_, seat) in tally.holders.filter(view, is_current).of(view) {
            self.contact(seat).said_to_hold.insert(id);
        }
        for device in held.owed().difference(&lacking) {
            self.contacts.entry(*device).and_modify(|it| it.served_at = cx.now);
        }
        let doubted = tally.doubted.unpack(view);
        cx.board.mark(cx.now, id, |marks| {
            marks.owed.retain(|it| lacking.contains(it));
            marks.doubts.stays.retain(|it, _| doubted.contains(it));
        });
        cx.board.get_mut(id).into_iter().for_each(|it| it.is_tallied = true);
    }

    /// Tells of our receipts, once all in touch have given theirs or have been waited for long enough.
    pub(super) fn tell_tallies(&mut self, cx: &mut Scope, view: &View, members: &Members) {
        self.untallied.retain(|id, _| cx.board.get(*id).is_some());
        let notes = self.untallied.iter().filter_map(|(id, at)| Some((cx.board.get(*id)?, *at)));
        let lacks = |held: &Held, seat: &Seat| match held.is_standing_alert() {
            true => seat.device != held.note.author && !self.is_holder(seat, held),
            false => held.owed().contains(&seat.device),
        };
        let due =
            notes.clone().map(|(it, at)| at + WAITS[usize::from(it.note.author != self.me.0)]);
        let Some(due_at) = due.min() else { return };
        let is_lacked = notes.clone().any(|it| in_touch(members).any(|seat| lacks(it.0, seat)));
        if cx.now < due_at && is_lacked {
            return self.wake_by(due_at);
        }
        let is_shared = |it: &&Held| it.is_standing_alert() || it.note.readers().nth(1).is_some();
        let notes = Vec::from_iter(notes.map(|it| it.0).filter(is_shared));
        let may_hold = |device: &DeviceId| {
            let may = |it: &&Held| it.is_standing_alert() || it.note.is_for(device);
            notes.iter().filter(|it| it.note.author != *device).any(may)
        };
        let to = Vec::from_iter(in_touch(members).filter(|seat| may_hold(&seat.device)));
        let words =
            Vec::from_iter(notes.iter().filter_map(|it| self.tally(cx, view, it.note.id())));
        self.untallied.clear();
        for words in words.chunks(32) {
            self.send(cx, &to, Delivery::Aloud, words);
        }
    }

    fn holders(&self, view: &View, held: &Held) -> Seats {
        let is_holder = |seat: &Seat| seat.device == held.note.author || self.is_holder(seat, held);
        Seats::matching(view, |seat| held.is_standing_alert() && is_holder(seat))
    }
}
