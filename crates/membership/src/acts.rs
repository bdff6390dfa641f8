//! What this member has signed and wishes for: its leave, a change of the tickets, a guest's entry, or a merge.

use muster_base::{BranchId, DeviceId, Identity};
use muster_consensus::{Act, Change, SignedAct};

use crate::{View, ViewNumber};

#[derive(Default)]
pub(crate) struct Acts {
    /// Each stays until a view makes it void.
    signed: Vec<SignedAct>,
    cancel: Cancel,
}

/// How far our person's last cancel has got.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Cancel {
    #[default]
    Unasked,
    /// Our view may be stale, so another member's cancel does not stand for it.
    Asked,
    DoneIn(ViewNumber),
}

impl Acts {
    pub fn iter(&self) -> impl Iterator<Item = &SignedAct> {
        self.signed.iter()
    }

    pub fn any(&self, test: impl Fn(&Act) -> bool) -> bool {
        self.signed.iter().any(|it| test(&it.act))
    }

    /// Signs `act`. False if we have.
    pub fn sign(&mut self, branch_id: BranchId, act: Act, identity: &Identity) -> bool {
        let is_new = !self.any(|it| *it == act);
        self.signed.extend(is_new.then(|| SignedAct::new(branch_id, act, identity)));
        is_new
    }

    /// Stops asking. A proposer who has one of them may still act on it.
    pub fn withdraw(&mut self, test: impl Fn(&Act) -> bool) {
        self.signed.retain(|it| !test(&it.act));
    }

    pub fn prune(&mut self, view: &View) {
        self.signed.retain(|it| it.applies(view));
    }

    pub fn insist_on_cancel(&mut self) {
        self.cancel = Cancel::Asked;
    }

    pub fn insists_on_cancel(&self) -> bool {
        self.cancel == Cancel::Asked
    }

    pub fn cancelled_in(&self) -> Option<ViewNumber> {
        if let Cancel::DoneIn(number) = self.cancel { Some(number) } else { None }
    }

    /// Looks for a cancel by `me` among the `changes` that made view `number`.
    pub fn handle_step(&mut self, me: DeviceId, changes: &[Change], number: ViewNumber) {
        let is_ours = |change: &&Change| matches!(change, Change::Act(it) if it.device == me);
        if self.insists_on_cancel() && changes.iter().filter(is_ours).any(Change::cancels_tickets) {
            self.cancel = Cancel::DoneIn(number);
        }
    }
}
