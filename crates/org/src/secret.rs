//! A secret that a group of people shares.

use std::fmt;

use muster_base::Digest;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

/// What the people of one channel, or of one organisation, know and outsiders do not. A lost card
/// gives it away, so it keeps strangers from a gate and never admits anybody.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret([u8; 16]);

impl Secret {
    pub(crate) fn from_digest(digest: Digest) -> Self {
        Self(*digest.0.first_chunk().expect("a digest is longer"))
    }

    /// A value that only those who know the secret can work out.
    pub fn derive<T: Serialize + ?Sized>(&self, purpose: &str, value: &T) -> Digest {
        Digest::of(purpose, &(&self.0, value))
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}
