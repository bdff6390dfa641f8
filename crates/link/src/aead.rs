//! AES-128-GCM for datagrams.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// An expanded key. AWS-LC wipes it when it is dropped.
pub struct Aead(LessSafeKey);

impl Aead {
    /// How many bytes sealing adds.
    pub const TAG: usize = 16;

    /// Expands `key`.
    pub fn new(key: &[u8; 16]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("any 16 bytes are a key")))
    }

    /// Appends `plain`, encrypted, and a tag that also covers all that `output` held before. A
    /// `nonce` must never be used twice.
    pub fn seal(&self, nonce: &[u8; 12], plain: &[u8], output: &mut Vec<u8>) {
        let (start, nonce) = (output.len(), Nonce::assume_unique_for_key(*nonce));
        output.extend_from_slice(plain);
        let (header, text) = output.split_at_mut(start);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(header), text);
        output.extend_from_slice(tag.expect("a datagram is short enough").as_ref());
    }

    /// Decrypts `sealed` into `plain`, which must be [`Self::TAG`] shorter. False if `sealed` or
    /// `header` is not authentic.
    #[must_use]
    pub fn open(&self, nonce: &[u8; 12], header: &[u8], sealed: &[u8], plain: &mut [u8]) -> bool {
        let (nonce, header) = (Nonce::assume_unique_for_key(*nonce), Aad::from(header));
        sealed.split_last_chunk::<{ Self::TAG }>().is_some_and(|(text, tag)| {
            self.0.open_separate_gather(nonce, header, text, tag, plain).is_ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_what_it_sealed_and_refuses_all_damage() {
        let (key, nonce, header) = (Aead::new(&[7; 16]), [9; 12], b"header");
        for length in [0, 1, 16, 80, 1_200] {
            let plain: Vec<u8> = (0..length).map(|at| at as u8).collect();
            let mut sealed = header.to_vec();
            key.seal(&nonce, &plain, &mut sealed);
            let open = |whole: &[u8], room: usize| {
                let ((header, sealed), mut plain) = (whole.split_at(header.len()), vec![0; room]);
                key.open(&nonce, header, sealed, &mut plain).then_some(plain)
            };
            assert_eq!(open(&sealed, length), Some(plain));
            assert_eq!(open(&sealed, length + 1), None);
            assert_eq!(open(&sealed[..sealed.len() - 1], length.saturating_sub(1)), None);
            for at in 0..sealed.len() {
                let mut damaged = sealed.clone();
                damaged[at] ^= 1;
                assert_eq!(open(&damaged, length), None);
            }
        }
    }
}
