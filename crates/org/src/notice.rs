//! An organisation disowns a device.

use muster_base::{DeviceId, Identity, Name, Signature};
use serde::{Deserialize, Serialize};

use crate::{Entry, OrgId, PaperError, armour};

const KIND: &str = "notice";
const PURPOSE: &str = "muster revocation";

/// A signed revocation. It is public, and holds for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// Who says so.
    pub organisation: OrgId,
    /// The device that is no longer to be trusted.
    pub device: DeviceId,
    /// Whose it was.
    pub callsign: Name,
    signature: Signature,
}

impl Notice {
    pub(crate) fn new(Entry { device, callsign, .. }: &Entry, organisation: &Identity) -> Self {
        Self {
            organisation: organisation.device(),
            device: *device,
            callsign: callsign.clone(),
            signature: organisation.sign(PURPOSE, &(device, callsign)),
        }
    }

    /// Whether `organisation` signed it.
    pub fn is_from(&self, organisation: OrgId) -> bool {
        self.organisation == organisation
            && organisation.signed(PURPOSE, &(&self.device, &self.callsign), &self.signature)
    }

    /// The notice as one word of text.
    pub fn text(&self) -> String {
        armour::write(KIND, self).to_string()
    }

    /// Whether `line` is what a write of [`Self::text`] leaves if it is broken off.
    pub fn is_cut_short(line: &str) -> bool {
        armour::is_cut_short::<Self>(KIND, line)
    }

    /// Every notice that starts in `text`, or why there is none. Signatures are not checked.
    pub fn find_all(text: &str) -> Vec<Result<Self, PaperError>> {
        let mut found = armour::Letters::of(text).read_all(KIND);
        let spoilt =
            text.split_whitespace().filter(|it| armour::has_lost_its_label::<Self>(KIND, it));
        found.extend(spoilt.map(|_| Err(PaperError::Damaged(KIND))));
        found.extend(found.is_empty().then_some(Err(PaperError::Missing(KIND))));
        found
    }
}
