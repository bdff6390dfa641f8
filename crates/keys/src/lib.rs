//! The group key of a call: one MLS epoch (RFC 9420) for each view.
//!
//! An [`Epoch`] is an immutable value. Making or following a commit gives a new one and leaves the
//! old as it was, so a caller can stage several successors and keep the one that the vote picks.
#![allow(unused_variables)]

use muster_link::{CallId, DeviceId, Identity, Incarnation, Random};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// Who holds a leaf: the leaf's signature key, and its credential.
pub type Holder = (DeviceId, Incarnation);

/// What takes a group from one epoch to the next. Both parts are public.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keying {
    /// The commit. Empty if the epoch founds a new group.
    #[serde(with = "serde_bytes")]
    pub commit: Vec<u8>,
    /// One Welcome for all who are added, without the tree. Empty if nobody is.
    #[serde(with = "serde_bytes")]
    pub welcome: Vec<u8>,
}

/// The secret that an epoch exports for media. It wipes itself and prints as nothing.
#[derive(Clone)]
pub struct EpochSecret(pub Zeroizing<[u8; 32]>);

impl std::fmt::Debug for EpochSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("EpochSecret")
    }
}

/// Why no epoch came of it.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The commit removes us.
    #[error("the commit removes this member")]
    Removed,
}

/// One incarnation's MLS client.
pub struct Keyring {}

impl Keyring {
    /// All randomness comes from `random`, and no clock is read.
    pub fn new(
        identity: &Identity,
        call: CallId,
        incarnation: Incarnation,
        random: Random,
    ) -> Self {
        todo!()
    }
    /// A fresh key package. The secrets of the last four are kept.
    pub fn key_package(&mut self) -> Vec<u8> {
        todo!()
    }
    /// Whether `key_package` is valid, belongs to `holder` in this call, and so can be added.
    pub fn accepts(&self, key_package: &[u8], holder: Holder) -> bool {
        todo!()
    }
    /// Founds a new group of ourselves and the owners of `adds`.
    pub fn found(&mut self, adds: &[&[u8]]) -> Result<(Epoch, Keying), KeyError> {
        todo!()
    }
    /// Enters a group by its Welcome. Success wipes the key package that it used, and older ones.
    pub fn join(&mut self, keying: &Keying, tree: &[u8]) -> Result<Epoch, KeyError> {
        todo!()
    }
}

/// The group in one epoch.
pub struct Epoch {}

impl Epoch {
    /// Commits: removes those of `removes` that hold a leaf, then adds. A device may be in both.
    pub fn commit(
        &self,
        removes: &[DeviceId],
        adds: &[&[u8]],
    ) -> Result<(Epoch, Keying), KeyError> {
        todo!()
    }
    /// Follows another member's commit.
    pub fn follow(&self, keying: &Keying) -> Result<Epoch, KeyError> {
        todo!()
    }
    /// Everybody who holds this epoch's key.
    pub fn holders(&self) -> Vec<Holder> {
        todo!()
    }
    /// The public tree, which a joiner needs beside its Welcome.
    pub fn tree(&self) -> Vec<u8> {
        todo!()
    }
    /// The exported secret.
    pub fn secret(&self) -> EpochSecret {
        todo!()
    }
}
