//! What a record says of orders. They are of no one call.

use std::fmt::Display;

use muster_node::OrderId;
use serde::{Deserialize, Serialize};

use super::CallIndex;

/// One thing that happened to an order or a cancel, at one peer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum OrderMemo {
    /// The person wrote it, for `only` that channel or for everybody, in the place of what it `ends`.
    Wrote { only: Option<CallIndex>, ends: Option<OrderId> },
    /// The person acknowledged it.
    Acknowledged,
    /// This life found it on its disk, and shows it.
    Restored { stands: bool, acknowledged: bool },
    /// The peer has it, if only to pass on.
    Held,
    /// The peer showed it.
    Shown,
    /// The peer said that it is cancelled or replaced.
    Over,
    /// Its sender's count now says this of the device with these [`digits`], in that team.
    Counted(CallIndex, u64, Reply),
    /// It now says this of that team.
    Team(CallIndex, Standing),
    /// It reads as complete.
    Complete,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Reply {
    Lacks,
    Has,
    Acknowledged,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Standing {
    Silent,
    Waiting,
    Answered,
    Complete,
}

/// The start of a device's id, as a count shows it.
pub(crate) fn digits(device: &impl Display) -> u64 {
    u64::from_str_radix(&format!("{device:.16}"), 16).expect("an id is in hex")
}
