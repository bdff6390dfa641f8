//! Scenarios, simulator, process runner and promise checker.
