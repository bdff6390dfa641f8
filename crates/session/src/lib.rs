//! A running Muster peer as a person meets it: its calls, and all that is said of them.

#![allow(missing_docs, reason = "most of it is events and their fields, which the manual lists")]

pub mod check;
pub mod failure;
pub mod hearing;
pub mod message;
pub mod names;
pub mod network;
pub mod org;
pub mod ports;
pub mod report;
pub mod ring_news;
pub mod session;
pub mod wording;
