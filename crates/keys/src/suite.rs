//! Cipher suite 1 from AWS-LC, with every random byte drawn from our seeded generator.
//!
//! That makes runs repeatable, and spares each process the slow start of AWS-LC's own generator.

use std::sync::{Arc, Mutex, MutexGuard};

use mls_rs::{CipherSuite, CipherSuiteProvider, CryptoProvider};
use mls_rs_core::crypto::{
    HpkeCiphertext, HpkePsk, HpkePublicKey, HpkeSecretKey, SignaturePublicKey, SignatureSecretKey,
};
use mls_rs_crypto_awslc::{
    AwsLcAead, AwsLcCipherSuite, AwsLcCryptoError, AwsLcCryptoProvider, AwsLcHkdf, Ecdh,
};
use mls_rs_crypto_hpke::context::{ContextR, ContextS};
use mls_rs_crypto_hpke::dhkem::DhKem;
use mls_rs_crypto_hpke::hpke::Hpke;
use mls_rs_crypto_traits::{DhType, KemId, SamplingMethod};
use muster_base::{DeviceId, Random, Work, is_good_signature, signature_claim};
use zeroize::Zeroizing;

use crate::signers::Signers;

/// The one cipher suite that Muster speaks.
pub(crate) const CIPHER_SUITE: CipherSuite = CipherSuite::CURVE25519_AES128;

type Result<T> = std::result::Result<T, AwsLcCryptoError>;
type SecretBytes = Zeroizing<Vec<u8>>;

/// Clones share one generator, so two commits from copies of one group never draw the same bytes.
#[derive(Clone)]
pub(crate) struct Suite(Arc<Parts>);

struct Parts {
    /// For all that needs no randomness.
    plain: AwsLcCipherSuite,
    curve: SeededCurve,
    hpke: Hpke<DhKem<SeededCurve, AwsLcHkdf>, AwsLcHkdf, AwsLcAead>,
    signers: Mutex<Signers>,
}

impl Suite {
    pub fn new(random: Random) -> Self {
        let parts = || {
            let random = Arc::new(Mutex::new(random));
            let curve = SeededCurve { plain: Ecdh::new(CIPHER_SUITE)?, random };
            let (id, kdf) = (KemId::new(CIPHER_SUITE)?, AwsLcHkdf::new(CIPHER_SUITE)?);
            let kem = DhKem::new(curve.clone(), kdf, id as u16, id.n_secret());
            let hpke = Hpke::new(kem, kdf, AwsLcAead::new(CIPHER_SUITE));
            let plain = AwsLcCryptoProvider::new().cipher_suite_provider(CIPHER_SUITE)?;
            Some(Parts { plain, curve, hpke, signers: Mutex::default() })
        };
        Self(Arc::new(parts().expect("AWS-LC has cipher suite 1")))
    }

    /// Whether anything can be encrypted to `key`: not if it is a point of low order.
    pub fn can_seal_to(&self, key: &HpkePublicKey) -> bool {
        self.0.curve.dh(&vec![1; 32].into(), key).is_ok()
    }

    pub fn signers(&self) -> MutexGuard<'_, Signers> {
        self.0.signers.lock().expect("no holder of this lock panics")
    }
}

impl CryptoProvider for Suite {
    type CipherSuiteProvider = Self;

    fn supported_cipher_suites(&self) -> Vec<CipherSuite> {
        vec![CIPHER_SUITE]
    }

    fn cipher_suite_provider(&self, suite: CipherSuite) -> Option<Self> {
        (suite == CIPHER_SUITE).then(|| self.clone())
    }
}

