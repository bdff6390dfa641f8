//! What a record says of alerts and texts.

use muster_node::{Body, BranchId, CallId, DeviceId, Note, NoteId, NoteNews};
use serde::{Deserialize, Serialize};

use super::entry::{ViewId, fingerprint};

/// One thing that happened to a note, at one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Memo {
    /// The person wrote it, in the call with this id.
    Wrote(BranchId, Wording),
    /// The person was refused. It has no id.
    Refused,
    /// The person sent it again there, to those who were away.
    Resent(BranchId),
    /// The person cancelled their alert. The id is the ending's.
    Cancelled,
    /// The person acknowledged it.
    Acknowledged,
    /// This life found it on its disk.
    Restored { stands: bool, got: usize, acknowledged: bool, answers: Vec<DeviceId> },
    /// A write that holds all of it is really synced.
    Synced,
    /// The peer showed it.
    Came(Wording),
    /// The peer said that it is saved.
    Saved,
    /// The peer said that so many have saved it, of so many.
    Counted(usize, usize),
    /// The peer said that the person at this device has acknowledged it.
    Answered(DeviceId),
    /// The peer said that it is cancelled.
    Over,
    /// The peer sent it under this view, so that these could open it.
    Sealed(ViewId, Vec<DeviceId>),
    /// The person called the roll there.
    Called(BranchId),
    /// The peer had these on that roll.
    Listed(Vec<DeviceId>),
    /// These stood at the peer once a branch of the call had ended. It has no id.
    Outlasted(Vec<NoteId>),
    /// From now on the peer's count of its text names these, to whom that is not on its way.
    Offered(Vec<DeviceId>),
    /// The peer sealed it for this device, outside any view.
    Handed(DeviceId),
}

/// What a note says, and who says so.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Wording {
    pub is_text: bool,
    pub fingerprint: u64,
}

impl Memo {
    /// What the record keeps of the peer's news.
    pub fn of(news: &NoteNews) -> Option<(NoteId, Self)> {
        Some(match news {
            NoteNews::Came(note) | NoteNews::Answered(note, ..) | NoteNews::Over(note)
                if matches!(note.body, Body::End | Body::RollCall | Body::Missed { .. }) =>
            {
                return None;
            }
            // It is among the restored.
            NoteNews::Recalled(_) => return None,
            NoteNews::Listed(id, names) => (*id, Self::Listed(names.clone())),
            NoteNews::Offered(id, names) => (*id, Self::Offered(names.clone())),
            NoteNews::Came(note) => (note.id(), Self::Came(Wording::of(&note.author, &note.body))),
            NoteNews::Answered(note, by, _) => (note.id(), Self::Answered(*by)),
            NoteNews::Over(note) => (note.id(), Self::Over),
            NoteNews::Saved(id, saved) => saved.then_some((*id, Self::Saved))?,
            NoteNews::Counted(id, got, of) => (*id, Self::Counted(*got, *of)),
            NoteNews::Handed(id, to) => (*id, Self::Handed(*to)),
            NoteNews::Sealed(id, number, hash, to) => {
                (*id, Self::Sealed(ViewId { number: number.0, hash: *hash }, to.clone()))
            }
        })
    }
}

impl Wording {
    pub fn of(author: &DeviceId, body: &Body) -> Self {
        let encoded = postcard::to_stdvec(&(author, body)).expect("it has a known length");
        Self { is_text: matches!(body, Body::Text(_)), fingerprint: fingerprint(&encoded) }
    }
}

/// The notes of one call that a write holds whole. Each begins with its id and the call's origin.
pub(super) fn notes_in(written: &[u8], call_id: CallId) -> impl Iterator<Item = NoteId> {
    let starts = written.windows(8 + call_id.0.len()).enumerate();
    let starts = starts.filter(move |(_, it)| it[8..] == call_id.0);
    starts.filter_map(|(at, _)| Note::id_at_start_of(&written[at..]))
}
