//! What is on disk. An answer to a person and a stop ask here, whatever kind of thing they wait for.

use muster_base::BranchId;
use muster_notes::NoteId;

use super::{Branch, Peer};

/// Something that the peer is to save.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The person's hang-up and answers in this call, in the records of all its branches.
    Decisions(BranchId),
    /// This note, and what the person has done with it.
    Note(NoteId),
    /// The orders, watches and counts as [`Peer::save_orders`] found them.
    Orders(u64),
    /// Notices, bans and deeds. The peer gives those out at once, so only the driver can still hold any.
    Lists,
}

impl Peer {
    /// Has the orders written now, with their latest counts.
    pub fn save_orders(&mut self) -> Awaited {
        self.stir();
        self.orders_mut().flush();
        Awaited::Orders(self.orders().edition())
    }

    /// Whether the disk has taken it or refused it. `None` while a write may yet put it there.
    pub fn has_saved(&mut self, what: Awaited) -> Option<bool> {
        self.stir();
        match what {
            Awaited::Decisions(branch_id) => self.has_saved_decisions(branch_id),
            Awaited::Note(id) => self.board.has_saved(id),
            Awaited::Orders(edition) => self.orders().has_saved(edition),
            Awaited::Lists => Some(true),
        }
    }

    /// Has all that waits written now, as before a stop. True until the disk has answered for all of it.
    pub fn flush(&mut self) -> bool {
        self.stir();
        let orders = self.save_orders();
        self.board.flush() | self.has_saved(orders).is_none() | self.is_saving()
    }

    /// Whether a call waits for its [`super::Action::Save`]. It may have more to save after that.
    pub fn is_saving(&self) -> bool {
        self.calls.branches().any(Branch::is_writing)
    }

    /// See [`Awaited::Decisions`] and [`Self::has_saved`].
    pub fn has_saved_decisions(&mut self, branch_id: BranchId) -> Option<bool> {
        self.stir();
        let mut branches =
            self.calls.branches_mut().filter(|it| it.id().call_id() == branch_id.call_id());
        branches.try_fold(true, |all, it| Some(it.membership.has_saved_decisions()? && all))
    }
}
