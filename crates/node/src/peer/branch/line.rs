//! What passes between the person and one branch, each way. Frames, texts, alerts, roll calls and
//! positions all ask here, so that none has an audience of its own.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId};
use muster_membership::{Membership, View};

use super::Role;

/// The person's line to a branch, at one moment.
#[derive(Clone, Copy)]
pub(in crate::peer) struct Line<'a> {
    membership: &'a Membership,
    role: &'a Role,
    awaits_bars: bool,
}

impl<'a> Line<'a> {
    pub fn of(membership: &'a Membership, role: &'a Role, awaits_bars: bool) -> Self {
        Self { membership, role, awaits_bars }
    }

    /// Whether what the person says or writes now may go to anybody here.
    pub fn is_open(&self) -> bool {
        !matches!(self.role, Role::Tried(_))
            && self.membership.is_off_hook()
            && !self.membership.awaits_press()
    }

    /// Whether only its people's vote on our bars keeps us from moving here. Alerts and answers do not wait for that.
    pub fn awaits_only_bars(&self) -> bool {
        self.awaits_bars && self.membership.is_off_hook() && !self.membership.awaits_press()
    }

    /// Whether what they say or write may go to `device`, if the views allow that.
    pub fn reaches(&self, device: &DeviceId) -> bool {
        self.is_open() && self.membership.may_hear(device)
    }

    /// Whether the device may take orders from `device`, and answer them. That waits for no press.
    pub fn may_answer(&self, device: &DeviceId) -> bool {
        let it = self.membership;
        !matches!(self.role, Role::Tried(_)) && it.is_off_hook() && it.may_hear(device)
    }

    /// Whether it may not yet, though `device` is not known to be shut out.
    pub fn may_yet_reach(&self, device: &DeviceId) -> bool {
        let it = self.membership;
        let is_suspect = it.suspects().contains(device) && !it.shuts_out(device);
        self.is_open() && (it.awaits_let_in(device) || is_suspect)
    }

    /// The call in which the person gets what `speaker` says or writes, if at all. One whom we shut
    /// out is heard only while it has a seat in their own call, whose people have yet to put it out.
    pub fn heard_in(&self, speaker: &DeviceId) -> Option<BranchId> {
        let Self { membership, role, awaits_bars } = *self;
        let seats = |view: &Arc<View>| view.seat(speaker).is_some();
        let branch_id = match role {
            _ if !membership.is_off_hook() => None,
            Role::Own if membership.view().is_some_and(seats) => {
                return Some(membership.branch_id());
            }
            Role::Own => Some(membership.branch_id()),
            Role::Left { successor, .. } => Some(*successor),
            Role::Tried(Some(own)) if !awaits_bars && (seats(own) || own.dropped(speaker)) => {
                Some(own.branch_id())
            }
            Role::Tried(_) => None,
        };
        branch_id.filter(|_| !membership.shuts_out(speaker))
    }
}
