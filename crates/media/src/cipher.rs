//! AWS-LC as the backend of the `sframe` crate. The backends that come with it would add a second
//! cryptographic library, and they expand the AES key again for every frame.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Salt};
use sframe::CipherSuite;
use sframe::crypto::{
    AeadDecrypt, AeadEncrypt, DecryptionBufferView, EncryptionBufferView, KeyDerivation,
    get_hkdf_key_expand_label, get_hkdf_salt_expand_label,
};
use sframe::error::{Result, SframeError};
use sframe::header::{Counter, KeyId};
use zeroize::Zeroizing;

/// The one cipher suite.
pub const SUITE: CipherSuite = CipherSuite::AesGcm128Sha256;

/// The backend.
pub struct Cipher;

/// One sender's key and salt. AWS-LC wipes the key when it frees it.
pub struct SenderSecret {
    key: LessSafeKey,
    salt: Zeroizing<[u8; NONCE_LEN]>,
}

/// HKDF-SHA256.
pub fn derive<const N: usize>(salt: &[u8], secret: &[u8], info: &[u8]) -> Zeroizing<[u8; N]> {
    struct Length(usize);
    impl KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let mut output = Zeroizing::new([0; N]);
    Salt::new(HKDF_SHA256, salt)
        .extract(secret)
        .expand(&[info], Length(N))
        .and_then(|material| material.fill(&mut *output))
        .expect("keys are far shorter than HKDF's limit");
    output
}

impl SenderSecret {
    fn nonce(&self, counter: Counter) -> Nonce {
        let mut nonce = *self.salt;
        for (byte, count) in nonce.iter_mut().rev().zip(counter.to_le_bytes()) {
            *byte ^= count;
        }
        Nonce::assume_unique_for_key(nonce)
    }
}

impl TryFrom<CipherSuite> for Cipher {
    type Error = SframeError;

    fn try_from(suite: CipherSuite) -> Result<Self> {
        (suite == SUITE).then_some(Self).ok_or(SframeError::UnsupportedCipherSuite)
    }
}

impl KeyDerivation for Cipher {
    type Secret = SenderSecret;

    fn expand_from<M, K>(suite: CipherSuite, base: M, id: K) -> Result<SenderSecret>
    where
        M: AsRef<[u8]>,
        K: Into<KeyId>,
    {
        let (base, id) = (base.as_ref(), id.into());
        let key = derive::<16>(&[], base, &get_hkdf_key_expand_label(id, suite));
        let key =
            UnboundKey::new(&AES_128_GCM, &*key).map_err(|_| SframeError::KeyDerivationFailure)?;
        let salt = derive(&[], base, &get_hkdf_salt_expand_label(id, suite));
        Ok(SenderSecret { key: LessSafeKey::new(key), salt })
    }
}

impl AeadEncrypt for Cipher {
    type Secret = SenderSecret;

    fn encrypt<'a, B>(&self, secret: &SenderSecret, buffer: B, counter: Counter) -> Result<()>
    where
        B: Into<EncryptionBufferView<'a>>,
    {
        let EncryptionBufferView { aad, data, tag } = buffer.into();
        let sealed =
            secret.key.seal_in_place_separate_tag(secret.nonce(counter), Aad::from(aad), data);
        tag.copy_from_slice(sealed.map_err(|_| SframeError::EncryptionFailure)?.as_ref());
        Ok(())
    }
}

impl AeadDecrypt for Cipher {
    type Secret = SenderSecret;

    fn decrypt<'a, B>(&self, secret: &SenderSecret, buffer: B, counter: Counter) -> Result<()>
    where
        B: Into<DecryptionBufferView<'a>>,
    {
        let DecryptionBufferView { aad, data } = buffer.into();
        let opened = secret.key.open_in_place(secret.nonce(counter), Aad::from(aad), data);
        opened.map(drop).map_err(|_| SframeError::DecryptionFailure)
    }
}

#[cfg(test)]
mod tests {
    use data_encoding::HEXLOWER;
    use sframe::frame::{MediaFrameView, SingleUseCounter};
    use sframe::key::GenericEncryptionKey;

    use super::*;

    #[test]
    fn matches_the_vector_of_rfc_9605() {
        let base: Vec<u8> = (0..16).collect();
        let key = GenericEncryptionKey::<Cipher, Cipher>::derive_from(SUITE, 0x123_u64, base);
        let mut counter = SingleUseCounter::new(0x4567);
        let frame = MediaFrameView::try_with_meta_data(
            &mut counter,
            b"draft-ietf-sframe-enc",
            b"IETF SFrame WG",
        );
        let sealed = frame.unwrap().encrypt(&key.unwrap()).unwrap();
        assert_eq!(
            HEXLOWER.encode(sealed.sframe_cipher_text()),
            "9901234567b7412c2513a1b66dbb48841bbaf17f598751176ad847681a69c6d0b091c07018ce4adb34eb"
        );
    }
}
