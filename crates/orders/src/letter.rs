//! What two exchanges say to each other. Each message is one datagram.

use muster_base::wire;
use serde::{Deserialize, Serialize};

use crate::posts::PostNews;
use crate::tally::Lines;
use crate::{Answer, OrderId, Who};

/// The most bytes of words in a letter, and of an order or its voice in a piece.
pub(crate) const ROOM: usize = 950;

#[derive(Serialize, Deserialize)]
pub(crate) enum OrderMessage {
    /// What has changed. It is repeated, or replaced by one with a higher number, until it is got.
    /// A new `epoch` means that its writer has forgotten all that it was told.
    Letter {
        epoch: u64,
        number: u64,
        words: Vec<OrderWord>,
    },
    Got {
        epoch: u64,
        number: u64,
    },
    /// Asks for one piece.
    Want(Thing, u16),
    Piece {
        thing: Thing,
        index: u16,
        is_last: bool,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// Lines for which a letter has no room. It is got as a letter is, but in any order, and is never repeated.
    Enclosure {
        epoch: u64,
        number: u64,
        words: Vec<OrderWord>,
    },
}

/// Whether these words leave little room in their datagram.
pub(crate) fn fill_datagram(words: &[OrderWord]) -> bool {
    wire::encode(words).len() > ROOM / 2
}

/// What can be fetched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Thing {
    Order(OrderId),
    Voice(OrderId),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum OrderWord {
    /// A short order that is news, so that it need not be fetched.
    Order(OrderId, #[serde(with = "serde_bytes")] Vec<u8>),
    Holds(OrderId, Holding),
    /// For the reader to hand on to that order's sender.
    Lines(OrderId, Lines),
    /// The same for a watch.
    Posts(OrderId, Vec<PostNews>),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub has_voice: bool,
    /// The devices from the writer to the order's sender. It is empty if there is no way that avoids the reader.
    pub route: Vec<Who>,
    /// Only for whoever gathers the answers of the call.
    pub answer: Option<Answer>,
}
