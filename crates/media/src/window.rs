//! Which of the latest sequence numbers have been seen.

/// The newest number seen, and which of the 127 before it. Anything older counts as seen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    newest: u32,
    /// Bit `i` stands for `newest - i`.
    seen: u128,
}

impl Window {
    pub fn newest(&self) -> u32 {
        self.newest
    }

    /// Bit `i` is set if `newest - i` has not been seen.
    pub fn missing(&self) -> u128 {
        !self.seen
    }

    /// Whether `sequence` is too old to be told apart.
    pub fn is_before(&self, sequence: u32) -> bool {
        self.newest.saturating_sub(sequence) >= u128::BITS
    }

    pub fn contains(&self, sequence: u32) -> bool {
        let age = self.newest.checked_sub(sequence);
        age.is_some_and(|age| self.seen.checked_shr(age).is_none_or(|seen| seen & 1 == 1))
    }

    /// Whether `sequence` was new.
    pub fn insert(&mut self, sequence: u32) -> bool {
        if self.contains(sequence) {
            return false;
        }
        if sequence > self.newest {
            self.seen = self.seen.checked_shl(sequence - self.newest).unwrap_or(0);
            self.newest = sequence;
        }
        self.seen |= 1 << (self.newest - sequence);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use muster_link::Random;

    use super::*;

    #[test]
    fn agrees_with_a_plain_set() {
        let mut random = Random::from_seed([1; 32]);
        let (mut window, mut plain) = (Window::default(), BTreeSet::new());
        for step in 0..20_000 {
            let sequence = step + step / 1_000 * 500 + random.below(200) as u32;
            let recent = plain.last().is_none_or(|&newest| sequence + 128 > newest);
            assert_eq!(window.insert(sequence), recent && plain.insert(sequence));
        }
        assert!(window.insert(u32::MAX) && !window.insert(u32::MAX) && !window.insert(0));
    }
}
