//! Who may be in a call, across all its branches.
//!
//! Events in two branches have no order, so nothing here compares times or view numbers. Signatures are the caller's
//! business: a row is taken as true. `muster-model` checks every rule.
//!
//! A view's [`Lines`] say how each member has come, and a device's [`Trust`] reads them to tell who may hear it.
//! An [`Electorate`] says whose answers count on a question to the people.
//!
//! A [`Book`] holds *grants*, *cuts* and *bars*, and any two books join into one. A [`Branch`] is what one branch has
//! voted. Those types are generic over the ids, so that the model can search with small ones. The product keeps only
//! hang-ups in a book: `journal/the-book.md` says what it has yet to take up.

mod book;
mod branch;
mod electorate;
mod lines;
mod merging;
mod node;
mod trust;

pub use book::{Bar, BarId, Book, Reading, Standing};
pub use branch::Branch;
pub use electorate::{Count, Electorate, Whereabouts};
pub use lines::{DevicePrint, Line, Lines, Link, MAX_LINES, TicketPrint};
pub use merging::{Meeting, Objection};
pub use node::{Cards, Node, Stay, StayId};
pub use trust::{Comer, Reader, Trust, Verdicts};
