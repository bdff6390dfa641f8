//! What a transport gives out.

use std::any::Any;
use std::net::SocketAddr;

use muster_base::{BranchId, Digest, Incarnation, Time};

/// Something that arrived.
#[derive(Debug)]
pub enum LinkEvent {
    /// A whole reliable message. Messages come in any order, and rarely twice.
    Message(Incarnation, Vec<u8>),
    /// A broadcast that members have spread, and the last of them. Any member may have made it up.
    Spread(Incarnation, Vec<u8>),
    /// A media payload, at most once.
    Media(Incarnation, Vec<u8>),
    /// The same, by multicast.
    Multicast(Incarnation, Vec<u8>),
    /// There is news of [`crate::Strangers::Overheard`].
    Overheard,
    /// The peer's status, from each pulse that is newer than the last.
    Status(Incarnation, Vec<u8>),
    /// Somebody who knows one of the gates asks for first contact.
    Knock(Knock),
    /// The answer to one of our knocks.
    Answer {
        /// Where the knock went.
        from: SocketAddr,
        /// When a knock last left for there, if that was lately.
        knocked_at: Option<Time>,
        /// Equal to the answerer's [`Knock::binding`].
        binding: Digest,
        /// What it said.
        payload: Vec<u8>,
    },
}

/// A first contact, which [`crate::Net::answer`] may answer once.
#[derive(Debug)]
pub struct Knock {
    /// Its source address, unproven.
    pub from: SocketAddr,
    /// The gate that it passed.
    pub gate: BranchId,
    /// Unique to the knocker's handshake: signing it shows that an answer is fresh.
    pub binding: Digest,
    /// What it said. It may be a replay.
    pub payload: Vec<u8>,
    /// What the transport needs to answer it.
    pub handshake: Box<dyn Any + Send>,
}
