//! Playing one story on many seeds.

mod asked;

use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;

/// Plays `story` with each seed, and names those that fail. Only a thorough run has more than the first.
#[track_caller]
pub fn for_seeds(usual: Range<u64>, story: fn(u64)) {
    let usual = if cfg!(feature = "thorough") { usual } else { usual.start..usual.start + 1 };
    let seeds = asked::seeds().unwrap_or(usual).into_par_iter();
    let failed: Vec<_> = seeds.filter(|seed| catch_unwind(|| story(*seed)).is_err()).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
