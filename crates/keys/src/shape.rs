//! What a commit and a tree must look like before the MLS library sees them.
//!
//! The library indexes a commit's path without checking that it is long enough, and hashes a tree of
//! any width before it compares the hash. A panic or a long wait there would stop every call of
//! the process. It keeps the path private, so that is counted in the encoding (RFC 9420, 12.4).

use std::collections::BTreeSet;

use mls_rs::group::proposal::Proposal;
use mls_rs::group::{LeafNode, Node, Sender};
use mls_rs::mls_rs_codec::MlsDecode;
use mls_rs::mls_rs_codec::iter::mls_decode_split_on_collection;
use mls_rs::{MlsMessage, WireFormat};

use crate::KeyError;

/// Twice the seats of a full call. A leaf is added in the first gap, so no honest tree is wider.
pub(crate) const MAX_LEAVES: usize = 1_024;
/// More leaves than this are a crowd's.
pub(crate) const CROWD: usize = 128;

/// Passes a member's commit that only adds and removes, if its path has the length that RFC 9420,
/// section 7.6, gives it. `bytes` encode `message`, and `leaves` are those that are taken before it.
pub(crate) fn check_commit(
    message: &MlsMessage,
    bytes: &[u8],
    mut leaves: BTreeSet<u32>,
) -> Result<(), KeyError> {
    let is_public = message.wire_format() == WireFormat::PublicMessage;
    let (sender, path) = read_commit(bytes).filter(|_| is_public).ok_or(KeyError::Malformed)?;
    let mut adds = 0;
    for proposal in message.proposals_by_value() {
        match proposal {
            Proposal::Add(_) => adds += 1,
            Proposal::Remove(remove) => _ = leaves.remove(&remove.to_remove()),
            _ => return Err(KeyError::Malformed),
        }
    }
    if leaves.len() + adds > MAX_LEAVES {
        return Err(KeyError::Malformed);
    }
    let gaps = Vec::from_iter((0..).filter(|leaf| !leaves.contains(leaf)).take(adds));
    // The path has a node at each level at which somebody else's leaf meets the sender's.
    let levels = leaves.iter().chain(&gaps).filter_map(|leaf| (leaf ^ sender).checked_ilog2());
    let needed = BTreeSet::from_iter(levels).len();
    if path.is_none_or(|nodes| nodes == needed) { Ok(()) } else { Err(KeyError::Malformed) }
}

/// Passes a tree that is no wider than a call can make it.
pub(crate) fn check_tree(mut bytes: &[u8]) -> Result<(), KeyError> {
    let mut nodes = vector(&mut bytes).ok_or(KeyError::Malformed)?;
    for _ in 0..2 * MAX_LEAVES {
        if nodes.is_empty() {
            return Ok(());
        }
        read::<Option<Node>>(&mut nodes).ok_or(KeyError::Malformed)?;
    }
    Err(KeyError::Malformed)
}

/// The sender's leaf, and the number of nodes in the path if there is one.
fn read_commit(mut bytes: &[u8]) -> Option<(u32, Option<usize>)> {
    let bytes = &mut bytes;
    let _version_and_format: u32 = read(bytes)?;
    let (_group, _epoch) = (vector(bytes)?, read::<u64>(bytes)?);
    let Sender::Member(sender) = read(bytes)? else { return None };
    let (_data, _content_type) = (vector(bytes)?, read::<u8>(bytes)?);
    let _proposals = vector(bytes)?;
    if read::<Option<LeafNode>>(bytes)?.is_none() {
        return Some((sender, None));
    }
    let (mut nodes, mut count) = (vector(bytes)?, 0);
    while !nodes.is_empty() {
        let (_key, _secrets) = (vector(&mut nodes)?, vector(&mut nodes)?);
        count += 1;
    }
    Some((sender, Some(count)))
}

pub(crate) fn read<T: MlsDecode>(bytes: &mut &[u8]) -> Option<T> {
    T::mls_decode(bytes).ok()
}

/// Takes a vector off the front of `bytes`, and gives its content.
pub(crate) fn vector<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (content, rest) = mls_decode_split_on_collection(bytes).ok()?;
    *bytes = rest;
    Some(content)
}
