//! A text from a dead spot names the readers of an old list. Whoever brings it back asks a member who
//! stayed who had a seat at the time. Only the text's age travels, so no two clocks are compared.
//! After a restart that is lost, and its [`Moment`] serves instead.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_base::{DeviceId, ms};
use muster_consensus::{View, ViewNumber};
use muster_net::Delivery;

use super::giving::{Members, in_touch};
use super::{Courier, Scope};
use crate::board::Moment;
use crate::envelope::{Packed, Word, in_call};
use crate::note::Devices;
use crate::{Held, NoteId};

/// A reply counts only if it comes within a time, and only what held throughout that is told. An author
/// first tries the shorter one, besides two round trips.
const DOUBT: [Duration; 2] = [ms(100), ms(1_000)];
/// Once it has been asked so often, a text goes as it was signed.
const TRIES: u32 = 4;
/// How much sooner than a text's author we are taken to have got the key of a view, and how much later.
/// The second would lose a reader its text, so it is longer than a stall that costs no seat.
const SKEW: [Duration; 2] = [ms(300), ms(2_500)];

impl Courier {
    /// Gives the texts that we have just written their moments, which are saved with them.
    pub(super) fn fix_moments(&self, cx: &mut Scope) {
        let Some(last) = self.audiences.back().filter(|_| cx.gives) else { return };
        let own =
            cx.board.all().filter(|it| (it.note.origin, it.note.author) == (cx.origin, self.me.0));
        let is_new = |it: &&Held| {
            !it.is_told && !it.is_second_hand && it.moment().is_none() && last.since <= it.came_at
        };
        for (id, at) in Vec::from_iter(own.filter(is_new).map(|it| (it.note.id(), it.came_at))) {
            let moment = Moment { view: last.view.number, after: at - last.since };
            cx.board.mark(cx.now, id, |it| it.memory.moment = Some((last.view.call(), moment)));
        }
    }

    /// Asks about the texts whose lists may have been old. Gives those that wait for the reply: a reader
    /// may have hung up, or a newcomer be owed an earlier one.
    pub(super) fn date_texts(
        &mut self,
        cx: &mut Scope,
        view: &View,
        members: &Members,
    ) -> BTreeSet<NoteId> {
        let (mut undated, mut waiting, mut may_overtake) = (Vec::new(), BTreeSet::new(), false);
        let Some(own) = view.seat(&self.me.0) else { return waiting };
        for held in cx.board.notes(cx.origin) {
            let Some(number) = in_call(view, held.marks.memory.written_in) else {
                continue;
            };
            let (id, is_ours) = (held.note.id(), held.note.author == self.me.0);
            let may_have_left = held.owed().iter().any(|it| match view.seat(it) {
                Some(seat) => seat.since > number,
                None => is_ours && !view.dropped(it),
            });
            waiting.extend((is_ours && may_overtake).then_some(id));
            let recalled = in_call(view, held.moment()).filter(|_| may_have_left);
            let Some(age) = held.age(cx.now).map(Ok).or(recalled.map(Err)) else { continue };
            // Only its author adds a reader, so nobody else need ask before it would pass it on.
            let was_dropped = number < own.since && (is_ours || may_have_left);
            if was_dropped || is_ours && number < view.number && !held.was_taken_in_its_view {
                waiting.extend(may_have_left.then_some(id));
                may_overtake |= is_ours && members.keys().any(|it| !held.is_meant_for(it));
                undated.push((id, number, age, is_ours));
            }
        }
        let (tries, asks_at) = self.dating;
        if undated.is_empty() || tries == TRIES && cx.now >= asks_at {
            undated.into_iter().for_each(|(id, ..)| {
                cx.board.mark(cx.now, id, |marks| marks.memory.written_in = None);
            });
            self.dating = Default::default();
            return BTreeSet::new();
        }
        if cx.now >= asks_at {
            let Some(senior) =
                in_touch(members).min_by_key(|it| (it.since, view.index(&it.device)))
            else {
                self.wake_by(cx.now + DOUBT[0]);
                return waiting;
            };
            let trip = cx.net.health(&senior.incarnation).map(|link| link.round_trip);
            let short = trip.filter(|_| tries == 0 && undated.iter().all(|(.., is_ours)| *is_ours));
            let doubt = short.map_or(DOUBT[1], |trip| DOUBT[0] + 2 * trip);
            self.dating = (tries + 1, cx.now + doubt);
            let ask = |(id, number, age, _)| match age {
                Ok(age) => Word::Dates(id, number, [age, doubt.saturating_add(age)]),
                Err(moment) => Word::Recalls(id, number, moment),
            };
            let words = Vec::from_iter(undated.into_iter().rev().map(ask));
            self.send(cx, &[senior], Delivery::Reliable, &words);
        }
        self.wake_by(self.dating.1);
        waiting
    }

