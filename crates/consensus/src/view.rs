//! A view: one numbered member list, and the public facts that the next vote is judged by.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Digest, Incarnation, Name, ShortName};
use muster_org::{Channel, OrgId};
use serde::{Deserialize, Serialize};

use crate::layout::{ContentLayout, SeatLayout};
use crate::limits::{
    MAX_ANCESTORS, MAX_BARRED, MAX_DROPPED, MAX_ELSEWHERE, MAX_LEFT, MAX_MEMBERS, MAX_TICKETS,
};
use crate::{Course, Lines, Listing, Parting, SeatKey, Seats, StayId};

/// A view's place in its call's sequence. The first is 1, and 0 means none yet.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ViewNumber(pub u32);

impl ViewNumber {
    /// The number after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for ViewNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A position in one view's list of seats.
pub type SeatIndex = u16;

/// A view that has passed [`View::check`], and its hash. It is encoded as its [`Content`] alone, so the two always agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Content")]
pub struct View {
    content: Content,
    #[serde(skip_serializing)]
    hash: Digest,
    /// Each seat with its device's [`prefix`], in order. Members look seats up for every message.
    #[serde(skip_serializing)]
    by_device: Box<[(u16, SeatIndex)]>,
}

/// What a view's hash covers.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "ContentLayout")]
pub struct Content {
    /// What never changes during the call.
    pub charter: Arc<Charter>,
    /// One more than the previous view's.
    pub number: ViewNumber,
    /// The previous view's hash; zeros in view 1.
    pub previous: Digest,
    /// The members, most senior first. A device has one seat at most.
    pub seats: Vec<Arc<Seat>>,
    /// Who owns ballot 0 of the next vote. Always seated.
    pub leader: DeviceId,
    /// Expelled devices. They never return.
    pub barred: Arc<Vec<DeviceId>>,
    /// Who was lately dropped or left, oldest first. None is seated or barred.
    pub absent: Vec<Arc<Absentee>>,
    /// People on the roll whom a relative has seated or missed, oldest first. They need a ticket. None is
    /// barred, and no step lists one who is seated or dropped.
    pub elsewhere: Vec<Arc<Listing>>,
    /// How many hang-ups this branch and its ancestors have recorded. Members keep those themselves, and
    /// tell by this whether they lack any.
    pub hang_ups: u32,
    /// The public halves of the open tickets, newest last.
    pub tickets: Vec<DeviceId>,
    /// How the seated and the absent have come, and which tickets are closed.
    pub lines: Arc<Lines>,
    /// The hash of the step that made this view: its changes, their evidence, and its keying.
    pub step: Digest,
    /// Whether it is merging into a relative.
    pub course: Course,
}

/// What is fixed when a call starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The call's id.
    pub branch_id: BranchId,
    /// What people call it.
    pub name: Name,
    /// Whether each newcomer needs a majority's yes as well as a ticket.
    pub ask: bool,
    /// Whether one person rang another. Such a call is hung up by whoever is left alone in it.
    pub rung: bool,
    /// The standing channel that it is a call of. That channel's passes admit, as tickets do.
    pub channel: Option<(OrgId, Channel)>,
    /// The calls that this one regroups, each with its last known view, nearest first. The last of
    /// a channel's call is the channel's gate.
    pub ancestors: Vec<(BranchId, Parting)>,
}

/// One member's place in a view.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "SeatLayout")]
pub struct Seat {
    /// The member.
    pub device: DeviceId,
    /// Which of its stays this is.
    pub stay: StayId,
    /// The only incarnation that holds the call's key.
    pub incarnation: Incarnation,
    /// What that incarnation votes with.
    pub key: SeatKey,
    /// What the member calls itself.
    pub name: Name,
    /// What the member says it is.
    pub kind: Kind,
    /// The view that gave this seat.
    pub since: ViewNumber,
}

/// Where a member's sound comes from and goes to. The member signs it, and nobody can check it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Somebody with a microphone and a speaker.
    #[default]
    Person,
    /// It writes what it hears to a file or a program.
    Recorder,
    /// It sends sound from a file or a program, and may pass on what it hears.
    Gateway,
    /// A gateway that puts what it hears on the air, or on a network, unencrypted.
    Radio,
    /// Somebody at a browser, whose keys are on the laptop that has this name.
    Handset(ShortName),
}

impl Kind {
    /// Whether there is somebody who can be asked.
    pub fn is_person(self) -> bool {
        matches!(self, Self::Person | Self::Handset(_))
    }

    /// The laptop that holds a handset's keys.
    pub fn holder(self) -> Option<Name> {
        if let Self::Handset(holder) = self { Some(holder.into()) } else { None }
    }
}

/// A former member that the view still remembers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absentee {
    /// The former member.
    pub device: DeviceId,
    /// Which of its stays that was.
    pub stay: StayId,
    /// What it called itself.
    pub name: Name,
    /// See [`Kind::is_person`].
    pub is_person: bool,
    /// The view that gave its last seat. Requests from before then are stale.
    pub since: ViewNumber,
    /// True if it was dropped, and so may return without a ticket; false if it hung up.
    pub dropped: bool,
}

/// The rule of views that some content breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsound {
    /// Its number is 0, or absurd.
    #[error("the view's number is out of range")]
    Number,
    /// One of its lists is past its limit.
    #[error("a list in the view is too long")]
    TooLong,
    /// Nobody could be invited.
    #[error("the view has no open ticket")]
    NoTicket,
    /// Its leader is not seated.
    #[error("the view's leader has no seat")]
    Leaderless,
    /// A device is seated, absent or barred twice over, or two seats would share a link.
    #[error("the view lists somebody twice")]
    Twice,
}

