//! What a device keeps of a channel or a family of calls, beyond the record of any one.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Name, Time};
use muster_book::{Comer, DevicePrint, Reader, TicketPrint, Trust};
use muster_consensus::Print;
use serde::{Deserialize, Serialize};

use crate::{View, ViewNumber};

/// What the device remembers of each channel or family of calls, by its gate or its oldest call.
pub type ChannelBars = Arc<BTreeMap<BranchId, Remembered>>;

/// What outlives the records of one family's calls. Each list has the oldest first.
#[derive(Clone, Debug, Default)]
pub struct Remembered {
    /// Whom they have barred.
    pub barred: Vec<DeviceId>,
    /// Those of them on whom this device had no vote, or was outvoted. It asks about these bars, but
    /// does not answer for its person: else each device that is shown one would add a yes.
    pub hearsay: Vec<DeviceId>,
    /// The tickets that they have cancelled, and whom those cancels and the bars spare.
    pub trust: Trust,
    /// Whether this release has said whom to spare. An older one did not.
    pub has_spared: bool,
    /// The revoked devices that they have listed. Their later guests are doubted, like those of the barred.
    pub revoked: Vec<DeviceId>,
    /// Whom one of them listed and the next did not, so that they can still be expelled by name.
    pub missed: Vec<(DeviceId, Name)>,
    /// See [`crate::Membership::suspect`].
    pub suspects: Vec<DeviceId>,
    /// A ticket that was open where each of the missed was listed, and that device.
    pub holders: Vec<(DeviceId, DeviceId)>,
    /// The tickets that this device has given out, and does not know to be cancelled.
    pub given: Vec<DeviceId>,
    /// Tickets, each with a revoked device that has never been given its secret.
    pub withheld: Vec<(DeviceId, DeviceId)>,
    /// From homes of formats 7 and 8: guests whom a bar covers, each with its subject. In format 7 each has
    /// its own host instead, and this device may be among them.
    pub hosts: Vec<(DeviceId, DeviceId)>,
    /// The tickets that it has seen open from their start, with nobody listed whom it doubts or bars.
    pub watched: Vec<TicketPrint>,
    /// The branches that this device has left, each with the last view that it had there.
    pub left: Vec<(BranchId, ViewNumber, Print)>,
    /// The noes that it knew of as it hung up, until they lapse.
    pub noes: Vec<KeptNo>,
}

/// A no to an expulsion, whose giver counts in the next question about that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeptNo {
    /// Whom the vote was about.
    pub subject: DeviceId,
    /// Who said no.
    pub giver: DeviceId,
    /// When its time began, unless that was in an earlier run.
    pub at: Option<Time>,
}

impl Remembered {
    /// The last view that this device had of a `branch` that it has left.
    pub fn last_view_of(&self, branch: BranchId) -> Option<(ViewNumber, Print)> {
        self.left.iter().find(|it| it.0 == branch).map(|&(_, number, print)| (number, print))
    }

    /// Who invited `guest`, if it is among the [`Self::hosts`].
    pub fn host_of(&self, guest: &DeviceId) -> Option<DeviceId> {
        self.hosts.iter().find(|it| it.0 == *guest).map(|(_, host)| *host)
    }

    /// Whether it holds cancels or bars from a release that kept no lines. Whoever has none is then taken on
    /// trust, and the first view says who that is.
    pub fn is_from_an_old_home(&self) -> bool {
        !(self.has_spared || self.barred.is_empty() && self.trust == Trust::default())
    }

    /// Device `me`, as it reads the lines of `view`.
    pub(crate) fn reader(&self, me: DeviceId, view: &View) -> Reader {
        let is_covered = |guest: &&DeviceId| {
            let host_of = |it: &DeviceId| self.host_of(it).filter(|_| *it != me);
            let hosts = std::iter::successors(host_of(guest), host_of);
            hosts.take(self.hosts.len()).any(|it| self.barred.contains(&it))
        };
        let covered = self.hosts.iter().map(|it| &it.0).filter(is_covered);
        Reader {
            me: Some((&me).into()),
            barred: self.barred.iter().chain(&self.revoked).map(Into::into).collect(),
            out: Default::default(),
            by_card: view.charter.channel.is_some() || self.is_from_an_old_home(),
            covered: covered.map(DevicePrint::from).collect(),
        }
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
    /// In homes before format 9: no call is to have the ticket open.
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
    HungUp(BranchId, ViewNumber),
    /// See [`Remembered::hosts`]. `None` takes it off that list.
    GuestOf(Option<DeviceId>),
    /// Only in homes of format 8, and of no effect.
    LedTo(BranchId),
    /// The same.
    Invited(OldLine),
    /// The same.
    ExpelledFrom(BranchId),
    /// See [`Remembered::left`].
    Left(BranchId, ViewNumber, Print),
    /// These tickets are cancelled. It is about this device itself.
    Cut(Vec<TicketPrint>),
    /// The first are spared from now on, and the second no longer. It is about no device.
    Spares(Vec<Comer>, Vec<Comer>),
    /// See [`Remembered::revoked`].
    RevokedHost,
    /// So many that no longer had any effect have been taken out of the saved list.
    Omitted(usize),
    /// Puts a ticket among the [`Remembered::watched`], or takes it off. It is about no device.
    Watched(TicketPrint, bool),
    /// This device has given out the ticket.
    Given,
    /// It has said no to expelling this device. See [`KeptNo::at`] for the time, which is not saved.
    SaidNo(DeviceId, #[serde(skip)] Option<Time>),
    /// That no counts no longer.
    NoHasLapsed(DeviceId),
}

impl Memento {
    /// Spares one more.
    pub fn spare(comer: Comer) -> Self {
        Self::Spares(vec![comer], Vec::new())
    }
}

/// The layout in which format 8 saved how a guest had come.
type OldLine = ((DeviceId, [u8; 7]), Vec<DeviceId>, Vec<[u8; 7]>, Vec<(DeviceId, BranchId)>, bool);
