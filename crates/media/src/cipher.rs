//! AWS-LC as the backend of the `sframe` crate. The backends that come with it would add a second
//! cryptographic library, and they expand the AES key again for every frame.
//!
//! Frames are opened without the crate, whose reading of a header costs as much as the cipher does.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Salt};
use sframe::CipherSuite;
use sframe::crypto::{
    AeadEncrypt, EncryptionBufferView, KeyDerivation, get_hkdf_key_expand_label,
    get_hkdf_salt_expand_label,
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
    /// Decrypts the `body` that follows this `header`, which has this `counter`.
    pub fn open(&self, header: &[u8], counter: Counter, body: &[u8]) -> Option<Vec<u8>> {
        let mut plain = body.to_vec();
        let opened = self.key.open_in_place(self.nonce(counter), Aad::from(header), &mut plain);
        let length = opened.ok()?.len();
        plain.truncate(length);
        Some(plain)
    }

    fn nonce(&self, counter: Counter) -> Nonce {
        let mut nonce = *self.salt;
        for (byte, count) in nonce.iter_mut().rev().zip(counter.to_le_bytes()) {
            *byte ^= count;
        }
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The key id and counter in a header (RFC 9605, section 4.3), and what follows it.
pub fn read_header(sframe: &[u8]) -> Option<(KeyId, Counter, &[u8])> {
    let (config, mut rest) = sframe.split_first()?;
    // Each half of the first byte is a small number, or says how many bytes a larger one has.
    let mut field = |half: u8| match half.checked_sub(8) {
        None => Some(half.into()),
        Some(more) => {
            let bytes = rest.split_off(..=usize::from(more))?;
            Some(bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte)))
        }
    };
    Some((field(config >> 4)?, field(config & 15)?, rest))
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

#[cfg(test)]
mod tests {
    use data_encoding::HEXLOWER;
    use sframe::frame::{MediaFrameView, SingleUseCounter};
    use sframe::key::GenericEncryptionKey;

    use super::*;

    #[test]
    fn a_header_is_read_as_the_crate_reads_it() {
        for (config, length) in (0..=u8::MAX).flat_map(|it| (0..20).map(move |length| (it, length)))
        {
            let rest = (1..).map(|at: u8| at.wrapping_mul(config));
            let bytes = Vec::from_iter([config].into_iter().chain(rest).take(length));
            let theirs = sframe::header::SframeHeader::deserialize(&bytes).ok();
            let theirs = theirs.map(|it| (it.key_id(), it.counter(), &bytes[it.len()..]));
            assert_eq!(read_header(&bytes), theirs, "{bytes:?}");
        }
    }

    #[test]
    fn opens_what_the_crate_seals_and_refuses_all_damage() {
        for (id, counter) in [(0, 0), (7, 8), (0x123, 0x4567), (u64::MAX, u64::from(u32::MAX))] {
            let key = GenericEncryptionKey::<Cipher, Cipher>::derive_from(SUITE, id, [7; 32]);
            let frame = MediaFrameView::try_new(&mut SingleUseCounter::new(counter), b"sound");
            let sealed = frame.unwrap().encrypt(&key.unwrap()).unwrap();
            let secret = Cipher::expand_from(SUITE, [7; 32], id).unwrap();
            let open = |sframe: &[u8]| {
                let (_, counter, body) = read_header(sframe)?;
                secret.open(&sframe[..sframe.len() - body.len()], counter, body)
            };
            let sealed = sealed.sframe_cipher_text();
            assert_eq!(open(sealed), Some(b"sound".to_vec()));
            for bit in 0..8 * sealed.len() {
                let mut damaged = sealed.to_vec();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert_eq!((open(&damaged), open(&sealed[..bit / 8])), (None, None));
            }
        }
    }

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
