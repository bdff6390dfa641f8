//! Where the time to be on the air goes.

use serde::{Deserialize, Serialize};

use super::Figure;
use crate::record::PeerIndex;

/// The way onto the air. Each figure counts from when the peer asked or came back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stages {
    /// The view that seats it was first proposed.
    pub proposed: Figure,
    /// A quorum's votes for that view were counted.
    pub chosen: Figure,
    /// The peer had the view on its disk.
    pub saved: Figure,
    /// It was on the air. Only waits that needed a new seat are counted here.
    pub on_air: Figure,
}

/// One wait that needed a new seat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewSeat {
    /// The call.
    pub call: String,
    /// Who waited.
    pub peer: PeerIndex,
    /// Who first knew that the view had won.
    pub leader: PeerIndex,
    /// `join`, `restart`, `resume` or `heal`.
    pub kind: String,
    /// When it began, on the scenario's clock.
    pub at_s: f64,
    /// How long the view before was still being decided.
    pub queued_ms: f64,
    /// The four [`Stages`].
    pub stages_ms: [f64; 4],
    /// How long the waiter's own writes took.
    pub disk_ms: f64,
}
