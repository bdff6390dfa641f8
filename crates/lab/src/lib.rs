//! Scenarios, simulator, process runner and promise checker.

pub mod check;
pub mod cli;
pub mod record;
pub mod report;
