//! What a deputy needs to change the plan with the office out of reach.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Digest, Identity, Name, Signature};
use serde::{Deserialize, Serialize};

use crate::{Channel, Entry, OrgId, Secret};

const PURPOSE: &str = "muster commission";

/// The secret part of a deputy's card.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Kit {
    pub commission: Commission,
    pub office_secrets: BTreeMap<Channel, Secret>,
    /// That of any other channel follows from this and its name. So two deputies who each create one have created the same.
    pub field_secret: Secret,
    pub roster: Vec<Listed>,
}

/// Somebody whom a deputy can name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    /// Their device.
    pub device: DeviceId,
    /// Others may share it.
    pub name: Name,
    /// What deeds call them.
    pub callsign: Name,
    /// Those on their card.
    pub channels: Vec<Channel>,
    /// Whether the office has made them a deputy.
    pub is_deputy: bool,
    pub wrapping_key: Secret,
}

/// The office's word that a device is a deputy. Every deed bears it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commission {
    /// The deputy's device.
    pub deputy: DeviceId,
    /// The deputy's callsign.
    pub callsign: Name,
    signature: Signature,
}

/// A [`Commission`] cut down to fit a pass, which names the deputy beside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShortCommission {
    callsign: [u8; 8],
    signature: Signature,
}

impl Kit {
    pub fn secret_of(&self, channel: &Channel) -> Secret {
        let of_the_office = self.office_secrets.get(channel).cloned();
        of_the_office.unwrap_or_else(|| secret_in_the_field(&self.field_secret, channel))
    }

    pub fn wrapping_key_of_walk_in(&self, device: &DeviceId) -> Secret {
        Secret::from_digest(self.field_secret.derive("muster walk-in", device))
    }
}

impl Commission {
    pub(crate) fn new(deputy: DeviceId, callsign: Name, organisation: &Identity) -> Self {
        let signature = organisation.sign(PURPOSE, &(deputy, print(&callsign)));
        Self { deputy, callsign, signature }
    }

    pub(crate) fn is_for(&self, holder: &Entry) -> bool {
        self.deputy == holder.device && self.short().is_from(holder.organisation, &self.deputy)
    }

    pub(crate) fn short(&self) -> ShortCommission {
        ShortCommission { callsign: print(&self.callsign), signature: self.signature }
    }
}

impl ShortCommission {
    pub fn is_from(&self, organisation: OrgId, deputy: &DeviceId) -> bool {
        organisation.attested(PURPOSE, &(deputy, self.callsign), &self.signature)
    }
}

/// That of a channel which a deputy has made.
pub(crate) fn secret_in_the_field(field_secret: &Secret, channel: &Channel) -> Secret {
    Secret::from_digest(field_secret.derive("muster field", channel))
}

/// What secrets are wrapped with for a device. The office can work it out too, and old cards have one.
pub(crate) fn wrapping_key(seed: &[u8; 32]) -> Secret {
    Secret::from_digest(Digest::of("muster wrapping key", seed))
}

fn print(callsign: &Name) -> [u8; 8] {
    *Digest::of("muster callsign", callsign).0.first_chunk().expect("a digest is longer")
}
