//! Ed25519 keys and signatures.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::proven::is_good_evidence;
use crate::{DeviceId, Work, is_good_signature, signature_claim, wire};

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
        self.sign_bytes(&wire::encode_for(purpose, value))
    }

    /// [`Self::sign`], for evidence that may come back to us. Then it [costs no check](DeviceId::attested).
    pub fn attest<T: Serialize + ?Sized>(&self, purpose: &str, value: &T) -> Signature {
        let message = wire::encode_for(purpose, value);
        let signature = self.sign_bytes(&message);
        let claim = signature_claim(&self.device().0, &message, &signature.0);
        is_good_evidence(claim, || true);
        Work::Verify.note_once_for(claim, 0);
        signature
    }

    fn sign_bytes(&self, message: &[u8]) -> Signature {
        Work::Sign.note(1);
        let signature = self.0.pair.sign(message);
        // No other peer of this thread need check it.
        is_good_signature(&self.device().0, message, signature.as_ref(), || true);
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
        self.signed_bytes(&wire::encode_for(purpose, value), signature)
    }

    /// [`Self::signed`], for evidence, which comes by several paths: a request at the door, in a proposal and
    /// in its repeats. The very same bytes are checked once. Voice never comes twice, and would crowd these out.
    pub fn attested<T: Serialize + ?Sized>(
        &self,
        purpose: &str,
        value: &T,
        signature: &Signature,
    ) -> bool {
        crate::count(format_args!("shown {purpose}"), 1);
        let message = wire::encode_for(purpose, value);
        let claim = signature_claim(&self.0, &message, &signature.0);
        let is_good = is_good_evidence(claim, || self.signed_bytes(&message, signature));
        match is_good {
            true => Work::Verify.note_once_for(claim, 1),
            false => Work::Verify.note(1),
        }
        is_good
    }

    fn signed_bytes(&self, message: &[u8], Signature(signature): &Signature) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, &self.0);
        is_good_signature(&self.0, message, signature, || key.verify(message, signature).is_ok())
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
