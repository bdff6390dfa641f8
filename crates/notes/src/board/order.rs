//! A text that comes after its author's later ones is put before them.

use std::time::Duration;

use muster_base::BranchId;
use muster_consensus::{View, ViewNumber};
use serde::{Deserialize, Serialize};

use super::{Board, Held};
use crate::note::NoteId;

/// When a text was written: so long after its author got the key of a view. That needs no wall clock,
/// and means the same to every member and after any restart. A cancel has one too. A text that was
/// written with no key, an alert and a roll call get that of the next key, and so may be older.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub view: ViewNumber,
    pub after: Duration,
}

impl Board {
    /// Format 6 kept a text that was sent again where it came.
    pub(super) fn order_old_texts(&mut self) {
        let again = self.all().filter(|it| it.note.author != self.me && !it.note.is_for(&self.me));
        for id in Vec::from_iter(again.map(|it| it.note.id())) {
            self.put_in_order(id, None);
        }
    }

    /// It has come under `view`.
    pub(crate) fn put_in_order(&mut self, id: NoteId, view: Option<&View>) -> Option<()> {
        let late = self.get(id).filter(|it| it.note.body.length() > 0)?;
        let life = view.and_then(|it| it.seat(&late.note.author)).map(|it| &it.incarnation);
        let is_later = |it: &Held| {
            it.is_like(late.note.call_id, late.note.author, &late.note.body)
                && late.is_before(it, view).unwrap_or_else(|| {
                    // Only dates are left. They yield to the order of coming, unless the view bears them out.
                    let is_latest = life.is_some_and(|life| it.note.is_by(life));
                    (is_latest || !late.is_for(&self.me)) && it.note.follows(&late.note)
                })
        };
        let (&place, _) = self.held.range(..self.places[&id]).find(|(_, it)| is_later(it))?;
        let late = self.held.remove(&self.places[&id]);
        late.into_iter()
            .chain(self.held.split_off(&place).into_values())
            .for_each(|it| self.insert(it));
        self.saving.start_afresh();
        Some(())
    }
}

impl Held {
    pub(crate) fn moment(&self) -> Option<(BranchId, Moment)> {
        self.marks.memory.moment
    }

    /// Whether its author wrote it before the `other` text, if that can be told without a clock.
    fn is_before(&self, other: &Self, view: Option<&View>) -> Option<bool> {
        if self.note.salt.0 == other.note.salt.0 {
            return Some(other.note.follows(&self.note));
        }
        self.has_earlier_key(other, view).or_else(|| {
            let (one, two) = self.moment().zip(other.moment())?;
            (one.0 == two.0 && one.1 != two.1).then_some(one.1.after < two.1.after)
        })
    }

    /// Whether its moment's view is before the `other`'s, if they are of one branch or have led to `view`.
    pub(super) fn has_earlier_key(&self, other: &Self, view: Option<&View>) -> Option<bool> {
        let ((one, first), (two, second)) = self.moment().zip(other.moment())?;
        match one == two {
            true => (first.view != second.view).then_some(first.view < second.view),
            false => {
                Some(view?.moves_since(one, first.view)? > view?.moves_since(two, second.view)?)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use muster_base::{DeviceId, Identity, Incarnation, Time};

    use super::*;
    use crate::{Body, Writer};

    #[test]
    fn a_text_that_was_sent_again_and_saved_where_it_came_is_restored_in_order() {
        let (identity, name) = (&Identity::from_seed(&[1; 32]), &"Ann".parse().unwrap());
        let (reader, now, call_id) =
            (DeviceId([2; 32]), Time::default(), BranchId([3; 16]).call_id());
        let [mut author, mut old, mut new] = [identity.device(), reader, reader].map(Board::new);
        let texts = [[].into(), [reader].into()].map(|readers| {
            let (incarnation, withheld) = (Incarnation([4; 32]), [].into());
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
            author.write(now, writer, Body::Text("road".into())).unwrap()
        });
        texts.iter().rev().for_each(|text| old.add(now, text.clone(), false));
        assert!(new.restore(now, &[old.poll_page(now).unwrap().entry], true));
        assert!(new.all().map(|it| it.note.id()).eq(texts.map(|it| it.id())));
    }
}