impl View {
    /// Makes a view, if `content` keeps every rule. No other way leads to one, be it from a step,
    /// the network or a disk.
    pub fn check(content: Content) -> Result<Self, Unsound> {
        let Content { seats, absent, elsewhere, barred, tickets, .. } = &content;
        let dropped = absent.iter().filter(|gone| gone.dropped).count();
        let devices = seats.iter().map(|seat| seat.device).chain(absent.iter().map(|it| it.device));
        let devices: BTreeSet<_> = devices.collect();
        let incarnations: BTreeSet<_> = seats.iter().map(|seat| seat.incarnation).collect();
        if !(1..u32::MAX / 2).contains(&content.number.0) {
            Err(Unsound::Number)
        } else if seats.len() > MAX_MEMBERS
            || barred.len().max(content.course.rump.bars.len()) > MAX_BARRED
            || dropped > MAX_DROPPED
            || absent.len() - dropped > MAX_LEFT
            || elsewhere.len() > MAX_ELSEWHERE
            || tickets.len() > MAX_TICKETS
            || !content.lines.is_sound()
            || content.charter.ancestors.len() > MAX_ANCESTORS
        {
            Err(Unsound::TooLong)
        } else if tickets.is_empty() {
            Err(Unsound::NoTicket)
        } else if seats.iter().all(|seat| seat.device != content.leader) {
            Err(Unsound::Leaderless)
        } else if devices.len() < seats.len() + absent.len()
            || incarnations.len() < seats.len()
            || barred.iter().any(|device| devices.contains(device))
            || elsewhere.iter().any(|it| barred.contains(&it.stay.device))
        {
            Err(Unsound::Twice)
        } else {
            Ok(Self::hashed(content))
        }
    }

    /// Makes a view of anything, for tests.
    #[cfg(feature = "sabotage")]
    pub fn unchecked(content: Content) -> Self {
        Self::hashed(content)
    }

    fn hashed(content: Content) -> Self {
        let prefixes = content.seats.iter().map(|seat| prefix(&seat.device));
        let mut by_device: Box<[_]> = prefixes.zip(0..).collect();
        by_device.sort_unstable();
        Self { hash: Digest::of("muster view", &content), content, by_device }
    }

    /// The hash that votes sign and the next view names.
    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// The call's id.
    pub fn branch_id(&self) -> BranchId {
        self.charter.branch_id
    }

    /// The seat of `device`.
    pub fn seat(&self, device: &DeviceId) -> Option<&Arc<Seat>> {
        self.at(self.index(device)?)
    }

    /// The seat of this very incarnation of a device.
    pub fn seat_of(&self, (device, incarnation): (DeviceId, Incarnation)) -> Option<&Arc<Seat>> {
        self.seat(&device).filter(|seat| seat.incarnation == incarnation)
    }

    /// The seat at a position.
    pub fn at(&self, index: SeatIndex) -> Option<&Arc<Seat>> {
        self.seats.get(usize::from(index))
    }

    /// The position of `device` in the list.
    pub fn index(&self, device: &DeviceId) -> Option<SeatIndex> {
        let from = self.by_device.partition_point(|(it, _)| *it < prefix(device));
        let alike = self.by_device[from..].iter().take_while(|(it, _)| *it == prefix(device));
        alike.map(|(_, seat)| *seat).find(|seat| self.seats[usize::from(*seat)].device == *device)
    }

    /// What the view remembers of a former member.
    pub fn absentee(&self, device: &DeviceId) -> Option<&Arc<Absentee>> {
        self.absent.iter().find(|absentee| absentee.device == *device)
    }

    /// Whether `device` was dropped and has not returned.
    pub fn dropped(&self, device: &DeviceId) -> bool {
        self.absentee(device).is_some_and(|absentee| absentee.dropped)
    }

    /// Whether these seats are more than half.
    pub fn is_majority(&self, seats: Seats) -> bool {
        seats.len() >= self.majority()
    }

    /// The fewest members who are more than half.
    pub fn majority(&self) -> usize {
        self.seats.len() / 2 + 1
    }
}

impl TryFrom<Content> for View {
    type Error = Unsound;

    fn try_from(content: Content) -> Result<Self, Unsound> {
        Self::check(content)
    }
}

impl Content {
    /// Opens a ticket, unless it is open. If that makes too many, the second closes: the first has
    /// been given out most.
    pub fn open_ticket(&mut self, ticket: DeviceId) {
        if !self.tickets.contains(&ticket) {
            self.tickets.push(ticket);
        }
        if self.tickets.len() > MAX_TICKETS {
            self.tickets.remove(1);
        }
    }
}

/// Enough of an id to tell nearly all members of a call apart.
fn prefix(device: &DeviceId) -> u16 {
    u16::from_be_bytes([device.0[0], device.0[1]])
}

impl Deref for View {
    type Target = Content;

    fn deref(&self) -> &Content {
        &self.content
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_whose_ids_begin_alike_each_find_their_own_seat() {
        let device = |n: u8| DeviceId(std::array::from_fn(|at| if at < 31 { n % 3 } else { n }));
        let name: Name = "x".parse().unwrap();
        let seat = |n| Seat {
            device: device(n),
            stay: StayId::default(),
            incarnation: Incarnation([n; 32]),
            key: SeatKey::default(),
            name: name.clone(),
            kind: Kind::default(),
            since: ViewNumber(1),
        };
        let seats = (0..20).map(seat).map(Arc::new).collect();
        let (ask, rung, channel, ancestors) = Default::default();
        let charter = Charter { branch_id: BranchId([0; 16]), name, ask, rung, channel, ancestors };
        let view = View::hashed(Content::first(charter, seats));
        for n in 0..40 {
            assert_eq!(view.index(&device(n)), (n < 20).then_some(n.into()));
        }
    }
}
