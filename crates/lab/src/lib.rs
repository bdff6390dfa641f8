//! Scenarios, simulator, process runner and promise checker.

pub mod actor;
mod agenda;
pub mod cards;
mod census;
pub mod check;
pub mod cli;
mod demo;
pub mod dice;
pub mod director;
pub mod network;
pub mod orders;
mod out;
pub mod record;
pub mod report;
mod run;
mod say;
pub mod scenario;
pub mod search;
pub mod sim;

pub use run::{WallClockShim, offset_wall_clock};
