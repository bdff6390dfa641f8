//! What is kept of a call that has ended: up to which view this device may have voted in it.
//!
//! Without that, a device that hung up would be an empty disk, and in a small call one old disk
//! beside it could decide a view again. It is all in a file's name. So one rename turns a record
//! into its tombstone, and that needs no room on a full disk.

use super::call_from_hex;
use crate::{CallId, ViewNumber};

/// The name of an empty file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tombstone {
    /// Later ones have higher serials.
    pub serial: u64,
    pub call: CallId,
    /// The oldest view on whose successor the device has not voted.
    pub horizon: ViewNumber,
}

impl Tombstone {
    pub fn parse(file_name: &str) -> Option<Self> {
        let [call, horizon, serial, "ended"] = file_name.split('.').collect::<Vec<_>>()[..] else {
            return None;
        };
        let horizon = ViewNumber(horizon.parse().ok()?);
        Some(Self { serial: serial.parse().ok()?, call: call_from_hex(call)?, horizon })
    }

    pub fn file_name(&self) -> String {
        format!("{}.{}.{}.ended", self.call, self.horizon, self.serial)
    }
}
