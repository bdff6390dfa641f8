//! Sealing a few bytes for one reader, with HPKE, outside any call.

use mls_rs::CipherSuiteProvider;
use mls_rs::mls_rs_codec::MlsEncode;
use mls_rs_core::crypto::{HpkePublicKey, HpkeSecretKey};
use muster_base::{Digest, Random};

use crate::decode;
use crate::suite::Suite;

const INFO: &[u8] = b"muster letterbox";

/// A key pair that follows from a secret, and the means to seal for another's.
pub struct Letterbox {
    suite: Suite,
    secret: HpkeSecretKey,
    public: HpkePublicKey,
}

impl Letterbox {
    /// The one of this `secret`. All randomness comes from `random`.
    pub fn new(secret: Digest, random: Random) -> Self {
        let suite = Suite::new(random);
        let (secret, public) =
            suite.kem_derive(&secret.0).expect("any 32 bytes give an X25519 key");
        Self { suite, secret, public }
    }

    /// What others seal for.
    pub fn public(&self) -> [u8; 32] {
        self.public[..].try_into().expect("an X25519 key has 32 bytes")
    }

    /// Seals `bytes` for the owner of `public`, if that is a key.
    pub fn seal_for(&self, public: &[u8; 32], bytes: &[u8]) -> Option<Vec<u8>> {
        let sealed = self.suite.hpke_seal(&public.to_vec().into(), INFO, None, bytes);
        sealed.ok()?.mls_encode_to_vec().ok()
    }

    /// What was sealed for this one.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let bytes =
            self.suite.hpke_open(&decode(sealed).ok()?, &self.secret, &self.public, INFO, None);
        Some(bytes.ok()?.to_vec())
    }
}
