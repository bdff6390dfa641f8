//! Format 1 of the call records and of the log's chain, for reading only.
//!
//! This crate is frozen, and shares no type with the protocol of today. Hashes and signatures cover
//! the encoding, so every field stays in its place, whether or not anything reads it.

mod record;
mod step;
mod types;
mod verify;

pub use record::SavedCall;
pub use types::{Charter, View};
pub use verify::{Fate, Finding, Flaw};
