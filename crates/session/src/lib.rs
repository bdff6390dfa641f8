//! A running Muster peer as a person meets it: its calls, log, sound and scenes.

#![allow(missing_docs, reason = "most of it is events and their fields, which the manual lists")]

pub mod check;
pub mod control;
pub mod failure;
pub mod hearing;
pub mod host;
pub mod log;
pub mod names;
pub mod network;
pub mod org;
pub mod qr;
pub mod report;
pub mod ring_news;
pub mod screen;
pub mod session;
pub mod sound;
pub mod wording;