/// Writes trait methods that pass their arguments on to the unseeded implementation, each
/// after the [`Work`] that it is.
macro_rules! forward {
    ($to:ident: $($([$work:ident])* fn $name:ident($($arg:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($arg: $type),*) -> $output {
            $(Work::$work.note(1);)*
            self.$to().$name($($arg),*)
        })*
    };
}

impl Suite {
    fn plain(&self) -> &AwsLcCipherSuite {
        &self.0.plain
    }
}

impl CipherSuiteProvider for Suite {
    type Error = AwsLcCryptoError;
    type HpkeContextS = ContextS<AwsLcHkdf, AwsLcAead>;
    type HpkeContextR = ContextR<AwsLcHkdf, AwsLcAead>;

    fn random_bytes(&self, out: &mut [u8]) -> Result<()> {
        self.0.curve.fill(out);
        Ok(())
    }

    fn kem_generate(&self) -> Result<(HpkeSecretKey, HpkePublicKey)> {
        self.0.curve.generate()
    }

    fn hpke_seal(
        &self,
        to: &HpkePublicKey,
        info: &[u8],
        aad: Option<&[u8]>,
        text: &[u8],
    ) -> Result<HpkeCiphertext> {
        Ok(self.0.hpke.seal(to, info, None, aad, text)?)
    }

    fn hpke_seal_psk(
        &self,
        to: &HpkePublicKey,
        info: &[u8],
        aad: Option<&[u8]>,
        text: &[u8],
        psk: HpkePsk<'_>,
    ) -> Result<HpkeCiphertext> {
        Ok(self.0.hpke.seal(to, info, Some(psk), aad, text)?)
    }

    fn hpke_setup_s(
        &self,
        to: &HpkePublicKey,
        info: &[u8],
    ) -> Result<(Vec<u8>, Self::HpkeContextS)> {
        Ok(self.0.hpke.setup_sender(to, info, None)?)
    }

    /// A leaf signs with its device's identity, so MLS has no call to make signature keys.
    fn signature_key_generate(&self) -> Result<(SignatureSecretKey, SignaturePublicKey)> {
        Err(AwsLcCryptoError::CryptoError)
    }

    fn verify(&self, key: &SignaturePublicKey, signature: &[u8], data: &[u8]) -> Result<()> {
        let signer = DeviceId(key[..].try_into().map_err(|_| AwsLcCryptoError::InvalidKeyData)?);
        let is_good = self.signers().holds(signer, signature_claim(key, data, signature), || {
            Work::Verify.note(1);
            let check = || self.plain().verify(key, signature, data).is_ok();
            is_good_signature(key, data, signature, check)
        });
        is_good.then_some(()).ok_or(AwsLcCryptoError::InvalidSignature)
    }

    /// Our own leaf comes back to us in a Welcome's tree.
    fn sign(&self, key: &SignatureSecretKey, data: &[u8]) -> Result<Vec<u8>> {
        Work::Sign.note(1);
        let signature = self.plain().sign(key, data)?;
        let own = *key.last_chunk().expect("a key that signs ends in its public half");
        self.signers().holds(DeviceId(own), signature_claim(&own, data, &signature), || true);
        Ok(signature)
    }

    forward! { plain:
        fn cipher_suite() -> CipherSuite;
        [Hash] fn hash(data: &[u8]) -> Result<Vec<u8>>;
        [Hash] fn mac(key: &[u8], data: &[u8]) -> Result<Vec<u8>>;
        fn aead_seal(key: &[u8], data: &[u8], aad: Option<&[u8]>, nonce: &[u8]) -> Result<Vec<u8>>;
        fn aead_open(key: &[u8], data: &[u8], aad: Option<&[u8]>, nonce: &[u8]) -> Result<SecretBytes>;
        fn aead_key_size() -> usize;
        fn aead_nonce_size() -> usize;
        [Hash] fn kdf_extract(salt: &[u8], ikm: &[u8]) -> Result<SecretBytes>;
        [Hash] fn kdf_expand(prk: &[u8], info: &[u8], len: usize) -> Result<SecretBytes>;
        fn kdf_extract_size() -> usize;
        [Agree] fn hpke_open(
            sealed: &HpkeCiphertext, secret: &HpkeSecretKey, public: &HpkePublicKey, info: &[u8],
            aad: Option<&[u8]>
        ) -> Result<SecretBytes>;
        [Agree] fn hpke_open_psk(
            sealed: &HpkeCiphertext, secret: &HpkeSecretKey, public: &HpkePublicKey, info: &[u8],
            aad: Option<&[u8]>, psk: HpkePsk<'_>
        ) -> Result<SecretBytes>;
        [Agree] fn hpke_setup_r(
            kem_output: &[u8], secret: &HpkeSecretKey, public: &HpkePublicKey, info: &[u8]
        ) -> Result<Self::HpkeContextR>;
        [Sign] fn kem_derive(ikm: &[u8]) -> Result<(HpkeSecretKey, HpkePublicKey)>;
        fn kem_public_key_validate(key: &HpkePublicKey) -> Result<()>;
        fn signature_key_derive_public(key: &SignatureSecretKey) -> Result<SignaturePublicKey>;
    }
}

/// X25519 whose secret keys come from our generator.
#[derive(Clone)]
struct SeededCurve {
    plain: Ecdh,
    random: Arc<Mutex<Random>>,
}

impl SeededCurve {
    fn fill(&self, out: &mut [u8]) {
        let mut random = self.random.lock().expect("no holder of this lock panics");
        random.fill(out);
        // The old state could replay what it gave out, and with it the keys of erased epochs.
        *random = random.fork();
    }

    fn plain(&self) -> &Ecdh {
        &self.plain
    }
}

impl DhType for SeededCurve {
    type Error = AwsLcCryptoError;

    fn generate(&self) -> Result<(HpkeSecretKey, HpkePublicKey)> {
        let mut secret = vec![0; self.secret_key_size()];
        self.fill(&mut secret);
        let secret = secret.into();
        let public = self.to_public(&secret)?;
        Ok((secret, public))
    }

    forward! { plain:
        [Agree] fn dh(secret: &HpkeSecretKey, public: &HpkePublicKey) -> Result<Vec<u8>>;
        [Sign] fn to_public(secret: &HpkeSecretKey) -> Result<HpkePublicKey>;
        fn bitmask_for_rejection_sampling() -> SamplingMethod;
        fn secret_key_size() -> usize;
        fn public_key_size() -> usize;
        fn public_key_validate(key: &HpkePublicKey) -> Result<()>;
    }
}
