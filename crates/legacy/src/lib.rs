//! The call records and the log's chain as earlier releases saved them, for reading only.
//!
//! Format 1 is that of 0.1.0, format 2 that of 0.2.0 and 0.3.0, and format 3 that of 0.4.0 to 0.7.0. They share most
//! layouts, and [`types::Format`] has what differs.
//!
//! This crate shares no type with the protocol of today, but for ids, names and an organisation's
//! papers. Hashes and signatures cover the encoding, so every field stays in its place, whether or
//! not anything reads it.

mod joint;
mod record;
mod seats;
mod step;
mod types;
mod v1;
mod v2;
mod v3;
mod verify;

pub use record::{Parting, Rump, SavedCall};
pub use verify::{Cause, Chain, Fate, Finding, Flaw};
