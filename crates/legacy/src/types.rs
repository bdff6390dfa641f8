//! The layouts that all formats share.

use std::collections::BTreeSet;

use muster_base::{BranchId, DeviceId, Digest, Incarnation, Name, Signature};
use muster_org::{Channel, OrgId, Pass};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::record::{Record, Rump};
use crate::seats::Seats;
use crate::v3::Heading;
use crate::{Cause, Parting};

/// What differs from one format to the next. A field that a format lacks is `()`, which has no bytes.
/// The defaults are those of formats 1 and 2.
pub(crate) trait Format: Clone {
    /// The most members that a call had.
    const MAX_SEATS: usize = 128;
    /// Whether a call was a side call.
    type Side: Clone + Serialize + DeserializeOwned;
    type Parting: Copy + Serialize + DeserializeOwned;
    /// What a view said of merges.
    type Course: Clone + Serialize + DeserializeOwned;
    type Cause: Serialize + DeserializeOwned;
    type SeatKey: Clone + Serialize + DeserializeOwned;
    /// The answers to a [`Query`].
    type Witnesses: Serialize + DeserializeOwned;
    type Certificate: DeserializeOwned;
    /// Each entry of a record is a list of these.
    type Item: DeserializeOwned;

    fn is_side(_: &Self::Side) -> bool {
        false
    }
    fn parting(parting: Self::Parting) -> Parting;
    fn cause(_: &Question<Self>) -> Option<Cause> {
        None
    }
    fn rump(_: &Self::Course) -> Rump {
        Rump::default()
    }
    /// How many of the dropped a view of so many seats remembered.
    fn most_dropped(_: usize) -> usize {
        128
    }
    /// Opens a ticket. Eight were open at most.
    fn open(tickets: &mut Vec<DeviceId>, ticket: DeviceId) {
        tickets.push(ticket);
        tickets.drain(..tickets.len().saturating_sub(8));
    }
    /// The course of the view that a step makes of `view`.
    fn steer(_: &Step<Self>, view: &View<Self>) -> Self::Course {
        view.course.clone()
    }
    /// Each witness's answer, in which bit `i` says that suspect `i` was silent.
    fn testimony(witnesses: &Self::Witnesses) -> impl Iterator<Item = &Seats>;
    fn have_signed(witnesses: &Self::Witnesses, view: &View<Self>, query: &Query) -> bool;
    /// Their seats.
    fn voters(certificate: &Self::Certificate) -> impl Iterator<Item = u16>;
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
    pub course: F::Course,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Charter<F: Format> {
    pub branch_id: BranchId,
    pub name: Name,
    pub ask: bool,
    pub rung: bool,
    pub side: F::Side,
    pub channel: Option<(OrgId, Channel)>,
    /// Nearest first.
    pub ancestors: Vec<(BranchId, F::Parting)>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Seat<F: Format> {
    pub device: DeviceId,
    pub incarnation: Incarnation,
    pub key: F::SeatKey,
    pub name: Name,
    pub kind: Kind,
    pub since: u32,
}

/// Each format has added to this, and to [`Change`] and [`Act`], only at the end.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kind {
    Person,
    Recorder,
    Gateway,
    Radio,
    Handset(Name),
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
    Seat(Box<Request<F>>, Option<Mandate<F>>),
    Notice(DeviceId, Act, Signature),
    Drop(Query, F::Witnesses),
    Expel(Mandate<F>),
    Ahead,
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
    pub kind: Kind,
    basis: u32,
    key_package: Digest,
    rekey: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Act {
    Leave(u32),
    CancelTickets(DeviceId),
    Head(u32, Option<Heading>),
    /// Those at these places among the dropped had hung up in a relative.
    Strike(u32, Seats),
    StepOut(u32),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Query {
    nonce: u64,
    pub basis: u32,
    pub suspects: Vec<DeviceId>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Mandate<F: Format> {
    pub question: Question<F>,
    pub yeses: Vec<(u16, Signature)>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Question<F: Format> {
    /// In 0.3.0, one below 2^32 says that a device asked, and not its person.
    pub id: u64,
    motion: u8,
    pub cause: F::Cause,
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

    pub fn device_at(&self, seat: u16) -> Option<DeviceId> {
        Some(self.seats.get(usize::from(seat))?.device)
    }

    /// Whether the vote of `seat` for `next` counted for nothing.
    pub fn is_expelled(&self, seat: u16, next: &Self) -> bool {
        self.device_at(seat).is_some_and(|device| next.barred.contains(&device))
    }

    pub fn is_majority(&self, count: usize) -> bool {
        2 * count > self.seats.len()
    }

    /// Whether no device has two seats, and so two votes.
    pub fn is_sound(&self) -> bool {
        let devices = BTreeSet::from_iter(self.members().map(|(device, _)| device));
        (1..=F::MAX_SEATS).contains(&self.seats.len()) && devices.len() == self.seats.len()
    }
}
