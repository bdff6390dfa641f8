//! Times the stages by which a waiter came to a new seat.

use std::ops::Range;

use super::witness::{CastIndex, Witness};
use super::{Case, Micros};
use crate::record::PeerIndex;
use crate::record::entry::Note;

/// One wait to be on the air that needed a new seat.
pub struct Entrance {
    pub peer: PeerIndex,
    pub at: Micros,
    pub view: u32,
    /// Who first knew that the view had won.
    pub leader: PeerIndex,
    /// How long the view before it was still being decided.
    pub queued: Micros,
    /// Until it was proposed, chosen and saved, and until the waiter was on the air.
    pub stages: [Micros; 4],
    /// How long the waiter's own writes took meanwhile.
    pub disk: Micros,
}

impl Entrance {
    /// `None` if `who` was on the air with the seat that it had.
    pub fn of(case: &Case, who: CastIndex, wait: Range<Micros>) -> Option<Self> {
        let saves = case.saved_from(who, wait.start).take_while(|(saved, _)| *saved <= wait.end);
        let seats = saves.filter_map(|(saved, view)| {
            let seating = case.chain.get(view.branch_id, view.seats.get(&who)?.since)?;
            (seating.at >= wait.start).then_some((saved, seating))
        });
        let (saved, view) = seats.min_by_key(|(saved, view)| (-view.at, *saved))?;
        let counted = |until| case.world.time(wait.start..until, |epoch| epoch.peers[who].served);
        Some(Self {
            peer: case.cast[who].peer,
            at: wait.start,
            view: view.id.number,
            leader: case.cast[view.by].peer,
            queued: case.chain.before(view).map_or(0, |it| counted(it.at.min(view.proposed))),
            stages: [view.proposed, view.at, saved, wait.end].map(counted),
            disk: writing(&case.cast[who], wait.start..saved),
        })
    }
}

/// The time within `window` in which a write that began there was under way.
fn writing(witness: &Witness, window: Range<Micros>) -> Micros {
    let (mut since, mut sum) = (None, 0);
    for noted in witness.notes_from(window.start).iter().take_while(|it| it.at <= window.end) {
        match noted.note {
            Note::WriteIssued => since = since.or(Some(noted.at)),
            Note::WriteDone { .. } => sum += since.take().map_or(0, |since| noted.at - since),
            _ => {}
        }
    }
    sum
}
