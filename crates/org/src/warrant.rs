//! What an organisation lets a device do, beyond talking on its channels.

use std::fmt;
use std::str::FromStr;

use muster_base::{DeviceId, Identity, Name, Signature};
use serde::{Deserialize, Serialize};

use crate::{Entry, OrgId};

const PURPOSE: &str = "muster warrant";

/// One thing that a warrant can allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// To change the plan in the field.
    Deputy,
    /// To send an order to everybody.
    Orders,
    /// To see how every team stands.
    Watch,
}

/// A word that names no [`Right`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:.40?} is no right: those are deputy, orders and watch")]
pub struct UnknownRight(String);

/// A set of rights. It keeps those of later releases, and means nothing by them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights(u32);

/// A device's rights, signed by the organisation that it names. It is public, and holds until the device is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    /// Who says so.
    pub organisation: OrgId,
    /// The device.
    pub device: DeviceId,
    /// Its person's name.
    pub name: Name,
    /// Their callsign.
    pub callsign: Name,
    /// What it may do.
    pub rights: Rights,
    signature: Signature,
}

impl Warrant {
    pub(crate) fn new(entry: &Entry, rights: Rights, organisation: &Identity) -> Self {
        let Entry { device, name, callsign, .. } = entry.clone();
        let signature = organisation.sign(PURPOSE, &(device, &name, &callsign, rights));
        Self { organisation: organisation.device(), device, name, callsign, rights, signature }
    }

    /// Whether `organisation` signed it.
    pub fn is_from(&self, organisation: OrgId) -> bool {
        let signed = (self.device, &self.name, &self.callsign, self.rights);
        self.organisation == organisation && organisation.signed(PURPOSE, &signed, &self.signature)
    }

    /// Whether `organisation` has given its device this right. Notices are for the caller to heed.
    pub fn grants(&self, organisation: OrgId, right: Right) -> bool {
        self.rights.has(right) && self.is_from(organisation)
    }
}

impl Right {
    const ALL: [Self; 3] = [Self::Deputy, Self::Orders, Self::Watch];

    /// What a roster calls it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Deputy => "deputy",
            Self::Orders => "orders",
            Self::Watch => "watch",
        }
    }
}

impl Rights {
    /// Whether that is one of them.
    pub fn has(self, right: Right) -> bool {
        self.0 & 1 << right as u32 != 0
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Those of either.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The words for those that this release knows.
    pub fn words(self) -> Vec<&'static str> {
        Right::ALL.into_iter().filter(|it| self.has(*it)).map(Right::word).collect()
    }
}

impl FromIterator<Right> for Rights {
    fn from_iter<I: IntoIterator<Item = Right>>(rights: I) -> Self {
        Self(rights.into_iter().fold(0, |all, right| all | 1 << right as u32))
    }
}

/// Reads words in any letter case, parted by spaces, commas, semicolons or bars.
impl FromStr for Rights {
    type Err = UnknownRight;

    fn from_str(text: &str) -> Result<Self, UnknownRight> {
        let words = text.split(|c: char| c.is_whitespace() || ",;|".contains(c));
        let right = |word: &str| {
            let found = Right::ALL.into_iter().find(|it| it.word().eq_ignore_ascii_case(word));
            found.ok_or_else(|| UnknownRight(word.to_owned()))
        };
        words.filter(|it| !it.is_empty()).map(right).collect()
    }
}

impl fmt::Display for Rights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.words().join(", "))
    }
}
