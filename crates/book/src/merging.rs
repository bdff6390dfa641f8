//! Which of two branches goes into the other, as each can tell by reading both.

use std::collections::BTreeSet;

use muster_base::DeviceId;

use crate::{Branch, Cards, Stay};

/// What two branches know of each other, besides what they have voted.
#[derive(Clone, Copy)]
pub struct Meeting<'a, D = DeviceId> {
    /// The other is our proven ancestor.
    pub is_ancestor: bool,
    /// The devices about whose bars our people have answered, without expelling them.
    pub we_answered: &'a BTreeSet<D>,
    /// The same of their people.
    pub they_answered: &'a BTreeSet<D>,
}

/// How much speaks against a move. The branch with less goes, and rank breaks a tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Objection {
    /// Nothing.
    None,
    /// They have a bar that our people have refused.
    Reluctant,
    /// We do not go.
    Stays,
}

impl<D: Copy + Ord> Branch<D> {
    /// Those of the seats of `other` that could enter here: a *guide* by the door, and the rest on the grants
    /// that it brings.
    pub fn welcomes(&self, cards: Cards<D>, other: &Self) -> BTreeSet<Stay<D>> {
        let has_guide = other.seats().iter().any(|it| self.admits(cards, *it, other.book()));
        if has_guide { self.believes(cards, other) } else { BTreeSet::new() }
    }

    /// How much speaks against this branch's going into `other`.
    pub fn objection(&self, cards: Cards<D>, other: &Self, meeting: Meeting<D>) -> Objection {
        let trusted = match meeting.is_ancestor {
            true => self.believes(cards, other),
            false => self.welcomes(cards, other),
        };
        let (ours, theirs) = (self.book().barred(), other.book().barred());
        let (only_ours, only_theirs) = (&ours - &theirs, &theirs - &ours);
        let would_lose_a_bar = !only_ours.is_empty()
            && (trusted.is_empty() || !only_ours.is_subset(meeting.they_answered));
        if would_lose_a_bar {
            return Objection::Stays;
        } else if meeting.is_ancestor {
            return Objection::None;
        }
        let counted = other.staying(self).filter(|it| !only_ours.contains(&it.device)).count();
        let may_go = 2 * trusted.len() > counted
            && only_theirs.is_subset(meeting.we_answered)
            && other.welcomes(cards, self).into_iter().eq(self.staying(other))
            && self.sat().iter().all(|it| !only_theirs.contains(&it.device));
        match may_go {
            false => Objection::Stays,
            true if only_theirs.is_empty() => Objection::None,
            true => Objection::Reluctant,
        }
    }

    /// The seats of `other` that are good by our book, with its grants.
    fn believes(&self, cards: Cards<D>, other: &Self) -> BTreeSet<Stay<D>> {
        self.book().shown(other.book()).read(cards, None).good(other.seats())
    }

    /// Our seats, but for those whose hang-ups `other` holds.
    fn staying(&self, other: &Self) -> impl Iterator<Item = Stay<D>> {
        self.seats().iter().copied().filter(|it| !other.book().is_cut(*it))
    }
}
