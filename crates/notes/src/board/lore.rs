//! What the members of a call hand on to whoever comes, so that it outlives all who saw it happen:
//! which alerts and roll calls have been ended, and which of the dropped are no people.

use std::collections::{BTreeMap, BTreeSet};

use muster_base::{CallId, DeviceId, Digest, Identity, Origin, Signature, Time};
use muster_consensus::Absentee;
use serde::{Deserialize, Serialize};

use super::Board;
use crate::note::{Note, NoteId};

/// The most facts that are kept, of all calls.
const MAX_FACTS: usize = 1_000;
const PURPOSE: &str = "muster cancel";

/// It means nothing to somebody who does not know what it is about.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Fact {
    /// The note that is over, or the [`seat_id`] of a recorder or a gateway.
    pub about: NoteId,
    /// By that note's author. It is checked once the note is at hand.
    signature: Option<Signature>,
    /// Later facts rank higher, and the lowest is forgotten first.
    pub rank: i64,
}

/// Each call's facts, by what they are about and by [`Fact::print`]. So a false one hides no true one.
#[derive(Default)]
pub(super) struct Lore(BTreeMap<Origin, BTreeMap<(NoteId, NoteId), Fact>>);

impl Fact {
    /// Tells it from every other.
    pub fn print(&self) -> NoteId {
        self.signature.map_or(self.about, |it| NoteId(*it.0.first_chunk().expect("it is longer")))
    }

    fn is_by(&self, author: &DeviceId) -> bool {
        self.signature.is_some_and(|it| author.signed(PURPOSE, &self.about, &it))
    }
}

impl Lore {
    /// Whether it is new. The call that has most loses its oldest.
    pub fn insert(&mut self, origin: Origin, fact: Fact) -> bool {
        let facts = self.0.entry(origin).or_default();
        let is_new = facts.insert((fact.about, fact.print()), fact).is_none();
        if self.0.values().map(BTreeMap::len).sum::<usize>() > MAX_FACTS
            && let Some(most) = self.0.values_mut().max_by_key(|it| it.len())
            && let Some((&oldest, _)) = most.iter().min_by_key(|(_, it)| it.rank)
        {
            most.remove(&oldest);
            self.0.retain(|_, facts| !facts.is_empty());
        }
        is_new
    }

    pub fn all(&self) -> impl Iterator<Item = (Origin, &Fact)> {
        self.0.iter().flat_map(|(origin, facts)| facts.values().map(|it| (*origin, it)))
    }

    fn about(&self, id: NoteId) -> impl Iterator<Item = (Origin, &Fact)> {
        let range = move || (id, NoteId([0; 8]))..=(id, NoteId([u8::MAX; 8]));
        self.0.iter().flat_map(move |(origin, it)| it.range(range()).map(|it| (*origin, it.1)))
    }
}

impl Board {
    pub(crate) fn facts(&self, origin: Origin) -> impl Iterator<Item = &Fact> + Clone {
        self.lore.0.get(&origin).into_iter().flat_map(BTreeMap::values)
    }

    /// Its author's word that a note which we hold has been ended.
    pub(crate) fn cancel_of(&self, id: NoteId) -> Option<Fact> {
        self.lore.about(id).next().map(|(_, fact)| *fact)
    }

    /// Takes what a member of this call has told us.
    pub(crate) fn learn(&mut self, now: Time, origin: Origin, facts: &[Fact]) {
        let mut authors = BTreeSet::new();
        for fact in facts {
            let is_it = |(of, it): (Origin, &Fact)| of == origin && it.print() == fact.print();
            match self.get(fact.about).map(|held| held.note.clone()) {
                _ if self.lore.about(fact.about).any(is_it) => {}
                None => self.keep(origin, *fact),
                Some(note) if fact.is_by(&note.author) => {
                    self.keep(origin, *fact);
                    self.keep(note.origin, *fact);
                    self.end(now, note.id());
                    self.save_by(now, note.id());
                    authors.insert(note.author);
                }
                Some(_) => {}
            }
        }
        authors.into_iter().for_each(|author| self.end_twins(now, author));
    }

    /// Whether a note that has just come is known to have been ended.
    pub(super) fn check_cancels(&mut self, note: &Note) -> bool {
        for facts in self.lore.0.values_mut() {
            let is_false = |_: &_, it: &mut Fact| it.about == note.id() && !it.is_by(&note.author);
            facts.extract_if(.., is_false).for_each(|_| self.saving.start_afresh());
        }
        self.cancel_of(note.id()).map(|fact| self.keep(note.origin, fact)).is_some()
    }

    /// Signs that our note has been ended, unless we have.
    pub(super) fn cancel(&mut self, identity: &Identity, origin: Origin, stamp: i64, id: NoteId) {
        if self.cancel_of(id).is_none() {
            let (signature, rank) = (identity.sign(PURPOSE, &id), self.next_rank(origin));
            let fact = Fact { about: id, signature: Some(signature), rank: rank.max(stamp) };
            for origin in [vec![origin], self.calls_to_tell(id)].concat() {
                self.keep(origin, fact);
            }
        }
    }

    pub(super) fn is_machine(&self, call: CallId, dropped: &Absentee) -> bool {
        !self.lore.0.is_empty() && self.lore.about(seat_id(call, dropped)).next().is_some()
    }

    pub(super) fn note_machine(&mut self, call: CallId, dropped: &Absentee) {
        if !self.is_machine(call, dropped) {
            let (about, rank) = (seat_id(call, dropped), self.next_rank(call.origin()));
            self.keep(call.origin(), Fact { about, signature: None, rank });
        }
    }

    fn next_rank(&self, origin: Origin) -> i64 {
        self.facts(origin).map(|it| it.rank.saturating_add(1)).max().unwrap_or(0)
    }

    fn keep(&mut self, origin: Origin, fact: Fact) {
        if self.lore.insert(origin, fact) {
            *self.revisions.entry(origin).or_default() += 1;
            self.saving.note_fact(origin, fact);
        }
    }
}

/// Names one seat, since its device may come back with a person.
fn seat_id(call: CallId, Absentee { device, since, .. }: &Absentee) -> NoteId {
    NoteId::of(Digest::of("muster machine", &(call, device, since)))
}
