//! An export's seal: the signature of the device that made it, over all its lines. Without the key
//! nobody can then cut or change a copy. Its holder can, but has signed for what is left.

use data_encoding::{BASE64, HEXLOWER};
use muster_base::Signature;
use muster_node::{DeviceId, Digest, Identity};
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "muster log export";

#[derive(Serialize, Deserialize)]
pub struct Seal {
    device: String,
    signature: String,
}

/// The hash of an export's lines so far, whatever their endings have become in the mail.
#[derive(Clone, Copy)]
pub struct Tally(Digest);

impl Seal {
    pub fn new(identity: &Identity, Tally(hash): Tally) -> Self {
        let signature = BASE64.encode(&identity.sign(PURPOSE, &hash).0);
        Self { device: identity.device().to_string(), signature }
    }

    /// Who has sealed these very lines.
    pub fn signer(&self, Tally(hash): Tally) -> Option<DeviceId> {
        let device = DeviceId(HEXLOWER.decode(self.device.as_bytes()).ok()?.try_into().ok()?);
        let signature = Signature(BASE64.decode(self.signature.as_bytes()).ok()?.try_into().ok()?);
        device.signed(PURPOSE, &hash, &signature).then_some(device)
    }
}

impl Tally {
    /// It begins with what the header says.
    pub fn new(version: u32, count: usize) -> Self {
        Self(Digest::of(PURPOSE, &(version, count as u64)))
    }

    pub fn with(self, line: &[u8]) -> Self {
        Self(Digest::of(PURPOSE, &(self.0, line.trim_ascii())))
    }
}
