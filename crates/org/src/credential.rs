//! What an organisation says of one device.

use std::ops::Deref;

use muster_base::{DeviceId, Identity, Name, Signature};
use serde::{Deserialize, Serialize};

use crate::pass::{Outline, PURPOSE};
use crate::{Channel, OrgId, Pass};

/// An [`Entry`], signed by the organisation that it names. It is public.
///
/// Anybody can found an organisation, so a credential means something only to those who compare
/// [`Entry::organisation`] with one that they trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    entry: Entry,
    signature: Signature,
}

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
        Self { signature: organisation.sign(PURPOSE, &(entry.device, Outline::of(&entry))), entry }
    }

    /// Whether the organisation that it names signed it.
    pub fn is_signed(&self) -> bool {
        self.pass().is_signed(self.organisation, &self.device)
    }

    /// Its short form, for the doors of its channels.
    pub fn pass(&self) -> Pass {
        Pass { outline: Outline::of(&self.entry), signature: self.signature }
    }
}

impl Deref for Credential {
    type Target = Entry;

    fn deref(&self) -> &Entry {
        &self.entry
    }
}
