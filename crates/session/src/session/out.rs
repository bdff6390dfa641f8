//! What the person meets when this device is out of its organisation.

use std::collections::BTreeSet;

use muster_node::{Context, Out, Refusal};

use super::Session;
use crate::failure::{Failure, Reason};

/// What a command fails with on a device that is out, or for such a card.
impl From<Out> for Failure {
    fn from(why: Out) -> Self {
        match why {
            Out::Noticed | Out::Revoked(_) => Refusal::Revoked.into(),
            Out::Lapsed => Reason::NotOnCard.because(crate::wording::LAPSED),
        }
    }
}

impl Session {
    /// Why this device is out, if it has seen that signed.
    pub(super) fn own_out(&self, cx: &Context) -> Option<Out> {
        cx.peer.out(&self.device)
    }

    /// Whether it is. It then shows no text, position or replay.
    pub(super) fn is_shut(&self, cx: &Context) -> bool {
        self.own_out(cx).is_some()
    }

    /// Finds the authors of held notes who are out. This run may never have seen them seated.
    pub(super) fn review_authors(&mut self, cx: &Context) {
        let authors = BTreeSet::from_iter(cx.peer.board().all().map(|it| it.note.author));
        self.out_authors = authors.into_iter().filter(|it| cx.peer.out(it).is_some()).collect();
    }

    pub(super) fn refuse_if_out(&self, cx: &Context) -> Result<(), Failure> {
        self.own_out(cx).map_or(Ok(()), |why| Err(why.into()))
    }
}
