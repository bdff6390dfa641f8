//! Ed25519 keys and signatures.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{DeviceId, Work, is_good_signature, wire};

/// A signing key. Clones share one copy of the secret.
#[derive(Clone)]
pub struct Identity(Arc<IdentityKeys>);

struct IdentityKeys {
    seed: Zeroizing<[u8; 32]>,
    pair: Ed25519KeyPair,
    device: DeviceId,
}

impl Identity {
    /// The key that RFC 8032 derives from `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Work::Sign.note(1);
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        let device = DeviceId(pair.public_key().as_ref().try_into().expect("32-byte public key"));
        Self(Arc::new(IdentityKeys { seed: Zeroizing::new(*seed), pair, device }))
    }

    /// The secret from which this key derives.
    pub fn seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    /// The public half.
    pub fn device(&self) -> DeviceId {
        self.0.device
    }

    /// Signs `purpose`, a zero byte and the encoded `value`.
    pub fn sign<T: Serialize + ?Sized>(&self, purpose: &str, value: &T) -> Signature {
        let message = wire::encode_for(purpose, value);
        Work::Sign.note(1);
        let signature = self.0.pair.sign(&message);
        // No other peer of this thread need check it.
        is_good_signature(&self.device().0, &message, signature.as_ref(), || true);
        Signature(signature.as_ref().try_into().expect("64-byte signature"))
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({:?})", self.device())
    }
}

impl DeviceId {
    /// Whether this device made `signature` with [`Identity::sign`].
    pub fn signed<T: Serialize + ?Sized>(
        &self,
        purpose: &str,
        value: &T,
        signature: &Signature,
    ) -> bool {
        Work::Verify.note(1);
        crate::count(format_args!("checked {purpose}"), 1);
        let key = UnparsedPublicKey::new(&ED25519, &self.0);
        let (message, signature) = (wire::encode_for(purpose, value), &signature.0);
        is_good_signature(&self.0, &message, signature, || key.verify(&message, signature).is_ok())
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Signature")
    }
}
