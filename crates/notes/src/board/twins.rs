//! One alert in several calls. Each copy bears the date and salt of the first, so a cancel of any is a
//! cancel of all, even of one whose call has ended.

use std::sync::Arc;

use muster_base::{CallId, DeviceId, Time};

use super::{Board, Fact, NoteError, Writer};
use crate::note::{Body, MAX_ENDED, Note, NoteId};

impl Board {
    /// Raises our alert in the writer's call too, unless it alone stands there. It bears the first one's
    /// position only if that `is_shared` still.
    pub fn copy(
        &mut self,
        now: Time,
        writer: Writer,
        first: &Note,
        is_shared: bool,
    ) -> Result<Arc<Note>, NoteError> {
        let twin = self.standing(writer.call_id, &Body::ALERT).find(|it| it.note.is_twin(first));
        let twin = twin.filter(|_| self.standing(writer.call_id, &Body::ALERT).count() == 1);
        if let Some(note) = twin.map(|it| it.note.clone()) {
            self.save_now(note.id());
            return Ok(note);
        }
        let (mut ends, body) = (
            self.to_end(writer.call_id, &Body::ALERT),
            Body::alert(first.body.position().filter(|_| is_shared), false)
                .saying(first.body.text()),
        );
        let replaced = first.ends.iter().filter_map(|id| self.get(*id));
        let is_separate = |old: &Note| {
            stands_for_another(old) || !replaced.clone().any(|it| it.note.is_twin(old))
        };
        if self.standing(writer.call_id, &Body::ALERT).any(|it| is_separate(&it.note)) {
            ends.insert(0, ends[0]);
            ends.truncate(MAX_ENDED);
        }
        let age = self.get(first.id()).and_then(|it| it.age(now));
        let copy =
            self.sign_with(now, Writer { stamp: first.stamp, ..writer }, first.salt, ends, body);
        self.get_mut(copy.id()).into_iter().for_each(|it| it.age_at_coming = age);
        Ok(copy)
    }

    /// An author's standing alerts that have been cancelled in another call. A copy that has taken the
    /// place of a separate alert stands for that one too, and so stays.
    pub fn cancelled_elsewhere(&self, author: DeviceId) -> Vec<Arc<Note>> {
        let is_cancelled = self.is_cancelled(author);
        let own =
            self.all_standing().filter(|it| it.is_standing_alert() && it.note.author == author);
        let is_over = |it: &&Arc<Note>| {
            is_cancelled(&it.id()) && (!stands_for_another(it) || it.ends.iter().all(&is_cancelled))
        };
        own.map(|it| &it.note).filter(is_over).cloned().collect()
    }

    /// Our separate alerts for which such a copy alone now stands, with the words of the cancelled one.
    pub fn displaced(&self) -> Vec<Arc<Note>> {
        let is_cancelled = self.is_cancelled(self.me);
        let own = self.all_standing().map(|it| &it.note).filter(|it| it.author == self.me);
        let copies = own.filter(|it| stands_for_another(it) && is_cancelled(&it.id()));
        let separate = |copy: &Arc<Note>| {
            self.pick(&copy.ends).map(|it| it.note.clone()).find(|it| !is_cancelled(&it.id()))
        };
        copies.filter_map(separate).collect()
    }

    /// Whether an alert of this author's has been cancelled, in any call.
    fn is_cancelled(&self, author: DeviceId) -> impl Fn(&NoteId) -> bool {
        let own = self.all().filter(move |it| it.note.author == author);
        let cancels = own.clone().filter(|it| it.note.body == Body::End);
        let told = own.clone().filter(|it| self.cancel_of(it.note.id()).is_some());
        let cancelled = cancels
            .flat_map(|it| &it.note.ends)
            .filter_map(|id: &NoteId| self.get(*id))
            .chain(told);
        move |id| match self.get(*id) {
            Some(held) => cancelled.clone().any(|it| it.note.is_twin(&held.note)),
            None => self.has_had(*id),
        }
    }

    pub(crate) fn end_twins(&mut self, now: Time, author: DeviceId) {
        self.cancelled_elsewhere(author).iter().for_each(|twin| self.end(now, twin.id()));
    }

    /// The calls of an alert's twins, if their cancels do not show that this one is over.
    pub(super) fn calls_to_tell(&self, id: NoteId) -> Vec<CallId> {
        let is_apart = self.get(id).is_some_and(|it| stands_for_another(&it.note));
        self.twins(id).filter(|_| is_apart).map(|it| it.call_id).collect()
    }

    /// What goes with a note that is over, or ends another: the fact of that, and of the end of such twins.
    pub(crate) fn cancels_in(&self, note: &Note) -> Vec<Fact> {
        let Some(&id) = note.ends.first().filter(|_| note.body == Body::End) else {
            return Vec::from_iter(self.cancel_of(note.id()));
        };
        let apart = self.twins(id).filter(|it| stands_for_another(it)).map(Note::id);
        [id].into_iter().chain(apart).filter_map(|id| self.cancel_of(id)).collect()
    }

    fn twins(&self, id: NoteId) -> impl Iterator<Item = &Note> {
        let (one, all) = (self.get(id), self.all().map(|it| &*it.note));
        all.filter(move |it| it.id() != id && one.is_some_and(|one| it.is_twin(&one.note)))
    }
}

/// A copy that takes the place of a separate alert names it twice. A reader who never had that one could
/// not otherwise tell it from an earlier raising of the same alert, or from one that was long over.
fn stands_for_another(alert: &Note) -> bool {
    matches!(alert.ends[..], [one, two, ..] if one == two)
}
