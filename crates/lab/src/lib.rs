//! Scenarios, simulator, process runner and promise checker.

pub mod cli;
