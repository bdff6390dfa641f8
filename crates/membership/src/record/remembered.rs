//! What a device keeps of a channel or a family of calls, beyond the record of any one.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{CallId, DeviceId, Name};
use muster_consensus::Print;
use serde::{Deserialize, Serialize};

use crate::{Invited, ViewNumber};

/// What the device remembers of each channel or family of calls, by its gate or its oldest call.
pub type ChannelBars = Arc<BTreeMap<CallId, Remembered>>;

/// What outlives the records of one family's calls. Each list has the oldest first.
#[derive(Clone, Debug, Default)]
pub struct Remembered {
    /// Whom they have barred.
    pub barred: Vec<DeviceId>,
    /// Those of them on whom this device had no vote, or was outvoted. It asks about these bars, but
    /// does not answer for its person: else each device that is shown one would add a yes.
    pub hearsay: Vec<DeviceId>,
    /// The public halves of the tickets that they have cancelled.
    pub cancelled: Vec<DeviceId>,
    /// Whom one of them listed and the next did not, so that they can still be expelled by name.
    pub missed: Vec<(DeviceId, Name)>,
    /// See [`crate::Membership::suspect`].
    pub suspects: Vec<DeviceId>,
    /// A ticket that was open where each of the missed was listed, and that device.
    pub holders: Vec<(DeviceId, DeviceId)>,
    /// Tickets, each with a revoked device that has never been given its secret.
    pub withheld: Vec<(DeviceId, DeviceId)>,
    /// Guests whom a bar covers, each with its subject. From a home of format 7, each has its own
    /// host instead, and this device may be among them.
    pub hosts: Vec<(DeviceId, DeviceId)>,
    /// All the guests whom this device has judged, and itself if it is one.
    pub guests: Vec<(DeviceId, Invited)>,
    /// Those of the barred whom a person had expelled, and from which call, as this device saw or was told.
    pub expulsions: Vec<(DeviceId, CallId)>,
    /// The calls in which this device has left guests, each with the last view that it had there.
    pub left_guests: Vec<(CallId, ViewNumber, Print)>,
    /// The calls that this device has entered on a relative's ticket.
    pub led_to: Vec<CallId>,
}

impl Remembered {
    /// Who invited `guest`, if it is among the [`Self::hosts`].
    pub fn host_of(&self, guest: &DeviceId) -> Option<DeviceId> {
        self.hosts.iter().find(|it| it.0 == *guest).map(|(_, host)| *host)
    }
}

/// A change in what is [`Remembered`] of one device or ticket. Homes before format 6 have a `bool`
/// in its place, whose bytes are those of the first two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Memento {
    /// It is expelled.
    Barred,
    /// The people have lifted its bar.
    Lifted,
    /// Barred by a vote in which this device had no part, or was outvoted.
    Hearsay,
    /// No call is to have the ticket open.
    Cancelled,
    /// A call listed it by this name, and the next did not.
    Missed(Name),
    /// See [`crate::Membership::suspect`].
    Suspected,
    /// It is suspected no longer.
    Cleared,
    /// Only in homes of format 6, and of no effect.
    Revoked,
    /// It may know the secret of this ticket.
    Holds(DeviceId),
    /// It is revoked, and has never been given the secret of this ticket.
    Lacks(DeviceId),
    /// Only in homes of formats 7 and 8, and of no effect.
    HungUp(CallId, ViewNumber),
    /// See [`Remembered::hosts`]. `None` takes it off that list.
    GuestOf(Option<DeviceId>),
    /// See [`Remembered::led_to`].
    LedTo(CallId),
    /// See [`Remembered::guests`].
    Invited(Invited),
    /// See [`Remembered::expulsions`].
    ExpelledFrom(CallId),
    /// See [`Remembered::left_guests`].
    LeftGuests(CallId, ViewNumber, Print),
}
