//! An end that no note can bring: that of an alert which the disk had lost, or whose call has ended.

use std::collections::BTreeSet;

use muster_base::{DeviceId, Identity, Origin, Time};

use super::{Board, Held};
use crate::note::{Body, NoteId};

impl Board {
    /// Ends the alerts and roll calls that members have given back to us, if our person has since
    /// ended such a note there, or written another. Call it after the couriers have worked.
    pub fn end_outdated(&mut self, now: Time, identity: &Identity) {
        for id in std::mem::take(&mut self.given_back) {
            let Some(lost) = self.get(id).filter(|it| it.stands()) else { continue };
            let (origin, body) = (lost.note.origin, &lost.note.body);
            let covers_it = |end: &&Held| {
                let ended = end.note.ends.first().and_then(|id| self.get(*id));
                end.is_like(origin, self.me, &Body::End)
                    && ended.is_some_and(|it| it.is_like(origin, self.me, body))
                    && self.is_surely_before(now, lost, end)
            };
            let stamp = self.all().find(covers_it).map(|end| end.note.stamp);
            let is_replaced = self.standing(origin, body).any(|it| it.is_written_after(lost, now));
            stamp.inspect(|stamp| self.cancel(identity, origin, *stamp, id));
            if stamp.is_some() || is_replaced {
                self.end(now, id);
                self.save_by(now, id);
            }
        }
    }

    /// A note is at least as old as its givers say, so the age of the `end` must be first-hand.
    /// And a life that follows the end's gets only the keys of later views.
    fn is_surely_before(&self, now: Time, lost: &Held, end: &Held) -> bool {
        let ages = lost.age(now).zip(end.age(now)).filter(|_| !end.is_second_hand);
        let view = self.companies.get(&end.note.origin).map(|it| &*it.view);
        ages.is_some_and(|(lost, end)| lost > end) || lost.has_earlier_key(end, view) == Some(true)
    }

    /// Whether a member who `shows` these may be told that `held` is over. Without the one that has
    /// taken its place, it would take that word for a cancel.
    pub(crate) fn may_tell_over(&self, held: &Held, shows: &BTreeSet<NoteId>) -> bool {
        let Held { note, .. } = held;
        let mut later =
            self.all().filter(|it| it.stands() && it.is_like(note.origin, note.author, &note.body));
        self.cancel_of(note.id()).is_some() || later.all(|it| shows.contains(&it.note.id()))
    }

    /// Notes which of our cancels of other calls a member of this one has, as it knows these `prints` of
    /// its lore. It is still owed them, since nothing says that it has saved them.
    pub(crate) fn note_carried(
        &mut self,
        now: Time,
        origin: Origin,
        device: DeviceId,
        prints: &BTreeSet<NoteId>,
    ) {
        let is_known =
            |id: &NoteId| self.cancel_of(*id).is_some_and(|it| prints.contains(&it.print()));
        let ends = self.all().filter(|it| it.note.author == self.me && it.note.body == Body::End);
        let ends = ends.filter(|it| it.note.origin != origin && it.owed().contains(&device));
        let known = ends.filter(|it| it.note.ends.iter().all(is_known));
        for id in Vec::from_iter(known.map(|it| it.note.id())) {
            self.mark(now, id, |marks| _ = marks.memory.shown.entry(device).or_default());
        }
    }

    /// Puts each of our cancels into the lore of any call that seats somebody who lacks it, and whom
    /// its own call does not.
    pub(super) fn carry_cancels(&mut self) {
        let seats = |origin: &Origin, device: &DeviceId| {
            self.companies.get(origin).is_some_and(|it| it.view.seat(device).is_some())
        };
        let mut due = Vec::new();
        for end in self.all().filter(|it| it.note.author == self.me && it.note.body == Body::End) {
            let away = end.owed().iter().filter(|it| !seats(&end.note.origin, it));
            for origin in self.companies.keys().filter(|to| away.clone().any(|it| seats(to, it))) {
                let facts = end.note.ends.iter().filter_map(|id| self.cancel_of(*id));
                due.extend(facts.map(|fact| (*origin, fact)));
            }
        }
        due.into_iter().for_each(|(origin, fact)| self.keep(origin, fact));
    }
}

impl Held {
    /// What this process has written follows what it had to be given, unless its home has been copied.
    fn is_written_after(&self, lost: &Self, now: Time) -> bool {
        let age = self.age(now).filter(|_| !self.is_second_hand);
        age.is_some_and(|age| lost.age(now).is_none_or(|lost| lost > age))
    }
}
