//! One signed change of the plan.

use muster_base::{DeviceId, Digest, Identity, Name, Signature, wire};
use serde::{Deserialize, Serialize};

use crate::pass::{FIELD_PURPOSE, FieldPass};
use crate::secret::Wrapped;
use crate::{Channel, Commission, OrgId, Pass};

/// The most bytes of a deed, so that one fits a datagram.
pub const MAX_DEED: usize = 960;
const PURPOSE: &str = "muster deed";
/// The bit of a move's `carded` which says that [`Act::is_only`]. No move names as many channels.
pub(crate) const ONLY: u16 = 1 << 15;

/// An operational period. The first is 0.
pub type Period = u16;

/// What a deputy has signed. It holds no secret in the clear.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    /// Who has signed.
    pub by: Commission,
    /// What it does.
    pub act: Act,
    signature: Signature,
}

/// What a deed does. New kinds go last: a release that does not know one skips it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// Takes a device off some channels and puts it on another. The two travel together, so nobody is stranded.
    Move {
        /// Whose.
        subject: Subject,
        /// Each binds until an [`Assignment`] lifts it, or the move ends with its period.
        off: Vec<Channel>,
        /// Where it goes.
        on: Option<Assignment>,
        /// A bit for each of those channels that is on the subject's card, by the deputy's roster. Only counts go by that.
        /// The highest says that [`Act::is_only`].
        carded: u16,
        /// The period in which it was signed.
        during: Period,
        /// Tells it from an earlier move that said the same. The first four bytes, big-endian, rise with each move that
        /// one device signs. In release 0.8.0 they were random, as the rest are.
        occasion: [u8; 8],
    },
    /// The device is lost.
    Revocation(Subject),
    /// Ends the moves of this period, and of earlier ones.
    Closing {
        /// The period that is over.
        period: Period,
        /// But the people of these channels stay as they are.
        keeps: Vec<Channel>,
    },
    /// Shows everybody that the signer is a deputy, whom no other can revoke.
    Stand,
    /// The signer has offered this device a card. The card proves itself, so this is for the record and for other deputies.
    Enrolment {
        /// Whose.
        subject: Subject,
        /// The walk-in's name.
        name: Name,
        /// The card ends with this.
        period: Period,
    },
    /// The device is not lost, though a deputy whom the office has since revoked said so.
    Reinstatement {
        /// Whose.
        subject: Subject,
        /// The revocation that it lifts.
        despite: DeedId,
    },
}

/// Whom a deed is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    /// The device.
    pub device: DeviceId,
    /// What the deputy calls its holder.
    pub callsign: Name,
}

/// A right to knock at one channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Which.
    pub channel: Channel,
    /// It ends with this.
    pub period: Period,
    /// The earlier moves off that channel which it lifts.
    pub despite: Vec<DeedId>,
    pub(crate) secret: Wrapped,
}

/// How a deed's hash begins, but for the first two bits. Those put the urgent first, and what lifts a move
/// before that move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeedId(pub [u8; 12]);

impl Deed {
    pub(crate) fn new(by: Commission, act: Act, deputy: &Identity) -> Self {
        let signature = match act.assignment() {
            Some((device, on)) => {
                deputy.sign(FIELD_PURPOSE, &(device, Some(&on.channel), on.period, act.print()))
            }
            None => deputy.sign(PURPOSE, &act),
        };
        Self { by, act, signature }
    }

    /// What other deeds and devices know it by.
    pub fn id(&self) -> DeedId {
        let rank = match &self.act {
            Act::Revocation(_) | Act::Closing { .. } | Act::Stand => 0,
            Act::Reinstatement { .. } => 1,
            Act::Move { on: Some(on), .. } if !on.despite.is_empty() => 1,
            Act::Move { off, .. } if !off.is_empty() => 2,
            Act::Move { .. } | Act::Enrolment { .. } => 3,
        };
        let hash = Digest::of("muster deed id", self);
        let mut id: [u8; 12] = *hash.0.first_chunk().expect("a digest is longer");
        id[0] = rank << 6 | id[0] >> 2;
        DeedId(id)
    }

    /// Whether a deputy of `organisation` signed it, and it is not too long.
    pub fn is_from(&self, organisation: OrgId) -> bool {
        let Self { by, act, signature } = self;
        self.fits()
            && match act.assignment().zip(self.pass()) {
                Some(((device, on), pass)) => pass.admits(organisation, device, &on.channel),
                None => {
                    by.short().is_from(organisation, &by.deputy)
                        && by.deputy.signed(PURPOSE, act, signature)
                }
            }
    }

    pub(crate) fn fits(&self) -> bool {
        wire::encode(self).len() <= MAX_DEED
    }

    /// What its assignment shows at the channel's door.
    pub(crate) fn pass(&self) -> Option<Pass> {
        let (_, on) = self.act.assignment()?;
        let (commission, rest, signature) = (self.by.short(), self.act.print(), self.signature);
        Some(Pass::of(self.by.deputy, FieldPass { commission, period: on.period, rest, signature }))
    }
}

impl Act {
    /// Whom it is about.
    pub fn subject(&self) -> Option<&Subject> {
        match self {
            Self::Move { subject, .. }
            | Self::Enrolment { subject, .. }
            | Self::Reinstatement { subject, .. }
            | Self::Revocation(subject) => Some(subject),
            Self::Closing { .. } | Self::Stand => None,
        }
    }

    /// Which device it assigns, and where to.
    pub fn assignment(&self) -> Option<(&DeviceId, &Assignment)> {
        match self {
            Self::Move { subject, on: Some(on), .. } => Some((&subject.device, on)),
            _ => None,
        }
    }

    /// Which device it moves.
    pub fn moved(&self) -> Option<&DeviceId> {
        if let Self::Move { subject, .. } = self { Some(&subject.device) } else { None }
    }

    /// All the channels that it names.
    pub fn channels(&self) -> impl Iterator<Item = &Channel> {
        let named = if let Self::Closing { keeps, .. } = self { keeps } else { self.off() };
        named.iter().chain(self.assignment().map(|(_, on)| &on.channel))
    }

    /// The channels that it takes its subject off.
    pub fn off(&self) -> &[Channel] {
        if let Self::Move { off, .. } = self { off } else { &[] }
    }

    /// Whether its subject is also to leave any channel of their card that its deputy's roster does not know of.
    pub fn is_only(&self) -> bool {
        matches!(self, Self::Move { carded, .. } if carded & ONLY != 0)
    }

    /// The channels that it names, and that its deputy took to be on the subject's card.
    pub(crate) fn carded(&self) -> impl Iterator<Item = &Channel> {
        let bits = if let Self::Move { carded, .. } = self { *carded } else { 0 };
        self.channels()
            .zip(0..ONLY.ilog2())
            .filter(move |(_, at)| bits >> at & 1 == 1)
            .map(|(it, _)| it)
    }

    fn print(&self) -> [u8; 16] {
        *Digest::of("muster act", self).0.first_chunk().expect("a digest is longer")
    }
}
