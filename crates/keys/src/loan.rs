//! Handing one epoch's exported secret to a member that has fallen out of the group.
//!
//! It is sealed with HPKE to a key pair that is made for the purpose and then wiped, so a device
//! that is broken into later gives away no past audio by it.

use mls_rs::CipherSuiteProvider;
use mls_rs::mls_rs_codec::MlsEncode;
use mls_rs_core::crypto::{HpkePublicKey, HpkeSecretKey};
use muster_link::Digest;
use zeroize::Zeroizing;

use crate::suite::Suite;
use crate::{Epoch, EpochSecret, Keyring, decode};

/// The key pair of a member that asks for a secret.
pub struct Borrower {
    suite: Suite,
    secret: HpkeSecretKey,
    public: HpkePublicKey,
}

impl Keyring {
    /// A fresh key pair to borrow with.
    pub fn borrower(&self) -> Borrower {
        let (secret, public) = self.suite.kem_generate().expect("any 32 bytes are an X25519 key");
        Borrower { suite: self.suite.clone(), secret, public }
    }

    /// Seals the secret of `epoch`, as that of `view`, for the owner of `public`, if that is a key.
    pub fn lend(&self, epoch: &Epoch, view: Digest, public: &[u8]) -> Option<Vec<u8>> {
        let (to, secret) = (public.to_vec().into(), epoch.secret());
        let sealed = self.suite.hpke_seal(&to, &info(view), None, &*secret.0).ok()?;
        sealed.mls_encode_to_vec().ok()
    }
}

impl Borrower {
    /// What a lender needs.
    pub fn public(&self) -> &[u8] {
        &self.public
    }

    /// The secret that was sealed for us as that of `view`.
    pub fn open(&self, view: Digest, sealed: &[u8]) -> Option<EpochSecret> {
        let sealed = decode(sealed).ok()?;
        let secret = self.suite.hpke_open(&sealed, &self.secret, &self.public, &info(view), None);
        Some(EpochSecret(Zeroizing::new(secret.ok()?.as_slice().try_into().ok()?)))
    }
}

/// Binds a loan to its view. RFC 9180, section 8.1, puts that here and not in the associated data.
fn info(view: Digest) -> Vec<u8> {
    [&b"muster lent key"[..], &view.0].concat()
}
