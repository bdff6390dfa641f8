//! What a device keeps of a call that it has left, so that it can return without a whole download.

use std::collections::VecDeque;
use std::sync::Arc;

use muster_keys::Leaves;

use crate::{Membership, View};

/// So many calls are remembered.
const KEPT: usize = 16;

/// The last list and key tree of each call that was lately left. They are in memory only, hold no
/// secret, and prove nothing: the next list is believed for the same reasons as a newcomer's.
#[derive(Debug, Default)]
pub struct Keepsakes(VecDeque<(Arc<View>, Leaves)>);

impl Keepsakes {
    /// Takes those of a membership that has `ended`.
    pub fn keep(&mut self, ended: &Membership) {
        if let Some(kept) = ended.keepsake() {
            self.0.retain(|(view, _)| view.branch_id() != ended.branch_id());
            self.0.truncate(KEPT - 1);
            self.0.push_front(kept);
        }
    }

    /// Hands them to one that is `joining`.
    pub fn give(&self, joining: &mut Membership) {
        if let Some(kept) = self.0.iter().find(|(view, _)| view.branch_id() == joining.branch_id())
        {
            joining.take_keepsake(kept.clone());
        }
    }

    /// Tells a `stand_in` who was last on its channel with us.
    pub fn remind(&self, stand_in: &mut Membership) {
        let is_ours = |view: &&Arc<View>| {
            view.charter.channel.as_ref().is_some_and(|(_, it)| Some(it) == stand_in.channel())
        };
        if let Some(view) = self.0.iter().map(|(view, _)| view).find(is_ours) {
            stand_in.look_first_for(view.seats.iter().map(|seat| seat.device).collect());
        }
    }
}
