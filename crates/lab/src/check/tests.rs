//! Small made-up histories whose verdicts and figures can be worked out by hand.

mod figures;
mod holds;
mod keyless;
mod left_out;
mod notes;
mod oversights;
mod promises;
mod relatives;
mod removed;
mod speech;
mod story;
mod unasked;
