//! Names for orders that run in sequence, so that thousands which are over take a few bytes.

use std::collections::BTreeMap;

use muster_base::Digest;
use serde::{Deserialize, Serialize};

use crate::OrderId;

/// An order's place among those of one *run*. A sender begins a new run, by chance, in each of its lives.
/// So no old or empty disk gives a new order the number of one that is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Serial {
    run: [u8; 8],
    number: u32,
}

/// A set of those: for each run, stretches from a first to a last, in order and apart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Serials(BTreeMap<[u8; 8], Vec<(u32, u32)>>);

impl Serial {
    /// The first of the run that `seed` stands for.
    pub fn first(seed: &impl Serialize) -> Self {
        let run = *Digest::of("muster run of orders", seed).0.first_chunk().expect("it is longer");
        Self { run, number: 0 }
    }

    pub fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }

    /// That of an order of release 0.8, which had none.
    pub fn of_id(id: OrderId) -> Self {
        Self { run: id.0, number: 0 }
    }

    /// What stands for every order that is made from one message of another system.
    pub fn of_source(source: &str) -> Self {
        Self::first(&("source", crate::source::parts(source)))
    }
}

impl Serials {
    pub fn contains(&self, Serial { run, number }: Serial) -> bool {
        self.has_stretch(&run, (number, number))
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(run, all)| all.iter().all(|it| self.has_stretch(run, *it)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn union(mut self, other: &Self) -> Self {
        for (run, stretches) in &other.0 {
            stretches.iter().for_each(|it| self.add(*run, *it));
        }
        self
    }

    fn has_stretch(&self, run: &[u8; 8], (first, last): (u32, u32)) -> bool {
        self.0.get(run).is_some_and(|all| all.iter().any(|it| it.0 <= first && last <= it.1))
    }

    fn add(&mut self, run: [u8; 8], stretch: (u32, u32)) {
        let all = self.0.entry(run).or_default();
        all.insert(all.partition_point(|it| *it < stretch), stretch);
        all.dedup_by(|next, last| {
            let is_joined = next.0 <= last.1.saturating_add(1);
            last.1 = if is_joined { last.1.max(next.1) } else { last.1 };
            is_joined
        });
    }
}

impl FromIterator<Serial> for Serials {
    fn from_iter<I: IntoIterator<Item = Serial>>(serials: I) -> Self {
        let mut all = Self::default();
        serials.into_iter().for_each(|it| all.add(it.run, (it.number, it.number)));
        all
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use muster_base::Random;

    use super::*;

    #[test]
    fn stretches_say_what_a_plain_set_does() {
        let mut random = Random::from_seed([0; 32]);
        let serial = |it: usize| Serial { run: [(it / 20) as u8; 8], number: it as u32 % 20 };
        let packed =
            |plain: &BTreeSet<usize>| Serials::from_iter(plain.iter().map(|it| serial(*it)));
        for _ in 0..2_000 {
            let mut draw = |most| BTreeSet::from_iter((0..most).map(|_| random.below(40)));
            let (many, few) = (draw(60), draw(3));
            assert!((0..40).all(|it| packed(&many).contains(serial(it)) == many.contains(&it)));
            assert_eq!(packed(&many).includes(&packed(&few)), many.is_superset(&few));
            assert_eq!(packed(&few).union(&packed(&many)), packed(&(&few | &many)));
        }
    }
}
