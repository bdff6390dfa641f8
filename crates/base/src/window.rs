//! Remembers which numbers have been seen, in fixed space: a ring of bits behind the highest.

const WORDS: u64 = 16;

/// A replay window. Numbers too far behind to be remembered count as seen.
#[derive(Default)]
pub struct Window {
    ring: [u64; WORDS as usize],
    floor: u64,
    next: u64,
}

impl Window {
    /// How far behind the highest a number is sure to be remembered.
    pub const REACH: u64 = (WORDS - 1) * 64;

    /// A window that has seen everything below `floor`.
    pub fn new(floor: u64) -> Self {
        Self { ring: [0; WORDS as usize], floor, next: floor }
    }

    /// One more than the highest number seen.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Whether `number` has been recorded, or is too far behind to tell.
    pub fn has_seen(&self, number: u64) -> bool {
        number < self.next
            && (number < self.floor
                || self.next - number > Self::REACH
                || self.ring[(number / 64 % WORDS) as usize] & 1 << (number % 64) != 0)
    }

    /// Records a number that has not been seen, and is below `u64::MAX`.
    pub fn insert(&mut self, number: u64) {
        for word in (self.next.div_ceil(64)..=number / 64).take(WORDS as usize) {
            self.ring[(word % WORDS) as usize] = 0;
        }
        self.next = self.next.max(number + 1);
        self.ring[(number / 64 % WORDS) as usize] |= 1 << (number % 64);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Random;

    #[test]
    fn agrees_with_a_plain_set() {
        let mut random = Random::from_seed([1; 32]);
        let (mut window, mut seen) = (Window::new(70), BTreeSet::from_iter(0..70));
        for _ in 0..100_000 {
            let spread = [4, 100, 1_100, 3_000][random.below(4)];
            let ahead = window.next() + random.below(spread / 4 + 1) as u64;
            let number = ahead.saturating_sub(random.below(spread) as u64);
            let forgotten = number + Window::REACH < window.next();
            assert_eq!(window.has_seen(number), forgotten || seen.contains(&number));
            if !window.has_seen(number) {
                window.insert(number);
                seen.insert(number);
            }
        }
    }
}
