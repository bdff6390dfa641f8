//! The layouts that all formats share.

use muster_base::{CallId, DeviceId, Digest, Incarnation, Name, Signature};
use muster_org::{Channel, OrgId, Pass};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::record::Record;

/// The most members that a call had.
pub(crate) const MAX_SEATS: usize = 128;

/// What differs from one format to the next. A field that a format lacks is `()`, which has no bytes.
pub(crate) trait Format: Clone {
    /// Whether a call was a side call.
    type Side: Clone + Serialize + DeserializeOwned;
    type SeatKey: Clone + Serialize + DeserializeOwned;
    /// The answers to a [`Query`].
    type Witnesses: Serialize + DeserializeOwned;
    type Certificate: DeserializeOwned;
    /// Each entry of a record is a list of these.
    type Item: DeserializeOwned;

    fn is_side(side: &Self::Side) -> bool;
    /// Each witness's answer, in which bit `i` says that suspect `i` was silent.
    fn testimony(witnesses: &Self::Witnesses) -> impl Iterator<Item = u128>;
    fn have_signed(witnesses: &Self::Witnesses, view: &View<Self>, query: &Query) -> bool;
    /// Their seats.
    fn voters(certificate: &Self::Certificate) -> impl Iterator<Item = u8>;
    /// Whether a quorum of `view` voted for `next`.
    fn certifies(certificate: &Self::Certificate, view: &View<Self>, next: &View<Self>) -> bool;
    /// `None` if the item does not fit the record.
    fn replay(item: Self::Item, record: &mut Record<Self>) -> Option<()>;
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct View<F: Format> {
    pub charter: Charter<F>,
    pub number: u32,
    pub previous: Digest,
    pub seats: Vec<Seat<F>>,
    pub leader: DeviceId,
    pub barred: Vec<DeviceId>,
    pub absent: Vec<Absentee>,
    pub tickets: Vec<DeviceId>,
    pub step: Digest,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Charter<F: Format> {
    pub call: CallId,
    pub name: Name,
    pub ask: bool,
    pub rung: bool,
    pub side: F::Side,
    pub channel: Option<(OrgId, Channel)>,
    /// Nearest first, each with a packed [`crate::Parting`].
    pub ancestors: Vec<(CallId, u128)>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Seat<F: Format> {
    pub device: DeviceId,
    pub incarnation: Incarnation,
    pub key: F::SeatKey,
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
#[serde(bound = "")]
pub(crate) struct Step<F: Format> {
    pub changes: Vec<Change<F>>,
    pub leader: DeviceId,
    pub ticket: Option<DeviceId>,
    keying: Digest,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) enum Change<F: Format> {
    Seat(Box<Request<F>>, Option<Mandate>),
    Notice(DeviceId, Act, Signature),
    Drop(Query, F::Witnesses),
    Expel(Mandate),
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Request<F: Format> {
    pub claim: Claim<F>,
    pub signature: Signature,
    /// A ticket, and its signature on the device.
    pub voucher: Option<(DeviceId, Signature)>,
    pub pass: Option<Pass>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Claim<F: Format> {
    pub device: DeviceId,
    pub incarnation: Incarnation,
    pub key: F::SeatKey,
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
    /// From 0.3.0 on, one below 2^32 says that a device asked, and not its person.
    pub id: u64,
    motion: u8,
    pub subject: DeviceId,
    name: Name,
}

impl<F: Format> View<F> {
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
    pub fn belonging(&self) -> impl Iterator<Item = (DeviceId, &Name)> {
        let dropped = self.absent.iter().filter(|gone| gone.dropped);
        dropped.map(|gone| (gone.device, &gone.name)).chain(self.members())
    }

    pub fn position(&self, device: &DeviceId) -> Option<usize> {
        self.members().position(|(member, _)| member == *device)
    }

    pub fn device_at(&self, seat: u8) -> Option<DeviceId> {
        Some(self.seats.get(usize::from(seat))?.device)
    }

    /// Whether the vote of `seat` for `next` counted for nothing.
    pub fn is_expelled(&self, seat: u8, next: &Self) -> bool {
        self.device_at(seat).is_some_and(|device| next.barred.contains(&device))
    }

    pub fn is_majority(&self, count: usize) -> bool {
        2 * count > self.seats.len()
    }

    /// Whether no device has two seats, and so two votes.
    pub fn is_sound(&self) -> bool {
        let once = |(at, seat): (usize, &Seat<F>)| self.position(&seat.device) == Some(at);
        (1..=MAX_SEATS).contains(&self.seats.len()) && self.seats.iter().enumerate().all(once)
    }
}
