//! The one source of randomness: the driver seeds it, so one seed gives one run.

use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

/// A cryptographic generator. It replaces its key after each draw of bytes, so whoever reads its
/// state later cannot work out the secrets that it, or any of its forks, has given.
pub struct Random {
    stream: ChaCha20Rng,
    forgets: bool,
}

impl Random {
    /// A real peer takes `seed` from the operating system, afresh at each start.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { stream: ChaCha20Rng::from_seed(seed), forgets: true }
    }

    /// For the lab, whose seeds are no secret: one plain stream, so that recorded seeds give the
    /// runs that they gave.
    pub fn replayable(seed: [u8; 32]) -> Self {
        Self { forgets: false, ..Self::from_seed(seed) }
    }

    /// An independent generator.
    pub fn fork(&mut self) -> Self {
        Self { stream: ChaCha20Rng::from_seed(*Zeroizing::new(self.bytes())), ..*self }
    }

    /// Fresh random bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill(&mut bytes);
        bytes
    }

    /// Overwrites `bytes`.
    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.stream.fill_bytes(bytes);
        if self.forgets {
            self.stream = ChaCha20Rng::from_seed(*Zeroizing::new(self.stream.random()));
        }
    }

    /// Puts `items` in a random order.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.stream);
    }

    /// A number in `0..bound`.
    pub fn below(&mut self, bound: usize) -> usize {
        self.stream.random_range(0..bound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the key that `random` holds after a fork still yields that fork's seed.
    fn betrays_its_fork(mut random: Random) -> bool {
        let secret = random.fork().stream.get_seed();
        let mut rewound = [0; 256];
        ChaCha20Rng::from_seed(random.stream.get_seed()).fill_bytes(&mut rewound);
        rewound.windows(secret.len()).any(|bytes| bytes == secret)
    }

    #[test]
    fn a_generator_and_its_forks_cannot_be_rewound() {
        assert!(betrays_its_fork(Random::replayable([1; 32])));
        assert!(!betrays_its_fork(Random::from_seed([1; 32])));
        assert!(!betrays_its_fork(Random::from_seed([1; 32]).fork()));
    }
}
