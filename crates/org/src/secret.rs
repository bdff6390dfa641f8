//! A secret that a group of people shares.

use std::fmt;

use aws_lc_rs::key_wrap::{AES_128, AesKek, KeyWrap};
use muster_base::Digest;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

/// What the people of one channel, or of one organisation, know and outsiders do not. A lost card
/// gives it away, so it keeps strangers from a gate and never admits anybody.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret([u8; 16]);

/// A [`Secret`] under another, as RFC 3394 wraps keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wrapped([u8; 24]);

impl Secret {
    pub(crate) fn from_digest(digest: Digest) -> Self {
        Self(*digest.0.first_chunk().expect("a digest is longer"))
    }

    /// A value that only those who know the secret can work out.
    pub fn derive<T: Serialize + ?Sized>(&self, purpose: &str, value: &T) -> Digest {
        Digest::of(purpose, &(&self.0, value))
    }

    pub(crate) fn wrap(&self, other: &Self) -> Wrapped {
        let mut wrapped = [0; 24];
        self.as_key().wrap(&other.0, &mut wrapped).expect("the lengths fit");
        Wrapped(wrapped)
    }

    /// `None` if it was wrapped with another.
    pub(crate) fn open(&self, wrapped: &Wrapped) -> Option<Self> {
        let mut secret = Self([0; 16]);
        self.as_key().unwrap(&wrapped.0, &mut secret.0).ok()?;
        Some(secret)
    }

    fn as_key(&self) -> AesKek {
        AesKek::new(&AES_128, &self.0).expect("16 bytes are a key")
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
