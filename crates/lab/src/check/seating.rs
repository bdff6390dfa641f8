//! When a peer that does not talk could have been heard: it and a listener hold the key of a
//! committed view that seats it, which it has saved.

use std::collections::BTreeMap;

use muster_node::BranchId;

use super::chain::Commit;
use super::witness::{CastIndex, Noted};
use super::world::Period;
use super::{Case, Micros, NEVER};
use crate::record::entry::Note;

/// One seat of one life of a peer.
#[derive(Clone, Copy, PartialEq)]
pub struct Seating {
    who: CastIndex,
    life: usize,
    branch_id: BranchId,
    since: u32,
}

/// For each view with that seat, when its holder had saved the view and held its key.
pub struct Readiness(Seating, BTreeMap<u32, Micros>);

impl Seating {
    /// The newest seat that this life has been given by the start of `epoch`.
    pub fn of(case: &Case, who: CastIndex, epoch: &Period) -> Option<Self> {
        let (state, commits) = (&epoch.peers[who], &case.chain.commits);
        let branch_id = state.home.or_else(|| case.cast[who].home(epoch.span.end - 1))?;
        let past = &commits[..commits.partition_point(|commit| commit.at <= epoch.span.start)];
        let seat = past
            .iter()
            .rev()
            .filter(|it| it.branch_id == branch_id)
            .find_map(|it| it.seats.get(&who))?;
        let life = state.life as usize;
        (seat.life == life).then_some(Self { who, life, branch_id, since: seat.since })
    }

    pub fn readiness(self, case: &Case) -> Readiness {
        let notes = self.notes(case, self.who, self.life, self.since);
        let saves: Vec<_> = notes.clone().filter_map(|it| Some((saved(it)?, it.at))).collect();
        let mut ready = BTreeMap::new();
        for (view, keyed) in notes.filter_map(|noted| self.key(case, noted)) {
            let save = saves.get(saves.partition_point(|(number, _)| *number < view.id.number));
            ready.entry(view.id.number).or_insert(save.map_or(NEVER, |(_, at)| keyed.max(*at)));
        }
        Readiness(self, ready)
    }

    /// What one life noted of the call, from when the view with this number was proposed.
    fn notes<'a>(
        self,
        case: &'a Case,
        who: CastIndex,
        life: usize,
        number: u32,
    ) -> impl Iterator<Item = &'a Noted> + Clone {
        let view = case.chain.get(self.branch_id, number);
        // A first view's key is made before the view is known, and hosts' clocks differ.
        let from = view.map_or(0, |view| view.proposed.min(view.at) - super::SECOND);
        let notes = case.cast[who].notes_from(from).iter();
        notes.filter(move |noted| noted.life == life && noted.branch_id == self.branch_id)
    }

    /// The view with this seat whose key the note gives, and since when it is a committed one's.
    fn key<'a>(self, case: &'a Case, noted: &Noted) -> Option<(&'a Commit, Micros)> {
        let Note::Secret(id, _) = noted.note else { return None };
        let view = case.chain.get(self.branch_id, id.number).filter(|view| view.id == id)?;
        (view.seats.get(&self.who)?.since == self.since).then_some((view, noted.at.max(view.at)))
    }
}

impl Readiness {
    /// When `other` first held one of those keys too. Keys that it had left behind by `from` do not
    /// count.
    pub fn shared_with(&self, case: &Case, other: CastIndex, from: Micros) -> Micros {
        let (Self(seating, ready), witness) = (self, &case.cast[other]);
        let past = witness.notes_until(from).iter().rev();
        let current = past.filter(|noted| noted.branch_id == seating.branch_id).find_map(saved);
        let oldest = seating.since.max(current.unwrap_or_default());
        let mut first = NEVER;
        for noted in seating.notes(case, other, witness.part.life_at(from), oldest) {
            if noted.at >= first {
                break;
            }
            if let Some((view, keyed)) = seating.key(case, noted)
                && let Some(&ready) = ready.get(&view.id.number)
                && view.id.number >= oldest
            {
                first = first.min(keyed.max(ready));
            }
        }
        first.max(from)
    }
}

fn saved(noted: &Noted) -> Option<u32> {
    if let Note::Saved(id) = noted.note { Some(id.number) } else { None }
}
