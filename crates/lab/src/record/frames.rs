//! Synthetic frames: when each is captured and what it holds follow from its sequence number.

use muster_node::{DeviceId, Frame, Time};

use super::CallIndex;

/// The length of a frame in microseconds.
pub const FRAME_US: u64 = 20_000;

/// When `speaker` captures frame `sequence`.
///
/// Each device has its own phase within the lab's 20 ms tick. Real microphones are not in step, and
/// speakers in step would make forwarding look cheaper than it is.
pub fn capture_time(speaker: &DeviceId, sequence: u32) -> Time {
    Time::from_micros(u64::from(sequence) * FRAME_US + prefix(speaker) % FRAME_US)
}

/// The first frame that `speaker` captures at or after `time`.
pub fn next_sequence(speaker: &DeviceId, time: Time) -> u32 {
    let since_first = time.as_micros().saturating_sub(prefix(speaker) % FRAME_US);
    since_first.div_ceil(FRAME_US).try_into().unwrap_or(u32::MAX)
}

/// The frame that `speaker` says in `call`.
pub fn frame(speaker: &DeviceId, call: CallIndex, sequence: u32, bytes: usize) -> Frame {
    let mut payload = vec![0; bytes];
    for (chunk, word) in payload.chunks_mut(8).zip(words(speaker, call, sequence)) {
        chunk.copy_from_slice(&word[..chunk.len()]);
    }
    Frame { sequence, payload }
}

/// Whether `heard` is what [`frame`] makes.
pub(crate) fn is_intact(speaker: &DeviceId, call: CallIndex, bytes: usize, heard: &Frame) -> bool {
    let (mut words, (whole, rest)) =
        (words(speaker, call, heard.sequence), heard.payload.as_chunks());
    heard.payload.len() == bytes
        && whole.iter().all(|chunk| words.next() == Some(*chunk))
        && words.next().is_some_and(|word| rest.iter().zip(word).all(|(ours, byte)| *ours == byte))
}

fn words(speaker: &DeviceId, call: CallIndex, sequence: u32) -> impl Iterator<Item = [u8; 8]> {
    let seed = prefix(speaker) ^ ((call as u64) << 32 | u64::from(sequence));
    std::iter::successors(Some(mix(seed)), |word| Some(mix(*word))).map(u64::to_le_bytes)
}

/// Scrambles a word, one to one. It need not resist an attacker.
pub(crate) fn mix(word: u64) -> u64 {
    let product = word.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}

fn prefix(device: &DeviceId) -> u64 {
    u64::from_le_bytes(*device.0.first_chunk().expect("a device has 32 bytes"))
}
