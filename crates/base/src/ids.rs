//! Fixed-size public names.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use aws_lc_rs::{digest, hmac};
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

use crate::wire;

/// A map that is searched for each seat or packet. Its order is arbitrary, so nothing may depend on that.
/// Its hash is no secret, so its size must be bounded.
pub type IdMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        ///
        /// Displays as hex. A precision shortens it: `{:.8}`.
        #[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name(pub [u8; $len]);

        /// As words, which a hasher takes in far fewer steps than a slice and its length.
        impl Hash for $name {
            #[inline]
            fn hash<H: Hasher>(&self, hasher: &mut H) {
                let words = self.0.as_chunks().0.iter();
                words.for_each(|word| hasher.write_u64(u64::from_le_bytes(*word)));
            }
        }

        /// The order of the bytes. Maps are searched for every frame, and comparing a word at a
        /// time spares a call to `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let word = |id: &Self, at: usize| u64::from_be_bytes(id.0.as_chunks().0[at]);
                let differs = (0..$len / 8).find(|&at| word(self, at) != word(other, at));
                differs.map_or(Ordering::Equal, |at| word(self, at).cmp(&word(other, at)))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&HEXLOWER.encode(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{self:.8}")
            }
        }
    };
}

id!(
    /// A device: its Ed25519 public key.
    DeviceId, 32
);
id!(
    /// One life of one device in one call: an X25519 public key, drawn afresh whenever the device
    /// creates its state for that call. Two incarnations that know of each other share a link key.
    Incarnation, 32
);
id!(
    /// One branch of a call: a chain of views. It is random and never travels in the clear, so knowing
    /// it gets a knock answered. It ends in the call's [`CallId`].
    BranchId, 16
);
id!(
    /// A SHA-256 hash.
    Digest, 32
);

/// A call from join to hang-up, whatever recoveries, regroups and merges it goes through.
///
/// Displays as hex.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId(pub [u8; 10]);

impl BranchId {
    /// The call that this is a branch of.
    pub fn call_id(self) -> CallId {
        CallId(*self.0.last_chunk().expect("an id is longer"))
    }
}

impl CallId {
    /// A branch of this call, which begins as `fresh` does.
    pub fn branch(self, mut fresh: BranchId) -> BranchId {
        *fresh.0.last_chunk_mut().expect("an id is longer") = self.0;
        fresh
    }
}

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&HEXLOWER.encode(&self.0))
    }
}

impl fmt::Debug for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.8}")
    }
}

impl Digest {
    /// The hash of `purpose`, a zero byte and the encoded `value`.
    pub fn of<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Self {
        let hash = digest::digest(&digest::SHA256, &wire::encode_for(purpose, value));
        Self(hash.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    /// The same with HMAC, so that only a holder of the `key` can make it.
    pub fn keyed<T: Serialize + ?Sized>(key: &[u8], purpose: &str, value: &T) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, key);
        let tag = hmac::sign(&key, &wire::encode_for(purpose, value));
        Self(tag.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}
