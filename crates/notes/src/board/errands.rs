//! The receipts and answers that a holder has yet to bring to a note's author. They are kept only in memory:
//! whoever has handed one over does so again to a new incarnation.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Incarnation};

use super::Held;
use crate::envelope::Receipt;

/// By who has saved the note: whether its person has answered, and how far that word has got.
pub(crate) type Errands = BTreeMap<DeviceId, (bool, Errand)>;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Errand {
    #[default]
    Waiting,
    With(Incarnation),
    /// The author has it.
    Done,
}

impl Held {
    pub(crate) fn add_errand(&mut self, device: DeviceId, answered: bool) {
        let known = self.errands.entry(device).or_default();
        if answered && !known.0 {
            *known = (true, Errand::Waiting);
        }
    }

    /// An answer may have come since that receipt left.
    pub(crate) fn hand_over(&mut self, receipt: &Receipt, errand: Errand) {
        if let Some(known) = self
            .errands
            .get_mut(&receipt.device)
            .filter(|it| receipt.answered >= it.0 && **it != (receipt.answered, Errand::Done))
        {
            *known = (receipt.answered, errand);
        }
    }

    /// That of `me` waits for our disk, and has our person's answer.
    pub(crate) fn errands(&self, me: DeviceId) -> impl Iterator<Item = (Receipt, Errand)> {
        let has_answered = self.note.body.can_stand() && self.is_answered();
        let all = self.errands.iter().filter(move |it| *it.0 != me || self.is_saved());
        all.map(move |(&device, &(answered, errand))| {
            let is_new = device == me && has_answered && !answered;
            let receipt = Receipt { id: self.note.id(), device, answered: answered || is_new };
            (receipt, if is_new { Errand::Waiting } else { errand })
        })
    }
}
