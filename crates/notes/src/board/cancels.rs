//! Cancels, and the ends that no note can bring: that of an alert which the disk had lost, or whose call
//! has ended.

use std::collections::BTreeSet;

use muster_base::{CallId, DeviceId, Identity, Signature, Time};
use muster_consensus::View;
use serde::{Deserialize, Serialize};

use super::{Board, Fact, Held};
use crate::note::{Body, NoteId};

const PURPOSE: &str = "muster dated cancel";

/// An author's word that its person has ended an alert or a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cancel {
    /// One raising of it.
    pub alert: NoteId,
    /// The raising that then stood in that call.
    pub last: NoteId,
    /// When, in seconds since 1970 by the author's clock.
    pub stamp: i64,
    pub(super) signature: Signature,
}

/// How an alert or a roll call was ended by its person.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ending {
    /// The raising that then stood in that call. It tells one cancel from another, on every device alike.
    pub last: NoteId,
    /// Its proof, unless we have only been told.
    pub cancel: Option<Cancel>,
}

impl Cancel {
    pub(super) fn sign(identity: &Identity, alert: NoteId, last: NoteId, stamp: i64) -> Self {
        Self { alert, last, stamp, signature: identity.sign(PURPOSE, &(alert, last, stamp)) }
    }

    /// Whether this device has signed it.
    pub fn is_by(&self, author: &DeviceId) -> bool {
        author.signed(PURPOSE, &(self.alert, self.last, self.stamp), &self.signature)
    }
}

impl Board {
    /// How a note that we hold was cancelled. `None` while it stands, or if another has only replaced it.
    pub fn ending(&self, id: NoteId) -> Option<Ending> {
        let note = &self.get(id).filter(|it| it.note.body.can_stand() && !it.stands())?.note;
        let signed = |id| self.cancel_of(id)?.cancel().filter(|it| it.is_by(&note.author));
        if let Some(cancel) = signed(id) {
            return Some(Ending { last: cancel.last, cancel: Some(cancel) });
        }
        let mut others = self.all().map(|it| &it.note);
        let last = match others.find(|it| it.author == note.author && it.ends.contains(&id)) {
            Some(end) => (end.body == Body::End).then(|| end.ends[0])?,
            None => {
                (self.cancel_of(id).is_some() || !self.has_standing_like(note)).then_some(id)?
            }
        };
        Some(Ending { last, cancel: signed(last) })
    }

    /// Ends the alerts and roll calls that members have given back to us, if our person has since
    /// ended such a note there, or written another. Call it after the couriers have worked.
    pub fn end_outdated(&mut self, now: Time, identity: &Identity) {
        for id in std::mem::take(&mut self.given_back) {
            let Some(lost) = self.get(id).filter(|it| it.stands()) else { continue };
            let (call_id, body) = (lost.note.call_id, &lost.note.body);
            let view = self.companies.get(&call_id).map(|it| &*it.view);
            // A life that follows the end's gets only the keys of later views.
            let covers_it = |end: &&Held| {
                let ended = end.note.ends.first().and_then(|id| self.get(*id));
                end.is_like(call_id, self.me, &Body::End)
                    && ended.is_some_and(|it| it.is_like(call_id, self.me, body))
                    && (lost.has_earlier_key(end, view) == Some(true)
                        || end.is_written_after(lost, now, view))
            };
            let end = self.all().find(covers_it).map(|end| (end.note.ends[0], end.note.stamp));
            let is_replaced =
                self.standing(call_id, body).any(|it| it.is_written_after(lost, now, view));
            end.inspect(|end| self.cancel(identity, call_id, id, *end));
            if end.is_some() || is_replaced {
                self.end(now, id);
                self.save_by(now, id);
            }
        }
    }

    /// Whether a member who `shows` these may be told that `held` is over. Without the one that has
    /// taken its place, it would take that word for a cancel.
    pub(crate) fn may_tell_over(&self, held: &Held, shows: &BTreeSet<NoteId>) -> bool {
        let Held { note, .. } = held;
        let mut later =
            self.all_standing().filter(|it| it.is_like(note.call_id, note.author, &note.body));
        self.cancel_of(note.id()).is_some() || later.all(|it| shows.contains(&it.note.id()))
    }

