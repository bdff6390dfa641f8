//! One call's facts, with their order and their sum kept up to date.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::Fact;
use crate::NoteId;

/// What a fact is about, and its [`Fact::print`]. So a false one hides no true one.
type Key = (NoteId, NoteId);

#[derive(Default)]
pub(super) struct Facts {
    all: BTreeMap<Key, Fact>,
    latest: BTreeSet<(Reverse<i64>, Key)>,
    /// The unsigned, and the signed.
    oldest: [BTreeSet<(i64, Key)>; 2],
    sum: u64,
}

impl Facts {
    /// Whether it is new.
    pub fn insert(&mut self, fact: Fact) -> bool {
        let key = (fact.about, fact.print());
        let is_new = self.remove(key).is_none();
        self.latest.insert((Reverse(fact.rank), key));
        self.oldest[usize::from(fact.is_signed())].insert((fact.rank, key));
        self.sum ^= u64::from_le_bytes(key.1.0);
        self.all.insert(key, fact);
        is_new
    }

    /// Forgets the oldest that is signed, or the oldest that is not.
    pub fn remove_oldest(&mut self, is_signed: bool) {
        if let Some(&(_, key)) = self.oldest[usize::from(is_signed)].first() {
            self.remove(key);
        }
    }

    /// Forgets those about `id` that pass the `test`. Says whether there was one.
    pub fn remove_about(&mut self, id: NoteId, test: impl Fn(&Fact) -> bool) -> bool {
        let found = Vec::from_iter(self.about(id).filter(|it| test(it)).map(Fact::print));
        found.iter().for_each(|print| _ = self.remove((id, *print)));
        !found.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// How many are signed, or how many are not.
    pub fn count(&self, is_signed: bool) -> usize {
        self.oldest[usize::from(is_signed)].len()
    }

    pub fn all(&self) -> impl Iterator<Item = &Fact> + Clone {
        self.all.values()
    }

    pub fn about(&self, id: NoteId) -> impl Iterator<Item = &Fact> {
        self.all.range((id, NoteId([0; 8]))..=(id, NoteId([u8::MAX; 8]))).map(|it| it.1)
    }

    /// From the highest rank down, less those whose prints are `known`.
    pub fn latest(&self, known: impl Fn(&NoteId) -> bool) -> impl Iterator<Item = &Fact> {
        self.latest.iter().filter(move |(_, key)| !known(&key.1)).map(|(_, key)| &self.all[key])
    }

    /// Two who have the same facts have the same sum.
    pub fn sum(&self) -> u64 {
        let add = |sum, it: &Fact| sum ^ u64::from_le_bytes(it.print().0);
        debug_assert_eq!(self.sum, self.all().fold(0, add));
        self.sum
    }

    fn remove(&mut self, key: Key) -> Option<Fact> {
        let fact = self.all.remove(&key)?;
        self.latest.remove(&(Reverse(fact.rank), key));
        self.oldest[usize::from(fact.is_signed())].remove(&(fact.rank, key));
        self.sum ^= u64::from_le_bytes(key.1.0);
        Some(fact)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn the_latest_of_a_thousand_are_found_without_a_look_at_the_rest() {
        let fact = |n: u64, rank| Fact { rank, ..Fact::bare(NoteId(n.to_le_bytes())) };
        let (mut facts, looks) = (Facts::default(), Cell::new(0));
        assert!((1..=1_000).all(|n| facts.insert(fact(n, n as i64))));
        assert!(!facts.insert(fact(1, 2_000)));
        facts.remove_oldest(false);
        assert!(facts.remove_about(fact(1_000, 0).about, |_| true));
        let known = |print: &NoteId| {
            looks.set(looks.get() + 1);
            *print == fact(999, 0).print()
        };
        assert!(facts.latest(known).take(3).map(|it| it.rank).eq([2_000, 998, 997]));
        assert_eq!((looks.get(), facts.count(false), facts.count(true)), (4, 998, 0));
        assert_eq!(facts.sum(), (3..1_000).fold(1, |sum, n| sum ^ n));
    }
}
