//! What a grant is from, and for.

use std::collections::BTreeSet;

use muster_base::{DeviceId, Digest, Incarnation};
use serde::{Deserialize, Serialize};

/// Tells one stay of a device from its others. Only the device signs for it, so it can be short.
/// The default is the stay of whoever was in a call before calls had stays.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StayId(pub [u8; 4]);

/// One device's time in a call: from a join to its hang-up, through drops, restarts and branches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stay<D = DeviceId> {
    /// Whose it is.
    pub device: D,
    /// Which of that device's.
    pub id: StayId,
}

/// One end of a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node<D = DeviceId> {
    /// The call itself. It grants the stay of a founder who has no card.
    Root,
    /// It grants the tickets that it gives out, and the stays that its person lets in.
    Stay(Stay<D>),
    /// A ticket's public half. It grants the stays that come on it.
    Ticket(D),
}

/// Who needs no grant, and who may give one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cards<'a, D = DeviceId> {
    /// In a call by ticket everybody needs one, and everybody may give one.
    NotAsked,
    /// On a channel these devices need none, and only they may give one.
    HeldBy(&'a BTreeSet<D>),
}

impl StayId {
    /// The id of the first stay that begins in this `life`.
    pub fn first_of(life: Incarnation) -> Self {
        Self(*life.0.first_chunk().expect("an incarnation is longer"))
    }

    /// The id of any other stay. It begins on this `occasion`, which must be like no other of the device's.
    pub fn of(occasion: &impl Serialize) -> Self {
        Self(*Digest::of("muster stay", occasion).0.first_chunk().expect("a digest is longer"))
    }
}

impl<D: Copy> Node<D> {
    /// The stay, if it is one.
    pub fn stay(self) -> Option<Stay<D>> {
        if let Self::Stay(stay) = self { Some(stay) } else { None }
    }

    /// The ticket, if it is one.
    pub fn ticket(self) -> Option<D> {
        if let Self::Ticket(ticket) = self { Some(ticket) } else { None }
    }

    /// The device, if it is a stay.
    pub fn device(self) -> Option<D> {
        self.stay().map(|stay| stay.device)
    }
}

impl<D> From<Stay<D>> for Node<D> {
    fn from(stay: Stay<D>) -> Self {
        Self::Stay(stay)
    }
}

impl<D: Ord> Cards<'_, D> {
    /// Whether `device` enters by its card.
    pub fn are_held_by(&self, device: &D) -> bool {
        matches!(self, Self::HeldBy(holders) if holders.contains(device))
    }

    /// Whether `device` may invite, and let in.
    pub fn let_grant(&self, device: &D) -> bool {
        matches!(self, Self::NotAsked) || self.are_held_by(device)
    }
}
