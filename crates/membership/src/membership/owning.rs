//! Whether our device's seat is ours to close the call with.
//!
//! An *owner* is the seated life, or a later one in the very home that held the seat. Anybody else
//! with the device's key is a *stranger*. Each life is saved before it asks for a seat or signs for
//! one, so that no crash makes a stranger of an owner.

use muster_base::Incarnation;

use super::Membership;
use crate::record::{AfterWrite, RecordItem};
use crate::{SeatKey, View};

impl Membership {
    /// Whether our device is seated under a life that this home has not had.
    pub(super) fn is_stranger(&self) -> bool {
        let seat = self.view().and_then(|view| view.seat(&self.me.0));
        seat.is_some_and(|seat| !self.notes.lives.own().contains(&seat.incarnation))
    }

    pub(super) fn save_lives(&mut self) {
        self.save(RecordItem::Notes(self.notes.clone().into()), Some(AfterWrite::Lives));
        self.stirred = true;
    }

    /// Notes another call that the peer holds as it enters this one.
    pub fn meet_parent(&mut self, other: &Self) {
        // A record may say that it has retired before its successor has one, and so proves nothing.
        if other.retired || other.notes.relatives.contains(&self.branch_id) {
            return;
        }
        self.parents_heirs.extend(other.notes.lives.heirs());
        if !other.has_closed() {
            self.note_seat_in(other);
        }
    }

    /// The life under which a recovery has seated us in `view`, if our record of the closed call shows
    /// that we never took that seat. We then have no vote here to forget, and may begin a record.
    pub(super) fn unused_heir(&self, view: &View) -> Option<Incarnation> {
        let seat = view.seat(&self.me.0).filter(|seat| seat.key != SeatKey::default())?;
        Some(seat.incarnation).filter(|heir| self.parents_heirs.contains(heir))
    }

    /// Notes that `successor` is on disk. If it has used an heir of ours, no other successor may.
    pub fn note_successor(&mut self, successor: &Self) {
        self.note_relative(successor.branch_id);
        let is_used = |heir| successor.notes.lives.own().contains(heir);
        if self.notes.lives.heirs().iter().any(is_used) {
            self.renounce_heirs();
        }
    }

    pub(super) fn renounce_heirs(&mut self) {
        if self.notes.lives.renounce(self.number()) {
            self.save_lives();
        }
    }
}
