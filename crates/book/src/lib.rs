//! Who may be in a call, across all its branches: one value, which one function reads.
//!
//! Events in two branches have no order, so nothing here compares times or view numbers. A [`Book`] holds
//! *grants*, *cuts* and *bars*, and any two books join into one. A [`Branch`] is what one branch has voted.
//! Signatures are the caller's business: a row is taken as true.
//!
//! All types are generic over the id of a device or a ticket, so that `muster-model` can search with small ones.
//! The model checks every rule here. The product so far keeps only hang-ups in a book: `journal/the-book.md`
//! says what it has yet to take up.

mod book;
mod branch;
mod merging;
mod node;

pub use book::{Bar, BarId, Book, Reading, Standing};
pub use branch::Branch;
pub use merging::{Meeting, Objection};
pub use node::{Cards, Node, Stay, StayId};
