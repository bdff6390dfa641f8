//! Counts the datagrams of a run by what they hold.

use std::collections::BTreeMap;

use muster_node::{Census, Part};

use crate::network::HEADER_BYTES;
use crate::report::Sent;

/// Counts `datagram`, headers and all, under the longest thing in it.
pub(super) fn count(counts: &mut BTreeMap<String, Sent>, datagram: &[u8]) {
    if let Some(Part { kind, .. }) =
        Census::contents(datagram).into_iter().max_by_key(|it| it.bytes)
    {
        let sent = counts.entry(kind).or_default();
        sent.datagrams += 1;
        sent.bytes += (datagram.len() + HEADER_BYTES) as u64;
    }
}

/// All that `datagram` holds, for the end of a line. Without a census that is nothing.
pub(super) fn describe(datagram: &[u8]) -> String {
    Census::contents(datagram).iter().map(|part| format!(" {}", part.kind)).collect()
}