    /// Who had a seat from `age` ago until `least` ago, and who had hung up. It names nobody unless we
    /// have kept our own since, and were ahead of the view `known` to the author. We too may have been
    /// behind, so a member counts only if every view since has seated it.
    pub(super) fn tell_date(
        &self,
        cx: &Scope,
        id: NoteId,
        known: ViewNumber,
        [least, age]: [Duration; 2],
    ) -> Option<Word> {
        let newest = &self.key()?.view;
        let own = |view: &View| view.seat(&self.me.0).map(|seat| seat.since);
        let view_at = |ago| {
            let view = &self.audiences.iter().rfind(|it| cx.now - it.since >= ago)?.view;
            (own(view) == own(newest) && view.number > known).then_some(view)
        };
        let (mut seated, mut left) = (Devices::new(), Devices::new());
        if let Some((first, last)) = view_at(age).zip(view_at(least)) {
            let has_left =
                |view: &View, it: &DeviceId| view.absentee(it).is_some_and(|it| !it.dropped);
            let later = self.audiences.iter().filter(|it| it.view.number > first.number);
            let has_all = later.clone().count() == (newest.number.0 - first.number.0) as usize;
            let stays = first.seats.iter().filter(|seat| {
                newest.seat(&seat.device).is_some_and(|it| it.since == seat.since)
                    || has_all && later.clone().all(|it| it.view.seat(&seat.device).is_some())
            });
            seated.extend(stays.map(|seat| seat.device));
            let named = self.audience(known);
            left.extend(first.absent.iter().map(|it| it.device));
            left.retain(|it| has_left(first, it) && has_left(last, it));
            left.retain(|it| named.is_none_or(|named| named.view.seat(it).is_some()));
        }
        // Its author knows its age better than any other holder.
        left.extend(cx.board.get(id).into_iter().flat_map(|it| &it.marks.more.struck));
        Some(Word::Dated {
            id,
            age,
            seated: Packed::new(newest, &seated),
            left: Packed::new(newest, &left),
        })
    }

    /// We may have got the moment's view late, and would then take a newcomer to have been there.
    pub(super) fn recall_date(
        &self,
        cx: &Scope,
        id: NoteId,
        known: ViewNumber,
        Moment { view, after }: Moment,
    ) -> Option<Word> {
        let since = self.audience(view).map_or(Duration::MAX, |it| cx.now - it.since);
        let age = since.saturating_sub(after);
        let ages = [age.saturating_sub(SKEW[0]), age.saturating_add(SKEW[1])];
        let Word::Dated { left, .. } = self.tell_date(cx, id, known, ages)? else { return None };
        Some(Word::Dated { id, age, seated: Packed::new(&self.key()?.view, &Devices::new()), left })
    }

    pub(super) fn take_date(
        &mut self,
        cx: &mut Scope,
        (id, age): (NoteId, Duration),
        mut seated: Devices,
        left: &Devices,
    ) {
        let is_timely = |held: &&Held| held.age(cx.now) <= Some(age);
        let Some(held) = cx.board.get(id).filter(is_timely) else { return };
        if held.marks.memory.written_in.is_some() {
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
            // A moment is less sure than an age, so our person is asked to decide.
            if let Some(key) = self.key().filter(|_| is_ours && held.age(cx.now).is_none()) {
                cx.board.count_in(cx.now, id, &key.view, left);
            }
            cx.board.strike(cx.now, id, left);
            cx.board.mark(cx.now, id, |marks| {
                marks.owed.extend(seated);
                marks.memory.written_in = None;
            });
            if is_news && is_ours {
                cx.board.tell_count(id);
            }
            if is_ours && !left.is_empty() {
                self.call_back(cx, id);
            }
        }
    }

    /// Readers may have had the text before it was dated, and would pass it to those who are now struck.
    fn call_back(&mut self, cx: &mut Scope, id: NoteId) -> Option<usize> {
        let (view, held) = (self.key()?.view.clone(), cx.board.get(id)?);
        let readers =
            view.seats.iter().filter(|it| held.is_for(&it.device) && (cx.may_hear)(&it.device));
        let readers = Vec::from_iter(readers.map(|seat| &**seat));
        let word = Word::Lacking(id, Packed::new(&view, held.owed()));
        Some(self.send(cx, &readers, Delivery::Reliable, &[word]))
    }
}
