//! The one encoding for all that is sent, signed, hashed or saved: postcard.

use serde::{Deserialize, Serialize};

/// Most of what is signed or hashed has fewer bytes than this.
const USUAL: usize = 1_000;

/// Encodes `value`. Equal values give equal bytes.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every protocol type has a known length")
}

/// Decodes exactly one value, with nothing left over.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Some(value),
        _ => None,
    }
}

/// `purpose`, a zero byte, then `value`: bytes made for one purpose mean nothing for another.
pub(crate) fn encode_for<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL);
    bytes.extend(purpose.as_bytes());
    bytes.push(0);
    postcard::to_io(value, bytes).expect("every protocol type has a known length")
}
