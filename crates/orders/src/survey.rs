//! What the exchange is told of the device's surroundings.

use muster_base::{DeviceId, Name};
use muster_org::{Channel, OrgId};

/// All who are around. `L` names a link, and is another after either end has restarted.
pub struct Survey<L> {
    /// Each call that the person is in or looks for.
    pub teams: Vec<Team<L>>,
    /// The device's introducers.
    pub introducers: Vec<Neighbour<L>>,
    /// Those whose introducer it is.
    pub clients: Vec<Neighbour<L>>,
    /// The channels that it is on, as deputies have left them.
    pub posted: Vec<(OrgId, Channel)>,
    /// What its person calls themselves.
    pub name: Name,
    /// Whether anybody is there to acknowledge.
    pub is_person: bool,
}

/// One call.
pub struct Team<L> {
    /// Its channel. A call by ticket passes orders on, and is not counted.
    pub channel: Option<(OrgId, Channel)>,
    /// The others who may be written to, most senior first.
    pub seats: Vec<Neighbour<L>>,
    /// How many of those are senior to this device.
    pub seniors: usize,
    /// All whom it lists, with this device and the dropped.
    pub members: Vec<Member>,
}

/// Somebody whom a call lists.
pub struct Member {
    /// Their device.
    pub device: DeviceId,
    /// What they call themselves.
    pub name: Name,
    /// False for a recorder or a gateway.
    pub is_person: bool,
}

/// A device that may be written to.
#[derive(Clone, Copy)]
pub struct Neighbour<L> {
    /// The way to it.
    pub link: L,
    /// Which it is.
    pub device: DeviceId,
    /// Only this organisation's orders pass, either way.
    pub organisation: OrgId,
    /// False if it is known to be out of touch.
    pub is_present: bool,
    /// False in a call that waits for a press. It is answered there, and given no paper.
    pub is_trusted: bool,
}
