//! AES-128-GCM for datagrams and frames, from AWS-LC.
//!
//! This calls the C interface, because `aws-lc-rs` hides where it keeps a key. Waiting for a cold
//! key takes several times as long as decrypting a frame with it: see [`crate::cache`].

#![allow(unsafe_code)]

use std::ptr::NonNull;

use aws_lc_sys::{
    EVP_AEAD_CTX, EVP_AEAD_CTX_free, EVP_AEAD_CTX_new, EVP_AEAD_CTX_open, EVP_AEAD_CTX_seal,
    EVP_aead_aes_128_gcm,
};

use crate::cache;

/// An expanded key. AWS-LC wipes it when it is dropped.
pub struct Aead(NonNull<EVP_AEAD_CTX>);

// SAFETY: the context is ours alone, and AWS-LC only reads it to seal and to open.
unsafe impl Send for Aead {}
// SAFETY: as above.
unsafe impl Sync for Aead {}

impl Aead {
    /// How many bytes sealing adds.
    pub const TAG: usize = 16;

    /// Expands `key`.
    pub fn new(key: &[u8; 16]) -> Self {
        aws_lc_sys::init();
        // SAFETY: the pointer and the length are those of `key`.
        let context =
            unsafe { EVP_AEAD_CTX_new(EVP_aead_aes_128_gcm(), key.as_ptr(), key.len(), Self::TAG) };
        Self(NonNull::new(context).expect("any 16 bytes are a key"))
    }

    /// Appends `plain`, encrypted, and a tag that also covers all that `output` held before. A
    /// `nonce` must never be used twice.
    pub fn seal(&self, nonce: &[u8; 12], plain: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + plain.len() + Self::TAG, 0);
        let (header, sealed) = output.split_at_mut(start);
        assert!(self.apply(EVP_AEAD_CTX_seal, nonce, header, plain, sealed), "there is room");
    }

    /// Decrypts `sealed` into `plain`, which must be [`Self::TAG`] shorter. False if `sealed` or
    /// `header` is not authentic.
    #[must_use]
    pub fn open(&self, nonce: &[u8; 12], header: &[u8], sealed: &[u8], plain: &mut [u8]) -> bool {
        self.apply(EVP_AEAD_CTX_open, nonce, header, sealed, plain)
    }

    /// Says that the key is about to be used.
    #[inline]
    pub fn warm(&self) {
        cache::warm_bytes(self.0.as_ptr().cast(), size_of::<EVP_AEAD_CTX>());
    }

    /// True if `operation` succeeded and filled `output`.
    #[inline]
    fn apply(
        &self,
        operation: Operation,
        nonce: &[u8; 12],
        header: &[u8],
        input: &[u8],
        output: &mut [u8],
    ) -> bool {
        self.warm();
        let mut written = 0;
        // SAFETY: the context is alive, each pointer goes with the length of its own slice, and
        // `output` overlaps no other.
        let status = unsafe {
            operation(
                self.0.as_ptr(),
                output.as_mut_ptr(),
                &mut written,
                output.len(),
                nonce.as_ptr(),
                nonce.len(),
                input.as_ptr(),
                input.len(),
                header.as_ptr(),
                header.len(),
            )
        };
        status == 1 && written == output.len()
    }
}

impl Drop for Aead {
    fn drop(&mut self) {
        // SAFETY: the context came from `EVP_AEAD_CTX_new`, and is not used again.
        unsafe { EVP_AEAD_CTX_free(self.0.as_ptr()) }
    }
}

/// Sealing or opening: the context, then the output, the nonce, the input and the header.
type Operation = unsafe extern "C" fn(
    *const EVP_AEAD_CTX,
    *mut u8,
    *mut usize,
    usize,
    *const u8,
    usize,
    *const u8,
    usize,
    *const u8,
    usize,
) -> std::ffi::c_int;

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

    use super::*;

    #[test]
    fn agrees_with_the_safe_interface_and_refuses_all_damage() {
        let (ours, nonce, header) = (Aead::new(&[7; 16]), [9; 12], b"header");
        let theirs = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[7; 16]).unwrap());
        for length in [0, 1, 16, 80, 1_200] {
            let plain: Vec<u8> = (0..length).map(|at| at as u8).collect();
            let (mut expected, mut sealed) = (plain.clone(), header.to_vec());
            let unique = Nonce::assume_unique_for_key(nonce);
            theirs.seal_in_place_append_tag(unique, Aad::from(header), &mut expected).unwrap();
            ours.seal(&nonce, &plain, &mut sealed);
            assert_eq!(sealed, [header, &expected[..]].concat());

            let open = |whole: &[u8], room: usize| {
                let ((header, sealed), mut plain) = (whole.split_at(header.len()), vec![0; room]);
                ours.open(&nonce, header, sealed, &mut plain).then_some(plain)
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
