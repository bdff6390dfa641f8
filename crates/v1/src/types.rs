//! The layouts.

use muster_base::{CallId, DeviceId, Digest, Incarnation, Name, Signature};
use muster_org::{Channel, OrgId, Pass};
use serde::{Deserialize, Serialize};

/// A view of format 1.
#[derive(Clone, Serialize, Deserialize)]
pub struct View {
    /// What never changed during the call.
    pub charter: Charter,
    /// Its place in the call's sequence.
    pub number: u32,
    pub(crate) previous: Digest,
    pub(crate) seats: Vec<Seat>,
    pub(crate) leader: DeviceId,
    pub(crate) barred: Vec<DeviceId>,
    pub(crate) absent: Vec<Absentee>,
    pub(crate) tickets: Vec<DeviceId>,
    pub(crate) step: Digest,
}

/// A charter of format 1.
#[derive(Clone, Serialize, Deserialize)]
pub struct Charter {
    /// The call's id.
    pub call: CallId,
    /// What people called it.
    pub name: Name,
    /// Whether its people were asked about newcomers.
    pub ask: bool,
    /// Whether one person rang another.
    pub rung: bool,
    /// The channel that it was a call of.
    pub channel: Option<(OrgId, Channel)>,
    /// The calls that it regrouped, nearest first, each with its last known view.
    pub ancestors: Vec<(CallId, u32)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub device: DeviceId,
    pub incarnation: Incarnation,
    pub name: Name,
    pub kind: u8,
    pub since: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Absentee {
    pub device: DeviceId,
    pub name: Name,
    pub since: u32,
    pub dropped: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Step {
    pub changes: Vec<Change>,
    pub leader: DeviceId,
    pub ticket: Option<DeviceId>,
    keying: Digest,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Seat(Box<Request>, Option<Mandate>),
    Notice(DeviceId, Act, Signature),
    /// Each witness, which suspects it found silent, and its signature.
    Drop(Query, Vec<(u8, u128, Signature)>),
    Expel(Mandate),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub claim: Claim,
    pub signature: Signature,
    /// A ticket, and its signature on the device.
    pub voucher: Option<(DeviceId, Signature)>,
    pub pass: Option<Pass>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    pub device: DeviceId,
    pub incarnation: Incarnation,
    pub name: Name,
    pub kind: u8,
    basis: u32,
    key_package: Digest,
    rekey: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Act {
    Leave(u32),
    CancelTickets(DeviceId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Query {
    nonce: u64,
    pub basis: u32,
    pub suspects: Vec<DeviceId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Mandate {
    pub question: Question,
    pub yeses: Vec<(u8, Signature)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Question {
    id: u64,
    motion: u8,
    pub subject: DeviceId,
    name: Name,
}

/// The round, the proposer's seat and a nonce.
pub(crate) type Ballot = (u32, u8, u64);
/// The voter's seat, its standing and its signature.
pub(crate) type Vote = (u8, Standing, Signature);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Sure,
    Restarted,
    Blank,
}

#[derive(Deserialize)]
pub(crate) struct Certified {
    pub step: Step,
    pub ballot: Ballot,
    pub votes: Vec<Vote>,
}

impl View {
    /// What its votes signed, and its safety code came from.
    pub fn hash(&self) -> Digest {
        Digest::of("muster view", self)
    }

    /// Who was seated, most senior first.
    pub fn members(&self) -> impl Iterator<Item = (DeviceId, &Name)> + Clone {
        self.seats.iter().map(|seat| (seat.device, &seat.name))
    }

    /// The former members that it still listed.
    pub fn absentees(&self) -> impl Iterator<Item = (DeviceId, &Name)> {
        self.absent.iter().map(|it| (it.device, &it.name))
    }

    /// Who could have had a seat for the asking: the dropped, and then the seated.
    pub(crate) fn belonging(&self) -> impl Iterator<Item = (DeviceId, &Name)> {
        let dropped = self.absent.iter().filter(|gone| gone.dropped);
        dropped.map(|gone| (gone.device, &gone.name)).chain(self.members())
    }

    pub(crate) fn position(&self, device: &DeviceId) -> Option<usize> {
        self.members().position(|(member, _)| member == *device)
    }

    pub(crate) fn device_at(&self, seat: u8) -> Option<DeviceId> {
        Some(self.seats.get(usize::from(seat))?.device)
    }

    pub(crate) fn is_majority(&self, count: usize) -> bool {
        2 * count > self.seats.len()
    }

    /// Whether no device has two seats, and so two votes.
    pub(crate) fn is_sound(&self) -> bool {
        let once = |(at, seat): (usize, &Seat)| self.position(&seat.device) == Some(at);
        (1..=128).contains(&self.seats.len()) && self.seats.iter().enumerate().all(once)
    }
}
