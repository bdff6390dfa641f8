//! Scenarios, simulator, process runner and promise checker.

pub mod actor;
pub mod check;
pub mod cli;
pub mod dice;
pub mod director;
pub mod network;
pub mod orders;
pub mod record;
pub mod report;
pub mod scenario;
pub mod search;
pub mod sim;
