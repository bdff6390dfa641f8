//! A text that comes after its author's later ones is put before them.

use std::time::Duration;

use muster_base::CallId;
use muster_consensus::ViewNumber;
use serde::{Deserialize, Serialize};

use super::{Board, Held};
use crate::note::NoteId;

/// When a text was written: so long after its author got the key of a view. That needs no wall clock,
/// and means the same to every member and after any restart. A cancel has one too. That of an alert or
/// a roll call may be later than its writing.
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
            self.put_in_order(id);
        }
    }

    pub(crate) fn put_in_order(&mut self, id: NoteId) -> Option<()> {
        let late = self.get(id).filter(|it| it.note.body.length() > 0)?;
        let is_later = |it: &Held| match it.moment().zip(late.moment()) {
            _ if !it.is_like(late.note.origin, late.note.author, &late.note.body) => false,
            // A disk that has lost a text may have lost the date too.
            Some((one, two)) if one.0 == two.0 && one.1.view != two.1.view => {
                one.1.view > two.1.view
            }
            _ => {
                // Across a restart or a move only dates can tell, so their ages must bear them out.
                let ages = it.age(late.came_at).zip(late.age_at_coming);
                let is_sure =
                    it.note.salt.0 == late.note.salt.0 || ages.is_some_and(|it| it.0 < it.1);
                (is_sure || !late.is_for(&self.me)) && it.note.follows(&late.note)
            }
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
    pub(crate) fn moment(&self) -> Option<(CallId, Moment)> {
        self.marks.memory.moment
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
        let (reader, now, origin) = (DeviceId([2; 32]), Time::default(), CallId([3; 16]).origin());
        let [mut author, mut old, mut new] = [identity.device(), reader, reader].map(Board::new);
        let texts = [[].into(), [reader].into()].map(|readers| {
            let (incarnation, withheld) = (Incarnation([4; 32]), [].into());
            let writer =
                Writer { identity, name, incarnation, origin, readers, withheld, stamp: 0 };
            author.write(now, writer, Body::Text("road".into())).unwrap()
        });
        texts.iter().rev().for_each(|text| old.add(now, text.clone(), false));
        assert!(new.restore(now, &[old.poll_page(now).unwrap().entry], true));
        assert!(new.all().map(|it| it.note.id()).eq(texts.map(|it| it.id())));
    }
}
