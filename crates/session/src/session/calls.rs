//! The person's calls. The peer names each by the branch that they are in, which changes at a move.

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::Arc;

use muster_node::{BranchId, CallId, DeviceId, Peer, Time, View};

use super::call::{ShownBranch, ShownCall};

/// One call for each origin, so nobody is in two branches of one.
#[derive(Default)]
pub struct Calls {
    all: BTreeMap<CallId, ShownCall>,
    /// The branches that the person is done with and the peer is not, each with its last view.
    left: BTreeMap<BranchId, Option<Arc<View>>>,
}

impl Calls {
    pub fn of(&self, call_id: CallId) -> Option<&ShownCall> {
        self.all.get(&call_id)
    }

    pub fn of_mut(&mut self, call_id: CallId) -> Option<&mut ShownCall> {
        self.all.get_mut(&call_id)
    }

    /// The call of this branch, if it is the person's.
    pub fn get(&self, id: &BranchId) -> Option<&ShownCall> {
        self.of(id.call_id()).filter(|call| call.branch.id == *id)
    }

    pub fn get_mut(&mut self, id: &BranchId) -> Option<&mut ShownCall> {
        self.of_mut(id.call_id()).filter(|call| call.branch.id == *id)
    }

    /// Has that call changed, if there is one.
    pub fn change(&mut self, id: BranchId, change: impl FnOnce(&mut ShownCall)) {
        self.get_mut(&id).map(change);
    }

    /// Each with the id of its branch.
    pub fn iter(&self) -> impl Iterator<Item = (&BranchId, &ShownCall)> + Clone {
        self.values().map(|call| (&call.branch.id, call))
    }

    pub fn values(&self) -> impl Iterator<Item = &ShownCall> + Clone {
        self.all.values()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut ShownCall> {
        self.all.values_mut()
    }

    /// Begins a call afresh, in the place of any of its origin.
    pub fn insert(&mut self, call: ShownCall) -> &mut ShownCall {
        let id = call.branch.id;
        self.left.extend(self.all.remove(&id.call_id()).map(|old| (old.branch.id, None)));
        self.left.remove(&id);
        self.all.entry(id.call_id()).or_insert(call)
    }

    /// Takes the person to `successor`, and gives what they had of the branch before.
    pub fn move_to(&mut self, successor: BranchId) -> Option<ShownBranch> {
        let call = self.all.get_mut(&successor.call_id())?;
        let old = std::mem::replace(&mut call.branch, ShownBranch::new(successor));
        self.left.insert(old.id, call.view.take());
        self.left.remove(&successor);
        Some(old)
    }

    /// Notes a branch that is being hung up beside the person's.
    pub fn leave(&mut self, id: BranchId) {
        self.left.insert(id, None);
    }

    /// Whether the person has been in this branch, and is done with it.
    pub fn has_left(&self, id: &BranchId) -> bool {
        self.left.contains_key(id)
    }

    /// The peer is done with this branch.
    pub fn remove(&mut self, id: BranchId) {
        self.left.remove(&id);
        self.get(&id).is_some().then(|| self.all.remove(&id.call_id()));
    }

    /// Forgets the left branches of calls that are over. The peer tells of no end of one that it kept only for its vote.
    pub fn sweep(&mut self, peer: &Peer, now: Time) {
        let is_held = |id: &BranchId| peer.status(now).iter().any(|it| it.branch_id == *id);
        self.left.retain(|id, _| self.all.contains_key(&id.call_id()) || is_held(id));
    }

    /// The view that says who a speaker in the call of `id` is. Whoever has not followed us there is
    /// heard through a branch that we have left.
    pub fn view_of(&self, id: BranchId, speaker: &DeviceId) -> Option<&Arc<View>> {
        let own = self.of(id.call_id())?.view.as_ref();
        let earlier = self.left.iter().filter(|(left, _)| left.call_id() == id.call_id());
        let mut views = own.into_iter().chain(earlier.filter_map(|(_, view)| view.as_ref()));
        views.find(|view| view.seat(speaker).is_some()).or(own)
    }
}

impl Index<&BranchId> for Calls {
    type Output = ShownCall;

    fn index(&self, id: &BranchId) -> &ShownCall {
        &self.all[&id.call_id()]
    }
}
