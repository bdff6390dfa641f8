//! A text from a dead spot names the readers of an old list. Whoever brings it back asks a member who
//! stayed who had a seat at the time. Only the text's age travels, so no two clocks are compared.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_base::{DeviceId, ms};
use muster_consensus::{View, ViewNumber};
use muster_net::Delivery;

use super::giving::Members;
use super::{Courier, Scope};
use crate::envelope::{Packed, Word};
use crate::note::Devices;
use crate::{Held, NoteId};

/// A reply counts only if it comes within this time, and only what held throughout it is told.
const DOUBT: Duration = ms(1_000);
/// Once it has been asked so often, a text goes as it was signed.
const TRIES: u32 = 3;

impl Courier {
    /// Asks about the texts from before we were dropped. Gives those that wait for the reply, since a
    /// reader may have hung up.
    pub(super) fn date_texts(
        &mut self,
        cx: &mut Scope,
        view: &View,
        members: &Members,
    ) -> BTreeSet<NoteId> {
        let (mut words, mut waiting) = (Vec::new(), BTreeSet::new());
        let Some(own) = view.seat(&self.me.0) else { return waiting };
        let old_view = |held: &Held| {
            held.written_in.filter(|(call, number)| *call == view.call() && *number < own.since)
        };
        let mut undated = Vec::new();
        for held in cx.board.notes(cx.origin).rev() {
            let Some((_, number)) = old_view(held) else { continue };
            let may_have_left =
                |it: &DeviceId| view.seat(it).map_or(!view.dropped(it), |seat| seat.since > number);
            let is_doubted = |it: &DeviceId| may_have_left(it) && members.contains_key(it);
            // Only its author adds a reader, so nobody else need ask before it would pass it on.
            if held.note.author != self.me.0 && !held.owed().iter().any(is_doubted) {
                continue;
            }
            waiting.extend(held.owed().iter().any(may_have_left).then(|| held.note.id()));
            words.push(Word::Dates(held.note.id(), number, held.age(cx.now)));
            undated.push(held.note.id());
        }
        let (tries, asks_at) = self.dating;
        if undated.is_empty() || tries == TRIES && cx.now >= asks_at {
            undated.into_iter().for_each(|id| {
                cx.board.get_mut(id).into_iter().for_each(|it| it.written_in = None)
            });
            self.dating = Default::default();
            return BTreeSet::new();
        }
        if cx.now >= asks_at {
            let mut seats = view.seats.iter().filter_map(|seat| members.get(&seat.device));
            let Some((senior, _)) = seats.find(|(_, present)| present.is_some()) else {
                self.wake_by(cx.now + DOUBT / 10);
                return waiting;
            };
            self.dating = (tries + 1, cx.now + DOUBT);
            self.send(cx, &[senior], Delivery::Reliable, &words);
        }
        self.wake_by(self.dating.1);
        waiting
    }

    /// Who had a seat `age` ago, and who had hung up. It names nobody unless we have kept our own since,
    /// and were ahead of the view `known` to the author. We too may have been behind, so a seat counts
    /// only if it has lasted until now.
    pub(super) fn tell_date(
        &self,
        cx: &Scope,
        id: NoteId,
        known: ViewNumber,
        age: Duration,
    ) -> Option<Word> {
        let newest = &self.key()?.view;
        let own = |view: &View| view.seat(&self.me.0).map(|seat| seat.since);
        let view_at = |ago| {
            let view = &self.audiences.iter().rfind(|it| cx.now - it.since >= ago)?.view;
            (own(view) == own(newest) && view.number > known).then_some(view)
        };
        let (mut seated, mut left) = (Devices::new(), Devices::new());
        if let Some((first, last)) = view_at(age.saturating_add(DOUBT)).zip(view_at(age)) {
            let has_left =
                |view: &View, it: &DeviceId| view.absentee(it).is_some_and(|it| !it.dropped);
            let stays = first
                .seats
                .iter()
                .filter(|it| newest.seat(&it.device).is_some_and(|seat| seat.since == it.since));
            seated.extend(stays.map(|seat| seat.device));
            left.extend(
                first
                    .absent
                    .iter()
                    .map(|it| it.device)
                    .filter(|it| has_left(first, it) && has_left(last, it)),
            );
        }
        Some(Word::Dated {
            id,
            age,
            seated: Packed::new(newest, &seated),
            left: Packed::new(newest, &left),
        })
    }

    pub(super) fn take_date(
        &mut self,
        cx: &mut Scope,
        (id, age): (NoteId, Duration),
        mut seated: Devices,
        left: &Devices,
    ) {
        let is_timely = |held: &&mut Held| held.age(cx.now).saturating_sub(age) <= DOUBT;
        let Some(held) = cx.board.get_mut(id).filter(is_timely) else { return };
        if held.written_in.take().is_some() {
            let is_ours = held.note.author == self.me.0;
            seated.retain(|it| {
                is_ours
                    && cx.repeats
                    && *it != self.me.0
                    && !held.is_meant_for(it)
                    && (cx.may_hear)(it)
            });
            let left = &(held.owed() & left);
            let is_news = !seated.is_empty() || !left.is_empty();
            cx.board.strike(cx.now, id, left);
            cx.board.mark(cx.now, id, |marks| marks.owed.extend(seated));
            if is_news && is_ours {
                cx.board.tell_count(id);
            }
        }
    }
}
