//! What an organisation says of one device.

use std::fmt;
use std::ops::Deref;

use muster_base::{DeviceId, Digest, Identity, Name, Signature};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::pass::{FIELD_PURPOSE, FieldPass, Outline, PURPOSE, next};
use crate::{Channel, Commission, Issuer, OrgId, Pass, Period};

/// The [`Entry::issue`] of a walk-in. Only after that does the encoding go on.
const WALK_IN: u16 = u16::MAX;

/// An [`Entry`], signed by the organisation that it names, or for a walk-in by a deputy of that. It is public.
///
/// Anybody can found an organisation, so a credential means something only to those who compare
/// [`Entry::organisation`] with one that they trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Credential {
    entry: Entry,
    signature: Signature,
    #[serde(skip_serializing_if = "Option::is_none")]
    vouched: Vouched,
}

/// Which deputy has signed, and for which period.
type Vouched = Option<Box<(Commission, Period)>>;

/// Whose a device is, and where it may go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Who says so.
    pub organisation: OrgId,
    /// The device.
    pub device: DeviceId,
    /// The person's name. Others may share it.
    pub name: Name,
    /// The person's callsign. Nobody else on the roster has it.
    pub callsign: Name,
    /// The channels that the person may enter, in order.
    pub channels: Vec<Channel>,
    /// How many of this person's cards were revoked before this one.
    pub issue: u16,
}

impl Credential {
    pub(crate) fn new(entry: Entry, organisation: &Identity) -> Self {
        Self {
            signature: organisation.sign(PURPOSE, &(entry.device, Outline::of(&entry))),
            entry,
            vouched: None,
        }
    }

    pub(crate) fn of_walk_in(
        entry: Entry,
        (by, period): (Commission, Period),
        deputy: &Identity,
    ) -> Self {
        let entry = Entry { channels: Vec::new(), issue: WALK_IN, ..entry };
        let said = (entry.device, None::<Channel>, period, print(&entry));
        Self {
            signature: deputy.sign(FIELD_PURPOSE, &said),
            entry,
            vouched: Some((by, period).into()),
        }
    }

    /// The callsign of the deputy who has signed it, if it is a walk-in's. Only the plan says whether that still counts.
    pub fn vouched_by(&self) -> Option<&Name> {
        self.vouched.as_ref().map(|it| &it.0.callsign)
    }

    /// What its pass gives as [`Pass::given_by`].
    pub fn given_by(&self) -> Option<(DeviceId, Period)> {
        self.vouched.as_ref().map(|it| (it.0.deputy, it.1))
    }

    /// Who has signed it.
    pub fn issuer(&self) -> Issuer {
        Issuer::of(self.given_by())
    }

    /// Whether the organisation that it names signed it.
    pub fn is_signed(&self) -> bool {
        (self.vouched.is_none() || self.channels.is_empty() && self.issue == WALK_IN)
            && self.pass().is_signed(self.organisation, &self.device)
    }

    /// Its short form, for the doors of its channels.
    pub fn pass(&self) -> Pass {
        let Some((by, period)) = self.vouched.as_deref() else {
            return Pass::of_office(Outline::of(&self.entry), self.signature);
        };
        let (commission, rest, signature) = (by.short(), print(&self.entry), self.signature);
        Pass::of(by.deputy, FieldPass { commission, period: *period, rest, signature })
    }
}

fn print(entry: &Entry) -> [u8; 16] {
    *Digest::of("muster entry", entry).0.first_chunk().expect("a digest is longer")
}

/// The office's credential has no byte that says so, and stays as earlier releases wrote it.
impl<'de> Deserialize<'de> for Credential {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Named {
            entry: Entry,
            signature: Signature,
            vouched: Vouched,
        }
        if !deserializer.is_human_readable() {
            return deserializer.deserialize_tuple(3, CredentialVisitor);
        }
        let Named { entry, signature, vouched } = Named::deserialize(deserializer)?;
        Ok(Self { entry, signature, vouched })
    }
}

struct CredentialVisitor;

impl<'de> Visitor<'de> for CredentialVisitor {
    type Value = Credential;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a credential")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Credential, A::Error> {
        let (entry, signature): (Entry, _) = (next(&mut parts)?, next(&mut parts)?);
        let vouched = if entry.issue == WALK_IN { next(&mut parts)? } else { None };
        Ok(Credential { entry, signature, vouched })
    }
}

impl Deref for Credential {
    type Target = Entry;

    fn deref(&self) -> &Entry {
        &self.entry
    }
}
