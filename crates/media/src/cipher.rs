//! SFrame (RFC 9605) in its one suite here, `AES_128_GCM_SHA256_128`: the header, the key schedule
//! and the nonce. The cipher and the hash are AWS-LC's.

use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Salt};
use muster_link::Aead;
use zeroize::Zeroizing;

const SUITE: u16 = 0x0004;
/// The configuration byte, and two numbers of up to eight bytes.
const MAX_HEADER: usize = 17;

/// The key and salt of one key id.
pub struct SenderKey {
    id: u64,
    aead: Aead,
    salt: Zeroizing<[u8; 12]>,
}

/// An encrypted frame, taken apart. Nothing in it is proven until it is opened.
pub struct Ciphertext<'a> {
    pub key_id: u64,
    pub counter: u64,
    header: &'a [u8],
    sealed: &'a [u8],
}

impl SenderKey {
    pub fn derive(base: &[u8], id: u64) -> Self {
        let label = |name: &[u8]| [name, &id.to_be_bytes(), &SUITE.to_be_bytes()].concat();
        let aead = Aead::new(&derive(&[], base, &label(b"SFrame 1.0 Secret key ")));
        Self { id, aead, salt: derive(&[], base, &label(b"SFrame 1.0 Secret salt ")) }
    }

    /// A `counter` must never be used twice.
    pub fn seal(&self, counter: u64, payload: &[u8]) -> Vec<u8> {
        let mut sframe = Vec::with_capacity(MAX_HEADER + payload.len() + Aead::TAG);
        write_header(self.id, counter, &mut sframe);
        self.aead.seal(&self.nonce(counter), payload, &mut sframe);
        sframe
    }

    pub fn open(&self, text: &Ciphertext) -> Option<Vec<u8>> {
        let mut payload = text.sealed[Aead::TAG..].to_vec();
        let nonce = self.nonce(text.counter);
        self.aead.open(&nonce, text.header, text.sealed, &mut payload).then_some(payload)
    }

    fn nonce(&self, counter: u64) -> [u8; 12] {
        let counter = u128::from(counter).to_be_bytes();
        std::array::from_fn(|at| self.salt[at] ^ counter[4 + at])
    }
}

impl<'a> Ciphertext<'a> {
    pub fn parse(sframe: &'a [u8]) -> Option<Self> {
        let (config, mut sealed) = sframe.split_first()?;
        let mut number = |nibble: u8| match nibble.checked_sub(8) {
            None => Some(nibble.into()),
            Some(last) => {
                let bytes = sealed.split_off(..=last.into())?;
                Some(bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
            }
        };
        let (key_id, counter) = (number(config >> 4)?, number(config & 15)?);
        let header = &sframe[..sframe.len() - sealed.len()];
        (sealed.len() >= Aead::TAG).then_some(Self { key_id, counter, header, sealed })
    }
}

/// Each half of the first byte holds a number below 8, or says how many bytes the number takes.
fn write_header(key_id: u64, counter: u64, sframe: &mut Vec<u8>) {
    sframe.push(0);
    for number in [key_id, counter] {
        let bytes = if number < 8 { 0 } else { number.ilog2() as u8 / 8 + 1 };
        sframe[0] = sframe[0] << 4 | if bytes == 0 { number as u8 } else { 7 + bytes };
        sframe.extend((0..bytes).rev().map(|byte| (number >> (8 * byte)) as u8));
    }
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

#[cfg(test)]
mod tests {
    use data_encoding::HEXLOWER;
    use sframe::header::SframeHeader;

    use super::*;

    /// The vector has metadata, which frames here never do, so it is sealed by hand.
    #[test]
    fn matches_the_vector_of_rfc_9605() {
        let (key, metadata) = (SenderKey::derive(&Vec::from_iter(0..16), 0x123), b"IETF SFrame WG");
        let mut sframe = Vec::new();
        write_header(0x123, 0x4567, &mut sframe);
        let header = sframe.len();
        sframe.extend(metadata);
        key.aead.seal(&key.nonce(0x4567), b"draft-ietf-sframe-enc", &mut sframe);
        sframe.drain(header..header + metadata.len());
        assert_eq!(
            HEXLOWER.encode(&sframe),
            "9901234567b7412c2513a1b66dbb48841bbaf17f598751176ad847681a69c6d0b091c07018ce4adb34eb"
        );
    }

    #[test]
    fn headers_of_every_length_are_those_of_the_sframe_crate() {
        let edges = || (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]);
        for key_id in edges() {
            let key = SenderKey::derive(b"base", key_id);
            for counter in edges() {
                let sframe = key.seal(counter, b"");
                let text = Ciphertext::parse(&sframe).unwrap();
                assert_eq!(text.header, Vec::from(&SframeHeader::new(key_id, counter)));
                assert_eq!((text.key_id, text.counter), (key_id, counter));
                assert_eq!(key.open(&text), Some(Vec::new()));
                assert!((0..sframe.len()).all(|end| Ciphertext::parse(&sframe[..end]).is_none()));
            }
        }
    }
}
