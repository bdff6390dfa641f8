//! What the person meets when this device is out of its organisation.

use std::collections::BTreeSet;

use muster_node::{Context, DeviceId, Name, Out, Refusal};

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

/// How a device that is out is named. A revoked one may be in any hands, so it loses its callsign.
pub struct OutMark(Out, Option<Name>);

impl OutMark {
    pub fn of(cx: &Context, device: &DeviceId) -> Option<Self> {
        let why = cx.peer.out(device)?;
        Some(Self(why, cx.peer.plan().callsign_of(device).filter(|_| why == Out::Lapsed).cloned()))
    }

    pub fn subject(&self, name: &str) -> String {
        let callsign = self.1.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
        format!("{} {name}{callsign}", self.0.mark())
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
        self.out_authors =
            authors.into_iter().filter_map(|it| Some((it, OutMark::of(cx, &it)?))).collect();
    }

    pub(super) fn refuse_if_out(&self, cx: &Context) -> Result<(), Failure> {
        self.own_out(cx).map_or(Ok(()), |why| Err(why.into()))
    }
}
