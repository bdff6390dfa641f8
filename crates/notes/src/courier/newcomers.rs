//! A text from a dead spot does not name those who have joined meanwhile. Its author counts each as lacking
//! it, and gives it only on proof that it had a seat: it has held its own for longer than the text is old.
//! Both times are first-hand, and any delay makes the text older. So nothing is guessed.

use std::time::Duration;

use muster_base::DeviceId;
use muster_consensus::{Seat, Seats, View};
use muster_net::Delivery;

use super::giving::Members;
use super::pace::REPORTS;
use super::ring::STUCK;
use super::{Courier, Scope};
use crate::envelope::Word;
use crate::note::Devices;
use crate::{Held, NoteId};

/// Two clocks are taken to run apart by one part in so many at most.
const DRIFT: u32 = 1_000;
/// The most questions in one envelope.
const BATCH: usize = 32;
/// The queue of the questions, which is no author's.
const QUESTIONS: (usize, DeviceId) = (REPORTS, DeviceId([0; 32]));

impl Courier {
    /// Finds out whom our texts are for, as far as that can be known.
    pub(super) fn review_readers(
        &mut self,
        cx: &mut Scope,
        (view, members, open): (&View, &Members, &[NoteId]),
    ) {
        let own = cx.board.pick(open).filter(|it| it.note.author == self.me.0 && it.has_doubts());
        // A branch that the person has hung up may be held for its vote, with a list from before the text.
        let current = cx.board.newest_view(cx.call_id).map(|it| it.0);
        let own = own.filter(|it| current.or(it.inquiry.written_in) == Some(view.branch_id()));
        let own = Vec::from_iter(own.map(|it| it.note.id()));
        for &id in &own {
            cx.board.strike_leavers(cx.now, id, view, cx.has_ended, cx.is_present);
            if cx.board.get(id).is_some_and(Held::awaits_mending) {
                self.look_later(cx.now);
            }
            self.find_newcomers(cx, id, view, members);
            if cx.board.get(id).is_some_and(|it| self.is_answered(it, view)) {
                cx.board.settle(cx.now, id, view);
            }
        }
        self.asked = cx.board.pick(&own).flat_map(|it| &it.inquiry.asked).copied().collect();
        for device in self.asked.clone() {
            let texts = cx.board.pick(&own).filter(|it| it.inquiry.asked.contains(&device));
            let ids = Vec::from_iter(texts.map(|it| it.note.id()).take(BATCH));
            let member @ (seat, Some(_)) = members[&device] else {
                self.look_later(cx.now);
                continue;
            };
            let Some(flight) = self.next_try(cx, member, QUESTIONS, ids.clone()) else { continue };
            let ask =
                |it: &Held| Word::HowLong(it.note.id(), it.own_age(cx.now).unwrap_or_default());
            let words = Vec::from_iter(cx.board.pick(&ids).map(ask));
            if flight.tries >= STUCK {
                ids.iter().for_each(|id| cx.board.count_in(cx.now, *id, view, &[device].into()));
            }
            let delivery = if flight.tries == 0 { Delivery::Once } else { Delivery::Reliable };
            self.take_off(cx, seat, QUESTIONS, flight);
            self.send(cx, &[seat], delivery, &words);
        }
    }

    /// The reply to a question about a text that was this old.
    pub(super) fn tell_how_long(&self, cx: &Scope, id: NoteId, age: Duration) -> Option<Word> {
        let has_it = cx.board.has_had(id);
        // A seat outlasts a hang-up that is not recorded.
        let seat = self.newest.as_ref().and_then(|it| it.seat_of(self.me));
        let has_stayed = seat.is_some_and(|it| Some(it.stay) == cx.stay);
        let time = |since| if has_stayed { cx.now - since } else { Duration::ZERO };
        self.seated.map(|(_, since)| Word::Seated { id, age, time: time(since), has_it })
    }

    /// That member had held its seat for this `time`, when it learnt that our text was this old.
    pub(super) fn take_how_long(
        &mut self,
        cx: &mut Scope,
        (view, from): (&View, &Seat),
        id: NoteId,
        [age, time]: [Duration; 2],
        has_it: bool,
    ) {
        let Some(held) = cx.board.get_mut(id).filter(|it| it.inquiry.asked.contains(&from.device))
        else {
            return;
        };
        held.inquiry.asked.remove(&from.device);
        held.inquiry.answered.insert(from.device);
        let was_there = held.inquiry.written_in == Some(view.branch_id())
            && held.own_age(cx.now).is_some_and(|age| age <= time - time / DRIFT);
        // If we have been away, it may have had another seat before this one.
        let came_later = time < age - age / DRIFT && self.has_stayed_since(held);
        if has_it || was_there && cx.repeats {
            cx.board.add_readers(cx.now, id, &[from.device]);
            cx.board.save_by(cx.now, id);
        } else if !came_later {
            cx.board.count_in(cx.now, id, view, &[from.device].into());
        }
    }

    /// In a healthy call most have only just come, so they are not counted until they have been asked.
    fn find_newcomers(&self, cx: &mut Scope, id: NoteId, view: &View, members: &Members) {
        let dropped =
            Vec::from_iter(cx.board.dropped_people(cx.call_id).filter(|it| *it != self.me.0));
        let Some(held) = cx.board.get_mut(id) else { return };
        let is_open = held.marks.doubts.is_open;
        let is_new = |it: &DeviceId| !held.is_meant_for(it) && !held.inquiry.answered.contains(it);
        let seated = members.keys().filter(|it| is_open || held.inquiry.asked.contains(it));
        let seated = Devices::from_iter(seated.copied().filter(is_new));
        let dropped = dropped.into_iter().filter(|it| is_open || held.inquiry.asked.contains(it));
        let mut lacking = Devices::from_iter(dropped.filter(is_new));
        lacking.extend(seated.iter().filter(|_| !self.has_stayed_since(held)));
        held.inquiry.asked = seated;
        cx.board.count_in(cx.now, id, view, &lacking);
    }

    /// Whether we have had one seat ever since this process wrote the text.
    fn has_stayed_since(&self, held: &Held) -> bool {
        held.inquiry.written_in == self.newest.as_ref().map(|it| it.branch_id())
            && self.seated.is_some_and(|(_, since)| since <= held.came_at)
    }

    /// Whether a majority of `view` has answered our text, or a question about it.
    fn is_answered(&self, held: &Held, view: &View) -> bool {
        let has_answered = |Seat { device, .. }: &Seat| {
            *device == self.me.0
                || held.got().contains(device)
                || held.inquiry.answered.contains(device)
                || self.contacts.get(device).is_some_and(|it| it.cannot_save(held))
        };
        !held.marks.doubts.is_open || view.is_majority(Seats::matching(view, has_answered))
    }
}
