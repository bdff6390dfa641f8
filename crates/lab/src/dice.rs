//! The lab's randomness. Each purpose has its own stream. All links share one, so one more packet
//! anywhere changes every later loss.

use std::time::Duration;

use muster_node::Digest;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// A fast generator that gives the same numbers on every platform.
pub type Dice = Xoshiro256PlusPlus;

/// The stream of a run's `seed` for one `purpose`, such as one peer's links.
pub fn new(seed: u64, purpose: &str, index: u64) -> Dice {
    Dice::from_seed(bytes(seed, purpose, index))
}

/// A seed for another generator.
pub fn bytes(seed: u64, purpose: &str, index: u64) -> [u8; 32] {
    Digest::of(purpose, &(seed, index)).0
}

/// A wait with this mean and no memory. It lasts a microsecond at least.
pub fn exponential(dice: &mut Dice, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - dice.random::<f64>()).ln()).max(Duration::from_micros(1))
}
