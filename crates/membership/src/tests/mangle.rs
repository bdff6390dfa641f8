//! Faults for bytes. The tests of the whole peer use this file too.

use muster_base::Random;

/// `bytes` with one fault, of the kinds that most often still decode.
pub fn mangle(bytes: &[u8], dice: &mut Random) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    // Tags, numbers and lengths crowd the start, and signatures fill the rest.
    let reach = [8, 64, usize::MAX][dice.below(3)];
    let at = dice.below(bytes.len().min(reach));
    match dice.below(8) {
        0 | 1 => bytes[at] ^= 1 << dice.below(8),
        2 => bytes[at] = bytes[at].wrapping_add([1, u8::MAX][dice.below(2)]),
        3 => bytes[at] = [0, 1, 127][dice.below(3)],
        4 => _ = bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, 0x0f]),
        5 => bytes.truncate(at),
        6 => _ = bytes.remove(at),
        _ => {
            let from = dice.below(bytes.len());
            let length = dice.below(bytes.len() - at.max(from)).min(80);
            bytes.copy_within(from..from + length, at);
        }
    }
    bytes
}
