//! A *tap* asks in a few bytes whether a gate is kept at an address. A door that keeps it *beckons*,
//! and is then sent the knock. They have the same first bytes as a knock and an answer.

use muster_base::{BranchId, Digest};

use super::Reference;
use crate::datagram::DatagramKind;

/// The length of a tap: the least to which another version replies, and more than a beckon's.
const LENGTH: usize = 32;

/// The tap that stands for the knock with this `reference`.
pub(super) fn tap(gate: &BranchId, reference: Reference) -> Vec<u8> {
    let mut tap = signed(DatagramKind::Knock, "muster tap", gate, reference);
    tap.resize(LENGTH, 0);
    tap
}

/// The reply to that.
pub(super) fn beckon(gate: &BranchId, reference: Reference) -> Vec<u8> {
    signed(DatagramKind::Answer, "muster beckon", gate, reference)
}

/// The reference in `datagram`, if it has the length of a tap.
pub(super) fn reference(datagram: &[u8]) -> Option<Reference> {
    datagram.get(1..).filter(|_| datagram.len() == LENGTH)?.first_chunk().copied()
}

fn signed(
    kind: DatagramKind,
    purpose: &'static str,
    gate: &BranchId,
    reference: Reference,
) -> Vec<u8> {
    [&[kind as u8], &reference[..], &Digest::of(purpose, &(gate, reference)).0[..8]].concat()
}
