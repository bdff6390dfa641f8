//! Orders to a whole organisation. Nothing here does I/O, reads a clock or draws randomness.
//!
//! An [`Order`] proves itself, so any holder can pass it on. A device keeps its orders on a [`Shelf`]. Its
//! [`Exchange`] tells a few neighbours what is there, and fetches what they have. Answers go the other way:
//! one member gathers each call's into a [`Tally`], and each holder hands its tally to the neighbour that is nearest the sender.
//!
//! A *watch* is a paper of the same kind, with a key in the place of words. Its answers are [`Posts`].

mod count;
mod exchange;
mod letter;
mod order;
mod posts;
mod pulse;
mod serials;
mod shelf;
pub mod source;
mod survey;
mod tally;

pub use count::{Count, TeamCount, TeamState};
pub use exchange::Exchange;
pub use muster_org::Who;
pub use order::{Draft, MAX_VOICE, MAX_WORDS, Order, OrderError, OrderId};
pub use posts::{Age, MAX_POST, Post, PostKey, Posts, Tidings};
pub use pulse::{Heart, Pulse, PulseKey, Pulses};
pub use shelf::{HeldOrder, OrderNews, PAGE_VERSION, Shelf};
pub use survey::{Member, Neighbour, Survey, Team};
pub use tally::{Answer, Tally};
