//! A text that comes after its author's later ones is put before them.

use std::time::Duration;

use muster_base::CallId;
use muster_consensus::ViewNumber;
use serde::{Deserialize, Serialize};

use super::{Board, Held};
use crate::note::NoteId;

/// When a text was written: so long after its author got the key of a view. That needs no wall clock,
/// and means the same to every member and after any restart.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub view: ViewNumber,
    pub after: Duration,
}

impl Board {
    pub(crate) fn put_in_order(&mut self, id: NoteId) -> Option<()> {
        let late = self.get(id).filter(|it| it.note.body.length() > 0)?;
        let is_later = |it: &Held| match it.moment().zip(late.moment()) {
            _ if !it.is_like(late.note.origin, late.note.author, &late.note.body) => false,
            // A disk that has lost a text may have lost the date too.
            Some((one, two)) if one.0 == two.0 && one.1.view != two.1.view => {
                one.1.view > two.1.view
            }
            _ => !late.note.is_for(&self.me) && it.note.follows(&late.note),
        };
        let (&place, _) = self.held.iter().find(|(_, it)| is_later(it))?;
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
