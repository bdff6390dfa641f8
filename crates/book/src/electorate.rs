//! Whose answers count on a question to the people.
//!
//! That is settled when the question is put, and travels with it. So whichever list is at hand when the answers
//! are counted, after an outage, a regroup or half of a merge, it takes a majority of all who were asked.
//! And whoever may have been asked counts, until somebody knows better. So to miss a word never makes fewer do.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// All who were asked, as far as one device knows. Only a hang-up or a bar takes anybody off it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Electorate<D: Ord> {
    /// Who has said no. That outlasts a hang-up.
    pub noes: BTreeSet<D>,
    /// Who has lately said no to the same. That outlasts a hang-up too, but is no answer to this question.
    pub objectors: BTreeSet<D>,
    /// Who else was asked. Those with a seat need not be named.
    pub asked: BTreeSet<D>,
    /// Who is missing, and for all that this device knows had only just dropped out.
    pub untimed: BTreeSet<D>,
}

/// What the list at hand says of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// It has a seat.
    Seated,
    /// It was dropped, or the list does not know it.
    Away,
    /// It has hung up.
    Left,
    /// It is expelled.
    Barred,
}

/// How a question stands in one list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Count<D> {
    /// How many of the seated must say yes.
    pub needed: usize,
    /// Those without a seat who count toward that.
    pub away: Vec<D>,
    /// Whether the noes leave no majority, whoever comes back.
    pub is_lost: bool,
}

impl<D: Ord> Default for Electorate<D> {
    fn default() -> Self {
        let (noes, objectors, asked, untimed) = Default::default();
        Self { noes, objectors, asked, untimed }
    }
}

impl<D: Ord + Copy> Electorate<D> {
    /// Adds what another device knows. What it does not know is no reason to await anybody.
    pub fn merge(&mut self, other: Self) {
        self.noes.extend(other.noes);
        self.objectors.extend(other.objectors);
        self.asked.extend(other.asked);
    }

    /// Takes the word of an `other` device, which has seen our list, on the untimed. That never adds to the count.
    pub fn time_by(&mut self, other: &Self) {
        let timed = self.untimed.extract_if(.., |it| !other.untimed.contains(it));
        self.asked.extend(timed.filter(|it| other.names().any(|name| name == it)));
    }

    /// Counts the untimed for good, as the question leaves the list whose members could have timed them.
    pub fn await_the_untimed(&mut self) {
        self.asked.append(&mut self.untimed);
    }

    /// Whether a [`Self::merge`] of `other` would add nothing.
    pub fn has_all_of(&self, other: &Self) -> bool {
        other.noes.is_subset(&self.noes)
            && other.objectors.is_subset(&self.objectors)
            && other.asked.is_subset(&self.asked)
    }

    fn names(&self) -> impl Iterator<Item = &D> {
        [&self.noes, &self.objectors, &self.asked, &self.untimed].into_iter().flatten()
    }

    /// With only the names that pass `test`.
    pub fn only(&self, test: impl Fn(&D) -> bool) -> Self {
        let only = |names: &BTreeSet<D>| names.iter().copied().filter(&test).collect();
        let [noes, objectors, asked, untimed] =
            [&self.noes, &self.objectors, &self.asked, &self.untimed].map(only);
        Self { noes, objectors, asked, untimed }
    }

    /// Notes the `members` of a list, and who has gone from it for good. A later list may not remember those.
    pub fn follow(&mut self, members: impl Iterator<Item = D>, find: impl Fn(&D) -> Whereabouts) {
        self.asked.extend(members);
        self.asked.retain(|it| matches!(find(it), Whereabouts::Seated | Whereabouts::Away));
        self.untimed.retain(|it| find(it) == Whereabouts::Away && !self.asked.contains(it));
        self.noes.retain(|it| find(it) != Whereabouts::Barred);
        self.objectors.retain(|it| find(it) != Whereabouts::Barred);
    }

    /// Counts a question about `subject` in a list with these `seats`, given each signed `answer`.
    ///
    /// A yes that has no seat cannot be shown, so it is left out on both sides. What carries without it
    /// would have carried with it.
    pub fn count(
        &self,
        subject: &D,
        seats: impl ExactSizeIterator<Item = D>,
        find: impl Fn(&D) -> Whereabouts,
        answer: impl Fn(&D) -> Option<bool>,
    ) -> Count<D> {
        let counts = |it: &D| match find(it) {
            Whereabouts::Away => true,
            Whereabouts::Left => self.noes.contains(it) || self.objectors.contains(it),
            Whereabouts::Seated | Whereabouts::Barred => false,
        };
        let mut away = Vec::from_iter(self.names().copied().filter(counts));
        away.sort();
        away.dedup();
        let (seated, all) = (seats.len(), seats.len() + away.len());
        let against = seats.filter(|it| it == subject || answer(it) == Some(false)).count()
            + away.iter().filter(|it| *it == subject || self.noes.contains(it)).count();
        away.retain(|it| self.noes.contains(it) || answer(it) != Some(true));
        Count { needed: (seated + away.len()) / 2 + 1, away, is_lost: 2 * against >= all }
    }
}
