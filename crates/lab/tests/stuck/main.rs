//! Incidents after which somebody could stay shut out, deaf or frozen for good.
//!
//! `MUSTER_SEEDS=FROM..TO` plays other seeds, and `MUSTER_TIMELINE=views` shows what happens.

mod disks;
mod layouts;
mod left_out;
mod merges;
mod newcomers;
mod open;
mod recoveries;
#[path = "../seeds/mod.rs"]
mod seeds;
