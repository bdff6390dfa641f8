//! Handing the secret of some frames to a listener that cannot derive it.
//!
//! It is sealed with HPKE to a key pair that is made for the purpose and then wiped, so a device
//! that is broken into later gives away no past audio by it.

use mls_rs::CipherSuiteProvider;
use mls_rs::mls_rs_codec::MlsEncode;
use mls_rs_core::crypto::{HpkePublicKey, HpkeSecretKey};
use muster_base::{Digest, Random};
use zeroize::Zeroizing;

use crate::suite::Suite;
use crate::{Epoch, EpochSecret, Keyring, decode};

/// The key pair of a member that asks for a secret.
pub struct Borrower {
    suite: Suite,
    secret: HpkeSecretKey,
    public: HpkePublicKey,
}

/// Seals secrets for borrowers, and makes the key pairs to borrow with.
pub struct Lender(Suite);

impl Lender {
    /// All randomness comes from `random`.
    pub fn new(random: Random) -> Self {
        Self(Suite::new(random))
    }

    /// A fresh key pair to borrow with.
    pub fn borrower(&self) -> Borrower {
        let (secret, public) = self.0.kem_generate().expect("any 32 bytes are an X25519 key");
        Borrower { suite: self.0.clone(), secret, public }
    }

    /// Seals `secret`, as one of `view`, for the owner of `public`, if that is a key.
    pub fn lend(&self, secret: &EpochSecret, view: Digest, public: &[u8]) -> Option<Vec<u8>> {
        let sealed = self.0.hpke_seal(&public.to_vec().into(), &info(view), None, &*secret.0);
        sealed.ok()?.mls_encode_to_vec().ok()
    }
}

impl Keyring {
    /// See [`Lender::borrower`].
    pub fn borrower(&self) -> Borrower {
        Lender(self.suite.clone()).borrower()
    }

    /// Lends the secret of `epoch`: see [`Lender::lend`].
    pub fn lend(&self, epoch: &Epoch, view: Digest, public: &[u8]) -> Option<Vec<u8>> {
        Lender(self.suite.clone()).lend(&epoch.secret(), view, public)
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
