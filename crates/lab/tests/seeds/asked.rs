//! Other seeds than a test's own, to measure how often it fails.

use std::ops::Range;

/// What `MUSTER_SEEDS=FROM..TO` asks for.
pub fn seeds() -> Option<Range<u64>> {
    let seeds = std::env::var("MUSTER_SEEDS").ok()?;
    let (from, to) = seeds.split_once("..").expect("FROM..TO");
    Some(from.parse().unwrap()..to.parse().unwrap())
}
