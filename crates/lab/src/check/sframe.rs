//! Frame decryption, written out from RFC 9605 for the suite `AES_128_GCM_SHA256_128`.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf;
use muster_node::Digest;

use crate::record::entry::Header;

const SUITE: [u8; 2] = [0, 4];

/// One sender's key and salt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SframeKey {
    key: [u8; 16],
    salt: [u8; 12],
}

impl SframeKey {
    /// The key that Muster derives from an epoch's secret and a view's hash.
    pub fn of_view(secret: &[u8; 32], view: &Digest, key_id: u64) -> Self {
        let base_key: [u8; 32] = expand(&extract(&view.0, secret), &[b"muster frames"]);
        Self::derive(&base_key, key_id)
    }

    /// Section 4.4.2.
    fn derive(base_key: &[u8], key_id: u64) -> Self {
        let (secret, key_id) = (extract(b"", base_key), key_id.to_be_bytes());
        Self {
            key: expand(&secret, &[b"SFrame 1.0 Secret key ", &key_id, &SUITE]),
            salt: expand(&secret, &[b"SFrame 1.0 Secret salt ", &key_id, &SUITE]),
        }
    }

    /// Section 4.4.4. Muster's frames have no metadata.
    pub fn open(&self, sframe: &[u8], metadata: &[u8]) -> Option<Vec<u8>> {
        let header = Header::parse(sframe)?;
        let (cipher, nonce) = self.cipher(header.counter);
        let (aad, mut text) =
            ([&sframe[..header.len], metadata].concat(), sframe[header.len..].to_vec());
        let length = cipher.open_in_place(nonce, Aad::from(aad), &mut text).ok()?.len();
        text.truncate(length);
        Some(text)
    }

    /// Section 4.4.3, with the longest form of header.
    #[cfg(test)]
    pub fn seal(&self, key_id: u64, counter: u64, text: &[u8]) -> Vec<u8> {
        let header = [&[0xff][..], &key_id.to_be_bytes(), &counter.to_be_bytes()].concat();
        let ((cipher, nonce), mut text) = (self.cipher(counter), text.to_vec());
        cipher.seal_in_place_append_tag(nonce, Aad::from(&header), &mut text).unwrap();
        [header, text].concat()
    }

    fn cipher(&self, counter: u64) -> (LessSafeKey, Nonce) {
        let mut nonce = self.salt;
        nonce[4..].iter_mut().zip(counter.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        let key = UnboundKey::new(&AES_128_GCM, &self.key).expect("a key of 16 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
    }
}

fn extract(salt: &[u8], secret: &[u8]) -> hkdf::Prk {
    hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(secret)
}

fn expand<const N: usize>(secret: &hkdf::Prk, info: &[&[u8]]) -> [u8; N] {
    // A shorter output is a prefix of a longer one.
    let mut output = [0; 32];
    let filled = secret.expand(info, hkdf::HKDF_SHA256).and_then(|okm| okm.fill(&mut output));
    filled.expect("one block of output");
    *output.first_chunk().expect("at most one block")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(hex: &str) -> Vec<u8> {
        hex.as_bytes()
            .chunks(2)
            .map(|pair| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap())
            .collect()
    }

    #[test]
    fn opens_the_test_vector_of_rfc_9605() {
        let key = SframeKey::derive(&bytes("000102030405060708090a0b0c0d0e0f"), 0x123);
        let sframe = bytes(
            "9901234567b7412c2513a1b66dbb48841bbaf17f598751176ad847681a69c6d0b091c07018ce4adb34eb",
        );
        assert_eq!(key.open(&sframe, b"IETF SFrame WG").unwrap(), b"draft-ietf-sframe-enc");
        assert_eq!(key.open(&sframe, b""), None);
    }
}
