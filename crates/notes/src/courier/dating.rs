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
use crate::{Body, Held, NoteId};

/// A reply counts only if it comes within a time, and only what held throughout that is told. An author
/// first tries the shorter one, besides two round trips.
const DOUBT: [Duration; 2] = [ms(100), ms(1_000)];
/// Once it has been asked so often, a text goes as it was signed.
const TRIES: u32 = 4;
/// How much sooner than a text's author we are taken to have got the key of a view, and how much later.
/// The second would lose a reader its text, so it is longer than a stall that costs no seat.
const SKEW: [Duration; 2] = [ms(300), ms(2_500)];

impl Courier {
    /// Gives our notes their moments, which are saved with them. A branch that is being left gives none.
    pub(super) fn fix_moments(&self, cx: &mut Scope) {
        let call = cx.board.newest_view(cx.origin).filter(|_| cx.gives).map(|it| it.0);
        let Some(last) = self.audiences.back().filter(|it| Some(it.view.call()) == call) else {
            return;
        };
        let own =
            cx.board.all().filter(|it| (it.note.origin, it.note.author) == (cx.origin, self.me.0));
        let is_new = |it: &&Held| {
            let is_fresh = !it.is_second_hand && it.age(cx.now).is_some();
            it.moment().is_none()
                && match it.note.body {
                    Body::Text(_) => is_fresh,
                    // A cancel must never pass for later than it is.
                    Body::End => is_fresh && it.note.is_by(&self.me.1) && last.since <= it.came_at,
                    _ => it.stands(),
                }
        };
        for (id, at) in Vec::from_iter(own.filter(is_new).map(|it| (it.note.id(), it.came_at))) {
            let moment = Moment { view: last.view.number, after: at.max(last.since) - last.since };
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
            let recalled =
                in_call(view, held.moment()).filter(|it| may_have_left && it.view <= number);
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
    /// behind, so a member counts only if every view since has seated it, up to one that we surely got later.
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
        let then = self.keyed_at.iter().rfind(|(at, _)| cx.now - *at >= age).map(|it| it.1);
        let then = then.filter(|it| own(newest) <= Some(*it));
        let seats = newest.seats.iter().map(|it| (it.device, it.since));
        let lasted = seats.clone().filter(|it| Some(it.1) <= then && Some(known) < then);
        let (mut seated, mut left) = (Devices::from_iter(lasted.map(|it| it.0)), Devices::new());
        let dropped = newest.absent.iter().filter(|it| it.dropped).map(|it| (it.device, it.since));
        let new =
            seats.chain(dropped).filter(|it| it.1 > known && then.is_none_or(|it| it > known));
        let mut doubtful = Devices::from_iter(new.map(|it| it.0));
        if let Some((first, last)) = view_at(age).zip(view_at(least)) {
            let has_left =
                |view: &View, it: &DeviceId| view.absentee(it).is_some_and(|it| !it.dropped);
            let later = self.audiences.iter().filter(|it| it.view.number > first.number);
            let has_all = later.clone().count() == (newest.number.0 - first.number.0) as usize;
            let was_abreast = self.has_had_majority(cx, first, age);
            let near = later.filter(|it| !was_abreast || cx.now - it.since + SKEW[1] >= least);
            doubtful = first.seats.iter().map(|seat| seat.device).collect();
            let stays = |who: &&DeviceId| near.clone().all(|it| it.view.seat(who).is_some());
            seated.extend(doubtful.iter().filter(stays).filter(|_| has_all));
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
            doubtful: Packed::new(newest, &(&doubtful - &seated)),
        })
    }

    /// Whether most of `view` have been in touch with us for so long.
    fn has_had_majority(&self, cx: &Scope, view: &View, time: Duration) -> bool {
        let others = view.seats.iter().filter(|it| it.device != self.me.0);
        let since = others.filter_map(|it| cx.net.health(&it.incarnation)?.present_since);
        2 * (since.filter(|it| cx.now - *it >= time).count() + 1) > view.seats.len()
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
        let Word::Dated { seated, left, doubtful, .. } = self.tell_date(cx, id, known, ages)?
        else {
            return None;
        };
        let view = &self.key()?.view;
        let doubtful = Packed::new(view, &(&seated.unpack(view) | &doubtful.unpack(view)));
        Some(Word::Dated { id, age, seated: Packed::new(view, &Devices::new()), left, doubtful })
    }

    pub(super) fn take_date(
        &mut self,
        cx: &mut Scope,
        (id, age): (NoteId, Duration),
        [mut seated, left, doubtful]: [Devices; 3],
    ) {
        let is_timely = |held: &&Held| held.age(cx.now) <= Some(age);
        let Some(held) = cx.board.get(id).filter(is_timely) else { return };
        if held.marks.memory.written_in.is_some() {
            let is_ours = held.note.author == self.me.0;
            let mut unsent = &seated | &doubtful;
            unsent.retain(|it| is_ours && *it != self.me.0 && !held.is_meant_for(it));
            seated.retain(|it| cx.repeats && (cx.may_hear)(it) && unsent.remove(it));
            let left = &(held.owed() & &left);
            // A moment is less sure than an age, so our person is asked to decide.
            unsent.extend(left.iter().filter(|_| is_ours && held.age(cx.now).is_none()));
            let is_news = [&seated, left, &unsent].iter().any(|it| !it.is_empty());
            if let Some(key) = self.key() {
                cx.board.count_in(cx.now, id, &key.view, &unsent);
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

    /// Its age is hearsay to that `reader`, so our person is asked to decide.
    pub(super) fn take_decline(
        &mut self,
        cx: &mut Scope,
        id: NoteId,
        view: &View,
        reader: DeviceId,
    ) {
        let is_open = |it: &&Held| {
            it.note.origin == cx.origin
                && it.note.body.length() > 0
                && !it.marks.more.struck.contains(&reader)
        };
        let Some(author) = cx.board.get(id).filter(is_open).map(|it| it.note.author) else {
            return;
        };
        cx.board.strike(cx.now, id, &[reader].into());
        if author == self.me.0 {
            cx.board.count_in(cx.now, id, view, &[reader].into());
            cx.board.tell_count(id);
            self.call_back(cx, id);
        }
    }

    /// Readers may have had the text before it was dated, and would pass it to those who are now struck.
    fn call_back(&mut self, cx: &mut Scope, id: NoteId) -> Option<usize> {
        let (view, held) = (self.key()?.view.clone(), cx.board.get(id)?);
        let readers =
            view.seats.iter().filter(|it| held.is_for(&it.device) && (cx.may_hear)(&it.device));
        let readers = Vec::from_iter(readers.map(|seat| &**seat));
        let word = self.tally(cx, &view, id)?;
        Some(self.send(cx, &readers, Delivery::Reliable, &[word]))
    }
}
