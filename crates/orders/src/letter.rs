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
        /// Stands for all the cancels that its writer passes on. Two who have the same need not list them.
        cancels: [u8; 8],
        words: Vec<OrderWord>,
    },
    Got {
        epoch: u64,
        number: u64,
        cancels: [u8; 8],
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
    /// Lines or posts for which a letter has no room. It is got as a letter is, but in any order, and is never repeated.
    Enclosure {
        epoch: u64,
        number: u64,
        words: Vec<OrderWord>,
    },
    /// What was asked for is not passed on from here, or no longer.
    Gone(Thing),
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
    /// More cancels that the writer holds, and for its own use the number of the last.
    Cancels(Vec<OrderId>, #[serde(skip)] u64),
}

/// How a writer's answers get to an order's sender.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Way {
    #[default]
    None,
    ByReader,
    Other,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub has_voice: bool,
    pub is_watch: bool,
    pub way: Way,
    /// The devices from the writer to the order's sender, if it offers that route, and so will say when that changes.
    pub route: Vec<Who>,
    /// Only for whoever gathers the answers of the call.
    pub answer: Option<Answer>,
}