    /// Notes which of our cancels of other calls a member of this one has, as it knows these `prints` of
    /// its lore. It is still owed them, since nothing says that it has saved them.
    pub(crate) fn note_carried(
        &mut self,
        now: Time,
        call_id: CallId,
        device: DeviceId,
        prints: &BTreeSet<NoteId>,
    ) {
        let ends = self.sift(|it| &mut it.own_ends);
        let is_known =
            |id: &NoteId| self.cancel_of(*id).is_some_and(|it| prints.contains(&it.print()));
        let ends =
            self.pick(&ends).filter(|it| it.note.call_id != call_id && it.owed().contains(&device));
        let known = ends.filter(|it| it.note.ends.iter().all(is_known));
        for id in Vec::from_iter(known.map(|it| it.note.id())) {
            self.mark(now, id, |marks| _ = marks.memory.shown.entry(device).or_default());
        }
    }

    /// Our alerts whose cancels nobody is known to have.
    pub(crate) fn cancelled_in_vain(&self) -> impl Iterator<Item = &Held> {
        let ends = self.all().filter(|it| self.is_own_end(it) && self.is_unsent(it));
        ends.filter_map(|it| self.get(*it.note.ends.first()?))
    }

    /// Notes that `device`, in another call of a channel, has shown us this cancel of ours.
    pub(crate) fn note_carried_abroad(&mut self, now: Time, device: DeviceId, cancel: &Fact) {
        let ends = self.sift(|it| &mut it.own_ends);
        let ends = self.pick(&ends).filter(|it| it.note.ends.first() == Some(&cancel.about));
        for id in Vec::from_iter(ends.map(|it| it.note.id())) {
            self.mark(now, id, |marks| _ = marks.memory.shown.entry(device).or_default());
        }
    }

    /// Puts each of our cancels into the lore of any call that seats somebody who lacks it, and whom
    /// its own call does not.
    pub(super) fn carry_cancels(&mut self) {
        let ends = self.sift(|it| &mut it.own_ends);
        let seats = |call_id: &CallId, device: &DeviceId| {
            self.companies.get(call_id).is_some_and(|it| it.view.seat(device).is_some())
        };
        let mut due = Vec::new();
        for end in self.pick(&ends) {
            let away = end.owed().iter().filter(|it| !seats(&end.note.call_id, it));
            let others = self.companies.keys().filter(|to| **to != end.note.call_id);
            for call_id in others.filter(|to| away.clone().any(|it| seats(to, it))) {
                let facts = end.note.ends.iter().filter_map(|id| self.cancel_of(*id));
                due.extend(facts.map(|fact| (*call_id, fact)));
            }
        }
        due.into_iter().for_each(|(call_id, fact)| self.keep(call_id, fact));
    }
}

impl Held {
    /// What this process has written follows what it has had to be given. Only a copy of its home can
    /// have written since, which a later key or a younger age shows.
    fn is_written_after(&self, lost: &Self, now: Time, view: Option<&View>) -> bool {
        let age = self.age(now).filter(|_| !self.is_second_hand);
        age.is_some_and(|age| match lost.age(now) {
            Some(lost) => lost > age,
            None => self.has_earlier_key(lost, view) != Some(true),
        })
    }
}

#[cfg(test)]
mod tests {
    use muster_base::{BranchId, Incarnation, Name};

    use super::*;
    use crate::Writer;

    fn writer<'a>(identity: &'a Identity, name: &'a Name) -> Writer<'a> {
        let (incarnation, call_id) = (Incarnation([4; 32]), BranchId([3; 16]).call_id());
        let (readers, withheld) = Default::default();
        Writer { identity, name, incarnation, call_id, view: None, readers, withheld, stamp: 7 }
    }

    #[test]
    fn whoever_has_only_an_earlier_raising_knows_the_cancel_as_all_do_and_no_roll_pushes_it_out() {
        let (identity, name) = (&Identity::from_seed(&[1; 32]), &"Ann".parse().unwrap());
        let [mut author, mut reader] = [identity.device(), DeviceId([2; 32])].map(Board::new);
        let now = Time::default() + muster_base::ms(2_000);
        let [first, last] = [Time::default(), now]
            .map(|at| author.write(at, writer(identity, name), Body::ALERT).unwrap());
        assert_eq!(author.ending(first.id()), None);
        author.withdraw(now, writer(identity, name), &Body::ALERT).unwrap();
        reader.add(now, first.clone(), false);
        reader.learn(now, first.call_id, &Vec::from_iter(author.cancel_of(first.id())));
        for n in 0..1_100u16 {
            let device = DeviceId(std::array::from_fn(|at| n.to_le_bytes()[at % 2]));
            reader.note_listed(&last, device, name.clone());
        }
        let Ending { last: named, cancel } = reader.ending(first.id()).unwrap();
        assert_eq!([named, author.ending(last.id()).unwrap().last], [last.id(); 2]);
        assert!(cancel.is_some_and(|it| it.stamp == 7 && it.is_by(&first.author)));
    }
}
